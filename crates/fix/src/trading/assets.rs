//! How a session learns of markets and assets that came after the founding.

use super::{Role, Trading};
use crate::message::Message;
use crate::state::State;
use crate::symbols::wait_for;
use crate::tags::{
    MARKET_DATA_REQUEST, NEW_ORDER_SINGLE, ORD_TYPE, ORDER_CANCEL_REPLACE_REQUEST,
    ORDER_MASS_CANCEL_REQUEST, SYMBOL,
};
use crate::terms::{self, Cause, Refusal, Terms};
use anyhow::Result;
use harbourline_types::{MarketId, Side, Ticks};
use std::collections::BTreeSet;

impl Trading {
    pub fn begin_batch(&mut self) {
        self.symbols.begin_batch();
    }

    /// Is shown a batch's requests before any is served. Returns whether it has begun to read a book.
    pub fn read_ahead<'a>(&mut self, requests: impl Iterator<Item = &'a Message>) -> bool {
        let facing = |request: &'a Message| {
            let (market, side) = (terms::market(&self.genesis, request), terms::side(request));
            Some((request.get(SYMBOL)?, (market.ok()?, side.ok()?.opposite())))
        };
        let at_market = requests.filter(|it| it.kind == NEW_ORDER_SINGLE);
        let at_market = at_market.filter(|it| it.get(ORD_TYPE) == Some("1"));
        let orders = Vec::from_iter(at_market.filter_map(facing));
        !orders.is_empty()
            && self.line().is_ok_and(|it| self.symbols.read_ahead(&it.client, &orders))
    }

    pub fn look_up_symbols(&mut self, request: &Message) {
        self.is_symbol_unconfirmed = false;
        let must_wait = match &*request.kind {
            MARKET_DATA_REQUEST => true,
            // Its size and price may be in the steps of a successor.
            NEW_ORDER_SINGLE | ORDER_CANCEL_REPLACE_REQUEST => {
                Terms::read(&self.genesis, self.account, request, None).is_err()
            }
            ORDER_MASS_CANCEL_REQUEST => false,
            _ => return,
        };
        for symbol in request.all(SYMBOL) {
            if self.symbols.is_due(symbol, must_wait)
                && let Ok(line) = self.line()
            {
                self.is_symbol_unconfirmed |=
                    !self.symbols.look_up(line.client.clone(), symbol, must_wait);
                if self.is_symbol_unconfirmed && request.kind == ORDER_MASS_CANCEL_REQUEST {
                    self.rumoured = wait_for(line.client.rumoured_market(symbol));
                }
            }
        }
    }

    /// The best price on offer to an order of `side`.
    pub fn facing(&mut self, market: MarketId, side: Side) -> Result<Ticks, Refusal> {
        let client = self.line().ok().map(|it| it.client);
        match client.and_then(|it| self.symbols.best(it, (market, side.opposite()))) {
            Some(best) => best.ok_or_else(|| Cause::Other.because("nothing is on offer")),
            None => Err(Cause::Other.because("the book could not be read in time; try again")),
        }
    }

    /// A symbol is called unknown only on a group's word.
    pub fn unless_unconfirmed(&self, refusal: Refusal) -> Refusal {
        match refusal.cause {
            Cause::UnknownSymbol if self.is_symbol_unconfirmed => {
                Cause::Other.at(SYMBOL, "it could not be looked up in time; try again")
            }
            _ => refusal,
        }
    }

    /// The journal may name assets that joined after the founding.
    pub(super) fn learn_assets(&mut self, state: &State) -> Result<()> {
        let genesis = self.genesis.clone();
        let stopped = state.mass_cancels().filter_map(|(_, all)| all.market);
        let markets = state.orders.values().map(|it| it.terms.limit.market).chain(stopped);
        let mut named = BTreeSet::from_iter(state.cursors.keys().copied());
        named.extend(state.steps.values().map(|step| step.group));
        named.extend(
            markets.filter_map(MarketId::terms).flat_map(|it| [it.pair.base, it.pair.quote]),
        );
        let lacking = || named.iter().find(|group| genesis.asset(**group).is_none());
        if lacking().is_some() {
            let client = self.line()?.client;
            if lacking().is_some() {
                _ = wait_for(client.learn_assets());
            }
        }
        lacking().map_or(Ok(()), |group| anyhow::bail!("the journal names group {group}, which neither the roster file nor the network confirms"))
    }

    /// A drop copy follows every asset, also one that joins while it runs.
    pub fn follow_assets(&mut self, state: &State) -> Result<()> {
        let is_start = self.assets.is_empty();
        let since = state.copies_since.filter(|_| matches!(self.role, Role::DropCopy(_)));
        for asset in self.genesis.groups() {
            match (state.cursors.get(&asset).filter(|_| is_start), since) {
                _ if !self.assets.insert(asset) => {}
                (Some(after), _) => drop(tokio::spawn(self.line()?.follow(asset, *after))),
                (None, Some(since)) => drop(tokio::spawn(self.line()?.begin_copy(asset, since))),
                (None, None) => {}
            }
        }
        Ok(())
    }
}
