//! A Harbourline client. It signs, sends through brokers, turns to another when one fails it, and
//! believes only what it has verified against the genesis file (R3).
//!
//! - [`Client`] is the async interface, and the place to start.
//! - [`Core`] is the whole protocol, with no I/O or clock of its own.
//! - [`Driver`] joins a core to real sockets, for one task that sends at a high rate.

mod answer;
mod call;
pub mod chain;
mod driver;
mod engine;
mod evidence;
mod gone;
mod handle;
mod history;
mod saved;
pub mod statement;

pub use answer::*;
pub use call::*;
pub use driver::*;
pub use engine::*;
pub use evidence::*;
pub use gone::*;
pub use handle::*;
pub use history::*;
pub use saved::*;

/// A group time as people read it: RFC 3339, in UTC.
pub fn time_text(time: harbourline_types::Millis) -> String {
    let stamp = time.try_into().ok().and_then(|time| jiff::Timestamp::from_millisecond(time).ok());
    stamp.map_or_else(|| format!("{time} ms after 1970"), |stamp| format!("{stamp:.3}"))
}
