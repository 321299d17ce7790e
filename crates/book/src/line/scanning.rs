//! Goes through the line, and runs each entry or marks what it would use (D10, D15).

use super::outlook::Outlook;
use super::shadow::Touch;
use super::{Turn, Waiter};
use crate::order::{NEVER, Order};
use crate::orders::place;
use crate::sweeps::Tried;
use crate::taking::Running;
use crate::{Book, Event};
use harbourline_types::book::{Entry, MOST_WAITING_ORDERS, Sweeping};
use harbourline_types::{Millis, Reason, Side};

impl Book {
    pub(crate) fn begin_scan(&mut self) {
        let line = &mut self.state.line;
        line.seen.append(&mut line.unseen);
        std::mem::swap(&mut line.seen, &mut line.unseen);
        (line.is_stale, line.is_rough, line.stale_at, line.shadow) = Default::default();
        // What comes while the book is down must be in it before it is up (D17).
        line.may_scan = self.state.down.is_some();
        for side in [Side::Buy, Side::Sell] {
            while let Some(slot) = self.orders.best_marked(side) {
                self.orders.change(slot, |offer| offer.marked = 0);
            }
        }
    }

    pub(crate) fn step_line(&mut self) {
        let Some(waiter) = self.state.line.unseen.pop_front() else { return self.join_next() };
        match &waiter.entry {
            Entry::Sweep(_) if !self.state.line.sweeps.contains(&waiter.ticket.number) => {}
            Entry::Sweep(sweep) => self.scan_sweep(&sweep.clone(), waiter),
            _ => self.scan(waiter),
        }
    }

    fn scan(&mut self, mut waiter: Waiter) {
        let looks = self.state.looks;
        let last_end = self.last_end_for(&mut waiter);
        if waiter.is_yielding && !self.would_meet_any(&waiter) {
            (waiter.is_yielding, waiter.has_yielded) = (false, true);
        }
        let mut outlook = self.outlook(&waiter);
        if self
            .wait_to_yield(&waiter, &outlook, last_end)
            .is_some_and(|it| self.yields(&mut waiter, it))
        {
            outlook = self.outlook(&waiter);
        }
        let warned = self.warned_until(&waiter, &outlook);
        let (line, now) = (&mut self.state.line, self.state.now);
        let doubt = self.state.ties.awaited_until(&outlook.ties, waiter.placed_at).max(warned);
        let doubt = doubt.filter(|until| now < *until);
        // Its group may have answered a plain order as saved, while the book is down (D18).
        let is_early = (waiter.placed_at.is_none() || waiter.is_yielding)
            && !(waiter.is_plain_order() && self.state.down.is_some());
        let is_blocked = outlook.follows_stop || line.shadow.blocks(&outlook.touch);
        if !is_early && !is_blocked && doubt.is_none() {
            // An edit ahead whose old offer this takes may now take less, and keep fewer waiting.
            line.is_rough |=
                outlook.marks.iter().any(|(slot, _)| line.shadow.names(&self.orders[*slot]));
            line.is_rough |= line.shadow.has_yielder && waiter.entry.is_end();
            self.apply(waiter, false);
        } else if waiter.is_plain_order() && !waiter.has_waited && !self.has_room() {
            self.apply(waiter, true);
        } else {
            if doubt.is_some() && outlook.touch.ends.is_none_or(|_| outlook.touch.takes.is_some()) {
                self.note_hindrances(&outlook.ties);
            }
            self.keep_waiting(waiter, outlook, (doubt, looks));
        }
    }

    fn scan_sweep(&mut self, sweep: &Sweeping, waiter: Waiter) {
        let (looks, may_wait) = (self.state.looks, waiter.has_waited || self.has_room());
        let is_blurred = self.state.line.shadow.is_blurred(sweep.side.opposite());
        let until = self.state.ties.waits_until(waiter.ticket);
        // Those behind it have not allowed for more than its marks.
        let is_kept_to_marks = !sweep.is_alone && !self.state.line.unseen.is_empty();
        let marked = if is_kept_to_marks { &waiter.touch.wants[..] } else { &[] };
        let tried = match until.filter(|until| is_blurred && self.state.now < *until) {
            Some(until) if self.state.down.is_none() => Tried::Waits(Vec::new(), until),
            _ => self.try_sweep((waiter.ticket, sweep), may_wait, marked),
        };
        let line = &mut self.state.line;
        let (marks, until) = match tried {
            Tried::Waits(marks, until) => (marks, until),
            Tried::Done => return line.forget_sweep(waiter.ticket),
            Tried::GoesBack => {
                return line.unseen.push_back(Waiter { touch: Touch::default(), ..waiter });
            }
        };
        let offers = marks.iter().map(|(slot, _)| &self.orders[*slot]);
        let wants = offers.map(|offer| (offer.side, place(offer))).collect();
        let is_vague =
            marks.iter().any(|(slot, _)| self.state.line.shadow.covers_whole(&self.orders[*slot]));
        let touch = Touch { wants, ..Touch::default() };
        let outlook = Outlook { touch, marks, is_vague, ..Outlook::default() };
        self.keep_waiting(waiter, outlook, (Some(until), looks));
    }

