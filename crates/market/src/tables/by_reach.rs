//! Orders in the order in which they came, among which the first that accept a price are found quickly.

use crate::steps::step;
use harbourline_types::ActionId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// So many successive entries are indexed together. A search takes a step for each such run.
const RUN: u64 = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ByReach<T> {
    /// By number, each with the worst rank of prices that it accepts.
    each: BTreeMap<u64, (ActionId, u64, T)>,
    numbers: BTreeMap<ActionId, u64>,
    /// Each entry's run, rank and number.
    runs: BTreeSet<(u64, u64, u64)>,
}

impl<T> Default for ByReach<T> {
    fn default() -> Self {
        ByReach { each: BTreeMap::new(), numbers: BTreeMap::new(), runs: BTreeSet::new() }
    }
}

impl<T> ByReach<T> {
    pub fn push(&mut self, order: ActionId, accepts: u64, value: T) {
        self.remove(order);
        let number = self.each.last_key_value().map_or(0, |(last, _)| last + 1);
        self.each.insert(number, (order, accepts, value));
        self.numbers.insert(order, number);
        self.runs.insert((number / RUN, accepts, number));
    }

    pub fn get(&self, order: ActionId) -> Option<&T> {
        Some(&self.each[self.numbers.get(&order)?].2)
    }

    pub fn remove(&mut self, order: ActionId) -> Option<T> {
        let number = self.numbers.remove(&order)?;
        let (_, accepts, value) = self.each.remove(&number)?;
        self.runs.remove(&(number / RUN, accepts, number));
        Some(value)
    }

    pub fn first(&self) -> Option<(ActionId, &T)> {
        self.each.values().next().map(|(order, _, value)| (*order, value))
    }

    fn runs(&self) -> impl Iterator<Item = u64> {
        let from = |run| self.runs.range((run, 0, 0)..).next().map(|it| it.0);
        std::iter::successors(from(0), move |run| from(run + 1)).inspect(|_| step())
    }

    /// Those that accept a price of this `rank`, oldest first.
    pub fn accepting(&self, rank: u64) -> impl Iterator<Item = &T> {
        let has_any =
            move |run: &u64| self.runs.range((*run, rank, 0)..(run + 1, 0, 0)).next().is_some();
        let all =
            self.runs().filter(has_any).flat_map(|run| self.each.range(run * RUN..(run + 1) * RUN));
        all.inspect(|_| step()).filter(move |(_, it)| it.1 >= rank).map(|(_, it)| &it.2)
    }

    /// The worst rank that any accepts.
    pub fn widest(&self) -> Option<u64> {
        self.runs().filter_map(|run| Some(self.runs.range(..(run + 1, 0, 0)).next_back()?.1)).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{GroupId, PublicKey};
    use rand::{Rng, SeedableRng};

    #[test]
    fn it_answers_as_a_list_would() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut table, mut list) = (ByReach::default(), Vec::new());
        for _ in 0..4_000 {
            let order = ActionId::new(GroupId(0), 0, &PublicKey([0; 32]), rng.random_range(0..400));
            let [accepts, rank] = [(); 2].map(|()| rng.random_range(0..1_000));
            list.retain(|(it, _)| *it != order);
            if rng.random() {
                table.push(order, accepts, order);
                list.push((order, accepts));
            } else {
                table.remove(order);
            }
            assert!(
                table.accepting(rank).eq(list.iter().filter(|it| it.1 >= rank).map(|it| &it.0))
            );
            assert_eq!(table.widest(), list.iter().map(|it| it.1).max());
        }
    }
}
