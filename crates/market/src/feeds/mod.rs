//! What the ledger tells of its books: deltas, the tape and gone offers to readers, and best prices
//! to the other half of each market.

pub mod charts;
mod depth;
mod elders;
mod gone;
mod leads;
mod rows;
pub mod tape;
pub mod tops;
pub mod unheard;

use crate::feeds::depth::Feed;
use crate::feeds::gone::NamedGrants;
use crate::feeds::leads::Leads;
use crate::feeds::tape::Tape;
use harbourline_types::{GoneOffer, MarketId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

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
