//! Runs each action of a request at most once, and says what became of it (O1).

mod accounts;
pub mod aims;
mod client_ids;
mod free_history;
mod named;
pub mod prefetch;
mod room;
mod transfer_ids;
pub mod turns;

use crate::actions::{Ended, Stage, Verdict};
use crate::admission::prefetch::Ahead;
use crate::exchange::Exchange;
use crate::tables::{Key, Lookup};
use crate::trading::Manner;
use harbourline_types::{
    Account, Action, ActionId, Fate, Millis, Order, Output, Party, Reason, Record, Request,
    SignedRequest, TimeInForce,
};
use std::sync::Arc;

/// How long after the ledger has forgotten an action its answer may still be on its way.
const FETCHED_WITHIN_MS: Millis = 10_000;

fn is_acknowledgement(record: &Record) -> bool {
    matches!(record, Record::Acknowledged { .. })
}

impl Exchange {
    pub(crate) fn admit(
        &mut self,
        signed: &Arc<SignedRequest>,
        ahead: &mut Ahead,
        out: &mut Output,
    ) {
        let request = &signed.request;
        // Only an action's own group may speak of it, so a stray request gets no record.
        if request.group != self.cx.group {
            return;
        }
        let names = ahead.next(self);
        self.fire_if_overdue(&request.owner, out);
        let sets_lasting_switch = self.sets_lasting_switch(request);
        let first_record = out.records().len();
        let skipped = self.to_skip(signed);
        if skipped.len() < request.actions.len() {
            out.push(match skipped.is_empty() {
                true => Record::Admitted(signed.clone()),
                false => {
                    Record::PartlyAdmitted { request: signed.clone(), skipped: skipped.clone() }
                }
            });
        }
        for (position, &id) in signed.ids().iter().enumerate() {
            if skipped.binary_search(&(position as u8)).is_ok() {
                out.push_passing(Record::Skipped { id, fate: self.fate(&id) });
                continue;
            }
            let party = Party { order: id, owner: request.owner };
            self.actions.admit(&id);
            match names.get(position).copied().flatten() {
                Some(name) => self.run_under_client_id(party, name, (signed, position), out),
                None => self.run_or_wait(party, (signed, position), out),
            }
            self.follow_through(out);
        }
        let records = &out.records()[first_record..];
        if !self.is_unpaid(request, records) {
            return;
        }
        if (!sets_lasting_switch || !records.iter().any(is_acknowledgement))
            && Self::is_idle(request, records)
        {
            self.let_pass(first_record, request.admit_by, out);
        } else if skipped.len() < request.actions.len() {
            self.use_free_history(signed, out);
        }
    }

    /// The positions of the actions that are repeats, or come outside their window.
    fn to_skip(&self, signed: &SignedRequest) -> Vec<u8> {
        let (ids, timely) = (signed.ids(), self.cx.is_in_window(signed.request.admit_by));
        let mut earlier = (ids.len() > 1).then(|| Lookup::with_capacity(ids.len()));
        let mut is_new = |id: &ActionId| {
            earlier.as_mut().is_none_or(|it| it.insert(Key::from(id), ()).is_none())
                && self.fate(id) == Fate::NotYet
        };
        (0..ids.len()).filter(|at| !(timely && is_new(&ids[*at]))).map(|at| at as u8).collect()
    }

