//! What the ledger tells readers: book deltas, offers that are gone, and certified reads.

pub mod depth;
pub mod forecast;
pub mod gone;
pub mod reads;
