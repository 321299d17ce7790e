//! An action waits if undecided fills could make up the funds that it lacks (S1), or if it is
//! post-only and seems to cross (S3). A refusal changes nothing, so it is simply run again.

use super::arrival;
use crate::accounts::AccountNo;
use crate::bounds::MAX_WAITING_ACTIONS;
use crate::state::{Arrival, Exchange, UnfundedSweep, WaitingRequest};
use harbourline_types::{
    Account, Action, ActionId, Atoms, FillId, MarketId, Open, Output, Party, Reason, Request,
    SignedRequest,
};
use std::collections::VecDeque;
use std::sync::Arc;

/// What to do with an action that could not run.
#[derive(PartialEq)]
enum Ruling {
    Wait,
    Refuse(Reason),
}

fn spends(action: &Action) -> bool {
    matches!(action, Action::Transfer { .. }) || is_order(action)
}

fn is_order(action: &Action) -> bool {
    action.limits().next().is_some()
}

impl Exchange {
    /// The number of an account that has `amount` free. The error is [`Reason::InDoubt`] if
    /// undecided fills could make up what it lacks.
    pub(crate) fn funded(&mut self, owner: &Account, amount: Atoms) -> Result<AccountNo, Reason> {
        self.accounts.funded(owner, amount).map_err(|reason| {
            let lacking = amount - self.accounts.balance(owner).free;
            if self.exposure_of_balance(owner).most >= lacking { Reason::InDoubt } else { reason }
        })
    }

    /// Runs the action at `position` of a request that is being admitted, now or after its wait.
    pub(crate) fn run_or_wait(
        &mut self,
        party: Party,
        (signed, position): (&Arc<SignedRequest>, usize),
        out: &mut Output,
    ) {
        if position == 0 {
            self.resume_oldest(&party.owner, out);
        }
        let action = &signed.request.actions[position].1;
        let keeps_turn = spends(action) || self.delay_of(&party.owner, action) > 0;
        let latest = self.core.waits.requests.get_mut(&party.owner).and_then(|all| all.last_mut());
        if let Some(request) = latest.filter(|it| keeps_turn && it.signed == *signed) {
            request.actions.push_back((party.order, position));
        } else if self.try_action(party, (signed, position), arrival(out), out) {
            return;
        } else if self.core.waits.held + signed.request.actions.len() > MAX_WAITING_ACTIONS {
            return self.refuse(party, Reason::Overloaded, out);
        } else {
            let (signed, actions) = (signed.clone(), VecDeque::from([(party.order, position)]));
            self.keep(WaitingRequest { signed, arrival: arrival(out), actions });
        }
        self.core.waiting.insert(party.order, None);
    }

    fn keep(&mut self, request: WaitingRequest) {
        if !request.actions.is_empty() {
            let waits = &mut self.core.waits;
            waits.held += request.signed.request.actions.len();
            waits.requests.entry(request.signed.request.owner).or_default().push(request);
        }
    }

    /// Runs or refuses an action, and says whether it did either.
    fn try_action(
        &mut self,
        party: Party,
        (signed, position): (&Arc<SignedRequest>, usize),
        arrival: Arrival,
        out: &mut Output,
    ) -> bool {
        let action = &signed.request.actions[position].1;
        if self.is_delayed(&party.owner, action, arrival) {
            return false;
        }
        if let Action::Place(order) = action
            && let Some(old) = order.replaces
            && self.is_waiting(&party.owner, old)
        {
            return false;
        }
        let Err(reason) = self.run(party, (signed, position), out) else { return true };
        let ruling = match (reason, action) {
            (Reason::InDoubt, _) => self.rule_on_funds(&party.owner, arrival),
            (Reason::WouldTake, Action::Place(order)) => {
                self.rule_on_cross(order.limit.market, arrival, out)
            }
            _ => Ruling::Refuse(reason),
        };
        if let Ruling::Refuse(reason) = ruling {
            self.refuse(party, reason, out);
        }
        ruling != Ruling::Wait
    }

    fn is_waiting(&self, owner: &Account, action: ActionId) -> bool {
        let requests = self.core.waits.requests.get(owner).into_iter().flatten();
        requests.flat_map(|request| &request.actions).any(|(id, _)| *id == action)
    }

    fn rule_on_funds(&mut self, owner: &Account, arrival: Arrival) -> Ruling {
        let exposure = self.exposure_of_balance(owner);
        match exposure.awaited_by(arrival.height) {
            Some(_) => Ruling::Wait,
            None if !exposure.is_in_doubt => Ruling::Refuse(Reason::InsufficientFunds),
            None => Ruling::Refuse(Reason::InDoubt),
        }
    }

