//! A bond is small, is asked only of an action's owner, and comes back on time (O13).

use super::Replay;
use crate::violation::{Check, require};
use harbourline_types::{Account, ActionId, Atoms, Millis, Rule, limits};

pub(super) struct Bond {
    owner: Account,
    amount: Atoms,
    until: Millis,
}

impl Replay {
    /// The most that this group may ask as a bond.
    pub(super) fn largest_bond(&self) -> Atoms {
        let supply = self.genesis.assets[self.group.index()].supply;
        if self.rules.has(Rule::PaidRoom) { limits::bond_for(supply) } else { 0 }
    }

    pub(super) fn bonded(
        &mut self,
        id: ActionId,
        owner: Account,
        amount: Atoms,
        until: Millis,
    ) -> Check {
        require!(self.actions.pending(&id, &owner).is_some(), Signed, "{owner} did not sign {id}");
        let is_fair =
            amount <= self.largest_bond() && until <= self.time.saturating_add(limits::BOND_MS);
        require!(is_fair, Escrow, "{id}'s bond is too large or too long");
        let is_first = self.bonds.insert(id, Bond { owner, amount, until }).is_none();
        require!(is_first, AtMostOnce, "{id} posts a second bond");
        self.accounts.hold(&owner, 0, amount)
    }

    /// Frees the escrow of a bond or of an order.
    pub(super) fn release_escrow(&mut self, id: ActionId) -> Check {
        let Some(Bond { owner, amount, until }) = self.bonds.remove(&id) else {
            return self.released(id);
        };
        require!(until <= self.time, Escrow, "{id}'s bond comes back early");
        self.accounts.hold(&owner, amount, 0)
    }
}
