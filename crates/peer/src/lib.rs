//! One peer, without I/O: events in, effects out.
//!
//! A peer has three roles. As a **member** it orders inputs and runs its group's ledger. As a
//! **broker** it serves clients. As a **gateway** it joins its group to a third of the others.
//!
//! Each role is a type with its own state. They meet only in [`Peer`], which hands each event to
//! the role that it concerns. Imports run one way: from the roles to `shared`, then `history` and
//! `feeds`, `admission`, `routing`, `context` and `outbox`.

mod admission;
mod broker;
mod causes;
mod context;
mod duties;
mod events;
mod feeds;
mod gate;
mod gateway;
mod history;
mod inputs;
mod liar;
mod lineage;
mod locks;
mod member;
mod misbehaviour;
mod newcomers;
mod outbox;
mod peer;
mod poll;
mod priority;
mod records;
mod routing;
pub mod sampling;
mod shared;
mod status;
mod tuning;
mod upgrade;
pub mod wire;

pub use harbourline_replica::Timer;
pub use history::repair::HistoryStatus;
pub use peer::{NotATestNetwork, OpenError, Peer, Setup};
pub use status::{Stage, Status, Versions};
pub use tuning::{BatchTuning, DiskTuning, Limits, LinkTuning, Tuning};
pub use upgrade::UpgradeStatus;

/// Its order of iteration differs between runs, so none may reach an effect.
type Map<K, V> = hashbrown::HashMap<K, V, harbourline_types::TableSeed>;