    /// It may be called again for an action that it has refused, if that waits (S1).
    pub(crate) fn run(
        &mut self,
        party: Party,
        (signed, position): (&Arc<SignedRequest>, usize),
        out: &mut Output,
    ) -> Verdict {
        let (request, action) = (&signed.request, &signed.request.actions[position].1);
        let signing = self.cx.signing((request, position), out)?;
        self.accounts.authorise(&self.cx, request, action)?;
        if self.is_suspended(&request.owner, request.signer) {
            return Err(Reason::NotAuthorised);
        }
        self.check_free_history(request, action)?;
        if action.is_order() {
            if self.actions.is_barred(request.admit_by, &party) {
                return Err(Reason::CancelledFirst);
            }
            if !matches!(action, Action::Place(it) if it.replaces.is_some()) {
                self.check_uncut(party, action, out)?;
            }
            self.check_stops(&party.owner, action, signing)?;
            self.check_guarded(request)?;
        }
        // These come last, since a library signs again by itself after a stale citation.
        if request.must_be_fresh(position) {
            self.check_try(party, request, action)?;
            self.cx.citations.check_recent(signing.seen)?;
        }
        if !request.extras.is_empty() {
            self.post_owed_bond(party, out)?;
        }
        if self.refer_to_first_try(party, action, out) {
            return Ok(());
        }
        let serial = signing.serial;
        match action {
            Action::Place(order) => {
                let extras = request.extras_of(position);
                let (counts_fills, keeps_size) = (!extras.is_full_size(), extras.is_kept_size());
                let (signer, seen) = (request.signer, signing.seen);
                let is_quote = extras.is_quote();
                let manner = Manner { serial, signer, seen, counts_fills, keeps_size, is_quote };
                match extras.inherited().map(|text| (request.namer(), text)) {
                    Some(name) => self.place_as_heir(party, (order, manner), name, out),
                    None => self.place(party, (order, None), manner, out),
                }
            }
            Action::Cancel { order } => {
                self.cancel(party, order, out).map(|()| self.follow_by_id(party, action))
            }
            Action::Reduce { order, .. } if action.is_bar() => {
                self.check_only_try(order, (request, position))?;
                self.bar(party, order, out)
            }
            Action::Reduce { order, market, lots } => self
                .reduce(party, (order, *market, *lots), request.signer, out)
                .map(|()| self.follow_by_id(party, action)),
            Action::CancelNamed { order } | Action::ReduceNamed { order, .. } => {
                self.take_back_named(party, (request, position), order, out)
            }
            Action::Take { limit, offer, fee } => {
                let order = Order { fee: *fee, ..Order::new(*limit, TimeInForce::Ioc) };
                let manner = Manner { serial, signer: request.signer, ..Manner::default() };
                self.place(party, (&order, Some(*offer)), manner, out)
            }
            Action::Sweep { legs, fee } => self.sweep(party, legs, fee, signed, out),
            Action::Transfer { to, amount } => {
                self.check_old_payments(request, position)?;
                let memo = request.extras_of(position).memo();
                self.transfer(party, (to, *amount, memo), request.signer, out)
            }
            Action::CancelAll { market } => {
                self.cancel_all(party, *market, (signed, position), out)
            }
            Action::CancelAllAfter { after_ms } => {
                self.set_switch(party, (*after_ms, request.extras_of(position)), request, out)
            }
            Action::CancelSessionAt { at } => {
                self.set_session_switch(party, (serial, *at), request.signing_key(), out)
            }
            Action::GrantKey { key }
            | Action::GrantRights { key, .. }
            | Action::GrantViewingKey { key } => {
                let rights = action.granted_rights().map(|(_, rights)| rights);
                self.grant_key(party, (key, rights), signing, out)
            }
            Action::RevokeKey { key } => self.revoke_key(party, key, signing, out),
        }
    }

    pub(crate) fn refuse(&mut self, party: Party, reason: Reason, out: &mut Output) {
        self.refuse_alone(party, reason, out);
        self.dismiss_reductions(party, out);
    }

    pub(crate) fn refuse_alone(&mut self, party: Party, reason: Reason, out: &mut Output) {
        let Party { order: id, owner } = party;
        self.actions.names.heirs.remove(&(&id).into());
        let named = self.actions.names.open.remove(&(&id).into());
        self.actions.answer(&id, Record::Refused { id, owner, reason }, 0, out);
        let Some(named) = named else { return };
        self.actions.tries.note_refusal(&self.cx, &named, out.height());
        if let Some(until) = named.bonded_until {
            self.accounts.return_bond_early(&self.cx, &id, until, out);
        }
    }

