//! Says which of a book's open fills a new one may have gone past, and so must follow (F9).

use harbourline_types::{FillId, Ticks};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// Claims end in their order, and so do this group's own fills. So only the last of each need be followed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LastFills {
    claim: Option<FillId>,
    /// Each with the highest price of a purchase that its lots would have changed. Those prices fall.
    own: VecDeque<(FillId, Ticks)>,
}

impl LastFills {
    pub fn note_claim(&mut self, claim: FillId) {
        self.claim = Some(claim);
    }

    /// If it failed, its lots would come back as an ask, or as bids for the asks up to `reach`.
    pub fn note_own(&mut self, fill: FillId, reach: Ticks) {
        while self.own.pop_back_if(|(_, earlier)| *earlier <= reach).is_some() {}
        self.own.push_back((fill, reach));
    }

    pub fn note_end(&mut self, fill: FillId) {
        while self.own.pop_front_if(|(it, _)| it.home == fill.home && *it <= fill).is_some() {}
    }

    /// For a claim whose best ask has this price. Its sender orders it among the other claims.
    pub fn ahead_of_claim(&self, price: Ticks) -> Option<FillId> {
        let count = self.own.partition_point(|(_, reach)| price <= *reach);
        count.checked_sub(1).map(|last| self.own[last].0)
    }

    pub fn ahead_of_sweep(&self) -> impl Iterator<Item = FillId> {
        self.claim.into_iter().chain(self.own.back().map(|(fill, _)| *fill))
    }
}
