//! Finds accounts by their keys. The shared opening list already holds most keys, so a group keeps
//! no second copy of those, and an account costs it no state until it acts.

use crate::frozen::market::accounts::AccountNo;
use crate::frozen::market::accounts::opening::Funding;
use crate::frozen::market::tables::{Index, Paged};
use harbourline_types::{Account, Atoms, GroupId, Opening};
use std::num::NonZeroU32;
use std::sync::Arc;

/// Where an account's key is in [`Names`].
#[derive(Clone, Copy, Debug)]
pub struct Name(NonZeroU32);

impl Name {
    fn at(position: usize) -> Name {
        let from_one = u32::try_from(position + 1).ok().and_then(NonZeroU32::new);
        Name(from_one.expect("there are fewer than four billion keys"))
    }

    fn position(self) -> usize {
        self.0.get() as usize - 1
    }
}

/// The opening list's keys, and after them those of accounts that opened with nothing here.
#[derive(Clone)]
pub struct Names {
    pub opening: Arc<Opening>,
    pub others: Paged<Account>,
}

impl Names {
    fn add(&mut self, account: &Account) -> Name {
        Name::at(self.opening.accounts.len() + self.others.push(Some(*account)) as usize)
    }
}

impl std::ops::Index<Name> for Names {
    type Output = Account;

    fn index(&self, name: Name) -> &Account {
        let listed = &self.opening.accounts;
        match name.position().checked_sub(listed.len()) {
            None => &listed[name.position()],
            Some(other) => self.others.get(other as u32).expect("keys are never removed"),
        }
    }
}

/// What the directory has under a key.
#[derive(Clone, Copy)]
pub enum Entry {
    Numbered(AccountNo),
    /// It still has just its opening balance.
    Unused(Name),
}

impl Entry {
    pub fn number(self) -> Option<AccountNo> {
        if let Entry::Numbered(number) = self { Some(number) } else { None }
    }

    fn pack(self) -> u32 {
        match self {
            Entry::Numbered(number) => number.0 * 2,
            Entry::Unused(name) => name.position() as u32 * 2 + 1,
        }
    }

    fn unpack(packed: u32) -> Entry {
        match packed % 2 {
            0 => Entry::Numbered(AccountNo(packed / 2)),
            _ => Entry::Unused(Name::at(packed as usize / 2)),
        }
    }
}

pub struct Directory {
    pub names: Names,
    pub funding: Funding,
    /// Packed entries, for every account that has a number or opens with something.
    pub index: Index<32>,
}

impl Directory {
    pub fn new(opening: Arc<Opening>, asset: GroupId) -> Directory {
        let funding = Funding::new(&opening, asset);
        let mut index = Index::with_capacity(funding.funded().map(|run| run.len()).sum());
        for at in funding.funded().flatten() {
            index.insert(&opening.accounts[at], Entry::Unused(Name::at(at)).pack());
        }
        Directory { names: Names { opening, others: Paged::default() }, funding, index }
    }

    pub fn names(&self) -> &Names {
        &self.names
    }

    /// The account's entries, and rarely another's.
    pub fn candidates(&self, account: &Account) -> impl Iterator<Item = Entry> {
        self.index.candidates(account).map(Entry::unpack)
    }

    pub fn warm(&self, account: &Account) {
        self.index.warm(account);
    }

    fn unused(&self, account: &Account) -> impl Iterator<Item = Name> {
        self.candidates(account).filter_map(move |entry| match entry {
            Entry::Unused(name) if self.names[name] == *account => Some(name),
            _ => None,
        })
    }

    /// What an account with no number opens with. One that is listed twice gets both amounts.
    pub fn opening_balance(&self, account: &Account) -> Atoms {
        self.unused(account).map(|name| self.funding.amount(name.position())).sum()
    }

    /// Files an account under its new number.
    pub fn file(&mut self, account: &Account, number: AccountNo) -> Name {
        let mut listed = None;
        while let Some(name) = { self.unused(account).next() } {
            self.index.remove(account, Entry::Unused(name).pack());
            listed = Some(name);
        }
        self.index.insert(account, Entry::Numbered(number).pack());
        listed.unwrap_or_else(|| self.names.add(account))
    }
}
