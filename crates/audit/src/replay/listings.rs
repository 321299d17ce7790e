//! Nothing new happens in a market that is not open (L2).

use super::Replay;
use crate::violation::{Check, require};
use harbourline_types::{ActionId, Listing, MarketId, MarketState, Message, Newcomer};

impl Replay {
    pub(super) fn listed(&mut self, listing: Listing) -> Check {
        self.genesis.learn_listing(self.group, listing);
        let (market, state) = (listing.market, listing.state());
        let is_taken = self.is_own(market) && self.genesis.market_state(market) == state;
        require!(is_taken, TrueRecords, "market {market} cannot become {state} here");
        Ok(())
    }

    pub(super) fn joined(&mut self, newcomer: Newcomer) -> Check {
        let fits = self.genesis.learn_newcomer(&newcomer);
        require!(fits, TrueRecords, "group {} cannot join those that are there", newcomer.group);
        self.evidence.joined.push((self.at, newcomer));
        Ok(())
    }

    pub(super) fn note_approval(&mut self, message: &Message) {
        if let Message::Newcomer(it) = message
            && !it.is_nobody()
            && self.genesis.asset(it.group).is_none()
            && !self.evidence.approved.contains(it)
        {
            self.evidence.approved.push(Newcomer::clone(it));
        }
    }

    fn is_own(&self, market: MarketId) -> bool {
        self.genesis.market(market).and_then(|pair| pair.partner_of(self.group)).is_some()
    }

    /// For an order that has just been escrowed or reserved.
    pub(super) fn check_markets_open(&self, order: ActionId) -> Check {
        let parts = self.orders.get(&order).into_iter().flat_map(|order| &order.parts);
        for market in parts.map(|part| part.limit.market).filter(|it| self.is_own(*it)) {
            let state = self.genesis.market_state(market);
            require!(state == MarketState::Open, TrueRecords, "the market of {order} is {state}");
        }
        Ok(())
    }
}
