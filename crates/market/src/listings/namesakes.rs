//! Traders name a market by its assets, so what they sign for one may mean another of that name (L2).

use crate::exchange::Exchange;
use harbourline_types::{Action, Listing, MarketId, MarketState, Reason};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// How many mixes of old and new markets are tried, besides those that were once open together.
const MOST_RESTATEMENTS: usize = 32;

/// For some of an action's markets, which of that name to put in its place.
type Choice = BTreeMap<MarketId, MarketId>;

impl Exchange {
    /// The other markets that this group serves or has swept, and that have the name and the groups of `market`.
    pub(crate) fn namesakes(&self, market: MarketId) -> Vec<MarketId> {
        let groups = |id| self.cx.genesis.market(id).map(|it| (it.base, it.quote));
        let name = |id| self.cx.genesis.market_name(id).map(|it| it.to_uppercase());
        let mut others = self.cx.markets_served();
        others.extend(self.actions.names.limits.swept.keys());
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

    /// An action that `fits`, and differs from `action` only in which market of a name it is for.
    pub(crate) fn find_restatement(
        &self,
        action: &Action,
        fits: impl Fn(&Action) -> bool,
    ) -> Option<Action> {
        self.cx.listings.changed().next()?;
        let reduced = if let Action::Reduce { market, .. } = action { Some(*market) } else { None };
        let asked = BTreeSet::from_iter(action.limits().map(|it| it.market).chain(reduced));
        let mut changes = Vec::new();
        for from in asked.into_iter().filter(|it| self.cx.genesis.market(*it).is_some()) {
            changes.extend(self.namesakes(from).into_iter().chain([from]).map(|to| (from, to)));
        }
        let age = |it: Listing| (it.state() != MarketState::Delisted, it.since);
        let swept = |market| {
            self.actions.names.limits.swept.get(&market).map_or((true, 0), |at| (false, *at))
        };
        changes.sort_by_key(|(_, to)| Reverse(self.cx.listing(*to).map_or(swept(*to), age)));
        // The first try's markets were open together, so undoing one listing after another comes to them.
        let as_they_were = changes.iter().scan(Choice::new(), |choice, (from, to)| {
            choice.insert(*from, *to);
            Some(choice.clone())
        });
        // But a listing has only the time of its last change, which a partner's late word puts off.
        let mut mixes = vec![Choice::new()];
        for &(from, to) in changes.iter().filter(|(from, to)| from != to) {
            let open = mixes.iter().filter(|it| !it.contains_key(&from));
            let more = open.map(|it| it.clone().into_iter().chain([(from, to)]).collect());
            mixes.extend(Vec::<Choice>::from_iter(more.take(MOST_RESTATEMENTS - mixes.len())));
        }
        as_they_were.chain(mixes).filter_map(|it| self.restate(action, &it)).find(fits)
    }

    fn restate(&self, action: &Action, choice: &Choice) -> Option<Action> {
        let restated = |from: MarketId, terms| {
            let Some(&to) = choice.get(&from).filter(|to| **to != from) else {
                return Some((from, terms));
            };
            Some((to, self.cx.market(from).restated(terms, self.cx.market(to))?))
        };
        let mut action = action.clone();
        for it in action.limits_mut() {
            (it.market, (it.price, it.lots)) = restated(it.market, (it.price, it.lots))?;
        }
        if let Action::Reduce { market, lots, .. } = &mut action {
            (*market, (_, *lots)) = restated(*market, (0, *lots))?;
        }
        Some(action)
    }
}
