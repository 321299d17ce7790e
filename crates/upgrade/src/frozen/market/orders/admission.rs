//! Runs each action of a request at most once, and says what became of it (O1).

use crate::frozen::market::orders::placing::Manner;
use crate::frozen::market::orders::prefetch::Ahead;
use crate::frozen::market::state::Ended;
use crate::frozen::market::state::Exchange;
use crate::frozen::market::state::Source;
use crate::frozen::market::tables::Key;
use foldhash::{HashSet, HashSetExt};
use harbourline_types::{
    Account, Action, ActionId, Atoms, Fate, Lots, Millis, Output, Party, Reason, Record, Request,
    Rule, SignedRequest,
};
use std::sync::Arc;

/// An action either answers for itself, now or later, or is refused before it changes anything.
pub type Verdict = Result<(), Reason>;

impl Exchange {
    pub fn admit(
        &mut self,
        signed: &Arc<SignedRequest>,
        source: Source,
        ahead: &mut Ahead,
        out: &mut Output,
    ) {
        let request = &signed.request;
        // Only an action's own group may speak of it, so a stray request gets no record.
        if request.group != self.group {
            return;
        }
        let timely = self.is_in_window(request.admit_by);
        let mut admitted = false;
        for position in 0..request.actions.len() {
            let id = ahead.next(self);
            let fate = self.fate(&id);
            if !timely || fate != Fate::NotYet {
                out.push(Record::Skipped { id, fate });
                continue;
            }
            if !std::mem::replace(&mut admitted, true) {
                out.push(self.admission(
                    signed,
                    position,
                    ahead.ids(request.actions.len() - position),
                ));
            }
            let party = Party { order: id, owner: request.owner };
            if self.take_client_id(party, (request, position), out) {
                self.run_or_wait(party, (signed, position), source, out);
            }
            self.follow_through(out);
        }
    }

    /// The record of a request whose first new action is at `first`. `ids` start with that one's.
    fn admission(
        &self,
        signed: &Arc<SignedRequest>,
        first: usize,
        ids: impl Iterator<Item = ActionId>,
    ) -> Record {
        let request = signed.clone();
        if request.request.actions.len() == 1 || !self.core.rules.has(Rule::WholeAnswers) {
            return Record::Admitted(request);
        }
        let mut new = HashSet::with_capacity(request.request.actions.len());
        let is_used =
            |(_, id): &(usize, ActionId)| !new.insert(*id) || self.fate(id) != Fate::NotYet;
        let used = (first..).zip(ids).filter(is_used).map(|(position, _)| position);
        let skipped: Vec<_> = (0..first).chain(used).map(|position| position as u8).collect();
        if skipped.is_empty() {
            Record::Admitted(request)
        } else {
            Record::PartlyAdmitted { request, skipped }
        }
    }

    fn is_in_window(&self, admit_by: u64) -> bool {
        let ahead = admit_by.checked_sub(self.core.now);
        ahead.is_some_and(|ahead| ahead <= self.genesis.timings.admit_window_ms)
    }

    /// It may be called again for an action that it has refused, if that waits (S1).
    pub fn run(
        &mut self,
        party: Party,
        (signed, position): (&Arc<SignedRequest>, usize),
        source: Source,
        out: &mut Output,
    ) -> Verdict {
        let (request, action) = (&signed.request, &signed.request.actions[position].1);
        let Request { stamp, admit_by, .. } = *request;
        self.authorise(request, action)?;
        if stamp.is_some_and(|stamp| admit_by.saturating_sub(stamp.time) > self.longest_validity())
        {
            return Err(Reason::Malformed);
        }
        if matches!(action, Action::Place(_) | Action::Take { .. } | Action::Sweep { .. }) {
            if self.memory.is_barred(admit_by, &party) {
                return Err(Reason::CancelledFirst);
            }
            self.check_stops(request, action, self.core.now)?;
        }
        let told = stamp.is_some();
        match action {
            Action::Place(order) => {
                let counts_fills = told && !request.extras_of(position).is_full_size();
                self.place(party, order, Manner { told, counts_fills }, out)
            }
            Action::Cancel { order } => self.cancel(party, order, out),
            Action::Take { limit, offer, fee } => self.take(party, (limit, offer, fee), told, out),
            Action::Sweep { legs, fee } => self.sweep(party, legs, fee, signed, source, out),
            Action::Transfer { to, amount } => self.transfer(party, to, *amount, out),
            Action::CancelAll { market } => self.cancel_all(party, *market, stamp, out),
            Action::CancelAllAfter { after_ms } => self.set_switch(party, *after_ms, stamp, out),
            Action::GrantKey { key } => self.grant_key(party, key, stamp, out),
            Action::RevokeKey { key } => self.revoke_key(party, key, stamp, out),
            Action::GrantViewingKey { .. } => Err(Reason::Malformed),
        }
    }

