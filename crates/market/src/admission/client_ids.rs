//! An id that a trader chose lets one action run, however often it is signed (O9).
//!
//! A try takes its id only if no action holds that and none can have held it. One that is held gets
//! `Duplicate`. Wherever the ledger may have forgotten a holder, the answer is `RetryTooOld`, never "free".

use crate::actions::names::series::Numbered;
use crate::actions::names::{BOND_OWED, Name, Named};
use crate::actions::{Actions, Ended, Verdict};
use crate::exchange::Exchange;
use crate::rows::Term;
use harbourline_types::limits::{ORDER_ID_MS, OTHER_ID_MS};
use harbourline_types::{
    Action, ActionId, ClientId, Duplicate, Extras, Fate, Fingerprint, Millis, Output, Party,
    Reason, Record, Request, SignedRequest,
};
use std::sync::Arc;

/// How far ahead of the group's time a signer's clock is taken to be, unless a date shows more.
const DATED_AHEAD_MS: Millis = 15_000;
/// A date that is further ahead than this could outlast an id that is held for a day.
const MOST_AHEAD_MS: Millis = 3_600_000;

/// The expiry that clients give a question.
const NEVER_OPEN: Millis = 1;

/// An action that has been admitted under a client id.
struct Try<'a> {
    party: Party,
    request: &'a Request,
    position: usize,
    action: &'a Action,
    extras: Extras<'a>,
    fingerprint: Fingerprint,
    text: &'a ClientId,
    /// The name that it would hold. A transfer's may be the account's, and not its key's `own`.
    name: Name,
    own: Name,
    exact: Option<Name>,
}

/// The action that has a try's client id.
struct Holder {
    id: ActionId,
    fingerprint: Fingerprint,
    fate: Fate,
}

/// The name under which an earlier format may have filed the very bytes of `text`, if that differs.
fn exact_name(request: &Request, text: &ClientId) -> Option<Name> {
    (text.look() != text.as_str()).then(|| Name::exact(&request.namer(), text.as_str()))
}

/// Whether `action` only asks who holds its client id: it is for nothing, or can never have run. An order
/// that has merely expired by now may be the repeat of one that did.
fn is_question(action: &Action) -> bool {
    matches!(action, Action::Place(it) if it.expires_at.is_some_and(|time| time <= NEVER_OPEN))
        || action.limits().all(|leg| leg.lots == 0)
}

impl Exchange {
    /// Runs the action at `position`, now or after its wait, if it can have the client id `text`.
    pub(super) fn run_under_client_id(
        &mut self,
        party: Party,
        (name, text): (Name, &ClientId),
        (signed, position): (&Arc<SignedRequest>, usize),
        out: &mut Output,
    ) {
        let tried = self.name_try(party, (name, text), (&signed.request, position));
        if let Some(first) = self.heir_asked_for(&tried) {
            let (Party { order: id, owner }, fate) = (party, self.fate(&first));
            let duplicate = Duplicate { id, owner, first, same: false, fate, first_action: None };
            self.answer_duplicate(duplicate, out);
        } else if let Some(holder) = self.holder_for(&tried) {
            self.answer_repeat(&tried, holder, out);
        } else if let Err(reason) = self.take_client_id(&tried, out) {
            self.refuse(party, reason, out);
        } else {
            self.run_or_wait(party, (signed, position), out);
        }
    }

    /// Refuses an action that does not cite the last refusal under its client id, if it has one.
    pub(super) fn check_try(&self, party: Party, request: &Request, action: &Action) -> Verdict {
        let (Actions { names, tries, .. }, key) = (&self.actions, (&party.order).into());
        let named = (!request.extras.is_empty()).then(|| names.open.of(&key)).flatten();
        let Some(named) = named else { return Ok(()) };
        let pairs = action.limits().filter_map(|limit| self.cx.genesis.market(limit.market));
        let mut all = named.names().chain(pairs.map(|pair| named.name.in_market(pair)));
        all.try_for_each(|name| tries.check(&name, request))
    }

