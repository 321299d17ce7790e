//! Stamps a client's requests, so that its stops and its orders need no clock to be ordered (O8).

use super::Core;
use harbourline_types::{Action, GroupId, Stamp, io::Now};

pub struct Session {
    pub id: u32,
    pub sequence: u64,
}

/// Whether a group must know of other requests if they were signed before `action` or after.
pub fn divides_time(action: &Action) -> bool {
    use Action::{CancelAll, CancelAllAfter, GrantKey, RevokeKey};
    matches!(action, CancelAll { .. } | CancelAllAfter { .. } | GrantKey { .. } | RevokeKey { .. })
}

impl Core {
    /// The place among this client's calls of `action`, which is called for now. Orders between
    /// two stops or settings share one, so that they can share a signature.
    pub fn sequence(&mut self, action: &Action) -> u64 {
        self.session.sequence += u64::from(divides_time(action));
        self.session.sequence
    }

    /// The stamp for a request that is made now and signed elsewhere.
    pub fn stamp(&mut self, now: Now, group: GroupId) -> Stamp {
        self.session.sequence += 1;
        Stamp {
            time: self.group_time(now, group),
            session: self.session.id,
            sequence: self.session.sequence,
        }
    }
}
