//! No commit makes or loses an atom, or locks one that nothing stands for (I1, I2).

use crate::accounts::{AccountNo, Accounts, Holder};
use crate::context::Context;
use harbourline_types::{Atoms, Balance};
use std::collections::BTreeMap;

/// The accounts whose amounts this commit has moved, each with what it had before.
#[derive(Clone, Default)]
pub(super) struct Changed {
    before: Vec<(AccountNo, Atoms, Atoms)>,
    /// A bit for each account.
    is_listed: Vec<u64>,
    /// What the bonds have gained.
    pub bonds: Atoms,
}

impl Changed {
    pub fn note(&mut self, number: AccountNo, balance: &Balance) {
        let (word, bit) = (number.0 as usize / 64, 1 << (number.0 % 64));
        if self.is_listed.len() <= word {
            self.is_listed.resize(word + 1, 0);
        }
        if self.is_listed[word] & bit == 0 {
            self.is_listed[word] |= bit;
            self.before.push((number, balance.free, balance.escrowed));
        }
    }
}

impl Accounts {
    /// `owed` is what the escrow of orders has gained in this commit, by their own rows. Gains wrap.
    pub fn assert_conserved(&mut self, owed: Atoms) {
        let (mut free, mut escrowed): (Atoms, Atoms) = (0, 0);
        while let Some((number, had_free, had_escrowed)) = self.changed.before.pop() {
            self.changed.is_listed[number.0 as usize / 64] = 0;
            let now = self.get(number).balance;
            free = free.wrapping_add(now.free).wrapping_sub(had_free);
            escrowed = escrowed.wrapping_add(now.escrowed).wrapping_sub(had_escrowed);
        }
        assert_eq!(free.wrapping_add(escrowed), 0, "a commit keeps the supply");
        let owed = owed.wrapping_add(std::mem::take(&mut self.changed.bonds));
        assert_eq!(escrowed, owed, "escrow is what orders and bonds stand for");
    }

    /// `owed` has the escrow of each account's orders, and how many of them rest.
    pub fn assert_sound(&self, cx: &Context, mut owed: BTreeMap<AccountNo, (Atoms, u32)>) {
        for (_, bonds) in self.bonds.freeze() {
            bonds.iter().for_each(|(_, bond)| owed.entry(bond.owner).or_default().0 += bond.amount);
        }
        let mut total = self.directory.unused_total();
        for (number, Holder { balance, open_orders, .. }) in self.table.iter() {
            let owed = owed.remove(&AccountNo(number)).unwrap_or_default();
            assert_eq!((balance.escrowed, *open_orders), owed, "account {number}");
            total += balance.free + balance.escrowed;
        }
        assert_eq!(total, cx.genesis[cx.group].supply);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::accounts::directory::Directory;
    use harbourline_types::{GroupId, fixture};

    /// Two accounts, of which the first has locked 30 and paid the second.
    fn after_some_moves() -> (Accounts, AccountNo) {
        let opening = fixture::small_network(2, 2, 100).1;
        let mut accounts = Accounts::new(Directory::new(opening.clone(), GroupId(0)));
        let [first, second] = [0, 1].map(|at| accounts.enter(&opening.accounts[at]));
        accounts.lock(first, 30);
        accounts.pay(first, second, 20);
        (accounts, first)
    }

    #[test]
    fn each_commit_answers_for_its_own_moves() {
        let (mut accounts, first) = after_some_moves();
        accounts.assert_conserved(30);
        accounts.unlock(first, 10);
        accounts.assert_conserved(10_u64.wrapping_neg());
    }

    #[test]
    #[should_panic(expected = "keeps the supply")]
    fn an_atom_from_nowhere_stops_the_ledger() {
        let (mut accounts, first) = after_some_moves();
        accounts.amounts(first).free += 1;
        accounts.assert_conserved(30);
    }

    #[test]
    #[should_panic(expected = "escrow is what")]
    fn escrow_that_no_order_stands_for_stops_the_ledger() {
        after_some_moves().0.assert_conserved(29);
    }
}
