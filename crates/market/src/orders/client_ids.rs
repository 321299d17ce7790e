//! An id that a trader chose lets one action run, however often it is signed (O9).

use crate::actions::names::{BOND_OWED, Fingerprint, Name, Named, Term};
use crate::actions::{Actions, Ended, Verdict};
use crate::exchange::Exchange;
use harbourline_types::limits::{ORDER_ID_MS, OTHER_ID_MS};
use harbourline_types::{
    Action, ClientId, Duplicate, Fate, Millis, Output, Party, Reason, Record, Request,
    SignedRequest,
};
use std::sync::Arc;

/// How far ahead of the group's time a signer's clock is taken to be, unless a date shows more.
const DATED_AHEAD_MS: Millis = 15_000;
/// A date that is further ahead than this could outlast an id that is held for a day.
const MOST_AHEAD_MS: Millis = 3_600_000;

impl Exchange {
    /// Runs the action at `position`, now or after its wait, if it can have the client id `text`.
    pub(super) fn run_under_client_id(
        &mut self,
        party: Party,
        text: &ClientId,
        (signed, position): (&Arc<SignedRequest>, usize),
        out: &mut Output,
    ) {
        let name = Name::new(&signed.request.namer(), text);
        if self.take_client_id(party, (name, text), (&signed.request, position), out) {
            self.run_or_wait(party, (signed, position), out);
        }
    }

    /// Refuses an action that does not cite the last refusal under its client id, if it has one.
    pub(super) fn check_try(&self, party: Party, request: &Request) -> Verdict {
        let (Actions { names, tries, .. }, key) = (&self.actions, (&party.order).into());
        let named = (!request.extras.is_empty()).then(|| names.of(&key)).flatten();
        named.map_or(Ok(()), |named| tries.check(&named.name, request))
    }

    /// An order that has expired is how a client asks who holds an id, so it is no try.
    fn only_asks(&self, action: &Action) -> bool {
        matches!(action, Action::Place(it) if it.expires_at.is_some_and(|time| time <= self.cx.now))
    }

    /// Gives the action at `position` its client id. If another action holds that, or it cannot be
    /// given, answers this one and returns false.
    fn take_client_id(
        &mut self,
        party: Party,
        (name, text): (Name, &ClientId),
        (request, position): (&Request, usize),
        out: &mut Output,
    ) -> bool {
        let Party { order: id, owner } = party;
        let (asked, extras) = (&request.actions[position].1, request.extras_of(position));
        let (term, names) = (Term::of(asked), &self.actions.names);
        let action = Fingerprint::of(asked, extras);
        let (first, held, fate) = if let Some(open) = names.open(&name) {
            let first = open.key.id(self.cx.group);
            (first, open.action, self.fate(&first))
        } else if let Some(over) = names.lapsing(&name, (asked, action), self.cx.now) {
            let Ended { key, answer, filled } = over.ended;
            let fate = Fate::Answered { answer: answer.record(self.cx.group), filled, open: None };
            (key.id(self.cx.group), over.action, fate)
        } else if self.only_asks(asked) {
            let is_unsure = self.may_have_forgotten(term, extras.first_tried());
            self.refuse(party, if is_unsure { Reason::RetryTooOld } else { Reason::Expired }, out);
            return false;
        } else {
            let (key, text) = ((&id).into(), text.as_str().into());
            match self.find_term(party, (request, position), out) {
                Ok((term, bonded_until)) => {
                    self.actions.names.insert(Named {
                        name,
                        key,
                        action,
                        text,
                        term,
                        bonded_until,
                    });
                    return true;
                }
                Err(reason) => {
                    self.actions.tries.note_refusal(&self.cx, name, out.height());
                    self.refuse(party, reason, out);
                }
            }
            return false;
        };
        let mut same = held.fits(asked, action);
        let is_first = |it: &Action| held.fits(it, Fingerprint::of(it, extras));
        let first_action = if same { None } else { self.find_restatement(asked, is_first) };
        same |= first_action.is_some();
        let duplicate = Duplicate { id, owner, first, same, fate, first_action };
        self.actions.answer(&id, Record::Duplicate(duplicate.into()), 0, out);
        false
    }

