//! How many tiny transfers each account has had today, and the sum of those past its allowance (O15).

use crate::tables::{Expiring, Keyed};
use harbourline_types::{Account, Atoms, Millis};
use serde::{Deserialize, Serialize};

const DAY_MS: Millis = 86_400_000;

/// The tiny transfers that a payee's history has listed one by one since `day`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listed {
    /// Its [`crate::accounts::AccountNo`].
    pub payee: u32,
    pub day: Millis,
    pub transfers: u32,
}

/// Those that its history has yet to show. They are in its balance already.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pool {
    pub payee: Account,
    pub day: Millis,
    pub transfers: u64,
    pub amount: Atoms,
}

impl Keyed for Listed {
    type Key = u32;

    fn key(&self) -> &u32 {
        &self.payee
    }
}

impl Keyed for Pool {
    type Key = Account;

    fn key(&self) -> &Account {
        &self.payee
    }
}

/// Each entry is filed by its `day`. Few accounts have a pool, so that table is quick to ask.
#[derive(Debug, Default)]
pub struct Dust {
    pub listed: Expiring<Listed, DAY_MS>,
    pub pools: Expiring<Pool, DAY_MS>,
}
