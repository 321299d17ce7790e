//! Clears a book whose best bid and ask cross, since lots have come back or it has been down (D16).
//!
//! The later of the two takes. Where either came to rest while the book was down, they do so in the order of
//! their dates, as if it had been up: each is first *parked*, out of its queue, and they come back earliest first.

use crate::order::Order;
use crate::orders::Slot;
use crate::{Book, CALL, Event, PORTION};
use harbourline_types::book::Ending;
use harbourline_types::{CloseCause, Side, TimeInForce};

fn must_park(later: &Order, earlier: &Order) -> bool {
    (later.is_late || earlier.is_late) && !later.was_parked
}

impl Book {
    /// The best bid and ask, the later first, if they cross and may trade.
    pub(crate) fn crossing(&self) -> Option<(Slot, Slot)> {
        let (bid, ask) = (self.orders.best(Side::Buy)?, self.orders.best(Side::Sell)?);
        let is_crossed = self.orders[bid].price >= self.orders[ask].price;
        let is_later = self.orders[bid].turn() > self.orders[ask].turn();
        let pair = if is_later { (bid, ask) } else { (ask, bid) };
        (is_crossed && self.state.down.is_none()).then_some(pair)
    }

    /// Whether the book crosses, and no order that came before the cross is due to run.
    pub(crate) fn has_cross_first(&self) -> bool {
        self.crossing().is_some_and(|(later, _)| {
            self.state
                .waiting
                .first_due_order()
                .is_none_or(|number| self.orders[later].rank < number)
        })
    }

    /// The next to come back, unless the book is down.
    pub(crate) fn first_parked(&self) -> Option<Slot> {
        self.orders.first_parked().filter(|_| self.state.down.is_none())
    }

    /// Two that rested while the book was up need no parking, but must not pass an earlier order that is parked.
    fn is_behind_parked(&self, (later, earlier): (Slot, Slot)) -> bool {
        let (later, earlier) = (&self.orders[later], &self.orders[earlier]);
        !(later.was_parked || later.is_late || earlier.is_late)
            && self.first_parked().is_some_and(|first| self.orders[first].turn() < later.turn())
    }

    pub(crate) fn uncross(&mut self) {
        self.state.looks += 1;
        let Some((later, earlier)) = self.crossing().filter(|it| !self.is_behind_parked(*it))
        else {
            let slot = self.first_parked().expect("there is something to uncross");
            if !self.close_if_dead(slot) {
                self.emit(Event::Uncrosses);
                self.orders.change(slot, |order| order.is_parked = false);
            }
            return;
        };
        self.emit(Event::Uncrosses);
        let (taker, offer) = (self.orders[later], self.orders[earlier]);
        if must_park(&taker, &offer) {
            self.orders.change(later, |order| (order.was_parked, order.is_parked) = (true, true));
        } else if taker.tif == TimeInForce::PostOnly {
            self.close(later, Ending::Closed(CloseCause::WouldTake));
        } else if taker.owner != offer.owner {
            self.take_across(later);
        } else if self.may_end(&taker, &offer) {
            self.pass(&taker, earlier, false);
        } else {
            self.close(later, Ending::Closed(CloseCause::SelfTrade));
        }
    }

    /// The later of the best bid and ask takes, for as long as it is that.
    fn take_across(&mut self, slot: Slot) {
        let (taker, mut picks) = (self.orders[slot], Vec::new());
        let most_looks = self.state.looks + 2 * CALL;
        while picks.len() < PORTION && self.state.looks < most_looks {
            if let Some(dead) = self.dead_top() {
                self.withdraw(dead);
                continue;
            }
            let is_next = |&(later, earlier): &(Slot, Slot)| {
                let maker = &self.orders[earlier];
                later == slot && maker.owner != taker.owner && !must_park(&taker, maker)
            };
            let Some((_, maker)) = self.crossing().filter(is_next) else { break };
            let lots = self.orders[slot].free().min(self.orders[maker].free());
            self.orders.change(slot, |order| order.pick(lots));
            picks.push(self.pick_offer(maker, lots));
        }
        self.emit_picks(&taker, picks);
    }
}
