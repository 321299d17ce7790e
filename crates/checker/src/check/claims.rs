//! Claims on an offer resolve in their certified order (C1, C3).

use super::view::View;
use super::{Tally, require};
use crate::evidence::Certified;
use crate::wire::{Claim, FillId, Record};
use std::collections::HashMap;

/// A claim's time in the queue of one offer.
pub struct Wait<'a> {
    pub fill: FillId,
    /// The last claim that was served before it queued.
    pub holder: Option<FillId>,
    pub queued: &'a Certified,
    pub ended: &'a Certified,
    pub served: bool,
}

impl Wait<'_> {
    /// Its length, by the time of the offer's group.
    pub fn ms(&self) -> u64 {
        self.ended.time.saturating_sub(self.queued.time)
    }
}

/// The waits that end within an offer's chain of claims.
pub fn waits(chain: &[Certified]) -> impl Iterator<Item = Wait<'_>> {
    let (mut last_served, mut queue) = (None, HashMap::new());
    chain.iter().filter_map(move |found| {
        let Record::Claimed { fill, result, .. } = found.record else { return None };
        if result == Claim::Queued {
            queue.insert(fill, (last_served, found));
            return None;
        }
        let served = matches!(result, Claim::Reserved(_));
        if served {
            last_served = Some(fill);
        }
        let (holder, queued) = queue.remove(&fill)?;
        Some(Wait { fill, holder, queued, ended: found, served })
    })
}

/// The claims form one chain, none is served past a queue or an expiry, and every trade was reserved by one.
pub fn in_order(view: &View, tally: &mut Tally) {
    for (offer, records) in &view.claims {
        let Some(act) = view.acts.get(offer) else { continue };
        let expiry = act.resting().and_then(|order| order.expires_at).unwrap_or(u64::MAX);
        let (mut before, mut places, mut reserved) = (None, 0, HashMap::<FillId, u64>::new());
        let mut queue = Vec::new();
        for found in *records {
            let Record::Claimed { place, previous, fill, result, .. } = found.record else {
                continue;
            };
            // A queued claim keeps its place. Any other takes the next.
            let waited = queue.iter().position(|waiting| *waiting == (place, fill));
            places += u32::from(waited.is_none());
            let mut in_turn = previous == before && (waited.is_some() || place == places);
            if let Claim::Reserved(lots) = result {
                in_turn &= (queue.is_empty() || waited == Some(0)) && found.time <= expiry;
                *reserved.entry(fill).or_default() += lots;
            }
            match (result, waited) {
                (Claim::Queued, _) => queue.push((place, fill)),
                (_, Some(position)) => _ = queue.remove(position),
                (_, None) => {}
            }
            require!(
                tally,
                in_turn,
                "{:?} on {offer:?} is out of turn: {:?}, with {queue:?} waiting",
                found.at,
                found.record
            );
            before = Some(found.at);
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
