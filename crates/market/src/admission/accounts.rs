//! The actions that touch only accounts: transfers and trading keys.
//!
//! Requests may overtake each other, and a broker may hold one back. So what lifts a safeguard must
//! show that it was signed after that was set (O5).

use crate::accounts::AccountNo;
use crate::accounts::stops::Signing;
use crate::actions::Verdict;
use crate::exchange::Exchange;
use harbourline_types::{
    Account, Action, Atoms, Memo, Output, Party, PublicKey, Reason, Record, Rights, limits,
};

impl Exchange {
    /// Finds room for a setting. Only an account that has settings already can be refused after this.
    pub(crate) fn enter_for_setting(
        &mut self,
        party: Party,
        adds_key: bool,
        out: &mut Output,
    ) -> Result<AccountNo, Reason> {
        let bond = self.room_for_setting(&party.owner, adds_key)?;
        self.accounts.post_bond(&self.cx, party, bond, out);
        Ok(self.accounts.enter(&party.owner))
    }

    /// A grant to trade promotes a viewing key. A trading key must be revoked before it may only view.
    pub(super) fn grant_key(
        &mut self,
        party: Party,
        (key, rights): (&PublicKey, Option<Rights>),
        signed: Signing,
        out: &mut Output,
    ) -> Verdict {
        let is_reserve = *key == party.owner && self.cx.reserve() == Some(*key);
        if is_reserve && rights == Some(Rights::none()) {
            self.close_reserve(party, out);
            return Ok(());
        } else if self.is_suspended(&party.owner, Some(*key)) {
            // That revocation has acted already, so nothing may overtake it (D12).
            return Err(Reason::InDoubt);
        }
        self.accounts.check_trading_key(party, key)?;
        self.accounts.check_usable(Some(key))?;
        rights.iter().try_for_each(|rights| self.check_rights(rights))?;
        let (is_new, is_added) =
            self.accounts.check_grant(&self.cx, &party.owner, (key, rights), signed)?;
        let account = self.enter_for_setting(party, is_added, out)?;
        let (news, signed) = ((is_new, is_added), (signed, out.height()));
        let action = self.accounts.add_key(&self.cx, account, (key, rights), news, signed);
        self.acknowledge(party, 0, out);
        self.accounts.note(party, action, is_new, out);
        Ok(())
    }

    /// Nothing undoes it, since a thief has the same key. It takes no bond, which the thief may have left no funds for.
    fn close_reserve(&mut self, party: Party, out: &mut Output) {
        let is_new = self.accounts.close(&party.owner);
        if is_new {
            self.accounts.look_for_heir(&self.cx);
        }
        self.acknowledge(party, 0, out);
        self.accounts.note(party, Action::grant(party.owner, Rights::none()), is_new, out);
    }

    pub(super) fn is_closed_reserve(&self, account: &Account) -> bool {
        self.cx.reserve() == Some(*account) && self.accounts.is_closed(account)
    }

    fn check_rights(&mut self, rights: &Rights) -> Verdict {
        if rights.have_expired(self.cx.now) {
            return Err(Reason::Expired);
        } else if rights.fee.is_some_and(|fee| fee.ppm > limits::MAX_FEE_PPM) {
            return Err(Reason::FeeTooHigh);
        }
        self.accounts.check_usable(rights.fee.as_ref().map(|fee| &fee.to))
    }

    /// The answer counts the key if it had been granted. Only a later change by the same session
    /// keeps it from running.
    pub(super) fn revoke_key(
        &mut self,
        party: Party,
        key: &PublicKey,
        signed: Signing,
        out: &mut Output,
    ) -> Verdict {
        let lacks_room = !self.has_room_for_setting(&party.owner, false);
        if *key == party.owner {
            return self.withdraw_passes(party, lacks_room, out);
        }
        let was_granted = if lacks_room {
            // With no settings it has no key, so only a grant that is on its way must be barred.
            self.accounts.note_revocation(&mut self.cx, out.height(), party.owner, signed.serial);
            false
        } else {
            self.accounts.check_revocation(&party.owner, key, signed)?;
            self.clear_edits_of(party, *key, out)?;
            let account = self.enter_for_setting(party, false, out)?;
            self.accounts.remove_key(&self.cx, account, key, signed, out)
        };
        self.acknowledge(party, was_granted.into(), out);
        self.accounts.note(party, Action::RevokeKey { key: *key }, was_granted, out);
        Ok(())
    }

    /// The owner's key signs whatever the ledger says, but its lasting passes end (A2). An account that
    /// is here already needs no room for that.
    fn withdraw_passes(&mut self, party: Party, lacks_room: bool, out: &mut Output) -> Verdict {
        let key = party.owner;
        if lacks_room && self.accounts.find(&key).is_none() && !self.accounts.has_funds(&key) {
            return Err(Reason::BondNeeded);
        }
        let is_noted =
            self.accounts.withdraw_passes(&self.cx, &key, out) && !self.is_free_history_spent();
        self.acknowledge(party, 0, out);
        self.accounts.note(party, Action::RevokeKey { key }, is_noted, out);
        Ok(())
    }

    pub(super) fn transfer(
        &mut self,
        party: Party,
        (to, amount, memo): (&Account, Atoms, Option<&Memo>),
        signer: Option<PublicKey>,
        out: &mut Output,
    ) -> Verdict {
        if amount == 0 {
            return Err(Reason::ZeroAmount);
        } else if !memo.is_none_or(Memo::is_plain) {
            return Err(Reason::HiddenCharacter);
        } else if self.is_closed_reserve(to) || *to == party.owner && self.cx.reserve() == Some(*to)
        {
            // A reserve's payment to itself would read as a withdrawal.
            return Err(Reason::UnusableAccount);
        }
        self.accounts.check_usable(Some(to))?;
        let payer = self.funded(&party.owner, amount)?;
        let is_dust = *to != party.owner && self.accounts.is_dust(&self.cx, to, amount);
        // A withdrawal that lost its payer could not be paid out, and a sum has no memo.
        if is_dust && (memo.is_some() || self.accounts.takes_withdrawals(&self.cx, to)) {
            return Err(Reason::TooSmall);
        }
        let bond = self.room_for_payee(&party.owner, to, amount)?;
        let bond = bond + self.room_for_transfer_id(party, amount.saturating_add(bond))?;
        self.accounts.post_bond(&self.cx, party, bond, out);
        let payee = self.accounts.enter(to);
        self.accounts.pay(payer, payee, amount);
        self.accounts.consider_as_heir(&self.cx, payee);
        self.accounts.count_transfer(&self.cx, (payer, signer), (to, amount));
        let (Party { order: id, owner: from }, to) = (party, *to);
        if is_dust {
            self.accounts.pool(&self.cx, to, amount);
        } else if payer != payee {
            self.accounts.list(&self.cx, payee, amount);
        }
        let record = match is_dust {
            true => Record::Trickled { id, from, to, amount },
            false => {
                Record::Transferred { id, from, to, amount, memo: memo.copied().map(Box::new) }
            }
        };
        self.actions.answer(&id, record, 0, out);
        Ok(())
    }
}
