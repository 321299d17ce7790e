//! Who holds how much of the room for waiting actions, and where each action is (S1, B4).

use crate::tables::Lookup;
use crate::waits::Ticket;
use harbourline_types::{Account, ActionId, Request};
use std::collections::BTreeSet;

#[derive(Clone, Default)]
pub struct WaitingRoom {
    /// The ticket of each waiting action's request, and its position in that.
    pub places: Lookup<ActionId, (Ticket, usize)>,
    loads: Lookup<Account, usize>,
    by_load: BTreeSet<(usize, Account)>,
    load: usize,
}

/// A request is kept whole while any of it waits. A sweep counts once for each leg.
pub fn load_of(request: &Request) -> usize {
    request.actions.iter().map(|(_, action)| action.limits().count().max(1)).sum()
}

impl WaitingRoom {
    /// Counts a request that comes, or one that goes.
    pub fn weigh(&mut self, request: &Request, comes: bool) {
        let (owner, size) = (request.owner, load_of(request));
        let before = self.loads.remove(&owner).unwrap_or(0);
        let after = if comes { before + size } else { before - size };
        self.load = self.load + after - before;
        self.by_load.remove(&(before, owner));
        if after > 0 {
            self.loads.insert(owner, after);
            self.by_load.insert((after, owner));
        }
    }

    pub fn load(&self) -> usize {
        self.load
    }

    pub fn held_by(&self, owner: &Account) -> usize {
        self.loads.get(owner).copied().unwrap_or(0)
    }

    /// The owner that holds the most, if that is more than `load`.
    pub fn heavier_than(&self, load: usize) -> Option<Account> {
        self.by_load.last().filter(|(held, _)| *held > load).map(|(_, owner)| *owner)
    }
}
