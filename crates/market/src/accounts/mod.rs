//! Balances in the group's asset (G6). Every move here keeps their sum.

mod all_assets;
mod bonds;
pub mod chain;
mod conservation;
pub mod directory;
pub mod dust;
mod keys;
mod opening;
mod reserve;
mod revoked;
pub mod rights;
mod rows;
mod saving;
pub mod session_switches;
mod settings;
mod spending;
pub mod stops;
mod usable;

use crate::accounts::bonds::Bond;
use crate::accounts::conservation::Changed;
use crate::accounts::directory::{Directory, Entry, Name, Names};
use crate::accounts::dust::Dust;
use crate::accounts::settings::Settings;
use crate::accounts::stops::Stops;
use crate::accounts::usable::UsableKeys;
use crate::tables::{Expiring, Paged, WINDOW, warm};
use harbourline_types::{Account, Atoms, Balance, Holding, Millis, Reason};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::BTreeSet;

/// An account's position in this group's table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AccountNo(pub u32);

/// An account that something has happened to.
#[derive(Clone, Debug)]
pub struct Holder {
    name: Name,
    pub open_orders: u32,
    balance: Balance,
    tally: u64,
}

/// An account as a snapshot holds it.
#[derive(Serialize, Deserialize)]
pub struct Saved {
    account: Account,
    balance: Balance,
    open_orders: u32,
    settings: Option<Box<Settings>>,
    tally: u64,
}

#[derive(Clone)]
pub struct Accounts {
    table: Paged<Holder>,
    /// By account, for the few that have any.
    settings: Paged<Box<Settings>>,
    /// The accounts that have settings, and their trading keys.
    settings_kept: u32,
    /// The armed dead man's switches, by when they fire. It follows from the settings.
    switches: BTreeSet<(Millis, AccountNo)>,
    /// The same for the first of each account's sessions' switches.
    session_switches: BTreeSet<(Millis, AccountNo)>,
    /// The last account whose settings were cleared of stale changes.
    tidied: u32,
    stops: Stops,
    /// Filed by when they come back.
    bonds: Expiring<Bond, 65_536>,
    dust: Dust,
    usable: UsableKeys,
    changed: Changed,
    directory: Directory,
}

fn add(to: &mut Atoms, amount: Atoms) {
    *to = to.checked_add(amount).expect("balances sum to the supply, which fits");
}

impl Accounts {
    pub fn new(directory: Directory) -> Accounts {
        let (table, settings, switches, stops, bonds, dust, usable, changed) = Default::default();
        Accounts {
            table,
            settings,
            settings_kept: 0,
            switches,
            session_switches: BTreeSet::new(),
            tidied: 0,
            stops,
            bonds,
            dust,
            usable,
            changed,
            directory,
        }
    }

    /// The accounts as they are now, in order of their numbers.
    fn freeze(&self) -> impl ExactSizeIterator<Item = Option<Saved>> + use<> {
        let names = self.directory.names().clone();
        let save = move |(holder, settings): (Option<Holder>, _)| {
            let Holder { name, open_orders, balance, tally } = holder?;
            Some(Saved { account: names[name], balance, open_orders, settings, tally })
        };
        self.table.clone().into_cells().zip(self.settings.clone().into_cells()).map(save)
    }

    /// Gives an account the next number.
    fn push(&mut self, saved: Saved) -> AccountNo {
        let Saved { account, balance, open_orders, settings, tally } = saved;
        let name = self.directory.file(&account, AccountNo(self.len()));
        self.settings_kept +=
            settings.as_ref().map_or(0, |it| (1 + it.granted() + it.session_switches.len()) as u32);
        self.settings.push(settings);
        AccountNo(self.table.push(Some(Holder { name, open_orders, balance, tally })))
    }

    pub fn len(&self) -> u32 {
        self.table.len()
    }

    fn names(&self) -> &Names {
        self.directory.names()
    }

    pub fn key(&self, number: AccountNo) -> &Account {
        &self.names()[self.get(number).name]
    }

    pub fn get(&self, number: AccountNo) -> &Holder {
        self.table.get(number.0).expect("accounts are never removed")
    }

    fn get_mut(&mut self, number: AccountNo) -> &mut Holder {
        self.table.cell(number.0).as_mut().expect("accounts are never removed")
    }

    /// The balance of an account whose amounts are about to move.
    fn amounts(&mut self, number: AccountNo) -> &mut Balance {
        let holder = self.table.cell(number.0).as_mut().expect("accounts are never removed");
        self.changed.note(number, &holder.balance);
        &mut holder.balance
    }

