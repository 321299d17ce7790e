//! Subscriptions to certified records, and what a peer does with the lists of gone offers.

pub mod following;
pub mod stale;
pub mod subscriptions;
pub mod tombstones;
pub mod topics;
