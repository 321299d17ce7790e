//! What a request would take back, for a member that has room for nothing else (K6).

use crate::exchange::Exchange;
use harbourline_types::{Action, ActionId, MarketId, PublicKey, Request};

/// Something of an owner's that is there to be taken back. Reductions count apart, so that they keep out no cancel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Aim {
    Order(ActionId),
    Size(ActionId),
    Offers(Option<MarketId>),
    Key(PublicKey),
}

impl Exchange {
    /// What an action of `request` would find, as of the last commit.
    pub fn aim_of(&self, request: &Request, action: &Action) -> Option<Aim> {
        let (owner, names) = (&request.owner, &self.actions.names);
        let account = self.accounts.find(owner)?;
        match *action {
            Action::CancelAll { market } => {
                let markets = self.offers.markets_of(account);
                let has_any = market.map_or(!markets.is_empty(), |it| markets.contains(&it));
                has_any.then_some(Aim::Offers(market))
            }
            Action::RevokeKey { key } => {
                let is_granted =
                    self.accounts.settings_of(owner).is_some_and(|it| it.has_granted(&key));
                (is_granted || key == *owner).then_some(Aim::Key(key))
            }
            _ => {
                let name =
                    action.named_order().map(|it| names.of_order(&request.namer(), &it.client_id));
                let bearer = name.and_then(|name| names.bearer(name, self.cx.now));
                let order = action.taken_back().or(bearer.map(|it| it.id(self.cx.group)))?;
                let is_anothers =
                    self.offers.slot_of(&order).is_some_and(|it| self.offers[it].owner != account);
                let aim = if action.reduction().is_some() { Aim::Size } else { Aim::Order };
                (!is_anothers && !self.limits_of(owner, &order).is_empty()).then(|| aim(order))
            }
        }
    }
}
