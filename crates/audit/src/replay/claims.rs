//! The order of the claims on each offer (C1-C3).

use super::{Replay, orders::Order};
use crate::violation::{Check, require};
use harbourline_types::{ClaimResult, Claimed, FillId, Reason, RecordRef, Rules};
use std::collections::BTreeMap;

/// The first rules under which an offer's end counts its claims.
const COUNTED_SINCE: Rules = Rules(5);

/// The claims so far on one offer.
#[derive(Default)]
pub(super) struct Claims {
    places: u32,
    last: Option<RecordRef>,
    queue: BTreeMap<u32, FillId>,
    /// Whether it has met an order of its owner's, so that its owner's orders and matches may pass it (O6).
    pub gives_way: bool,
}

impl Claims {
    /// Whether an offer's end may state this count. No claim may then wait.
    pub fn end_with(&self, count: u32) -> bool {
        count == self.places && self.queue.is_empty()
    }

    pub fn has_queue(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Takes the offer's next record, and says whether its claim had queued.
    fn push(&mut self, claim: &Claimed, at: RecordRef) -> Check<bool> {
        let Claimed { offer, place, fill, result, .. } = *claim;
        require!(claim.previous == self.last, ClaimOrder, "it skips a claim record on {offer}");
        self.last = Some(at);
        let waited = self.queue.remove(&place);
        if waited != Some(fill) || result == ClaimResult::Queued {
            self.places += 1;
            let next = self.places;
            require!(place == next, ClaimOrder, "claim {place} on {offer} should be {next}");
        }
        let first = self.queue.keys().next().copied().unwrap_or(place);
        match result {
            ClaimResult::Queued => _ = self.queue.insert(place, fill),
            ClaimResult::Reserved(_) => {
                require!(place <= first, ClaimOrder, "claim {place} on {offer} passes {first}");
            }
            ClaimResult::Refused(reason) => self.gives_way |= reason == Reason::SelfTrade,
        }
        Ok(waited.is_some())
    }
}

impl Replay {
    pub(super) fn claimed(&mut self, claim: &Claimed) -> Check {
        let Claimed { offer, fill, result, .. } = *claim;
        // A bid that takes in a keeper's match stands there as an offer, whatever its time in force (D5).
        let stands = |order: &Order| order.rests() || self.has_one_book() && order.open;
        if !self.orders.get(&offer).is_some_and(stands) {
            let serves = matches!(result, ClaimResult::Reserved(_));
            require!(!serves, CancelIsFinal, "{offer} is reserved, but is not in the book");
            // An offer that is gone keeps no sequence, but its end counts the refusals of its last commit.
            if self.rules < COUNTED_SINCE || self.orders.get(&offer).is_none() {
                return Ok(());
            }
        }
        let at = self.at;
        let waited = self.change(offer, |order| order.claims.push(claim, at))?;
        let ClaimResult::Reserved(lots) = result else { return Ok(()) };
        self.check_markets_open(offer)?;
        if !self.has_one_book() {
            self.note_passed(fill, offer, waited);
        } else if self.fills.get(fill).is_some_and(|fill| fill.has_leg(offer, lots)) {
            return Ok(());
        }
        self.reserve(fill, offer, 0, lots)
    }
}
