//! The requests that wait for funds, in one line for each owner (S1). Each is here until its last action
//! has run or been refused, and counts in full toward its owner's share of the room (B4).

use crate::steps::step;
use crate::tables::Lookup;
use crate::waiting::Arrival;
use harbourline_types::{Account, Action, ActionId, Request, SignedRequest};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// A request's place in its line. Only the order of two places has a meaning.
pub type Ticket = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitingRequest {
    pub signed: Arc<SignedRequest>,
    /// From when its next action counts its wait.
    pub since: Arrival,
    /// The action that waits, and those that keep their turn behind it, each with its position.
    pub actions: VecDeque<(ActionId, usize)>,
}

#[derive(Clone, Default)]
struct Line {
    requests: BTreeMap<Ticket, WaitingRequest>,
    load: usize,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<WaitingRequest>", into = "Vec<WaitingRequest>")]
pub struct Requests {
    /// No line is empty.
    lines: BTreeMap<Account, Line>,
    tickets: Ticket,
    /// The ticket of each waiting action's request, and its position in that.
    places: Lookup<ActionId, (Ticket, usize)>,
    by_load: BTreeSet<(usize, Account)>,
    load: usize,
}

impl From<Vec<WaitingRequest>> for Requests {
    fn from(saved: Vec<WaitingRequest>) -> Requests {
        let mut requests = Requests::default();
        saved.into_iter().for_each(|request| requests.push(request));
        requests
    }
}

impl From<Requests> for Vec<WaitingRequest> {
    fn from(requests: Requests) -> Vec<WaitingRequest> {
        requests.lines.into_values().flat_map(|line| line.requests.into_values()).collect()
    }
}

/// A sweep counts once for each leg.
pub fn load_of(request: &Request) -> usize {
    request.actions.iter().map(|(_, action)| action.limits().count().max(1)).sum()
}

impl Requests {
    pub fn load(&self) -> usize {
        self.load
    }

    pub fn held_by(&self, owner: &Account) -> usize {
        self.lines.get(owner).map_or(0, |line| line.load)
    }

    /// The owner that holds the most, if that is more than `load`.
    pub fn heavier_than(&self, load: usize) -> Option<Account> {
        self.by_load.last().filter(|(held, _)| *held > load).map(|(_, owner)| *owner)
    }

    pub fn owners(&self) -> Vec<Account> {
        self.lines.keys().copied().collect()
    }

    /// Oldest first.
    pub fn of(
        &self,
        owner: &Account,
    ) -> impl DoubleEndedIterator<Item = (Ticket, &WaitingRequest)> {
        let line = self.lines.get(owner).into_iter().flat_map(|line| &line.requests);
        line.map(|(ticket, request)| (*ticket, request)).inspect(|_| step())
    }

    pub fn tickets(&self, owner: &Account) -> Vec<Ticket> {
        self.lines.get(owner).map_or(Vec::new(), |line| line.requests.keys().copied().collect())
    }

    pub fn get_mut(&mut self, owner: &Account, ticket: Ticket) -> Option<&mut WaitingRequest> {
        step();
        self.lines.get_mut(owner)?.requests.get_mut(&ticket)
    }

    /// The owner's action with this id, if that waits, and the ticket of its request.
    pub fn action(&self, owner: &Account, id: &ActionId) -> Option<(Ticket, &Action)> {
        let (line, &(ticket, position)) = (self.lines.get(owner)?, self.places.get(id)?);
        Some((ticket, &line.requests.get(&ticket)?.signed.request.actions[position].1))
    }

    pub fn push(&mut self, request: WaitingRequest) {
        self.tickets += 1;
        for (id, position) in &request.actions {
            self.places.insert(*id, (self.tickets, *position));
        }
        let (owner, size) = (request.signed.request.owner, load_of(&request.signed.request));
        self.lines.entry(owner).or_default().requests.insert(self.tickets, request);
        self.set_load(owner, self.held_by(&owner) + size);
    }

    fn set_load(&mut self, owner: Account, load: usize) {
        let before = std::mem::replace(&mut self.lines.entry(owner).or_default().load, load);
        self.load = self.load + load - before;
        self.by_load.remove(&(before, owner));
        match load {
            0 => _ = self.lines.remove(&owner),
            _ => _ = self.by_load.insert((load, owner)),
        }
    }

    /// Has one more action of a request wait, `at` that place among the others.
    pub fn lengthen(
        &mut self,
        owner: &Account,
        (ticket, at): (Ticket, usize),
        action: (ActionId, usize),
    ) {
        self.get_mut(owner, ticket).expect("the request waits").actions.insert(at, action);
        self.places.insert(action.0, (ticket, action.1));
    }

    /// Takes the first action out of a request. The next counts its wait from `arrival`.
    pub fn go_on(&mut self, owner: &Account, ticket: Ticket, arrival: Arrival) {
        let Some(request) = self.get_mut(owner, ticket) else { return };
        request.since = arrival;
        let first = request.actions.pop_front().map(|(id, _)| id);
        self.forget(owner, ticket, first.as_slice());
    }

    /// Takes the actions that `is_meant` picks out of a request, and gives their ids.
    pub fn shorten(
        &mut self,
        owner: &Account,
        ticket: Ticket,
        is_meant: impl Fn(ActionId, &Request, &Action) -> bool,
    ) -> Vec<ActionId> {
        let mut ended = Vec::new();
        let Some(WaitingRequest { signed, actions, .. }) = self.get_mut(owner, ticket) else {
            return ended;
        };
        actions.retain(|&(id, position)| {
            step();
            let ends = is_meant(id, &signed.request, &signed.request.actions[position].1);
            ended.extend(ends.then_some(id));
            !ends
        });
        self.forget(owner, ticket, &ended);
        ended
    }

    /// A request's wait is over once it has no action left.
    fn forget(&mut self, owner: &Account, ticket: Ticket, ended: &[ActionId]) {
        ended.iter().for_each(|id| _ = self.places.remove(id));
        let line = self.lines.get_mut(owner).expect("the request waits");
        if line.requests[&ticket].actions.is_empty() {
            let over = line.requests.remove(&ticket).map_or(0, |it| load_of(&it.signed.request));
            self.set_load(*owner, self.held_by(owner) - over);
        }
    }
}
