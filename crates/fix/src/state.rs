//! All that a session must not forget. It changes only by [`Change`]s, which the journal replays.

use crate::message::Message;
use crate::orders::Order;
use harbourline_types::{Account, ActionId, Digest, GroupId, Millis, SignedRequest};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

/// Reports that can be sent again. A client that asks for an older one is logged out.
const MOST_KEPT: usize = 200_000;
/// Ended orders whose status can be asked, and whose ClOrdIDs cannot be used again.
const MOST_ENDED: usize = 100_000;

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
    /// Reports from while the client was away. They get their numbers once it logs on.
    pub held: Vec<Message>,
    /// In each asset, the account's last change that has been reported.
    pub cursors: BTreeMap<GroupId, u64>,
    /// Signed requests with no outcome yet. A restart sends the same bytes again.
    pub calls: BTreeMap<ActionId, Call>,
    /// By OrderID, which is the id of an order's first action.
    pub orders: HashMap<ActionId, Order>,
    by_action: HashMap<ActionId, ActionId>,
    by_name: HashMap<String, ActionId>,
    ended: VecDeque<ActionId>,
    pub mass_cancels: BTreeMap<String, MassCancel>,
    /// Counts the changes, and so gives ids that are never used twice.
    pub serial: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Call {
    pub request: Arc<SignedRequest>,
    pub purpose: Purpose,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Purpose {
    /// A new order, a replacement or a cancel, with its OrderID.
    Order(ActionId),
    MassCancel(String),
}

/// One request to each group. It is answered when all are.
#[derive(Clone, Serialize, Deserialize)]
pub struct MassCancel {
    pub scope: String,
    pub groups_left: usize,
    pub closed: u64,
    pub failure: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Change {
    Expecting(u64),
    /// The next number is used. Only a report is kept.
    Sent(Option<(Millis, Message)>),
    Reset,
    Held(Message),
    Released,
    Cursor(GroupId, u64),
    Call(ActionId, Option<Call>),
    Order(Box<Order>),
    MassCancel(String, Option<MassCancel>),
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
            held: Vec::new(),
            cursors: BTreeMap::new(),
            calls: BTreeMap::new(),
            orders: HashMap::new(),
            by_action: HashMap::new(),
            by_name: HashMap::new(),
            ended: VecDeque::new(),
            mass_cancels: BTreeMap::new(),
            serial: 0,
        }
    }

    /// The order that has, or has had, this ClOrdID.
    pub fn named(&self, name: &str) -> Option<&Order> {
        self.orders.get(self.by_name.get(name)?)
    }

    /// The order that a ledger's order is a part of, unless it has ended.
    pub fn holding(&self, action: ActionId) -> Option<Order> {
        self.orders.get(self.by_action.get(&action)?).cloned()
    }

    pub fn apply(&mut self, change: Change) {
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
            Change::Order(order) => self.store(*order),
            Change::MassCancel(name, Some(left)) => _ = self.mass_cancels.insert(name, left),
            Change::MassCancel(name, None) => _ = self.mass_cancels.remove(&name),
        }
    }

    fn store(&mut self, order: Order) {
        if let Some(old) = self.orders.get(&order.id) {
            old.actions().for_each(|action| _ = self.by_action.remove(&action));
            old.names().for_each(|name| _ = self.by_name.remove(name));
        }
        self.by_action.extend(order.actions().map(|action| (action, order.id)));
        self.by_name.extend(order.names().map(|name| (name.clone(), order.id)));
        self.ended.extend(order.end.map(|_| order.id));
        self.orders.insert(order.id, order);
        if self.ended.len() > MOST_ENDED
            && let Some(oldest) = self.ended.pop_front().and_then(|id| self.orders.remove(&id))
        {
            oldest.names().for_each(|name| _ = self.by_name.remove(name));
        }
    }
}
