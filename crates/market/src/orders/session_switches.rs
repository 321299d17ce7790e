//! A session's switch cancels that session's orders, and no others (O18).
//!
//! Its firing waits as a cancel-all that came at that moment would (J7), so letting it lapse is no
//! quicker way out of an offer.

use crate::accounts::session_switches::SessionSwitch;
use crate::accounts::stops::{Serial, Signing};
use crate::actions::Verdict;
use crate::bounds::{CLOSES_PER_COMMIT, MAX_SESSION_SWITCHES};
use crate::endings::End;
use crate::exchange::Exchange;
use crate::purges::Purge;
use harbourline_types::{Account, Action, Atoms, Millis, Output, Party, Reason, Request};

impl Exchange {
    pub(super) fn set_session_switch(
        &mut self,
        party: Party,
        (through, due): (Serial, Millis),
        out: &mut Output,
    ) -> Verdict {
        if due <= self.cx.now {
            return Err(Reason::Expired);
        }
        let bond = self.room_for_session_switch(&party.owner, through)?;
        self.accounts.post_bond(&self.cx, party, bond, out);
        let account = self.accounts.enter(&party.owner);
        self.accounts.set_session_switch(account, SessionSwitch { through, due });
        self.acknowledge(party, 0, out);
        Ok(())
    }

    /// The bond for a setting. One with no funds is refused, since history would not keep it (K9).
    fn room_for_session_switch(&mut self, owner: &Account, by: Serial) -> Result<Atoms, Reason> {
        if !self.accounts.has_funds(owner) {
            self.funded(owner, 1)?;
        }
        if self.accounts.session_switch(owner, by).is_some() {
            Ok(0)
        } else if self.accounts.session_switches(owner).len() >= MAX_SESSION_SWITCHES {
            Err(Reason::TooManyOpen)
        } else if self.accounts.find(owner).is_some_and(|it| self.has_share_of_stops(it)) {
            Err(Reason::Overloaded)
        } else {
            self.room_for_setting(owner, true)
        }
    }

    /// Refuses an order whose request begins with a setting, unless the switch now guards it.
    pub(super) fn check_guarded(&mut self, request: &Request) -> Verdict {
        let Some((_, Action::CancelSessionAt { .. })) = request.actions.first() else {
            return Ok(());
        };
        let (owner, serial) = (&request.owner, Serial::of(request.stamp));
        match self.accounts.session_switch(owner, serial) {
            Some(it) if it.due > self.cx.now && it.through.follows(serial) == Some(true) => Ok(()),
            _ => self.room_for_session_switch(owner, serial).and(Err(Reason::Stopped)),
        }
    }

    pub(crate) fn fire_session_switches(&mut self, out: &mut Output) {
        for _ in 0..CLOSES_PER_COMMIT {
            let Some((owner, switch)) = self.accounts.pop_session_switch(self.cx.now) else {
                return;
            };
            let signed = Signing { serial: switch.through, seen: 0 };
            let purge = Purge { signed, ..Purge::of_switch(out) };
            match self.guard_of_stop(owner, None) {
                Some(guard) => self.endings.begin(owner, End::CancelAll(purge.into()), guard, out),
                None => self.start_purge(owner, purge, out),
            }
        }
    }
}
