//! The lots of this group's orders that each open fill holds (D7).
//!
//! An order's reserved size is the sum of what is listed here for it, and its row stays while any is.

use crate::exchange::Exchange;
use crate::offers::{NEVER, Slot};
use harbourline_types::{
    ActionId, ClaimResult, Claimed, FillId, GroupId, Limit, Lots, Millis, Open, Output, Party,
    Record, TimeInForce,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// An order of this group that may take on another fill.
#[derive(Clone, Copy, Debug)]
pub struct Escrow {
    pub party: Party,
    /// With the lots that no fill holds.
    pub limit: Limit,
    pub tif: TimeInForce,
    pub escrowed_at: Millis,
    pub expires_at: Option<Millis>,
    /// The only offer that it may take, if it is a take.
    pub named: Option<ActionId>,
}

/// An order's part in a fill.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Taker,
    Maker,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reserved {
    pub slot: Slot,
    pub lots: Lots,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hold {
    pub open: Arc<Open>,
    pub reserved: Vec<Reserved>,
    /// The order that takes in it, if that is this group's and has yet to be answered.
    pub arrival: Option<Slot>,
}

/// A fill is here from when this group first locks anything for it, until it has ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holds(BTreeMap<FillId, Hold>);

impl Holds {
    pub fn get(&self, fill: FillId) -> Option<&Hold> {
        self.0.get(&fill)
    }

    pub fn iter(&self) -> impl Iterator<Item = (FillId, &Hold)> {
        self.0.iter().map(|(fill, hold)| (*fill, hold))
    }

    pub fn all(&self) -> impl Iterator<Item = &Hold> {
        self.0.values()
    }

    /// The hold for `fill`, which is made now if there is none.
    pub fn enter(&mut self, fill: FillId, open: &Arc<Open>) -> &mut Hold {
        let new = || Hold { open: open.clone(), reserved: Vec::new(), arrival: None };
        self.0.entry(fill).or_insert_with(new)
    }

    pub(super) fn end(&mut self, fill: FillId) -> Option<Hold> {
        let hold = self.0.remove(&fill)?;
        assert!(hold.reserved.is_empty(), "each pair is settled or released before the end");
        Some(hold)
    }
}

impl Exchange {
    /// `None` unless `order` is this group's, is open, and has not been ended.
    pub(crate) fn escrow_of_order(&self, order: &ActionId) -> Option<Escrow> {
        let slot = self.offers.slot_of(order)?;
        let offer = &self.offers[slot];
        let taking = offer.flags.never_rests().then(|| self.trading.arrivals.get(slot)).flatten();
        let is_open = offer.is_closable() || taking.is_some_and(|arrival| !arrival.is_ruled);
        (is_open && !self.purges.have_ended(offer)).then(|| Escrow {
            party: self.party(slot),
            limit: offer.limit(offer.unreserved()),
            tif: offer.flags.tif(),
            escrowed_at: offer.escrowed_at,
            expires_at: taking
                .map_or(Some(offer.expires_at), |it| it.expires_at)
                .filter(|time| *time != NEVER),
            named: taking.and_then(|arrival| arrival.named),
        })
    }

    /// Holds lots that [`Exchange::escrow_of_order`] has shown to be free, until `fill` ends. A taker
    /// that has no answer yet counts the fill as its own. History shows every reservation: by the Open
    /// of a taker whose fill this group opens, and by a `Claimed` record for any other order.
    pub(crate) fn reserve_order(
        &mut self,
        (fill, open): (FillId, &Arc<Open>),
        (order, role): (&ActionId, Role),
        lots: Lots,
        out: &mut Output,
    ) {
        let slot = self.offers.slot_of(order).expect("the order has its escrow");
        self.offers.update(slot, |offer| {
            assert!(lots <= offer.unreserved(), "fills never exceed an offer's size");
            offer.activity_mut().reserved += lots;
        });
        self.hold_reserved((fill, open), Reserved { slot, lots });
        let hold = self.trading.holds.enter(fill, open);
        if let Some(arrival) = self.trading.arrivals.get_mut(slot)
            && role == Role::Taker
            && !arrival.is_ruled
            && hold.arrival.is_none()
        {
            arrival.open_fills += 1;
            hold.arrival = Some(slot);
        }
        if role == Role::Maker || fill.home != self.cx.group {
            self.list_claim(fill, slot, ClaimResult::Reserved(lots), out);
        }
    }

    /// Files under `fill` lots that are already counted as reserved.
    pub(crate) fn hold_reserved(&mut self, (fill, open): (FillId, &Arc<Open>), reserved: Reserved) {
        self.offers.update(reserved.slot, |offer| {
            let holders = &mut offer.activity_mut().holders;
            if let Err(at) = holders.binary_search(&fill) {
                holders.insert(at, fill);
            }
        });
        self.trading.holds.enter(fill, open).reserved.push(reserved);
    }

    /// Adds to an offer's chain of claims, at its next place (C1).
    pub(crate) fn list_claim(
        &mut self,
        fill: FillId,
        slot: Slot,
        result: ClaimResult,
        out: &mut Output,
    ) {
        let group = self.cx.group;
        self.offers.update(slot, |offer| {
            let (id, activity) = (offer.key.id(group), offer.activity_mut());
            activity.places = activity.places.wrapping_add(1);
            let previous = activity.last_claim.map(|mark| mark.record(group));
            let claimed = Claimed { offer: id, place: activity.places, previous, fill, result };
            activity.last_claim = Some(out.push(Record::Claimed(claimed)).into());
        });
    }

    /// Ends the fill's reservations in the markets shared `with` one other group. Each of those orders
    /// is reviewed once the engine has nothing more to report.
    pub(crate) fn unreserve_orders(&mut self, fill: FillId, with: GroupId) {
        let Some(hold) = self.trading.holds.0.get_mut(&fill) else { return };
        hold.reserved.retain(|&Reserved { slot, lots }| {
            if self.cx.half(self.offers[slot].market).1 != with {
                return true;
            }
            self.offers.update(slot, |offer| {
                let activity = offer.activity_mut();
                activity.reserved -= lots;
                if let Ok(at) = activity.holders.binary_search(&fill) {
                    activity.holders.remove(at);
                }
            });
            self.offers.stir(slot);
            false
        });
        let arrival = hold.arrival.take().and_then(|slot| self.trading.arrivals.get_mut(slot));
        arrival.into_iter().for_each(|arrival| arrival.open_fills -= 1);
    }
}
