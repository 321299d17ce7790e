//! The orders that wait for lots which an earlier one holds (D12).
//!
//! A holder may take less than it holds, or nothing. So an order that would pass held lots for a worse price, or
//! come up short of them, waits to learn that. It holds what it would get without them, and waits for no later
//! holder, so a stream of edits cannot keep it waiting.
//!
//! A plain order must still seem to run at one moment. So no later order passes its holds even at their price, and
//! it gives them up to any earlier one. journal/1400 has the other rules that were tried.

use crate::order::{Order, level};
use crate::orders::Slot;
use crate::taking::Plan;
use crate::waiting::{Need, Waiter};
use crate::{Book, Event, VISIT};
use harbourline_types::ActionId;
use std::collections::BTreeSet;

/// The held offers that one order looks at. It passes worse ones.
const MOST_HELD: usize = 256;

impl Book {
    /// The level of the worst offer that an order would take, or else of its limit.
    fn last_level(&self, order: &Order, plan: &Plan) -> u64 {
        let worst = plan.takes.last().filter(|_| plan.left == 0);
        level(order.side.opposite(), worst.map_or(order.price, |it| self.orders[it.0].price))
    }

    /// The live held offers that an order could meet, down to the level `last`, best first.
    fn held_through(
        &self,
        (order, named): (&Order, &[ActionId]),
        last: u64,
    ) -> impl Iterator<Item = Slot> {
        let (side, is_take) = (order.side.opposite(), !named.is_empty());
        let held =
            self.named(side, named).chain(self.orders.held(side).take_while(move |_| !is_take));
        let within = held.take_while(move |slot| level(side, self.orders[*slot].price) <= last);
        within.take(MOST_HELD).filter(|slot| !self.is_dead(&self.orders[*slot]))
    }

    /// The earlier waiter that holds the best lots which an order with this plan may not pass.
    ///
    /// An end may wait for the order (D10), and a holder for that end. So an order that `is_awaited` waits only
    /// for a holder that waits for no entry.
    pub(crate) fn awaited_holder(
        &mut self,
        (order, named): (&Order, &[ActionId]),
        plan: &Plan,
        (number, is_awaited): (u64, bool),
    ) -> Option<u64> {
        let (waiting, last) = (&self.state.waiting, self.last_level(order, plan));
        // One that rests at their price takes the lots if they come back (D16).
        let is_short = plan.left > 0 && !order.rests();
        let is_better = |slot: Slot| {
            let offer = &self.orders[slot];
            self.can_take(order) && (is_short || level(offer.side, offer.price) < last)
        };
        let is_clear = |holder: &Waiter| holder.needs.iter().all(|need| need.waiter().is_none());
        let holds = self
            .held_through((order, named), last)
            .flat_map(|slot| waiting.holders(slot, 0..number).map(move |by| (slot, by)));
        let mut looks = 0;
        let found = holds.inspect(|_| looks += 1).find(|&(slot, holder)| {
            waiting.get(holder).is_some_and(|holder| {
                (holder.is_order() || is_better(slot)) && (!is_awaited || is_clear(holder))
            })
        });
        self.state.looks += looks;
        found.map(|(_, holder)| holder)
    }

    /// Has the later plain orders whose holds are in an order's way let go, and says whether there were any. They
    /// hold anew in their turns. One that waits for a sweep keeps its holds (D15).
    pub(crate) fn clear_way(
        &mut self,
        order: (&Order, &[ActionId]),
        plan: &Plan,
        number: u64,
    ) -> bool {
        let (waiting, last) = (&self.state.waiting, self.last_level(order.0, plan));
        let later =
            self.held_through(order, last).flat_map(|it| waiting.holders(it, number..u64::MAX));
        let mut later = BTreeSet::from_iter(later);
        self.state.looks += later.len();
        later.retain(|holder| {
            waiting
                .get(*holder)
                .is_some_and(|it| it.is_order() && !it.needs.contains(&Need::Sweeps))
        });
        for &holder in &later {
            let Some((ticket, order, holding)) = self.state.waiting.give_way(holder) else {
                continue;
            };
            self.state.looks += holding.len() * VISIT;
            self.let_go(holder, &holding);
            self.emit(Event::Waits { ticket, order, is_new: false, holds: false });
        }
        !later.is_empty()
    }
}
