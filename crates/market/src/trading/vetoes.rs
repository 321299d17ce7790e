//! Keeps a replacement that waits in its book from being placed after its switch or its key's revocation (D12).
//!
//! A keeper's veto holds at once. A sender's may come too late, and to refuse that bid's picks would give its owner a
//! last look (D10). So a revocation is answered only once those books have ruled, and its key does nothing meanwhile.

use crate::accounts::AccountNo;
use crate::actions::{Stage, Verdict};
use crate::exchange::Exchange;
use crate::tables::Key;
use crate::trading::edits::Edit;
use harbourline_types::book::Entry;
use harbourline_types::{Account, Limit, Output, Party, PublicKey, Reason, Side};

impl Exchange {
    /// Has those of the owner's replacements that `is_meant` picks place nothing. Says whether any may still be placed.
    pub(crate) fn veto_edits(
        &mut self,
        owner: AccountNo,
        is_meant: impl Fn(Key, &Edit) -> bool,
        reason: Reason,
        out: &mut Output,
    ) -> bool {
        let mut looks = 0;
        let own = self.trading.edits.of_owner(owner).inspect(|_| looks += 1);
        let meant = own.filter(|(id, edit)| is_meant(*id, edit));
        let meant = Vec::from_iter(meant.map(|(id, edit)| (id, edit.order.limit, edit.is_in_book)));
        self.purges.beginning.spend(owner, looks);
        for &(id, Limit { market, side, .. }, _) in &meant {
            let order = id.id(self.cx.group);
            match side {
                _ if !self.trading.edits.veto(&id, reason) => {}
                Side::Sell => self.veto_ask(market, order, reason),
                Side::Buy => _ = self.submit(Entry::Veto { market, order, reason }, out),
            }
        }
        meant.iter().any(|(_, limit, is_in_book)| *is_in_book && limit.side == Side::Buy)
    }

    /// Comes before `key` is revoked. The error has that wait.
    pub(crate) fn clear_edits_of(
        &mut self,
        revocation: Party,
        key: PublicKey,
        out: &mut Output,
    ) -> Verdict {
        let Some(owner) = self.accounts.find(&revocation.owner) else { return Ok(()) };
        let is_its = |_, edit: &Edit| edit.manner.signer == Some(key);
        if !self.veto_edits(owner, is_its, Reason::NotAuthorised, out) {
            return Ok(());
        }
        if !self.is_suspended(&revocation.owner, Some(key)) {
            self.trading
                .edits
                .suspended
                .insert((revocation.owner, key), (&revocation.order).into());
        }
        Err(Reason::InDoubt)
    }

    /// Whether the revocation of `signer` waits.
    pub(crate) fn is_suspended(&self, owner: &Account, signer: Option<PublicKey>) -> bool {
        let revocation = signer.and_then(|key| self.trading.edits.suspended.get(&(*owner, key)));
        revocation.is_some_and(|id| self.actions.stage(id) == Some(Stage::Waiting))
    }

    /// Whether a key is suspended for this revocation. That needs no room to wait, which the key could have filled.
    pub(crate) fn suspends_key(&self, revocation: Party, key: PublicKey) -> bool {
        self.trading.edits.suspended.get(&(revocation.owner, key))
            == Some(&(&revocation.order).into())
    }

    pub(crate) fn forget_suspensions(&mut self) {
        self.trading.edits.suspended.retain(|_, id| self.actions.stage(id) == Some(Stage::Waiting));
    }
}