    /// Refuses a bar on a try that has not arrived, if that might have been answered as a repeat. So a
    /// bar that succeeds shows that no order has the client id. It leaves other tries alone (O17).
    pub(super) fn check_only_try(
        &self,
        order: &ActionId,
        (request, position): (&Request, usize),
    ) -> Verdict {
        let extras = request.extras_of(position);
        let has_not_come = |_: &_| matches!(self.fate(order), Fate::NotYet | Fate::Never);
        let Some(text) = extras.try_under().filter(has_not_come) else { return Ok(()) };
        let (own, date) = (Name::new(&request.namer(), text), extras.first_tried());
        let mut names = [own].into_iter().chain(exact_name(request, text)).map(Name::of_order);
        let may_be_repeat = names.any(|name| self.actions.names.may_have_order(&name, self.cx.now))
            || self.may_have_forgotten(Term::Day, date)
            || self.may_be_in_range((request, text), date);
        if may_be_repeat { Err(Reason::RetryTooOld) } else { Ok(()) }
    }

    /// An order that has expired can never run, so it takes no id and bars no other try.
    fn has_expired(&self, action: &Action) -> bool {
        matches!(action, Action::Place(it) if it.expires_at.is_some_and(|time| time <= self.cx.now))
    }

    fn name_try<'a>(
        &self,
        party: Party,
        (own, text): (Name, &'a ClientId),
        (request, position): (&'a Request, usize),
    ) -> Try<'a> {
        let (action, extras) = (&request.actions[position].1, request.extras_of(position));
        let fingerprint = Fingerprint::of(action, extras);
        let exact = exact_name(request, text).map(|name| name.for_action(action));
        let own = exact.filter(|name| self.is_held(name, (action, fingerprint))).unwrap_or(own);
        let name = match Term::of(action) {
            Term::Ever => self.name_of_transfer(request, (own, text), (action, fingerprint)),
            Term::Day => own,
            Term::Minute => self.name_for_key(request, own, text),
        };
        Try { party, request, position, action, extras, fingerprint, text, name, own, exact }
    }

    fn is_held(&self, name: &Name, asked: (&Action, Fingerprint)) -> bool {
        let names = &self.actions.names;
        names.open.called(name).is_some() || names.lapsing(name, asked, self.cx.now).is_some()
    }

    /// A question finds the replacement that has inherited its id, where a retry finds the first order.
    fn heir_asked_for(&self, tried: &Try) -> Option<ActionId> {
        let asks = tried.action.is_order() && is_question(tried.action);
        let heir = asks.then(|| self.actions.names.heir(tried.name, self.cx.now))??;
        Some(heir.id(self.cx.group))
    }

    fn holder_for(&self, tried: &Try) -> Option<Holder> {
        let (names, group) = (&self.actions.names, self.cx.group);
        if let Some(open) = names.open.called(&tried.name) {
            let id = open.key.id(group);
            return Some(Holder { id, fingerprint: open.action, fate: self.fate(&id) });
        }
        let over = names.lapsing(&tried.name, (tried.action, tried.fingerprint), self.cx.now)?;
        let Ended { key, answer, filled } = over.ended;
        let fate = Fate::Answered { answer: answer.record(group), filled, open: None };
        Some(Holder { id: key.id(group), fingerprint: over.action, fate })
    }

    fn fits_range(&self, tried: &Try) -> bool {
        tried.action.is_order()
            && self.may_be_in_range((tried.request, tried.text), tried.extras.first_tried())
    }

    /// Whether an action may have run under an id that has no holder.
    fn is_unsure_of(&self, tried: &Try) -> bool {
        let names = &self.actions.names;
        let has_trace = |name: &Name| names.traces.has(name, self.cx.now);
        self.may_have_forgotten(Term::of(tried.action), tried.extras.first_tried())
            || tried.action.is_order() && [tried.own].iter().chain(&tried.exact).any(has_trace)
            || self.fits_range(tried)
            || names.heirs.all_called(tried.name).next().is_some()
    }

