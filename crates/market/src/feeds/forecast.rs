//! The ledger's part in countersigning (N). A forecast is the answer that a fill's outcome is bound
//! to give, so it must never differ from what `orders` later records.

use crate::state::{Exchange, Hold};
use harbourline_commit::Foreseen;
use harbourline_types::{
    Completed, Envelope, Extract, FillKind, FillStage, Filled, Leg, Lots, Message, Note, Output,
    Party, Reason, Record, RecordRef, Seat, SignerReport, Step, Terms, countersigned_height,
    limits::MAX_TRADES,
};

/// An arriving order that has had no fill, and that one fill holds all of.
struct Untouched {
    receipt: RecordRef,
    /// Its size, if what does not fill will rest.
    rests: Option<Lots>,
}

impl Exchange {
    /// Whether this ledger would take `steps` if a member showed them (N3, T2).
    pub fn believes(&self, steps: &Extract) -> bool {
        self.core.members.believes(&self.genesis, &steps.header)
    }

    pub(crate) fn take_report(&mut self, seat: Seat, report: &SignerReport, out: &mut Output) {
        let shown = report.shown.iter().filter(|steps| self.believes(steps)).cloned().collect();
        let report = SignerReport { shown, renounced: report.renounced.clone(), ..*report };
        self.engine.report(seat, &report, out);
    }

    /// The records that answer the fill's order, with the answer last. `None` if the order has had
    /// another fill, or may go on to one.
    pub fn forecast(&self, foreseen: &Foreseen) -> Option<Vec<Record>> {
        let Foreseen { fill, outcome, notes, .. } = foreseen;
        let hold = self.core.holds.get(fill).filter(|hold| hold.noted == Note::default())?;
        let (leg, party) = (hold.first_leg(), hold.first_leg().claimant);
        let Untouched { receipt, rests } = self.untouched(leg)?;
        let effects = self.effects_with(&party.order, self.maker_of(leg), notes)?;
        let mut out = Output::new(self.group, countersigned_height(fill.sequence), 0);
        let Party { order: id, owner } = party;
        let (mut fills, filled) = match outcome {
            _ if notes.iter().any(|note| note.more) => return None,
            Ok((terms, _)) if terms.trades.len() >= MAX_TRADES => return None,
            Ok((terms, theirs)) => {
                let filled = terms.trades.iter().map(|trade| trade.lots).sum();
                (vec![self.certify_ahead(terms, *theirs, &mut out)], filled)
            }
            Err(_) if hold.is_all_or_none() && !notes.is_empty() => return None,
            Err(Reason::Contended | Reason::FillAborted) => return None,
            Err(_) if rests.is_some() => (Vec::new(), 0),
            Err(Reason::NotEnoughOffered) if is_ioc(hold) => (Vec::new(), 0),
            Err(_) if effects.is_change() => (Vec::new(), 0),
            &Err(reason) => return Some(vec![Record::Refused { id, owner, reason }]),
        };
        fills.extend(effects.tell(party, &mut out));
        let resting = rests.map_or(0, |size| size - filled);
        out.push(Record::Completed(Completed { id, owner, receipt, fills, filled, resting }));
        Some(out.into_records())
    }

    /// Adds this group's Ready, and the Filled record that joins it to `theirs`.
    fn certify_ahead(&self, terms: &Terms, theirs: RecordRef, out: &mut Output) -> RecordRef {
        let message = Message::Fill(terms.fill, Step::Ready(terms.digest(self.genesis.id())));
        let ours =
            out.push(Record::Sent(Envelope { to: theirs.group, sequence: 0, ack: 0, message }));
        let (terms, proof, stage) = (terms.clone(), vec![ours, theirs], FillStage::Certified);
        out.push(Record::Filled(Filled { terms, proof, stage, held_ms: 0 }))
    }

    fn untouched(&self, leg: &Leg) -> Option<Untouched> {
        if let Some(taker) = self.core.takers.get(&leg.claimant.order) {
            let receipt = taker.receipt.record(self.group);
            return taker.fills.is_empty().then_some(Untouched { receipt, rests: None });
        }
        let offer = &self.offers[self.slot_of(&leg.claimant.order)?];
        let receipt = offer.receipt.record(self.group);
        (offer.lots == leg.limit.lots).then_some(Untouched { receipt, rests: Some(offer.lots) })
    }
}

fn is_ioc(hold: &Hold) -> bool {
    hold.open.kind == FillKind::Partial && hold.first_leg().offers.is_empty()
}
