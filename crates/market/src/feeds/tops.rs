//! The best prices that the two halves of each market tell each other (M3, S3).

use crate::book::offer::rank;
use crate::bounds::LAZY_TOP_MS;
use crate::context::Context;
use crate::waits::Timer;
use harbourline_types::{FillId, Height, Limit, MarketId, Millis, Output, Side, Ticks};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The pause after a match that cleared nothing. It doubles with each further one, up to the cap.
const FIRST_PAUSE_MS: Millis = 20;

const LONGEST_PAUSE_MS: Millis = 2_000;

/// The last height at which the other group was asked for its best price, and the last that it has
/// answered.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TopQuestion {
    pub asked: Height,
    pub answered: Height,
}

/// What this group knows of the other half of a market, and has told it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cross {
    pub their_top: Option<Ticks>,
    pub told: Option<Ticks>,
    /// When a worse price than `told` must go out.
    pub tell_by: Option<Millis>,
    /// The match that was opened on the word of `their_top`.
    pub open: Option<FillId>,
    pub failed_at: Millis,
    pub pause: Millis,
}

impl Cross {
    fn is_bettered_by(&self, side: Side, best: Option<u64>) -> bool {
        best.is_some_and(|best| self.told.is_none_or(|told| best < rank(side, told)))
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tops {
    crosses: BTreeMap<MarketId, Cross>,
    questions: BTreeMap<MarketId, TopQuestion>,
    /// Markets whose other group has asked for our best price in this commit, and at which of its heights.
    #[serde(skip)]
    wanted: BTreeMap<MarketId, Height>,
    /// Markets in which this commit has answered a claim or opened a match, so that a top can ride along.
    #[serde(skip)]
    claimed: BTreeSet<MarketId>,
}

impl Tops {
    pub fn cross(&self, market: MarketId) -> Option<&Cross> {
        self.crosses.get(&market)
    }

    pub fn question(&mut self, market: MarketId) -> &mut TopQuestion {
        self.questions.entry(market).or_default()
    }

    pub fn want(&mut self, market: MarketId, height: Height) {
        self.wanted.insert(market, height);
    }

    pub fn note_claim(&mut self, market: MarketId) {
        self.claimed.insert(market);
    }

    pub fn end_commit(&mut self) {
        self.claimed.clear();
    }

    pub fn cross_mut(&mut self, market: MarketId) -> &mut Cross {
        self.crosses.entry(market).or_default()
    }

    /// Whether the other group last said that it has an offer within `limit`.
    pub fn crosses(&self, limit: &Limit) -> bool {
        let top = self.crosses.get(&limit.market).and_then(|cross| cross.their_top);
        top.is_some_and(|top| limit.side.accepts(limit.price, top))
    }

    pub fn take_top(&mut self, market: MarketId, price: Option<Ticks>) {
        let cross = self.cross_mut(market);
        (cross.their_top, cross.open, cross.pause) = (price, None, 0);
    }

    /// M3: a better price goes out at once, since it may cross. A worse one costs at most a claim
    /// that finds nothing, so it waits for the answer to a claim, or for a timer.
    pub fn tell(
        &mut self,
        cx: &mut Context,
        market: MarketId,
        best: Option<u64>,
        out: &mut Output,
    ) {
        let ((side, other), now) = (cx.half(market), cx.now);
        let price = best.map(|best| rank(side, best));
        let rides_along = self.claimed.contains(&market);
        let cross = self.crosses.entry(market).or_default();
        let improved = cross.is_bettered_by(side, best);
        if let Some(height) = self.wanted.remove(&market) {
            (cross.told, cross.tell_by) = (price, None);
            cx.engine.answer_top(other, (market, height), price, out);
        } else if price == cross.told {
            cross.tell_by = None;
        } else if improved || rides_along || cross.tell_by.is_some_and(|time| time <= now) {
            (cross.told, cross.tell_by) = (price, None);
            cx.engine.send_top(other, market, price);
        } else if cross.tell_by.is_none() {
            cross.tell_by = Some(now + LAZY_TOP_MS);
            cx.waits.set_timer(now + LAZY_TOP_MS, Timer::Market(market));
        }
    }

    /// Sends a better price now, so that it goes before what is sent next.
    pub fn tell_first(
        &mut self,
        cx: &mut Context,
        market: MarketId,
        best: Option<u64>,
        out: &mut Output,
    ) {
        let ((side, other), cross) = (cx.half(market), self.cross_mut(market));
        if cross.is_bettered_by(side, best) {
            (cross.told, cross.tell_by) = (best.map(|best| rank(side, best)), None);
            cx.engine.send_top(other, market, cross.told);
        }
        cx.engine.flush_top(other, market, out);
    }

    pub fn back_off(&mut self, cx: &Context, market: MarketId) {
        let now = cx.now;
        let cross = self.cross_mut(market);
        cross.failed_at = now;
        cross.pause = (cross.pause * 2).clamp(FIRST_PAUSE_MS, LONGEST_PAUSE_MS);
    }
}
