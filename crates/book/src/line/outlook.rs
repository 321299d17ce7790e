//! What an entry would touch if it ran behind all that the scan has passed (D10).

use super::shadow::{Names, Touch};
use super::{Turn, Waiter};
use crate::Book;
use crate::ends::successor;
use crate::order::{Order, level};
use crate::orders::{Place, Slot, place};
use crate::taking::{Halt, Plan};
use crate::ties::{MOST_TIES, Tied};
use harbourline_types::book::Entry;
use harbourline_types::{ActionId, Lots, Side, TimeInForce};

#[derive(Default)]
pub struct Outlook {
    pub touch: Touch,
    /// The offers that it meets, and the lots of each that it would use.
    pub marks: Vec<(Slot, Lots)>,
    /// The sweeps' picks that would change what it does, if they came back.
    pub ties: Vec<Tied>,
    /// Whether the first offer in its way is its owner's.
    pub meets_own: bool,
    /// Whether it may use more of the other side than it marks.
    pub is_vague: bool,
    /// Whether it meets an offer that a stop ahead of it may end.
    pub follows_stop: bool,
}

impl Book {
    pub(super) fn live(&self, side: Side, id: &ActionId) -> Option<Slot> {
        self.orders.find(side, id).filter(|slot| !self.is_dead(&self.orders[*slot]))
    }

    pub(super) fn outlook(&mut self, waiter: &Waiter) -> Outlook {
        let (Waiter { number, entry, turn, .. }, side) = (waiter, waiter.ticket.side);
        let (is_placed, new) = (waiter.placed_at.is_some(), entry.placing());
        let old = entry.target().and_then(|id| self.live(side, &id));
        let stopped = if let Entry::Stop(stop) = entry { Some(stop.owner) } else { None };
        let names = Names {
            number: *number,
            side,
            orders: [entry.target(), new.map(|new| new.party.order)],
            owner: (new.map(|new| new.party.owner).or(stopped))
                .or(old.map(|slot| self.orders[slot].owner)),
            is_end: entry.is_end(),
            is_stop: stopped.is_some(),
        };
        let stops = stopped.map(|owner| (side, owner));
        let touch = Touch { stops, names: Some(names), ..Touch::default() };
        let mut outlook = Outlook { touch, ..Outlook::default() };
        let may_take =
            self.state.down.is_none() && !waiter.is_yielding && (is_placed || *turn == Turn::Kept);
        if let Some(order) = self.as_it_would_run(waiter, old).filter(|_| may_take) {
            match new.and_then(|new| new.named) {
                Some(named) => self.look_at(&order, named, &mut outlook),
                None => self.look_ahead(&order, waiter.is_plain_order(), &mut outlook),
            }
            if order.tif == TimeInForce::PostOnly || *turn == Turn::Lost {
                outlook.marks.iter_mut().for_each(|(_, lots)| *lots = 0);
            }
        }
        if let Some(slot) = old.filter(|_| is_placed) {
            let old = &self.orders[slot];
            outlook.touch.ends = Some((side, place(old)));
            outlook.marks.push((slot, old.free()));
            // An edit is sized once, so it waits to learn whether sweeps' picks of its order come back. Otherwise any
            // stranger's failing sweep could shrink it.
            if matches!(entry, Entry::Replace(_)) {
                outlook.ties.extend(self.state.ties.on(old).map(|(_, tied)| tied));
            }
        }
        outlook
    }

    /// An edit whose old order has yet to be placed counts with its whole size.
    fn as_it_would_run(&self, waiter: &Waiter, old: Option<Slot>) -> Option<Order> {
        let order = match (&waiter.entry, old.map(|slot| self.orders[slot])) {
            (Entry::Replace(edit), Some(old)) => {
                // Picks that may come back must not hide what it would take.
                let picked = old.picked - self.state.ties.lots_of(&old);
                successor(&Order { picked, ..old }, edit, waiter.number).ok()
            }
            (Entry::Replace(edit), None)
                if !self.state.line.creates.contains(&(waiter.ticket.side, edit.old)) =>
            {
                None
            }
            (entry, _) => entry.placing().map(|new| Order::new(new, waiter.number, new.counted)),
        };
        order.filter(|order| !self.is_dead(order))
    }

    fn look_at(&mut self, take: &Order, named: ActionId, outlook: &mut Outlook) {
        let Some(slot) = self.live(take.side.opposite(), &named) else { return };
        let (plan, offer) = (self.plan(take, &[named], None), &self.orders[slot]);
        outlook.touch.wants.push((offer.side, place(offer)));
        outlook.marks.push((slot, take.unpicked() - plan.left));
        outlook.follows_stop = self.state.line.shadow.covers_whole(offer);
        if plan.left > 0 && take.side.accepts(take.price, offer.price) {
            outlook.ties.extend(self.state.ties.on(offer).map(|(_, tied)| tied));
        }
    }

    fn look_ahead(&mut self, order: &Order, is_plain: bool, outlook: &mut Outlook) {
        let (side, shadow) = (order.side.opposite(), &self.state.line.shadow);
        let (is_blurred, is_clear) = (shadow.is_blurred(side), shadow.is_clear(side));
        let limit = (level(side, order.price), u64::MAX);
        let best_tied = self.best_tied(side).filter(|best| *best <= limit);
        // Its first offer says all, if it is sure to wait or sure not to.
        let is_sure = is_blurred
            || is_plain && is_clear && best_tied.is_none() && !self.state.line.has_warnings();
        let size = if is_sure { order.picked + 1 } else { order.size };
        let plan = self.plan_past_dead(&Order { size, ..*order }, &[]);
        // It would go further if a sweep picked its owner's offer, so it marks that too.
        let own = plan.own_offer().map(|slot| (slot, self.orders[slot].free()));
        outlook.marks.extend(plan.takes.iter().copied().chain(own));
        let shadow = &self.state.line.shadow;
        outlook.follows_stop =
            outlook.marks.iter().any(|(slot, _)| shadow.covers_whole(&self.orders[*slot]));
        outlook.is_vague = is_blurred || outlook.follows_stop || plan.halt == Some(Halt::Portion);
        let reach = self.reach_of(&plan).filter(|_| !outlook.is_vague).unwrap_or(limit);
        let most_ties = if is_blurred { 1 } else { MOST_TIES };
        outlook.ties.extend(self.ties_ahead(side, reach).map(|(_, tied)| tied).take(most_ties));
        outlook.is_vague |= outlook.ties.len() == MOST_TIES;
        self.state.looks += outlook.ties.len();
        let best_marked = self.best_marked(side).map(|slot| place(&self.orders[slot]));
        let is_hindered = !outlook.ties.is_empty() || best_marked.is_some_and(|best| best <= reach);
        outlook.meets_own = plan.takes.is_empty() && plan.own_offer().is_some() && !is_hindered;
        outlook.touch.takes = (is_hindered || !outlook.marks.is_empty()).then_some((side, reach));
    }

    /// The last place that an order looks at, unless that is its limit.
    fn reach_of(&self, plan: &Plan) -> Option<Place> {
        let worst = plan.takes.last().filter(|_| plan.left == 0).map(|(slot, _)| *slot);
        plan.own_offer().or(worst).map(|slot| place(&self.orders[slot]))
    }
}
