//! A dead man's switch fires when it is due, and not before (O8).
//!
//! History may drop the settings and firings of a switch while its account has no funds (K9). So
//! what is known of one holds only until the account is next empty.

use super::rule::{Has, Rule};
use super::{Replay, replacing::ENDINGS};
use crate::{
    Map,
    violation::{Check, require},
};
use harbourline_types::{Account, GroupId, MAX_CANCEL_DELAY_MS, MarketId, Millis};

/// A ledger fires this many switches at the start of a commit before it leaves any for later.
const FIRED_FIRST: u32 = 1_024;

#[derive(Default)]
struct Switch {
    /// As last set, even if it has fired since.
    due: Option<Millis>,
    /// No earlier than `due`. It is later only if a dated setting followed one that history has dropped.
    due_by: Millis,
    /// Until when earlier claims may put off its firing (J7).
    held_until: Millis,
    /// Whether a record must yet say that it has fired.
    is_armed: bool,
    /// The last arrival before it fired, or may have. Closing those orders may take several commits.
    fired_through: Option<u64>,
    /// The spell of funds in which it was last set or fired.
    spell: Option<u32>,
    /// Set from the firing of a short switch to the next setting: the markets that it has stopped again.
    stopped_again: Option<Vec<MarketId>>,
    /// How often the founders' word has fired it, unless it has been set here (L9).
    heeded: u32,
    set_at: Millis,
    /// That time and `due` at its first firing, or zeros if history has dropped them.
    first_firing: Option<(Millis, Millis)>,
}

/// Those of the accounts that have ever set one.
#[derive(Default)]
pub(super) struct Switches {
    all: Map<Account, Switch>,
    /// The firings so far in this commit. A record that history has dropped may have been one.
    pub firings: u32,
    /// The number of the last empty message to each group.
    calls: Map<GroupId, u64>,
}

impl Replay {
    fn switch_is_due(&self, owner: &Account) -> bool {
        self.switches.all.get(owner).and_then(|it| it.due).is_some_and(|due| due <= self.time)
    }

    /// Whether the switch may have been set or have fired in records that history has dropped.
    fn switch_is_unknown(&self, owner: &Account) -> bool {
        let is_stale = |it: &Switch| it.spell.is_none() || it.spell != self.accounts.spell(owner);
        self.rules.has(Rule::PassingSwitches) && self.switches.all.get(owner).is_some_and(is_stale)
            || self.may_heed_founders(owner)
    }

    /// Whether the founders' word may fire the owner's switch here. Only their histories show that (L9).
    fn may_heed_founders(&self, owner: &Account) -> bool {
        self.rules.has(Rule::FoundersSwitches)
            && !self.genesis.is_founder(self.group)
            && self.switches.all.get(owner).is_none_or(|it| it.heeded > 0)
    }

    /// Gives the number of the firing that the founders must have told of, if any.
    fn note_heeding(&mut self, owner: &Account) -> Option<u32> {
        let nth = self.switches.all.get(owner).map_or(0, |it| it.heeded) + 1;
        let nth = self.may_heed_founders(owner).then_some(nth)?;
        self.evidence.heeded_firings.push((self.at, *owner, nth));
        Some(nth)
    }

    pub(super) fn note_told_firing(&mut self, envelope: &harbourline_types::Envelope) -> Check {
        if envelope.sequence > 0
            && envelope.message == harbourline_types::Message::Ack
            && self.switches.calls.insert(envelope.to, envelope.sequence) >= Some(envelope.sequence)
        {
            self.evidence.called.insert(envelope.to);
        }
        let harbourline_types::Message::Fired(fired) = &envelope.message else { return Ok(()) };
        let owner = fired.owner;
        let told = self.evidence.told_firings.entry((envelope.to, owner)).or_default();
        if fired.set_again_at.is_none() && told.insert(fired.armed_at) {
            let has_fired =
                self.switches.all.get(&owner).is_some_and(|it| it.fired_through.is_some());
            require!(has_fired, TrueRecords, "{owner}'s switch is said to have fired, and has not");
        }
        Ok(())
    }

    /// Whether the switch is certain to be due, and has yet to fire. It counts as fired.
    pub(super) fn switch_is_overdue(&self, owner: &Account) -> bool {
        self.rules.has(Rule::PromptSwitches)
            && self.switch_is_due(owner)
            && self.switches.all[owner].held_until <= self.time
            && self.switches.all[owner].due_by <= self.time
            && self.switches.all[owner].is_armed
            && !self.switch_is_unknown(owner)
    }

    /// Whether the ledger may have counted the switch as fired, though no record says so yet.
    pub(super) fn switch_may_be_overdue(&self, owner: &Account) -> bool {
        let is_armed = || self.switch_is_due(owner) && self.switches.all[owner].is_armed;
        self.switch_is_overdue(owner)
            || self.switches.firings >= FIRED_FIRST && (self.switch_is_unknown(owner) || is_armed())
    }

