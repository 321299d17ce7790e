//! Answers that three members of a fill's home signed ahead of its commit, under format 2 (N1).

use crate::{Digest, Extract, FillId, Header, Height, Record, codec};
use serde::{Deserialize, Serialize};

/// No commit has this height or a greater one. It leaves every height exact as a JSON number.
const COUNTERSIGNED: Height = 1 << 52;

/// The height of the records that are countersigned for a home's fill of this number.
pub fn countersigned_height(sequence: u64) -> Height {
    COUNTERSIGNED | sequence
}

/// The number of the fill whose countersigned records stand at `height`, if any do.
pub fn countersigned_fill(height: Height) -> Option<u64> {
    height.checked_sub(COUNTERSIGNED)
}

impl Header {
    /// The fill that it is about, if its records are in no commit but say what one is bound to.
    pub fn countersigned(&self) -> Option<FillId> {
        countersigned_fill(self.height).map(|sequence| FillId { home: self.group, sequence })
    }
}

impl Extract {
    /// Whether its records stand in their group's history, unlike countersigned ones.
    pub fn is_committed(&self) -> bool {
        self.header.header.countersigned().is_none()
    }
}

/// What a countersigned answer has in common with the one that its commit gives: all but the places
/// of its fills. `terms` is the digest of its one fill, if it has one.
pub fn answer_digest(answer: &Record, terms: Option<Digest>) -> Digest {
    Digest::of(&match answer {
        Record::Completed(done) => {
            let sizes = (done.fills.len(), done.filled, done.resting);
            codec::encode(&(done.id, done.owner, done.receipt, sizes, terms))
        }
        other => codec::encode(other),
    })
}

/// A member's word on its countersigning under format 2. The ledger passes over it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SignerReport {
    /// Names its record of what it has signed. One that has lost that record takes a new name.
    pub memory: u64,
    /// Whether it will countersign the fills that open from now on (N1).
    pub willing: bool,
    /// Overdue fills that it has not countersigned, and never will.
    pub renounced: Vec<u64>,
    /// The maker groups' steps on which it has countersigned others.
    pub shown: Vec<Extract>,
}
