//! Takes dead offers out of the books ahead of their closing, which is far slower (O11).

use crate::accounts::AccountNo;
use crate::book::offer::Slot;
use crate::bounds::WITHDRAWALS_PER_COMMIT;
use crate::state::{Exchange, Purge};
use harbourline_types::{CloseCause, Output};

impl Exchange {
    /// Whether a book may still list an offer that has expired or been stopped.
    pub(crate) fn lists_dead_offers(&self) -> bool {
        let mut expired = self.offers.expired(self.core.withdrawn_through, self.core.now);
        expired.next().is_some() || self.core.purges.values().flatten().any(|p| p.withdrawing)
    }

    /// Withdraws the expired offers that this commit had no time to close.
    pub(crate) fn withdraw_expired(&mut self, out: &mut Output) {
        let is_behind = self.offers.next_expiry().is_some_and(|(time, _)| time <= self.core.now);
        if !is_behind {
            self.core.withdrawn_through = None;
            return;
        }
        let expired = self.offers.expired(self.core.withdrawn_through, self.core.now);
        for (expiry, slot) in expired.take(WITHDRAWALS_PER_COMMIT).collect::<Vec<_>>() {
            self.core.withdrawn_through = Some(expiry);
            self.withdraw_offer(slot, CloseCause::Expired, out);
        }
        self.follow_through(out);
    }

    /// Withdraws up to `count` of the offers that a purge has yet to reach.
    pub(crate) fn withdraw_purged(
        &mut self,
        owner: AccountNo,
        purge: &mut Purge,
        count: usize,
        out: &mut Output,
    ) {
        purge.withdrawing &= purge.scanning;
        if !purge.withdrawing {
            return;
        }
        let after = purge.withdrawn_through.max(purge.cursor);
        let next: Vec<_> = self.offers.owned(owner, after).take(count).collect();
        purge.withdrawing = next.len() == count;
        for (key, slot, market) in next {
            purge.withdrawn_through = Some(key);
            let offer = &self.offers[slot];
            if purge.covers(offer.placed(), |it| it == market) {
                purge.closed += u32::from(offer.standing().held);
                self.withdraw_offer(slot, purge.cause(), out);
            }
        }
    }

    /// An offer that claims hold or wait for is closed at once, so that they have their answers.
    fn withdraw_offer(&mut self, slot: Slot, cause: CloseCause, out: &mut Output) {
        if self.offers[slot].standing().held {
            self.close(slot, cause, out);
        } else {
            self.offers.update(slot, |offer| offer.flags.withdraw());
        }
    }
}
