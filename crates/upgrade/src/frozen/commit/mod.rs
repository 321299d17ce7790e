//! The streams, fills and appeals of rules 1 and 2.

pub mod acceptor;
pub mod bundles;
pub mod early;
pub mod engine;
pub mod event;
pub mod fill;
pub mod guard;
pub mod inbox;
pub mod limits;
pub mod links;
pub mod outbox;
pub mod places;
pub mod pledges;
pub mod proposer;
pub mod protocol;
pub mod round;
pub mod shape;
pub mod undecided;
pub mod world;

pub use engine::{Engine, State};
pub use event::Event;
pub use undecided::Undecided;
