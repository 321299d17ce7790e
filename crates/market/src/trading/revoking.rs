//! Tells the books of a key that may no longer cancel here (D8). It may still be granted in a market's
//! other group, and its orders there must not end the offers that it left in this one.

use crate::accounts::AccountNo;
use crate::exchange::Exchange;
use harbourline_types::book::Entry;
use harbourline_types::{Account, KeyMark, Output};

impl Exchange {
    /// Whether the books may go on counting `key` as the signer of its offers.
    pub(crate) fn may_cancel(&self, owner: &Account, key: KeyMark) -> bool {
        key == KeyMark::OWNER || self.accounts.cancelling_keys(owner).any(|held| held == key)
    }

    /// Follows a change to the rights of a key that had been granted.
    pub(crate) fn unmark_offers(&mut self, account: AccountNo, key: KeyMark, out: &mut Output) {
        let owner = *self.accounts.key(account);
        if !self.may_cancel(&owner, key) {
            for market in self.offers.markets_of(account) {
                self.submit(Entry::Revoked { market, owner, key }, out);
            }
        }
    }
}
