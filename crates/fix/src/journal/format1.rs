//! Reads a journal of format 1, once. Its types are as they were stored, and never change.

use crate::mass_cancel::MassCancel;
use crate::message::{Message, wall_clock};
use crate::orders::{self, Cancel, End, Replacement};
use crate::state::{self, MOST_KEPT, Named, Step, Task};
use crate::tags::MASS_CANCEL_REQUEST_TYPE;
use crate::terms;
use anyhow::{Result, ensure};
use harbourline_types::{
    Account, Action, ActionId, Digest, GroupId, Limit, Lots, Millis, SignedRequest, TimeInForce,
};
use serde::Deserialize;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

pub const MAGIC: &[u8] = b"harbourline fix 1\n";

#[derive(Deserialize)]
struct State {
    network: Digest,
    account: Account,
    next_in: u64,
    next_out: u64,
    kept: BTreeMap<u64, (Millis, Message)>,
    dropped: u64,
    held: Vec<Message>,
    cursors: BTreeMap<GroupId, u64>,
    calls: BTreeMap<ActionId, (Arc<SignedRequest>, Purpose)>,
    orders: BTreeMap<ActionId, Order>,
    _indexes: (HashMap<ActionId, ActionId>, HashMap<String, ActionId>, Vec<ActionId>),
    mass_cancels: BTreeMap<String, Progress>,
    serial: u64,
}

#[derive(Deserialize)]
enum Purpose {
    Order(ActionId),
    MassCancel(String),
}

/// A mass cancel's scope, groups left, orders closed and failure.
type Progress = (String, usize, u64, Option<String>);
type Terms = (String, Limit, TimeInForce, Option<Millis>);

#[derive(Deserialize)]
struct Order {
    id: ActionId,
    terms: Terms,
    previous: Option<String>,
    parts: Vec<(ActionId, Lots)>,
    is_escrowed: bool,
    filled: Lots,
    value: u128,
    change: Option<Requested>,
    end: Option<End>,
}

#[derive(Deserialize)]
enum Requested {
    Cancel((ActionId, String)),
    Replacement(ActionId, Terms),
}

#[derive(Deserialize)]
enum Change {
    Expecting(u64),
    Sent(Option<(Millis, Message)>),
    Reset,
    Held(Message),
    Released,
    Cursor(GroupId, u64),
    Call(ActionId, Option<(Arc<SignedRequest>, Purpose)>),
    Order(Box<Order>),
    MassCancel(String, Option<Progress>),
}

pub fn read(mut frames: &[u8]) -> Result<state::State> {
    let old = super::replay(&mut frames, &[], |changes| changes, State::apply)?;
    // This format has no mark, so a torn write looks like damage.
    ensure!(
        frames.is_empty(),
        "{}. If the machine lost power, start the gateway that wrote it once instead",
        super::DAMAGED
    );
    Ok(old.convert())
}

impl State {
    fn apply(&mut self, change: Change) {
        self.serial += 1;
        match change {
            Change::Expecting(number) => self.next_in = number,
            Change::Sent(report) => {
                self.kept.extend(report.map(|report| (self.next_out, report)));
                self.next_out += 1;
                if self.kept.len() > MOST_KEPT {
                    self.dropped = self.kept.pop_first().map_or(0, |(number, _)| number);
                }
            }
            Change::Reset => {
                (self.next_in, self.next_out, self.dropped) = (1, 1, 0);
                self.kept.clear();
            }
            Change::Held(report) => self.held.push(report),
            Change::Released => self.held.clear(),
            Change::Cursor(asset, sequence) => _ = self.cursors.insert(asset, sequence),
            Change::Call(id, Some(call)) => _ = self.calls.insert(id, call),
            Change::Call(id, None) => _ = self.calls.remove(&id),
            Change::Order(order) => _ = self.orders.insert(order.id, *order),
            Change::MassCancel(name, Some(left)) => _ = self.mass_cancels.insert(name, left),
            Change::MassCancel(name, None) => _ = self.mass_cancels.remove(&name),
        }
    }

