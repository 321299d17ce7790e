//! Short forms of the ids that the ledger keeps by the million. They leave out its own group.

use harbourline_types::{ActionId, GroupId, Millis, Output, RecordRef, Tag};
use serde::{Deserialize, Serialize};
use std::hash::{Hash, Hasher};
use std::num::NonZeroU64;

/// An [`ActionId`] of this group. The two sort alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    pub admit_by: Millis,
    tag: [u64; 2],
}

impl Key {
    pub const FIRST: Key = Key { admit_by: 0, tag: [0; 2] };
    pub const LAST: Key = Key { admit_by: Millis::MAX, tag: [u64::MAX; 2] };

    pub fn id(self, group: GroupId) -> ActionId {
        let tag = u128::from(self.tag[0]) << 64 | u128::from(self.tag[1]);
        ActionId { admit_by: self.admit_by, group, tag: Tag(tag.to_be_bytes()) }
    }
}

/// As whole numbers, which hash far faster than an array.
impl Hash for Key {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.admit_by, self.tag[0], self.tag[1]).hash(hasher);
    }
}

impl From<&ActionId> for Key {
    fn from(id: &ActionId) -> Key {
        let tag = u128::from_be_bytes(id.tag.0);
        Key { admit_by: id.admit_by, tag: [(tag >> 64) as u64, tag as u64] }
    }
}

/// A [`RecordRef`] into this group's history. The two sort alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark(NonZeroU64);

/// Room for 16 million records a commit, and for 34 years of a thousand commits a second.
const INDEX_BITS: u32 = 24;

impl Mark {
    fn new(height: u64, index: u64) -> Mark {
        assert!(index >> INDEX_BITS == 0, "a commit has too many records");
        Mark(NonZeroU64::new(height * (1 << INDEX_BITS) + index + 1).expect("one was added"))
    }

    pub fn can_hold(record: RecordRef) -> bool {
        record.index >> INDEX_BITS == 0 && record.height < u64::MAX >> INDEX_BITS
    }

    pub fn height(self) -> u64 {
        (self.0.get() - 1) >> INDEX_BITS
    }

    /// Where the next record will stand.
    pub fn next(out: &Output) -> Mark {
        Mark::new(out.height(), out.next_index().into())
    }

    pub fn record(self, group: GroupId) -> RecordRef {
        let packed = self.0.get() - 1;
        RecordRef {
            group,
            height: packed >> INDEX_BITS,
            index: (packed % (1 << INDEX_BITS)) as u32,
        }
    }
}

impl From<RecordRef> for Mark {
    fn from(record: RecordRef) -> Mark {
        Mark::new(record.height, record.index.into())
    }
}
