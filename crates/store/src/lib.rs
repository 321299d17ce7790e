//! A peer's data directory.
//!
//! | Path | Holds |
//! |---|---|
//! | `identity` | The disk's version, the network and the peer. |
//! | `format-N` | Nothing; its name gives the version if `identity` is damaged. |
//! | `lock` | Nothing; it is locked while a peer runs. |
//! | `doubt` | Nothing; it exists while the directory may lack something that the peer signed. |
//! | `log/` | What the peer signed and must not forget, since its checkpoint. |
//! | `checkpoints/` | The last two states of the ledger. |
//! | `evidence/` | Proof that members lied. |
//! | `history/` | Every certified commit, compressed, and a link to the archive. |
//! | `chronicle/` | Every certified header, for good. |
//! | `index/` | Which commits mention each order. It is made again if it is deleted. |
//! | `upgrade/` | A staged program, and what one format hands to the next. See [`Upgrade`]. |
//! | `unread-*/` | The log and checkpoints as they were when a start could not read one of their files. |
//!
//! [`Store`] carries out [`harbourline_types::io::DiskOp`]s. [`HistoryReader`] reads history
//! without a running peer.

mod checkpoint;
mod chronicle;
mod direct;
mod directory;
mod doubt;
mod error;
mod evidence;
mod files;
mod history;
mod index;
mod log;
mod memory;
mod priority;
mod room;
mod store;
mod unread;
mod upgrade;
mod worker;

pub use directory::{format_of, unlabel};
pub use error::StoreError;
pub use history::{Archive, History, HistoryReader, Inspector, IsGenuine, Lookup};
pub use index::Index;
pub use memory::MemoryDisk;
pub use priority::Background;
pub use room::Room;
pub use store::{Options, Store};
pub use upgrade::Upgrade;

fn lock<T>(shared: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    shared.lock().expect("the store's threads do not panic")
}