    /// Gives a try the client id that has no holder.
    fn take_client_id(&mut self, tried: &Try, out: &mut Output) -> Verdict {
        let &Try { party, request, position, action, text, name, own, .. } = tried;
        let (term, is_unsure) = (Term::of(action), self.is_unsure_of(tried));
        if self.has_expired(action) {
            return Err(if is_unsure { Reason::RetryTooOld } else { Reason::Expired });
        }
        let mut named = Named {
            name,
            alias: (own != name).then_some(own),
            key: (&party.order).into(),
            action: tried.fingerprint.under(text),
            text: text.as_str().into(),
            term,
            bonded_until: None,
            in_range: None,
            generation: 0,
        };
        let is_forbidden = term == Term::Ever && !self.may_transfer(request, action);
        let verdict = match is_unsure {
            // At once, since the key could gain the right during a wait, and pay under its own name.
            _ if is_forbidden && self.signer_may_read(request) => {
                self.accounts.authorise(&self.cx, request, action)
            }
            // It may not learn whether another key has paid, so it is never told that none has.
            _ if is_forbidden => Err(Reason::RetryTooOld),
            true => Err(Reason::RetryTooOld),
            false if !text.is_plain() && !action.is_protective() => Err(Reason::HiddenCharacter),
            false => self.find_room(party, &mut named, (request, position), out),
        };
        match verdict {
            Ok(()) => self.actions.names.open.insert(named),
            Err(_) => self.actions.tries.note_refusal(&self.cx, &named, out.height()),
        }
        verdict
    }

    fn answer_repeat(&mut self, tried: &Try, holder: Holder, out: &mut Output) {
        let (Party { order: id, owner }, asked) = (tried.party, tried.action);
        let Holder { id: first, fingerprint: held, fate } = holder;
        let is_first = |action: &Action| {
            let new = Fingerprint::of(action, tried.extras);
            held == new.under(tried.text) || held.fits(action, new)
        };
        let mut same = is_first(asked);
        let first_action = if same { None } else { self.find_restatement(asked, is_first) };
        same |= first_action.is_some();
        // No range bars an order with a fresh date, so the holder may have come after this one's first try.
        if !same && !is_question(asked) && self.fits_range(tried) {
            self.actions.tries.note_refusal_under(&self.cx, tried.name, out.height());
            return self.refuse(tried.party, Reason::RetryTooOld, out);
        }
        if same && asked.is_order() {
            self.actions.retries.note((&id).into(), (&first).into(), owner);
        }
        self.answer_duplicate(Duplicate { id, owner, first, same, fate, first_action }, out);
    }

    /// If `action` takes back a retry, answers it with the action to
    /// sign instead, and says so. An answer may tell only of the order that was signed for.
    pub(crate) fn refer_to_first_try(
        &mut self,
        party: Party,
        action: &Action,
        out: &mut Output,
    ) -> bool {
        let (Party { order: id, owner }, group) = (party, self.cx.group);
        let retry = action.taken_back().filter(|it| it.group == group && !action.is_bar());
        let first = retry.and_then(|it| self.actions.retries.first_try_of((&it).into(), &owner));
        let Some(first) = first.map(|it| it.id(group)) else {
            return false;
        };
        // It changes nothing, so it must not show the order to a key that may only cancel (O7).
        let (fate, first_action) = (Fate::Forgotten, Some(action.taking_back(first)));
        let duplicate = Duplicate { id, owner, first, same: false, fate, first_action };
        self.actions.names.open.remove(&(&id).into());
        self.actions.answer(&id, Record::Duplicate(duplicate.into()), 0, out);
        true
    }

    fn answer_duplicate(&mut self, duplicate: Duplicate, out: &mut Output) {
        let party = Party { order: duplicate.id, owner: duplicate.owner };
        self.actions.answer(&party.order, Record::Duplicate(duplicate.into()), 0, out);
        self.dismiss_reductions(party, out);
    }

    /// The name under which a transfer's client id is held, or else the one to take. `own` is its key's.
    fn name_of_transfer(
        &self,
        request: &Request,
        (own, text): (Name, &ClientId),
        asked: (&Action, Fingerprint),
    ) -> Name {
        let shared = Name::new(&request.owner, text);
        let is_held = |name: &Name| self.is_held(name, asked);
        let paid = self.paid_under(&request.owner, own, text);
        if self.may_transfer(request, asked.0) {
            return paid.or_else(|| [shared, own].into_iter().find(is_held)).unwrap_or(shared);
        }
        let held = paid.or(Some(shared).filter(is_held)).filter(|_| self.signer_may_read(request));
        held.unwrap_or_else(|| self.name_for_key(request, own, text))
    }

