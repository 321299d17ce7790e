//! Turns steps into signed requests.

use super::Trading;
use crate::message::wall_clock;
use crate::state::{Call, Change, NO_STEP, Task};
use crate::turns;
use crate::wire::Wire;
use harbourline_types::{
    self as types, Action, ActionId, Extra, GroupId, Limit, Request, Seen, Stamp, limits,
};
use std::sync::Arc;

impl Trading {
    /// Puts the group's ready steps in one request. It goes out once the journal has it.
    pub(super) fn sign(
        &mut self,
        wire: &mut Wire,
        group: GroupId,
        (stamp, seen): (Stamp, Seen),
        is_for_cancels: bool,
    ) {
        let now = wall_clock();
        self.reject_overdue(wire, now);
        self.skip_cancelled(wire, now);
        let Some(key) = &self.key else { return };
        let lanes = self.ready_lanes(&wire.state);
        let ready = if is_for_cancels { lanes.cancels } else { lanes.first() }.remove(&group);
        let admit_by =
            stamp.time + self.genesis.timings.admit_within(self.client_config.valid_for_ms);
        let signer = Some(key.public()).filter(|signer| *signer != self.account);
        let plain = Request::new(self.account, group, admit_by, Vec::new());
        let (mut request, mut steps) =
            (Request { signer, stamp: Some(stamp), seen, ..plain }, Vec::new());
        let most = limits::MAX_ACTIONS - usize::from(self.switch.is_some());
        for step in ready.into_iter().flatten().take(most) {
            self.move_to_successor(wire, step);
            self.overtake_orders(wire, step);
            let number = rand::random();
            let cost = turns::cost(&self.genesis, &wire.state, &wire.state.steps[&step]);
            let identify = |action: &Action| request.id_for(number, action, []);
            // Its replacement may have taken effect since, which leaves one order to cancel.
            let is_spare = matches!(wire.state.steps[&step].task, Task::CancelReplaced { .. });
            let is_needed =
                |it: &Action| !is_spare || request.actions.iter().all(|(_, had)| had != it);
            let Some(action) = action_for(wire, step, identify).filter(is_needed) else {
                wire.change(Change::Step(step, None));
                continue;
            };
            if let Action::Place(_) = &action {
                self.funds.promised.insert(identify(&action), cost);
                self.signed_at.insert(group, now);
            }
            request.actions.push((number, action));
            steps.push(step);
        }
        if let Some(switch) = self.switch.as_mut().filter(|_| !request.is_protective()) {
            request.actions.insert(0, (rand::random(), switch.set(group, stamp)));
            steps.insert(0, NO_STEP);
        }
        let quotes =
            (0..=u8::MAX).zip(&request.actions).filter(|(_, it)| self.quotes && it.1.may_rest());
        request.extras.extend(quotes.map(|(position, _)| (position, Extra::Quote)));
        if !steps.is_empty() {
            let request = Arc::new(request.sign(self.genesis.id(), key));
            let call = Call { request, steps, is_admitted: false };
            self.unsent.push(call.clone());
            wire.change(Change::Call(wire.state.serial, call));
        }
    }
}

/// The action for a step. `None` if its order has ended meanwhile.
fn action_for(
    wire: &mut Wire,
    step: u64,
    identify: impl Fn(&Action) -> ActionId,
) -> Option<Action> {
    let (number, replaces) = match wire.state.steps.get(&step)?.task {
        Task::CancelAll { market, .. } => return Some(Action::CancelAll { market }),
        Task::Cancel { order } => {
            return Some(Action::Cancel { order: wire.state.open_order(order)?.actions().last()? });
        }
        Task::CancelReplaced { order } | Task::CancelUnreduced { order } => {
            return Some(Action::Cancel { order: wire.state.open_order(order)?.parts.last()?.0 });
        }
        Task::Place { order, replaces, .. } => (order, replaces),
    };
    let mut order = wire.state.open_order(number)?.clone();
    let (terms, replaces) = match replaces {
        true => (&order.replacement.as_ref()?.terms, Some(order.parts.last()?.0)),
        false => (&order.terms, None),
    };
    let limit = Limit { lots: terms.limit.lots.saturating_add(order.aborted), ..terms.limit };
    let placed = Action::Place(types::Order {
        expires_at: terms.expires_at,
        replaces,
        ..types::Order::new(limit, terms.tif)
    });
    let placed = order.reduction().filter(|_| replaces.is_some()).unwrap_or(placed);
    let id = identify(&placed);
    match order.replacement.as_mut().filter(|_| replaces.is_some()) {
        Some(replacement) => replacement.id = Some(id),
        None => {
            (order.id, order.parts) = (order.id.or(Some(id)), vec![(id, order.terms.limit.lots)])
        }
    }
    wire.change(Change::Order(order.into()));
    Some(placed)
}
