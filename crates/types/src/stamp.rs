//! When a request was signed (O8).

use crate::Millis;
use serde::{Deserialize, Serialize};

/// The moment of signing. No client knows a group's time exactly, so `time` orders only the
/// requests of different sessions. Those of one session are ordered by `sequence`, with no clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    /// The group's time, as far as the signer knows it to have come.
    pub time: Millis,
    /// Drawn at random by each client when it starts.
    pub session: u32,
    /// Never falls in a session, and rises with each of its cancel-alls and settings.
    pub sequence: u64,
}

/// How far a commit's time, which is that of its blocks, may trail a true stamp.
const TRAILS_BY_MS: Millis = 1_000;

impl Stamp {
    /// The time that a commit at `now` takes it to have. A signer whose clock is far ahead must not
    /// shut out those who sign after it.
    pub fn time_seen_at(&self, now: Millis) -> Millis {
        if self.time.saturating_sub(now) <= TRAILS_BY_MS { self.time } else { now }
    }

    /// Whether this was signed before `other`.
    pub fn precedes(&self, other: &Stamp) -> bool {
        if self.session == other.session {
            self.sequence < other.sequence
        } else {
            self.time < other.time
        }
    }
}
