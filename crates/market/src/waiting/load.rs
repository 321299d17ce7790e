//! How much the requests in their owners' lines take up (S1, J7).

use crate::bounds::{MAX_WAITING_OF_ACCOUNT, STOP_WEIGHT};
use crate::waits::WaitingRequest;
use harbourline_types::{Account, Action, Order, Request};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

/// It follows from the lines. A request counts all its actions for as long as one waits.
#[derive(Default)]
pub struct Load {
    all: usize,
    /// Those whose next action takes an offer back.
    taking_back: usize,
    by_owner: BTreeMap<Account, usize>,
}

/// A stop looks through all that its owner has waiting, so it weighs more.
fn weight(request: &Request) -> usize {
    let is_stop = |action: &Action| {
        matches!(action, Action::CancelAll { .. } | Action::CancelAllAfter { .. })
    };
    request.actions.iter().map(|(_, action)| if is_stop(action) { STOP_WEIGHT } else { 1 }).sum()
}

/// What the request adds to [`Load::taking_back`].
pub fn taking_back(waiting: &WaitingRequest) -> usize {
    let actions = &waiting.signed.request.actions;
    let takes_back = waiting.actions.front().is_some_and(|(_, position)| {
        let action = &actions[*position].1;
        action.is_protective() || matches!(action, Action::Place(Order { replaces: Some(_), .. }))
    });
    if takes_back { actions.len() } else { 0 }
}

impl Load {
    /// What counts toward the limit that the whole group shares.
    pub fn shared(&self) -> usize {
        self.all - self.taking_back
    }

    pub fn has_room_for(&self, request: &Request) -> bool {
        self.by_owner.get(&request.owner).is_none_or(|own| *own < MAX_WAITING_OF_ACCOUNT)
    }

    pub fn add(&mut self, waiting: &WaitingRequest) {
        let request = &waiting.signed.request;
        self.all += request.actions.len();
        self.taking_back += taking_back(waiting);
        *self.by_owner.entry(request.owner).or_default() += weight(request);
    }

    pub fn remove(&mut self, waiting: &WaitingRequest) {
        let request = &waiting.signed.request;
        self.all -= request.actions.len();
        self.taking_back -= taking_back(waiting);
        if let Entry::Occupied(mut own) = self.by_owner.entry(request.owner) {
            *own.get_mut() -= weight(request);
            if *own.get() == 0 {
                own.remove();
            }
        }
    }

    /// Follows a change in a request's [`taking_back`].
    pub fn shift(&mut self, before: usize, after: usize) {
        self.taking_back = self.taking_back - before + after;
    }
}
