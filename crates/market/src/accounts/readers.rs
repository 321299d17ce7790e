//! Who may read an account (A2).

use crate::state::Exchange;
use harbourline_types::{Account, PublicKey};

impl Exchange {
    /// Whether `account` has granted `key`, to trade or only to view.
    pub fn has_granted(&self, account: &Account, key: &PublicKey) -> bool {
        self.settings(account).is_some_and(|settings| settings.has_granted(key))
    }
}
