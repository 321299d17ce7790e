//! When a request was signed (O8).

use crate::{GroupId, Height, Millis};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The moment of signing. One session's requests are ordered by `sequence`. A request of another
/// session is known to follow something only if it has [`Seen`] that.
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

/// The height of the newest certified header that a signer has seen of each group that pays. What
/// ran at that height or below ran before the request was signed, whatever any clock says.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seen(SmallVec<[(GroupId, Height); 1]>);

impl Seen {
    /// Zero if it cites nothing of `group`.
    pub fn of(&self, group: GroupId) -> Height {
        self.0.iter().find(|(cited, _)| *cited == group).map_or(0, |(_, height)| *height)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn within_limits(&self) -> bool {
        self.0.len() <= crate::limits::MAX_LEGS && self.0.is_sorted_by(|a, b| a.0 < b.0)
    }
}

impl FromIterator<(GroupId, Height)> for Seen {
    fn from_iter<I: IntoIterator<Item = (GroupId, Height)>>(heights: I) -> Seen {
        let mut heights: SmallVec<_> = heights.into_iter().collect();
        heights.sort_unstable();
        heights.dedup_by_key(|(group, _)| *group);
        Seen(heights)
    }
}
