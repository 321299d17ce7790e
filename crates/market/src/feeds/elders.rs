//! What is known of the other half's offers that are older than each claim in line (M6).

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// For the claims up to each turn, a rank that no older offer of their side betters. An earlier claim
/// has fewer elders, so the ranks fall as the turns rise.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Elders(BTreeMap<u64, u64>);

impl Elders {
    pub fn of(&self, turn: u64) -> u64 {
        self.0.range(turn..).next().map_or(0, |(_, rank)| *rank)
    }

    /// The claims up to `turn` have no elder that betters `rank`.
    pub fn raise(&mut self, turn: u64, rank: u64) {
        if self.of(turn) < rank {
            while let Some((&earlier, _)) =
                self.0.range(..turn).next_back().filter(|(_, known)| **known <= rank)
            {
                self.0.remove(&earlier);
            }
            self.0.insert(turn, rank);
        }
    }

    /// The claims `after` a turn may have an elder of this `rank` again.
    pub fn lower(&mut self, after: u64, rank: u64) {
        let before = self.of(after);
        let too_high = self.0.range(after + 1..).take_while(|(_, known)| **known > rank);
        let turns: Vec<_> = too_high.map(|(turn, _)| *turn).collect();
        turns.iter().for_each(|turn| _ = self.0.remove(turn));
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
            if rng.random() {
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
