//! Sets and fires the dead man's switches of accounts (O8), and fires those of sessions (O18).
//!
//! A commit has room for only so many. The rest are *overdue*: their offers are dead already, and
//! each fires before anything else happens to its account.

use crate::accounts::AccountNo;
use crate::accounts::stops::Serial;
use crate::actions::Verdict;
use crate::bounds::{CLOSES_PER_COMMIT, LEAST_STOPS};
use crate::exchange::Exchange;
use crate::stops::Purge;
use harbourline_types::{Account, Action, Millis, Output, Party, Reason, Request};

impl Exchange {
    pub(crate) fn set_switch(
        &mut self,
        party: Party,
        (after_ms, extras): (Option<Millis>, harbourline_types::Extras),
        request: &Request,
        out: &mut Output,
    ) -> Verdict {
        let date = extras.first_tried();
        let due = after_ms.map(|after| out.time().checked_add(after).ok_or(Reason::Overflow));
        let due = due.transpose()?;
        // Nothing shows for how long one with no date was held up.
        let before = self.accounts.settings_of(&party.owner).and_then(|it| it.switch);
        if date.is_none() && due.zip(before).is_some_and(|(due, before)| before < due) {
            return Err(Reason::Unstamped);
        }

        let account = self.enter_for_setting(party, false, out)?;
        // One that was held up gains no time by that, and takes none from a renewal that has passed it.
        // With no switch armed it puts off nothing, and must not be spent when it is acknowledged.
        let renewal = date.zip(after_ms).zip(before);
        let by_date = renewal.map_or(Millis::MAX, |((date, after), before)| {
            date.saturating_add(after).max(before).max(self.cx.now)
        });
        let due = due.map(|due| due.min(by_date));
        let soonest = self.cx.now + Millis::from(self.must_defer_stop(account));
        let due = due.map(|due| due.max(soonest));
        due.map_or(Ok(()), |_| self.room_for_firing(account))?;
        let is_news = !self.accounts.only_renews(&party.owner, Serial::of(request.stamp), after_ms);
        self.accounts.arm_switch(&self.cx, account, (after_ms, due), request, out)?;
        let is_for_all =
            extras.is_for_all_assets() || due.is_some() && request.seen.is_for_all_assets();
        let ended_lapse = self.accounts.scope_switch(&self.cx, account, request.signer, is_for_all);
        self.acknowledge(party, 0, out);
        if is_news {
            self.accounts.note(party, Action::CancelAllAfter { after_ms }, false, out);
        }
        self.tell_newcomers(ended_lapse, out);
        if self.accounts.is_overdue(&self.cx, account) {
            self.fire(account, out);
        }
        Ok(())
    }

    /// A firing cannot be refused, so the setting that would lead to it is. A renewal adds none.
    fn room_for_firing(&self, owner: AccountNo) -> Verdict {
        let settings = self.accounts.settings_of(self.accounts.key(owner));
        let mut firings = self.purges.of(owner).iter().filter(|it| it.is_of_accounts_switch());
        let is_full = settings.is_some_and(|it| it.switch.is_none())
            && self.has_share_of_stops(owner)
            && firings.nth(LEAST_STOPS - 1).is_some();
        if is_full { Err(Reason::Overloaded) } else { Ok(()) }
    }

    pub(crate) fn fire_switches(&mut self, out: &mut Output) {
        // A firing that only sends entries is cheap, and its offers trade until it has (D13).
        for fired in 0.. {
            if fired >= CLOSES_PER_COMMIT && self.purges.beginning.is_spent() {
                return;
            } else if let Some(account) = self.accounts.first_due_switch(&self.cx) {
                self.fire_apart(account, out);
            } else if let Some(account) = self.accounts.first_due_session(self.cx.now) {
                self.fire_session_switch(account, out);
            } else {
                return;
            }
        }
    }

    /// Fires the overdue switches of accounts with a sweep or a waiting action, which could
    /// otherwise go on with no input of theirs.
    pub(crate) fn fire_busy_switches(&mut self, out: &mut Output) {
        if !self.accounts.has_overdue_switches(&self.cx) {
            return;
        }
        let sweeps = self.sweeps.staked.iter().map(|(_, sweep)| sweep.party().owner);
        for owner in sweeps.chain(self.cx.waits.requests.owners()).collect::<Vec<_>>() {
            self.fire_if_overdue(&owner, out);
        }
    }

    pub(crate) fn fire_if_overdue(&mut self, owner: &Account, out: &mut Output) {
        if let Some(account) = self.accounts.find_overdue(&self.cx, owner) {
            self.fire_apart(account, out);
        }
        if self.accounts.has_overdue_switches(&self.cx)
            && let Some(account) = self.accounts.find(owner)
        {
            while self.fire_session_switch(account, out) {}
        }
    }

    /// Fires a switch outside any request. One that guards no funds leaves nothing in history (K9).
    fn fire_apart(&mut self, account: AccountNo, out: &mut Output) {
        let first = out.records().len();
        self.fire(account, out);
        if out.records().len() == first + 1 && !self.accounts.has_funds(self.accounts.key(account))
        {
            self.let_pass(first, self.cx.now, out);
        }
    }

    pub(super) fn fire(&mut self, account: AccountNo, out: &mut Output) {
        let mut purge =
            Purge { timing: self.accounts.disarm_switch(account), ..Purge::of_switch(out) };
        self.stop(*self.accounts.key(account), &mut purge, out);
        self.enter_stop(account, purge, out);
        let fired = self.accounts.begin_lapse(account, self.cx.now);
        self.tell_newcomers(fired, out);
    }
}
