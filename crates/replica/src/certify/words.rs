//! What a member tells other groups as soon as it has signed a header (R7).

use std::collections::BTreeMap;

use harbourline_types::{Committee, Header, Record, Signature, Word, WordBody};

use crate::Event;
use crate::context::Context;
use crate::execute::Applied;

/// A commit's records for one group.
#[derive(Default)]
struct Sent {
    indices: Vec<u32>,
    is_awaited: bool,
}

/// Gives a word to each group whose stream a commit adds to. A claim waits for every earlier
/// message, so only bare acknowledgements go without, and appeals, which reach every group by three routes.
pub fn give(
    cx: &mut Context,
    (header, signature): (Header, Signature),
    committee: &Committee,
    applied: &Applied,
) {
    let mut all = BTreeMap::<_, Sent>::new();
    for (index, record) in applied.records.indexed() {
        if let Record::Sent(envelope) = record
            && envelope.to != header.group
        {
            let sent = all.entry(envelope.to).or_default();
            sent.indices.push(index);
            sent.is_awaited |= envelope.sequence > 0 && envelope.message.panel_step().is_none();
        }
    }
    for (to, Sent { indices, .. }) in all.into_iter().filter(|(_, sent)| sent.is_awaited) {
        let record = |&index: &u32| (index, applied.encoded[index as usize].clone());
        let records = indices.iter().map(record).collect();
        let body = Some(WordBody { records, proof: applied.tree.prove(&indices) });
        let lineage = committee.lineage().to_vec();
        let mut word = Word { header, lineage, by: cx.me, signature, claim: 0, body };
        cx.liar.iter().for_each(|liar| liar.falsify(&mut word));
        cx.events.push_back(Event::Word(to, word.into()));
    }
}
