//! All that a session must not forget. It changes only by [`Change`]s, which the journal replays.

use crate::drop_copy::{FormerNames, Labels};
use crate::mass_cancel::MassCancel;
use crate::message::Message;
use crate::orders::Order;
use crate::tags::*;
use crate::trace::{self, Streak};
use harbourline_types::{
    Account, Action, ActionId, Digest, GroupId, MarketId, Millis, RecordRef, SignedRequest,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

/// Reports that can be sent again. A client that asks for an older one is logged out.
pub const MOST_KEPT: usize = 200_000;
/// Stands for the step of a setting of the switch, whose outcome shows in its orders'.
pub const NO_STEP: u64 = u64::MAX;
/// ClOrdIDs of what is over that still cannot be used again. An ended order goes with its last.
pub const MOST_RETIRED: usize = if cfg!(test) { 50 } else { 300_000 };

#[derive(Serialize, Deserialize)]
pub struct State {
    pub network: Digest,
    pub account: Account,
    pub next_in: u64,
    pub next_out: u64,
    /// The reports that have been sent, by number, with their times.
    pub kept: BTreeMap<u64, (Millis, Message)>,
    /// The number of the newest report that is no longer kept.
    pub dropped: u64,
    /// Reports from while the client was away or behind. They get their numbers as it reads.
    pub held: VecDeque<Message>,
    /// In each asset, the account's last change that has been reported.
    pub cursors: BTreeMap<GroupId, u64>,
    /// What has been asked for and has no outcome yet, in the order of asking.
    pub steps: BTreeMap<u64, Step>,
    /// The signed requests that carry those. A restart sends the same bytes again.
    pub calls: BTreeMap<u64, Call>,
    pub orders: HashMap<u64, Order>,
    by_action: HashMap<ActionId, u64>,
    /// By ClOrdID.
    names: HashMap<String, Name>,
    /// Each with its [`Name::serial`], oldest first.
    retired: VecDeque<(String, u64)>,
    /// A ClOrdID that came before this time may have been forgotten.
    pub remembers_from: Millis,
    pub labels: Labels,
    /// Counts the changes, and so gives numbers that are never used twice.
    pub serial: u64,
    /// When a drop copy first ran, by this machine's clock.
    pub copies_since: Option<Millis>,
    /// For the step of each mass cancel that is signed, the orders that history shows it to have closed.
    pub swept: BTreeMap<u64, u32>,
    /// And where history has closes that may be its.
    pub streaks: BTreeMap<u64, Vec<Streak>>,
    /// The client has shown that it has read all messages with lower numbers.
    pub read_below: u64,
    /// The orders that claim before they rest, and have yet to be reported as new.
    pub arriving: BTreeSet<u64>,
    /// The new orders that may yet follow their symbols to successors, each with the ClOrdID of any mass
    /// cancel that has overtaken it.
    pub by_symbol: HashMap<u64, Option<String>>,
    pub former_names: FormerNames,
    /// For a drop copy, by order: the reductions that it has read before the sessions that sent them.
    pub reductions: HashMap<ActionId, ActionId>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Name {
    of: Named,
    came_at: Millis,
    serial: u64,
    /// The ledger's order that was placed under it.
    placed: Option<ActionId>,
}

/// What a ClOrdID was used for.
#[derive(Clone, Serialize, Deserialize)]
pub enum Named {
    /// This order, or a change to it.
    Order(u64),
    MassCancel(Box<MassCancel>),
    /// A request that the gateway itself turned down.
    Refused,
    /// A change to this order that was taken on, and then rejected. The order never had the name.
    Rejected(u64),
    /// A change to this order that the gateway itself turned down.
    RefusedChange(u64),
}

/// One action for the ledger.
#[derive(Clone, Serialize, Deserialize)]
pub struct Step {
    pub group: GroupId,
    pub task: Task,
    /// The key of its call, and its id, once it is signed.
    pub sent: Option<(u64, ActionId)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Task {
    /// A new order or a replacement. It is rejected unless it is signed `by` that time.
    Place {
        order: u64,
        replaces: bool,
        by: Millis,
    },
    Cancel {
        order: u64,
    },
    CancelAll {
        name: String,
        market: Option<MarketId>,
    },
    /// Goes with the cancel of an order whose replacement is signed, and may or may not take effect.
    CancelReplaced {
        order: u64,
    },
    /// Stands in for a change to a smaller size that the ledger has refused.
    CancelUnreduced {
        order: u64,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Call {
    pub request: Arc<SignedRequest>,
    /// The step of each of its actions, or [`NO_STEP`].
    pub steps: Vec<u64>,
    /// Whether its group is known to have admitted it and run its cancels. Its orders may still wait.
    pub is_admitted: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Change {
    Expecting(u64),
    /// The next number is used. Only a report is kept.
    Sent(Option<(Millis, Message)>),
    Reset,
    Held(Message),
    /// Journals of format 2 sent all that was held at once.
    Released,
    Cursor(GroupId, u64),
    /// A call ends with the last of its steps.
    Step(u64, Option<Step>),
    Call(u64, Call),
    Admitted(u64),
    Order(Box<Order>),
    Name(String, Named, Millis),
    /// The oldest report that was held is sent at this time.
    Passed(Millis),
    Swept(u64),
    MayHaveSwept(u64, RecordRef),
    ReadBelow(u64),
    /// The reports that the client may not have read are held again, ahead of the rest.
    UnreadHeld,
    Arriving(u64),
    Arrived(u64),
    BySymbol(u64, Option<String>),
    /// The ledger's order had this ClOrdID up to this record.
    NamedUntil(ActionId, String, RecordRef),
    ReducedBy(ActionId, Option<ActionId>),
}

impl Call {
    /// Whether all its cancels have run once the action at `position` has. A cancel waits for its
    /// fence (D10), and no order follows one in its request.
    pub fn is_shown_by(&self, position: usize) -> bool {
        let actions = &self.request.request.actions;
        actions[position..].iter().all(|(_, it)| matches!(it, Action::Place(_)))
    }
}

impl State {
    pub fn new(network: Digest, account: Account) -> State {
        State {
            network,
            account,
            next_in: 1,
            next_out: 1,
            kept: BTreeMap::new(),
            dropped: 0,
            held: VecDeque::new(),
            cursors: BTreeMap::new(),
            steps: BTreeMap::new(),
            calls: BTreeMap::new(),
            orders: HashMap::new(),
            by_action: HashMap::new(),
            names: HashMap::new(),
            retired: VecDeque::new(),
            remembers_from: 0,
            labels: Labels::default(),
            serial: 0,
            copies_since: None,
            swept: BTreeMap::new(),
            streaks: BTreeMap::new(),
            read_below: 1,
            arriving: BTreeSet::new(),
            by_symbol: HashMap::new(),
            former_names: FormerNames::default(),
            reductions: HashMap::new(),
        }
    }

    /// What has been sent of orders and trades, and may not have been read. A Reject names a message
    /// by its number and a status is of its moment, so neither would mean the same later.
    pub fn unread(&self) -> impl DoubleEndedIterator<Item = &Message> {
        let lasts = |report: &&Message| {
            ![REJECT, BUSINESS_MESSAGE_REJECT].contains(&&*report.kind)
                && report.get(EXEC_TYPE) != Some("I")
        };
        self.kept.range(self.read_below..).map(|(_, (_, report))| report).filter(lasts)
    }

    pub fn use_of(&self, name: &str) -> Option<&Named> {
        self.names.get(name).map(|name| &name.of)
    }

    pub fn mass_cancels(&self) -> impl Iterator<Item = (&String, &crate::mass_cancel::MassCancel)> {
        self.names.iter().filter_map(|(name, it)| match &it.of {
            Named::MassCancel(all) => Some((name, &**all)),
            _ => None,
        })
    }

    /// The order that has, or has had, this ClOrdID.
    pub fn named(&self, name: &str) -> Option<&Order> {
        let Named::Order(number) = self.use_of(name)? else { return None };
        self.orders.get(number)
    }

    /// The order that a rejected change with this ClOrdID was meant for.
    pub fn unchanged_by(&self, name: &str) -> Option<&Order> {
        let (Named::Rejected(number) | Named::RefusedChange(number)) = self.use_of(name)? else {
            return None;
        };
        self.orders.get(number)
    }

    /// The order that a ledger's order is a part of, unless that part has ended.
    pub fn holding(&self, action: ActionId) -> Option<Order> {
        self.orders.get(self.by_action.get(&action)?).cloned()
    }

    /// The call that carries `action`, with its key and the action's position, unless it is admitted.
    pub fn unadmitted_call(&self, action: ActionId) -> Option<(u64, &Call, usize)> {
        let is_meant =
            |call: &Call| !call.is_admitted && call.request.request.group == action.group;
        self.calls.iter().filter(|(_, call)| is_meant(call)).find_map(|(key, call)| {
            Some((*key, call, call.request.request.identified().position(|it| it.0 == action)?))
        })
    }

    /// The open orders that the ledger may have. One that is being replaced may come twice.
    pub fn signed_orders(&self) -> impl Iterator<Item = &Order> {
        self.by_action.values().filter_map(|number| self.orders.get(number))
    }

    pub fn has_signed_order_in(&self, group: GroupId) -> bool {
        self.by_action.keys().any(|action| action.group == group)
    }

    pub fn open_order(&self, number: u64) -> Option<&Order> {
        self.orders.get(&number).filter(|order| order.end.is_none())
    }

    pub fn apply(&mut self, change: Change) {
        self.serial += 1;
        match change {
            Change::Expecting(number) => self.next_in = number,
            Change::Sent(report) => self.use_number(report),
            Change::Passed(time) => {
                let report = self.held.pop_front();
                self.use_number(report.map(|report| (time, report)));
            }
            Change::Swept(step) => *self.swept.entry(step).or_default() += 1,
            Change::MayHaveSwept(step, at) => {
                trace::add_close(self.streaks.entry(step).or_default(), at)
            }
            Change::Reset => {
                (self.next_in, self.next_out, self.dropped, self.read_below) = (1, 1, 0, 1);
                self.kept.clear();
            }
            Change::ReadBelow(number) => self.read_below = self.read_below.max(number),
            Change::UnreadHeld => {
                let again = Vec::from_iter(self.unread().rev().map(Message::resent));
                again.into_iter().for_each(|report| self.held.push_front(report));
            }
            Change::Arriving(order) => _ = self.arriving.insert(order),
            Change::Arrived(order) => _ = self.arriving.remove(&order),
            Change::BySymbol(order, stop) => _ = self.by_symbol.insert(order, stop),
            Change::NamedUntil(order, name, at) => self.former_names.add(order, name, at),
            Change::ReducedBy(order, Some(id)) => _ = self.reductions.insert(order, id),
            Change::ReducedBy(order, None) => _ = self.reductions.remove(&order),
            Change::Held(report) => self.held.push_back(report),
            Change::Released => self.held.clear(),
            Change::Cursor(asset, sequence) => _ = self.cursors.insert(asset, sequence),
            Change::Step(number, step) => self.set_step(number, step),
            Change::Call(key, call) => {
                for (number, (id, _)) in call.steps.iter().zip(call.request.request.identified()) {
                    self.steps.entry(*number).and_modify(|step| step.sent = Some((key, id)));
                }
                self.calls.insert(key, call);
            }
            Change::Admitted(key) => {
                _ = self.calls.entry(key).and_modify(|it| it.is_admitted = true)
            }
            Change::Order(order) => self.store(*order),
            Change::Name(name, of, came_at) => {
                let is_over = match &of {
                    Named::Order(_) => false,
                    Named::MassCancel(all) => all.groups_left == 0,
                    Named::Refused | Named::Rejected(_) | Named::RefusedChange(_) => true,
                };
                let serial = self.serial;
                self.names.insert(name.clone(), Name { of, came_at, serial, placed: None });
                if is_over {
                    self.retire(name);
                }
            }
        }
    }

    fn use_number(&mut self, report: Option<(Millis, Message)>) {
        self.kept.extend(report.map(|report| (self.next_out, report)));
        self.next_out += 1;
        if self.kept.len() > MOST_KEPT {
            self.dropped = self.kept.pop_first().map_or(0, |(number, _)| number);
        }
    }

    fn set_step(&mut self, number: u64, step: Option<Step>) {
        self.swept.remove(&number);
        self.streaks.remove(&number);
        let old = match step {
            Some(step) => self.steps.insert(number, step),
            None => self.steps.remove(&number),
        };
        let Some((key, _)) = old.and_then(|old| old.sent) else { return };
        let is_open = |number| {
            self.steps.get(number).is_some_and(|step| step.sent.is_some_and(|sent| sent.0 == key))
        };
        if self.calls.get(&key).is_some_and(|call| !call.steps.iter().rev().any(is_open)) {
            self.calls.remove(&key);
        }
    }

    fn store(&mut self, order: Order) {
        let mut over = Vec::new();
        if let Some(old) = self.orders.get(&order.number) {
            old.actions().for_each(|action| _ = self.by_action.remove(&action));
            // A reduction's name goes to the ledger's order, which stays the same.
            if let Some(harbourline_types::Action::Reduce { order: part, .. }) = old.reduction()
                && old.terms.name != order.terms.name
                && order.parts.last().is_some_and(|it| it.0 == part)
            {
                self.labels.add(part, order.id.unwrap_or(part), &order.terms.name);
                self.names.entry(old.terms.name.clone()).and_modify(|it| it.placed = None);
                old.replacement.iter().flat_map(|it| it.id).for_each(|id| self.labels.remove(id));
            }
            let is_over = |name: &&String| order.live_names().all(|live| live != *name);
            over.extend(old.live_names().filter(is_over).cloned());
            for text in over.iter().filter(|it| ![&old.terms.name, &order.terms.name].contains(it))
            {
                self.names.entry(text.clone()).and_modify(|it| it.of = Named::Rejected(old.number));
            }
        }
        self.by_action.extend(order.actions().map(|action| (action, order.number)));
        let own = order.parts.last().map(|newest| (newest.0, &order.terms.name));
        let next = order.replacement.as_ref().and_then(|it| Some((it.id?, &it.terms.name)));
        for (action, text) in own.into_iter().chain(next) {
            if let Some(name) = self.names.get_mut(text)
                && name.placed != Some(action)
            {
                name.placed.replace(action).into_iter().for_each(|old| self.labels.remove(old));
                self.labels.add(action, order.id.unwrap_or(action), text);
            }
        }
        if order.end.is_some() {
            self.arriving.remove(&order.number);
        }
        if order.end.is_some() || order.is_escrowed {
            self.by_symbol.remove(&order.number);
        }
        self.orders.insert(order.number, order);
        over.into_iter().for_each(|name| self.retire(name));
    }

    fn retire(&mut self, text: String) {
        self.retired.extend(self.names.get(&text).map(|name| (text.clone(), name.serial)));
        if self.retired.len() > MOST_RETIRED
            && let Some((text, serial)) = self.retired.pop_front()
            && self.names.get(&text).is_some_and(|name| name.serial == serial)
            && let Some(name) = self.names.remove(&text)
        {
            self.remembers_from = self.remembers_from.max(name.came_at + 1);
            name.placed.into_iter().for_each(|action| self.labels.remove(action));
            if let Named::Order(number) = name.of
                && self.orders.get(&number).is_some_and(|order| order.terms.name == text)
            {
                self.orders.remove(&number);
            }
        }
    }
}
