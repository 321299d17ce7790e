//! The part of a group's ledger that talks to other groups: certified streams (R2), the fill's
//! atomic commit (F) and the panel (P). It knows nothing of books or balances, and has no I/O or
//! clock. `docs/protocol/fills.md` states the rules that the code cites.

mod appellant;
mod bundles;
pub mod carried;
mod dockets;
mod early;
mod enclosures;
mod engine;
mod event;
mod fill;
mod groups;
mod inbox;
mod kept;
mod leads;
pub mod limits;
mod links;
#[cfg(test)]
mod model;
mod outbox;
mod patience;
mod pledges;
mod protocol;
mod round;
mod round_trips;
mod running;
pub mod samples;
mod shape;
mod storage;
mod undecided;
mod world;

pub use engine::{Engine, State};
pub use event::Event;
pub use protocol::rows::ProtocolRow;
pub use undecided::Undecided;
