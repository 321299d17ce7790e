//! Makes the four peers of a group act as one deterministic process: orders their inputs, runs a
//! [`Machine`](harbourline_types::Machine), certifies its records, checkpoints and recovers.
//!
//! A [`Replica`] has no I/O, clock or randomness. Give it events with `submit` and `handle_*`, call
//! `tick` after each batch and at `next_wake`, and drain `poll_event`. The rules that the code cites
//! are in `docs/protocol/ordering.md`.

mod api;
mod attendance;
mod block;
mod certifier;
mod checkpoint;
mod clock;
mod evidence;
mod execution;
mod fetcher;
mod flagged;
mod lies;
mod log;
mod message;
mod order;
mod pacing;
mod position;
mod queue;
mod replica;
mod round_trips;
mod speculation;
mod status;
#[cfg(test)]
mod tests;
mod transfer;
mod unacknowledged;
mod waiting;
mod wall_clock;
mod work_budget;

pub use api::*;
pub use block::{Evidence, Halves, Head, SignedHead};
pub use evidence::{Accusation, Unproved};
pub use flagged::Flagged;
pub use message::{Message, Speculative};
pub use order::{Round, Seats};
pub use pacing::Pacing;
pub use replica::Replica;
pub use status::*;