    pub fn count_offer(&mut self, number: AccountNo, change: i32) {
        let open = &mut self.get_mut(number).open_orders;
        *open = open.checked_add_signed(change).expect("an offer ends once");
    }

    pub fn settings_kept(&self) -> u32 {
        self.settings_kept
    }

    pub fn settings(&self, number: AccountNo) -> Option<&Settings> {
        self.settings.get(number.0).map(Box::as_ref)
    }

    fn settings_mut(&mut self, number: AccountNo) -> &mut Settings {
        let settings = self.settings.cell(number.0);
        self.settings_kept += u32::from(settings.is_none());
        settings.get_or_insert_default()
    }

    pub fn find(&self, account: &Account) -> Option<AccountNo> {
        let mut numbers = self.directory.candidates(account).filter_map(Entry::number);
        numbers.find(|number| self.key(*number) == account)
    }

    /// Starts to bring in what finding and changing these accounts will read. `also` gets their likely numbers.
    pub fn warm<'a>(
        &self,
        accounts: impl Iterator<Item = &'a Account> + Clone,
        also: impl Fn(AccountNo),
    ) {
        accounts.clone().for_each(|account| self.directory.warm(account));
        let mut numbers = SmallVec::<[AccountNo; WINDOW]>::new();
        for entry in accounts.filter_map(|account| self.directory.candidates(account).next()) {
            match entry {
                Entry::Numbered(number) => numbers.push(number),
                Entry::Unused(name) => warm(&self.names()[name]),
            }
        }
        numbers.iter().for_each(|number| self.warm_row(*number));
        numbers.iter().copied().for_each(also);
        numbers.iter().for_each(|number| warm(self.key(*number)));
    }

    pub fn warm_row(&self, number: AccountNo) {
        self.table.warm(number.0);
        self.settings.warm(number.0);
    }

    fn create(&mut self, account: &Account, free: Atoms) -> AccountNo {
        let balance = Balance { free, ..Balance::default() };
        self.push(Saved { account: *account, balance, open_orders: 0, settings: None, tally: 0 })
    }

    /// The account's number, which it gets now if it has none.
    pub fn enter(&mut self, account: &Account) -> AccountNo {
        let found = self.find(account);
        found.unwrap_or_else(|| self.create(account, self.directory.opening_balance(account)))
    }

    /// The number of an account that has at least `amount` free. A refusal leaves no state.
    pub fn funded(&mut self, account: &Account, amount: Atoms) -> Result<AccountNo, Reason> {
        let number = match self.find(account) {
            Some(number) => (self.get(number).balance.free >= amount).then_some(number),
            None => Some(self.directory.opening_balance(account))
                .filter(|free| *free >= amount)
                .map(|free| self.create(account, free)),
        };
        number.ok_or(Reason::InsufficientFunds)
    }

    pub fn balance(&self, account: &Account) -> Balance {
        match self.find(account) {
            Some(number) => self.get(number).balance,
            None => Balance { free: self.directory.opening_balance(account), ..Balance::default() },
        }
    }

    pub fn holding(&self, account: &Account) -> Holding {
        let tally = self.find(account).map_or(0, |number| self.get(number).tally);
        Holding { balance: self.balance(account), tally }
    }

    pub fn add_to_tally(&mut self, number: AccountNo, share: u64) {
        let tally = &mut self.get_mut(number).tally;
        *tally = tally.wrapping_add(share);
    }

    /// Moves free atoms into escrow.
    pub fn lock(&mut self, number: AccountNo, amount: Atoms) {
        let balance = self.amounts(number);
        balance.free = balance.free.checked_sub(amount).expect("the funds were checked");
        add(&mut balance.escrowed, amount);
    }

    /// Moves escrowed atoms back.
    pub fn unlock(&mut self, number: AccountNo, amount: Atoms) {
        let balance = self.amounts(number);
        balance.escrowed = balance.escrowed.checked_sub(amount).expect("that much was locked");
        add(&mut balance.free, amount);
    }

    /// Moves free atoms between accounts.
    pub fn pay(&mut self, from: AccountNo, to: AccountNo, amount: Atoms) {
        let free = &mut self.amounts(from).free;
        *free = free.checked_sub(amount).expect("the funds were checked");
        add(&mut self.amounts(to).free, amount);
    }
}
