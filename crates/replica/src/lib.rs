//! Makes the four peers of a group act as one deterministic process: orders their inputs, runs a
//! [`Machine`](harbourline_types::Machine), certifies its records, checkpoints and recovers.
//!
//! A [`Replica`] has no I/O, clock or randomness. Give it events with `submit` and `handle_*`, call
//! `tick` after each batch and at `next_wake`, and drain `poll_event`. The rules that the code cites
//! are in `docs/protocol/ordering.md`.
//!
//! An input passes `order`, `unseal`, `execute` and `certify`, in turn. `fetch` and `checkpoint` bring a
//! member up to date. Each part owns its state, and `replica` joins them.

mod api;
mod block;
mod certify;
mod checkpoint;
mod context;
mod evidence;
mod execute;
mod fetch;
mod liars;
mod log;
mod mates;
mod message;
mod order;
mod replica;
mod stages;
mod status;
#[cfg(test)]
mod tests;
mod unseal;
mod work_budget;

pub use api::*;
pub use block::{Evidence, Halves, Head, SignedHead, Work};
pub use evidence::{Accusation, Unproved};
pub use message::Message;
pub use order::{Kind, Pacing, Role, Round, Seats};
pub use replica::Replica;
pub use stages::{Histogram, Stages, Timer};
pub use status::*;
