//! A cancel-all or a fired switch ends every order that was signed before it (O8).

use super::rule::{Has, Rule};
use super::{Replay, orders::Order};
use crate::{
    Map, Set,
    violation::{Check, fault, require},
};
use harbourline_types::limits::MAX_FINISHED;
use harbourline_types::{
    Account, Action, ActionId, FillId, Finished, Form, KeyMark, MarketId, Millis, PublicKey,
    RecordRef, Rules, Serial, Stamp,
};

/// After so many later stops of its market, a ledger may know only a stop's height and not its session.
const SESSIONS: usize = 4;

/// Whether `order` has a lower sequence number than `stop`. The two highest numbers count as one.
fn precedes(order: Stamp, stop: Stamp) -> bool {
    order.sequence.saturating_add(1) < stop.sequence.saturating_add(1)
}

/// When an order was signed.
#[derive(Clone, Copy)]
pub(super) struct Origin {
    pub id: ActionId,
    pub stamp: Option<Stamp>,
    /// Where it was escrowed; zero under rules that kept no order's session.
    pub height: u64,
}

struct Stop {
    market: Option<MarketId>,
    time: Millis,
    /// The cancel-all, until it is acknowledged.
    awaited: Option<ActionId>,
    acknowledged: bool,
    stamp: Option<Stamp>,
    /// The granted key that signed it, under rules by which its number bars nothing once that is revoked.
    delegate: Option<PublicKey>,
    /// Its key, under rules by which the numbers of other granted keys spare nothing.
    signer: Option<KeyMark>,
    /// The number of the last order that was escrowed before it.
    through: u64,
    at: RecordRef,
    /// The height that it cites, under rules by which it spares later orders that came first.
    seen: Option<u64>,
    earlier: Box<[ActionId]>,
    /// The later stops of its market that other sessions, or the switch, have made.
    successors: usize,
    /// The fills that it found under way, if its record has them all.
    listed: Option<Vec<FillId>>,
    /// What its orders have traded since, which its end must list (D13).
    traded: Set<(FillId, ActionId)>,
    /// The markets whose books have been given it, or a later one (D13).
    entered: Vec<MarketId>,
}

impl Stop {
    fn covers(&self, order: &Order) -> bool {
        order.number <= self.through && self.is_for(order) && !self.spares(order)
    }

    /// Whether its own session signed the order later.
    fn spares(&self, &Order { origin: order, signer, .. }: &Order) -> bool {
        let both = self.stamp.zip(order.stamp).filter(|(own, its)| own.session == its.session);
        both.zip(self.seen).is_some_and(|((own, its), seen)| {
            self.signer.is_none_or(|it| [it, KeyMark::OWNER].contains(&signer))
                && !precedes(its, own)
                && order.height > seen
                && !self.earlier.contains(&order.id)
        })
    }

    fn is_for(&self, order: &Order) -> bool {
        self.market.is_none_or(|market| order.parts.iter().any(|part| part.limit.market == market))
    }
}

#[derive(Default)]
pub(super) struct Stops(Map<Account, Vec<Stop>>);

impl Stops {
    fn of(&self, order: &Order) -> impl Iterator<Item = &Stop> {
        self.0.get(&order.owner).into_iter().flatten()
    }

    /// Whether the order was open at a stop, and so may take on no other fill.
    pub fn cover(&self, order: &Order) -> bool {
        self.of(order).any(|stop| stop.covers(order))
    }

    /// The time of the first such stop.
    pub fn covered_since(&self, order: &Order) -> Option<Millis> {
        self.of(order).filter(|stop| stop.covers(order)).map(|stop| stop.time).min()
    }

    /// Whether a cancel-all has told the order's owner that it is over.
    pub fn have_ended(&self, order: &Order) -> bool {
        self.of(order).any(|stop| stop.acknowledged && stop.covers(order))
    }

