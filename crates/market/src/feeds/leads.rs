//! Keeps how far trades have been dated ahead of the commits that settled them (S5).

use harbourline_types::{Lead, MarketId, Millis};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// For each market, and each lead rounded up to all ones in binary, the latest time of such a trade.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Leads(pub BTreeMap<(MarketId, Millis), Millis>);

impl Leads {
    /// Notes a trade that is dated `time`, and settles `now`.
    pub fn note(&mut self, market: MarketId, time: Millis, now: Millis) {
        let lead = Millis::MAX.unbounded_shr(time.saturating_sub(now).leading_zeros());
        let latest = self.0.entry((market, lead)).or_default();
        *latest = time.max(*latest);
    }

    /// Those of one market, or of all.
    pub fn of(&self, market: Option<MarketId>) -> Vec<Lead> {
        let (first, last) = market.map_or((MarketId(0), MarketId::LAST), |it| (it, it));
        let mut merged = BTreeMap::<Millis, Millis>::new();
        for (&(_, ms), &time) in self.0.range((first, 0)..=(last, Millis::MAX)) {
            let latest = merged.entry(ms).or_default();
            *latest = time.max(*latest);
        }
        merged.into_iter().map(|(ms, latest)| Lead { ms, latest }).collect()
    }
}
