//! The answer that followed each fill of one arriving order, to hold countersigned ones against (N1).

use super::Replay;
use super::rule::{Has, Rule};
use crate::{Map, summary::shorten};
use harbourline_types::{
    ActionId, Completed, Digest, FillKind, Message, Record, Step, answer_digest,
};

/// For each order with no answer yet, its latest fill and the terms on which that settled.
#[derive(Default)]
pub(super) struct Awaited(Map<ActionId, (u64, Option<Digest>)>);

impl Replay {
    /// This comes before the record is replayed.
    pub(super) fn note_answer(&mut self, record: &Record) {
        let awaited = &mut self.awaited.0;
        match record {
            Record::Sent(envelope) if self.rules.has(Rule::Countersigning) => {
                if let Message::Fill(fill, Step::Open(open)) = &envelope.message
                    && let (FillKind::Partial | FillKind::Whole, [leg]) = (&open.kind, &*open.legs)
                    && fill.sequence >= self.evidence.next_fill
                {
                    awaited.insert(leg.claimant.order, (fill.sequence, None));
                }
            }
            Record::Filled(filled) if filled.terms.fill.home == self.group => {
                let order = filled.terms.trades.first().map(|trade| trade.claimant.order);
                if let Some((sequence, terms)) = order.and_then(|order| awaited.get_mut(&order))
                    && *sequence == filled.terms.fill.sequence
                {
                    *terms = Some(filled.terms.digest(self.genesis.id()));
                }
            }
            Record::Completed(Completed { id, .. }) | Record::Refused { id, .. } => {
                if let Some((sequence, terms)) = awaited.remove(id) {
                    let digest = shorten(&answer_digest(record, terms)) as u64;
                    self.evidence.answers.insert(sequence, digest);
                }
            }
            _ => {}
        }
    }
}
