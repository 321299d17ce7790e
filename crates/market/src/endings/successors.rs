//! The replacements that have yet to be placed, and the funds that are promised to them (O3).

use crate::accounts::AccountNo;
use crate::endings::shift;
use crate::orders::replacing::Successor;
use crate::steps::step;
use crate::tables::Key;
use harbourline_types::Atoms;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, btree_map::Entry};

const KEPT: &str = "a replacement is kept until its turn";

/// Replacements of which each counts the fills of the one before it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Chain {
    /// The offer whose fills they all count so far.
    base: Option<Key>,
    links: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Successors {
    each: BTreeMap<(AccountNo, Key), Successor>,
    /// Those of each order, oldest first. No list is empty.
    by_old: BTreeMap<Key, Vec<Key>>,
    /// By the id of the first link.
    chains: BTreeMap<Key, Chain>,
    /// The sum of each owner's promises. It is never more than the free balance.
    promised: BTreeMap<AccountNo, u128>,
}

impl Successors {
    pub fn get(&self, owner: AccountNo, id: Key) -> Option<&Successor> {
        step();
        self.each.get(&(owner, id))
    }

    pub fn get_mut(&mut self, owner: AccountNo, id: Key) -> &mut Successor {
        self.each.get_mut(&(owner, id)).expect(KEPT)
    }

    pub fn of_owner(&mut self, owner: AccountNo) -> impl Iterator<Item = &mut Successor> {
        self.each.range_mut((owner, Key::FIRST)..=(owner, Key::LAST)).map(|(_, it)| it)
    }

    /// The ids of the replacements of the order `old`, oldest first.
    pub fn of(&self, old: Key) -> &[Key] {
        self.by_old.get(&old).map_or(&[], Vec::as_slice)
    }

    /// Whether a replacement of the offer `old` is to have the size that this has now.
    pub fn keep_size_of(&self, owner: AccountNo, old: Key) -> bool {
        self.of(old).iter().filter_map(|id| self.get(owner, *id)).any(Successor::keeps_size)
    }

    /// If it is the first of its chain, that counts the fills of `base`.
    pub fn put(&mut self, owner: AccountNo, id: Key, successor: Successor, base: Option<Key>) {
        shift(&mut self.promised, owner, (0, successor.promised));
        self.by_old.entry(successor.old).or_default().push(id);
        self.chains.entry(successor.chain).or_insert(Chain { base, links: 0 }).links += 1;
        assert!(self.each.insert((owner, id), successor).is_none(), "it is kept once");
    }

    pub fn take(&mut self, owner: AccountNo, id: Key) -> Successor {
        let successor = self.each.remove(&(owner, id)).expect(KEPT);
        shift(&mut self.promised, owner, (successor.promised, 0));
        if let Entry::Occupied(mut rivals) = self.by_old.entry(successor.old) {
            rivals.get_mut().retain(|other| *other != id);
            if rivals.get().is_empty() {
                rivals.remove();
            }
        }
        if let Entry::Occupied(mut chain) = self.chains.entry(successor.chain) {
            let Chain { base, links } = chain.get_mut();
            (*base, *links) = (successor.has_vacated().then_some(id).or(*base), *links - 1);
            if *links == 0 {
                chain.remove();
            }
        }
        successor
    }

    /// The offer whose fills will come off the size of `successor`, however many links lie between.
    pub fn base_of(&self, successor: &Successor) -> Option<Key> {
        self.chains.get(&successor.chain)?.base
    }

    pub fn promised(&self, owner: AccountNo) -> Atoms {
        self.promised.get(&owner).map_or(0, |sum| (*sum).try_into().unwrap_or(Atoms::MAX))
    }

    pub fn have_promises(&self) -> bool {
        !self.promised.is_empty()
    }

    /// Promises a replacement what it `needs`, as far as no other has been promised the `free` balance.
    pub fn promise(&mut self, owner: AccountNo, id: Key, needs: Atoms, free: Atoms) {
        let spare = free.saturating_sub(self.promised(owner));
        let promised = &mut self.get_mut(owner, id).promised;
        let change = (*promised, needs.min(promised.saturating_add(spare)));
        *promised = change.1;
        shift(&mut self.promised, owner, change);
    }
}
