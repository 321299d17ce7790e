//! Makes the refusal of a signed order certain, long before its admit-by time.
//!
//! A broker that turns an order away may still pass it on. But a cancel that arrives first bars it (O5).

use super::Core;
use super::jobs::{Body, Purpose, Work};
use crate::{Options, Outcome, Proven, Trader};
use harbourline_types::{Account, Action, ActionId, Closed, Extra, PeerId, Query, Reason, Record};
use std::sync::Arc;

/// Who signed a request in this program.
pub struct Author {
    pub trader: Trader,
    pub hides_key: bool,
}

/// An action's part in a barring.
pub enum Barring {
    /// It is this client's own cancel of that order, so it has no event.
    Cancels(ActionId),
    /// It can rest, and may have run after all. So its answer waits for that cancel's, and this says
    /// who has brought it.
    Awaits(Option<PeerId>),
    Closed(Closed),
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

    /// Cancels the orders of a request that was turned away for load. One that can rest is spared if
    /// it may have been sent before, or has a client id: a repeat's answer would not show the cancel.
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
            if (!can_rest || is_new && !named.contains(&order))
                && let Ok(cancel) =
                    self.submit(self.now, &trader, Action::Cancel { order }, options)
            {
                self.set_barring(cancel, Some(Barring::Cancels(order)));
                self.set_barring(order, can_rest.then_some(Barring::Awaits(None)));
            }
        }
    }

    fn set_barring(&mut self, id: ActionId, barring: Option<Barring>) -> Option<Box<Barring>> {
        std::mem::replace(&mut self.actions.get_mut(&id)?.barring, barring.map(Box::new))
    }

    /// Takes the `outcome` of this client's own cancel of `order`.
    pub(super) fn end_barring(&mut self, order: ActionId, outcome: Outcome) {
        let closed = match &outcome {
            Outcome::Answered(answer) if let Record::Closed(closed) = &answer.record => {
                Some(Barring::Closed(closed.clone()))
            }
            _ => None,
        };
        let has_run = closed.is_some();
        match self.set_barring(order, closed).as_deref() {
            Some(Barring::Awaits(Some(peer))) => {
                self.back_answer(*peer, order, None, &Default::default())
            }
            Some(_) if has_run => {
                _ = self.ask(order.group, Query::Fate(order), Purpose::Trace(order), None)
            }
            _ => {}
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
