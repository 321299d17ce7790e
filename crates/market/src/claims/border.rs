//! Keeps the offers of a busy market from coming to rest across each other (M9).
//!
//! A *border* parts the prices at which each half rests its orders unasked. A gtc beyond it claims first.
//! Its rest then moves the border: in the other group as that answers, and in its own with the answer.
//! No rule of priority depends on this. It only saves the waits that a cross would cost (M6).

use crate::book::offer::{Slot, rank};
use crate::claims::line::{Line, Wait};
use crate::claims::yielding::OwnClaim;
use crate::claims::{Claims, Desk};
use crate::context::Context;
use crate::tables::Mark;
use harbourline_types::limits::MAX_TRADES;
use harbourline_types::{FillId, FillKind, Height, Limit, Lots, MarketId, Output, Trade};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A gtc that has missed others this often has the greatest weight, and rests whatever it misses.
pub const MAX_MISSES: u8 = 4;
/// With this many of its group's claims open in the market, no order asks. Takers keep the rest of the window (F6).
const MAX_CLAIMS: u32 = 4096;
/// Past this many batches, the oldest rests that a gtc may have missed are forgotten.
const MAX_BATCHES: usize = 1024;

/// The rests of the other half's gtcs that were answered between two claims of this group's.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Answered {
    at: Mark,
    last_opened: u64,
    /// The greatest weight up to each rank. Both ascend.
    weights: BTreeMap<u64, Lots>,
    /// The ranks and fills of those that may yet prove to claim again.
    unbeaten: BTreeSet<(u64, u64)>,
}

impl Answered {
    fn weight_up_to(&self, rank: u64) -> Option<Lots> {
        self.weights.range(..=rank).next_back().map(|(_, weight)| *weight)
    }

