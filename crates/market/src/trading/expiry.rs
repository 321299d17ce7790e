//! Ends the offers whose time has come (D14).
//!
//! A keeper's books go by its own clock, so it closes its asks at once. A sender ends each bid in its book
//! first, since a pick from before the expiry may be on its way.

use crate::bounds::{CLOSES_PER_COMMIT, WITHDRAWALS_PER_COMMIT};
use crate::exchange::Exchange;
use crate::offers::Slot;
use harbourline_types::{CloseCause, Millis, Output, Side};

impl Exchange {
    /// When the next offer expires that has yet to be ended for that.
    pub(crate) fn next_expiry(&self) -> Option<Millis> {
        self.offers.expiring_after(self.trading.expired_through).map(|((time, _), _)| time)
    }

    /// A commit with many `actions` may end as many more, or expiry could fall behind without end. Any
    /// others only leave the depth (O11).
    pub(crate) fn expire_offers(&mut self, actions: usize, out: &mut Output) {
        for _ in 0..CLOSES_PER_COMMIT + actions {
            let next = self.offers.expiring_after(self.trading.expired_through);
            let Some((expiry, slot)) = next.filter(|((time, _), _)| *time <= self.cx.now) else {
                break;
            };
            self.trading.expired_through = Some(expiry);
            self.expire_offer(slot, out);
        }
        for slot in self.offers.take_expired(self.cx.now, WITHDRAWALS_PER_COMMIT) {
            self.offers.update(slot, |offer| offer.flags.withdraw());
        }
        self.follow_through(out);
    }

    pub(super) fn expire_offer(&mut self, slot: Slot, out: &mut Output) {
        match self.offers[slot].side {
            Side::Sell => self.close_order(slot, CloseCause::Expired, out),
            Side::Buy => _ = self.end_offer(slot, CloseCause::Expired, out),
        }
    }
}
