//! A cancel-all or a fired switch ends every order that was signed before it, wherever that order
//! is: on its way here, waiting, in a fill or in the book (O8).

use crate::frozen::market::accounts::AccountNo;
use crate::frozen::market::book::offer::Offer;
use crate::frozen::market::orders::admission::Verdict;
use crate::frozen::market::state::{Exchange, Hold, Purge, Timer};
use crate::frozen::market::tables::Mark;
use harbourline_types::{
    Account, Action, ActionId, CloseCause, FillId, Leg, MarketId, Millis, Output, Reason, Record,
    Request, Rule, Stamp,
};

/// How long a stop lets a fill run from its start. A trader who could end any fill at once could
/// keep a book reserved for nothing.
const GRACE_MS: Millis = 250;
/// A switch has nobody to wait for, so it allows no grace. Each time costs the group this much
/// debt, which drains in real time, and past the limit a switch allows the grace too.
const HASTE_MS: Millis = 1_000;
const HASTE_LIMIT_MS: Millis = 30_000;

impl Exchange {
    /// How long after it was signed a request may still be admitted.
    pub fn longest_validity(&self) -> Millis {
        self.genesis.timings.admit_window_ms.saturating_mul(2)
    }

    /// Bars the owner's earlier orders that have yet to be escrowed. `by` is a cancel-all.
    pub fn stop(
        &mut self,
        owner: Account,
        market: Option<MarketId>,
        by: Option<(ActionId, Option<Stamp>)>,
        out: &mut Output,
    ) {
        if out.rules().has(Rule::Stops) {
            out.push(Record::Stopped { owner, market, by: by.map(|(id, _)| id) });
            self.memory.stops.add(self.core.now, owner, market, by.and_then(|(_, stamp)| stamp));
            self.stop_waiting_orders(&owner, market, out);
        }
    }

    /// Refuses an order that was signed before a stop. Its stamp is in the time of the group that
    /// `admitted` it, which for another home's sweep may be ahead of ours. Its age there is not.
    pub fn check_stops(&self, request: &Request, order: &Action, admitted: Millis) -> Verdict {
        let is_in = |market| order.limits().any(|limit| limit.market == market);
        let lead = admitted.saturating_sub(self.core.now);
        match request.stamp.map(|stamp| Stamp { time: stamp.time.saturating_sub(lead), ..stamp }) {
            Some(stamp) if self.memory.stops.bars(&request.owner, &stamp, is_in) => {
                Err(Reason::Stopped)
            }
            _ => Ok(()),
        }
    }

    /// The purges that are to end the order with this receipt, in the markets that `is_in` picks.
    fn purges_of(
        &self,
        (owner, receipt): (AccountNo, Mark),
        is_in: impl Fn(MarketId) -> bool,
    ) -> impl Iterator<Item = &Purge> {
        let purges = self.core.purges.get(&owner).filter(|_| self.core.rules.has(Rule::Stops));
        purges.into_iter().flatten().filter(move |purge| purge.covers(receipt, &is_in))
    }

    /// Whether an offer may still trade. It may be some commits until one that may not is closed.
    pub fn is_live(&self, offer: &Offer) -> bool {
        let mut purges = self.purges_of((offer.owner, offer.receipt), |it| it == offer.market);
        offer.is_live(self.core.now) && purges.next().is_none()
    }

    fn purges_of_taker(&self, order: &ActionId) -> impl Iterator<Item = &Purge> {
        self.core.takers.get(order).into_iter().flat_map(|taker| {
            self.purges_of((taker.owner, taker.receipt), |market| taker.is_in(market))
        })
    }

    pub fn is_stopped(&self, taker: &ActionId) -> bool {
        !self.core.purges.is_empty() && self.purges_of_taker(taker).next().is_some()
    }

    /// The purges that are to end an order which claims in this fill with funds of this group.
    fn purges_of_fill<'a>(
        &'a self,
        fill: FillId,
        hold: &'a Hold,
    ) -> impl Iterator<Item = &'a Purge> {
        let may_rest = fill.home == self.group && hold.open.kind.sweep().is_none();
        let legs = if may_rest { &hold.open.legs[..] } else { &[] };
        let offer = |leg: &Leg| Some(&self.offers[self.slot_of(&leg.claimant.order)?]);
        let of_offer = |it: &'a Offer| self.purges_of((it.owner, it.receipt), |m| m == it.market);
        let of_taker = self.purges_of_taker(&hold.first_leg().claimant.order);
        legs.iter().filter_map(offer).flat_map(of_offer).chain(of_taker)
    }

    /// Gives up the fills in which stopped orders claim, unless this group is already Ready (F4).
    pub fn give_up_stopped_fills(&mut self, out: &mut Output) {
        if self.core.purges.is_empty() {
            return;
        }
        let (now, debt_until) = (self.core.now, self.core.haste_debt.max(self.core.now));
        let stopped = |(fill, hold): (&FillId, &Hold)| {
            let by_switch =
                self.purges_of_fill(*fill, hold).map(|purge| purge.id.is_none()).max()?;
            let due = self.engine.undecided_since(*fill)? + GRACE_MS;
            Some((*fill, due, by_switch))
        };
        for (fill, due, by_switch) in self.core.holds.iter().filter_map(stopped).collect::<Vec<_>>()
        {
            if now < due && by_switch && debt_until < now + HASTE_LIMIT_MS {
                self.core.haste_debt = debt_until + HASTE_MS;
            } else if now < due {
                self.core.timers.insert((due, Timer::Stop));
                continue;
            }
            self.engine.give_up(fill, out);
            self.follow_through(out);
        }
    }

    /// The same for offers that have expired while they claim, with the same grace (O11).
    pub fn give_up_expired_claims(&mut self, out: &mut Output) {
        let has_expired = |leg: &Leg| {
            let offer = self.slot_of(&leg.claimant.order).map(|slot| &self.offers[slot]);
            offer.is_some_and(|offer| offer.activity().closing == Some(CloseCause::Expired))
        };
        let own = self.core.holds.iter().filter(|(fill, hold)| {
            fill.home == self.group && hold.open.legs.iter().any(has_expired)
        });
        let due = own.filter_map(|(fill, _)| Some((*fill, self.engine.undecided_since(*fill)?)));
        let due: Vec<_> = due.filter(|_| out.rules().has(Rule::PromptExpiry)).collect();
        for (fill, since) in due {
            if self.core.now < since + GRACE_MS {
                self.core.timers.insert((since + GRACE_MS, Timer::Stop));
            } else {
                self.engine.give_up(fill, out);
                self.follow_through(out);
            }
        }
    }

    /// Notes which purges must wait for an order that never rests. Each counts those that it finds.
    pub fn note_stopped_takers(&mut self, out: &Output) {
        if self.core.purges.is_empty() || !out.rules().has(Rule::Stops) {
            return;
        }
        self.core.purges.values_mut().flatten().for_each(|purge| purge.takers = 0);
        for taker in self.core.takers.values().filter(|taker| !taker.answered) {
            let purges = self.core.purges.get_mut(&taker.owner).into_iter().flatten();
            for purge in purges.filter(|it| it.covers(taker.receipt, |market| taker.is_in(market)))
            {
                purge.takers += 1;
                purge.closed += u32::from(purge.began.record(self.group).height == out.height());
            }
        }
    }
}
