//! A replacement that only lowers OrderQty is a reduction, so its order keeps its place (O17).

use crate::orders::Order;
use crate::reports::PARTIAL_DECLINE;
use crate::state::Change;
use crate::tags::*;
use crate::trading::Trading;
use crate::wire::Wire;
use harbourline_types::{Action, Limit, Millis, Reduced};

impl Order {
    /// The action for its replacement, if that is a reduction.
    pub fn reduction(&self) -> Option<Action> {
        let (old, new) = (&self.terms, &self.replacement.as_ref()?.terms);
        let [(order, _)] = self.parts[..] else { return None };
        let Limit { market, lots, .. } = new.limit;
        let is_same = (Limit { lots, ..old.limit }, old.tif, old.expires_at)
            == (new.limit, new.tif, new.expires_at);
        let is_smaller = self.filled < lots && lots < old.limit.lots;
        (is_same && is_smaller && !old.is_immediate()).then(|| Action::Reduce {
            order,
            market,
            lots: lots.saturating_add(self.aborted),
        })
    }
}

impl Trading {
    /// Reports the session's own as its replacement, and another program's as a restatement.
    pub fn take_reduction(&self, wire: &mut Wire, reduced: &Reduced, time: Millis) {
        let Some(mut order) = wire.state.holding(reduced.order) else { return };
        self.note_run(wire, reduced.id);
        for (_, open) in order.parts.iter_mut().filter(|(id, _)| *id == reduced.order) {
            *open = open.saturating_sub(reduced.released);
        }
        let lots = order.terms.limit.lots.saturating_sub(reduced.released);
        let own = order.replacement.take_if(|it| it.id == Some(reduced.id));
        let old = own.map(|own| std::mem::replace(&mut order.terms, own.terms).name);
        order.terms.limit.lots = lots;
        let report = |kind| order.report(&self.genesis, kind, &format!("N-{}", reduced.id), time);
        match old {
            Some(old) => wire.report(report('5').with(ORIG_CL_ORD_ID, old)),
            None if reduced.released == 0 => return,
            None => wire.report(
                report('D').with(EXEC_RESTATEMENT_REASON, PARTIAL_DECLINE).with(TEXT, "reduced"),
            ),
        }
        wire.change(Change::Order(order.into()));
    }
}
