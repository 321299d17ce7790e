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

/// A request's place among its session's. Every offer has one, so it is packed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[repr(Rust, packed(4))]
pub struct Serial {
    session: u32,
    /// One more than the stamp's sequence number; zero if there is no session.
    place: u64,
}

impl From<Serial> for (u32, u64) {
    fn from(Serial { session, place }: Serial) -> Self {
        (session, place)
    }
}

impl From<(u32, u64)> for Serial {
    fn from((session, place): (u32, u64)) -> Serial {
        Serial { session, place }
    }
}

impl Serial {
    pub fn of(stamp: Option<Stamp>) -> Serial {
        let of = |it: Stamp| Serial { session: it.session, place: it.sequence.saturating_add(1) };
        stamp.map(of).unwrap_or_default()
    }

    /// Whether it was signed with `other` or later; `None` unless one session signed both.
    pub fn follows(self, other: Serial) -> Option<bool> {
        let (ours, theirs) = (self.place, other.place);
        (self.session == other.session && ours > 0 && theirs > 0).then_some(ours >= theirs)
    }

    pub fn session(self) -> u32 {
        self.session
    }

    /// The later of two of one session.
    pub fn or_later(self, other: Serial) -> Serial {
        if other.follows(self) == Some(true) { other } else { self }
    }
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
