//! When a request was signed (O8).

use crate::{GroupId, Height, Millis};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The moment of signing. One session's requests are ordered by `sequence`. A request of another
/// session is known to follow something only if it has [`Seen`] that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    /// The group's time, as far as the signer knows it to have come. It has no say in whether an
    /// action runs.
    pub time: Millis,
    /// Drawn at random by each client when it starts.
    pub session: u32,
    /// Never falls in a session, and rises with each of its cancel-alls and settings.
    pub sequence: u64,
}

/// The height of the newest certified header that a signer has seen of each group that pays. What
/// ran at that height or below ran before the request was signed, whatever any clock says.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seen(SmallVec<[(GroupId, Height); 1]>);

impl Seen {
    /// Zero if it cites nothing of `group`.
    pub fn of(&self, group: GroupId) -> Height {
        self.get(group).unwrap_or(0)
    }

    pub fn get(&self, group: GroupId) -> Option<Height> {
        self.0.iter().find(|(cited, _)| *cited == group).map(|(_, height)| *height)
    }

    /// How many it cites.
    pub fn groups(&self) -> usize {
        self.0.len()
    }

    pub fn heights(&self) -> &[(GroupId, Height)] {
        &self.0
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
