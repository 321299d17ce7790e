//! Keeps a claim that is held up on its way from taking what is offered after its order has expired (O11).

use crate::book::offer::Slot;
use crate::exchange::Exchange;
use crate::waits::Timer;
use harbourline_types::{CloseCause, FillId, Millis, Output};
use std::collections::BTreeSet;

/// A younger fill is left to run, or short expiries could keep a book reserved for nothing.
const LEAST_AGE_MS: Millis = 250;
/// The same for a match of several offers. Between sites, one of a wide match's offers would nearly
/// always expire on the way, and the cross would never clear.
const LEAST_SHARED_AGE_MS: Millis = 1_000;

impl Exchange {
    /// The fills of this group's in which an offer that has just expired claims.
    pub(crate) fn claims_of_expired(&self, slot: Slot) -> impl Iterator<Item = FillId> {
        let offer = self.offers.get(slot).map(|it| it.activity());
        let expired = offer.filter(|it| it.closing == Some(CloseCause::Expired));
        // Any other fill of its own that holds an offer is a sweep, which takes that.
        let claims = |fill: &FillId| {
            fill.home == self.cx.group
                && self.claims.holds().get(fill).is_some_and(|it| it.open.kind.sweep().is_none())
        };
        expired.into_iter().flat_map(|it| it.holders.iter().copied()).filter(claims)
    }

    /// Gives those up, unless this group is already Ready (F4).
    pub(crate) fn give_up_expired_claims(&mut self, fills: BTreeSet<FillId>, out: &mut Output) {
        for fill in fills {
            let Some(since) = self.cx.engine.undecided_since(fill) else { continue };
            let is_shared = self.claims.holds().get(&fill).is_some_and(|it| it.open.legs.len() > 1);
            let due = since + if is_shared { LEAST_SHARED_AGE_MS } else { LEAST_AGE_MS };
            if self.cx.now < due {
                self.cx.waits.set_timer(due, Timer::Expiry(fill));
            } else {
                self.cx.engine.give_up(fill, out);
                self.follow_through(out);
            }
        }
    }
}