    /// Only a price that the other group gave after the order arrived may refuse it.
    fn rule_on_cross(&mut self, market: MarketId, arrival: Arrival, out: &mut Output) -> Ruling {
        let (other, now) = (self.half(market).1, self.core.now);
        let until = arrival.time.saturating_add(self.genesis.timings.fill_deadline_ms);
        let question = self.core.waits.tops.entry(market).or_default();
        if question.answered >= arrival.height {
            return Ruling::Refuse(Reason::WouldTake);
        } else if now >= until || self.engine.admits(other, now) == Err(Reason::GroupUnreachable) {
            return Ruling::Refuse(Reason::GroupUnreachable);
        } else if question.asked < arrival.height {
            question.asked = out.height();
            self.engine.ask_top(other, market, out);
        }
        self.core.waits.wake_by(until);
        Ruling::Wait
    }

    pub(super) fn resume_requests(&mut self, out: &mut Output) {
        self.core.waits.held = 0;
        for mut request in std::mem::take(&mut self.core.waits.requests).into_values().flatten() {
            self.resume(&mut request, out);
            self.keep(request);
        }
    }

    /// Gives funds that have just come to the owner's waiting requests, before a new one can take them.
    fn resume_oldest(&mut self, owner: &Account, out: &mut Output) {
        let Some(waiting) = self.core.waits.requests.remove(owner) else { return };
        let mut waiting = VecDeque::from(waiting);
        while let Some(oldest) = waiting.front_mut() {
            self.resume(oldest, out);
            if !oldest.actions.is_empty() {
                self.core.waits.requests.insert(*owner, waiting.into());
                return;
            }
            self.core.waits.held -= oldest.signed.request.actions.len();
            waiting.pop_front();
        }
    }

    fn resume(&mut self, request: &mut WaitingRequest, out: &mut Output) {
        let WaitingRequest { signed, arrival, actions } = request;
        while let Some(&(order, position)) = actions.front() {
            let party = Party { order, owner: signed.request.owner };
            // The action may go on to wait for something else, and then makes its own entry.
            self.core.waiting.remove(&order);
            if !self.try_action(party, (signed, position), *arrival, out) {
                self.core.waiting.insert(order, None);
                break;
            }
            actions.pop_front();
            self.follow_through(out);
        }
    }

    /// Refuses the owner's waiting order with this id, if there is one.
    pub(crate) fn cancel_waiting(&mut self, order: Party, out: &mut Output) {
        let is_meant = |id, _: &Request, action: &Action| id == order.order && is_order(action);
        self.end_waiting(&order.owner, is_meant, Reason::CancelledFirst, out);
    }

    /// Refuses those of the owner's waiting actions that `is_meant` picks.
    pub(crate) fn end_waiting(
        &mut self,
        owner: &Account,
        is_meant: impl Fn(ActionId, &Request, &Action) -> bool,
        reason: Reason,
        out: &mut Output,
    ) {
        for mut request in self.core.waits.requests.remove(owner).unwrap_or_default() {
            let all = &request.signed.request.actions;
            self.core.waits.held -= all.len();
            request.actions.retain(|&(order, position)| {
                let ends = is_meant(order, &request.signed.request, &all[position].1);
                if ends {
                    self.core.waiting.remove(&order);
                    self.refuse(Party { order, owner: *owner }, reason, out);
                }
                !ends
            });
            self.keep(request);
        }
    }

    /// Funds this group's legs of another home's sweep, now or after its wait. The sweep may hold
    /// offers meanwhile, so it waits no longer than a claim may queue, and then dies (C5).
    pub(crate) fn fund_or_wait(&mut self, fill: FillId, open: Arc<Open>, out: &mut Output) {
        self.try_funding(UnfundedSweep { fill, open, arrival: arrival(out) }, out);
    }

    fn try_funding(&mut self, sweep: UnfundedSweep, out: &mut Output) {
        let Err(reason) = self.fund(sweep.fill, sweep.open.clone(), out) else { return };
        let until = sweep.arrival.time.saturating_add(self.genesis.timings.claim_wait_ms);
        let ruling = match reason {
            Reason::InDoubt => {
                self.rule_on_funds(&sweep.open.legs[0].claimant.owner, sweep.arrival)
            }
            _ => Ruling::Refuse(reason),
        };
        match ruling {
            Ruling::Refuse(reason) => self.engine.refuse(sweep.fill, reason, out),
            Ruling::Wait if until <= self.core.now => {
                self.engine.refuse(sweep.fill, Reason::Contended, out)
            }
            Ruling::Wait => {
                self.core.waits.wake_by(until);
                self.core.waits.sweeps.push(sweep);
            }
        }
    }

    pub(super) fn resume_sweeps(&mut self, out: &mut Output) {
        for sweep in std::mem::take(&mut self.core.waits.sweeps) {
            if self.engine.wants_funds(sweep.fill) {
                self.try_funding(sweep, out);
                self.follow_through(out);
            }
        }
    }
}
