//! An account's trading keys and its dead man's switch.
//!
//! Requests may overtake each other, and a broker may hold one back. So a switch is refused if a
//! request with a later admit-by time has set it, and a grant if one no earlier has revoked the key.

use crate::accounts::settings::Settings;
use crate::bounds::{CLOSES_PER_COMMIT, MAX_KEYS};
use crate::orders::admission::Verdict;
use crate::state::Exchange;
use harbourline_types::{Account, Action, Millis, Output, Party, PublicKey, Reason, Request};

/// Revocations remembered one by one. Past this, the oldest bars all grants as old as it.
const MAX_REVOKED: usize = 64;

impl Exchange {
    pub(crate) fn settings(&self, account: &Account) -> Option<&Settings> {
        self.accounts.settings(self.accounts.find(account)?)
    }

    /// Checks that the request's signer may do `action` for the owner. A trading key may neither
    /// transfer nor change keys.
    pub(crate) fn authorise(&self, request: &Request, action: &Action) -> Verdict {
        let Some(signer) = request.signer.filter(|signer| *signer != request.owner) else {
            return Ok(());
        };
        let may = match action {
            Action::Transfer { .. } | Action::GrantKey { .. } | Action::RevokeKey { .. } => false,
            _ => self.settings(&request.owner).is_some_and(|s| s.keys.contains(&signer)),
        };
        if may { Ok(()) } else { Err(Reason::NotAuthorised) }
    }

    pub(crate) fn grant_key(&mut self, party: Party, key: &PublicKey, out: &mut Output) -> Verdict {
        let account = self.accounts.enter_if_room(&party.owner)?;
        let (settings, as_of) = (self.accounts.settings_mut(account), party.order.admit_by);
        let overtaken = |(time, revoked): &(Millis, PublicKey)| revoked == key && *time >= as_of;
        if as_of <= settings.no_grants_until || settings.revoked.iter().any(overtaken) {
            return Err(Reason::Superseded);
        }
        if !settings.keys.contains(key) {
            if settings.keys.len() >= MAX_KEYS {
                return Err(Reason::TooManyOpen);
            }
            settings.keys.push(*key);
        }
        self.acknowledge(party, 0, out);
        Ok(())
    }

    pub(crate) fn revoke_key(
        &mut self,
        party: Party,
        key: &PublicKey,
        out: &mut Output,
    ) -> Verdict {
        let account = self.accounts.enter_if_room(&party.owner)?;
        let settings = self.accounts.settings_mut(account);
        settings.keys.retain(|granted| granted != key);
        settings.revoked.retain(|(time, _)| *time >= out.time());
        settings.revoked.push((party.order.admit_by, *key));
        settings.revoked.sort_unstable();
        if settings.revoked.len() > MAX_REVOKED {
            settings.no_grants_until = settings.no_grants_until.max(settings.revoked.remove(0).0);
        }
        self.acknowledge(party, 0, out);
        Ok(())
    }

    pub(crate) fn set_switch(
        &mut self,
        party: Party,
        after_ms: Option<Millis>,
        out: &mut Output,
    ) -> Verdict {
        let due = after_ms.map(|after| out.time().checked_add(after).ok_or(Reason::Overflow));
        let due = due.transpose()?;
        let account = self.accounts.enter_if_room(&party.owner)?;
        let settings = self.accounts.settings_mut(account);
        if party.order.admit_by < settings.switch_as_of {
            return Err(Reason::Superseded);
        }
        settings.switch_as_of = party.order.admit_by;
        if let Some(old) = std::mem::replace(&mut settings.switch, due) {
            self.switches.remove(&(old, account));
        }
        self.switches.extend(due.map(|due| (due, account)));
        self.acknowledge(party, 0, out);
        Ok(())
    }

    pub(crate) fn fire_switches(&mut self, out: &mut Output) {
        for _ in 0..CLOSES_PER_COMMIT {
            let due = self.switches.first().filter(|(due, _)| *due <= out.time());
            let Some(&(_, account)) = due.filter(|_| self.scratch.closes_left > 0) else { return };
            self.switches.pop_first();
            self.accounts.settings_mut(account).switch = None;
            self.start_purge(account, None, None, out);
        }
    }
}
