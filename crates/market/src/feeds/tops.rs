//! The best prices that the two halves of each market tell each other (M3, S3).

use crate::book::offer::rank;
use crate::bounds::LAZY_TOP_MS;
use crate::claims::hold::Hold;
use crate::context::Context;
use crate::feeds::elders::Elders;
use crate::feeds::unheard::{ANY_PRICE, Unheard};
use crate::waits::Timer;
use harbourline_types::{
    ClaimNews, FillId, Height, LegSigner, Limit, Lots, MarketId, Millis, Outlook, Output, Side,
    Ticks,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The pause after a match that cleared nothing. It doubles with each further one, up to the cap.
const FIRST_PAUSE_MS: Millis = 20;

const LONGEST_PAUSE_MS: Millis = 2_000;

/// No fill has these numbers. Their news is the limit of the place that is kept next (J9), and the best
/// price of the offers that give way (O6).
pub const NEXT_PLACE: u64 = u64::MAX;
pub const GIVING_WAY: u64 = u64::MAX - 1;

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
    their_top: Option<Ticks>,
    unheard: Unheard,
    pub elders: Elders,
    told: Option<Ticks>,
    /// What the next outlook is to say of this group's claims.
    pub news: Vec<(u64, ClaimNews)>,
    /// The claim that was last announced: how far its legs' times are ahead of their receipts, and its weight.
    pub announced: (Vec<u32>, Lots),
    /// The last claim whose signers were announced, by its number (O6).
    pub signers: Option<(u64, Vec<LegSigner>)>,
    pub next_place: Option<Ticks>,
    /// The best price of the other half's offers that give way, and what that half was told of this one's.
    pub their_giving_way: Option<Ticks>,
    pub told_giving_way: Option<Ticks>,
    /// When a worse price than `told` must go out.
    tell_by: Option<Millis>,
    /// The open matches that may have left out offers which cross, and how many the next may have.
    pub open: Vec<FillId>,
    pub width: Width,
    /// The other group's match that had no room for all its trades, until that group says that it has ended.
    pub overfull: Option<u64>,
    pub failed_at: Millis,
    pub pause: Millis,
}

/// How deep a cross has proved to be (M2).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Width {
    #[default]
    Narrow,
    /// The last match used up all the offers that it could have.
    Wide,
    /// So did a wide one. Several go at a time, with so many offers each.
    Deep(usize),
}

/// Ranks a half that has no offer after every price.
const NONE: u64 = u64::MAX;

impl Cross {
    fn their_rank(&self, theirs: Side) -> u64 {
        self.their_top.map_or(NONE, |price| rank(theirs, price))
    }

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
    /// Markets in which this commit has answered a claim, so that a top can ride along.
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

    pub fn answered(&self, market: MarketId) -> Height {
        self.questions.get(&market).map_or(0, |question| question.answered)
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

    /// The same with the rests of its orders that this group has answered, which it has yet to tell.
    pub fn will_cross(&self, limit: &Limit) -> bool {
        let rest = self.cross(limit.market).and_then(|it| it.unheard.best_before(u64::MAX));
        self.crosses(limit) || rest.is_some_and(|it| it <= rank(limit.side.opposite(), limit.price))
    }

    /// Whether an offer within `limit` gives way there. It is in no cross, so only a claim can have it (O6).
    pub fn reaches_giving_way(&self, limit: &Limit) -> bool {
        let best = self.cross(limit.market).and_then(|cross| cross.their_giving_way);
        best.is_some_and(|best| limit.side.accepts(limit.price, best))
    }

    /// The best rank that [`Tops::will_cross`] or [`Tops::reaches_giving_way`] knows of.
    pub fn best_known(&self, cx: &Context, market: MarketId) -> Option<u64> {
        let (cross, theirs) = (self.cross(market)?, cx.half(market).0.opposite());
        let told = [cross.their_top, cross.their_giving_way].into_iter().flatten();
        told.map(|price| rank(theirs, price)).chain(cross.unheard.best_before(u64::MAX)).min()
    }

    /// The rank of the other half's best price, by its last word.
    pub fn their_rank(&self, cx: &Context, market: MarketId) -> u64 {
        self.cross(market).map_or(NONE, |it| it.their_rank(cx.half(market).0.opposite()))
    }

    /// The best price that the other half's offers from before the claim of `hold` can have now.
    pub fn best_before(&self, cx: &Context, market: MarketId, hold: &Hold) -> Option<Ticks> {
        let (cross, theirs) = (self.cross(market)?, cx.half(market).0.opposite());
        // A further fill has only the elders of its first (C11).
        let turn = if hold.goes_on { hold.came.number } else { hold.came.arrival };
        let told = cross.their_rank(theirs).max(cross.elders.of(turn));
        let rest = cross.unheard.best_before(hold.came.number);
        let unknown = cross.unheard.has_any_price().then_some(ANY_PRICE);
        let best = rest.into_iter().chain(unknown).fold(told, u64::min);
        (best != NONE).then(|| rank(theirs, best))
    }

    pub fn unheard(&mut self, market: MarketId) -> &mut Unheard {
        &mut self.cross_mut(market).unheard
    }

    pub fn take_top(&mut self, market: MarketId, price: Option<Ticks>) {
        let cross = self.cross_mut(market);
        if std::mem::replace(&mut cross.their_top, price) != price {
            cross.pause = 0;
        }
    }

    pub fn add_news(&mut self, market: MarketId, fill: u64, news: ClaimNews) {
        self.cross_mut(market).news.push((fill, news));
    }

    /// Asks for the other half's best price, once in a commit.
    pub fn ask(&mut self, cx: &mut Context, market: MarketId, out: &mut Output) {
        if std::mem::replace(&mut self.question(market).asked, out.height()) < out.height() {
            cx.engine.ask_top(cx.half(market).1, market, out);
        }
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

    /// Sends this half's `best` price and its news now, unless the other group has had both.
    pub fn tell_outlook(
        &mut self,
        cx: &mut Context,
        market: MarketId,
        best: Option<u64>,
        out: &mut Output,
    ) {
        let ((side, other), cross) = (cx.half(market), self.cross_mut(market));
        let price = best.map(|best| rank(side, best));
        if !cross.news.is_empty() || price != cross.told || cx.engine.holds_top(other, market) {
            (cross.told, cross.tell_by) = (price, None);
            let news = std::mem::take(&mut cross.news);
            cx.engine.send_outlook(other, Outlook { market, price, news }, out);
        }
    }

    pub fn back_off(&mut self, cx: &Context, market: MarketId) {
        let now = cx.now;
        let cross = self.cross_mut(market);
        cross.failed_at = now;
        cross.pause = (cross.pause * 2).clamp(FIRST_PAUSE_MS, LONGEST_PAUSE_MS);
    }
}
