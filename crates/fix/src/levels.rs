//! Where an order stands among a session's others. One symbol can stand for two markets at once, since
//! orders move to a successor one by one. So this goes by the assets, and not by a market's id or steps.

use harbourline_types::{Genesis, GroupId, Limit, MarketId, Pair, Side};
use std::collections::HashMap;

/// A market's base and quote.
pub type Book = (GroupId, GroupId);

/// Quote atoms for a base atom: the whole number, and 64 bits of the rest.
type Price = (u128, u128);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Level {
    pub book: Book,
    is_bid: bool,
    price: Price,
}

/// The most aggressive price in each half of a book, among some orders.
#[derive(Default)]
pub struct Reach(HashMap<(Book, bool), Price>);

pub fn book(genesis: &Genesis, market: MarketId) -> Book {
    let Pair { base, quote, .. } = genesis.pair(market);
    (base, quote)
}

impl Level {
    pub fn of(genesis: &Genesis, limit: &Limit) -> Level {
        let Pair { base, quote, lot, tick } = genesis.pair(limit.market);
        let (per_lot, lot) = (u128::from(limit.price) * u128::from(tick), u128::from(lot));
        let price = (per_lot / lot, ((per_lot % lot) << 64) / lot);
        Level { book: (base, quote), is_bid: limit.side == Side::Buy, price }
    }

    fn accepts(&self, price: &Price) -> bool {
        if self.is_bid { *price <= self.price } else { *price >= self.price }
    }
}

impl Reach {
    pub fn add(&mut self, level: Level) {
        let best = self.0.entry((level.book, level.is_bid)).or_insert(level.price);
        if level.accepts(best) {
            *best = level.price;
        }
    }

    pub fn has_any_beside(&self, level: Level) -> bool {
        self.0.contains_key(&(level.book, level.is_bid))
    }

    /// Whether `level` goes as far as all on its side, of which there are some.
    pub fn is_matched_by(&self, level: Level) -> bool {
        self.0.get(&(level.book, level.is_bid)).is_some_and(|price| level.accepts(price))
    }

    pub fn crosses(&self, level: Level) -> bool {
        self.0.get(&(level.book, !level.is_bid)).is_some_and(|price| level.accepts(price))
    }
}
