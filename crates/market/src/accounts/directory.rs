//! Finds accounts by their keys. The shared opening list already holds most keys, so a group keeps
//! no second copy of those, and an account costs it no state until it acts.

use crate::accounts::AccountNo;
use crate::accounts::opening::Funding;
use crate::tables::{Index, Paged};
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
    opening: Arc<Opening>,
    others: Paged<Account>,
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

#[derive(Clone)]
pub struct Directory {
    names: Names,
    funding: Funding,
    /// Packed entries, for every account that has a number or opens with something.
    index: Index<32>,
}

/// A key as whole numbers, which hash far faster than an array.
pub fn words(account: &Account) -> (u128, u128) {
    let (halves, _) = account.0.as_chunks();
    (u128::from_le_bytes(halves[0]), u128::from_le_bytes(halves[1]))
}

impl Directory {
    pub fn new(opening: Arc<Opening>, asset: GroupId) -> Directory {
        let funding = Funding::new(&opening, asset);
        let mut index = Index::with_capacity(funding.funded().map(|run| run.len()).sum());
        for at in funding.funded().flatten() {
            index.insert(&words(&opening.accounts[at]), Entry::Unused(Name::at(at)).pack());
        }
        Directory { names: Names { opening, others: Paged::default() }, funding, index }
    }

    pub fn names(&self) -> &Names {
        &self.names
    }

    /// The account's entries, and rarely another's.
    pub fn candidates(&self, account: &Account) -> impl Iterator<Item = Entry> {
        self.index.candidates(words(account)).map(Entry::unpack)
    }

    pub fn warm(&self, account: &Account) {
        self.index.warm(&words(account));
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

    /// What the accounts that have no number open with.
    pub fn unused_total(&self) -> Atoms {
        let is_unused = |at: &usize| {
            self.unused(&self.names.opening.accounts[*at]).any(|name| name.position() == *at)
        };
        self.funding.funded().flatten().filter(is_unused).map(|at| self.funding.amount(at)).sum()
    }

    /// Files an account under its new number.
    pub fn file(&mut self, account: &Account, number: AccountNo) -> Name {
        let mut listed = None;
        while let Some(name) = { self.unused(account).next() } {
            self.index.remove(&words(account), Entry::Unused(name).pack());
            listed = Some(name);
        }
        self.index.insert(&words(account), Entry::Numbered(number).pack());
        listed.unwrap_or_else(|| self.names.add(account))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{Fund, PublicKey};

    fn directory() -> Directory {
        let fund = |asset, from, to, amount| Fund { asset: GroupId(asset), from, to, amount };
        let opening = Opening {
            accounts: [0, 1, 2, 3, 4, 0].map(|byte| PublicKey([byte; 32])).to_vec(),
            funds: vec![fund(0, 0, 2, 10), fund(0, 2, 2, 5), fund(1, 0, 5, 7), fund(0, 4, 5, 1)],
        };
        Directory::new(Arc::new(opening), GroupId(0))
    }

    const KEYS: [u8; 6] = [0, 1, 2, 3, 4, 9];

    #[test]
    fn overlapping_ranges_and_repeated_accounts_add_up() {
        let directory = directory();
        let balances = KEYS.map(|byte| directory.opening_balance(&PublicKey([byte; 32])));
        assert_eq!(balances, [11, 10, 15, 0, 1, 0]);
    }

    #[test]
    fn a_number_takes_the_place_of_all_opening_entries_and_only_unfunded_keys_are_copied() {
        let mut directory = directory();
        for (number, account) in (0..).zip(KEYS.map(|byte| PublicKey([byte; 32]))) {
            let name = directory.file(&account, AccountNo(number));
            assert_eq!(directory.names()[name], account);
            assert_eq!(directory.opening_balance(&account), 0);
            let is_own = |entry: Entry| entry.number() == Some(AccountNo(number));
            assert!(directory.candidates(&account).any(is_own));
        }
        assert_eq!(directory.names.others.len(), 2);
    }
}