    fn convert(self) -> state::State {
        let mut new = state::State::new(self.network, self.account);
        (new.next_in, new.next_out, new.serial) = (self.next_in, self.next_out, self.serial);
        (new.kept, new.dropped, new.held) = (self.kept, self.dropped, self.held.into());
        // That format forgot all of an order's ClOrdIDs but the last two.
        (new.cursors, new.remembers_from) = (self.cursors, wall_clock());
        let numbers: HashMap<_, _> =
            self.orders.into_iter().map(|(id, order)| (id, order.add_to(&mut new))).collect();
        for (name, (scope, groups_left, closed, failure)) in self.mass_cancels {
            let echo = Message::new("").with(MASS_CANCEL_REQUEST_TYPE, scope);
            let failures = failure.into_iter().collect();
            let all = MassCancel { echo, market: None, number: 0, groups_left, closed, failures };
            new.apply(state::Change::Name(name, Named::MassCancel(all.into()), 0));
        }
        for (id, (request, purpose)) in self.calls {
            let task = match (purpose, &request.request.actions[..]) {
                (Purpose::MassCancel(name), &[(_, Action::CancelAll { market })]) => {
                    Some(Task::CancelAll { name, market })
                }
                (Purpose::Order(order), [(_, Action::Place(_))]) => (numbers.get(&order))
                    .map(|&number| Task::Place { order: number, replaces: order != id, by: 0 }),
                (Purpose::Order(order), _) => {
                    numbers.get(&order).map(|&order| Task::Cancel { order })
                }
                _ => None,
            };
            let (Some(task), number) = (task, new.serial) else { continue };
            new.apply(state::Change::Step(
                number,
                Some(Step { group: id.group, task, sent: None }),
            ));
            let call = state::Call { request, steps: vec![number], is_admitted: false };
            new.apply(state::Change::Call(number, call));
        }
        new
    }
}

impl Order {
    /// Gives its number.
    fn add_to(self, state: &mut state::State) -> u64 {
        let convert = |(name, limit, tif, expires_at): Terms| terms::Terms {
            name,
            limit,
            tif,
            expires_at,
            account: None,
        };
        let Order { id, parts, is_escrowed, filled, value, end, .. } = self;
        let (number, id) = (state.serial, Some(id));
        let start = orders::Order::new(number, convert(self.terms));
        let mut order = orders::Order { id, parts, is_escrowed, filled, value, ..start };
        match self.change {
            Some(Requested::Cancel((_, name))) => {
                let name = Some(name).filter(|name| *name != order.terms.name);
                order.cancel = Some(Cancel { name, is_announced: false });
            }
            Some(Requested::Replacement(id, terms)) => {
                order.replacement =
                    Some(Replacement { id: Some(id), ..Replacement::new(convert(terms)) })
            }
            None => {}
        }
        for name in order.live_names().chain(&self.previous) {
            state.apply(state::Change::Name(name.clone(), Named::Order(number), 0));
        }
        // A ClOrdID is retired when its order stops having it, so the order goes through its past.
        if let Some(name) = self.previous {
            let terms = terms::Terms { name, ..order.terms.clone() };
            state.apply(state::Change::Order(orders::Order::new(number, terms).into()));
        }
        state.apply(state::Change::Order(order.clone().into()));
        state.apply(state::Change::Order(orders::Order { end, ..order }.into()));
        number
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Written by the gateway of format 2, while the group of its sell orders was paused.
    const STORED: &[u8] = include_bytes!("format1.journal");

    #[test]
    fn a_stored_journal_opens_with_all_that_was_under_way() {
        let state = read(&STORED[MAGIC.len()..]).unwrap();
        assert_eq!((state.next_in, state.next_out, state.kept.len()), (10, 8, 6));
        let [replaced, ended, quote] = ["a", "ended", "requote"].map(|it| state.named(it).unwrap());
        assert_eq!((&*replaced.terms.name, replaced.filled, replaced.leaves()), ("b", 400, 600));
        assert_eq!(replaced.cancel.as_ref().unwrap().name.as_deref(), Some("c"));
        assert_eq!((ended.status(), &*ended.terms.name), ('4', "gone"));
        for action in [quote.id, quote.replacement.as_ref().unwrap().id] {
            assert_eq!(state.holding(action.unwrap()).unwrap().number, quote.number);
        }
        assert!(
            matches!(state.use_of("all"), Some(Named::MassCancel(all)) if all.groups_left == 1)
        );
        assert_eq!((state.steps.len(), state.calls.len()), (3, 3));
        assert!(state.steps.values().all(|step| step.sent.is_some()));
    }

    #[test]
    fn a_damaged_length_is_not_taken_for_the_end() {
        let (mut rest, frames) = (&STORED[MAGIC.len()..], &STORED[MAGIC.len()..]);
        while !rest.is_empty() {
            let mut damaged = frames.to_vec();
            damaged[frames.len() - rest.len() + 3] ^= 1;
            assert!(read(&damaged).is_err());
            super::super::take_frame(&mut rest).unwrap();
        }
    }
}
