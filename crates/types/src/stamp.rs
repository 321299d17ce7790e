//! When a request was signed (O8).

use crate::{Digest, GroupId, Header, Height, Millis, NetworkId};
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

/// The start of a header's digest, which nobody can know before that commit is made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeaderMark(#[serde(with = "postcard::fixint::be")] u32);

impl From<Digest> for HeaderMark {
    fn from(Digest([a, b, c, d, ..]): Digest) -> HeaderMark {
        HeaderMark(u32::from_be_bytes([a, b, c, d]))
    }
}

/// Shows that its signer has seen a commit. As text it is `HEIGHT-MARK`, with the mark in hex.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Citation {
    pub height: Height,
    pub mark: HeaderMark,
}

impl Header {
    pub fn citation(&self, network: &NetworkId) -> Citation {
        Citation { height: self.height, mark: self.digest(network).into() }
    }
}

impl std::fmt::Display for Citation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}-{:08x}", self.height, self.mark.0)
    }
}

/// Text that is no [`Citation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected the `cite` of a read, such as 1042-9f86d081")]
pub struct BadCitation;

impl std::str::FromStr for Citation {
    type Err = BadCitation;

    fn from_str(text: &str) -> Result<Citation, BadCitation> {
        let (height, mark) = text.split_once('-').ok_or(BadCitation)?;
        let (height, mark) = (height.parse().ok(), hex::FromHex::from_hex(mark).ok());
        let mark = mark.map(|bytes| HeaderMark(u32::from_be_bytes(bytes)));
        height.zip(mark).map(|(height, mark)| Citation { height, mark }).ok_or(BadCitation)
    }
}

/// A mark is listed as the height of a group that cannot exist, so that format 6 takes the same request.
const MARKED: u16 = 1 << 15;
/// So is the word that a request's armings are for all assets (L9).
const ALL_ASSETS: (GroupId, Height) = (GroupId(u16::MAX), 0);

/// The newest certified header that a signer has seen of each group that pays. What ran at that
/// height or below ran before the request was signed, whatever any clock says.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seen(SmallVec<[(GroupId, Height); 2]>);

impl Seen {
    /// Zero if it cites nothing of `group`.
    pub fn of(&self, group: GroupId) -> Height {
        self.get(group).unwrap_or(0)
    }

    pub fn get(&self, group: GroupId) -> Option<Height> {
        self.0.iter().find(|(cited, _)| *cited == group).map(|(_, height)| *height)
    }

    pub fn mark_of(&self, group: GroupId) -> Option<HeaderMark> {
        self.get(GroupId(group.0 | MARKED))?.try_into().ok().map(HeaderMark)
    }

    /// The height of `group` with its mark. Height 0 needs none.
    pub fn citation_of(&self, group: GroupId) -> Citation {
        Citation { height: self.of(group), mark: self.mark_of(group).unwrap_or_default() }
    }

    /// Whether it stands for [`crate::Extra::AllAssets`] on each arming of its request.
    pub fn is_for_all_assets(&self) -> bool {
        self.0.last() == Some(&ALL_ASSETS)
    }

    /// How many heights and marks it lists.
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
        self.0.len() <= 2 * crate::limits::MAX_LEGS && self.0.is_sorted_by(|a, b| a.0 < b.0)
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

impl FromIterator<(GroupId, Citation)> for Seen {
    fn from_iter<I: IntoIterator<Item = (GroupId, Citation)>>(citations: I) -> Seen {
        let entries = |(group, Citation { height, mark }): (GroupId, Citation)| {
            let mark = (height > 0).then_some((GroupId(group.0 | MARKED), mark.0.into()));
            [(group, height)].into_iter().chain(mark)
        };
        citations.into_iter().flat_map(entries).collect()
    }
}
