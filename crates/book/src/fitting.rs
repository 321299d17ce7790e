//! Shares offers among legs that want the same ones, so that all are filled if they can be (C4).
//! It is a maximum flow, by shortest augmenting paths.

use harbourline_types::Lots;
use std::collections::{BTreeMap, VecDeque};

/// Shares that one search may look at in all. A sweep that needs more is taken not to fit.
const MOST_STEPS: usize = 1 << 16;

/// What a leg needs, and the offers that it may use, best first.
pub struct Need {
    pub lots: Lots,
    pub offers: Vec<usize>,
}

/// Lots by offer and leg.
pub type Shares = BTreeMap<(usize, usize), Lots>;

/// An offer, and the leg that is to have more of it.
type Move = (usize, usize);

struct Fitting<'a> {
    needs: &'a [Need],
    spare: Vec<Lots>,
    shares: Shares,
    /// For each leg, how many of its first offers are known to have nothing spare.
    spent: Vec<usize>,
    steps: usize,
}

/// Legs choose in order, and one gives up an offer only for a later leg that has no other.
pub fn fit(needs: &[Need], sizes: Vec<Lots>) -> Option<Shares> {
    let (shares, spent) = (Shares::new(), vec![0; needs.len()]);
    let mut fitting = Fitting { needs, spare: sizes, shares, spent, steps: 0 };
    for (leg, need) in needs.iter().enumerate() {
        let mut short = need.lots;
        while short > 0 {
            short -= fitting.give(leg, short)?;
        }
    }
    Some(fitting.shares)
}

impl Fitting<'_> {
    fn best_spare(&mut self, leg: usize) -> Option<usize> {
        let offers = &self.needs[leg].offers[self.spent[leg]..];
        self.spent[leg] += offers.iter().take_while(|offer| self.spare[**offer] == 0).count();
        self.needs[leg].offers.get(self.spent[leg]).copied()
    }

    /// Finds the leg `short` up to `most` more lots, and says how many.
    fn give(&mut self, short: usize, most: Lots) -> Option<Lots> {
        let (mut reached, mut next) = (BTreeMap::new(), VecDeque::from([short]));
        while let Some(leg) = next.pop_front().filter(|_| self.steps <= MOST_STEPS) {
            if let Some(offer) = self.best_spare(leg) {
                return Some(self.shift((offer, leg), &reached, most));
            }
            for &offer in &self.needs[leg].offers {
                for (&(_, holder), _) in self.shares.range((offer, 0)..(offer + 1, 0)) {
                    self.steps += 1;
                    if holder != short && !reached.contains_key(&holder) {
                        reached.insert(holder, (offer, leg));
                        next.push_back(holder);
                    }
                }
            }
        }
        None
    }

    /// The last leg of a search takes from a spare offer, and each hands as much to the one before.
    fn shift(&mut self, (spare, last): Move, reached: &BTreeMap<usize, Move>, most: Lots) -> Lots {
        let step = |leg: usize| Some((leg, *reached.get(&leg)?));
        let path: Vec<_> = std::iter::successors(step(last), |(_, (_, to))| step(*to)).collect();
        let held = path.iter().map(|(from, (offer, _))| self.shares[&(*offer, *from)]);
        let lots = held.fold(most.min(self.spare[spare]), Lots::min);
        self.spare[spare] -= lots;
        *self.shares.entry((spare, last)).or_default() += lots;
        for (from, (offer, to)) in path {
            let left = self.shares.remove(&(offer, from)).map_or(0, |held| held - lots);
            self.shares.extend((left > 0).then_some(((offer, from), left)));
            *self.shares.entry((offer, to)).or_default() += lots;
        }
        lots
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};

    /// Hall's condition: every set of legs can reach as much as it needs.
    fn can_fit(needs: &[Need], sizes: &[Lots]) -> bool {
        (0..1u32 << needs.len()).all(|set| {
            let legs =
                || (0..needs.len()).filter(move |leg| set >> leg & 1 == 1).map(|leg| &needs[leg]);
            let reached = (0..sizes.len()).filter(|at| legs().any(|leg| leg.offers.contains(at)));
            legs().map(|leg| leg.lots).sum::<Lots>() <= reached.map(|at| sizes[at]).sum()
        })
    }

    #[test]
    fn legs_are_fitted_exactly_when_they_can_be() {
        let (mut random, mut fitted) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), 0);
        for _ in 0..5000 {
            let sizes: Vec<Lots> = (0..6).map(|_| random.random_range(0..6)).collect();
            let need = |_| Need {
                lots: random.random_range(1..5),
                offers: (0..6).filter(|_| random.random()).collect(),
            };
            let needs: Vec<_> = (0..5).map(need).collect();
            let shares = fit(&needs, sizes.clone());
            assert_eq!(shares.is_some(), can_fit(&needs, &sizes));
            let Some(shares) = shares else { continue };
            let sum = |of: &dyn Fn(&(usize, usize)) -> bool| -> Lots {
                shares.iter().filter(|(key, _)| of(key)).map(|(_, lots)| lots).sum()
            };
            assert!(shares.keys().all(|(offer, leg)| needs[*leg].offers.contains(offer)));
            assert!((0..5).all(|leg| sum(&|key| key.1 == leg) == needs[leg].lots));
            assert!((0..6).all(|offer| sum(&|key| key.0 == offer) <= sizes[offer]));
            fitted += 1;
        }
        assert!(fitted > 1000, "{fitted}");
    }
}
