//! A cancel-all or a fired switch ends every order that was signed before it, wherever that order
//! is: on its way here, waiting, in a fill or in the book (O8).

use crate::accounts::AccountNo;
use crate::book::offer::Offer;
use crate::orders::admission::Verdict;
use crate::state::{Exchange, Hold, Placed, Purge, Serial, Signing, Timer};
use harbourline_types::{
    Account, Action, ActionId, CloseCause, FillId, Leg, Lots, Market, MarketId, Millis, Output,
    Reason, Record, Request, Side, Terms, limits::MAX_FINISHED,
};
use std::collections::BTreeMap;

/// How long a stop lets a fill run from its start. A trader who could end any fill at once could
/// keep a book reserved for nothing.
const GRACE_MS: Millis = 250;
/// A switch has nobody to wait for, so it allows no grace. Each time costs the group this much
/// debt, which drains in real time, and past the limit a switch allows the grace too.
const HASTE_MS: Millis = 1_000;
const HASTE_LIMIT_MS: Millis = 30_000;

impl Exchange {
    /// How long after it was signed a request may still be admitted.
    pub(crate) fn longest_validity(&self) -> Millis {
        self.genesis.timings.admit_window_ms.saturating_mul(2)
    }

    /// What `request` shows of when it was signed. One that could outlast the memory of a stop is refused.
    pub(crate) fn signing(&self, request: &Request, out: &Output) -> Result<Signing, Reason> {
        let stamp = request.stamp.ok_or(Reason::Unstamped)?;
        if request.admit_by.saturating_sub(stamp.time) > self.longest_validity() {
            return Err(Reason::Malformed);
        }
        Ok(Signing::of(request, self.group, out.height()))
    }

    /// Bars the owner's earlier orders that have yet to be escrowed.
    pub(crate) fn stop(&mut self, owner: Account, purge: &Purge, out: &mut Output) {
        let Purge { id: by, market, signed, .. } = *purge;
        out.push(Record::Stopped { owner, market, by });
        self.memory.stops.add((self.core.now, out.height()), owner, market, signed.serial);
        let is_meant = |id: ActionId, request: &Request, action: &Action| {
            let is_later = Serial::of(request.stamp).follows(signed.serial) == Some(true);
            action.limits().any(|limit| market.is_none_or(|market| market == limit.market))
                && (!is_later || purge.earlier.contains(&(&id).into()))
        };
        self.end_waiting(&owner, is_meant, Reason::Stopped, out);
    }

    /// Refuses an order that may have been signed before a stop.
    pub(crate) fn check_stops(&self, owner: &Account, order: &Action, signed: Signing) -> Verdict {
        let is_in = |market| order.limits().any(|limit| limit.market == market);
        if self.memory.stops.bars(owner, signed, is_in) { Err(Reason::Stopped) } else { Ok(()) }
    }

    /// The purges that are to end this order, which is in the markets that `is_in` picks.
    fn purges_of(
        &self,
        (owner, order): (AccountNo, Placed),
        is_in: impl Fn(MarketId) -> bool,
    ) -> impl Iterator<Item = &Purge> {
        let purges = self.core.purges.get(&owner).into_iter().flatten();
        purges.filter(move |purge| purge.covers(order, &is_in))
    }

    /// Lists what stopped orders trade in a fill, for the cancel-alls that wait for it.
    pub(crate) fn note_finished(&mut self, terms: &Terms) {
        if self.core.purges.is_empty() {
            return;
        }
        let mut traded = BTreeMap::<_, Lots>::new();
        for trade in &terms.trades {
            let pays = self.half_if_ours(trade.market).map(|side| side == trade.side);
            let order =
                pays.map(|pays| if pays { trade.claimant.order } else { trade.offer.order });
            order.into_iter().for_each(|order| *traded.entry(order).or_default() += trade.lots);
        }
        for (order, lots) in traded {
            let offer = self.slot_of(&order).map(|slot| &self.offers[slot]);
            let taker = self.core.takers.get(&order).filter(|taker| !taker.answered);
            let (owner, placed) = match (offer, taker) {
                (Some(offer), _) => (offer.owner, offer.placed()),
                (None, Some(taker)) => (taker.owner, taker.placed()),
                (None, None) => continue,
            };
            let is_in = |market| {
                offer.is_some_and(|it| it.market == market)
                    || taker.is_some_and(|it| it.is_in(market))
            };
            for purge in self.core.purges.get_mut(&owner).into_iter().flatten() {
                if purge.id.is_some()
                    && purge.finished.len() < MAX_FINISHED
                    && purge.covers(placed, is_in)
                {
                    purge.finished.entry((terms.fill, order)).or_insert(lots);
                }
            }
        }
    }

    /// The side whose offers this group holds in `market`, if it is one of its two.
    fn half_if_ours(&self, market: MarketId) -> Option<Side> {
        let Market { base, quote, .. } = self.market(market);
        [*base, *quote].contains(&self.group).then(|| self.half(market).0)
    }

    /// Whether an offer may still trade. It may be some commits until one that may not is closed.
    pub(crate) fn is_live(&self, offer: &Offer) -> bool {
        let mut purges = self.purges_of((offer.owner, offer.placed()), |it| it == offer.market);
        offer.is_live(self.core.now) && purges.next().is_none()
    }

    fn purges_of_taker(&self, order: &ActionId) -> impl Iterator<Item = &Purge> {
        self.core.takers.get(order).into_iter().flat_map(|taker| {
            self.purges_of((taker.owner, taker.placed()), |market| taker.is_in(market))
        })
    }

    pub(crate) fn is_stopped(&self, taker: &ActionId) -> bool {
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
        let of_offer = |it: &'a Offer| self.purges_of((it.owner, it.placed()), |m| m == it.market);
        let of_taker = self.purges_of_taker(&hold.first_leg().claimant.order);
        legs.iter().filter_map(offer).flat_map(of_offer).chain(of_taker)
    }

    /// Gives up the fills in which stopped orders claim, unless this group is already Ready (F4).
    pub(crate) fn give_up_stopped_fills(&mut self, out: &mut Output) {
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
    pub(crate) fn give_up_expired_claims(&mut self, out: &mut Output) {
        let has_expired = |leg: &Leg| {
            let offer = self.slot_of(&leg.claimant.order).map(|slot| &self.offers[slot]);
            offer.is_some_and(|offer| offer.activity().closing == Some(CloseCause::Expired))
        };
        let own = self.core.holds.iter().filter(|(fill, hold)| {
            fill.home == self.group && hold.open.legs.iter().any(has_expired)
        });
        let due = own.filter_map(|(fill, _)| Some((*fill, self.engine.undecided_since(*fill)?)));
        let due: Vec<_> = due.collect();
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
    pub(crate) fn note_stopped_takers(&mut self, out: &Output) {
        if self.core.purges.is_empty() {
            return;
        }
        self.core.purges.values_mut().flatten().for_each(|purge| purge.takers = 0);
        for taker in self.core.takers.values().filter(|taker| !taker.answered) {
            let purges = self.core.purges.get_mut(&taker.owner).into_iter().flatten();
            for purge in purges.filter(|it| it.covers(taker.placed(), |market| taker.is_in(market)))
            {
                purge.takers += 1;
                purge.closed += u32::from(purge.began.record(self.group).height == out.height());
            }
        }
    }
}
