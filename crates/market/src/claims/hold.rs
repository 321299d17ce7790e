//! What this group holds for one fill: reservations, and places in offers' queues.

use crate::book::offer::Slot;
use crate::tables::{Key, Mark};
use harbourline_types::{ActionId, FillKind, Leg, LegSigner, Lots, Millis, Note, Open};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hold {
    pub open: Arc<Open>,
    /// Size reserved from this group's offers, whether they claim or are claimed.
    pub reserved: Vec<(Slot, Lots)>,
    /// Whether anything has been locked, so that an abort is worth a record.
    pub locked: bool,
    /// Whether the last grant was as large as it could be, so that there may be more to take.
    pub brimming: bool,
    /// Whether this group has yet to grant or refuse.
    pub owes_grant: bool,
    /// Set once the claim has queued: when its wait is over.
    pub wait_until: Option<Millis>,
    /// The offers on which it queues, with its place on each.
    pub places: Vec<(Slot, u32)>,
    /// The offers that give way to it, and have been set aside. They close if it settles (O6).
    pub own: Vec<Key>,
    /// In the home, what the maker groups have said of the claim.
    pub noted: Note,
    /// Since when a sweep has kept another claim from an offer here (C6).
    pub in_the_way_since: Option<Millis>,
    /// When its claim on this group's offers came.
    pub came: Came,
    /// Whether it is for offers, which rest with what they do not get, and its end may yet leave them more.
    pub is_of_offers: bool,
    /// Whether it goes on from a claim that was cut short (C11).
    pub goes_on: bool,
    /// Whether it is a match in which an order that gives way crosses another owner's too (M6).
    pub others_cross: bool,
    /// Whether it has taken a place that was kept for its order (J9).
    pub had_place: bool,
    /// Whether its home has said that no claim of its order follows it (C11).
    pub is_last: bool,
    /// Set if its home's line waits for it: whether it goes first in a ring (M7).
    pub awaited: Option<bool>,
    /// For each leg that is an offer's, how far its time is ahead of its receipt (M2).
    pub ahead_ms: Vec<u32>,
    /// If it is a gtc's, its weight against one that it misses (M9).
    pub weight: Lots,
    /// What its home has said of granted keys (O6).
    pub signers: Vec<LegSigner>,
}

/// A moment, by the order of claims, by the time, and by this group's records.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Came {
    pub number: u64,
    /// The claim's own number, though it takes a place that has an earlier one.
    pub arrival: u64,
    pub time: Millis,
    pub mark: Mark,
}

impl Default for Came {
    fn default() -> Came {
        Came { number: 0, arrival: 0, time: 0, mark: Mark::FIRST }
    }
}

/// Orders rival claims for wait-die (C5). An order keeps its age through its retries.
pub type Age = (Millis, ActionId);

impl Hold {
    /// The leg of the order that the fill is for, or of the first of them in a match.
    pub fn first_leg(&self) -> &Leg {
        &self.open.legs[0]
    }

    pub fn is_all_or_none(&self) -> bool {
        self.open.kind == FillKind::Whole || self.open.kind.sweep().is_some()
    }

    /// When the order of the leg at `position` had its receipt, by its home's time.
    pub fn received_at(&self, position: u16) -> Millis {
        let ahead = self.ahead_ms.get(usize::from(position)).copied().unwrap_or(0);
        self.open.legs[usize::from(position)].escrowed_at.saturating_sub(ahead.into())
    }

    pub fn age(&self) -> Age {
        (self.first_leg().escrowed_at, self.first_leg().claimant.order)
    }
}
