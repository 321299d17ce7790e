//! Fires a switch for all assets in a group that has joined since it was set (L9).

use crate::accounts::AccountNo;
use crate::exchange::Exchange;
use harbourline_commit::limits::UNREACHABLE_MS;
use harbourline_types::{Action, Fired, GroupId, Height, Millis, Output};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Finds out whether the founders that have not told of some firings are away. One call serves many accounts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RollCall {
    /// The accounts that wait for this call, and for the next.
    waiting: BTreeSet<AccountNo>,
    coming: BTreeSet<AccountNo>,
    /// The number that each founder has to acknowledge, and by when.
    called: BTreeMap<GroupId, u64>,
    pub until: Option<Millis>,
}

impl Exchange {
    pub(super) fn tell_newcomers(&mut self, word: Option<Fired>, out: &mut Output) {
        let Some(fired) = word else { return };
        // Nothing shows which of them the arming's signer knew of, or reached.
        for newcomer in &self.cx.listings.admissions.joined {
            self.cx.engine.send_fired(newcomer.group, fired, out);
        }
    }

    /// Once it has lapsed in over half of the founders, the switch fires here as one of no time would.
    pub(crate) fn hear_of_firing(&mut self, from: GroupId, fired: Fired, out: &mut Output) {
        let (Fired { owner, signer, set_again_at, .. }, cx) = (fired, &self.cx);
        let Some(account) = self.accounts.find(&owner) else { return };
        if let Some(time) = set_again_at {
            return self.accounts.end_lapse(account, from, time);
        }
        let stop = Action::CancelAll { market: None };
        let counts = cx.genesis.is_founder(from)
            && !cx.genesis.is_founder(cx.group)
            && self.accounts.has_funds(&owner)
            && self.accounts.authorise_key(cx, (&owner, signer), Height::MAX, &stop).is_ok();
        if counts && self.accounts.count_firing(cx, account, (from, fired)) {
            self.heed_founders(account, out);
        } else if counts && self.accounts.silent_founders(cx, account).is_some() {
            self.purges.roll_call.coming.insert(account);
        }
    }

    fn heed_founders(&mut self, account: AccountNo, out: &mut Output) {
        self.accounts.arm_for_founders(account, self.cx.now);
        if self.accounts.is_overdue(&self.cx, account) {
            self.fire(account, out);
        }
    }

    /// The switch also fires if it has lapsed in all the founders that answer.
    pub(crate) fn call_founders(&mut self, out: &mut Output) {
        let now = self.cx.now;
        if self.purges.roll_call.until.take_if(|until| *until <= now).is_some() {
            for account in std::mem::take(&mut self.purges.roll_call.waiting) {
                let Some(silent) = self.accounts.silent_founders(&self.cx, account) else {
                    continue;
                };
                let called = &self.purges.roll_call.called;
                if silent
                    .iter()
                    .any(|it| called.get(it).is_some_and(|n| *n <= self.cx.engine.acked(*it)))
                {
                    continue;
                } else if silent.iter().any(|it| self.reaches(*it)) {
                    // This group may itself have stalled.
                    self.purges.roll_call.coming.insert(account);
                } else {
                    self.heed_founders(account, out);
                }
            }
        }
        let RollCall { waiting, coming, called, until } = &mut self.purges.roll_call;
        if until.is_some() {
            return;
        }
        *waiting = std::mem::take(coming);
        waiting.retain(|account| self.accounts.silent_founders(&self.cx, *account).is_some());
        if !waiting.is_empty() {
            *until = Some(now + UNREACHABLE_MS);
            for founder in self.cx.genesis.founders() {
                // One that has yet to answer is not called again, or the calls would pile up.
                if called.get(&founder).is_none_or(|n| *n <= self.cx.engine.acked(founder)) {
                    called.insert(founder, self.cx.engine.ping(founder, out));
                }
            }
        }
    }
}
