//! A stranger's tiny transfers do not lengthen an account's history (O15). Past a daily allowance
//! they are summed, and the sum shows when the account next changes or is read.

use crate::accounts::AccountNo;
use crate::bounds::CLOSES_PER_COMMIT;
use crate::state::Exchange;
use crate::state::dust::{Listed, Pool};
use harbourline_types::{Account, Atoms, Output, Query, Record};

impl Exchange {
    /// Counts a transfer that `payee` has been credited with. Returns whether it went in the pool.
    pub(crate) fn pool_if_dust(&mut self, payee: AccountNo, amount: Atoms) -> bool {
        if amount >= self.bond() {
            return false;
        }
        let (dust, day) = (&mut self.memory.dust, self.core.now);
        let listed = dust.listed.search(&payee.0).cloned();
        let listed = listed.unwrap_or(Listed { payee: payee.0, day, transfers: 0 });
        if listed.transfers < self.room.listed_dust {
            dust.listed.put(listed.day, Listed { transfers: listed.transfers + 1, ..listed });
            return false;
        }
        let payee = *self.accounts.key(payee);
        let pool = dust.pools.search(&payee).cloned();
        let pool = pool.unwrap_or(Pool { payee, day, transfers: 0, amount: 0 });
        let (transfers, amount) = (pool.transfers + 1, pool.amount.saturating_add(amount));
        dust.pools.put(pool.day, Pool { transfers, amount, ..pool });
        true
    }

    /// Shows the pool of each account whose balance this commit may state, and those of past days.
    pub(crate) fn show_pools(&mut self, out: &mut Output) {
        let dust = &mut self.memory.dust;
        dust.listed.forget_before(self.core.now);
        if dust.pools.next_end().is_none() {
            return;
        }
        let mut due = Vec::new();
        let mut note = |account: &Account| {
            due.extend(dust.pools.search(account).filter(|it| it.transfers > 0).map(|it| it.payee));
        };
        out.records().iter().for_each(|record| record.for_each_account(&mut note));
        for (_, _, read) in &self.core.waits.reads {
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
        let ended = std::iter::from_fn(|| dust.pools.pop_before(self.core.now));
        ended.take(CLOSES_PER_COMMIT).for_each(show);
    }
}
