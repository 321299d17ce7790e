//! An account's trading and viewing keys, and its dead man's switch.
//!
//! Requests may overtake each other, and a broker may hold one back. So what lifts a safeguard must
//! show that it was signed after that was set (O5).

use crate::accounts::AccountNo;
use crate::accounts::settings::{Change, Settings, SwitchSet};
use crate::bounds::{CLOSES_PER_COMMIT, MAX_KEYS};
use crate::orders::admission::Verdict;
use crate::state::{Exchange, Purge, Signing};
use harbourline_types::{
    Account, Action, Millis, Output, Party, PublicKey, Reason, Record, Request,
};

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
            Action::GrantViewingKey { .. } => false,
            _ => self.settings(&request.owner).is_some_and(|s| s.keys.contains(&signer)),
        };
        if may { Ok(()) } else { Err(Reason::NotAuthorised) }
    }

    fn note_change(&mut self, account: AccountNo, change: Change) {
        let (now, is_backed) = (self.core.now, self.is_backed(self.accounts.key(account)));
        self.accounts.settings_mut(account).note_change(change, now, is_backed);
    }

    /// Finds room for a setting. Only an account that has settings already can be refused after this.
    fn enter_for_setting(
        &mut self,
        party: Party,
        adds_key: bool,
        out: &mut Output,
    ) -> Result<AccountNo, Reason> {
        let bond = self.room_for_setting(&party.owner, adds_key)?;
        self.post_bond(party, bond, out);
        Ok(self.accounts.enter(&party.owner))
    }

    /// The owner's key signs whatever the ledger says, so it can be neither granted nor revoked.
    fn check_trading_key(&self, party: Party, key: &PublicKey) -> Verdict {
        if *key == party.owner { Err(Reason::Malformed) } else { Ok(()) }
    }

    /// A grant to trade promotes a viewing key. A trading key must be revoked before it may only view.
    pub(crate) fn grant_key(
        &mut self,
        party: Party,
        (key, may_trade): (&PublicKey, bool),
        signed: Signing,
        out: &mut Output,
    ) -> Verdict {
        self.check_trading_key(party, key)?;
        self.check_usable(Some(key))?;
        let none = Settings::default();
        let known = self.settings(&party.owner).unwrap_or(&none);
        let (trades, is_added) = (known.keys.contains(key), !known.has_granted(key));
        let is_new = is_added || may_trade && !trades;
        let of_its_kind = if may_trade { &known.keys } else { &known.viewers };
        let is_remembered = !known.has_stale_changes(self.core.now, self.longest_validity());
        if trades && !may_trade {
            return Err(Reason::Malformed);
        } else if is_new && is_remembered && known.bars_grant(key, signed) {
            return Err(Reason::Superseded);
        } else if is_new && of_its_kind.len() >= MAX_KEYS {
            return Err(Reason::TooManyOpen);
        }
        let account = self.enter_for_setting(party, is_added, out)?;
        self.accounts.settings_kept += u32::from(is_added);
        let settings = self.accounts.settings_mut(account);
        let action = if may_trade {
            settings.viewers.retain(|viewer| viewer != key);
            settings.keys.extend(is_new.then_some(*key));
            Action::GrantKey { key: *key }
        } else {
            settings.viewers.extend(is_new.then_some(*key));
            Action::GrantViewingKey { key: *key }
        };
        self.note_change(account, Change { key: *key, by: signed.serial, revoked_at: 0 });
        self.acknowledge(party, 0, out);
        self.note(party, action, is_new, out);
        Ok(())
    }

    /// Puts an action that moved nothing in the history of its owner, if that has an account here.
    /// For an owner with no funds, it must have changed a key (K9).
    pub(crate) fn note(&self, party: Party, action: Action, changes_keys: bool, out: &mut Output) {
        let Party { order: id, owner } = party;
        if self.accounts.find(&owner).is_some() && (changes_keys || self.has_funds(&owner)) {
            out.push(Record::Noted { id, owner, action: action.into() });
        }
    }

    /// The answer counts the key if it had been granted. Only a later change by the same session
    /// keeps it from running.
    pub(crate) fn revoke_key(
        &mut self,
        party: Party,
        key: &PublicKey,
        signed: Signing,
        out: &mut Output,
    ) -> Verdict {
        self.check_trading_key(party, key)?;
        let account = self.enter_for_setting(party, false, out)?;
        let settings = self.accounts.settings_mut(account);
        let was_granted = settings.has_granted(key);
        if was_granted && settings.has_later_change(key, signed.serial) {
            return Err(Reason::Superseded);
        }
        settings.keys.retain(|granted| granted != key);
        settings.viewers.retain(|granted| granted != key);
        self.accounts.settings_kept -= u32::from(was_granted);
        self.note_change(
            account,
            Change { key: *key, by: signed.serial, revoked_at: out.height() },
        );
        self.acknowledge(party, was_granted.into(), out);
        self.note(party, Action::RevokeKey { key: *key }, was_granted, out);
        Ok(())
    }

    pub(crate) fn set_switch(
        &mut self,
        party: Party,
        after_ms: Option<Millis>,
        request: &Request,
        out: &mut Output,
    ) -> Verdict {
        let due = after_ms.map(|after| out.time().checked_add(after).ok_or(Reason::Overflow));
        let due = due.transpose()?;
        let account = self.enter_for_setting(party, false, out)?;
        let signed = Signing::of(request, self.group, out.height());
        let time = request.stamp.map_or(0, |stamp| stamp.time_seen_at(out.time()));
        let new = SwitchSet { by: signed.serial, height: out.height(), time };
        let settings = self.accounts.settings_mut(account);
        if !settings.order_switch(due.is_some(), signed, new) {
            return Err(Reason::Superseded);
        }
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
            let Some(&(_, account)) = due else { return };
            self.switches.pop_first();
            self.accounts.settings_mut(account).switch = None;
            let purge = Purge::of_switch(out);
            self.stop(*self.accounts.key(account), &purge, out);
            self.start_purge(account, purge, out);
        }
    }
}
