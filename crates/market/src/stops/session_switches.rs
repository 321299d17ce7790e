//! A session's switch cancels that session's orders, and no others (O18).
//!
//! It fires as the account's does (O8): as a stop, which each book does behind its fence (D13). So it is
//! no quicker way out of an offer.

use crate::accounts::AccountNo;
use crate::accounts::session_switches::SessionSwitch;
use crate::accounts::stops::{Serial, Signing};
use crate::actions::Verdict;
use crate::bounds::{LONGEST_SESSION_SWITCH_MS, MAX_SESSION_SWITCHES, MOST_SESSION_SWITCHES};
use crate::exchange::Exchange;
use crate::stops::Purge;
use harbourline_types::{
    Account, Action, Atoms, Millis, Output, Party, PublicKey, Reason, Request,
};

impl Exchange {
    pub(crate) fn set_session_switch(
        &mut self,
        party: Party,
        (through, due): (Serial, Millis),
        signer: PublicKey,
        out: &mut Output,
    ) -> Verdict {
        if due <= self.cx.now {
            return Err(Reason::Expired);
        } else if due - self.cx.now > LONGEST_SESSION_SWITCH_MS {
            return Err(Reason::Malformed);
        }
        let bond = self.room_for_session_switch(&party.owner, (through, signer))?;
        if self.has_late_session(&party.owner, through) {
            return Err(Reason::Stopped);
        }
        self.accounts.post_bond(&self.cx, party, bond, out);
        let account = self.accounts.enter(&party.owner);
        // A setting never brings a switch forward, so settings give the same in any order.
        let (old, set_at) = (self.accounts.session_switch(&party.owner, through), self.cx.now);
        let (through, is_new) =
            (old.map_or(through, |it| through.or_later(it.through)), old.is_none());
        let (due, set_at) =
            old.filter(|it| due <= it.due).map_or((due, set_at), |it| (it.due, it.set_at));
        self.accounts.set_session_switch(account, SessionSwitch { signer, through, due, set_at });
        self.acknowledge(party, 0, out);
        if is_new {
            self.accounts.note(party, Action::CancelSessionAt { at: due }, false, out);
        }
        Ok(())
    }

    /// Whether the session's switch is due, and has yet to fire. Nothing calls that off, so a new
    /// setting waits for the firing.
    fn has_late_session(&self, owner: &Account, session: Serial) -> bool {
        self.accounts.session_switch(owner, session).is_some_and(|it| it.due <= self.cx.now)
    }

    /// The bond for a setting. One with no funds is refused, since history would not keep it (K9).
    fn room_for_session_switch(
        &mut self,
        owner: &Account,
        (by, signer): (Serial, PublicKey),
    ) -> Result<Atoms, Reason> {
        if !self.accounts.has_funds(owner) {
            self.funded(owner, 1)?;
        }
        let (all, settings) =
            (self.accounts.session_switches(owner), self.accounts.settings_of(owner));
        // A revoked key's still fire, but keep no other's out.
        let counts = |it: &&SessionSwitch| {
            it.signer == *owner
                || settings.is_some_and(|known| known.trading_key(&it.signer).is_some())
        };
        if let Some(set) = self.accounts.session_switch(owner, by) {
            if set.signer == signer { Ok(0) } else { Err(Reason::NotAuthorised) }
        } else if all.len() >= MOST_SESSION_SWITCHES
            || all.iter().filter(counts).count() >= MAX_SESSION_SWITCHES
        {
            Err(Reason::TooManyOpen)
        } else if self.accounts.find(owner).is_some_and(|it| self.has_share_of_stops(it)) {
            Err(Reason::Overloaded)
        } else {
            self.room_for_setting(owner, true)
        }
    }

    /// Refuses an order whose request begins with a setting, unless the switch now guards it.
    pub(crate) fn check_guarded(&mut self, request: &Request) -> Verdict {
        let Some((_, Action::CancelSessionAt { .. })) = request.actions.first() else {
            return Ok(());
        };
        let (owner, serial) = (&request.owner, Serial::of(request.stamp));
        match self.accounts.session_switch(owner, serial) {
            Some(it) if it.due > self.cx.now && it.through.follows(serial) == Some(true) => Ok(()),
            _ => self
                .room_for_session_switch(owner, (serial, request.signing_key()))
                .and(Err(Reason::Stopped)),
        }
    }

    /// Refuses an order that its session's switch has ended, or is due to. One that shares the last
    /// setting's sequence number may be later, so a new setting lets it run.
    pub(super) fn check_session(&self, owner: &Account, signed: Signing) -> Verdict {
        let covers = |through: &Serial| through.follows(signed.serial) == Some(true);
        let switch =
            self.accounts.session_switch(owner, signed.serial).filter(|it| covers(&it.through));
        let is_ended = match (switch, self.actions.lapsed.since(owner, signed).filter(covers)) {
            (Some(switch), _) if switch.due <= self.cx.now => true,
            (Some(_), Some(through)) => through != signed.serial,
            (_, fired) => fired.is_some(),
        };
        if is_ended { Err(Reason::Stopped) } else { Ok(()) }
    }

    /// Fires the owner's that has been due for longest, and says whether there was one.
    pub(super) fn fire_session_switch(&mut self, owner: AccountNo, out: &mut Output) -> bool {
        let Some(switch) = self.accounts.pop_session_switch(owner, self.cx.now) else {
            return false;
        };
        let account = *self.accounts.key(owner);
        self.actions.lapsed.note(&self.cx, account, switch.through, out.height());
        self.enter_stop(owner, Purge::of_session(switch, out), out);
        true
    }
}
