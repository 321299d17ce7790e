//! What anyone may know of an order that has traded: its limit and its trades, but no account (A6).

use crate::{
    ActionId, FillId, Limit, Lots, Millis, Ticks,
    later::{TimedFlag, encoded_as},
};
use serde::{Deserialize, Serialize};

/// Entries in one [`crate::Record::Tape`].
pub const MAX_TAPE: usize = 16;

/// One step of an order, on the word of its own group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct TapeEntry {
    pub order: ActionId,
    /// With the order's whole size. A sweep has the limit of this trade's leg, and all legs' size.
    pub limit: Limit,
    /// Whether the order took a place in the book.
    pub rests: bool,
    /// What it had filled before this entry, so that none can be left out.
    pub filled: Lots,
    /// `None` ends an order that was claimed or traded, and is short of its size.
    pub trade: Option<TapeTrade>,
    /// The trade's time, or that of the order's end. Entries from before format 5 have none.
    pub time: Option<Millis>,
    /// In an offer's last entry, how many claims have had a place on it (C1).
    pub claims: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TapeTrade {
    pub fill: FillId,
    pub price: Ticks,
    pub lots: Lots,
    /// Whether this order made the claim. If not, a [`crate::Claimed`] record reserved it.
    pub is_claimant: bool,
}

encoded_as!(TapeEntry, Encoded);

#[derive(Serialize, Deserialize)]
struct Encoded(ActionId, Limit, TimedFlag, Lots, Tail);

#[derive(Serialize, Deserialize)]
enum Tail {
    End,
    Trade(TapeTrade),
    Last(Option<TapeTrade>, u32),
}

impl From<&TapeEntry> for Encoded {
    fn from(
        &TapeEntry { order, limit, rests, filled, trade, time, claims }: &TapeEntry,
    ) -> Encoded {
        let tail = claims.map_or(trade.map_or(Tail::End, Tail::Trade), |it| Tail::Last(trade, it));
        Encoded(order, limit, TimedFlag::new(rests, time), filled, tail)
    }
}

impl From<Encoded> for TapeEntry {
    fn from(Encoded(order, limit, flag, filled, tail): Encoded) -> TapeEntry {
        let (rests, time) = flag.parts();
        let (trade, claims) = match tail {
            Tail::End => (None, None),
            Tail::Trade(trade) => (Some(trade), None),
            Tail::Last(trade, claims) => (trade, Some(claims)),
        };
        TapeEntry { order, limit, rests, filled, trade, time, claims }
    }
}
