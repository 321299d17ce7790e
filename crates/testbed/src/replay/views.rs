//! Follows some markets' books during a replay, and times each delta (M4).

use foldhash::HashMap;
use harbourline_client::{Core, Proven};
use harbourline_types::{Feed, Genesis, MarketId, Millis, Record, Topic};
use serde::{Deserialize, Serialize};

use super::tally::Waits;

/// Subscribes to both halves of the first `markets` markets.
pub fn follow(core: &mut Core, genesis: &Genesis, markets: u16) {
    for (id, market) in (0..markets).zip(&genesis.markets) {
        for group in [market.base, market.quote] {
            core.subscribe(Topic { group, feed: Feed::Market(MarketId(id.into())) });
        }
    }
}

/// The deltas that clients have verified.
#[derive(Default, Serialize, Deserialize)]
pub struct Views {
    deltas: u64,
    missed: u64,
    ages: Waits,
    /// The number of one client's last delta of each half.
    #[serde(skip)]
    reached: HashMap<Topic, u64>,
}

/// How stale the views were: from a delta's group time to its verification by a client.
#[derive(Serialize)]
pub struct Staleness {
    pub deltas: u64,
    /// Deltas that were skipped, and that a watch would have had to fetch.
    pub missed: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl Views {
    /// Notes the new deltas of `topic` in `records`, which were verified at the wall time `now`.
    pub fn note(&mut self, now: Millis, topic: Topic, records: &Proven) {
        for (_, record) in records.records() {
            let Record::Depth(depth) = record else { continue };
            if topic.feed != Feed::Market(depth.market) {
                continue;
            }
            let reached = self.reached.entry(topic).or_insert(depth.sequence.saturating_sub(1));
            if depth.sequence > *reached {
                self.missed += depth.sequence - *reached - 1;
                (*reached, self.deltas) = (depth.sequence, self.deltas + 1);
                self.ages.add(now.saturating_sub(records.header().time) * 1000);
            }
        }
    }

    pub fn merge(&mut self, other: Views) {
        self.deltas += other.deltas;
        self.missed += other.missed;
        self.ages.merge(other.ages);
    }

    /// `None` if no delta came.
    pub fn staleness(&self) -> Option<Staleness> {
        let [p50_ms, p99_ms, max_ms] = [50, 99, 100].map(|percent| self.ages.percentile(percent));
        let Views { deltas, missed, .. } = *self;
        (deltas > 0).then_some(Staleness { deltas, missed, p50_ms, p99_ms, max_ms })
    }
}
