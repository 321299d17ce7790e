//! Names and units.

use crate::{PublicKey, codec::byte_string};
use serde::{Deserialize, Serialize};
use std::fmt;

/// Indivisible units of an asset.
pub type Atoms = u64;
/// A size, in a market's lots.
pub type Lots = u64;
/// A price, in a market's ticks.
pub type Ticks = u64;
/// Milliseconds: a duration, or a time since the Unix epoch.
pub type Millis = u64;
/// Microseconds: a duration, or a reading of a monotonic clock.
pub type Micros = u64;
/// The number of a group's header. The first is 1.
pub type Height = u64;
/// A trader is its public key.
pub type Account = PublicKey;

/// Members in a group.
pub const SEATS: usize = 4;
/// Members whose signatures speak for a group.
pub const QUORUM: usize = 3;

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $int);

        impl $name {
            /// The number, for indexing.
            pub fn index(self) -> usize {
                self.0.into()
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number!(
    /// An asset and its custodian group: a position in the genesis file.
    GroupId(u16)
);
number!(
    /// A member's place in its group, 0 to 3. One that was decoded may be out of range.
    Seat(u8)
);
number!(
    /// A peer: 4 × its group + its seat.
    PeerId(u16)
);

/// A market: a position in the genesis file, or the [terms](MarketId::terms) of one listed since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MarketId(pub u64);

impl MarketId {
    /// Sorts after every market.
    pub const LAST: MarketId = MarketId(u64::MAX);
}

impl fmt::Display for MarketId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Seat {
    /// The four seats.
    pub const ALL: [Seat; SEATS] = [Seat(0), Seat(1), Seat(2), Seat(3)];

    /// The seat at `position`, counting round the group.
    pub fn wrapping(position: usize) -> Seat {
        Seat::ALL[position % SEATS]
    }
}

impl PeerId {
    /// The peer in `seat` of `group`.
    pub fn new(group: GroupId, seat: Seat) -> PeerId {
        PeerId(group.0 * SEATS as u16 + u16::from(seat.0))
    }

    /// The group in which this peer is a custodian.
    pub fn group(self) -> GroupId {
        GroupId(self.0 / SEATS as u16)
    }

    /// This peer's seat in its group.
    pub fn seat(self) -> Seat {
        Seat::wrapping(self.index())
    }
}

byte_string!(
    /// The part of an [`ActionId`] that follows from the action, its number and its owner.
    Tag,
    16
);

/// Names one action of a trader (an order, a cancel, a transfer ...), or one read.
/// It is known before any receipt (O1). An order keeps it for life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ActionId {
    /// The last group time at which the action may be admitted.
    pub admit_by: Millis,
    /// The one group that admits it.
    pub group: GroupId,
    pub tag: Tag,
}

impl ActionId {
    /// The id of `owner`'s action with this number, in a request of an [older form](crate::Form).
    pub fn new(group: GroupId, admit_by: Millis, owner: &Account, number: u64) -> ActionId {
        let hash = blake3::keyed_hash(TAG_KEY, &name(owner, number));
        ActionId { admit_by, group, tag: Tag::of(hash.as_bytes()) }
    }
}

const TAG_KEY: &[u8; 32] = b"harbourline/1 action id.........";

fn name(owner: &Account, number: u64) -> [u8; 40] {
    let mut name = [0; 40];
    name[..32].copy_from_slice(&owner.0);
    name[32..].copy_from_slice(&number.to_le_bytes());
    name
}

impl Tag {
    pub(crate) fn of(hash: &[u8; 32]) -> Tag {
        Tag(*hash.first_chunk().expect("a hash is longer than a tag"))
    }
}

impl fmt::Display for ActionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}", self.group, self.admit_by, self.tag)
    }
}

impl std::str::FromStr for ActionId {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (group, rest) = text.split_once('-')?;
            let (admit_by, tag) = rest.split_once('-')?;
            let group = GroupId(group.parse().ok()?);
            Some(ActionId { admit_by: admit_by.parse().ok()?, group, tag: tag.parse().ok()? })
        };
        parse().ok_or_else(|| "expected an order id, GROUP-TIME-TAG".to_owned())
    }
}

/// Names one attempt at a fill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FillId {
    pub home: GroupId,
    pub sequence: u64,
}

impl FillId {
    /// Sorts before all others.
    pub const FIRST: FillId = FillId { home: GroupId(0), sequence: 0 };
}

impl fmt::Display for FillId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.home, self.sequence)
    }
}

impl std::str::FromStr for FillId {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (home, sequence) = text.split_once('-')?;
            Some(FillId { home: GroupId(home.parse().ok()?), sequence: sequence.parse().ok()? })
        };
        parse().ok_or_else(|| "expected a fill id, GROUP-SEQUENCE".to_owned())
    }
}

/// Where a record stands in its group's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RecordRef {
    pub group: GroupId,
    pub height: Height,
    pub index: u32,
}

impl fmt::Display for RecordRef {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}", self.group, self.height, self.index)
    }
}

impl std::str::FromStr for RecordRef {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (group, rest) = text.split_once('-')?;
            let (height, index) = rest.split_once('-')?;
            let group = GroupId(group.parse().ok()?);
            Some(RecordRef { group, height: height.parse().ok()?, index: index.parse().ok()? })
        };
        parse().ok_or_else(|| "expected a record's place, GROUP-HEIGHT-INDEX".to_owned())
    }
}
