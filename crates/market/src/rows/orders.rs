//! Orders and the fills that hold them, as rows (D25).
//!
//! No book is in the rows. Each starts empty and down, and both groups enter their offers again in order of
//! receipt. So the rows of format 6, which had no such book, lack nothing.

use super::export::{effects_row, offer_row};
use super::{ActivityRow, HoldRow, OfferRow, Row, TakerRow};
use crate::actions::Stage;
use crate::exchange::Exchange;
use crate::offers::{Offer, Slot};
use crate::tables::Key;
use crate::trading::holds::Reserved;
use harbourline_types::{
    ActionId, CloseCause, FillId, FillKind, GroupId, Limit, Lots, RecordRef, TimeInForce,
};
use std::collections::BTreeMap;

/// The row of an order, with the `fills` that it has taken so far if it has no answer yet.
pub(super) fn order_row(group: GroupId, offer: Offer, fills: Option<Vec<RecordRef>>) -> Row {
    match (offer.flags.never_rests(), offer.ahead_ms) {
        (true, _) => Row::Taking(offer.flags.tif(), offer_row(group, offer, fills).into()),
        (false, 0) => Row::Offer(offer_row(group, offer, fills)),
        (false, ms) => Row::OfferAhead(offer_row(group, offer, fills).into(), ms),
    }
}

/// Format 6 kept an ioc, fok or take apart from its offers. `None` if the row makes no sense.
pub(super) fn order_of_taker(row: TakerRow) -> Option<Row> {
    let ([leg], &[staked]) = (&row.open.legs[..], &row.staked[..]) else { return None };
    let tif = if row.open.kind == FillKind::Whole { TimeInForce::Fok } else { TimeInForce::Ioc };
    let TakerRow { owner, fee, receipt, fills, filled, session, .. } = row;
    let activity = ActivityRow { fee, filled, arriving: Some(fills), ..ActivityRow::default() };
    let order = OfferRow {
        id: leg.claimant.order,
        owner,
        limit: Limit { lots: staked.checked_add(filled)?, ..leg.limit },
        post_only: false,
        receipt,
        escrowed_at: leg.escrowed_at,
        expires_at: None,
        session,
        activity: Some(activity.into()),
    };
    Some(Row::Taking(tif, order.into()))
}

impl Exchange {
    /// What each order that has no answer has taken so far.
    pub(super) fn fills_of_arrivals(&self) -> BTreeMap<Key, Vec<RecordRef>> {
        let all = self.trading.arrivals.iter();
        all.map(|(slot, arrival)| (self.offers[slot].key, arrival.fills.clone())).collect()
    }

    pub(super) fn rows_of_trading(&self) -> Vec<Row> {
        let (id, mut rows) = (|slot: Slot| self.party(slot).order, Vec::new());
        for (slot, arrival) in self.trading.arrivals.iter() {
            rows.push(effects_row(id(slot), &arrival.effects));
            rows.extend(arrival.failure.map(|reason| Row::Shortfall(id(slot), reason)));
            rows.extend((arrival.made > 0).then(|| Row::Made(id(slot), arrival.made)));
        }
        for (fill, hold) in self.trading.holds.iter() {
            let carried = self.trading.carried.get(&fill).cloned().unwrap_or_default();
            rows.push(Row::Hold(Box::new(HoldRow {
                fill,
                open: hold.open.clone(),
                reserved: hold.reserved.iter().map(|held| (id(held.slot), held.lots)).collect(),
                own: carried.giving_way,
                noted: self.sweeps.noted(fill).cloned().unwrap_or(carried.noted),
            })));
            rows.extend(hold.arrival.map(|slot| Row::TakesIn(fill, id(slot))));
        }
        rows
    }

    /// Comes once the table of offers is whole. An order with no answer takes no more on arrival.
    pub(super) fn import_orders(&mut self, mut arriving: BTreeMap<Key, Vec<RecordRef>>) {
        let mut all = Vec::from_iter(self.offers.iter().map(|(slot, offer)| (offer.receipt, slot)));
        all.sort_unstable();
        for (receipt, slot) in all {
            let offer = &self.offers[slot];
            if offer.is_closable() {
                self.sender.unsent.carry(self.cx.half(offer.market), receipt, offer.key);
            }
            let fills = arriving.remove(&offer.key);
            if fills.is_some() || offer.is_arriving() {
                self.trading.arrivals.resume(slot, fills.unwrap_or_default());
            }
        }
    }

    /// `None` if it names something that is not there.
    pub(super) fn import_held(&mut self, row: HoldRow) -> Option<()> {
        let HoldRow { fill, open, mut reserved, own, noted } = row;
        let claimant = self.first_claimant(&open)?.order;
        let is_own_claim =
            fill.home == self.cx.group && matches!(open.kind, FillKind::Partial | FillKind::Whole);
        // Format 6 listed no lots for an order that never rests.
        if is_own_claim && reserved.is_empty() {
            reserved.push((claimant, self.offers[self.offers.slot_of(&claimant)?].unreserved()));
        }
        self.trading.holds.enter(fill, &open);
        for (order, lots) in reserved {
            let slot = self.reserve_again(&order, lots)?;
            self.hold_reserved((fill, &open), Reserved { slot, lots });
        }
        if is_own_claim {
            self.import_arrival_in(fill, &claimant)?;
        }
        self.carry_fill((fill, &open), own, noted);
        Some(())
    }

    fn reserve_again(&mut self, order: &ActionId, lots: Lots) -> Option<Slot> {
        let slot =
            self.offers.slot_of(order).filter(|slot| lots <= self.offers[*slot].unreserved())?;
        let activity = self.offers[slot].activity();
        // An offer closes at once unless a fill holds it.
        if let (Some(CloseCause::Cancel(cancel)), 0) = (activity.closing, activity.reserved) {
            self.put_under_way(&cancel, Stage::Cancelling(*order));
        }
        self.offers.update(slot, |offer| offer.activity_mut().reserved += lots);
        Some(slot)
    }

    /// Has the answer of `order`, if it has none, wait for `fill`.
    pub(super) fn import_arrival_in(&mut self, fill: FillId, order: &ActionId) -> Option<()> {
        let (slot, open) =
            (self.offers.slot_of(order)?, self.trading.holds.get(fill)?.open.clone());
        let hold = self.trading.holds.enter(fill, &open);
        if let Some(arrival) =
            self.trading.arrivals.get_mut(slot).filter(|_| hold.arrival.is_none())
        {
            (hold.arrival, arrival.open_fills) = (Some(slot), arrival.open_fills + 1);
        }
        Some(())
    }

    /// Comes last. A stop of format 6 only counted the orders that never rest.
    pub(super) fn finish_importing_orders(&mut self) {
        for (slot, _) in self.trading.arrivals.iter() {
            self.purges.await_order(&self.offers[slot]);
        }
        self.begin_books_down();
    }
}
