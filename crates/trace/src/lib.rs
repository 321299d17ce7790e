//! Workload traces: a network, its opening balances and timed actions, as JSON Lines.
//!
//! This crate reads, writes and generates traces, and runs them on a naive [`Exchange`] that
//! answers instantly. It shares no code with the peers, so that exchange can judge them.

mod command;
mod exchange;
pub mod generate;
mod id_set;
mod line;
mod model;
mod placement;
mod reader;
mod source;
mod writer;

pub use command::{Args, run};
pub use exchange::{Balances, Exchange};
pub use id_set::IdSet;
pub use model::*;
pub use placement::{big_traders, placement, site_of};
pub use reader::{Error, Reader};
pub use source::{Lines, Source};
pub use writer::Writer;