    /// When the switch had been set at its first firing, and for what time. No stop of it carries an earlier time (D13).
    /// A later firing proves no more, since a keeper may still have the first one's stop in its queue.
    pub(super) fn first_firing(&self, owner: &Account) -> Option<(Millis, Millis)> {
        self.switches.all.get(owner)?.first_firing
    }

    /// Whether the owner's switch may close the order with this `arrival`.
    pub(super) fn switch_covers(&self, owner: &Account, arrival: u64) -> bool {
        let through = self.switches.all.get(owner).and_then(|it| it.fired_through);
        self.switch_is_due(owner) || through.is_some_and(|last| arrival <= last)
    }

    pub(super) fn switch_set(
        &mut self,
        owner: Account,
        after_ms: Option<Millis>,
        date: Option<Millis>,
    ) -> Check {
        let is_overdue = self.switch_is_overdue(&owner);
        require!(!is_overdue, CancelIsFinal, "{owner}'s switch was due, and never fired");
        let (was_due, is_unknown) = (self.switch_is_due(&owner), self.switch_is_unknown(&owner));
        let has_dates = self.rules.has(Rule::DatedSwitches);
        let switch = self.switches.all.entry(owner).or_default();
        if was_due {
            switch.fired_through = Some(self.orders.arrivals);
        }
        let before = match switch.due.filter(|_| switch.is_armed) {
            _ if is_unknown => [0, Millis::MAX],
            Some(due) => [due, switch.due_by],
            None => [Millis::MAX; 2],
        };
        let puts_off = after_ms.is_some_and(|after| before[1] < self.time.saturating_add(after));
        let needs_date = puts_off && self.rules.has(Rule::DatedRenewals);
        require!(date.is_some() || !needs_date, Signed, "{owner}'s switch is put off with no date");
        let [due, due_by] = before.map(|before| {
            let by_date = date.filter(|_| has_dates).unwrap_or(self.time).saturating_add(after_ms?);
            Some(by_date.max(before).clamp(self.time, self.time.checked_add(after_ms?)?))
        });
        // Its time may have stayed as it was.
        if is_unknown {
            switch.set_at = 0;
        } else if due.is_none_or(|due| due > before[1] || due_by < Some(before[0])) {
            switch.set_at = self.time;
        }
        (switch.due, switch.due_by) = (due, due_by.unwrap_or(0));
        if self.rules >= ENDINGS {
            let wait = self.genesis.cancel_wait_in(self.group);
            let delay = if wait.was_fenced { harbourline_types::FENCED } else { 0 };
            let delay = if has_dates { delay.min(MAX_CANCEL_DELAY_MS) } else { delay };
            switch.held_until = self.time + delay + self.genesis.timings.longest_hold_ms();
        }
        // The first rules fired switches with no record.
        switch.is_armed = self.rules.has(Rule::Stops);
        (switch.stopped_again, switch.heeded) = (None, 0);
        switch.spell = self.accounts.spell(&owner);
        Ok(())
    }

    /// Notes that the switch has stopped one market, and says whether it could. It can while it is due
    /// and has yet to fire. Under rules 6, one that fired before its turn could also stop each once more.
    pub(super) fn switch_stopped(&mut self, owner: &Account, market: MarketId) -> bool {
        if !self.rules.has(Rule::LapsesByMarket) {
            return false;
        }
        self.note_heeding(owner);
        if self.switch_is_unknown(owner)
            || self.switch_is_due(owner) && self.switches.all[owner].is_armed
        {
            return true;
        }
        let stopped = self.switches.all.get_mut(owner).and_then(|it| it.stopped_again.as_mut());
        let stopped = stopped.filter(|markets| !markets.contains(&market));
        stopped.map(|markets| markets.push(market)).is_some()
            && !self.rules.has(Rule::SingleFirings)
    }

    /// Notes that the switch has fired, and says whether it could.
    pub(super) fn switch_fired(&mut self, owner: &Account) -> bool {
        self.switches.firings += 1;
        let is_unknown = self.switch_is_unknown(owner);
        let could = is_unknown || self.switch_is_due(owner);
        let heeded = self.note_heeding(owner);
        if could {
            let switch = self.switches.all.entry(*owner).or_default();
            switch.heeded = heeded.unwrap_or(0);
            switch.due = switch.due.filter(|_| !is_unknown);
            switch
                .first_firing
                .get_or_insert(switch.due.map_or((0, 0), |due| (switch.set_at, due)));
            (switch.is_armed, switch.spell) = (false, self.accounts.spell(owner));
            switch.fired_through = Some(self.orders.arrivals);
            let is_short = switch.due.is_some_and(|due| due < switch.held_until);
            switch.stopped_again = is_short.then(Vec::new);
        }
        could
    }
}
