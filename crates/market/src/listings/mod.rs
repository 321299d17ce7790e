//! Which of this group's markets are open (L2), and which groups have joined (L6).

mod admissions;
mod changing;
mod motions;
mod namesakes;

use crate::actions::Verdict;
use crate::context::Context;
use crate::rows::Row;
pub use admissions::Admissions;
use harbourline_types::{Digest, Listing, MarketId, MarketState, Motions, Newcomer, Open, Reason};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Listings {
    /// The markets that this group has opened, and those of the genesis file that have changed.
    changed: BTreeMap<MarketId, Listing>,
    motions: Motions,
    pub(crate) admissions: Admissions,
    /// The newcomers that founders' words in `admissions` name, but for those heard in format 5.
    proposed: BTreeMap<Digest, Newcomer>,
    /// The next position in the table of offers that may hold one of a delisted market (L4).
    clearing_from: Option<u32>,
}

impl Listings {
    /// Those that differ from the genesis file.
    pub fn changed(&self) -> impl Iterator<Item = Listing> {
        self.changed.values().copied()
    }

    pub fn motions(&self) -> &Motions {
        &self.motions
    }

    pub fn admissions(&self) -> &Admissions {
        &self.admissions
    }

    pub(crate) fn is_clearing(&self) -> bool {
        self.clearing_from.is_some()
    }

    pub(crate) fn rows(&self) -> impl Iterator<Item = Row> {
        let motions = (self.motions != Motions::default()).then(|| self.motions.clone());
        let admissions = (self.admissions != Admissions::default())
            .then(|| Row::Admissions(self.admissions.clone()));
        let proposed = self.proposed.values().map(|known| Row::Proposed(known.clone().into()));
        let listings = self.changed().map(Row::Listing);
        listings.chain(motions.map(Row::Motions)).chain(admissions).chain(proposed)
    }
}

impl Context {
    /// `None` unless `market` is one of this group's, and was founded or has been opened here.
    fn listing(&self, market: MarketId) -> Option<Listing> {
        self.listings.changed.get(&market).copied().or_else(|| {
            let founded = self.genesis.founding_market(market)?;
            founded.pair().partner_of(self.group).map(|_| Listing::founding(market))
        })
    }

    /// Whether `market` exists and this group holds half of it.
    pub fn serves(&self, market: MarketId) -> bool {
        self.listing(market).is_some()
    }

    pub fn markets_served(&self) -> Vec<MarketId> {
        let listed = self.listings.changed.keys().copied().filter(|it| it.terms().is_some());
        self.genesis.founding_markets().filter(|it| self.serves(*it)).chain(listed).collect()
    }

    /// Refuses a new order or claim in one of this group's markets, unless that is open.
    pub fn check_open(&self, market: MarketId) -> Verdict {
        match self.listing(market).map(|listing| listing.state()) {
            Some(MarketState::Open) => Ok(()),
            Some(MarketState::Halted) => Err(Reason::MarketHalted),
            Some(MarketState::Delisted) => Err(Reason::MarketDelisted),
            Some(MarketState::Unlisted) | None => Err(Reason::UnknownMarket),
        }
    }

    /// The same for each checked leg that this group pays or makes.
    pub fn check_all_open(&self, open: &Open) -> Verdict {
        let markets = open.legs.iter().map(|leg| leg.limit.market);
        let mut own = markets.filter(|it| self.market(*it).partner_of(self.group).is_some());
        own.try_for_each(|market| self.check_open(market))
    }

    fn keep_listing(&mut self, listing: Listing) {
        self.listings.changed.insert(listing.market, listing);
        self.genesis.learn_listing(self.group, listing);
        if listing.state() == MarketState::Delisted {
            self.listings.clearing_from = Some(0);
        }
    }

    /// `None` if the row makes no sense.
    pub(crate) fn import_listing(&mut self, row: Row) -> Option<()> {
        match row {
            Row::Listing(listing) => {
                self.genesis.market(listing.market)?.partner_of(self.group)?;
                self.keep_listing(listing);
            }
            Row::Proposed(known) => _ = self.listings.proposed.insert(known.digest(), *known),
            Row::Motions(motions) => self.listings.motions = motions,
            _ => return None,
        }
        Some(())
    }
}
