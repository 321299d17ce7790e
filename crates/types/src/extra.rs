//! What a request may say of an action besides its own fields.

use crate::{Digest, Memo, Millis, hidden, limits::MAX_CLIENT_ID};
use arrayvec::ArrayString;
use serde::{Deserialize, Serialize};

/// An option of one action. A new option is a new variant, so the request keeps its form.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Extra {
    /// No other action of the signer runs under this id while this one is open, or for a time
    /// after: a day for an order, for good for a transfer, and otherwise a minute (O9).
    ClientId(ClientId),
    /// A replacement has all of its size, whatever the old order has filled (O3).
    FullSize,
    /// The group time at which the action was first tried under its client id. If the ledger may
    /// have forgotten such a try, it refuses this one (O9). With no client id, it is the time from
    /// which a setting of the switch counts (O8).
    FirstTried(Millis),
    /// Only a transfer may have one (O16).
    Memo(Memo),
    /// A replacement's size was read from the old order. It is refused if that has since been reduced,
    /// or is about to be (O17).
    KeptSize,
    /// A gtc or post-only order that seems to cross nothing is answered by its receipt. It may then
    /// reach its book after an order that was sent once that receipt was seen.
    Quote,
}

impl Extra {
    /// The variant's number. An action's extras ascend by it, so none is said twice.
    pub(crate) fn rank(&self) -> u8 {
        match self {
            Extra::ClientId(_) => 0,
            Extra::FullSize => 1,
            Extra::FirstTried(_) => 2,
            Extra::Memo(_) => 3,
            Extra::KeptSize => 4,
            Extra::Quote => 5,
        }
    }
}

/// The extras of one action.
#[derive(Clone, Copy, Debug, Default)]
pub struct Extras<'a>(pub(crate) &'a [(u8, Extra)]);

impl<'a> Extras<'a> {
    pub fn iter(self) -> impl Iterator<Item = &'a Extra> {
        self.0.iter().map(|(_, extra)| extra)
    }

    pub fn client_id(self) -> Option<&'a ClientId> {
        self.0.iter().find_map(|(_, extra)| match extra {
            Extra::ClientId(id) => Some(id),
            _ => None,
        })
    }

    pub fn first_tried(self) -> Option<Millis> {
        self.0.iter().find_map(|(_, extra)| match extra {
            Extra::FirstTried(time) => Some(*time),
            _ => None,
        })
    }

    /// A date with no client id is not that of an earlier try.
    pub fn own_date(self) -> Option<Millis> {
        self.first_tried().filter(|_| self.client_id().is_none())
    }

    pub fn memo(self) -> Option<&'a Memo> {
        self.0.iter().find_map(|(_, extra)| match extra {
            Extra::Memo(memo) => Some(memo),
            _ => None,
        })
    }

    pub fn is_full_size(self) -> bool {
        self.0.iter().any(|(_, extra)| *extra == Extra::FullSize)
    }

    pub fn is_quote(self) -> bool {
        self.0.iter().any(|(_, extra)| *extra == Extra::Quote)
    }

    pub fn is_kept_size(self) -> bool {
        self.0.iter().any(|(_, extra)| *extra == Extra::KeptSize)
    }
}

/// A trader's own name for an action.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "ArrayString<MAX_CLIENT_ID>")]
pub struct ClientId(ArrayString<MAX_CLIENT_ID>);

/// Text that cannot be a [`ClientId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a client id has 1 to {MAX_CLIENT_ID} bytes")]
pub struct BadClientId;

impl ClientId {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Whether a new action may take it. Any other looks like a second id, as one does that was read
    /// with its file's line ending or byte order mark.
    pub fn is_plain(&self) -> bool {
        use hidden::{controls, has_no_width, is_space};
        !self.0.contains(|it| controls(it) || has_no_width(it))
            && self.0.trim_matches(is_space) == self.as_str()
    }

    /// An action's number that follows from this id: a decimal number stands for itself.
    pub fn number(&self) -> u64 {
        let hashed = || {
            let hash = Digest::of(self.0.as_bytes()).0;
            u64::from_le_bytes(*hash.first_chunk().expect("a hash is longer than a number"))
        };
        self.0.parse().ok().filter(|n| *self == ClientId::from(*n)).unwrap_or_else(hashed)
    }
}

impl TryFrom<ArrayString<MAX_CLIENT_ID>> for ClientId {
    type Error = BadClientId;

    fn try_from(text: ArrayString<MAX_CLIENT_ID>) -> Result<ClientId, BadClientId> {
        if text.is_empty() { Err(BadClientId) } else { Ok(ClientId(text)) }
    }
}

impl std::str::FromStr for ClientId {
    type Err = BadClientId;

    fn from_str(text: &str) -> Result<ClientId, BadClientId> {
        ArrayString::from(text).map_err(|_| BadClientId)?.try_into()
    }
}

impl From<u64> for ClientId {
    fn from(number: u64) -> ClientId {
        number.to_string().parse().expect("a number has 1 to 20 digits")
    }
}

impl std::fmt::Display for ClientId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}
