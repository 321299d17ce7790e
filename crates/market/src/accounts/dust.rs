//! A stranger's tiny transfers do not lengthen an account's history (O15). Past a daily allowance
//! the tiniest are summed, and the sum shows when the account next changes or is read.

use crate::accounts::{AccountNo, Accounts};
use crate::bounds::CLOSES_PER_COMMIT;
use crate::context::Context;
use crate::tables::{Expiring, keyed};
use harbourline_types::{Account, Atoms, Millis, Output, Query, Record};
use serde::{Deserialize, Serialize};

const DAY_MS: Millis = 86_400_000;
/// After this many times the allowance in a day, only a whole bond is listed.
const MOST_ALLOWANCES: u128 = 256;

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

keyed!(Listed, payee: u32);

keyed!(Pool, payee: Account);

/// Each entry is filed by its `day`. Few accounts have a pool, so that table is quick to ask.
#[derive(Clone, Debug, Default)]
pub struct Dust {
    pub listed: Expiring<Listed, DAY_MS>,
    pub pools: Expiring<Pool, DAY_MS>,
}

impl Accounts {
    /// Whether `payee`'s history has had its fill of transfers as small as `amount` today. Past the
    /// allowance, the least that it lists rises with each one, so that filling it gives real money away.
    pub fn is_dust(&self, cx: &Context, payee: &Account, amount: Atoms) -> bool {
        let listed = || self.dust.listed.search(&self.find(payee)?.0).map(|it| it.transfers);
        let (bond, allowance) = (self.bond(cx), cx.room.listed_dust);
        let is_too_little = |listed: u32| {
            let share = u128::from(bond) * u128::from(listed);
            u128::from(amount) <= share.div_ceil(u128::from(allowance) * MOST_ALLOWANCES)
        };
        amount < bond && listed().is_some_and(|listed| listed >= allowance && is_too_little(listed))
    }

    /// Counts a transfer that `payee`'s history lists.
    pub fn list(&mut self, cx: &Context, payee: AccountNo, amount: Atoms) {
        if amount < self.bond(cx) {
            let listed = self.dust.listed.search(&payee.0).cloned();
            let listed = listed.unwrap_or(Listed { payee: payee.0, day: cx.now, transfers: 0 });
            self.dust.listed.put(listed.day, Listed { transfers: listed.transfers + 1, ..listed });
        }
    }

    /// Counts one that it does not, though it is in the balance.
    pub fn pool(&mut self, cx: &Context, payee: Account, amount: Atoms) {
        let (dust, day) = (&mut self.dust, cx.now);
        let pool = dust.pools.search(&payee).cloned();
        let pool = pool.unwrap_or(Pool { payee, day, transfers: 0, amount: 0 });
        let (transfers, amount) = (pool.transfers + 1, pool.amount.saturating_add(amount));
        dust.pools.put(pool.day, Pool { transfers, amount, ..pool });
    }

    /// Shows the pool of each account whose balance this commit may state, and those of past days.
    pub fn show_pools(&mut self, cx: &Context, out: &mut Output) {
        self.dust.listed.forget_before(cx.now);
        if self.dust.pools.next_end().is_none() {
            return;
        }
        // A request that waits changes its account with no other record (O1).
        let requests = out.records().iter().filter_map(Record::request).map(|it| &it.request);
        let signers: Vec<_> =
            requests.filter(|it| self.has_signed(it)).map(|it| it.owner).collect();
        let (dust, mut due) = (&mut self.dust, Vec::new());
        let mut note = |account: &Account| {
            due.extend(dust.pools.search(account).filter(|it| it.transfers > 0).map(|it| it.payee));
        };
        out.records().iter().for_each(|record| record.for_each_account(&mut note));
        signers.iter().for_each(&mut note);
        for (_, _, read) in &cx.waits.reads {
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
