//! Writes an old ledger's state as a checkpoint of the live ledger, and restores that.
//!
//! A stored value is just its fields in order, so each function here lists the fields of one live
//! type. An old value that is passed whole has the same layout in both. To follow a change in live
//! state, add or drop the line for that field: `fields![old, 0_u64]` is `old` with a new last field.
//! The `upgrades` tests of the ledger convert busy states, and fail if a layout is wrong.

/// The fields of a struct, in order.
macro_rules! fields {
    ($last:expr $(,)?) => { $last };
    ($first:expr, $($rest:expr),+ $(,)?) => { ($first, fields![$($rest),+]) };
}

mod client_ids;
mod doubles;
mod engine;
mod in_flight;
mod stops;
mod tables;

use crate::frozen::market::Exchange as Old;
use harbourline_market::checkpoint::{Section, whole};
use harbourline_market::{Exchange, Members, Origin};
use harbourline_types::{Height, Machine, codec};

/// `height` is that of the first commit under the live rules.
pub fn ledger(origin: &Origin, old: &Old, height: Height) -> Exchange {
    if old.is_unused() {
        return Exchange::new(origin);
    }
    let core = doubles::untangled(old);
    let head = in_flight::head(old, &core, engine::state(old.engine.state(), origin.group));
    let chunks =
        whole(Section::Head, Some(head)).chain(tables::all(old, &core, height.saturating_sub(1)));
    Exchange::restore(origin, &chunks.collect::<Vec<_>>()).expect("the layouts are the live ones")
}

pub fn members_of(old: &Old) -> Members {
    let members = codec::encode(&in_flight::members(&old.core.members));
    codec::decode(&members).expect("the layout is the live one")
}
