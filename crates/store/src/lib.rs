//! A peer's data directory.
//!
//! | Path | Holds |
//! |---|---|
//! | `identity` | The disk's version, the network and the peer. |
//! | `lock` | Nothing; it is locked while a peer runs. |
//! | `doubt` | Nothing; it exists while the directory may lack something that the peer signed. |
//! | `log/` | What the peer signed and must not forget, since its checkpoint. |
//! | `checkpoints/` | The last two states of the ledger. |
//! | `history/` | Every certified commit, compressed. |
//!
//! [`Store`] carries out [`harbourline_types::io::DiskOp`]s. [`HistoryReader`] reads history
//! without a running peer.

mod checkpoint;
mod direct;
mod directory;
mod doubt;
mod error;
mod files;
mod history;
mod log;
mod memory;
mod store;
mod worker;

pub use error::StoreError;
pub use history::{History, HistoryReader};
pub use memory::MemoryDisk;
pub use store::{Options, Store};
