//! Looks up opening balances in the shared list, so that an account costs no state until it acts.

use crate::tables::Index;
use harbourline_types::{Account, Atoms, GroupId, Opening};
use std::collections::BTreeMap;
use std::hint::black_box;
use std::sync::Arc;

/// One asset's opening balances.
pub struct OpeningIndex {
    opening: Arc<Opening>,
    /// Positions in the list of the accounts that open with something.
    funded: Index<1>,
    /// From each position on, the amount that an account opens with.
    steps: Vec<(usize, Atoms)>,
}

impl OpeningIndex {
    pub fn new(opening: Arc<Opening>, asset: GroupId) -> OpeningIndex {
        let steps = steps(&opening, asset);
        let runs = || steps.windows(2).filter(|run| run[0].1 > 0).map(|run| run[0].0..run[1].0);
        let mut funded = Index::with_capacity(runs().map(|run| run.len()).sum());
        runs().flatten().for_each(|at| funded.insert(&opening.accounts[at], at as u32));
        OpeningIndex { opening, funded, steps }
    }

    pub fn warm_index(&self, account: &Account) {
        self.funded.warm(account);
    }

    pub fn warm(&self, account: &Account) {
        let at = self.funded.candidates(account).next();
        black_box(at.map(|at| self.opening.accounts[at as usize]));
    }

    /// What `account` opens with. One that is listed twice gets both amounts.
    pub fn balance(&self, account: &Account) -> Atoms {
        let candidates = self.funded.candidates(account).map(|at| at as usize);
        let amount = |at| self.steps[self.steps.partition_point(|step| step.0 <= at) - 1].1;
        candidates.filter(|at| self.opening.accounts[*at] == *account).map(amount).sum()
    }
}

/// Adds up the asset's ranges, which may overlap.
fn steps(opening: &Opening, asset: GroupId) -> Vec<(usize, Atoms)> {
    let mut changes = BTreeMap::<usize, i128>::new();
    for fund in opening.funds.iter().filter(|fund| fund.asset == asset) {
        *changes.entry(fund.from as usize).or_default() += i128::from(fund.amount);
        *changes.entry(fund.to as usize + 1).or_default() -= i128::from(fund.amount);
    }
    let mut amount = 0;
    let step = |(position, change)| {
        amount += change;
        (position, Atoms::try_from(amount).expect("a balance is within the supply"))
    };
    changes.into_iter().map(step).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{Fund, PublicKey};

    #[test]
    fn overlapping_ranges_and_repeated_accounts_add_up() {
        let fund = |asset, from, to, amount| Fund { asset: GroupId(asset), from, to, amount };
        let opening = Opening {
            accounts: [0, 1, 2, 3, 4, 0].map(|byte| PublicKey([byte; 32])).to_vec(),
            funds: vec![fund(0, 0, 2, 10), fund(0, 2, 2, 5), fund(1, 0, 5, 7), fund(0, 4, 5, 1)],
        };
        let index = OpeningIndex::new(Arc::new(opening), GroupId(0));
        let balances = [0, 1, 2, 3, 4, 9].map(|byte| index.balance(&PublicKey([byte; 32])));
        assert_eq!(balances, [11, 10, 15, 0, 1, 0]);
    }
}
