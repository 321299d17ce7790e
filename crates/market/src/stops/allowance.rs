//! A stop's work is the orders and trades under way that it looks at. Each commit has only so much
//! for that, but no owner can use up the little that each is sure of (B5).

use crate::accounts::AccountNo;
use crate::bounds::{LEAST_STOP_WORK, STOP_WORK_PER_COMMIT};
use crate::tables::Lookup;

#[derive(Clone, Debug, Default)]
pub struct Allowance {
    all: usize,
    by_owner: Lookup<AccountNo, usize>,
}

impl Allowance {
    pub fn is_spent(&self) -> bool {
        self.all >= STOP_WORK_PER_COMMIT
    }

    pub fn has_room(&self, owner: AccountNo, work: usize) -> bool {
        !self.is_spent() || self.by_owner.get(&owner).unwrap_or(&0) + work <= LEAST_STOP_WORK
    }

    /// Whether `owner` has had more than each is sure of.
    pub fn has_spent(&self, owner: AccountNo) -> bool {
        self.by_owner.get(&owner).is_some_and(|work| *work > LEAST_STOP_WORK)
    }

    pub fn spend(&mut self, owner: AccountNo, work: usize) {
        if work > 0 {
            self.all += work;
            *self.by_owner.enter(owner) += work;
        }
    }
}
