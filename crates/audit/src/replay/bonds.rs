//! A bond is small, is asked only of an action's owner, and comes back on time (O13).

use super::Replay;
use super::rule::{Has, Rule};
use crate::violation::{Check, fault, require};
use harbourline_types::{Account, Action, ActionId, Atoms, Millis, limits};

pub(super) struct Bond {
    owner: Account,
    amount: Atoms,
    until: Millis,
}

impl Replay {
    /// The most that this group may ask as a bond.
    pub(super) fn largest_bond(&self) -> Atoms {
        let supply = self.genesis[self.group].supply;
        if self.rules.has(Rule::PaidRoom) { limits::bond_for(supply) } else { 0 }
    }

    pub(super) fn bonded(
        &mut self,
        id: ActionId,
        owner: Account,
        amount: Atoms,
        until: Millis,
    ) -> Check {
        let signed = self.actions.pending(&id, &owner);
        let signed = signed.ok_or_else(|| fault!(Signed, "{owner} did not sign {id}"))?;
        // A transfer may pay both for its client id and for a payee that holds nothing.
        let is_new =
            matches!(&signed.action, Action::Transfer { to, .. } if self.accounts.is_empty(to));
        let most = 1 + u64::from(is_new && signed.term.is_some_and(|it| it.keeps == Millis::MAX));
        let is_fair = amount <= most * self.largest_bond()
            && until <= self.time.saturating_add(limits::BOND_MS);
        require!(is_fair, Escrow, "{id}'s bond is too large or too long");
        let is_first = self.bonds.insert(id, Bond { owner, amount, until }).is_none();
        require!(is_first, AtMostOnce, "{id} posts a second bond");
        self.accounts.hold(&owner, 0, amount)
    }

    /// A refused action keeps no client id, so its bond is due.
    pub(super) fn end_bond(&mut self, id: &ActionId) {
        self.bonds.get_mut(id).into_iter().for_each(|bond| bond.until = 0);
    }

    /// Frees the escrow of a bond that is due, or else of an order.
    pub(super) fn release_escrow(&mut self, id: ActionId) -> Check {
        match self.bonds.get(&id) {
            Some(&Bond { owner, amount, until }) if until <= self.time => {
                self.bonds.remove(&id);
                self.accounts.hold(&owner, amount, 0)
            }
            Some(_) if self.orders.get(&id).is_none() => {
                Err(fault!(Escrow, "{id}'s bond comes back early"))
            }
            _ => self.released(id),
        }
    }
}
