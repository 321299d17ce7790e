//! Makes the refusal of a signed order certain, long before its admit-by time.
//!
//! A broker that turns an order away may still pass it on. But a cancel that arrives first bars it (O5).

use super::Core;
use super::jobs::{Body, Work};
use crate::{Options, Outcome, Proven, Trader};
use harbourline_types::{Account, Action, ActionId, Reason};
use std::sync::Arc;

/// Who signed a request in this client.
pub struct Author {
    pub trader: Trader,
    pub hides_key: bool,
}

impl Core {
    /// Cancels the takers of a request that was turned away for load. An order that can rest is left to
    /// its caller: it may have run after all, and its answer would not show the cancel.
    pub(super) fn bar_takers(&mut self, number: u64) {
        let job = &self.jobs.table[&number];
        let (
            Work::Request { body: Body::Plain(signed) | Body::ToSeal(signed), open, .. },
            Some(Author { trader, hides_key }),
            Some(Reason::Overloaded),
        ) = (&job.work, &job.author, job.turned_away)
        else {
            return;
        };
        let takers =
            signed.request.identified().filter(|(id, it)| it.only_takes() && open.contains(id));
        let (trader, options) =
            (trader.clone(), Options { seal: *hides_key, ..Options::default() });
        for order in Vec::from_iter(takers.map(|(id, _)| id)) {
            if let Ok(cancel) = self.submit(self.now, &trader, Action::Cancel { order }, options) {
                self.actions.entry(cancel).and_modify(|pending| pending.is_unasked = true);
            }
        }
    }

    /// Takes the `proof` that a cancel by `owner` has come before `order`.
    pub(super) fn learn_barred(&mut self, order: ActionId, owner: &Account, proof: &Arc<Proven>) {
        let Some(number) = self.actions.get(&order).and_then(|it| it.job()) else { return };
        let Some(job) = self.jobs.table.get(&number).filter(|it| it.author.is_some()) else {
            return;
        };
        let Work::Request { body: Body::Plain(signed) | Body::ToSeal(signed), .. } = &job.work
        else {
            return;
        };
        let is_barred = signed.request.owner == *owner
            && signed.request.identified().any(|(id, action)| id == order && action.is_order());
        if let hint @ Some(Reason::Overloaded) = job.turned_away.filter(|_| is_barred) {
            if self.close_in_job(number, order, false) {
                self.jobs.remove(number);
            }
            self.finish(order, Outcome::NeverRan { proof: proof.clone(), hint });
        }
    }
}
