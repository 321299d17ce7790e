//! A stranger's tiny transfers do not lengthen an account's history (O15). Past a daily allowance
//! they are summed, and the sum shows when the account next changes or is read.

use crate::accounts::{AccountNo, Accounts};
use crate::bounds::CLOSES_PER_COMMIT;
use crate::context::Context;
use crate::tables::{Expiring, Keyed};
use crate::waits::ForFills;
use harbourline_types::{Account, Atoms, Millis, Output, Query, Record};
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

impl Accounts {
    /// Counts a transfer that `payee` has been credited with. Returns whether it went in the pool.
    pub fn pool_if_dust(&mut self, cx: &Context, payee: AccountNo, amount: Atoms) -> bool {
        if amount >= self.bond(cx) {
            return false;
        }
        let (key, day) = (*self.key(payee), cx.now);
        let dust = &mut self.dust;
        let listed = dust.listed.search(&payee.0).cloned();
        let listed = listed.unwrap_or(Listed { payee: payee.0, day, transfers: 0 });
        if listed.transfers < cx.room.listed_dust {
            dust.listed.put(listed.day, Listed { transfers: listed.transfers + 1, ..listed });
            return false;
        }
        let payee = key;
        let pool = dust.pools.search(&payee).cloned();
        let pool = pool.unwrap_or(Pool { payee, day, transfers: 0, amount: 0 });
        let (transfers, amount) = (pool.transfers + 1, pool.amount.saturating_add(amount));
        dust.pools.put(pool.day, Pool { transfers, amount, ..pool });
        true
    }

    /// Shows the pool of each account whose balance this commit may state, and those of past days.
    pub fn show_pools(&mut self, cx: &Context, out: &mut Output) {
        let dust = &mut self.dust;
        dust.listed.forget_before(cx.now);
        if dust.pools.next_end().is_none() {
            return;
        }
        let mut due = Vec::new();
        let mut note = |account: &Account| {
            due.extend(dust.pools.search(account).filter(|it| it.transfers > 0).map(|it| it.payee));
        };
        out.records().iter().for_each(|record| record.for_each_account(&mut note));
        for (_, _, read) in cx.waits.waiters(ForFills) {
            if let Query::Balances(accounts) | Query::Holdings(accounts) = &read.query {
                accounts.iter().for_each(&mut note);
            }
        }
        let mut show = |Pool { payee: owner, transfers, amount, .. }| {
            if transfers > 0 {
                out.push(Record::Pooled { owner, transfers, amount });
            }
        };
        for payee in due {
            let Some(pool) = dust.pools.search(&payee).cloned() else { continue };
            dust.pools.put(pool.day, Pool { transfers: 0, amount: 0, ..pool });
            show(pool);
        }
        let ended = std::iter::from_fn(|| dust.pools.pop_before(cx.now));
        ended.take(CLOSES_PER_COMMIT).for_each(show);
    }
}
