//! What the ledger tells readers of its offers and trades: deltas, the tape, candles and gone offers.

pub mod charts;
mod depth;
mod gone;
mod leads;
mod rows;
pub mod tape;

use crate::feeds::depth::Feed;
use crate::feeds::gone::NamedGrants;
use crate::feeds::leads::Leads;
use crate::feeds::tape::Tape;
use harbourline_types::{GoneOffer, MarketId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

impl crate::Exchange {
    /// The size of a checkpoint, less the candles in it. It is for tests of leaks.
    pub fn bytes_but_candles(&self) -> usize {
        let candles =
            self.feeds.markets.values().map(|it| harbourline_types::codec::size(&it.charts));
        crate::checkpoint::freeze(self).map(|chunk| chunk.len()).sum::<usize>()
            - candles.sum::<usize>()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Feeds {
    markets: BTreeMap<MarketId, Feed>,
    named: NamedGrants,
    pub leads: Leads,
    /// The offers that this commit has ended.
    #[serde(skip)]
    gone: Vec<GoneOffer>,
    #[serde(skip)]
    pub tape: Tape,
}
