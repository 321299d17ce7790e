//! Lists each order's trades beside its limit, with no account, so that anyone can check them (A6).
//! An order that is neither claimed nor trades costs nothing here.

use crate::offers::Offer;
use crate::sweeps::Sweep;
use harbourline_types::{
    ActionId, FillId, Limit, Lots, MAX_TAPE, Millis, Output, Record, TapeEntry, TapeTrade, Terms,
    Trade,
};
use std::collections::BTreeMap;

/// The entries of the commit under way.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tape {
    entries: Vec<TapeEntry>,
    /// The ends of the offers that are used up. Each is told by its last trade's entry, if that is here.
    used_up: BTreeMap<ActionId, TapeEntry>,
}

fn of_offer(
    order: ActionId,
    offer: &Offer,
    trade: Option<TapeTrade>,
    time: Option<Millis>,
) -> TapeEntry {
    let (limit, filled) = (offer.limit(offer.lots), offer.activity().filled);
    TapeEntry { order, limit, rests: !offer.flags.never_rests(), filled, trade, time, claims: None }
}

fn traded(
    fill: FillId,
    &Trade { price, lots, .. }: &Trade,
    is_claimant: bool,
) -> Option<TapeTrade> {
    Some(TapeTrade { fill, price, lots, is_claimant })
}

impl Tape {
    /// Notes a trade that `offer` does not count yet.
    pub fn offer_traded(&mut self, order: ActionId, offer: &Offer, fill: FillId, trade: &Trade) {
        let listed = traded(fill, trade, trade.claimant.order == order);
        self.entries.push(of_offer(order, offer, listed, trade.time));
    }

    pub fn offer_ended(&mut self, order: ActionId, offer: &Offer) {
        let (places, filled) = (offer.activity().places, offer.activity().filled);
        let end = || TapeEntry { claims: Some(places), ..of_offer(order, offer, None, None) };
        if offer.flags.never_rests() {
            let is_short = (1..offer.lots).contains(&filled);
            self.entries.extend(is_short.then(|| of_offer(order, offer, None, None)));
        } else if filled == offer.lots {
            self.used_up.insert(order, end());
        } else if places > 0 || filled > 0 {
            self.entries.push(end());
        }
    }

    /// Notes a fill that `sweep` does not count yet. Its legs have the size that was left for it.
    pub fn sweep_traded(&mut self, sweep: &Sweep, terms: &Terms) {
        let (order, legs, mut filled) = (sweep.party().order, &sweep.open.legs, sweep.filled);
        let lots = legs.iter().fold(filled, |sum: Lots, leg| sum.saturating_add(leg.limit.lots));
        for trade in &terms.trades {
            let limit = Limit { lots, ..legs[usize::from(trade.leg)].limit };
            let (trade, time) = (traded(terms.fill, trade, true), trade.time);
            self.entries.push(TapeEntry {
                order,
                limit,
                rests: false,
                filled,
                trade,
                time,
                claims: None,
            });
            filled = filled.saturating_add(trade.map_or(0, |it| it.lots));
        }
    }

    /// The end of an order has the commit's time, and so has a trade that was granted before format 5.
    pub fn publish(&mut self, out: &mut Output) {
        for entry in self.entries.iter_mut().rev() {
            entry.claims =
                entry.claims.or(self.used_up.remove(&entry.order).and_then(|it| it.claims));
        }
        self.entries.extend(std::mem::take(&mut self.used_up).into_values());
        self.entries.iter_mut().for_each(|entry| _ = entry.time.get_or_insert(out.time()));
        for entries in self.entries.chunks(MAX_TAPE) {
            out.push(Record::Tape(entries.to_vec()));
        }
        self.entries.clear();
    }
}
