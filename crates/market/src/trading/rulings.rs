//! Follows what a book has decided of this group's orders (D3).
//!
//! A ruling may come twice, late, or from an over-faulted keeper. The most that one can do is to answer
//! or end an order in that keeper's markets, and so give escrow back to its owner (D20).

use crate::exchange::Exchange;
use crate::offers::Slot;
use harbourline_types::book::{Ending, Ruling};
use harbourline_types::{ActionId, CloseCause, GroupId, Output, Reason};

/// The causes for which a book ends an order by itself.
const BOOKS_OWN: [CloseCause; 5] = [
    CloseCause::Expired,
    CloseCause::SelfTrade,
    CloseCause::WouldTake,
    CloseCause::Delisted,
    CloseCause::Contended,
];

/// The one of those that stands for `reason`.
pub fn cause_of(reason: Reason) -> Option<CloseCause> {
    BOOKS_OWN.into_iter().find(|cause| cause.reason() == reason)
}

impl Exchange {
    /// A ruling that names no open order of this group in a book of `keeper` changes nothing.
    pub(crate) fn take_ruling(
        &mut self,
        keeper: GroupId,
        order: ActionId,
        ruling: Ruling,
        out: &mut Output,
    ) {
        let is_kept_there = |slot: &Slot| self.cx.market(self.offers[*slot].market).base == keeper;
        let Some(slot) = self.offers.slot_of(&order).filter(is_kept_there) else {
            return self.rule_edit(keeper, &order, ruling, out);
        };
        let named = || self.trading.arrivals.get(slot)?.named;
        match ruling {
            Ruling::Ended(Ending::Refused(Reason::InDoubt)) if let Some(offer) = named() => {
                self.lose_race(slot, offer, out)
            }
            Ruling::Rests | Ruling::Ended(Ending::Ran) => self.end_taking(slot, None, out),
            Ruling::Sized { .. } | Ruling::Passed(_) | Ruling::Aside => {}
            Ruling::Ended(Ending::Entry(number)) => self.end_by_entry((keeper, number), slot, out),
            Ruling::Ended(Ending::Closed(cause)) if BOOKS_OWN.contains(&cause) => {
                self.end_by_book(slot, cause.reason(), out)
            }
            Ruling::Ended(Ending::Closed(_)) => {}
            Ruling::Ended(Ending::Refused(Reason::Contended)) if self.save_again(slot) => {}
            Ruling::Ended(Ending::Refused(reason)) => self.end_by_book(slot, reason, out),
        }
    }

    /// An order that could not run as signed is refused, if it has changed nothing.
    fn end_by_book(&mut self, slot: Slot, reason: Reason, out: &mut Output) {
        let cause = cause_of(reason);
        let has_rested = self.trading.arrivals.get(slot).is_none_or(|arrival| arrival.is_ruled);
        let is_own_doing = matches!(cause, Some(CloseCause::SelfTrade));
        if self.offers[slot].flags.never_rests() {
            self.end_taking(slot, Some(reason), out);
        } else if !has_rested && !is_own_doing && self.is_refusable(slot) {
            self.refuse_order(slot, reason, out);
        } else if reason == Reason::Expired
            && self.offers[slot].expires_at <= self.cx.now
            && !self.offers[slot].flags.is_cancelling()
        {
            // This group ends it too, at a pace that stalls no commit (O11).
        } else if let Some(cause) = cause {
            if let Some(arrival) = self.trading.arrivals.get_mut(slot).filter(|_| !has_rested) {
                arrival.failure = Some(reason);
            }
            self.close_order(slot, cause, out);
        } else {
            // No record could say why it closed, so it stays in escrow until its owner ends it.
            self.end_taking(slot, None, out);
        }
    }
}
