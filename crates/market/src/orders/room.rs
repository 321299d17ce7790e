//! Room is free while a group has plenty. After that, whatever lasts takes a small bond, so that a
//! trader can fill only as much as its share of the asset pays for (O13).

use crate::accounts::AccountNo;
use crate::book::offer::Slot;
use crate::bounds::{CLOSES_PER_COMMIT, MAX_ORDERS_PER_ACCOUNT};
use crate::state::{Bond, Exchange};
use harbourline_types::{Account, ActionId, Atoms, Millis, Output, Party, Reason, Record, limits};

/// Accounts whose settings each commit clears of changes that no request can overtake any more.
const TIDIED_PER_COMMIT: u32 = 32;

impl Exchange {
    /// What the issuer still holds belongs to no trader, so it does not raise the bond.
    pub(crate) fn bond(&self) -> Atoms {
        let asset = &self.genesis.assets[self.group.index()];
        let unissued = asset.reserve.map_or(0, |reserve| self.balance(&reserve).free);
        limits::bond_for(asset.supply - unissued)
    }

    /// Whether the account holds enough to tell it from a key that was made for nothing.
    pub(crate) fn is_backed(&self, account: &Account) -> bool {
        let balance = self.balance(account);
        balance.free + balance.escrowed >= self.bond()
    }

    /// Checks that `owner` has a bond free, besides what it is about to spend.
    pub(crate) fn afford_bond(
        &mut self,
        owner: &Account,
        bond: Atoms,
        spends: Atoms,
    ) -> Result<Atoms, Reason> {
        match self.funded(owner, spends.saturating_add(bond)) {
            Ok(_) => Ok(bond),
            Err(Reason::InsufficientFunds) => Err(Reason::BondNeeded),
            Err(other) => Err(other),
        }
    }

    /// The bond that a new offer adds to its escrow. One that replaces another takes over its room.
    pub(crate) fn room_for_offer(
        &mut self,
        owner: AccountNo,
        replaced: Option<Slot>,
        (escrow, freed): (Atoms, Atoms),
    ) -> Result<Atoms, Reason> {
        let is_full = self.accounts.get(owner).open_orders >= MAX_ORDERS_PER_ACCOUNT
            || self.offers.len() >= self.room.most_orders;
        let (bond, returned) = match replaced.map(|slot| self.offers[slot].activity()) {
            Some(old) => (old.bond, if old.reserved == 0 { old.bond } else { 0 }),
            None if is_full => return Err(Reason::TooManyOpen),
            None if self.offers.len() >= self.room.free_orders => (self.bond(), 0),
            None => (0, 0),
        };
        if bond > 0 {
            let (owner, needed) = (*self.accounts.key(owner), escrow.saturating_add(bond));
            self.afford_bond(&owner, 0, needed.saturating_sub(freed + returned))?;
        }
        Ok(bond)
    }

    /// The bond that the sender of `amount` must post, if the payee is new to this group.
    pub(crate) fn room_for_payee(
        &mut self,
        from: &Account,
        to: &Account,
        amount: Atoms,
    ) -> Result<Atoms, Reason> {
        if self.accounts.len() < self.room.free_accounts
            || self.accounts.find(to).is_some()
            || self.balance(to).free > 0
        {
            Ok(0)
        } else {
            self.afford_bond(from, self.bond(), amount)
        }
    }

    /// The bond for the client id of a transfer that `spends` so much, if it has one.
    pub(crate) fn room_for_transfer_id(
        &mut self,
        party: Party,
        spends: Atoms,
    ) -> Result<Atoms, Reason> {
        let names = &self.memory.names;
        if names.transfers.len() < self.room.free_transfer_ids
            || names.of(&(&party.order).into()).is_none()
        {
            Ok(0)
        } else {
            self.afford_bond(&party.owner, self.bond(), spends)
        }
    }

    /// The bond that `owner` must post to keep settings, with one more key if `adds_key`.
    pub(crate) fn room_for_setting(
        &mut self,
        owner: &Account,
        adds_key: bool,
    ) -> Result<Atoms, Reason> {
        let free = if self.is_backed(owner) {
            self.room.free_settings
        } else {
            self.room.unbacked_settings
        };
        let grows = adds_key || self.settings(owner).is_none();
        if grows && self.accounts.settings_kept >= free {
            self.afford_bond(owner, self.bond(), 0)
        } else {
            Ok(0)
        }
    }

    /// Locks a bond that has been afforded. Accounts and settings never end, so it ends by itself.
    pub(crate) fn post_bond(&mut self, party: Party, amount: Atoms, out: &mut Output) {
        self.post_bond_until(party, amount, self.core.now.saturating_add(limits::BOND_MS), out);
    }

    pub(crate) fn post_bond_until(
        &mut self,
        party: Party,
        amount: Atoms,
        until: Millis,
        out: &mut Output,
    ) {
        if amount > 0 {
            let Party { order: id, owner } = party;
            let account = self.accounts.enter(&owner);
            self.accounts.lock(account, amount);
            self.memory.bonds.insert(until, Bond { key: (&id).into(), owner: account, amount });
            out.push(Record::Bonded { id, owner, amount, until });
        }
    }

    fn return_bond(&mut self, Bond { key, owner, amount }: Bond, out: &mut Output) {
        if amount > 0 {
            self.accounts.unlock(owner, amount);
            let (order, owner) = (key.id(self.group), *self.accounts.key(owner));
            out.push(Record::Released { order, owner, amount });
        }
    }

    /// Returns the bond for the client id of an order that has been refused, and so keeps none.
    pub(crate) fn return_bond_early(&mut self, order: &ActionId, until: Millis, out: &mut Output) {
        if let Some(bond) = self.memory.bonds.get(until, &order.into()).cloned() {
            self.memory.bonds.put(until, Bond { amount: 0, ..bond });
            self.return_bond(bond, out);
        }
    }

    /// Returns the bonds whose time is up, and frees what settings need no longer.
    pub(crate) fn tend_room(&mut self, out: &mut Output) {
        for _ in 0..CLOSES_PER_COMMIT {
            let Some(bond) = self.memory.bonds.pop_before(self.core.now) else { break };
            self.return_bond(bond, out);
        }
        let (now, validity, accounts) =
            (self.core.now, self.longest_validity(), self.accounts.len());
        for _ in 0..TIDIED_PER_COMMIT.min(accounts) {
            self.core.tidied = (self.core.tidied + 1) % accounts;
            let account = AccountNo(self.core.tidied);
            if self.accounts.settings(account).is_some_and(|it| it.has_stale_changes(now, validity))
            {
                self.accounts.settings_mut(account).forget_changes();
            }
        }
    }
}
