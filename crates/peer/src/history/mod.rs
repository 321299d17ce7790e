//! Certified records of the past: the recent ones in memory, and searches of the rest.

pub mod fair_queue;
pub mod record_cache;
pub mod search;