    pub(super) fn has_room(&self) -> bool {
        self.state.line.shadow.orders < MOST_WAITING_ORDERS
    }

    /// The scan is stale at `until`, or when any order that this one counts on expires.
    fn keep_waiting(
        &mut self,
        mut waiter: Waiter,
        Outlook { touch, marks, ties, is_vague, .. }: Outlook,
        (until, looks_before): (Option<Millis>, usize),
    ) {
        self.note_wait(&mut waiter);
        let (line, now) = (&mut self.state.line, self.state.now);
        let own_expiry = waiter.entry.placing().and_then(|new| new.expires_at);
        let mut until = [until, own_expiry.filter(|time| now < *time)].into_iter().flatten().min();
        for (slot, lots) in marks.into_iter().chain(ties.iter().map(|tied| (tied.slot, 0))) {
            self.orders.change(slot, |offer| offer.marked += lots.min(offer.free()));
            let offer = &self.orders[slot];
            line.shadow.add_maker(offer);
            until = until.into_iter().chain([offer.expires_at]).min();
        }
        line.stale_at = line.stale_at.into_iter().chain(until.filter(|time| *time != NEVER)).min();
        line.shadow.add(&touch);
        line.shadow.has_yielder |= waiter.is_yielding;
        line.shadow.orders += usize::from(waiter.is_plain_order() || waiter.is_sweep());
        if let Some(side) = touch.takes.or(touch.wants.first().copied()).map(|(side, _)| side) {
            let looks = self.state.looks - looks_before;
            if line.shadow.is_blurred(side) && !waiter.is_sweep() {
                // So a scan that runs nothing fits in one commit, however long the line is.
                self.state.looks = looks_before;
            }
            line.shadow.spend(side, looks);
            is_vague.then(|| line.shadow.blur(side));
        }
        line.seen.push_back(Waiter { touch, ..waiter });
    }

    /// An order that `finds_no_room` to wait is refused (D24).
    fn apply(
        &mut self,
        Waiter { number, came_at, ticket, entry, turn, wait, is_from_outage, .. }: Waiter,
        finds_no_room: bool,
    ) {
        let line = &mut self.state.line;
        line.count -= 1;
        let created = entry.placing().map(|new| (ticket.side, new.party.order));
        created.map(|new| line.creates.remove(&new));
        let veto = created.and_then(|new| line.vetoes.remove(&new));
        let veto = veto.or(self
            .state
            .down
            .filter(|it| it.closes_market() && created.is_some() && entry.is_end()));
        self.state.events.extend(veto.map(|reason| Event::Vetoed(ticket, reason)));
        let is_barred = finds_no_room || turn == Turn::Lost;
        self.state.events.extend(is_barred.then_some(Event::Barred(ticket)));
        self.emit(Event::Released(ticket));
        let new = entry.placing().filter(|_| self.state.down.is_none());
        match new.map(|new| Order::new(new, 0, 0).rests()) {
            Some(false) => self.state.turns.note_trade(self.state.now),
            Some(true) if ticket.side == Side::Buy => self.state.turns.note_bid(came_at),
            _ => {}
        }
        match &entry {
            Entry::Place { order, .. } if is_barred || veto.is_some() => {
                self.refuse(ticket, order, veto.unwrap_or(Reason::Contended))
            }
            Entry::Place { order, .. } => {
                let (named, order) = (order.named, Order::new(order, number, order.counted));
                self.run(Running { ticket, order, named });
            }
            Entry::End { order, .. } => self.end(ticket, order),
            Entry::Reduce { order, lots, .. } => self.reduce(ticket, order, *lots),
            Entry::Replace(edit) => {
                self.replace((ticket, number, wait.fence), edit, (is_barred, veto), is_from_outage)
            }
            Entry::Stop(stop) => {
                let (stops, owner) = (&mut self.state.line.stops, (ticket.side, stop.owner));
                stops.extract_if(owner..=owner, |_, (last, _)| *last == number).for_each(drop);
                self.stop(ticket, (stop.owner, stop.scope), number)
            }
            _ => unreachable!("a sweep is tried instead, and the others are nonsense"),
        }
    }
}
