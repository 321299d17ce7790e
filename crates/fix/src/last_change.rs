//! A change that takes its order off the book, and leaves nothing there, has had an effect. So it is
//! reported as Replaced, and never rejected.

use crate::orders::{End, Execution, Order, Replacement};
use crate::state::{Change, Step, Task};
use crate::tags::*;
use crate::terms::{Cause, Refusal};
use crate::trading::Trading;
use crate::wire::Wire;
use harbourline_types::{CloseCause, Millis};

pub const UNREDUCED: &str = "it could not stay at its new size";

impl Replacement {
    /// It has no order of its own in the ledger, and holds only its close.
    pub fn end_order(&mut self, why: &str, time: Millis) {
        (self.id, self.escrowed) = (None, None);
        self.held = vec![Execution::Close { end: End::Canceled, why: why.into(), time }];
    }

    fn ends_order(&self) -> bool {
        self.id.is_none() && !self.held.is_empty()
    }
}

/// Notes whether it is its own pending change that closes `order`.
pub fn note_cause(wire: &mut Wire, mut order: Order, cause: CloseCause, time: Millis) {
    let Some(change) = &mut order.replacement else { return };
    let stands_in =
        |it: &&Step| matches!(it.task, Task::CancelUnreduced { order: of } if of == order.number);
    let may_be_own = || match cause {
        CloseCause::Cancel(id) => (wire.state.steps.values().find(stands_in))
            .is_none_or(|step| step.sent.is_some_and(|sent| sent.1 == id)),
        _ => cause == CloseCause::Replaced,
    };
    if change.id.is_some_and(|id| cause == CloseCause::Cancel(id)) {
        change.end_order(UNREDUCED, time);
    } else if change.ends_order() && !may_be_own() {
        change.held.clear();
    } else {
        return;
    }
    wire.change(Change::Order(order.into()));
}

impl Trading {
    /// Reports the change that ends `order`, if one does, and says why any rest is cancelled. As FIX has
    /// it, an OrderQty that fills have used up becomes CumQty, and the order is filled.
    pub fn grant_last_change(
        &self,
        wire: &mut Wire,
        order: &mut Order,
        time: Millis,
    ) -> Option<Refusal> {
        let mut change = order.replacement.take_if(|it| it.ends_order())?;
        self.report_if_arriving(wire, order, time);
        let old = std::mem::replace(&mut order.terms, change.terms).name;
        order.terms.limit.lots = order.terms.limit.lots.max(order.filled);
        let mut report = order.report(&self.genesis, '5', &wire.exec_id(), time);
        if order.leaves() == 0 {
            report = report.but_with(ORD_STATUS, 2);
        }
        wire.report(report.with(ORIG_CL_ORD_ID, old));
        wire.change(Change::Order(order.clone().into()));
        let Execution::Close { why, .. } = change.held.pop()? else { return None };
        Some(Cause::Other.because(why))
    }
}
