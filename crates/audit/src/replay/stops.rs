//! A cancel-all or a fired switch ends every order that was signed before it (O8).

use super::{Replay, orders::Order};
use crate::{
    Map,
    violation::{Check, require},
};
use harbourline_types::{Account, Action, ActionId, MarketId, Millis, Stamp};

struct Stop {
    market: Option<MarketId>,
    time: Millis,
    /// The cancel-all, until it is acknowledged.
    awaited: Option<ActionId>,
    acknowledged: bool,
    stamp: Option<Stamp>,
    /// The number of the last order that was escrowed before it.
    through: u64,
}

impl Stop {
    fn covers(&self, order: &Order) -> bool {
        order.number <= self.through && self.is_for(order)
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

    /// Whether a cancel-all has told the order's owner that it is over.
    pub fn have_ended(&self, order: &Order) -> bool {
        self.of(order).any(|stop| stop.acknowledged && stop.covers(order))
    }

    /// Whether an arriving order was signed before a stop.
    pub fn bar(&self, order: &Order, signed: &Stamp) -> bool {
        self.of(order).filter(|stop| stop.is_for(order)).any(|stop| match stop.stamp {
            Some(own) if own.session == signed.session => signed.sequence < own.sequence,
            _ => signed.time < stop.time,
        })
    }

    pub fn acknowledge(&mut self, owner: &Account, id: ActionId) {
        let Some(stops) = self.0.get_mut(owner) else { return };
        let Some(at) = stops.iter().position(|stop| stop.awaited == Some(id)) else { return };
        (stops[at].awaited, stops[at].acknowledged) = (None, true);
        // It says more than the earlier ones like it, except of its own session's orders.
        let (market, time) = (stops[at].market, stops[at].time);
        stops.retain(|stop| stop.awaited.is_some() || stop.market != market || stop.time >= time);
    }
}

impl Replay {
    pub(super) fn stopped(
        &mut self,
        owner: Account,
        market: Option<MarketId>,
        by: Option<ActionId>,
    ) -> Check {
        let signed = by.and_then(|id| self.actions.pending(&id, &owner));
        let asked = match by {
            Some(_) => signed.is_some_and(|it| it.action == Action::CancelAll { market }),
            None => market.is_none() && self.actions.switch_is_due(&owner, self.time),
        };
        require!(asked, StaysFillable, "{owner}'s orders are stopped without cause");
        let (time, stamp, through) =
            (self.time, signed.and_then(|it| it.stamp), self.orders.arrivals);
        let stops = self.stops.0.entry(owner).or_default();
        stops.retain(|stop| by.is_some() || stop.awaited.is_some() || stop.acknowledged);
        stops.push(Stop { market, time, awaited: by, acknowledged: false, stamp, through });
        Ok(())
    }
}
