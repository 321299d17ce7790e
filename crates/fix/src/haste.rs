//! A cancel that has waited a second for the orders that it cancels waits no longer. Those that are
//! still here end here, and the ledger bars those that it overtakes (O5, O8).
//!
//! A session that cancels and places faster than each can wait for the last would stay that second
//! behind, and place only stale orders. So once it is behind, it sends no order that it has cancelled.

use crate::message::wall_clock;
use crate::orders::End;
use crate::state::{Change, Named, Step, Task};
use crate::tags::SYMBOL;
use crate::terms::Cause;
use crate::trading::{PENDING_AFTER_MS, Trading, add_step};
use crate::turns::terms_of;
use crate::wire::Wire;
use harbourline_types::{GroupId, Millis};
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Range;

#[derive(Default)]
pub struct Haste {
    /// Steps with lower numbers have waited that long.
    pub below: u64,
    /// Recent ticks, each with the number that the next step would have got.
    ticks: VecDeque<(Millis, u64)>,
    /// The groups in which a cancel has ended an unsent order within that time, and when.
    behind: HashMap<GroupId, Millis>,
}

impl Haste {
    /// The numbers of the steps that have waited long enough since the last tick.
    fn tick(&mut self, now: Millis, serial: u64) -> Range<u64> {
        let before = self.below;
        self.ticks.push_back((now, serial));
        let is_over = |(time, _): &mut (Millis, u64)| time.abs_diff(now) >= PENDING_AFTER_MS;
        while let Some((_, serial)) = self.ticks.pop_front_if(is_over) {
            self.below = self.below.max(serial);
        }
        before..self.below
    }
}

impl Trading {
    pub fn hasten_cancels(&mut self, wire: &mut Wire, now: Millis) {
        let due = self.haste.tick(now, wire.state.serial);
        self.hasten(wire, due, now);
    }

    /// Lets no cancel so far wait at all.
    pub fn hasten_all(&mut self, wire: &mut Wire) {
        let before = std::mem::replace(&mut self.haste.below, wire.state.serial);
        self.hasten(wire, before..self.haste.below, wall_clock());
    }

    fn hasten(&mut self, wire: &mut Wire, due: Range<u64>, now: Millis) {
        let is_waiting = |(_, step): &(&u64, &Step)| step.sent.is_none();
        let (mut orders, mut halves) = (HashMap::new(), HashMap::new());
        for (&number, Step { group, task, .. }) in
            wire.state.steps.range(due.clone()).filter(is_waiting)
        {
            match task {
                Task::Cancel { order } => _ = orders.insert(*order, *group),
                Task::CancelAll { name, .. } => {
                    if let Some(Named::MassCancel(all)) = wire.state.use_of(name) {
                        let stops: &mut BTreeMap<_, _> = halves.entry(*group).or_default();
                        stops.insert(all.echo.get(SYMBOL), (number, name, all));
                    }
                }
                Task::Place { .. } | Task::CancelReplaced { .. } | Task::CancelUnreduced { .. } => {
                }
            }
        }
        if orders.is_empty() && halves.is_empty() {
            return;
        }
        let cancelled =
            wire.state.steps.range(..due.end).filter(is_waiting).filter_map(|(&number, step)| {
                let Task::Place { order, replaces, .. } = step.task else { return None };
                let market = terms_of(&wire.state, step)?.limit.market;
                let mut stops = halves.get(&step.group).into_iter().flat_map(BTreeMap::values);
                let stop =
                    stops.find(|(at, _, all)| number < *at && all.covers(&self.genesis, market));
                let stop = stop.map(|stop| stop.1.clone());
                (stop.is_some() || orders.contains_key(&order))
                    .then_some((number, order, replaces, stop))
            });
        for (number, order, replaces, stop) in Vec::from_iter(cancelled) {
            if !replaces {
                self.haste.behind.extend(orders.get(&order).map(|group| (*group, now)));
            }
            wire.change(Change::Step(number, None));
            self.withdraw(wire, order, replaces, stop, now);
        }
        for (order, group) in orders {
            let replacement = wire.state.open_order(order).and_then(|it| it.replacement.as_ref());
            if replacement.is_some_and(|it| it.escrowed.is_none()) {
                add_step(wire, group, Task::CancelReplaced { order });
            }
        }
    }

    /// Ends the unsent orders whose cancels have come, in the groups where the session is behind.
    pub fn skip_cancelled(&mut self, wire: &mut Wire, now: Millis) {
        let behind = &mut self.haste.behind;
        behind.retain(|_, at| now < *at + PENDING_AFTER_MS);
        if behind.is_empty() {
            return;
        }
        let is_moot = |order| {
            let order = wire.state.open_order(order);
            order.is_none_or(|order| order.id.is_none() && order.cancel.is_some())
        };
        let unsent = wire.state.steps.iter().filter(|(_, step)| step.sent.is_none());
        let moot = unsent.filter_map(|(&number, step)| match step.task {
            Task::Place { order, .. } | Task::Cancel { order }
                if behind.contains_key(&step.group) =>
            {
                is_moot(order).then_some((number, order, step.group))
            }
            _ => None,
        });
        let moot = Vec::from_iter(moot);
        if moot.is_empty() {
            return;
        }
        // A group with a step that could go now is holding nothing up.
        let ready = self.ready(&wire.state);
        for (number, order, group) in moot {
            if wire.state.open_order(order).is_some() && !ready.contains_key(&group) {
                self.haste.behind.insert(group, now);
            }
            wire.change(Change::Step(number, None));
            self.withdraw(wire, order, false, None, now);
        }
    }

    /// Ends an order or a replacement that no ledger has taken, perhaps for the mass cancel named `stop`.
    pub fn withdraw(
        &self,
        wire: &mut Wire,
        order: u64,
        replaces: bool,
        stop: Option<String>,
        now: Millis,
    ) {
        let Some(order) = wire.state.open_order(order).cloned() else { return };
        let why = Cause::Other.because("it was cancelled before it could be sent");
        if replaces {
            return self.refuse_placing(wire, order, true, why);
        }
        self.end(wire, order, (End::Canceled, why), now);
        if let Some(name) = stop
            && let Some(Named::MassCancel(mut all)) = wire.state.use_of(&name).cloned()
            && all.groups_left > 0
        {
            all.closed += 1;
            wire.change(Change::Name(name, Named::MassCancel(all), now));
        }
    }
}
