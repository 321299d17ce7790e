//! A sweep of both sides of a market can tie offers in the other half while it stands in this one's line.
//! If that line waits for a claim which waits for the tie, the three form a ring (C7, M6, M7).

use crate::claims::Desk;
use crate::claims::line::Wait;
use crate::claims::yielding::OwnClaim;
use harbourline_types::{ClaimNews, FillId, MarketId};

impl Desk<'_> {
    /// Tells the other group that its claim has begun to wait for ties.
    pub(super) fn tell_behind_ties(&mut self, market: MarketId, fill: FillId) {
        if fill.home == self.cx.half(market).1 {
            self.tops.add_news(market, fill.sequence, ClaimNews::BehindTies);
            self.offers.touch(market);
        }
    }

    pub(super) fn note_behind_ties(&mut self, market: MarketId, sequence: u64) {
        let fill = FillId { home: self.cx.group, sequence };
        if self.claims.own(market, fill).is_some() {
            self.claims.behind_ties.insert((market, fill));
        }
    }

    /// This group's claims that wait for ties in the other half, and so hold up the line here.
    fn held_up_by_ties(&self, market: MarketId) -> Vec<(FillId, OwnClaim)> {
        let Some(wait) = self.claims.lines.get(market).map(|line| line.wait) else { return vec![] };
        let holds_up = |(fill, own): &(FillId, OwnClaim)| match wait {
            Wait::Arrival => own.bearing.wait == Some(wait),
            // A replacement may wait for its old offer's claim.
            Wait::Replacement => {
                own.bearing.wait == Some(wait) || self.claims.holds[fill].awaited.is_some()
            }
            // A match leaves out the offers that are later than a waiter (M2).
            Wait::Cross => {
                self.on_offer(market).next().is_some_and(|it| own.since <= self.offers[it].receipt)
            }
            _ => false,
        };
        let all = self.claims.behind_ties.range((market, FillId::FIRST)..);
        let all = all.take_while(|at| at.0 == market).map(|at| (at.1, self.claims.own[at]));
        all.filter(holds_up).collect()
    }

    /// Stops waiting for each gtc that came after a sweep in its ring. Gives the sweeps of any other
    /// ring, which must die (C5).
    pub fn open_rings_of_ties(&mut self, market: MarketId) -> Vec<FillId> {
        let mut waiters = self.held_up_by_ties(market);
        if waiters.is_empty() {
            return Vec::new();
        }
        let sent = |fill| Some((fill, self.claims.own(market, fill)?.since));
        let mut sweeps = Vec::from_iter(self.claims.lines.claims(market).filter_map(sent));
        sweeps.retain(|(fill, _)| self.claims.holds[fill].owes_grant);
        let Some(first) = sweeps.iter().map(|it| it.1).min() else { return Vec::new() };
        let is_later =
            |own: &OwnClaim| own.bearing.wait == Some(Wait::Arrival) && first < own.admitted;
        for (fill, _) in waiters.extract_if(.., |it| is_later(&it.1)) {
            self.claims.barriers.remove(&(market, fill));
            self.claims.lines.stir(market);
        }
        let last = waiters.iter().map(|(_, own)| own.since).max();
        sweeps.into_iter().filter(|(_, since)| Some(*since) < last).map(|it| it.0).collect()
    }
}
