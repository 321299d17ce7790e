//! The abort budget of the first rules, which charged a sweep's trader and broker for any failure.
//! It is kept to replay their logs. Today's is in [`crate::frozen::market::claims::harm`].

use crate::frozen::market::claims::harm::{LIMIT_MS, is_network_failure};
use crate::frozen::market::orders::admission::Verdict;
use crate::frozen::market::state::Exchange;
use crate::frozen::market::state::Source;
use crate::frozen::market::state::Taker;
use harbourline_types::{Account, Millis, Reason};

/// What a failure costs its trader, on top of twice the time that it lasted.
const FAILURE_MS: Millis = 1_000;
/// A broker pays this fraction of what its trader does.
const BROKER_SHARE: Millis = 16;

impl Exchange {
    pub fn check_budget(&self, owner: &Account, source: Source) -> Verdict {
        let trader = self.settings(owner).map(|settings| settings.debt_until);
        let debt_until = trader.max(self.core.debts.get(&source).copied()).unwrap_or(0);
        if debt_until > self.core.now + LIMIT_MS { Err(Reason::AbortBudget) } else { Ok(()) }
    }

    pub fn charge(&mut self, taker: &Taker, reason: Reason) {
        let Some(source) = taker.source.filter(|_| !is_network_failure(reason)) else { return };
        let now = self.core.now;
        let cost = FAILURE_MS + 2 * (now - taker.open.legs[0].escrowed_at);
        let trader = &mut self.accounts.settings_mut(taker.owner).debt_until;
        let owed = trader.saturating_sub(now);
        *trader = now + owed + cost;
        // One trader's burst, admitted before any of it failed, must not shut out its neighbours.
        if owed <= LIMIT_MS {
            let broker = self.core.debts.entry(source).or_default();
            *broker = now.max(*broker) + cost / BROKER_SHARE;
        }
    }
}
