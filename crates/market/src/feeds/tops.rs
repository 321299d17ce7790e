//! The best prices that the two halves of each market tell each other (M3, S3).

use crate::book::offer::rank;
use crate::bounds::LAZY_TOP_MS;
use crate::claims::hold::Came;
use crate::context::Context;
use crate::feeds::ladder::{self, Rungs};
use crate::feeds::unheard::{ANY_PRICE, Back, Unheard};
use crate::waits::Timer;
use harbourline_types::limits::MAX_RUNGS;
use harbourline_types::{
    ActionId, FillId, Height, Ladder, Limit, Lots, MarketId, Millis, Output, Side, Ticks,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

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
    their_top: Option<Ticks>,
    their_ladder: Rungs,
    /// The offer of theirs that it last said was about to claim, and whether that has yet to come.
    arriving: Option<ActionId>,
    is_due: bool,
    /// While claims wait: each earlier price that is worse than all since, as a rank, with the
    /// number of the word that replaced it.
    worst: VecDeque<(u64, u64)>,
    unheard: Unheard,
    told: Option<Ticks>,
    told_ladder: Rungs,
    /// When a worse price than `told` must go out.
    tell_by: Option<Millis>,
    /// The open match that may have left out offers which cross. No other opens until it has ended.
    pub open: Option<FillId>,
    /// Whether the last match had all the offers that it could, and so may have left others.
    pub is_wide: bool,
    pub failed_at: Millis,
    pub pause: Millis,
}

/// Ranks a half that has no offer after every price.
const NONE: u64 = u64::MAX;

impl Cross {
    fn their_rank(&self, theirs: Side) -> u64 {
        self.their_top.map_or(NONE, |price| rank(theirs, price))
    }

    /// The claim that was due has ended before the ledger saw it, so its offers come back.
    fn note_lapse(&mut self) {
        if std::mem::take(&mut self.is_due) {
            self.unheard.give_back(Back { rank: ANY_PRICE, after: 0 }, false);
        }
    }

    /// Offers as good as `back` have come back there. They are older than the claims that wait.
    fn count_back(&mut self, theirs: Side, back: Option<u64>) {
        let least = back.map_or(NONE, |back| back.max(self.their_rank(theirs)));
        self.worst.iter_mut().for_each(|(_, rank)| *rank = least.min(*rank));
    }