    /// Whether the order was open at a stop, but its session signed it after each that it met.
    pub fn spare(&self, order: &Order) -> bool {
        let mut met = self.of(order).filter(|it| order.number <= it.through && it.is_for(order));
        met.next().is_some() && !self.cover(order)
    }

    /// Whether a stop of `owner` in `market` has this serial, which says what its book spares.
    pub fn has(&self, owner: &Account, market: MarketId, serial: Serial) -> bool {
        let is_it = |stop: &Stop| {
            stop.market.is_none_or(|only| only == market) && Serial::of(stop.stamp) == serial
        };
        self.0.get(owner).is_some_and(|stops| stops.iter().any(is_it))
    }

    /// Notes that a stop of `owner` has been given to a book, and says whether it has one there.
    pub fn enter(&mut self, owner: &Account, market: MarketId) -> bool {
        let all = self.0.get_mut(owner).into_iter().flatten();
        let own = Vec::from_iter(all.filter(|stop| stop.market.is_none_or(|only| only == market)));
        let has_any = !own.is_empty();
        let is_new = |stop: &&mut Stop| !stop.entered.contains(&market);
        own.into_iter().filter(is_new).for_each(|stop| stop.entered.push(market));
        has_any
    }

    /// For each stop of `order` from `before` that its book has not been given, the count of orders before it.
    pub fn unentered(
        &self,
        order: &Order,
        market: MarketId,
        before: RecordRef,
    ) -> impl Iterator<Item = u64> {
        let is_missing = move |stop: &&Stop| {
            stop.at < before && stop.covers(order) && !stop.entered.contains(&market)
        };
        self.of(order).filter(is_missing).map(|stop| stop.through)
    }

    /// A switch that fired at this height has told its owner that its orders are over.
    pub fn finish_switch(
        &mut self,
        owner: &Account,
        (height, market): (u64, Option<MarketId>),
        listed: &[Finished],
    ) -> Check {
        let is_it =
            |stop: &Stop| stop.stamp.is_none() && (stop.at.height, stop.market) == (height, market);
        self.finish(owner, is_it, listed)
    }

    /// Gives the owner's last stop its list of fills.
    pub fn list(&mut self, owner: &Account, fills: Vec<FillId>) {
        if let Some(stop) = self.0.get_mut(owner).and_then(|all| all.last_mut()) {
            stop.listed = Some(fills);
        }
    }

    /// Whether a stop has ended the order, and did not list `fill`. With `held_at`, only later stops count.
    pub fn leave_out(&self, order: &Order, fill: FillId, held_at: Option<RecordRef>) -> bool {
        let lacks = |stop: &Stop| stop.listed.as_ref().is_some_and(|all| !all.contains(&fill));
        self.of(order).any(|stop| stop.covers(order) && lacks(stop) && held_at < Some(stop.at))
    }

    /// Notes that an order trades in `fill`, for the stops that have yet to end.
    pub fn note_trade(&mut self, order: &Order, fill: FillId) {
        let own = self.0.get_mut(&order.owner).into_iter().flatten();
        own.filter(|stop| stop.covers(order))
            .for_each(|stop| _ = stop.traded.insert((fill, order.origin.id)));
    }

    pub fn acknowledge(&mut self, owner: &Account, id: ActionId, listed: &[Finished]) -> Check {
        self.finish(owner, |stop| stop.awaited == Some(id), listed)
    }

    fn finish(
        &mut self,
        owner: &Account,
        is_it: impl Fn(&Stop) -> bool,
        listed: &[Finished],
    ) -> Check {
        let Some(stops) = self.0.get_mut(owner) else { return Ok(()) };
        let Some(at) = stops.iter().position(is_it) else { return Ok(()) };
        let mut traded = std::mem::take(&mut stops[at].traded);
        listed.iter().for_each(|it| _ = traded.remove(&(it.fill, it.order)));
        if let Some((fill, order)) = traded.iter().min().filter(|_| listed.len() < MAX_FINISHED) {
            return Err(fault!(
                CancelIsFinal,
                "{order} traded after a stop whose end does not list {fill}"
            ));
        }
        (stops[at].awaited, stops[at].acknowledged) = (None, true);
        // It says more than the earlier ones like it, except of its own session's orders, which a
        // switch may still be closing.
        let (market, time) = (stops[at].market, stops[at].time);
        stops.retain(|stop| !stop.acknowledged || stop.market != market || stop.time >= time);
        Ok(())
    }
}

