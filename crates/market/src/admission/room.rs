//! Room is free while a group has plenty. After that, whatever lasts takes a small bond, so that a
//! trader can fill only as much as its share of the asset pays for (O13).

use crate::accounts::AccountNo;
use crate::actions::Verdict;
use crate::bounds::MAX_ORDERS_PER_ACCOUNT;
use crate::exchange::Exchange;
use harbourline_types::{Account, Atoms, Fee, Party, Reason};

impl Exchange {
    /// Checks that `owner` has a bond free, besides what it is about to spend.
    pub(super) fn afford_bond(
        &mut self,
        owner: &Account,
        bond: Atoms,
        spends: Atoms,
    ) -> Result<Atoms, Reason> {
        let Err(reason) = self.funded(owner, spends.saturating_add(bond)) else { return Ok(bond) };
        self.lacking = Some(0);
        Err(if reason == Reason::InsufficientFunds { Reason::BondNeeded } else { reason })
    }

    /// Whether the running action, which is short of funds, would have them if it needed no bond. That
    /// of an order's client id is posted first.
    pub(crate) fn lacks_only_bonds(&self, party: Party) -> bool {
        let key = (&party.order).into();
        let until = self.actions.names.open.of(&key).and_then(|named| named.bonded_until);
        let posted = until.map_or(0, |until| self.accounts.bond_posted(&key, until));
        self.lacking.is_some_and(|lacking| lacking <= posted)
    }

    /// The bond that a new offer adds to its `escrow`.
    pub(crate) fn room_for_offer(
        &mut self,
        owner: AccountNo,
        escrow: Atoms,
    ) -> Result<Atoms, Reason> {
        if self.accounts.get(owner).open_orders >= MAX_ORDERS_PER_ACCOUNT
            || self.offers.len() >= self.cx.room.most_orders
        {
            return Err(Reason::TooManyOpen);
        } else if self.offers.len() < self.cx.room.free_orders {
            return Ok(0);
        }
        let (owner, bond) = (*self.accounts.key(owner), self.accounts.bond(&self.cx));
        self.afford_bond(&owner, bond, escrow)
    }

    /// The bond that the sender of `amount` must post, if the payee is new to this group.
    pub(super) fn room_for_payee(
        &mut self,
        from: &Account,
        to: &Account,
        amount: Atoms,
    ) -> Result<Atoms, Reason> {
        if self.has_room_for(to) {
            Ok(0)
        } else {
            self.afford_bond(from, self.accounts.bond(&self.cx), amount)
        }
    }

    fn has_room_for(&self, payee: &Account) -> bool {
        self.accounts.len() < self.cx.room.free_accounts
            || self.accounts.find(payee).is_some()
            || self.balance(payee).free > 0
    }

    /// A fee is paid when a fill settles, which is too late to ask for a bond. So a new payee's room
    /// must have been paid for by a transfer.
    pub(crate) fn check_fee_payee(&mut self, fee: Option<&Fee>) -> Verdict {
        self.accounts.check_usable(fee.map(|fee| &fee.to))?;
        if fee.is_some_and(|fee| fee.ppm > 0 && self.is_closed_reserve(&fee.to)) {
            return Err(Reason::UnusableAccount);
        }
        let lacks_room = |fee: &Fee| fee.ppm > 0 && !self.has_room_for(&fee.to);
        if fee.is_some_and(lacks_room) {
            return Err(Reason::BondNeeded);
        }
        Ok(())
    }

    /// The bond for the client id of a transfer that `spends` so much, if it has one.
    pub(super) fn room_for_transfer_id(
        &mut self,
        party: Party,
        spends: Atoms,
    ) -> Result<Atoms, Reason> {
        let names = &self.actions.names;
        if names.transfers.len() < self.cx.room.free_transfer_ids
            || names.open.of(&(&party.order).into()).is_none()
        {
            Ok(0)
        } else {
            self.afford_bond(&party.owner, self.accounts.bond(&self.cx), spends)
        }
    }

    /// The bond that `owner` must post to keep settings, with one more key if `adds_key`.
    pub(crate) fn room_for_setting(
        &mut self,
        owner: &Account,
        adds_key: bool,
    ) -> Result<Atoms, Reason> {
        if self.has_room_for_setting(owner, adds_key) {
            Ok(0)
        } else {
            self.afford_bond(owner, self.accounts.bond(&self.cx), 0)
        }
    }

    pub(super) fn has_room_for_setting(&self, owner: &Account, adds_key: bool) -> bool {
        let free = if self.accounts.is_backed(&self.cx, owner) {
            self.cx.room.free_settings
        } else {
            self.cx.room.unbacked_settings
        };
        let grows = adds_key || self.accounts.settings_of(owner).is_none();
        !grows || self.accounts.settings_kept() < free
    }
}