    fn add(&mut self, fill: u64, rank: u64, weight: Lots) {
        self.unbeaten.extend((weight < Lots::MAX).then_some((rank, fill)));
        if self.weight_up_to(rank) < Some(weight) {
            while let Some((&next, _)) =
                self.weights.range(rank..).next().filter(|it| *it.1 <= weight)
            {
                self.weights.remove(&next);
            }
            self.weights.insert(rank, weight);
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Border {
    /// An order that would cross this rank of the other half is beyond the border.
    theirs: u64,
    last_order_at: Height,
    /// The gtcs of this half whose claims have failed, and that so rest, since the book was last uncrossed.
    unserved: usize,
    /// Oldest first, from when this group's oldest open claim was sent.
    answered: VecDeque<Answered>,
}

/// The worst rank in the other half that `limit` crosses.
pub(super) fn reach(limit: &Limit) -> u64 {
    rank(limit.side.opposite(), limit.price)
}

impl Claims {
    fn unserved(&self, market: MarketId) -> usize {
        self.borders.get(&market).map_or(0, |it| it.unserved)
    }

    /// Whether more gtcs have come to rest across the book than one match can clear, or soon may.
    /// Matches go one at a time, so new gtcs could deepen such a cross faster than it clears (C10).
    pub fn is_jammed(&self, cx: &Context, market: MarketId) -> bool {
        let is_stuck = |line: &Line| {
            matches!(line.wait, Wait::Cross | Wait::Match)
                && line.turns.len() > MAX_TRADES
                && line.turns[0].since + cx.genesis.timings.claim_wait_ms < cx.now
        };
        self.unserved(market) > MAX_TRADES || self.lines.get(market).is_some_and(is_stuck)
    }
}

impl Desk<'_> {
    fn border(&mut self, market: MarketId) -> &mut Border {
        self.claims.borders.entry(market).or_default()
    }

    /// Notes a new order, and says whether it must ask the other half before it rests. Where it is the
    /// only one under way, a cross is unlikely and would hold up few.
    pub fn must_ask(&mut self, limit: &Limit, out: &Output) -> bool {
        let claims = self.claims.wanted(limit.market).claims;
        let is_busy = self.claims.has_any_waiting(limit.market)
            || self.claims.first_place(limit.market).is_some();
        let is_wanted = self.claims.is_wanted(limit);
        let border = self.border(limit.market);
        let is_first = std::mem::replace(&mut border.last_order_at, out.height()) < out.height();
        (is_wanted || border.theirs <= reach(limit) && (is_busy || !is_first))
            && claims < MAX_CLAIMS
    }

    pub fn note_unserved(&mut self, market: MarketId) {
        self.border(market).unserved += 1;
    }

    pub fn forget_unserved_if_clear(&mut self, market: MarketId) {
        if self.claims.unserved(market) > 0 && !self.is_crossed(market) {
            self.border(market).unserved = 0;
        }
    }

    /// The other half has an offer of this `rank`.
    pub(super) fn cede(&mut self, market: MarketId, rank: u64) {
        let theirs = &mut self.border(market).theirs;
        *theirs = rank.min(*theirs);
    }

    /// An order of this half has come to rest.
    pub fn advance(&mut self, limit: &Limit) {
        let theirs = &mut self.border(limit.market).theirs;
        *theirs = reach(limit).saturating_add(1).max(*theirs);
    }

    /// This group has served a claim. If that leaves a gtc with a rest, the border makes way for it.
    pub(super) fn note_answer(&mut self, fill: FillId, trades: &[Trade], out: &Output) {
        let hold = &self.claims.holds[&fill];
        let is_short =
            || trades.iter().map(|it| it.lots).sum::<Lots>() < hold.first_leg().limit.lots;
        if !(hold.is_of_offers && hold.open.kind == FillKind::Partial && is_short()) {
            return;
        }
        let (Limit { market, side, price, .. }, weight) = (hold.first_leg().limit, hold.weight);
        let (at, rank) = (Mark::next(out), rank(side, price));
        let oldest = self.claims.own_in(market).find(|it| it.0.home == self.cx.group);
        let oldest = oldest.map_or(at, |(_, own)| own.since);
        self.cede(market, rank);
        let last_opened = self.cx.engine.last_opened();
        let answered = &mut self.border(market).answered;
        while answered.front().is_some_and(|it| it.at < oldest || answered.len() >= MAX_BATCHES) {
            answered.pop_front();
        }
        let (weights, unbeaten) = Default::default();
        let batch = answered.pop_back_if(|it| it.last_opened == last_opened);
        let mut batch = batch.unwrap_or(Answered { at, last_opened, weights, unbeaten });
        batch.add(fill.sequence, rank, weight);
        answered.push_back(batch);
    }

    /// A gtc whose fill is aborted rests, whatever it has missed.
    pub(super) fn forget_answer(&mut self, market: MarketId, fill: FillId) {
        let Limit { side, price, .. } = self.claims.holds[&fill].first_leg().limit;
        let own = (rank(side, price), fill.sequence);
        _ = self.border(market).answered.iter_mut().any(|it| it.unbeaten.remove(&own));
    }

    /// Whether the rest of a gtc may join the book, now that its claim `own` has been answered. Two gtcs
    /// that cross have *missed* each other if each was on its way when the other was served. Both groups
    /// know that. The one with more weight rests, and the other claims again.
    pub fn may_rest(&mut self, slot: Slot, own: &OwnClaim) -> bool {
        if self.offers[slot].unreserved() == 0 || !self.is_live(&self.offers[slot]) {
            return true;
        }
        let (market, is_home) = (own.limit.market, self.is_home(own.limit.market));
        let (answered, reach) =
            (&mut self.claims.borders.entry(market).or_default().answered, reach(&own.limit));
        let missed = answered.partition_point(|it| it.at < own.since)..;
        let mut weights = answered.range(missed.clone()).filter_map(|it| it.weight_up_to(reach));
        let outweighs = |weight| (weight, !is_home) < (own.bearing.weight, is_home);
        let rests = own.bearing.weight == Lots::MAX || weights.all(outweighs);
        for batch in answered.range_mut(missed).take_while(|_| rests) {
            while let Some(&(_, fill)) = batch.unbeaten.first().filter(|it| it.0 <= reach) {
                batch.unbeaten.pop_first();
                self.tops.unheard(market).take(fill);
            }
        }
        rests
    }
}
