//! A session's switch cancels that session's orders, and no others (O18).
//!
//! It fires as the account's does (O8): before anything else once it is due, but no sooner than a
//! cancel-all that came with its last setting would run (J7). So it is no quicker way out of an offer.

use crate::accounts::AccountNo;
use crate::accounts::session_switches::SessionSwitch;
use crate::accounts::stops::{Serial, Signing};
use crate::actions::Verdict;
use crate::book::owners::Pick;
use crate::bounds::{LONGEST_SESSION_SWITCH_MS, MAX_SESSION_SWITCHES, MOST_SESSION_SWITCHES};
use crate::endings::End;
use crate::exchange::Exchange;
use crate::purges::Purge;
use harbourline_types::{
    Account, Action, Atoms, CloseCause, Millis, Output, Party, PublicKey, Reason, Request,
};
use std::collections::BTreeSet;

impl Exchange {
    pub(super) fn set_session_switch(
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
            self.accounts.set_session_switch(account, SessionSwitch { signer, through, due, held });
        }
        self.acknowledge(party, 0, out);
        if old.is_none() {
            self.accounts.note(party, Action::CancelSessionAt { at: due }, false, out);
        }
        Ok(())
    }

    /// Whether the session's switch is due, and awaits its turn (J7). Nothing calls that off, so a new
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
    pub(super) fn check_guarded(&mut self, request: &Request) -> Verdict {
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
        self.start_purge(owner, Purge::of_session(switch.through, out), out);
        true
    }

    /// Withdraws the offers of the owner's lapsed sessions, with a `share` of looks for each. They lie
    /// among all its others, so one pass serves all the firings that came before it began.
    pub(super) fn withdraw_lapsed(&mut self, owner: AccountNo, share: usize, out: &mut Output) {
        let reached = Vec::from_iter(
            self.purges.lapsing(owner).map(|it| (it.withdrawn_through, it.signed.serial.session())),
        );
        let Some(from) = reached.iter().map(|it| it.0).max() else { return };
        let sessions = BTreeSet::from_iter(reached.iter().filter(|it| it.0 == from).map(|it| it.1));
        let (mut left, mut through, mut ended) = (share * reached.len(), from, Vec::new());
        for (key, slot, market) in
            self.offers.owned(owner, Pick { market: None, skips_stopped: true }, from)
        {
            let placed = self.offers[slot].placed();
            let mut looks = 1;
            if sessions.contains(&placed.serial.session()) {
                let own = self.purges.of(owner);
                let first = own
                    .iter()
                    .position(|it| it.is_of_session() && it.covers(placed, |it| it == market));
                ended.extend(first.map(|_| slot));
                looks += first.unwrap_or(own.len());
            }
            (left, through) = (left.saturating_sub(looks), Some(key));
            if left == 0 {
                break;
            }
        }
        for purge in self.purges.lapsing(owner).filter(|it| it.withdrawn_through == from) {
            (purge.withdrawn_through, purge.withdrawing) = (through, left == 0);
        }
        ended.into_iter().for_each(|it| self.withdraw_offer(it, CloseCause::DeadMansSwitch, out));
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