    /// How long a new client id will be kept, and until when that has been paid for (O13).
    ///
    /// An order that dates its first try needs no bond. It gets a minute if the free room is used
    /// up, since a later retry can then be refused. A date in the future earns neither.
    fn find_term(
        &mut self,
        party: Party,
        (request, position): (&Request, usize),
        out: &mut Output,
    ) -> Result<(Term, Option<Millis>), Reason> {
        let (action, now) = (&request.actions[position].1, self.cx.now);
        let (term, first_tried) = (Term::of(action), request.extras_of(position).first_tried());
        if self.may_have_forgotten(term, first_tried) {
            return Err(Reason::RetryTooOld);
        }
        // Every retry is taken for a recent one until that date, so a minute would not do.
        let is_ahead = first_tried.is_some_and(|time| self.is_ahead(time, DATED_AHEAD_MS));
        let has_room = self.actions.names.of_orders() < self.cx.room.free_order_ids;
        if is_ahead && has_room && term == Term::Minute {
            return Ok((Term::Day, None));
        }
        if term != Term::Day || has_room {
            return Ok((term, None));
        }
        self.accounts.authorise(&self.cx, request, action)?;
        if first_tried.is_some() && !is_ahead {
            self.actions.names.cut_short_at = Some(now);
            return Ok((Term::Minute, None));
        }
        match self.post_id_bond(party, out) {
            Err(Reason::InDoubt) => Ok((term, Some(BOND_OWED))),
            until => Ok((term, Some(until?))),
        }
    }

    /// Gives the time at which it comes back.
    fn post_id_bond(&mut self, party: Party, out: &mut Output) -> Result<Millis, Reason> {
        let bond = self.afford_bond(&party.owner, self.accounts.bond(&self.cx), 0)?;
        let until = self.cx.now + ORDER_ID_MS;
        self.accounts.post_bond_until(party, bond, until, out);
        Ok(until)
    }

    /// Posts the bond of an order's client id, if that has had to wait for funds (S1).
    pub(super) fn post_owed_bond(&mut self, party: Party, out: &mut Output) -> Verdict {
        let key = (&party.order).into();
        if self.actions.names.of(&key).is_some_and(|it| it.bonded_until == Some(BOND_OWED)) {
            let until = self.post_id_bond(party, out)?;
            self.actions.names.note_bond(&key, until);
        }
        Ok(())
    }

    fn is_ahead(&self, time: Millis, by: Millis) -> bool {
        time.saturating_sub(by) > self.cx.now
    }

    /// Whether an action that was first tried at `time` could have run, and lost its id since. A
    /// transfer's id holds for good, so one with no date may be a retry of any age.
    fn may_have_forgotten(&self, term: Term, time: Option<Millis>) -> bool {
        let Some(time) = time.or((term == Term::Ever).then_some(0)) else { return false };
        let earliest = time.saturating_sub(DATED_AHEAD_MS);
        // A clock that is further ahead says nothing of when the try was made.
        let known_since = match self.is_ahead(time, DATED_AHEAD_MS) {
            true if term == Term::Ever => 0,
            true => self.cx.now.saturating_sub(MOST_AHEAD_MS),
            false => earliest,
        };
        if self.actions.names.known_from.is_some_and(|from| known_since < from) {
            return true;
        }
        let is_cut_short = self.actions.names.cut_short_at.is_some_and(|at| at >= earliest);
        let held_for = match term {
            Term::Ever => return false,
            _ if self.is_ahead(time, MOST_AHEAD_MS) => return true,
            Term::Day if is_cut_short => OTHER_ID_MS,
            Term::Day => ORDER_ID_MS - MOST_AHEAD_MS,
            Term::Minute => OTHER_ID_MS,
        };
        self.cx.now > earliest.saturating_add(held_for)
    }
}