    /// Whether an order with this `date` may have run under the signer's id `text`, by a range.
    fn may_be_in_range(
        &self,
        (request, text): (&Request, &ClientId),
        date: Option<Millis>,
    ) -> bool {
        let (names, now) = (&self.actions.names, self.cx.now);
        let is_recent = |time: Millis| {
            !self.is_ahead(time, DATED_AHEAD_MS) && now + DATED_AHEAD_MS <= time + OTHER_ID_MS
        };
        let is_in_range = || {
            let namer = request.namer();
            let places =
                |text| [Some(Numbered::any(&namer, text)), Numbered::counter(&namer, text)];
            let spelling = text.spelling();
            let places = [text.as_str(), &spelling].into_iter().flat_map(places);
            places.flatten().any(|id| names.ranges.may_have(id))
        };
        names.ranges.are_any() && !date.is_some_and(is_recent) && is_in_range()
    }

    /// Settles how a new client id will be kept, and has that paid for if it must be (O13).
    fn find_room(
        &mut self,
        party: Party,
        named: &mut Named,
        (request, position): (&Request, usize),
        out: &mut Output,
    ) -> Verdict {
        let first_tried = request.extras_of(position).first_tried();
        // Every retry is taken for a recent one until that date, so neither a minute nor a range would do.
        let is_ahead = first_tried.is_some_and(|time| self.is_ahead(time, DATED_AHEAD_MS));
        let (held, room) = (self.actions.names.of_orders(), self.cx.room);
        if is_ahead && named.term == Term::Minute && held < room.order_answers {
            named.term = Term::Day;
            return Ok(());
        }
        if named.term != Term::Day || held < room.exact_order_ids() {
            return Ok(());
        }
        self.accounts.authorise(&self.cx, request, &request.actions[position].1)?;
        if !is_ahead {
            let spelling = request.extras_of(position).client_id().map(ClientId::spelling);
            named.in_range =
                spelling.and_then(|text| self.find_range(request, &text, first_tried.is_some()));
        }
        if named.in_range.is_none() && held >= room.free_order_ids {
            named.bonded_until = match self.post_id_bond(party, out) {
                Err(Reason::InDoubt) => Some(BOND_OWED),
                until => Some(until?),
            };
        }
        Ok(())
    }

    /// A range can stand for an id if it will not hold the key's next ones, or if those are dated.
    fn find_range(&mut self, request: &Request, text: &str, is_dated: bool) -> Option<Numbered> {
        let (namer, ranges) = (request.namer(), &mut self.actions.names.ranges);
        let id = match is_dated {
            true => Numbered::any(&namer, text),
            false => Numbered::counter(&namer, text)?,
        };
        let has_room = ranges.len() < self.cx.room.id_series || ranges.knows(id);
        let mut counts_up =
            || self.accounts.has_funds(&request.owner) && ranges.counts_up(id, self.cx.now);
        (has_room && (is_dated || counts_up())).then_some(id)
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
        if self.actions.names.open.of(&key).is_some_and(|it| it.bonded_until == Some(BOND_OWED)) {
            let until = self.post_id_bond(party, out)?;
            self.actions.names.open.note_bond(&key, until);
        }
        Ok(())
    }

    /// Refuses a transfer that may have been paid before format 7, under an id that only looks like its own.
    /// A hash cannot show that, so the payer's history must. Only one that would pay is refused, or anyone
    /// could ask for nothing whether a payment was made.
    pub(super) fn check_old_payments(&self, request: &Request, position: usize) -> Verdict {
        let (action, extras) = (&request.actions[position].1, request.extras_of(position));
        let (Action::Transfer { amount, .. }, Some(_)) = (action, extras.client_id()) else {
            return Ok(());
        };
        let date = extras.first_tried().filter(|time| !self.is_ahead(*time, DATED_AHEAD_MS));
        let paid_at = self.actions.names.last_old_payment(Fingerprint::of(action, extras));
        let may_be_repeat = paid_at >= Some(date.unwrap_or(0).saturating_sub(DATED_AHEAD_MS));
        match may_be_repeat && self.accounts.balance(&request.owner).free >= *amount {
            true => Err(Reason::RetryTooOld),
            false => Ok(()),
        }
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
        if self.actions.names.limits.known_from.is_some_and(|from| known_since < from) {
            return true;
        }
        let is_cut_short = self.actions.names.limits.cut_short_at.is_some_and(|at| at >= earliest);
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
