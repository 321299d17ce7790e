//! Claims on an offer resolve in their certified order (C1).

use super::view::View;
use super::{Tally, require};
use crate::wire::{Claim, FillId, Record, Side};
use std::collections::HashMap;

/// The claims form one chain, none queues or is served past an expiry, and every trade was reserved by one.
pub fn in_order(view: &View, tally: &mut Tally) {
    for (offer, records) in &view.claims {
        let Some(act) = view.acts.get(offer) else { continue };
        let expiry = act.resting().and_then(|order| order.expires_at).unwrap_or(u64::MAX);
        let is_keeper = act.legs().iter().all(|(limit, _)| limit.side == Side::Sell);
        let (mut before, mut places, mut reserved) = (None, 0, HashMap::<FillId, u64>::new());
        for found in *records {
            let Record::Claimed { place, previous, fill, result, .. } = found.record else {
                continue;
            };
            places += 1;
            let mut in_turn = previous == before && place == places && result != Claim::Queued;
            if let Claim::Reserved(lots) = result {
                // A bid's pick may reach its group just after the expiry. Its trade's date shows that it was in time (D14).
                in_turn &= found.time <= expiry || !is_keeper;
                *reserved.entry(fill).or_default() += lots;
            }
            require!(
                tally,
                in_turn,
                "{:?} on {offer:?} is out of turn: {:?}",
                found.at,
                found.record
            );
            before = Some(found.at);
        }
        for paid in &act.trades {
            let is_in_time = paid.trade.offer_is_taker.time() < Some(expiry);
            require!(tally, is_in_time, "{offer:?} expired at {expiry}, and has {:?}", paid.trade);
        }
        for paid in act.trades.iter().filter(|paid| paid.trade.offer.order == *offer) {
            let left = reserved.get(&paid.fill).and_then(|lots| lots.checked_sub(paid.did.lots));
            require!(
                tally,
                left.is_some(),
                "fill {:?} took from {offer:?} what no claim reserved",
                paid.fill
            );
            reserved.insert(paid.fill, left.unwrap_or_default());
        }
    }
}
