//! Fills are whole, final, and within what each party signed.

use super::view::{Act, View};
use super::{Tally, require};
use crate::wire::{Action, Limit, Record, Side, Tif};
use std::collections::{BTreeMap, HashMap};

/// No order or leg fills more than its size.
pub fn no_overfill(view: &View, tally: &mut Tally) {
    for (id, act) in &view.acts {
        for (leg, (limit, _)) in act.legs().into_iter().enumerate() {
            let filled = act.filled_in(leg);
            require!(tally, filled <= limit.lots, "{id:?} filled {filled} of {} lots", limit.lots);
        }
    }
}

/// Both groups settle each trade once. A sweep or fok fills whole or not at all, and a refused order not at all.
pub fn all_or_none(view: &View, tally: &mut Tally) {
    for (fill, trades) in view.last.values().filter_map(|found| found.record.settlement()) {
        for trade in trades.iter().filter(|trade| view.is_ours(trade)) {
            let times = view.settlements(fill, trade);
            require!(
                tally,
                times == [1, 1],
                "the two groups settled fill {fill:?} {times:?} times: {trade:?}"
            );
        }
    }
    for (id, act) in &view.acts {
        let filled = act.filled();
        if act.is_all_or_none() {
            let whole = act
                .legs()
                .iter()
                .enumerate()
                .all(|(leg, (limit, _))| act.filled_in(leg) == limit.lots);
            require!(tally, whole || filled == 0, "{id:?} is all or none, and filled in part");
        }
        if act.answers(*id).any(|(_, answer)| matches!(answer.record, Record::Refused { .. })) {
            require!(tally, filled == 0, "{id:?} was refused, and filled {filled}");
        }
    }
}

/// Each trade for which anyone saw a certificate is settled in both groups at the end, and answers count them all.
pub fn none_undone(view: &View, tally: &mut Tally) {
    let seen = view.calls().flat_map(|call| call.records()).chain(view.last.values().copied());
    for (at, found) in seen.map(|found| (found.at, found)).collect::<BTreeMap<_, _>>() {
        match &found.record {
            Record::Filled { terms, .. } => {
                for trade in terms.trades.iter().filter(|trade| view.is_ours(trade)) {
                    let settled = !view.settlements(terms.fill, trade).contains(&0);
                    require!(
                        tally,
                        settled,
                        "fill {:?} was certified at {at:?}, and is not settled",
                        terms.fill
                    );
                }
            }
            Record::Completed { id, filled, .. } => {
                let Some(act) = view.acts.get(id) else { continue };
                let right = if act.resting().is_some() {
                    act.filled() >= *filled
                } else {
                    act.filled() == *filled
                };
                require!(
                    tally,
                    right,
                    "{id:?} was told of {filled} lots, and has {}",
                    act.filled()
                );
            }
            _ => {}
        }
    }
}

/// Each trade keeps to its party's market, side, price and named offers. The maker gets its own price. Fees are exact (O2).
pub fn limits_kept(view: &View, tally: &mut Tally) {
    let mut fees = HashMap::<_, i128>::new();
    for found in view.last.values() {
        if let Record::FeePaid { order, to, amount, .. } = found.record {
            let agreed =
                view.acts.get(&order).is_none_or(|act| act.fee().is_some_and(|fee| fee.to == to));
            require!(tally, agreed, "{:?} pays a fee that {order:?} did not sign for", found.at);
            *fees.entry(order).or_default() += i128::from(amount);
        }
    }
    for (id, act) in view.acts.iter().filter(|(_, act)| !act.trades.is_empty()) {
        let legs = act.legs();
        for paid in &act.trades {
            let (did, trade) = (paid.did, paid.trade);
            let is_maker = (trade.offer.order == *id) != trade.offer_is_taker.is_set();
            // A take that has no claim is the `offer` of a fill that its keeper opens (D6).
            let other = if trade.offer.order == *id { trade.claimant } else { trade.offer };
            let kept = legs.get(act.leg_of(paid)).is_some_and(|(limit, offers)| {
                limit.allows(did)
                    && paid.party.owner == act.request.owner
                    && (!is_maker || did.price == limit.price)
                    && (offers.is_empty() || offers.contains(&other.order))
            });
            require!(tally, kept, "{id:?} signed {legs:?}, and got {trade:?}");
        }
        let ppm = view.rate_of(act);
        let due: i128 =
            act.trades.iter().map(|paid| view.genesis.cost(paid.did) * ppm / 1_000_000).sum();
        let charged = fees.get(id).copied().unwrap_or_default();
        require!(tally, charged == due, "{id:?} paid {charged} in fees, and owed {due}");
    }
}

/// Nobody trades with themselves, and a post-only order is never the taker (O6).
pub fn none_barred(view: &View, tally: &mut Tally) {
    for (id, act) in &view.acts {
        let post_only = act.resting().is_some_and(|order| order.tif == Tif::PostOnly);
        for trade in act.trades.iter().map(|paid| paid.trade) {
            let takes = (trade.offer.order == *id) == trade.offer_is_taker.is_set();
            let barred = trade.claimant.owner == trade.offer.owner || post_only && takes;
            require!(tally, !barred, "{id:?} may not have {trade:?}");
        }
    }
}

impl View<'_> {
    /// The rate of an order's fee. The sale that empties an account pays the highest that its escrow covers,
    /// if a higher one would have taken more than the whole escrow of one step less (O2).
    pub fn rate_of(&self, act: &Act) -> i128 {
        let signed = act.fee().map_or(0, |fee| i128::from(fee.ppm));
        let (receipt, legs) = (act.receipt().map(|it| &it.record), act.legs());
        let (Some(&Record::Escrowed { amount, .. }), &[(limit, _)]) = (receipt, &legs[..]) else {
            return signed;
        };
        if limit.side != Side::Sell || limit.lots == 0 || matches!(act.action, Action::Sweep { .. })
        {
            return signed;
        }
        let needs =
            |lots, ppm| self.genesis.cost(Limit { lots, ..limit }) * (1_000_000 + ppm) / 1_000_000;
        let covered = (0..=signed).rev().find(|ppm| needs(limit.lots, *ppm) <= amount.into());
        let is_last = |ppm: &i128| needs(limit.lots, ppm + 1) > needs(limit.lots - 1, signed) + 1;
        covered.filter(is_last).unwrap_or(signed)
    }
}
