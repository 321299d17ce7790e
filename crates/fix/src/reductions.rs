//! A replacement that only lowers OrderQty is a reduction, so its order keeps its place (O17).

use crate::last_change::UNREDUCED;
use crate::message::wall_clock;
use crate::orders::Order;
use crate::reports::PARTIAL_DECLINE;
use crate::state::{Change, Task};
use crate::tags::*;
use crate::terms::Cause;
use crate::trading::{Trading, add_step};
use crate::wire::Wire;
use harbourline_types::{Action, ActionId, Limit, Millis, Reason, RecordRef, Reduced};

impl Order {
    /// The action for its replacement, if that is a reduction. So is one whose size fills have used up,
    /// whatever its other terms: the ledger then cancels the order.
    pub fn reduction(&self) -> Option<Action> {
        let (old, new) = (&self.terms, &self.replacement.as_ref()?.terms);
        let [(order, _)] = self.parts[..] else { return None };
        let Limit { market, lots, .. } = new.limit;
        let is_same = (Limit { lots, ..old.limit }, old.tif, old.expires_at)
            == (new.limit, new.tif, new.expires_at);
        ((is_same || lots <= self.filled) && lots < old.limit.lots && !old.is_immediate())
            .then(|| Action::Reduce { order, market, lots: lots.saturating_add(self.aborted) })
    }
}

impl Trading {
    /// Cancels an order that would trade on at its old size, now that its change `id` is refused: fills
    /// have used up the new size, or the order still waits to be placed. Says whether it does. The
    /// change is then reported as the order ends.
    pub fn cancel_unreduced(&mut self, wire: &mut Wire, id: ActionId, why: Option<Reason>) -> bool {
        let Some(mut order) = wire.state.holding(id) else { return false };
        let trades_on = why == Some(Reason::AlreadyFilled)
            || why == Some(Reason::NothingToReplace) && order.reduction().is_some();
        let Some(change) = order.replacement_by(id).filter(|_| trades_on) else { return false };
        change.end_order(UNREDUCED, wall_clock());
        self.funds.promised.remove(&id);
        add_step(wire, id.group, Task::CancelUnreduced { order: order.number });
        wire.change(Change::Order(order.into()));
        true
    }

    /// Rejects such a change if that cancel is refused too.
    pub fn leave_unreduced(&self, wire: &mut Wire, order: u64, why: &str) {
        if let Some(order) = wire.state.open_order(order).cloned() {
            self.refuse_placing(wire, order, true, Cause::Other.because(why));
        }
    }

    /// Reports the session's own as its replacement, and another program's as a restatement.
    pub fn take_reduction(
        &self,
        wire: &mut Wire,
        reduced: &Reduced,
        (at, time): (RecordRef, Millis),
    ) {
        let Some(mut order) = wire.state.holding(reduced.order) else { return };
        self.report_new(wire, reduced.order, time);
        self.note_run(wire, reduced.id);
        for (_, open) in order.parts.iter_mut().filter(|(id, _)| *id == reduced.order) {
            *open = open.saturating_sub(reduced.released);
        }
        let lots = order.terms.limit.lots.saturating_sub(reduced.released);
        let own = order.replacement.take_if(|it| it.id == Some(reduced.id));
        let old = own.map(|own| std::mem::replace(&mut order.terms, own.terms).name);
        order.terms.limit.lots = lots;
        let step = if reduced.is_interim() { format!("-{}", reduced.size) } else { String::new() };
        let name = format!("N-{}{step}", reduced.id);
        let report = |kind| order.report(&self.genesis, kind, &name, time);
        match old {
            Some(old) => {
                wire.report(report('5').with(ORIG_CL_ORD_ID, &old));
                wire.change(Change::NamedUntil(reduced.order, old, at));
            }
            None if reduced.released == 0 => return,
            None => wire.report(
                report('D').with(EXEC_RESTATEMENT_REASON, PARTIAL_DECLINE).with(TEXT, "reduced"),
            ),
        }
        wire.change(Change::Order(order.into()));
    }
}
