//! The reductions that came before their orders could be placed (O17).
//!
//! They end no offer yet, so nothing waits for them, and they wait for no fence.

use crate::tables::Key;
use harbourline_types::{Account, Height, Lots, MarketId, Millis, PublicKey};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EarlyReduction {
    pub id: Key,
    pub market: MarketId,
    pub lots: Lots,
    /// The granted key that signed it, and where that had last been revoked.
    pub signer: Option<(PublicKey, Height)>,
    /// Whether it has barred its order, or has shrunk it in its book. If that is never placed, it is then
    /// answered as a cancel.
    pub has_cancelled: bool,
}

/// An order, with the account that asks. So nobody can reduce another's.
type Of = (Key, Account);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Early {
    /// Oldest first. No list is empty.
    by_order: BTreeMap<Of, Vec<EarlyReduction>>,
    /// Those of the orders whose admit-by times have yet to pass, soonest first.
    admissible: BTreeSet<Of>,
    by_owner: BTreeMap<Account, usize>,
    all: usize,
}

impl Early {
    pub fn keep(&mut self, order: Of, reduction: EarlyReduction) {
        self.by_order.entry(order).or_default().push(reduction);
        self.admissible.insert(order);
        *self.by_owner.entry(order.1).or_default() += 1;
        self.all += 1;
    }

    pub fn of(&self, order: Of) -> &[EarlyReduction] {
        self.by_order.get(&order).map_or(&[], Vec::as_slice)
    }

    pub fn of_mut(&mut self, order: Of) -> &mut [EarlyReduction] {
        self.by_order.get_mut(&order).map_or(&mut [], Vec::as_mut_slice)
    }

    pub fn take(&mut self, order: Of) -> Vec<EarlyReduction> {
        let Some(taken) = self.by_order.remove(&order) else { return Vec::new() };
        self.admissible.remove(&order);
        match self.held(&order.1).0 - taken.len() {
            0 => self.by_owner.remove(&order.1),
            left => self.by_owner.insert(order.1, left),
        };
        self.all -= taken.len();
        taken
    }

    pub fn ids(&self) -> impl Iterator<Item = Key> {
        self.by_order.values().flatten().map(|it| it.id)
    }

    /// How many `owner` has, and how many all have.
    pub fn held(&self, owner: &Account) -> (usize, usize) {
        (self.by_owner.get(owner).copied().unwrap_or(0), self.all)
    }

    /// From when on the next of the orders cannot be admitted.
    pub fn next_lapse(&self) -> Option<Millis> {
        self.admissible.first().map(|(order, _)| order.admit_by.saturating_add(1))
    }

    /// Gives each order once, when it cannot be admitted at `now`.
    pub fn pop_lapsed(&mut self, now: Millis) -> Option<Of> {
        self.next_lapse().filter(|time| *time <= now).and_then(|_| self.admissible.pop_first())
    }
}