    pub(crate) fn acknowledge(&mut self, party: Party, closed: u32, out: &mut Output) {
        let Party { order: id, owner } = party;
        self.actions.answer(&id, Record::Acknowledged { id, owner, closed }, 0, out);
    }

    /// What has become of an action, as of the last commit.
    pub fn fate(&self, id: &ActionId) -> Fate {
        let (key, now, group) = (Key::from(id), self.cx.now, self.cx.group);
        if id.group != group {
            return Fate::Forgotten;
        }
        if let Some(&Ended { answer, filled, .. }) = self.actions.recall(now, &key) {
            return Fate::Answered { answer: answer.record(group), filled, open: None };
        }
        let pending = match self.offers.find(&key).map(|slot| &self.offers[slot]) {
            Some(offer) if !offer.is_arriving() => {
                let (answer, mut open) = (offer.answer().record(group), offer.view(group));
                open.limit.lots -= offer.activity().released;
                return Fate::Answered { answer, filled: open.filled, open: Some(open.into()) };
            }
            Some(_) => Some(Some(*id)),
            None => self.actions.stage(&key).map(|stage| match stage {
                Stage::Claiming => Some(*id),
                Stage::Cancelling(order) => Some(order),
                Stage::Waiting | Stage::Ending | Stage::Stopping => None,
            }),
        };
        match (pending, now.saturating_sub(id.admit_by)) {
            (Some(order), _) => {
                Fate::Pending { in_doubt: order.is_some_and(|o| self.in_doubt(&o)) }
            }
            (None, 0) => Fate::NotYet,
            (None, _) if id.admit_by >= self.actions.remembers_from(&self.cx) => Fate::Never,
            (None, _) => Fate::Forgotten,
        }
    }

    /// Whether a fill whose outcome this group cannot learn holds some of `order`.
    pub(crate) fn in_doubt(&self, order: &ActionId) -> bool {
        let offer = self.offers.slot_of(order).map(|slot| &self.offers[slot]);
        let own = self.sweeps.staked.get(order).and_then(|sweep| sweep.fill);
        own.is_some_and(|fill| self.cx.engine.is_in_doubt(fill))
            || offer.is_some_and(|it| self.cx.engine.is_any_in_doubt(&it.activity().holders))
    }

    /// Whether an audit will need `request` if it is acknowledged. It must know that an account
    /// uses its switch, but not how that was set while there were no funds.
    fn sets_lasting_switch(&self, request: &Request) -> bool {
        request.actions.iter().any(|(_, it)| matches!(it, Action::CancelAllAfter { .. }))
            && !self.has_set_switch(&request.owner)
            && !self.is_free_history_spent()
    }

    fn has_set_switch(&self, owner: &Account) -> bool {
        self.accounts.settings_of(owner).is_some_and(|it| it.has_set_switch())
    }

    /// Whether an account with funds, or one of its trading keys, has signed `request`.
    pub fn is_paid_for(&self, request: &Request) -> bool {
        self.accounts.is_paid_for(request)
    }

    /// Whether history may drop the `records` of `request`: they answer all of it and change nothing.
    fn is_idle(request: &Request, records: &[Record]) -> bool {
        let changes_nothing = |record: &Record| {
            matches!(
                record,
                Record::Admitted(_)
                    | Record::PartlyAdmitted { .. }
                    | Record::Refused { .. }
                    | Record::NothingToCancel { .. }
                    | Record::Duplicate(_)
                    | Record::Skipped { .. }
                    | Record::Stopped { .. }
                    | Record::Acknowledged { .. }
            )
        };
        records.iter().all(changes_nothing)
            && records.iter().any(|record| !matches!(record, Record::Skipped { .. }))
            && records.iter().filter_map(Record::subject).eq(request.identified().map(|it| it.0))
    }

    /// Lets history drop the records from `first` on, once nobody can ask what happened by `time`.
    pub(crate) fn let_pass(&self, first: usize, time: Millis, out: &mut Output) {
        let retention = self.cx.genesis.timings.fate_retention_ms + FETCHED_WITHIN_MS;
        out.pass_from(first, time.saturating_add(retention));
    }
}
