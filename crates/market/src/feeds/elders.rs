//! What is known of the other half's offers that are older than each claim in line (M6).

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// For each claim, by its turn, a rank that no older offer of its side betters.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Elders {
    /// For all claims up to each turn. An earlier one has fewer elders, so the ranks fall as the turns rise.
    up_to: BTreeMap<u64, u64>,
    /// What a claim's home has said of it alone. A sweep may have a later turn than claims that followed it.
    told: BTreeMap<u64, u64>,
}

impl Elders {
    pub fn of(&self, turn: u64) -> u64 {
        self.of_all(turn).max(self.told.get(&turn).copied().unwrap_or(0))
    }

    fn of_all(&self, turn: u64) -> u64 {
        self.up_to.range(turn..).next().map_or(0, |(_, rank)| *rank)
    }

    pub fn tell(&mut self, turn: u64, rank: u64) {
        self.told.insert(turn, rank.max(self.of(turn)));
    }

    /// The claims up to `turn` have no elder that betters `rank`.
    pub fn raise(&mut self, turn: u64, rank: u64) {
        if self.of_all(turn) < rank {
            while let Some((&earlier, _)) =
                self.up_to.range(..turn).next_back().filter(|(_, known)| **known <= rank)
            {
                self.up_to.remove(&earlier);
            }
            self.up_to.insert(turn, rank);
        }
    }

    /// The claims `after` a turn may have an elder of this `rank` again.
    pub fn lower(&mut self, after: u64, rank: u64) {
        self.told.range_mut(after + 1..).for_each(|(_, known)| *known = rank.min(*known));
        let before = self.of_all(after);
        let too_high = self.up_to.range(after + 1..).take_while(|(_, known)| **known > rank);
        let turns: Vec<_> = too_high.map(|(turn, _)| *turn).collect();
        turns.iter().for_each(|turn| _ = self.up_to.remove(turn));
        turns.last().into_iter().for_each(|last| self.raise(*last, rank));
        self.raise(after, before);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};

    #[test]
    fn it_answers_as_a_rank_for_each_claim_would() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut elders, mut each) = (Elders::default(), [0; 12]);
        for _ in 0..5_000 {
            let (turn, rank) = (rng.random_range(0..each.len()), rng.random_range(0..9));
            if rng.random_bool(0.2) {
                elders.tell(turn as u64, rank);
                each[turn] = rank.max(each[turn]);
            } else if rng.random() {
                elders.raise(turn as u64, rank);
                each[..=turn].iter_mut().for_each(|known| *known = rank.max(*known));
            } else {
                elders.lower(turn as u64, rank);
                each[turn + 1..].iter_mut().for_each(|known| *known = rank.min(*known));
            }
            assert!((0..).zip(each).all(|(turn, rank)| elders.of(turn) == rank));
        }
    }
}
