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
    /// The number of its last setting while that awaits its turn (J7), and the latest that this can come.
    pub held: Option<(u64, Millis)>,
}

impl SessionSwitch {
    pub fn fires_at(&self) -> Millis {
        self.held.map_or(self.due, |(_, latest)| latest)
    }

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
            all.insert(all.partition_point(|it| it.fires_at() <= new.fires_at()), new);
        })
    }

    /// The one whose last setting is `number`, while that awaits its turn.
    pub fn held_session_switch(&self, account: AccountNo, number: u64) -> Option<SessionSwitch> {
        let mut all = self.session_switches(self.key(account)).iter().copied();
        all.find(|it| it.held.is_some_and(|(last, _)| last == number))
    }

    /// Gives a switch its own time, unless it has fired or been set again since the setting `number`.
    pub fn release_session_switch(&mut self, account: AccountNo, number: u64) {
        if let Some(switch) = self.held_session_switch(account, number) {
            self.set_session_switch(account, SessionSwitch { held: None, ..switch });
        }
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
        &all[..all.partition_point(|it| it.fires_at() <= now)]
    }

    /// Whether a switch that is due, and has yet to fire, ends what was `signed` so.
    pub fn has_lapsed(&self, account: AccountNo, signed: Serial, now: Millis) -> bool {
        self.due_sessions(account, now).iter().any(|it| it.through.follows(signed) == Some(true))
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
        let summary =
            |all: &[SessionSwitch]| (all.len() as u32, all.first().map(SessionSwitch::fires_at));
        let all = &mut self.settings_mut(account).session_switches;
        let ((had, was_due), result, (has, due)) = (summary(all), change(all), summary(all));
        self.settings_kept = self.settings_kept + has - had;
        was_due.into_iter().for_each(|due| _ = self.session_switches.remove(&(due, account)));
        self.session_switches.extend(due.map(|due| (due, account)));
        result
    }
}
