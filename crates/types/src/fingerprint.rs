//! What makes two tries under a client id the same action (O9).

use crate::{Action, ClientId, Digest, Extras, Memo, codec};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Tells a retry from another action under the same client id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fingerprint(pub [u8; 8]);

impl Fingerprint {
    /// A retry may give another date, but not another memo or way to count its size.
    pub fn of(action: &Action, extras: Extras) -> Fingerprint {
        Fingerprint::new(action, [extras.is_full_size(), extras.is_kept_size()], extras.memo())
    }

    /// The same, from the extras that it covers.
    pub fn new(action: &Action, [is_full, is_kept]: [bool; 2], memo: Option<&Memo>) -> Fingerprint {
        let way = 2 + u8::from(is_full) + 2 * u8::from(is_kept);
        Fingerprint::with(action, memo, replaces(action).then_some(way))
    }

    fn with(action: &Action, memo: Option<&Memo>, size: Option<u8>) -> Fingerprint {
        let memo = memo.map_or("", |memo| memo.as_str()).as_bytes();
        let write = |bytes| codec::encode_onto(action, bytes);
        Fingerprint(codec::with_scratch(write, |bytes| shortened(&[bytes, size.as_slice(), memo])))
    }

    /// As it is kept under `id`. An id that only looks like that may be another, so its action is no retry.
    pub fn under(self, id: &ClientId) -> Fingerprint {
        match id.spelling() {
            spelling if spelling.is_ascii() => self,
            spelling => Fingerprint(shortened(&[&self.0, spelling.as_bytes()])),
        }
    }

    /// Whether it was taken of `action`, whose own is `new`. Format 5's did not show whether a
    /// replacement kept its size, and earlier ones covered the action alone.
    pub fn fits(self, action: &Action, new: Fingerprint) -> bool {
        let with = |size| Fingerprint::with(action, None, size);
        let is_full_size = || [3, 5].into_iter().any(|way| new == with(Some(way)));
        self == new
            || replaces(action) && [None, Some(is_full_size().into())].map(with).contains(&self)
    }
}

fn replaces(action: &Action) -> bool {
    matches!(action, Action::Place(order) if order.replaces.is_some())
}

/// The start of the hash of `parts`, joined.
#[inline]
pub fn shortened<const N: usize>(parts: &[&[u8]]) -> [u8; N] {
    let mut bytes = SmallVec::<[u8; 128]>::new();
    parts.iter().for_each(|part| bytes.extend_from_slice(part));
    *Digest::of(&bytes).0.first_chunk().expect("a hash is longer")
}
