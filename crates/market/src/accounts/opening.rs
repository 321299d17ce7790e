//! One asset's opening balances, by position in the shared list of accounts.

use harbourline_types::{Atoms, GroupId, Opening};
use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Clone)]
pub struct Funding {
    /// From each position on, the amount that an account opens with.
    steps: Vec<(usize, Atoms)>,
}

impl Funding {
    /// Adds up the asset's ranges, which may overlap.
    pub fn new(opening: &Opening, asset: GroupId) -> Funding {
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
        Funding { steps: changes.into_iter().map(step).collect() }
    }

    /// The positions of the accounts that open with something.
    pub fn funded(&self) -> impl Iterator<Item = Range<usize>> {
        self.steps.windows(2).filter(|run| run[0].1 > 0).map(|run| run[0].0..run[1].0)
    }

    /// What the account at one of those positions opens with.
    pub fn amount(&self, position: usize) -> Atoms {
        self.steps[self.steps.partition_point(|step| step.0 <= position) - 1].1
    }
}
