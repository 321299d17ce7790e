//! Escrow that pays for room which lasts (O13).

use crate::accounts::{AccountNo, Accounts};
use crate::bounds::CLOSES_PER_COMMIT;
use crate::context::Context;
use crate::tables::{Key, keyed};
use harbourline_types::{Account, ActionId, Atoms, Millis, Output, Party, Record, limits};
use serde::{Deserialize, Serialize};

/// Accounts whose settings each commit clears of changes that no request can overtake any more.
const TIDIED_PER_COMMIT: u32 = 32;

/// Escrow that an action posted for room that never ends (O13).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bond {
    pub key: Key,
    pub owner: AccountNo,
    pub amount: Atoms,
}

keyed!(Bond, key: Key);

impl Accounts {
    /// What the issuer still holds belongs to no trader, so it does not raise the bond.
    pub fn bond(&self, cx: &Context) -> Atoms {
        limits::bond_for(cx.genesis[cx.group].supply - self.unissued(cx))
    }

    /// Whether the account holds enough to tell it from a key that was made for nothing.
    pub fn is_backed(&self, cx: &Context, account: &Account) -> bool {
        let balance = self.balance(account);
        balance.free + balance.escrowed >= self.bond(cx)
    }

    pub fn has_funds(&self, account: &Account) -> bool {
        let balance = self.balance(account);
        balance.free > 0 || balance.escrowed > 0
    }

    /// Locks a bond that has been afforded. Accounts and settings never end, so it ends by itself.
    pub fn post_bond(&mut self, cx: &Context, party: Party, amount: Atoms, out: &mut Output) {
        self.post_bond_until(party, amount, cx.now.saturating_add(limits::BOND_MS), out);
    }

    pub fn post_bond_until(
        &mut self,
        party: Party,
        amount: Atoms,
        until: Millis,
        out: &mut Output,
    ) {
        if amount > 0 {
            let Party { order: id, owner } = party;
            let account = self.enter(&owner);
            self.lock(account, amount);
            self.changed.bonds = self.changed.bonds.wrapping_add(amount);
            self.bonds.insert(until, Bond { key: (&id).into(), owner: account, amount });
            out.push(Record::Bonded { id, owner, amount, until });
        }
    }

    pub fn bond_posted(&self, action: &Key, until: Millis) -> Atoms {
        self.bonds.get(until, action).map_or(0, |bond| bond.amount)
    }

    fn return_bond(&mut self, cx: &Context, Bond { key, owner, amount }: Bond, out: &mut Output) {
        if amount > 0 {
            self.changed.bonds = self.changed.bonds.wrapping_sub(amount);
            self.unlock(owner, amount);
            let (order, owner) = (key.id(cx.group), *self.key(owner));
            out.push(Record::Released { order, owner, amount });
        }
    }

    /// Returns the bond for the client id of an order that has been refused, and so keeps none.
    pub fn return_bond_early(
        &mut self,
        cx: &Context,
        order: &ActionId,
        until: Millis,
        out: &mut Output,
    ) {
        if let Some(bond) = self.bonds.get(until, &order.into()).cloned() {
            self.bonds.put(until, Bond { amount: 0, ..bond });
            self.return_bond(cx, bond, out);
        }
    }

    /// When a bond next comes back or a switch fires.
    pub fn next_timer(&self) -> Option<Millis> {
        self.bonds
            .next_end()
            .into_iter()
            .chain(self.next_switch())
            .chain(self.next_session_switch())
            .min()
    }

    /// Returns the bonds whose time is up, and frees what settings need no longer.
    pub fn tend_room(&mut self, cx: &Context, out: &mut Output) {
        for _ in 0..CLOSES_PER_COMMIT {
            let Some(bond) = self.bonds.pop_before(cx.now) else { break };
            self.return_bond(cx, bond, out);
        }
        let (now, validity, accounts) = (cx.now, cx.citation_life(), self.len());
        self.stops.0.forget_before(cx.citations.covers_before());
        for _ in 0..TIDIED_PER_COMMIT.min(accounts) {
            self.tidied = (self.tidied + 1) % accounts;
            let account = AccountNo(self.tidied);
            if self.settings(account).is_some_and(|it| it.has_stale_changes(now, validity)) {
                self.settings_mut(account).forget_changes();
            }
        }
    }
}
