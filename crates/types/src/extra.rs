//! What a request may say of an action besides its own fields.

use crate::{ClientId, Fingerprint, Memo, Millis};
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
    /// have forgotten such a try, it refuses this one (O9). It is also the time from which a
    /// renewal of the switch counts (O8).
    FirstTried(Millis),
    /// Only a transfer may have one (O16).
    Memo(Memo),
    /// A replacement's size was read from the old order. It is refused if that has since been reduced,
    /// or is about to be (O17).
    KeptSize,
    /// A gtc or post-only order that seems to cross nothing is answered by its receipt. It may then
    /// reach its book after an order that was sent once that receipt was seen.
    Quote,
    /// A replacement takes over this client id from the order that it replaces, for cancels, reductions
    /// and reads. Its own id, if it has one, still makes it run once (O9).
    Inherits(ClientId),
    /// The switch that this arms also covers any asset that joins before it fires (L9).
    AllAssets,
    /// A cancel or reduction by client id stands for one by the id of a retry that never arrived. It
    /// takes back only the order that first took the client id, and only if that is the same action (O9).
    SameAs(Fingerprint),
    /// The order that a bar names is a try under this client id. If another may have run under it, the
    /// bar is refused. The bar's `FirstTried` is that order's (O17).
    TryUnder(ClientId),
}

impl Extra {
    /// Whether it may be left off for a group that does not know it. An action's id does not cover it.
    pub(crate) fn is_optional(&self) -> bool {
        matches!(self, Extra::Quote | Extra::AllAssets)
    }

    /// The variant's number. An action's extras ascend by it, so none is said twice.
    pub(crate) fn rank(&self) -> u8 {
        match self {
            Extra::ClientId(_) => 0,
            Extra::FullSize => 1,
            Extra::FirstTried(_) => 2,
            Extra::Memo(_) => 3,
            Extra::KeptSize => 4,
            Extra::Quote => 5,
            Extra::Inherits(_) => 6,
            Extra::AllAssets => 7,
            Extra::SameAs(_) => 8,
            Extra::TryUnder(_) => 9,
        }
    }
}

/// The extras of one action.
#[derive(Clone, Copy, Debug, Default)]
pub struct Extras<'a>(pub(crate) &'a [(u8, Extra)]);

/// What the extra of one variant holds, if `extras` has that.
macro_rules! value_of {
    ($extras:expr, $variant:ident) => {
        $extras
            .iter()
            .find_map(|extra| if let Extra::$variant(value) = extra { Some(value) } else { None })
    };
}

impl<'a> Extras<'a> {
    pub fn iter(self) -> impl Iterator<Item = &'a Extra> {
        self.0.iter().map(|(_, extra)| extra)
    }

    pub fn client_id(self) -> Option<&'a ClientId> {
        value_of!(self, ClientId)
    }

    pub fn inherited(self) -> Option<&'a ClientId> {
        value_of!(self, Inherits)
    }

    pub fn try_under(self) -> Option<&'a ClientId> {
        value_of!(self, TryUnder)
    }

    pub fn first_tried(self) -> Option<Millis> {
        value_of!(self, FirstTried).copied()
    }

    pub fn memo(self) -> Option<&'a Memo> {
        value_of!(self, Memo)
    }

    pub fn same_as(self) -> Option<Fingerprint> {
        value_of!(self, SameAs).copied()
    }

    pub fn is_full_size(self) -> bool {
        self.0.iter().any(|(_, extra)| *extra == Extra::FullSize)
    }

    pub fn is_quote(self) -> bool {
        self.0.iter().any(|(_, extra)| *extra == Extra::Quote)
    }

    pub fn is_for_all_assets(self) -> bool {
        self.0.iter().any(|(_, extra)| *extra == Extra::AllAssets)
    }

    pub fn is_kept_size(self) -> bool {
        self.0.iter().any(|(_, extra)| *extra == Extra::KeptSize)
    }
}
