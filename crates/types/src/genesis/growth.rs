//! What the holder of a [`Genesis`] has learnt of the network since its founding (L5).
//!
//! All who share one `Arc<Genesis>` learn together. A ledger must go by its own inputs alone, so it
//! has a copy of its own.

use super::{CancelWait, Genesis};
use crate::{Charter, GroupId, Listing, MAX_NEWCOMERS, MarketId, MarketState, Newcomer, limits};
use std::collections::BTreeMap;
use std::sync::{Mutex, OnceLock, RwLock, RwLockReadGuard};

#[derive(Debug, Default)]
pub(super) struct Growth {
    listings: RwLock<BTreeMap<MarketId, Listing>>,
    /// By number, from the first after the founders'. Each is set once, so readers take no lock.
    newcomers: OnceLock<Vec<OnceLock<Box<Known>>>>,
    learning: Mutex<()>,
}

#[derive(Clone, Debug)]
struct Known {
    newcomer: Newcomer,
    /// Only a client has it. A peer goes by its own ledger.
    charter: OnceLock<Charter>,
}

impl Growth {
    fn listings(&self) -> RwLockReadGuard<'_, BTreeMap<MarketId, Listing>> {
        self.listings.read().expect("nothing panics under the lock")
    }
}

impl Clone for Growth {
    fn clone(&self) -> Growth {
        Growth {
            listings: self.listings().clone().into(),
            newcomers: self.newcomers.clone(),
            learning: Mutex::default(),
        }
    }
}

impl Genesis {
    /// A copy that has learnt nothing.
    pub fn as_founded(&self) -> Genesis {
        Genesis { growth: Growth::default(), ..self.clone() }
    }

    /// No group's number is ever as high as this.
    pub fn most_groups(&self) -> usize {
        (self.assets.len() + MAX_NEWCOMERS).min(limits::MAX_GROUPS)
    }

    /// No known group's number is as high as this.
    pub fn group_span(&self) -> usize {
        self.newcomers().last().map_or(self.assets.len(), |it| it.group.index() + 1)
    }

    fn known(&self, group: GroupId) -> Option<&Known> {
        let position = group.index().checked_sub(self.assets.len())?;
        Some(self.growth.newcomers.get()?.get(position)?.get()?)
    }

    pub fn newcomer(&self, group: GroupId) -> Option<&Newcomer> {
        Some(&self.known(group)?.newcomer)
    }

    /// Those that have been learnt, by number.
    pub fn newcomers(&self) -> impl Iterator<Item = &Newcomer> {
        self.growth.newcomers.get().into_iter().flatten().filter_map(|it| Some(&it.get()?.newcomer))
    }

    pub fn charter(&self, group: GroupId) -> Option<&Charter> {
        self.known(group)?.charter.get()
    }

    /// Takes in a group that has joined. Returns false if it clashes with one that is known.
    pub fn learn_newcomer(&self, newcomer: &Newcomer) -> bool {
        let _alone = self.growth.learning.lock();
        if newcomer.check(self).is_ok() {
            let all = self.growth.newcomers.get_or_init(|| vec![OnceLock::new(); MAX_NEWCOMERS]);
            let known = || Box::new(Known { newcomer: newcomer.clone(), charter: OnceLock::new() });
            all[newcomer.group.index() - self.assets.len()].get_or_init(known);
        }
        self.newcomer(newcomer.group) == Some(newcomer)
    }

    /// The same, with the proof that saved files will carry.
    pub fn learn_charter(&self, charter: &Charter) -> bool {
        let fits = self.learn_newcomer(&charter.newcomer);
        if let Some(known) = self.known(charter.newcomer.group).filter(|_| fits) {
            known.charter.get_or_init(|| charter.clone());
        }
        fits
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

    /// `group` itself, and those with which it has a market that is not delisted.
    pub fn with_partners(&self, group: GroupId) -> std::collections::BTreeSet<GroupId> {
        let live = self.listings().into_iter().filter(|it| it.state() != MarketState::Delisted);
        let pairs = live.filter_map(|it| self.market(it.market)).map(|it| [it.base, it.quote]);
        let own = self.asset(group).map(|_| group);
        pairs.filter(|pair| pair.contains(&group)).flatten().chain(own).collect()
    }

    /// All [`Self::listings`], but for those that have successors.
    pub fn named_markets(&self) -> Vec<MarketId> {
        let has_name =
            |id| self.market_name(id).and_then(|name| self.market_named(&name)) == Some(id);
        let named = self.listings().into_iter().filter(|it| it.since == 0 || has_name(it.market));
        named.map(|it| it.market).collect()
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

    pub(super) fn longest_listed_wait(&self, group: GroupId) -> CancelWait {
        let learnt = self.growth.listings();
        let live = learnt.values().filter(|it| it.state() <= MarketState::Halted);
        let own = live
            .filter_map(|it| it.market.terms())
            .filter(|it| it.pair.partner_of(group).is_some());
        own.map(|terms| CancelWait::stated(terms.cancel_delay_ms)).max().unwrap_or_default()
    }
}
