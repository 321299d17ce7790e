//! Makes the refusal of a signed order certain, long before its admit-by time.
//!
//! A broker that turns an order away may still pass it on. So the client bars it, which leaves it alone
//! if it has come after all (O17). The bar's answer decides what follows:
//!
//! - The order has not come, and no other has its client id: it never ran.
//! - It has come: it gets its own answer.
//! - It may be a repeat: it is sent again, to be told of the first try. It never ends as `NeverRan`.

use super::Core;
use super::jobs::{Job, Work};
use super::resolve::Pending;
use crate::{Answer, Options, Outcome, Proven, Trader};
use harbourline_types::{Account, Action, ActionId, Fate, Reason, Record};
use std::sync::Arc;

/// Who signed a request in this program.
#[derive(Clone)]
pub struct Author {
    pub trader: Trader,
    pub hides_key: bool,
}

/// What a bar has found in its way.
pub enum Unbarred {
    /// The order has been admitted, and has no answer yet.
    UnderWay,
    /// Another try may have run under the order's client id, as the bar's refusal certifies.
    MayBeRepeat(Box<Answer>),
}

/// What is next done for a request that has no answer.
#[derive(PartialEq)]
pub enum Sequel {
    SendAgain,
    AskFates,
    /// More copies would add to the overload, and might trade at a price that is seconds old.
    Wait,
}

impl Pending {
    /// That a try never ran must not be taken for word of the order that it may repeat.
    pub(super) fn in_view_of_bar(mut self, outcome: Outcome) -> Outcome {
        match (outcome, self.unbarred.take()) {
            (
                Outcome::NeverRan { .. } | Outcome::Forgotten,
                Some(Unbarred::MayBeRepeat(mut refusal)),
            ) if let Some(signed) = self.signed() => {
                (refusal.id, refusal.facts.signed) = (signed.id, Some(signed));
                Outcome::MayHaveRun(refusal)
            }
            (outcome, _) => outcome,
        }
    }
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

    /// Bars the orders of a request that was turned away for load.
    pub(super) fn bar_orders(&mut self, number: u64) {
        let job = &self.jobs.table[&number];
        let (Some(signed), Some(Author { trader, hides_key: seal }), Some(Reason::Overloaded)) =
            (job.work.signed().cloned(), job.author.clone(), job.turned_away)
        else {
            return;
        };
        for (position, (order, action)) in signed.request.identified().enumerate() {
            let extras = signed.request.extras_of(position);
            let try_under = extras.client_id().copied();
            let first_tried = try_under.and(extras.first_tried());
            let options = Options { seal, try_under, first_tried, ..Options::default() };
            if action.is_order()
                && self.actions.get(&order).is_some_and(|pending| pending.job() == Some(number))
                && let Ok(bar) = self.submit(self.now, &trader, Action::bar(order), options)
                && let Some(pending) = self.actions.get_mut(&bar)
            {
                pending.bars = Some(order);
            }
        }
    }

    /// Goes on with `order`, if this client's bar has ended in `outcome` and left it open.
    pub(super) fn bar_ended(&mut self, order: ActionId, outcome: Outcome) {
        let Outcome::Answered(answer) = outcome else { return };
        let Some(pending) = self.actions.get_mut(&order) else { return };
        pending.unbarred = Some(match answer.record {
            Record::Refused { reason: Reason::RetryTooOld, .. } => Unbarred::MayBeRepeat(answer),
            Record::NothingToCancel { fate: Fate::Pending { .. }, .. } => Unbarred::UnderWay,
            _ => return,
        });
        pending.job().into_iter().for_each(|number| self.resend(number));
    }

    pub(super) fn sequel(&self, job: &Job) -> Sequel {
        match &job.work {
            Work::Request { open, body, .. } if job.turned_away.is_some() && body.only_trades() => {
                let mut found =
                    open.iter().filter_map(|id| self.actions.get(id)?.unbarred.as_ref());
                match found.clone().any(|it| matches!(it, Unbarred::MayBeRepeat(_))) {
                    true => Sequel::SendAgain,
                    false if found.next().is_some() => Sequel::AskFates,
                    false => Sequel::Wait,
                }
            }
            _ => Sequel::SendAgain,
        }
    }

    /// Takes the `proof` that `owner`'s `cancel` has come before `order`.
    pub(super) fn learn_barred(
        &mut self,
        (cancel, order): (ActionId, ActionId),
        owner: &Account,
        proof: &Arc<Proven>,
    ) {
        let Some(number) = self.actions.get(&order).and_then(|it| it.job()) else { return };
        let Some(job) = self.jobs.table.get(&number).filter(|it| it.author.is_some()) else {
            return;
        };
        let is_barred = job.work.signed().is_some_and(|signed| {
            signed.request.owner == *owner
                && signed.request.identified().any(|(id, action)| id == order && action.is_order())
        });
        if let hint @ Some(Reason::Overloaded) = job.turned_away.filter(|_| is_barred) {
            if self.close_in_job(number, order, false) {
                self.jobs.remove(number);
            }
            let is_only_try = self.actions.get(&cancel).is_some_and(|it| it.bars == Some(order));
            self.finish(order, Outcome::NeverRan { proof: proof.clone(), hint, is_only_try });
        }
    }
}
