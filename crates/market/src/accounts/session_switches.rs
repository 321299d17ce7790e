//! The switches that each guard the orders of one signing session (O18).

use crate::accounts::stops::Serial;
use crate::accounts::{AccountNo, Accounts};
use harbourline_types::{Account, Millis, PublicKey};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SessionSwitch {
    /// No other key may put it off.
    pub signer: PublicKey,
    /// The session's last request that set it.
    pub through: Serial,
    pub due: Millis,
    /// When either was last changed, unless an upgrade has come since.
    pub set_at: Millis,
}

impl SessionSwitch {
    fn is_of(&self, session: Serial) -> bool {
        self.through.follows(session).is_some()
    }
}

impl Accounts {
    pub fn session_switches(&self, owner: &Account) -> &[SessionSwitch] {
        let settings = self.session_switches.first().and_then(|_| self.settings_of(owner));
        settings.map_or(&[], |it| &it.session_switches)
    }

    pub fn session_switch(&self, owner: &Account, session: Serial) -> Option<&SessionSwitch> {
        self.session_switches(owner).iter().find(|it| it.is_of(session))
    }

    pub fn set_session_switch(&mut self, account: AccountNo, new: SessionSwitch) {
        self.change_session_switches(account, |all| {
            all.retain(|it| !it.is_of(new.through));
            all.insert(all.partition_point(|it| it.due <= new.due), new);
        })
    }

    /// Makes the switches that a revoked key has set due. It could renew none, and it may have set
    /// them in another key's session, whose later orders they would end.
    pub fn let_sessions_lapse(&mut self, account: AccountNo, revoked: &PublicKey, now: Millis) {
        self.change_session_switches(account, |all| {
            all.iter_mut()
                .filter(|it| it.signer == *revoked && now < it.due)
                .for_each(|it| (it.set_at, it.due) = (now, now));
            all.sort_by_key(|it| it.due);
        })
    }

    pub fn next_session_switch(&self) -> Option<Millis> {
        self.session_switches.first().map(|(due, _)| *due)
    }

    /// The account whose session's switch has been due for longest.
    pub fn first_due_session(&self, now: Millis) -> Option<AccountNo> {
        self.session_switches.first().filter(|(due, _)| *due <= now).map(|(_, account)| *account)
    }

    fn due_sessions(&self, account: AccountNo, now: Millis) -> &[SessionSwitch] {
        let settings = self.first_due_session(now).and_then(|_| self.settings(account));
        let all = settings.map_or(&[][..], |it| &it.session_switches);
        &all[..all.partition_point(|it| it.due <= now)]
    }

    /// Removes the account's that has been due for longest.
    pub fn pop_session_switch(&mut self, account: AccountNo, now: Millis) -> Option<SessionSwitch> {
        self.due_sessions(account, now).first()?;
        Some(self.change_session_switches(account, |all| all.remove(0)))
    }

    fn change_session_switches<T>(
        &mut self,
        account: AccountNo,
        change: impl FnOnce(&mut Vec<SessionSwitch>) -> T,
    ) -> T {
        let summary = |all: &[SessionSwitch]| (all.len() as u32, all.first().map(|it| it.due));
        let all = &mut self.settings_mut(account).session_switches;
        let ((had, was_due), result, (has, due)) = (summary(all), change(all), summary(all));
        self.settings_kept = self.settings_kept + has - had;
        was_due.into_iter().for_each(|due| _ = self.session_switches.remove(&(due, account)));
        self.session_switches.extend(due.map(|due| (due, account)));
        result
    }
}
