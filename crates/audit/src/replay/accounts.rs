//! Balances. Atoms only ever move between them, so a group whose statements all match this model
//! has conserved its asset (G6).

use crate::{
    Map,
    violation::{Check, fault, require},
};
use harbourline_types::{
    Account, AccountChange, Atoms, Balance, GroupId, Height, Opening, Query, Reading, Record,
    Shares,
};
use smallvec::SmallVec;

pub(super) struct Accounts {
    balances: Map<Account, Balance>,
    /// Accounts that this commit owes an [`AccountChange`], and how many records concern each.
    owed: Map<Account, u32>,
    /// The number and sum of the payments that each account's history has yet to show (O15).
    pools: Map<Account, (u64, Atoms)>,
    /// How often each account has paid out all that it had.
    emptied: Map<Account, u32>,
}

impl Accounts {
    pub fn new(opening: &Opening, group: GroupId) -> Accounts {
        let mut balances = Map::<Account, Balance>::default();
        for (account, amount) in opening.grants(group) {
            balances.entry(*account).or_default().free += amount;
        }
        Accounts { balances, owed: Map::default(), pools: Map::default(), emptied: Map::default() }
    }

    pub fn is_empty(&self, account: &Account) -> bool {
        self.balances.get(account).is_none_or(|it| it.free == 0 && it.escrowed == 0)
    }

    /// Tells apart the spans of time through which an account has had funds. It has none now if `None`.
    pub fn spell(&self, account: &Account) -> Option<u32> {
        (!self.is_empty(account)).then(|| self.emptied.get(account).copied().unwrap_or(0))
    }

    fn touch(&mut self, account: &Account) -> &mut Balance {
        self.owed.entry(*account).or_default();
        self.balances.entry(*account).or_default()
    }

    /// Changes what one order holds in escrow from `before` to `after`.
    pub fn hold(&mut self, owner: &Account, before: Atoms, after: Atoms) -> Check {
        if before == after {
            return Ok(());
        }
        let balance = self.touch(owner);
        let short = || fault!(Conserved, "{owner} cannot fund an escrow of {after}");
        balance.free = (balance.free + before).checked_sub(after).ok_or_else(short)?;
        balance.escrowed = balance.escrowed - before + after;
        Ok(())
    }

    pub fn pay(&mut self, from: &Account, to: &Account, amount: Atoms) -> Check {
        if amount == 0 {
            return Ok(());
        }
        self.debit(from, amount)?;
        self.touch(to).free += amount;
        Ok(())
    }

    fn debit(&mut self, from: &Account, amount: Atoms) -> Check {
        let payer = self.touch(from);
        let short = || fault!(Conserved, "{from} pays {amount}, more than it has");
        payer.free = payer.free.checked_sub(amount).ok_or_else(short)?;
        if payer.free == 0 && payer.escrowed == 0 {
            *self.emptied.entry(*from).or_default() += 1;
        }
        Ok(())
    }

    /// A payment that the payee's history shows later, in a sum.
    pub fn trickle(&mut self, from: &Account, to: &Account, amount: Atoms) -> Check {
        self.debit(from, amount)?;
        self.balances.entry(*to).or_default().free += amount;
        let (transfers, sum) = self.pools.entry(*to).or_default();
        (*transfers, *sum) = (*transfers + 1, sum.saturating_add(amount));
        Ok(())
    }

    pub fn pooled(&mut self, owner: &Account, stated: (u64, Atoms)) -> Check {
        let is_true = self.pools.remove(owner) == Some(stated);
        require!(is_true, TrueRecords, "{owner}'s small payments have another sum");
        Ok(())
    }

    /// Notes the accounts in whose statements `record` belongs.
    pub fn count(&mut self, shares: &Shares, index: u32, record: &Record) {
        if matches!(record, Record::Account(_)) {
            return;
        }
        let mut named = SmallVec::<[Account; 4]>::new();
        shares.for_each_account(index, record, |account| named.push(*account));
        named.sort_unstable();
        named.dedup();
        for account in named {
            *self.owed.entry(account).or_default() += 1;
        }
    }

    pub fn check_change(&mut self, change: &AccountChange, height: Height) -> Check {
        let account = change.account;
        let records = self.owed.remove(&account).unwrap_or(0);
        let is_shown = !self.pools.contains_key(&account);
        require!(is_shown, TrueRecords, "{account}'s change leaves out small payments");
        let ours = self.balances.entry(account).or_default();
        compare(&account, ours, change.free, change.escrowed)?;
        let linked = (change.sequence, change.previous) == (ours.sequence + 1, ours.height);
        require!(linked, TrueRecords, "{account}'s change does not follow its last");
        let counted = change.records;
        require!(counted == records, TrueRecords, "{account} has {records} records, not {counted}");
        (ours.sequence, ours.height) = (change.sequence, height);
        Ok(())
    }

    pub fn check_reading(&self, query: &Query, reading: &Reading) -> Check {
        let (accounts, balances) = match (query, reading) {
            (Query::Balances(accounts), Reading::Balances(all)) => (accounts, all.clone()),
            (Query::Holdings(accounts), Reading::Holdings(all)) => {
                (accounts, all.iter().map(|holding| holding.balance).collect())
            }
            _ => return Ok(()),
        };
        accounts.iter().zip(balances).try_for_each(|(account, read)| {
            let ours = self.balances.get(account).copied().unwrap_or_default();
            compare(account, &ours, read.free, read.escrowed)
        })
    }

    pub fn end_commit(&self) -> Check {
        match self.owed.keys().min() {
            Some(account) => Err(fault!(TrueRecords, "{account} changed, with no statement")),
            None => Ok(()),
        }
    }

    pub fn totals(&self) -> crate::Totals {
        let held =
            self.balances.values().filter(|balance| balance.free > 0 || balance.escrowed > 0);
        held.fold(crate::Totals::default(), |sum, balance| crate::Totals {
            free: sum.free + u128::from(balance.free),
            escrowed: sum.escrowed + u128::from(balance.escrowed),
            holders: sum.holders + 1,
        })
    }

    /// The totals of the accounts that have changed.
    pub fn changed(&self) -> Vec<(Account, Atoms)> {
        let changed = self.balances.iter().filter(|(_, balance)| balance.sequence > 0);
        let mut totals: Vec<_> = changed.map(|(id, b)| (*id, b.free + b.escrowed)).collect();
        totals.sort_unstable();
        totals
    }
}

fn compare(account: &Account, ours: &Balance, free: Atoms, escrowed: Atoms) -> Check {
    let (due, held) = (ours.free + ours.escrowed, ours.escrowed);
    let stated = u128::from(free) + u128::from(escrowed);
    require!(stated == due.into(), Conserved, "{account} has {stated}, but is due {due}");
    require!(escrowed == held, Escrow, "{account} has {escrowed} in escrow, but needs {held}");
    Ok(())
}
