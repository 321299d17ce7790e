//! All that a trader believes, checked against the genesis file alone (R3). Nothing here opens a
//! socket or reads a clock, so clients, the API and offline tools share it.

mod answer;
mod bookmark;
pub mod chain;
mod charters;
mod evidence;
mod export;
mod facts;
mod file;
mod gone;
mod grounds;
mod history;
mod holdings;
pub mod proof;
mod saved;
pub mod statement;
mod trade;

pub use answer::*;
pub use bookmark::*;
pub use charters::unknown_group;
pub use evidence::*;
pub use export::*;
pub use facts::*;
pub use file::*;
pub use gone::*;
pub use grounds::*;
pub use history::*;
pub use holdings::*;
pub use saved::*;
pub use trade::*;

/// A group time as people read it: RFC 3339, in UTC.
pub fn time_text(time: harbourline_types::Millis) -> String {
    let stamp = time.try_into().ok().and_then(|time| jiff::Timestamp::from_millisecond(time).ok());
    stamp.map_or_else(|| format!("{time} ms after 1970"), |stamp| format!("{stamp:.3}"))
}
