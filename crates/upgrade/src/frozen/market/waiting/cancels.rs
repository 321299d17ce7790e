//! A market may delay whatever takes an offer back, so that the claims which were already on their
//! way get there first (J7). Only such markets' actions wait, and no released network has one.

use crate::frozen::market::state::{Arrival, Exchange};
use harbourline_types::{Account, Action, ActionId, MarketId, Millis, Order};

impl Exchange {
    /// How long `action` must wait, as the books now stand.
    pub(super) fn delay_of(&self, owner: &Account, action: &Action) -> Millis {
        if self.genesis.cancel_delays.is_empty() {
            return 0;
        }
        match action {
            Action::Cancel { order } | Action::Place(Order { replaces: Some(order), .. }) => {
                self.delay_of_offer(order)
            }
            Action::CancelAll { market } => self.delay_of_all(owner, *market),
            // A switch that is set for less than the delay is a cancel-all by another name.
            Action::CancelAllAfter { after_ms: Some(after) } => {
                self.delay_of_all(owner, None).saturating_sub(*after)
            }
            _ => 0,
        }
    }

    fn delay_of_offer(&self, order: &ActionId) -> Millis {
        self.slot_of(order).map_or(0, |slot| self.genesis.cancel_delay(self.offers[slot].market))
    }

    /// An owner may have a million offers, so they are not searched for their markets.
    fn delay_of_all(&self, owner: &Account, market: Option<MarketId>) -> Millis {
        let account = self.accounts.find(owner);
        match market {
            _ if account.is_none_or(|it| self.offers.owned(it, None).next().is_none()) => 0,
            Some(market) => self.genesis.cancel_delay(market),
            None => self.genesis.longest_cancel_delay(self.group),
        }
    }

    /// Whether the delay of `action` is still running. If so, the ledger wakes at its end.
    pub(super) fn is_delayed(&mut self, owner: &Account, action: &Action, since: Arrival) -> bool {
        let until = since.time + self.delay_of(owner, action);
        if self.core.now < until {
            self.core.waits.wake_by(until);
        }
        self.core.now < until
    }
}
