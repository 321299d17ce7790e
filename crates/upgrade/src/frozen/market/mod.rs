//! The ledger of rules 1 and 2.

pub mod accounts;
pub mod allowance;
pub mod book;
pub mod bounds;
pub mod claims;
pub mod feeds;
pub mod machine;
pub mod members;
pub mod money;
pub mod orders;
pub mod settlement;
pub mod state;
pub mod tables;
pub mod waiting;

pub use state::Exchange;
pub use state::snapshot::{saved_by, version_chunk};
