//! Networks of real peer processes: [`dev`] to try the exchange by hand, and [`replay`] to put it
//! under load and faults. Both start peers from the running binary, and need Linux.

pub mod dev;
mod network;
pub mod replay;
mod visitor;

pub use network::ports;
