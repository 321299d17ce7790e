//! Balances in the group's asset (G6). Every move here keeps their sum.

use crate::bounds::MAX_ACCOUNTS;
use crate::opening::OpeningIndex;
use crate::settings::Settings;
use crate::tables::{Index, Paged};
use harbourline_types::{Account, AccountChange, Atoms, Balance, Output, Reason, Record};
use serde::{Deserialize, Serialize};
use std::hint::black_box;

/// An account's position in this group's table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AccountNo(pub u32);

/// An account that something has happened to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holder {
    pub account: Account,
    balance: Balance,
    pub open_orders: u32,
    pub settings: Option<Box<Settings>>,
}

pub struct Accounts {
    table: Paged<Holder>,
    index: Index<32>,
    /// Guesses at the numbers of accounts changed of late, which spare a trip to the large index.
    recent: Vec<u32>,
    opening: OpeningIndex,
}

const RECENT: usize = 4096;

fn recent(account: &Account) -> usize {
    usize::from(u16::from_le_bytes([account.0[0], account.0[1]])) % RECENT
}

fn add(to: &mut Atoms, amount: Atoms) {
    *to = to.checked_add(amount).expect("balances sum to the supply, which fits");
}

impl Accounts {
    pub fn new(opening: OpeningIndex, table: Paged<Holder>) -> Accounts {
        let mut index = Index::default();
        table.iter().for_each(|(position, holder)| index.insert(&holder.account, position));
        Accounts { table, index, recent: vec![0; RECENT], opening }
    }

    pub fn table(&self) -> &Paged<Holder> {
        &self.table
    }

    pub fn get(&self, number: AccountNo) -> &Holder {
        self.table.get(number.0).expect("accounts are never removed")
    }

    pub fn get_mut(&mut self, number: AccountNo) -> &mut Holder {
        let holder = self.table.cell(number.0).as_mut().expect("accounts are never removed");
        self.recent[recent(&holder.account)] = number.0;
        holder
    }

    pub fn find(&self, account: &Account) -> Option<AccountNo> {
        self.index.find(account, |at| self.get(AccountNo(at)).account == *account).map(AccountNo)
    }

    pub fn warm_index(&self, account: &Account) {
        self.index.warm(account);
    }

    /// Nearly always what [`Accounts::find`] gives, without reading the table.
    pub fn guess(&self, account: &Account) -> Option<AccountNo> {
        self.index.candidates(account).next().map(AccountNo)
    }

    /// Starts to bring in the account's entry, or the way to its opening balance if it has none.
    pub fn warm(&self, account: &Account, number: Option<AccountNo>) {
        let read = |holder: &Holder| _ = black_box((holder.account.0[0], holder.balance));
        match number {
            Some(number) => self.table.warm(number.0, read),
            None => self.opening.warm_index(account),
        }
    }

    pub fn warm_opening(&self, account: &Account) {
        self.opening.warm(account);
    }

    fn create(&mut self, account: &Account, free: Atoms) -> AccountNo {
        let balance = Balance { free, ..Balance::default() };
        let holder = Holder { account: *account, balance, open_orders: 0, settings: None };
        let position = self.table.push(Some(holder));
        self.index.insert(account, position);
        AccountNo(position)
    }

    /// The account's number, which it gets now if it has none.
    pub fn enter(&mut self, account: &Account) -> AccountNo {
        self.find(account).unwrap_or_else(|| self.create(account, self.opening.balance(account)))
    }

    /// As [`Accounts::enter`], for an account whose balance has probably just changed.
    fn enter_recent(&mut self, account: &Account) -> AccountNo {
        let guess = self.recent[recent(account)];
        let is_right = self.table.get(guess).is_some_and(|holder| holder.account == *account);
        if is_right { AccountNo(guess) } else { self.enter(account) }
    }

    /// As [`Accounts::enter`], for requests that cost their sender nothing.
    pub fn enter_if_room(&mut self, account: &Account) -> Result<AccountNo, Reason> {
        match self.find(account) {
            None if self.table.len() >= MAX_ACCOUNTS => Err(Reason::Overloaded),
            _ => Ok(self.enter(account)),
        }
    }

    /// The number of an account that has at least `amount` free. A refusal leaves no state.
    pub fn funded(&mut self, account: &Account, amount: Atoms) -> Result<AccountNo, Reason> {
        let number = match self.find(account) {
            Some(number) => (self.get(number).balance.free >= amount).then_some(number),
            None => Some(self.opening.balance(account))
                .filter(|free| *free >= amount)
                .map(|free| self.create(account, free)),
        };
        number.ok_or(Reason::InsufficientFunds)
    }

    pub fn balance(&self, account: &Account) -> Balance {
        match self.find(account) {
            Some(number) => self.get(number).balance,
            None => Balance { free: self.opening.balance(account), ..Balance::default() },
        }
    }

    /// Moves free atoms into escrow.
    pub fn lock(&mut self, number: AccountNo, amount: Atoms) {
        let balance = &mut self.get_mut(number).balance;
        balance.free = balance.free.checked_sub(amount).expect("the funds were checked");
        add(&mut balance.escrowed, amount);
    }

    /// Moves escrowed atoms back.
    pub fn unlock(&mut self, number: AccountNo, amount: Atoms) {
        let balance = &mut self.get_mut(number).balance;
        balance.escrowed = balance.escrowed.checked_sub(amount).expect("that much was locked");
        add(&mut balance.free, amount);
    }

    /// Moves free atoms between accounts.
    pub fn pay(&mut self, from: AccountNo, to: AccountNo, amount: Atoms) {
        let free = &mut self.get_mut(from).balance.free;
        *free = free.checked_sub(amount).expect("the funds were checked");
        add(&mut self.get_mut(to).balance.free, amount);
    }

    /// Ends a commit with one link in the chain of each account that its records concern.
    pub fn chain(&mut self, out: &mut Output) {
        let mut mentions = Vec::with_capacity(out.records().len());
        for (index, record) in out.records().iter().enumerate() {
            record.for_each_account(|account| {
                mentions.push((self.enter_recent(account), index as u32))
            });
        }
        mentions.sort_unstable();
        mentions.dedup();
        for run in mentions.chunk_by(|a, b| a.0 == b.0) {
            let Holder { account, balance, .. } = self.get_mut(run[0].0);
            balance.sequence += 1;
            out.push(Record::Account(AccountChange {
                account: *account,
                sequence: balance.sequence,
                previous: std::mem::replace(&mut balance.height, out.height()),
                records: run.len() as u32,
                free: balance.free,
                escrowed: balance.escrowed,
            }));
        }
    }
}