    fn is_bettered_by(&self, side: Side, best: Option<u64>) -> bool {
        best.is_some_and(|best| self.told.is_none_or(|told| best < rank(side, told)))
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tops {
    crosses: BTreeMap<MarketId, Cross>,
    questions: BTreeMap<MarketId, TopQuestion>,
    /// How many best prices this group has been told, in all markets.
    heard: u64,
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
        let rest =
            self.cross(limit.market).and_then(|it| it.unheard.best_from(ANY_PRICE + 1, u64::MAX));
        let accepts = |rest| limit.side.accepts(limit.price, rank(limit.side.opposite(), rest));
        self.crosses(limit) || rest.is_some_and(accepts)
    }

    /// Numbers the moment between two of the other groups' words.
    pub fn heard(&self) -> u64 {
        self.heard
    }

    /// The best price that the other half's offers from before a claim `came` can have now. Those
    /// only leave, so it is the worst that it has told since, unless some have come back.
    pub fn best_before(&self, cx: &Context, market: MarketId, came: &Came) -> Option<Ticks> {
        let (cross, theirs) = (self.cross(market)?, cx.half(market).0.opposite());
        let worst = cross.worst.get(cross.worst.partition_point(|(until, _)| *until <= came.tops));
        let told = worst.map_or(cross.their_rank(theirs), |(_, rank)| *rank);
        let best = told.min(cross.unheard.best_from(ANY_PRICE, came.number).unwrap_or(NONE));
        (best != NONE).then(|| rank(theirs, best))
    }

    pub fn their_ladder(&self, market: MarketId) -> &[(Ticks, Lots)] {
        self.cross(market).map_or(&[], |cross| &cross.their_ladder)
    }

    pub fn unheard(&mut self, market: MarketId) -> &mut Unheard {
        &mut self.cross_mut(market).unheard
    }

    /// Takes the other group's word. No claim that came before the word `waited_from` still waits.
    pub fn take_top(
        &mut self,
        cx: &Context,
        market: MarketId,
        price: Option<Ticks>,
        waited_from: Option<u64>,
    ) {
        self.heard += 1;
        let (heard, theirs) = (self.heard, cx.half(market).0.opposite());
        let cross = self.cross_mut(market);
        cross.worst.push_back((heard, cross.their_rank(theirs)));
        if std::mem::replace(&mut cross.their_top, price) != price {
            cross.pause = 0;
        }
        let (now, from) = (cross.their_rank(theirs), waited_from.unwrap_or(heard));
        cross.worst.truncate(cross.worst.partition_point(|(_, rank)| *rank > now));
        cross.worst.drain(..cross.worst.partition_point(|(until, _)| *until <= from));
        cross.unheard.hear();
    }

    pub fn take_ladder(&mut self, Ladder { market, mut rungs, arriving }: Ladder) {
        rungs.truncate(MAX_RUNGS);
        let cross = self.cross_mut(market);
        cross.note_lapse();
        (cross.their_ladder, cross.arriving, cross.is_due) = (rungs, arriving, arriving.is_some());
    }

    /// Notes that the claim of `order` has come, and says whether it was announced as an offer's.
    pub fn take_claim(&mut self, market: MarketId, order: ActionId) -> bool {
        let cross = self.cross_mut(market);
        let is_announced = cross.arriving == Some(order);
        cross.is_due &= !is_announced;
        cross.note_lapse();
        is_announced
    }

    /// Asks for the other half's best price, once in a commit.
    pub fn ask(&mut self, cx: &mut Context, market: MarketId, out: &mut Output) {
        if std::mem::replace(&mut self.question(market).asked, out.height()) < out.height() {
            cx.engine.ask_top(cx.half(market).1, market, out);
        }
    }

    pub fn take_answer(&mut self, cx: &Context, market: MarketId, height: Height) {
        self.question(market).answered = height;
        let cross = self.cross_mut(market);
        let back = cross.unheard.take_answer(height);
        cross.count_back(cx.half(market).0.opposite(), back);
    }

    /// Says whether this commit has ended a fill about whose offers the other group must be asked.
    pub fn close_ends(&mut self, cx: &Context, market: MarketId, height: Height) -> bool {
        let Some(cross) = self.crosses.get_mut(&market) else { return false };
        cross.note_lapse();
        let (back, must_ask) = cross.unheard.close_ends(height);
        cross.count_back(cx.half(market).0.opposite(), back);
        must_ask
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

    /// Sends this half's `rungs` now, unless what it last told will do for the claim that follows.
    pub fn tell_ladder(
        &mut self,
        cx: &mut Context,
        (market, arriving): (MarketId, Option<ActionId>),
        mut rungs: Rungs,
        out: &mut Output,
    ) {
        let ((side, other), cross) = (cx.half(market), self.cross_mut(market));
        let price = rungs.first().map(|(price, _)| *price);
        let is_told = price == cross.told && !cx.engine.holds_top(other, market);
        if arriving.is_some() || !is_told || !ladder::still_holds(side, &cross.told_ladder, &rungs)
        {
            ladder::understate(&mut rungs);
            (cross.told, cross.tell_by, cross.told_ladder) = (price, None, rungs.clone());
            cx.engine.send_ladder(other, Ladder { market, rungs, arriving }, out);
        }
    }

    pub fn back_off(&mut self, cx: &Context, market: MarketId) {
        let now = cx.now;
        let cross = self.cross_mut(market);
        cross.failed_at = now;
        cross.pause = (cross.pause * 2).clamp(FIRST_PAUSE_MS, LONGEST_PAUSE_MS);
    }
}
