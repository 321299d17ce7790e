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
    /// A claim that follows an `earlier` fill fails with it, and any later purchase may have passed its asks.
    pub fn note_claim(&mut self, claim: FillId, earlier: Option<FillId>) {
        self.claim = Some(claim);
        if let Some(earlier) = earlier {
            while self.own.pop_front_if(|(it, _)| *it <= earlier).is_some() {}
            self.own.push_front((earlier, Ticks::MAX));
        }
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

#[test]
fn a_claim_follows_whatever_an_earlier_one_follows() {
    let fill = |home, sequence| FillId { home: harbourline_types::GroupId(home), sequence };
    let (mut last, sale) = (LastFills::default(), fill(0, 1));
    last.note_own(sale, 100);
    assert_eq!([100, 101].map(|price| last.ahead_of_claim(price)), [Some(sale), None]);
    last.note_claim(fill(1, 1), Some(sale));
    assert_eq!(last.ahead_of_claim(101), Some(sale));
    last.note_end(sale);
    assert_eq!(last.ahead_of_claim(100), None);
}
