//! An action waits if undecided fills or ending offers could make up the funds that it lacks (S1).
//! A refusal changes nothing, so it is simply run again.

use crate::accounts::AccountNo;
use crate::actions::Stage;
use crate::bounds::{MAX_OWN_WAITING_ACTIONS, MAX_WAITING_ACTIONS};
use crate::exchange::Exchange;
use crate::tables::Mark;
use crate::waiting::exposure::Subject;
use crate::waiting::requests::{Ticket, WaitingRequest, load_of};
use crate::waiting::{Arrival, arrival};
use harbourline_types::{
    Account, Action, ActionId, Atoms, Height, Order, Output, Party, Reason, Request, SignedRequest,
};
use std::collections::VecDeque;
use std::sync::Arc;

/// What to do with an action that could not run.
#[derive(PartialEq)]
pub enum Ruling {
    Wait,
    Refuse(Reason),
}

fn spends(action: &Action) -> bool {
    matches!(action, Action::Transfer { .. }) || action.is_order()
}

/// Whether both set the switch, or both change one key.
fn set_the_same(one: &Action, other: &Action) -> bool {
    match (one, other) {
        (Action::CancelAllAfter { .. }, Action::CancelAllAfter { .. }) => true,
        _ => one.changed_key().is_some_and(|key| other.changed_key() == Some(key)),
    }
}

impl Exchange {
    /// The number of an account that has `amount` free, besides what its replacements will need. The
    /// error is [`Reason::InDoubt`] if undecided fills or ending offers could make up what it lacks.
    pub(crate) fn funded(&mut self, owner: &Account, amount: Atoms) -> Result<AccountNo, Reason> {
        let amount = amount.saturating_add(self.promised_to_edits(owner));
        self.accounts.funded(owner, amount).map_err(|reason| {
            let lacking = amount - self.accounts.balance(owner).free;
            self.lacking = Some(lacking);
            let may_come = self.is_ending_offers(owner, Height::MAX)
                || self.exposure_of_balance(owner).most >= lacking;
            if may_come { Reason::InDoubt } else { reason }
        })
    }

