//! Containers for state that grows to millions of entries. None stalls when it grows or shrinks,
//! and each freezes for a checkpoint in microseconds (K3).

mod by_key;
mod expiring;
mod lists;
mod lookup;
mod short;

pub use by_key::ByKey;
pub(crate) use expiring::keyed;
pub use expiring::{Expiring, Keyed};
pub use harbourline_flow::warm;
pub use harbourline_tables::{Cells, Index, Paged, Sorted};
pub use lists::{Links, List};
pub use lookup::Lookup;
pub use short::{Key, Mark};

/// Entries to warm at a time: enough to overlap their misses, and few enough to stay in cache.
pub const WINDOW: usize = 32;
