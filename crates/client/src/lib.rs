//! A Harbourline client. It signs, sends through brokers, turns to another when one fails it, and
//! believes only what it has verified against the genesis file (R3).
//!
//! - [`Client`] is the async interface, and the place to start.
//! - [`Core`] is the whole protocol, with no I/O or clock of its own.
//! - [`Driver`] joins a core to real sockets, for one task that sends at a high rate.
//!
//! The checks themselves are in `harbourline-verify`, which this crate exports too.

mod call;
mod connection;
mod descent;
mod driver;
mod engine;
mod handle;

pub use call::*;
pub use driver::*;
pub use engine::*;
pub use handle::*;
pub use harbourline_seal::Sealer;
pub use harbourline_verify::*;
