//! Who may act for an account: its trading keys, its stops and its dead man's switch (O5, O8).

use crate::accounts::rights::TradingKey;
use crate::accounts::settings::{Change, Settings, SwitchSet, Viewer};
use crate::accounts::stops::Signing;
use crate::accounts::{AccountNo, Accounts};
use crate::actions::Verdict;
use crate::bounds::MAX_KEYS;
use crate::context::Context;
use crate::stops::Timing;
use harbourline_types::{
    Account, Action, KeyMark, Millis, Output, Party, PublicKey, Reason, Record, Request, Rights,
    Withdrawal,
};

impl Accounts {
    pub fn settings_of(&self, account: &Account) -> Option<&Settings> {
        self.settings(self.find(account)?)
    }

    /// Refuses an account or a key that nobody can sign for.
    pub fn check_usable(&mut self, key: Option<&Account>) -> Verdict {
        match key {
            Some(key) if !self.usable.contains(key) => Err(Reason::UnusableAccount),
            _ => Ok(()),
        }
    }

    /// The owner's key signs whatever the ledger says, so it cannot be granted.
    pub fn check_trading_key(&self, party: Party, key: &PublicKey) -> Verdict {
        if *key == party.owner { Err(Reason::Malformed) } else { Ok(()) }
    }

    fn note_change(&mut self, cx: &Context, account: AccountNo, change: Change) {
        let (now, is_backed) = (cx.now, self.is_backed(cx, self.key(account)));
        self.settings_mut(account).note_change(change, now, is_backed);
    }

    /// Whether `key` may be granted `rights`, or with none only to view. If so, whether that is news, and whether
    /// it makes one key more.
    pub fn check_grant(
        &self,
        cx: &Context,
        owner: &Account,
        (key, rights): (&PublicKey, Option<Rights>),
        signed: Signing,
    ) -> Result<(bool, bool), Reason> {
        let none = Settings::default();
        let known = self.settings_of(owner).unwrap_or(&none);
        let (held, is_added) = (known.trading_key(key), !known.has_granted(key));
        let (trades, may_trade) = (held.is_some(), rights.is_some());
        let is_new = is_added || rights != held.map(|it| it.rights);
        let of_its_kind = if may_trade { known.keys.len() } else { known.viewers.len() };
        let last = held.or(known.revoked.as_it_was(key)).filter(|it| Some(it.rights) != rights);
        let is_overtaken = last.is_some_and(|it| !it.was_granted_before(signed))
            || known.viewer(key).is_some_and(|it| !it.was_granted_before(signed));
        if may_trade && is_overtaken {
            return Err(Reason::Superseded);
        }
        if trades && !may_trade {
            return Err(Reason::KeyMayTrade);
        } else if is_new {
            self.order_grant(cx, owner, key, signed)?;
        }
        if is_new && !trades && of_its_kind >= MAX_KEYS {
            return Err(Reason::TooManyOpen);
        } else if is_new && !known.has_free_grant(cx.now) && !self.has_funds(owner) {
            return Err(Reason::BondNeeded);
        }
        Ok((is_new, is_added))
    }

    /// Makes a grant that has been checked, and gives it as the owner's history notes it.
    pub fn add_key(
        &mut self,
        cx: &Context,
        account: AccountNo,
        (key, rights): (&PublicKey, Option<Rights>),
        (is_new, is_added): (bool, bool),
        (signed, height): (Signing, harbourline_types::Height),
    ) -> Action {
        self.settings_kept += u32::from(is_added);
        let is_unpaid = is_new && !self.has_funds(self.key(account));
        let (revoked_at, revoked_by) = self.last_revocation(self.key(account), key);
        let settings = self.settings_mut(account);
        if is_unpaid {
            settings.use_free_grant(cx.now);
        }
        let action = if let Some(rights) = rights {
            settings.viewers.retain(|viewer| viewer.key != *key);
            if settings.trading_key(key).is_none() {
                let before = settings.revoked.as_it_was(key).cloned();
                let before = before.unwrap_or(TradingKey::new(*key));
                settings.keys.push(TradingKey { revoked_at, revoked_by, ..before });
            }
            let held = settings.keys.iter_mut().filter(|it| it.key == *key);
            held.for_each(|it| it.grant(rights, signed, height));
            Action::grant(*key, rights)
        } else {
            settings.viewers.extend(is_new.then(|| Viewer::new(*key)));
            let is_older = |it: &&mut Viewer| it.key == *key && it.was_granted_before(signed);
            let held = settings.viewers.iter_mut().filter(is_older);
            held.for_each(|it| it.granted = (signed.serial, height));
            Action::GrantViewingKey { key: *key }
        };
        self.note_change(
            cx,
            account,
            Change { key: *key, by: signed.serial, revoked_at: 0, revoked_by: 0 },
        );
        action
    }

    /// Says whether history may note it. With no funds that takes one of the free grants.
    pub fn withdraw_passes(&mut self, cx: &Context, owner: &Account, out: &Output) -> bool {
        let (account, is_unpaid) = (self.enter(owner), !self.has_funds(owner));
        let settings = self.settings_mut(account);
        settings.passes_withdrawn = Some(Withdrawal { height: out.height(), time: cx.now });
        let is_free = is_unpaid && settings.has_free_grant(cx.now);
        if is_free {
            settings.use_free_grant(cx.now);
        }
        is_free || !is_unpaid
    }

    pub fn check_revocation(&self, owner: &Account, key: &PublicKey, signed: Signing) -> Verdict {
        let is_overtaken =
            |it: &Settings| it.has_granted(key) && it.has_later_change(key, signed.serial);
        if self.settings_of(owner).is_some_and(is_overtaken) {
            Err(Reason::Superseded)
        } else {
            Ok(())
        }
    }

