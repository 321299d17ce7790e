//! Rations sweeps that reserve offers and then fail (C6).
//!
//! Each failure adds to a debt that drains in real time. New sweeps are refused while the debt of
//! their trader is over the limit. The first rules also kept a debt for each broker, but no trader
//! signs a broker's name, so a lying member could have any sweep refused. Takes, foks and sweeps with one maker group
//! never reserve offers in vain, so they are not charged. What they tie in a queue is left to C7.

use crate::orders::admission::Verdict;
use crate::state::Exchange;
use crate::state::Source;
use crate::state::Taker;
use harbourline_types::{Account, Millis, Reason, Rule};

/// The debt past which sweeps are refused.
const LIMIT_MS: Millis = 30_000;
/// What a failure costs its trader, on top of twice the time that it lasted.
const FAILURE_MS: Millis = 1_000;
/// A broker pays this fraction of what its trader does.
const BROKER_SHARE: Millis = 16;

impl Exchange {
    fn charges_brokers(&self) -> bool {
        !self.core.rules.has(Rule::CommitBudget)
    }

    pub(crate) fn check_budget(&self, owner: &Account, source: Source) -> Verdict {
        let trader = self.settings(owner).map(|settings| settings.debt_until);
        let broker = self.core.debts.get(&source).filter(|_| self.charges_brokers());
        let debt_until = trader.max(broker.copied()).unwrap_or(0);
        if debt_until > self.core.now + LIMIT_MS { Err(Reason::AbortBudget) } else { Ok(()) }
    }

    pub(crate) fn charge(&mut self, taker: &Taker, reason: Reason) {
        let network_failed =
            matches!(reason, Reason::GroupUnreachable | Reason::FillAborted | Reason::Overloaded);
        let Some(source) = taker.source.filter(|_| !network_failed) else { return };
        let now = self.core.now;
        let cost = FAILURE_MS + 2 * (now - taker.open.legs[0].escrowed_at);
        let trader = &mut self.accounts.settings_mut(taker.owner).debt_until;
        let owed = trader.saturating_sub(now);
        *trader = now + owed + cost;
        // One trader's burst, admitted before any of it failed, must not shut out its neighbours.
        if owed <= LIMIT_MS && self.charges_brokers() {
            let broker = self.core.debts.entry(source).or_default();
            *broker = now.max(*broker) + cost / BROKER_SHARE;
        }
    }
}
