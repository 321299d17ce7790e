//! One market's order book. It ranks offers by price, then by when they came to rest, and picks
//! trades. It knows nothing of groups, escrow or fills: entries and the ends of picks go in, and
//! [`Event`]s come out. It is told the time, and equal inputs give equal events and equal bytes.

use harbourline_types::book::{Entry, Pick, Picks, Ruling, Ticket};
use harbourline_types::{ActionId, MarketId, Millis, Reason, Side, Ticks};
use serde::{Deserialize, Serialize};

/// What an end waits for, besides earlier entries that concern its order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    /// The fence that must have passed; 0 for none.
    pub fence: u64,
    /// The earliest time.
    pub until: Millis,
}

/// Something that the book has done. The caller acts on them in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// An entry that waited now takes effect. What it does follows.
    Released(Ticket),
    /// All the picks of one taker, before its ruling. They are never empty, and may be too many for
    /// one fill. Each lot must be given to [`Book::picks_ended`] once.
    Picked(Picks),
    /// Of an order on this side.
    Ruled(Side, ActionId, Ruling),
    /// The entry has had all its picks and rulings. Each entry is done once.
    Done(Ticket),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Book {
    market: MarketId,
}

#[expect(unused_variables)]
impl Book {
    pub fn new(market: MarketId) -> Book {
        Book { market }
    }

    /// Runs `entry`, or has it wait. One that is nonsense changes nothing, and is done at once.
    pub fn enter(&mut self, ticket: Ticket, entry: &Entry, wait: Wait, now: Millis) {
        unimplemented!()
    }

    /// Some picks have ended. Those that are not among `settled` go back to their orders.
    pub fn picks_ended(&mut self, picks: &Picks, settled: &[Pick], now: Millis) {
        unimplemented!()
    }

    /// Expires offers, and runs the entries that need wait no longer, with fences up to `fence` passed.
    pub fn advance(&mut self, fence: u64, now: Millis) {
        unimplemented!()
    }

    /// While there is a `reason`, nothing is picked, and an order that cannot rest is refused for it.
    pub fn set_down(&mut self, reason: Option<Reason>, now: Millis) {
        unimplemented!()
    }

    /// The next thing that the calls above have done.
    pub fn poll(&mut self) -> Option<Event> {
        unimplemented!()
    }

    /// The best price at which lots are on offer.
    pub fn best(&self, side: Side) -> Option<Ticks> {
        unimplemented!()
    }

    /// When [`Book::advance`] would next do something, with no further fence passed.
    pub fn next_timer(&self) -> Option<Millis> {
        unimplemented!()
    }
}
