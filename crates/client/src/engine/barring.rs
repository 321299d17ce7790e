//! Makes the refusal of a signed order certain, long before its admit-by time.
//!
//! A broker that turns an order away may still pass it on. But it can be barred, in a way that leaves
//! it alone if it has come to rest after all (O5, O17).

use super::Core;
use super::jobs::{Body, Work};
use crate::{Options, Outcome, Proven, Trader};
use harbourline_types::{Account, Action, ActionId, Extra, Reason};
use std::sync::Arc;

/// Who signed a request in this program.
pub struct Author {
    pub trader: Trader,
    pub hides_key: bool,
}

impl Core {
    /// Lets the client bar the request of `id`, which `trader` has just signed elsewhere.
    pub(crate) fn name_author(&mut self, id: ActionId, trader: &Trader) {
        let Some(pending) = self.actions.get_mut(&id) else { return };
        pending.is_new = true;
        if let Some(job) = pending.job().and_then(|number| self.jobs.table.get_mut(&number)) {
            job.author = Some(Author { trader: trader.clone(), hides_key: false });
        }
    }

    /// Bars the orders of a request that was turned away for load. One that can rest is spared if it
    /// may have been sent before, or has a client id, since its owner may be repeating it.
    pub(super) fn bar_orders(&mut self, number: u64) {
        let job = &self.jobs.table[&number];
        let (
            Work::Request { body: Body::Plain(signed) | Body::ToSeal(signed), open, .. },
            Some(Author { trader, hides_key }),
            Some(Reason::Overloaded),
        ) = (&job.work, &job.author, job.turned_away)
        else {
            return;
        };
        let orders =
            signed.request.identified().filter(|(id, it)| it.is_order() && open.contains(id));
        let (trader, options) =
            (trader.clone(), Options { seal: *hides_key, ..Options::default() });
        let named = signed.request.extras.iter().filter(|it| matches!(it.1, Extra::ClientId(_)));
        let named = Vec::from_iter(named.map(|(at, _)| signed.request.id_at((*at).into())));
        for (order, can_rest) in Vec::from_iter(orders.map(|(id, it)| (id, !it.only_takes()))) {
            let is_new = self.actions.get(&order).is_some_and(|it| it.is_new);
            let action = if can_rest { Action::bar(order) } else { Action::Cancel { order } };
            if (!can_rest || is_new && !named.contains(&order))
                && let Ok(bar) = self.submit(self.now, &trader, action, options)
                && let Some(pending) = self.actions.get_mut(&bar)
            {
                pending.is_unasked = true;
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
