//! Follows what a book has decided of this group's orders (D3).
//!
//! A ruling may come twice, late, or from an over-faulted keeper. The most that one can do is to answer
//! or end an order in that keeper's markets, and so give escrow back to its owner (D20).

use crate::exchange::Exchange;
use crate::offers::{Offer, Slot};
use crate::trading::effects::list_own_offers;
use crate::trading::errands::Purpose;
use harbourline_types::book::{Ending, Entry, Ruling};
use harbourline_types::{ActionId, CloseCause, GroupId, Output, Reason, Side};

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
            Ruling::Sized { .. } => {}
            Ruling::Passed(offer) => self.note_passed(slot, offer, out),
            Ruling::Aside if keeper != self.cx.group => {
                let Offer { market, side, owner, .. } = self.offers[slot];
                let entry = Entry::Displace { market, side, offer: order };
                self.submit_for(entry, (owner, Purpose::Aside), out);
            }
            Ruling::Aside => {}
            Ruling::Ended(Ending::Entry(number)) => self.end_by_entry((keeper, number), slot, out),
            Ruling::Ended(Ending::Closed(cause)) if BOOKS_OWN.contains(&cause) => {
                self.end_by_book(slot, cause.reason(), out)
            }
            Ruling::Ended(Ending::Closed(_)) => {}
            Ruling::Ended(Ending::Refused(reason)) => self.end_by_book(slot, reason, out),
        }
    }

    /// Lists an offer of its owner's in an order's answer. A sender has that ask ended, unless it has told the
    /// owner that the bid is over without it (D8, O10).
    fn note_passed(&mut self, slot: Slot, offer: ActionId, out: &mut Output) {
        let Offer { market, side, flags, .. } = self.offers[slot];
        if offer.group != self.cx.half(market).1 {
            return;
        } else if let Some(arrival) = self.trading.arrivals.get_mut(slot) {
            list_own_offers(&mut arrival.effects.own_offers, [offer].into_iter());
        } else if flags.never_rests() {
            return;
        }
        if side == Side::Buy {
            self.submit(Entry::Displace { market, side: Side::Sell, offer }, out);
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
            if is_own_doing {
                self.feeds.note_displaced(self.offers[slot].key);
            }
            self.close_order(slot, cause, out);
        } else {
            // No record could say why it closed, so it stays in escrow until its owner ends it.
            self.end_taking(slot, None, out);
        }
    }
}
