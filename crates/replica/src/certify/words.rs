//! What a member tells other groups as soon as it has signed a header (R7).

use std::collections::BTreeMap;

use harbourline_types::{GroupId, Message, Record, Seat, Signature, Step, Word, WordBody};

use super::Executed;

/// A commit's records for one group.
#[derive(Default)]
struct Sent {
    indices: Vec<u32>,
    is_numbered: bool,
    claim: u64,
}

impl Executed {
    /// A word for each group whose stream this commit adds to. A claim waits for every earlier
    /// message, so only bare acknowledgements go without.
    pub(super) fn words(
        &self,
        (by, signature): (Seat, Signature),
    ) -> impl Iterator<Item = (GroupId, Word)> {
        let (header, applied, mut all) = (self.header, &self.applied, BTreeMap::<_, Sent>::new());
        for (index, record) in (0..).zip(&applied.records) {
            if let Record::Sent(envelope) = record
                && envelope.to != header.group
            {
                let sent = all.entry(envelope.to).or_default();
                sent.indices.push(index);
                sent.is_numbered |= envelope.sequence > 0;
                if matches!(envelope.message, Message::Fill(_, Step::Open(_))) {
                    sent.claim = sent.claim.max(envelope.sequence);
                }
            }
        }
        let word = move |(to, Sent { indices, claim, .. })| {
            let record = |&index: &u32| (index, applied.encoded[index as usize].clone());
            let records = indices.iter().map(record).collect();
            let body = Some(WordBody { records, proof: applied.tree.prove(&indices) });
            let lineage = self.committee.lineage().to_vec();
            (to, Word { header, lineage, by, signature, claim, body })
        };
        all.into_iter().filter(|(_, sent)| sent.is_numbered).map(word)
    }
}
