//! Keeps a request from a group's members until its place in the order is fixed, so that none of
//! them can act on it first. The rules are numbered in `docs/protocol/sealing.md`.
//!
//! A [`Sealer`] seals, each member's [`Keyholder`] gives out its parts of the key, an
//! [`Opening`] gathers them, and the ledger's [`Sealing`] opens. Parts stand in blocks, so a log replays anywhere.

mod cipher;
mod dealing;
mod keyholder;
mod known;
mod mask;
mod opening;
mod sealer;
mod sealing;

pub use cipher::decrypt;
pub use dealing::Dealt;
pub use keyholder::Keyholder;
pub use opening::Opening;
pub use sealer::Sealer;
pub use sealing::Sealing;
