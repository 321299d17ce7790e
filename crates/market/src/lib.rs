//! One custodian group's deterministic ledger: the balances in its asset, the offers that give
//! it, and the claims on them. The rules are numbered in `docs/protocol/orders.md`.
//!
//! An order's course, by module: `admission`, then `placing` or `sweep` in the group that pays;
//! `plan`, `claims` and `queue` in the group that makes; `settling` in both; `closing` at its end.

mod accounts;
mod admission;
mod ahead;
mod book;
pub mod bounds;
mod budget;
mod cancel_all;
mod claims;
mod closing;
mod depth;
mod directory;
mod exchange;
mod gone;
mod handover;
mod hold;
mod matching;
mod memory;
mod money;
mod offer;
mod offers;
mod opening;
mod owners;
mod placing;
mod plan;
mod queue;
mod reads;
mod settings;
mod settling;
mod shelter;
mod short;
mod snapshot;
mod sweep;
mod tables;
mod taker;

pub use exchange::{Exchange, Origin};
pub use reads::Counts;
