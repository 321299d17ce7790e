//! What the ledger tells readers: book deltas, offers that are gone, and certified reads.

mod depth;
mod gone;
pub mod reads;
pub mod tape;
