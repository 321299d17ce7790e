//! One peer, without I/O: events in, effects out.
//!
//! A peer has three roles. As a **member** it orders inputs and runs its group's ledger. As a
//! **broker** it serves clients. As a **gateway** it joins its group to a third of the others.

mod admission;
mod allowance;
mod courier;
mod delivery;
mod detours;
mod due;
mod events;
mod failover;
mod fetches;
mod floods;
mod following;
mod graveyard;
mod guard;
mod history;
mod intake;
mod liar;
mod lineage;
mod links;
mod ordering;
mod outbox;
mod pairing;
mod patience;
mod peer;
mod poll;
mod pulse;
mod quota;
mod refusals;
mod relaying;
mod routes;
mod sessions;
mod shelf;
mod stale;
mod status;
mod subscriptions;
mod tempo;
mod topics;
mod trust;
mod tuning;
mod turns;
mod urgency;
mod warnings;
mod watches;
pub mod wire;

pub use peer::{NotATestNetwork, OpenError, Peer, Setup};
pub use status::{Stage, Status};
pub use tuning::{DiskTuning, Limits, LinkTuning, TempoTuning, Tuning};

/// Its order of iteration differs between runs, so none may reach an effect.
type Map<K, V> = hashbrown::HashMap<K, V, foldhash::fast::RandomState>;
