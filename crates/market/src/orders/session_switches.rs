//! A session's switch cancels that session's orders, and no others (O18).
//!
//! It fires as the account's does (O8): before anything else once it is due, but no sooner than a
//! cancel-all that came with its last setting would run (J7). So it is no quicker way out of an offer.

use crate::accounts::AccountNo;
use crate::accounts::session_switches::SessionSwitch;
use crate::accounts::stops::Serial;
use crate::actions::Verdict;
use crate::bounds::MAX_SESSION_SWITCHES;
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
        // A setting never brings a switch forward, so settings give the same in any order.
        let old =
            self.accounts.session_switch(&party.owner, through).map(|it| (it.through, it.due));
        let (through, due) =
            old.map_or((through, due), |it| (through.or_later(it.0), due.max(it.1)));
        if old != Some((through, due)) {
            if let Some(&SessionSwitch { due, held: Some((number, _)), .. }) =
                self.accounts.session_switch(&party.owner, through)
            {
                self.endings.forget_setting(number, due);
            }
            let held = self.hold_on_switch(account, due).map(|(guard, latest)| {
                (
                    self.endings.begin_setting((account, End::SessionSetting), (due, guard), out),
                    latest,
                )
            });
            self.accounts.set_session_switch(account, SessionSwitch { through, due, held });
        }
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

    /// Fires the owner's that has been due for longest, and says whether there was one.
    pub(super) fn fire_session_switch(&mut self, owner: AccountNo, out: &mut Output) -> bool {
        let Some(switch) = self.accounts.pop_session_switch(owner, self.cx.now) else {
            return false;
        };
        self.start_purge(owner, Purge::of_session(switch.through, out), out);
        true
    }

    /// Goes on with a setting whose turn has come (J7).
    pub(crate) fn finish_session_setting(
        &mut self,
        owner: AccountNo,
        number: u64,
        out: &mut Output,
    ) {
        self.accounts.release_session_switch(owner, number);
        self.fire_session_switch(owner, out);
    }
}
