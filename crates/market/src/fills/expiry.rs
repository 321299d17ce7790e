//! Keeps a claim that is held up on its way from taking what is offered after its order has expired (O11).

use crate::exchange::Exchange;
use crate::waits::Timer;
use harbourline_types::{CloseCause, Leg, Millis, Output};

/// A younger fill is left to run, or short expiries could keep a book reserved for nothing.
const LEAST_AGE_MS: Millis = 250;
/// The same for a match of several offers. Between sites, one of a wide match's offers would nearly
/// always expire on the way, and the cross would never clear.
const LEAST_SHARED_AGE_MS: Millis = 1_000;

impl Exchange {
    /// Gives up the fills in which expired offers claim, unless this group is already Ready (F4).
    pub(crate) fn give_up_expired_claims(&mut self, out: &mut Output) {
        let has_expired = |leg: &Leg| {
            let offer = self.offers.slot_of(&leg.claimant.order).map(|slot| &self.offers[slot]);
            offer.is_some_and(|offer| offer.activity().closing == Some(CloseCause::Expired))
        };
        let own = self.claims.holds().iter().filter(|(fill, hold)| {
            fill.home == self.cx.group && hold.open.legs.iter().any(has_expired)
        });
        let due = own.filter_map(|(fill, _)| Some((*fill, self.cx.engine.undecided_since(*fill)?)));
        for (fill, since) in due.collect::<Vec<_>>() {
            let is_shared = self.claims.holds().get(&fill).is_some_and(|it| it.open.legs.len() > 1);
            let due = since + if is_shared { LEAST_SHARED_AGE_MS } else { LEAST_AGE_MS };
            if self.cx.now < due {
                self.cx.waits.set_timer(due, Timer::Expiry);
            } else {
                self.cx.engine.give_up(fill, out);
                self.follow_through(out);
            }
        }
    }
}
