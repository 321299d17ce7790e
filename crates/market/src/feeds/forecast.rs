//! The ledger's part in countersigning (N). A forecast is the answer that a fill's outcome is bound
//! to give, so it must never differ from what `orders` later records.

use crate::state::{Exchange, Hold};
use harbourline_commit::Foreseen;
use harbourline_types::{
    Completed, Envelope, Extract, FillKind, FillStage, Filled, Lots, Message, Note, Output, Party,
    Reason, Record, RecordRef, Seat, SignerReport, Step, countersigned_height, limits::MAX_TRADES,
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

    /// The records that answer the fill's order, with the answer last. `None` if the order may go
    /// on to another fill, or its answer has more to tell than its trades.
    pub fn forecast(&self, foreseen: &Foreseen) -> Option<Vec<Record>> {
        let (fill, hold) = (foreseen.fill, self.core.holds.get(&foreseen.fill)?);
        let Party { order: id, owner } = hold.first_leg().claimant;
        let Untouched { receipt, rests } = self.untouched(hold)?;
        let mut out = Output::new(self.group, countersigned_height(fill.sequence), 0);
        let (fills, filled) = match &foreseen.outcome {
            Ok((terms, _)) if terms.trades.len() >= MAX_TRADES => return None,
            Ok((terms, theirs)) => {
                let message = Message::Fill(fill, Step::Ready(terms.digest(self.genesis.id())));
                let ready = Envelope { to: theirs.group, sequence: 0, ack: 0, message };
                let proof = vec![out.push(Record::Sent(ready)), *theirs];
                let (terms, stage) = (terms.clone(), FillStage::Certified);
                let filled = terms.trades.iter().map(|trade| trade.lots).sum();
                (vec![out.push(Record::Filled(Filled { terms, proof, stage, held_ms: 0 }))], filled)
            }
            Err(_) if rests.is_some() => (Vec::new(), 0),
            Err(Reason::Contended | Reason::FillAborted) => return None,
            Err(Reason::NotEnoughOffered) if is_ioc(hold) => (Vec::new(), 0),
            &Err(reason) => return Some(vec![Record::Refused { id, owner, reason }]),
        };
        let resting = rests.map_or(0, |size| size - filled);
        out.push(Record::Completed(Completed { id, owner, receipt, fills, filled, resting }));
        Some(out.into_records())
    }

    fn untouched(&self, hold: &Hold) -> Option<Untouched> {
        let (leg, order) = (hold.first_leg(), hold.first_leg().claimant.order);
        let effects = self.core.effects.get(&order)?;
        if hold.noted != Note::default() || !effects.own_offers.is_empty() {
            return None;
        }
        if let Some(taker) = self.core.takers.get(&order) {
            let is_untouched = taker.fills.is_empty() && effects.replaced.is_none();
            let receipt = taker.receipt.record(self.group);
            return is_untouched.then_some(Untouched { receipt, rests: None });
        }
        let offer = &self.offers[self.slot_of(&order)?];
        let is_untouched =
            offer.lots == leg.limit.lots && effects.replaced.is_none_or(|old| old.was_untouched());
        let receipt = offer.receipt.record(self.group);
        is_untouched.then_some(Untouched { receipt, rests: Some(offer.lots) })
    }
}

fn is_ioc(hold: &Hold) -> bool {
    hold.open.kind == FillKind::Partial && hold.first_leg().offers.is_empty()
}