impl Replay {
    /// Whether an arriving order, which cites the height `seen`, may have been signed before a stop.
    pub(super) fn is_barred(&self, order: &Order, (form, seen): (Form, u64)) -> bool {
        // The home of a sweep may have admitted it under older rules.
        let is_admitted_here = order.origin.id.group == self.group;
        let Some(signed) = order.origin.stamp else {
            return is_admitted_here && self.rules.has(Rule::CitedHeights);
        };
        // After this time a stop may be forgotten. The fifth form must then cite something later.
        let validity = self.genesis.timings.admit_window_ms.saturating_mul(2);
        let is_kept = |stop: &Stop| self.time < stop.time.saturating_add(validity);
        let earlier = self.stops.of(order).filter(|stop| stop.through < order.number);
        earlier.filter(|stop| stop.is_for(order)).any(|stop| match stop.stamp {
            Some(own) if own.session == signed.session => {
                let is_known = stop.successors < SESSIONS
                    || self.rules.has(Rule::CitedHeights) && seen < stop.at.height;
                let is_revoked = |key| self.actions.keys.rights(order.owner, key).is_none();
                let is_void = seen >= stop.at.height && stop.delegate.is_some_and(is_revoked);
                is_kept(stop) && is_known && precedes(signed, own) && !is_void
            }
            _ if !self.rules.has(Rule::CitedHeights) => signed.time < stop.time,
            _ => (is_kept(stop) || form == Form::Fifth) && seen < stop.at.height,
        })
    }

    pub(super) fn stopped(
        &mut self,
        owner: Account,
        market: Option<MarketId>,
        by: Option<ActionId>,
    ) -> Check {
        let has_fired = by.is_none()
            && match market {
                None => self.switch_fired(&owner),
                Some(market) => self.switch_stopped(&owner, market),
            };
        let signed = by.and_then(|id| self.actions.pending(&id, &owner));
        let asked = has_fired || signed.is_some_and(|it| it.action == Action::CancelAll { market });
        require!(asked, StaysFillable, "{owner}'s orders are stopped without cause");
        let (time, stamp, through) =
            (self.time, signed.and_then(|it| it.stamp), self.orders.arrivals);
        let height = self.at.height;
        let seen = signed.map(|it| if it.seen < height { it.seen } else { 0 });
        let seen = seen.filter(|_| self.rules.has(Rule::CitedHeights));
        let earlier = signed.map(|it| it.earlier.clone()).unwrap_or_default();
        let delegate = signed.and_then(|it| it.delegate).filter(|_| self.rules >= Rules(8));
        let stops = self.stops.0.entry(owner).or_default();
        let says_as_much =
            |stop: &Stop| by.is_none() && (market.is_none() || market == stop.market);
        stops.retain(|stop| !says_as_much(stop) || stop.awaited.is_some() || stop.acknowledged);
        let session = |stamp: Option<Stamp>| stamp.map(|stamp| stamp.session);
        for stop in stops.iter_mut().filter(|stop| stop.market == market) {
            stop.successors +=
                usize::from((session(stop.stamp), stop.delegate) != (session(stamp), delegate));
        }
        stops.push(Stop {
            market,
            time,
            awaited: by,
            acknowledged: false,
            stamp,
            delegate,
            signer: (self.rules >= Rules(8)).then(|| KeyMark::of_signer(&owner, delegate)),
            through,
            at: self.at,
            seen,
            earlier,
            successors: 0,
            listed: None,
            traded: Set::default(),
            entered: Vec::new(),
        });
        Ok(())
    }
}