    /// Refuses an account or a key that nobody can sign for.
    pub fn check_usable(&mut self, key: Option<&Account>) -> Verdict {
        match key.filter(|_| self.core.rules.has(Rule::UsableAccounts)) {
            Some(key) if !self.usable.contains(key) => Err(Reason::UnusableAccount),
            _ => Ok(()),
        }
    }

    fn transfer(&mut self, party: Party, to: &Account, amount: Atoms, out: &mut Output) -> Verdict {
        if amount == 0 {
            return Err(Reason::ZeroAmount);
        }
        self.check_usable(Some(to))?;
        let payer = self.funded(&party.owner, amount)?;
        let bond = self.room_for_payee(&party.owner, to, amount)?;
        self.post_bond(party, bond, out);
        let payee = self.accounts.enter(to);
        self.accounts.pay(payer, payee, amount);
        let Party { order: id, owner: from } = party;
        self.answer(&id, Record::Transferred { id, from, to: *to, amount }, 0, out);
        Ok(())
    }

    /// Ends an action with `record`, to which every repeat will be pointed.
    pub fn answer(&mut self, id: &ActionId, record: Record, filled: Lots, out: &mut Output) {
        let answer = out.push(record).into();
        self.memory.remember(self.core.now, Ended { key: id.into(), answer, filled });
    }

    pub fn refuse(&mut self, party: Party, reason: Reason, out: &mut Output) {
        let Party { order: id, owner } = party;
        self.memory.names.remove(&(&id).into());
        self.answer(&id, Record::Refused { id, owner, reason }, 0, out);
    }

    pub fn acknowledge(&mut self, party: Party, closed: u32, out: &mut Output) {
        let Party { order: id, owner } = party;
        self.answer(&id, Record::Acknowledged { id, owner, closed }, 0, out);
    }

    /// An action that was to be admitted by this time or later is remembered if it ran.
    pub fn remembers_from(&self) -> Millis {
        self.core.horizon.earliest(self.core.now, self.genesis.timings.fate_retention_ms)
    }

    /// What has become of an action, as of the last commit.
    pub fn fate(&self, id: &ActionId) -> Fate {
        let (key, now, group) = (Key::from(id), self.core.now, self.group);
        if id.group != group {
            return Fate::Forgotten;
        }
        if let Some(&Ended { answer, filled, .. }) = self.memory.recall(now, &key) {
            return Fate::Answered { answer: answer.record(group), filled, open: None };
        }
        let pending = match self.offers.find(&key).map(|slot| &self.offers[slot]) {
            Some(offer) if offer.activity().arriving.is_none() => {
                let (answer, open) = (offer.answer().record(group), offer.view(group));
                return Fate::Answered { answer, filled: open.filled, open: Some(open.into()) };
            }
            None if !self.core.takers.contains_key(id) => self.core.waiting.get(id).copied(),
            _ => Some(Some(*id)),
        };
        match (pending, now.saturating_sub(id.admit_by)) {
            (Some(order), _) => {
                Fate::Pending { in_doubt: order.is_some_and(|o| self.in_doubt(&o)) }
            }
            (None, 0) => Fate::NotYet,
            (None, _) if id.admit_by >= self.remembers_from() => Fate::Never,
            (None, _) => Fate::Forgotten,
        }
    }

    /// Whether a fill whose outcome this group cannot learn holds some of `order`.
    fn in_doubt(&self, order: &ActionId) -> bool {
        let offer = self.slot_of(order).map(|slot| &self.offers[slot]);
        let holders = offer.into_iter().flat_map(|offer| &offer.activity().holders);
        let own = self.core.takers.get(order).and_then(|taker| taker.fill.as_ref());
        holders.chain(own).any(|fill| self.engine.is_in_doubt(*fill))
    }
}
