//! What only old history needs.
//!
//! No peer makes any of this now. It stays so that stored records and saved proofs still decode and
//! verify, so none of its encodings may ever change.

pub mod countersigned;
mod paxos;

pub use countersigned::*;
pub use paxos::*;
