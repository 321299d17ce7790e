//! Whether anybody can sign for an account. The test takes microseconds, and the same few brokers
//! are paid fees all day, so keys that passed are remembered. That never changes a verdict.

use harbourline_types::Account;

const KEPT: usize = 1024;

#[derive(Clone)]
pub struct UsableKeys(Vec<Option<Account>>);

impl Default for UsableKeys {
    fn default() -> UsableKeys {
        UsableKeys(vec![None; KEPT])
    }
}

impl UsableKeys {
    pub fn contains(&mut self, account: &Account) -> bool {
        let kept =
            &mut self.0[usize::from(u16::from_le_bytes([account.0[0], account.0[1]])) % KEPT];
        if *kept != Some(*account) && account.is_usable() {
            *kept = Some(*account);
        }
        *kept == Some(*account)
    }
}
