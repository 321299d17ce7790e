//! Traders name a market by its assets, so what they sign for one may mean another of that name (L2).

use crate::exchange::Exchange;
use harbourline_types::{Action, MarketId, MarketState, Reason};
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// Bounds the work of telling whether an order is a retry.
const MOST_RESTATEMENTS: usize = 32;

impl Exchange {
    /// This group's other markets that have the name and the groups of `market`.
    pub(super) fn namesakes(&self, market: MarketId) -> Vec<MarketId> {
        let groups = |id| self.cx.genesis.market(id).map(|it| (it.base, it.quote));
        let name = |id| self.cx.genesis.market_name(id).map(|it| it.to_uppercase());
        let mut others = self.cx.markets_served();
        others.retain(|id| {
            *id != market && groups(*id) == groups(market) && name(*id) == name(market)
        });
        others
    }

    /// A cancel-all of such a market is refused, since its signer may mean the successor.
    pub(crate) fn has_successor(&self, market: MarketId) -> bool {
        let is_live = |id| self.cx.listing(id).is_some_and(|it| it.state() <= MarketState::Halted);
        self.cx.check_open(market) == Err(Reason::MarketDelisted)
            && self.namesakes(market).into_iter().any(is_live)
    }

    /// An order that `fits`, and differs from `action` only in which market of a name it is for.
    pub(crate) fn find_restatement(
        &self,
        action: &Action,
        fits: impl Fn(&Action) -> bool,
    ) -> Option<Action> {
        self.cx.listings.changed().next()?;
        let mut all = vec![action.clone()];
        for market in BTreeSet::from_iter(action.limits().map(|it| it.market)) {
            let mut others = self.namesakes(market);
            others.sort_by_key(|it| Reverse(self.cx.listing(*it).map(|it| it.since)));
            let choices = others.iter().flat_map(|to| all.iter().map(move |it| (it, *to)));
            let choices = choices.take(MOST_RESTATEMENTS - all.len());
            all.extend(Vec::from_iter(choices.filter_map(|(it, to)| self.restate(it, market, to))));
        }
        all.into_iter().skip(1).find(fits)
    }

    fn restate(&self, action: &Action, from: MarketId, to: MarketId) -> Option<Action> {
        let (mut action, old, new) = (action.clone(), self.cx.market(from), self.cx.market(to));
        for limit in action.limits_mut().filter(|it| it.market == from) {
            (limit.price, limit.lots) = old.restated((limit.price, limit.lots), new)?;
            limit.market = to;
        }
        Some(action)
    }
}