    /// Says whether `key` had been granted.
    pub fn remove_key(
        &mut self,
        cx: &Context,
        account: AccountNo,
        key: &PublicKey,
        signed: Signing,
        out: &Output,
    ) -> bool {
        let is_backed = self.is_backed(cx, self.key(account));
        let has_orders = self.balance(self.key(account)).escrowed > 0;
        let settings = self.settings_mut(account);
        let was_granted = settings.has_granted(key);
        if has_orders && settings.trading_key(key).is_some() {
            settings.revoked.note_orders_left(key, is_backed);
        }
        if was_granted {
            settings.revoke(key, Withdrawal { height: out.height(), time: cx.now }, is_backed);
        }
        self.settings_kept -= u32::from(was_granted);
        self.let_sessions_lapse(account, key, cx.now);
        self.note_change(
            cx,
            account,
            Change { key: *key, by: signed.serial, revoked_at: out.height(), revoked_by: cx.now },
        );
        was_granted
    }

    /// Sets when the account's switch fires, if ever. That may be later than the signed `after_ms` (J7).
    pub fn arm_switch(
        &mut self,
        cx: &Context,
        account: AccountNo,
        (after_ms, due): (Option<Millis>, Option<Millis>),
        request: &Request,
        out: &Output,
    ) -> Verdict {
        let signed = cx.proven_signing(request);
        if due.is_none() {
            cx.citations.check_lasting(signed.seen)?;
        }
        let signer = KeyMark::of_signer(&request.owner, request.signer);
        let new = SwitchSet { by: signed.serial, signer, height: out.height(), after_ms };
        if !self.settings_mut(account).order_switch(signed.seen, new) {
            return Err(Reason::Superseded);
        }
        let unmoved = self.disarm_switch(account).filter(|old| Some(old.due) == due);
        let settings = self.settings_mut(account);
        (settings.switch, settings.switch_set_at) = (due, unmoved.map_or(cx.now, |it| it.set_at));
        self.switches.extend(due.map(|due| (due, account)));
        Ok(())
    }

    /// When the next switch fires.
    pub fn next_switch(&self) -> Option<Millis> {
        self.switches.first().map(|(due, _)| *due)
    }

    /// Those of accounts, and then those of sessions.
    pub fn switches_due_by(&self, time: Millis) -> impl Iterator<Item = (AccountNo, Timing)> {
        let by = ..=(time, AccountNo(u32::MAX));
        let own = self.switches.range(by).filter_map(|&(due, account)| {
            Some((account, Timing { set_at: self.settings(account)?.switch_set_at, due }))
        });
        let sessions = self.session_switches.range(by).flat_map(move |&(_, account)| {
            let all = self.settings(account).into_iter().flat_map(|it| &it.session_switches);
            all.take_while(move |it| it.due <= time)
                .map(move |it| (account, Timing { set_at: it.set_at, due: it.due }))
        });
        own.chain(sessions)
    }

    /// The same, of one owner.
    pub fn switches_of(&self, owner: &Account, time: Millis) -> impl Iterator<Item = Timing> {
        let mut firsts = [self.next_switch(), self.next_session_switch()].into_iter().flatten();
        let settings = firsts.any(|due| due <= time).then(|| self.settings_of(owner)).flatten();
        let own =
            settings.and_then(|it| Some(Timing { set_at: it.switch_set_at, due: it.switch? }));
        let sessions = settings.into_iter().flat_map(|it| &it.session_switches);
        let sessions = sessions.map(|it| Timing { set_at: it.set_at, due: it.due });
        own.into_iter().chain(sessions).filter(move |it| it.due <= time)
    }

    /// It leaves out the sessions of an account that has one which is due by then.
    pub fn first_switch_after(&self, time: Millis) -> Option<Millis> {
        let firsts = [&self.switches, &self.session_switches]
            .map(|all| all.range((time + 1, AccountNo(0))..).next());
        firsts.into_iter().flatten().map(|(due, _)| *due).min()
    }

    /// The account whose switch has been due for longest.
    pub fn first_due_switch(&self, cx: &Context) -> Option<AccountNo> {
        self.switches.first().filter(|(due, _)| *due <= cx.now).map(|(_, account)| *account)
    }

    /// Whether some switches are due that no commit has had room to fire. They count as fired.
    pub fn has_overdue_switches(&self, cx: &Context) -> bool {
        self.first_due_switch(cx).is_some() || self.first_due_session(cx.now).is_some()
    }

    pub fn is_overdue(&self, cx: &Context, account: AccountNo) -> bool {
        self.has_overdue_switches(cx)
            && self.settings(account).and_then(|it| it.switch).is_some_and(|due| due <= cx.now)
    }

    /// The number of `owner`, if its switch is overdue.
    pub fn find_overdue(&self, cx: &Context, owner: &Account) -> Option<AccountNo> {
        let account = self.has_overdue_switches(cx).then(|| self.find(owner))?;
        account.filter(|account| self.is_overdue(cx, *account))
    }

    pub fn disarm_switch(&mut self, account: AccountNo) -> Option<Timing> {
        let settings = self.settings_mut(account);
        let timing = Timing { set_at: settings.switch_set_at, due: settings.switch.take()? };
        self.switches.remove(&(timing.due, account));
        Some(timing)
    }

    /// Puts an action that moved nothing in the history of its owner, if that has an account here.
    /// For an owner with no funds, it must have changed a key (K9).
    pub fn note(&self, party: Party, action: Action, changes_keys: bool, out: &mut Output) {
        let Party { order: id, owner } = party;
        if self.find(&owner).is_some() && (changes_keys || self.has_funds(&owner)) {
            out.push(Record::Noted { id, owner, action: action.into() });
        }
    }
}
