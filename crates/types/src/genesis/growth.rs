//! What the holder of a [`Genesis`] has learnt of the network since its founding (L5).
//!
//! All who share one `Arc<Genesis>` learn together. A ledger must go by its own inputs alone, so it
//! has a copy of its own.

use super::Genesis;
use crate::{GroupId, Listing, MarketId, MarketState, Millis};
use std::collections::BTreeMap;
use std::sync::{RwLock, RwLockReadGuard};

#[derive(Debug, Default)]
pub(super) struct Growth {
    listings: RwLock<BTreeMap<MarketId, Listing>>,
}

impl Growth {
    fn listings(&self) -> RwLockReadGuard<'_, BTreeMap<MarketId, Listing>> {
        self.listings.read().expect("nothing panics under the lock")
    }
}

impl Clone for Growth {
    fn clone(&self) -> Growth {
        Growth { listings: self.listings().clone().into() }
    }
}

impl Genesis {
    /// A copy that has learnt nothing.
    pub fn as_founded(&self) -> Genesis {
        Genesis { growth: Growth::default(), ..self.clone() }
    }

    /// Takes in a listing that `group` has certified, if it is news of one of that group's markets.
    pub fn learn_listing(&self, group: GroupId, listing: Listing) {
        if self.market(listing.market).and_then(|pair| pair.partner_of(group)).is_none() {
            return;
        }
        let progress =
            |it: &Listing| (it.state() == MarketState::Delisted, it.was_agreed(), it.since);
        let mut all = self.growth.listings.write().expect("nothing panics under the lock");
        let known = all.entry(listing.market).or_insert(listing);
        if progress(&listing) >= progress(known) {
            *known = listing;
        }
    }

    /// The state of `market`, as last learnt.
    pub fn market_state(&self, market: MarketId) -> MarketState {
        let founded = self.founding_market(market).map(|_| MarketState::Open);
        let learnt = self.growth.listings().get(&market).map(Listing::state);
        learnt.or(founded).unwrap_or(MarketState::Unlisted)
    }

    /// Every market that both of its groups have opened, as last learnt. The founding ones come first.
    pub fn listings(&self) -> Vec<Listing> {
        let mut all =
            BTreeMap::from_iter(self.founding_markets().map(|id| (id, Listing::founding(id))));
        all.extend(self.growth.listings().iter().filter(|(_, it)| it.was_agreed()));
        all.into_values().collect()
    }

    /// The market that has this name now, in any letter case, or else the last that had it.
    pub(crate) fn market_named(&self, name: &str) -> Option<MarketId> {
        let (name, learnt) = (name.trim().to_uppercase(), self.growth.listings());
        let founded = self.markets.iter().position(|it| it.name.to_uppercase() == name);
        let founded = founded.map(|position| MarketId(position as u64));
        if founded.is_some_and(|id| !learnt.contains_key(&id)) {
            return founded;
        }
        let has_name = |id| self.market_name(id).is_some_and(|it| it.to_uppercase() == name);
        let named = learnt.values().filter(|it| it.was_agreed() && has_name(it.market));
        named.max_by_key(|it| (it.state() != MarketState::Delisted, it.since)).map(|it| it.market)
    }

    pub(super) fn longest_listed_delay(&self, group: GroupId) -> Millis {
        let learnt = self.growth.listings();
        let live = learnt.values().filter(|it| it.state() <= MarketState::Halted);
        let own = live
            .filter_map(|it| it.market.terms())
            .filter(|it| it.pair.partner_of(group).is_some());
        own.map(|terms| terms.cancel_delay_ms).max().unwrap_or(0)
    }
}
