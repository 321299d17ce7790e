//! Containers for state that grows to millions of entries. None stalls when it grows or shrinks,
//! and each freezes for a checkpoint in microseconds (K3).

mod expiring;
mod index;
mod lists;
mod paged;
mod short;

pub use expiring::{Expiring, Keyed};
pub use index::Index;
pub use lists::{Links, List, merge};
pub use paged::Paged;
pub use short::{Key, Mark};

/// Its order of iteration differs between members, so none may reach a record.
pub type HashMap<K, V> = std::collections::HashMap<K, V, harbourline_types::TableSeed>;