    /// Whether offers that `owner` took back at `height` or before have yet to close (D10).
    fn is_ending_offers(&self, owner: &Account, height: Height) -> bool {
        self.accounts.find(owner).is_some_and(|owner| {
            self.trading.errands.has_any(owner, height)
                || self
                    .purges
                    .deferred(owner)
                    .first()
                    .is_some_and(|stop| stop.began.height() <= height)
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
        // The bar lasts only until the admit-by time, and the order's wait could outlast that.
        if action.is_order() && self.actions.is_barred(signed.request.admit_by, &party) {
            return self.refuse(party, Reason::CancelledFirst, out);
        }
        let (owner, since) = (&party.owner, arrival(out));
        if let Some(place) = self.place_in_request(owner, signed, action) {
            self.cx.waits.requests.lengthen(owner, place, (party.order, position));
        } else if self.try_action(party, (signed, position), (since, Ticket::MAX), out) {
            return;
        } else if !matches!(*action, Action::RevokeKey { key } if self.suspends_key(party, key))
            && !self.make_room_to_wait(&signed.request, out)
        {
            return self.refuse(party, Reason::Overloaded, out);
        } else {
            let (signed, actions) = (signed.clone(), VecDeque::from([(party.order, position)]));
            self.cx.waits.requests.push(WaitingRequest { signed, since, actions });
        }
        self.actions.go_on(&party.order, Stage::Waiting);
    }

    /// Where `action` must wait behind earlier ones of the request that is being admitted. Stamps order
    /// only whole requests (O5), so an earlier setting of the same thing would undo it.
    fn place_in_request(
        &self,
        owner: &Account,
        signed: &Arc<SignedRequest>,
        action: &Action,
    ) -> Option<(Ticket, usize)> {
        let mut own = self
            .cx
            .waits
            .requests
            .of(owner)
            .rev()
            .take_while(|it| Arc::ptr_eq(&it.1.signed, signed));
        if !set_the_same(action, action) {
            let last = spends(action).then(|| own.next())?;
            return last.map(|(ticket, it)| (ticket, it.actions.len()));
        }
        let is_rival = |at: usize| set_the_same(&signed.request.actions[at].1, action);
        own.find_map(|(ticket, it)| {
            Some((ticket, it.actions.iter().rposition(|(_, at)| is_rival(*at))? + 1))
        })
    }

    /// Says whether `request` may wait. In a full room, the newest requests of an owner that would still
    /// hold more give way to it (B4).
    fn make_room_to_wait(&mut self, request: &Request, out: &mut Output) -> bool {
        let size = load_of(request);
        let own = self.cx.waits.requests.held_by(&request.owner) + size;
        if own > MAX_OWN_WAITING_ACTIONS {
            return false;
        }
        while self.cx.waits.requests.load() + size > MAX_WAITING_ACTIONS {
            let Some(owner) = &self.cx.waits.requests.heavier_than(own) else {
                return false;
            };
            let (newest, _) = self.cx.waits.requests.of(owner).next_back().expect("it holds room");
            let may_go = |_, _: &Request, it: &Action| !matches!(it, Action::RevokeKey { .. });
            self.end_in_request((owner, newest), may_go, Reason::Overloaded, out);
            // A revocation waits only behind a grant or for a book, so what is left soon goes.
            if self.cx.waits.requests.get_mut(owner, newest).is_some() {
                break;
            }
        }
        true
    }

    /// Runs or refuses an action, and says whether it did either.
    fn try_action(
        &mut self,
        party: Party,
        (signed, position): (&Arc<SignedRequest>, usize),
        (since, ticket): (Arrival, Ticket),
        out: &mut Output,
    ) -> bool {
        let action = &signed.request.actions[position].1;
        if let Action::Place(Order { replaces: Some(old), .. }) = *action
            && self.waits_before(&party.owner, ticket, old)
            && self.accounts.authorise(&self.cx, &signed.request, action).is_ok()
        {
            return false;
        }
        self.lacking = None;
        let Err(reason) = self.run(party, (signed, position), out) else {
            self.dismiss_reductions(party, out);
            return true;
        };
        let ruling = match (reason, action) {
            (Reason::InDoubt, Action::RevokeKey { .. }) => Ruling::Wait,
            (Reason::InDoubt, _)
                if self.is_suspended(&party.owner, action.changed_key().copied()) =>
            {
                Ruling::Wait
            }
            (Reason::InDoubt, _) if ticket == Ticket::MAX && self.is_crowded_out(&party.owner) => {
                Ruling::Refuse(Reason::InDoubt)
            }
            (Reason::InDoubt, _) => self.rule_on_funds(&party.owner, since),
            (Reason::TooManyOpen, Action::Place(_))
                if self.is_ending_offers(&party.owner, since.height) =>
            {
                Ruling::Wait
            }
            (Reason::NothingToReplace, Action::Place(Order { replaces: Some(old), .. }))
                if self.may_keep_its_name(&party.owner, old) =>
            {
                Ruling::Wait
            }
            // It sets a new switch once the one that is due has fired (O18).
            (Reason::Stopped, Action::CancelSessionAt { .. }) => Ruling::Wait,
            _ => Ruling::Refuse(reason),
        };
        if let Ruling::Refuse(reason) = ruling {
            let is_bond = reason == Reason::InsufficientFunds && self.lacks_only_bonds(party);
            self.refuse(party, if is_bond { Reason::BondNeeded } else { reason }, out);
        }
        ruling != Ruling::Wait
    }

    pub(crate) fn waiting_action(&self, owner: &Account, id: &ActionId) -> Option<&Action> {
        self.cx.waits.requests.action(owner, id).map(|(_, action)| action)
    }

    fn waits_before(&self, owner: &Account, ticket: Ticket, action: ActionId) -> bool {
        self.cx.waits.requests.action(owner, &action).is_some_and(|(other, _)| other < ticket)
    }

    /// An unheard grant may pay anyone, so a key with nothing can wait for one. Such actions get only
    /// half of the room, and of the history that is free (K9).
    fn is_crowded_out(&mut self, owner: &Account) -> bool {
        let is_crowded = self.cx.waits.requests.load() >= MAX_WAITING_ACTIONS / 2
            || self.lacks_history_to_wait(owner);
        if !is_crowded || self.is_ending_offers(owner, Height::MAX) {
            return false;
        }
        let own = self.exposure([Subject::Balance(*owner), Subject::Stakes(*owner)]);
        own.oldest.is_none() && own.staked_at.is_none()
    }

    pub(crate) fn rule_on_funds(&mut self, owner: &Account, arrival: Arrival) -> Ruling {
        if self.is_ending_offers(owner, arrival.height) {
            return Ruling::Wait;
        }
        let exposure = self.exposure_of_balance(owner);
        if exposure.staked_at.is_some_and(|height| height <= arrival.height) {
            return Ruling::Wait;
        }
        match exposure.awaited_by(arrival.height) {
            Some(_) => Ruling::Wait,
            None if !exposure.is_in_doubt => Ruling::Refuse(Reason::InsufficientFunds),
            None => Ruling::Refuse(Reason::InDoubt),
        }
    }

    fn resume_requests(&mut self, out: &mut Output) {
        for owner in &self.cx.waits.requests.owners() {
            for ticket in self.cx.waits.requests.tickets(owner) {
                self.resume(owner, ticket, out);
            }
        }
    }

    /// Gives funds that have just come to the owner's waiting requests, before a new one can take them.
    fn resume_oldest(&mut self, owner: &Account, out: &mut Output) {
        while let Some(ticket) =
            { self.cx.waits.requests.of(owner).next().map(|(ticket, _)| ticket) }
            && self.resume(owner, ticket, out)
        {}
    }

    /// Runs a request's waiting actions in turn, and says whether none is left. It stays in the list
    /// meanwhile, as do the others, so that a stop among its actions finds them.
    fn resume(&mut self, owner: &Account, ticket: Ticket, out: &mut Output) -> bool {
        while let Some(request) = self.cx.waits.requests.get_mut(owner, ticket) {
            let (signed, since, (order, position)) =
                (request.signed.clone(), request.since, request.actions[0]);
            self.actions.resume(&order);
            let party = Party { order, owner: *owner };
            if !self.try_action(party, (&signed, position), (since, ticket), out) {
                self.actions.go_on(&order, Stage::Waiting);
                return false;
            }
            // The next action may need what a replacement frees.
            let is_ending = self.actions.stage(&(&order).into()) == Some(Stage::Ending);
            let arrival = if is_ending { arrival(out) } else { since };
            self.cx.waits.requests.go_on(owner, ticket, arrival);
            self.follow_through(out);
        }
        true
    }

    /// Refuses the owner's waiting order with this id, if there is one.
    pub(crate) fn cancel_waiting(&mut self, Party { order, owner }: Party, out: &mut Output) {
        if let Some((ticket, _)) =
            self.cx.waits.requests.action(&owner, &order).filter(|it| it.1.is_order())
        {
            self.end_in_request(
                (&owner, ticket),
                |id, _, _| id == order,
                Reason::CancelledFirst,
                out,
            );
        }
    }

    /// Refuses those of the owner's waiting actions that `is_meant` picks.
    pub(crate) fn end_waiting(
        &mut self,
        owner: &Account,
        is_meant: impl Fn(ActionId, &Request, &Action) -> bool,
        reason: Reason,
        out: &mut Output,
    ) {
        for ticket in self.cx.waits.requests.tickets(owner) {
            self.end_in_request((owner, ticket), &is_meant, reason, out);
        }
    }

    fn end_in_request(
        &mut self,
        (owner, ticket): (&Account, Ticket),
        is_meant: impl Fn(ActionId, &Request, &Action) -> bool,
        reason: Reason,
        out: &mut Output,
    ) {
        for order in self.cx.waits.requests.shorten(owner, ticket, is_meant) {
            self.refuse(Party { order, owner: *owner }, reason, out);
        }
    }

    /// Phase 5: tries every waiting action again, now that the commit's inputs and timers have run.
    pub(crate) fn resume_actions(&mut self, out: &mut Output) {
        self.exposures = None;
        self.cx.waits.forget_wake();
        let since = Mark::next(out);
        self.resume_sweeps(out);
        self.resume_requests(out);
        self.forget_suspensions();
        self.follow_late_purges(since, out);
    }
}
