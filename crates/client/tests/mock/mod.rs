//! A toy network whose brokers misbehave on demand.
#![allow(dead_code, unused_imports, reason = "each test file uses a part")]

mod brokers;
mod ledger;
mod locks;
mod server;
mod world;

pub use brokers::{Brokers, Manner};
pub use ledger::{Ledger, rival};
pub use server::Served;
pub use world::{MS, World};

use harbourline_types::{Action, Limit, MarketId, Millis, Order, Side, TimeInForce};

/// The groups' time when a test starts.
pub const START: Millis = 1_700_000_000_000;
pub const LIMIT: Limit = Limit { market: MarketId(0), side: Side::Buy, price: 6000, lots: 4 };

pub fn order(tif: TimeInForce) -> Action {
    Action::Place(Order::new(LIMIT, tif))
}
