//! The free offers that give way to an order of their owner's (O6). Others may still take them. They
//! are kept by owner, so that an order need not walk past all that its earlier fills have met.

use crate::accounts::AccountNo;
use crate::book::half::Placed;
use crate::book::offer::Slot;
use crate::tables::Mark;
use std::collections::BTreeSet;
use std::ops::Bound::{self, Excluded, Included, Unbounded};

#[derive(Clone, Debug, Default)]
pub struct GivingWay {
    by_owner: BTreeSet<(AccountNo, Placed)>,
    /// Each owner's best.
    firsts: BTreeSet<(Placed, AccountNo)>,
}

impl GivingWay {
    pub fn is_empty(&self) -> bool {
        self.firsts.is_empty()
    }

    fn next(&self, owner: AccountNo, from: Bound<Placed>) -> Option<(Placed, AccountNo)> {
        let next = self.by_owner.range((from.map(|it| (owner, it)), Unbounded)).next()?;
        (next.0 == owner).then_some((next.1, owner))
    }

    /// Adds an offer, or takes it out.
    pub fn file(&mut self, owner: AccountNo, offer: Placed, is_in: bool) {
        let start = Included(((0, Mark::FIRST), Slot(0)));
        self.next(owner, start).into_iter().for_each(|first| _ = self.firsts.remove(&first));
        _ = match is_in {
            true => self.by_owner.insert((owner, offer)),
            false => self.by_owner.remove(&(owner, offer)),
        };
        self.firsts.extend(self.next(owner, start));
    }

    /// All but those of `owner`, in order of priority.
    pub fn but_for(&self, owner: Option<AccountNo>) -> impl Iterator<Item = Placed> + Clone {
        let mut firsts = self.firsts.iter().filter(move |(_, of)| Some(*of) != owner).peekable();
        let mut nexts = BTreeSet::new();
        std::iter::from_fn(move || {
            nexts.extend(firsts.next_if(|first| nexts.first().is_none_or(|next| *first < next)));
            let (offer, of): (Placed, AccountNo) = nexts.pop_first()?;
            nexts.extend(self.next(of, Excluded(offer)));
            Some(offer)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};

    #[test]
    fn the_others_offers_come_in_order_of_priority() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut offers, mut model) = (GivingWay::default(), BTreeSet::new());
        for _ in 0..2000 {
            let number = random.random_range(0..60);
            let offer = ((u64::from(number * 7 % 13), Mark::FIRST), Slot(number));
            let owner = AccountNo(number % 5);
            offers.file(
                owner,
                offer,
                !model.remove(&(offer, owner)) && model.insert((offer, owner)),
            );
            let claimant = Some(AccountNo(random.random_range(0..6)));
            let others = model.iter().filter(|(_, of)| Some(*of) != claimant).map(|it| it.0);
            assert!(offers.but_for(claimant).eq(others));
        }
    }
}
