//! A new book claim waits while the offers that it would take are due to older ones (M3).

use crate::book::offer::rank;
use crate::claims::Desk;
use harbourline_types::{FillId, FillKind, Leg, Limit, MarketId, Millis, Output};
use std::collections::BTreeSet;

/// A claim's wait for a match.
pub struct Yield {
    market: MarketId,
    /// Whether the stream that the match needs is behind.
    is_held_up: bool,
}

impl Desk<'_> {
    /// `None` unless the claim would take a free offer that crosses the other group's best price,
    /// and may still wait for a match to clear that.
    pub fn must_yield(&self, fill: FillId) -> Option<Yield> {
        let hold = self.claims.holds.get(&fill)?;
        let is_new = hold.open.kind != FillKind::Match && hold.wait_until.is_none();
        let leg = self.cx.made_here(&hold.open).find(|leg| is_new && self.would_pass(leg))?;
        let (market, engine) = (leg.limit.market, &self.cx.engine);
        let since = engine.undecided_since(fill).filter(|_| hold.owes_grant)?;
        let long = self.cx.genesis.timings.claim_wait_ms;
        // The claim has brought an acknowledgement of all that its group had heard. A shorter lag
        // is normal for a busy stream, which any trader can make.
        let is_held_up = engine.is_held_up(fill)
            || !engine.has_acked_up_to(self.cx.half(market).1, since.saturating_sub(long));
        let wait = if is_held_up { long } else { self.patience(market) };
        (self.cx.now < since.saturating_add(wait)).then_some(Yield { market, is_held_up })
    }

    fn would_pass(&self, leg: &Leg) -> bool {
        let (market, side) = (leg.limit.market, leg.limit.side.opposite());
        let is_due = |price| {
            leg.limit.side.accepts(leg.limit.price, price)
                && self.tops.crosses(&Limit { market, side, price, lots: 0 })
        };
        leg.offers.is_empty() && self.best_live(market).is_some_and(|it| is_due(rank(side, it)))
    }

    /// Any trader can make a cross that takes long to clear. So unless a stream is behind, a claim
    /// waits for one only while no cancel that was sent on seeing it can run (J7).
    fn patience(&self, market: MarketId) -> Millis {
        match self.cx.genesis.cancel_delay(market) {
            0 => self.cx.genesis.timings.claim_wait_ms / 4,
            delay => delay / 2,
        }
    }

    /// The market in which a claim now waits for a match, if it does.
    pub(super) fn yield_to_cross(&mut self, fill: FillId, out: &mut Output) -> Option<MarketId> {
        let Yield { market, is_held_up } = self.must_yield(fill)?;
        if is_held_up {
            self.cx.engine.hold_up(fill, out);
        }
        Some(market)
    }

    /// The book claims of this group that were opened behind one of its offers' which is now out of
    /// time. A stream that came back would have them take what that offer has lost.
    pub fn behind_late_claims(&self) -> Vec<FillId> {
        let (cx, mut late, mut behind) = (&self.cx, BTreeSet::new(), Vec::new());
        let first = FillId { home: cx.group, sequence: 0 };
        let own = self.claims.holds.range(first..).take_while(|(fill, _)| fill.home == cx.group);
        for (fill, hold) in own {
            let Some(since) = cx.engine.undecided_since(*fill) else { continue };
            let timings = &cx.genesis.timings;
            let deadline = since + timings.fill_deadline_ms;
            let wait = if cx.engine.has_waited(*fill) { timings.longest_wait_ms() } else { 0 };
            let is_of_offers = hold.open.kind.sweep().is_none() && !hold.reserved.is_empty();
            let follows = |leg: &Leg| leg.offers.is_empty() && late.contains(&leg.limit.market);
            if hold.open.legs.iter().any(follows) {
                behind.push(*fill);
            } else if is_of_offers && deadline.saturating_add(wait) <= cx.now {
                late.insert(hold.first_leg().limit.market);
            } else if late.is_empty() && cx.now < deadline {
                break;
            }
        }
        behind
    }
}
