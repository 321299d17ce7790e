//! In a market with a delay, whatever takes an offer back waits that long (J7).

use crate::actions::Stage;
use crate::exchange::Exchange;
use crate::waits::{Arrival, ForOwner, WaitingRequest};
use harbourline_types::{Account, Action, ActionId, MarketId, Millis, Order};

impl Exchange {
    /// How long `action` must wait, as the books now stand. It `has_waited` if it is in its owner's line.
    pub(super) fn delay_of(&self, owner: &Account, action: &Action, has_waited: bool) -> Millis {
        if self.cx.genesis.cancel_delays.is_empty() {
            return 0;
        }
        match action {
            Action::Cancel { order } if self.would_withdraw(owner, order, has_waited) => {
                self.cx.genesis.longest_cancel_delay(self.cx.group)
            }
            Action::Cancel { order } | Action::Place(Order { replaces: Some(order), .. }) => {
                self.delay_of_offer(owner, order)
            }
            Action::CancelAll { market } => self.delay_of_all(owner, *market),
            // A switch that is set for less than the delay is a cancel-all by another name.
            Action::CancelAllAfter { after_ms: Some(after) } => {
                self.delay_of_all(owner, None).saturating_sub(*after)
            }
            _ => 0,
        }
    }

    /// Whether `order` is a replacement that is waiting out its delay. Ended at once, it would leave
    /// the old offer, so a maker could keep some on their way and pull the offer by letting one run.
    /// A cancel waits for no other order that waits, so the line is searched only once.
    fn would_withdraw(&self, owner: &Account, order: &ActionId, has_waited: bool) -> bool {
        let is_delayed = |request: &WaitingRequest| {
            let found = request.actions.iter().find(|(id, _)| id == order);
            found.is_some_and(|(_, position)| {
                let action = &request.signed.request.actions[*position].1;
                matches!(action, Action::Place(_)) && self.delay_of(owner, action, true) > 0
            })
        };
        self.actions.stage(&order.into()) == Some(Stage::Waiting)
            && (has_waited || self.cx.waits.waiters(ForOwner(*owner)).any(is_delayed))
    }

    /// An action on another's offer will be refused, so it has nothing to wait for.
    fn delay_of_offer(&self, owner: &Account, order: &ActionId) -> Millis {
        let offer = self.offers.slot_of(order).map(|slot| &self.offers[slot]);
        let own = offer.filter(|it| self.accounts.key(it.owner) == owner);
        own.map_or(0, |offer| self.cx.genesis.cancel_delay(offer.market))
    }

    /// An owner may have a million offers, so they are not searched for their markets.
    fn delay_of_all(&self, owner: &Account, market: Option<MarketId>) -> Millis {
        let account = self.accounts.find(owner);
        match market {
            _ if account.is_none_or(|it| self.accounts.get(it).open_orders == 0) => 0,
            Some(market) => self.cx.genesis.cancel_delay(market),
            None => self.cx.genesis.longest_cancel_delay(self.cx.group),
        }
    }

    /// Whether the delay of `action` is still running. If so, the ledger wakes at its end.
    pub(super) fn is_delayed(
        &mut self,
        owner: &Account,
        action: &Action,
        (since, has_waited): (Arrival, bool),
    ) -> bool {
        let until = since.time + self.delay_of(owner, action, has_waited);
        if self.cx.now < until {
            self.cx.waits.wake_by(until);
        }
        self.cx.now < until
    }
}
