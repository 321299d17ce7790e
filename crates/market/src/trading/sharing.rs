//! How an offer and its replacement share one escrow (D12).
//!
//! The old offer can trade until its book replaces it, and each lot of that leaves less escrow to pass
//! on. What a replacement is promised of the free balance covers the rest, for any count of picks up to
//! the most that its entry states. So no unfunded order enters a book.

use harbourline_types::{Atoms, Fee, Genesis, Limit, Lots, Side};

/// Fees are in millionths. Sums in that unit do not round, so they are linear in the lots.
const MILLION: i128 = 1_000_000;

/// One of the two orders.
#[derive(Clone, Copy, Debug)]
pub struct Stake {
    /// With what is counted of the orders that it replaces.
    pub size: Lots,
    /// The escrow of a lot, in millionths of an atom.
    rate: i128,
    /// The same with no fee, if it is a sale.
    bare_rate: Option<i128>,
}

impl Stake {
    /// `limit` has been checked.
    pub fn of(genesis: &Genesis, limit: &Limit, fee: Option<Fee>) -> Stake {
        let cost = genesis.pair(limit.market).cost(limit.side, limit.price, 1);
        let cost = i128::from(cost.expect("the whole cost was checked"));
        let rate = cost * (MILLION + fee.map_or(0, |fee| fee.ppm.into()));
        let bare_rate = (limit.side == Side::Sell).then_some(cost * MILLION);
        Stake { size: limit.lots, rate, bare_rate }
    }

    fn escrow(self, less: Lots) -> i128 {
        self.rate * i128::from(self.size.saturating_sub(less))
    }

    /// As [`Fee::least_funds`]. It is convex in the lots, so a shortfall is still greatest at an end.
    fn least_funds(self, less: Lots) -> i128 {
        let lots = i128::from(self.size.saturating_sub(less));
        let least = |bare: i128| (bare * lots).max(self.rate * (lots - 1) + MILLION);
        self.bare_rate.map_or(self.escrow(less), least)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Sharing {
    pub old: Stake,
    pub new: Stake,
    /// Whether the old order's picks come off the new size.
    pub counts_picks: bool,
    /// The old order's lots that have settled, with those of the orders that it replaced.
    pub filled: Lots,
    pub reserved: Lots,
    /// The old order keeps its bond while a fill holds it, so the new one may need another.
    pub bond: Atoms,
}

/// What a replacement takes of the free balance, and what that is enough for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Promise {
    pub amount: Atoms,
    pub most_picked: Lots,
}

fn atoms(millionths: i128) -> Atoms {
    Atoms::try_from((millionths.max(0) + MILLION - 1) / MILLION).unwrap_or(Atoms::MAX)
}

impl Sharing {
    /// What the new order lacks if so many lots have been picked.
    fn shortfall(&self, picked: Lots) -> i128 {
        let less = if self.counts_picks { picked } else { 0 };
        let needs = if self.bond > 0 { Stake::escrow } else { Stake::least_funds };
        needs(self.new, less) - self.old.escrow(picked)
    }

    /// The most that it can lack with up to `picked` lots picked.
    fn needs(&self, picked: Lots) -> Atoms {
        let bond = if picked > self.filled { i128::from(self.bond) * MILLION } else { 0 };
        atoms(self.shortfall(self.filled).max(self.shortfall(picked)) + bond)
    }

    /// What it needs however the open fills end. Without that it is refused.
    pub fn least(&self) -> Atoms {
        self.needs(self.filled + self.reserved)
    }

    /// Promises the least, and for further picks as much of `spare` as they could need.
    pub fn promise(&self, spare: Atoms) -> Promise {
        let (least, worst) = (self.least(), self.needs(self.old.size));
        let amount = worst.min(spare).max(least);
        if amount >= worst {
            return Promise { amount, most_picked: Lots::MAX };
        }
        // The need only rises with the picks.
        let (mut enough, mut too_many) = (self.filled + self.reserved, self.old.size);
        while too_many - enough > 1 {
            let middle = enough.midpoint(too_many);
            *(if self.needs(middle) <= amount { &mut enough } else { &mut too_many }) = middle;
        }
        Promise { amount, most_picked: enough }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::money;
    use harbourline_types::{MarketId, fixture};
    use rand::{Rng, SeedableRng};

    #[test]
    fn a_promise_covers_the_real_escrow_for_every_count_of_picks_that_it_allows() {
        let (genesis, _) = fixture::small_network(2, 1, 1);
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut bounded, to) = (0, fixture::trader_key(0).public());
        for _ in 0..40_000 {
            let side = if rng.random() { Side::Buy } else { Side::Sell };
            let [(old, old_fee), (new, new_fee)] = [(); 2].map(|()| {
                let (price, lots) = (rng.random_range(95..105), rng.random_range(1..30));
                let fee =
                    rng.random_bool(0.5).then(|| Fee { to, ppm: rng.random_range(0..50_000) });
                (Limit { market: MarketId(0), side, price, lots }, fee)
            });
            let filled = rng.random_range(0..old.lots);
            let sharing = Sharing {
                old: Stake::of(&genesis, &old, old_fee),
                new: Stake::of(&genesis, &new, new_fee),
                counts_picks: rng.random(),
                filled,
                reserved: rng.random_range(0..=old.lots - filled) / 2,
                bond: rng.random_range(0..2) * 70,
            };
            let promise = sharing.promise(rng.random_range(0..2_000));
            assert!(promise.most_picked >= filled + sharing.reserved, "{sharing:?}");
            bounded += usize::from(promise.most_picked < old.lots);
            let less =
                |limit: Limit, less| Limit { lots: limit.lots.saturating_sub(less), ..limit };
            let needs = if sharing.bond > 0 { money::escrow } else { money::least_funds };
            for picked in filled..=promise.most_picked.min(old.lots - 1) {
                let counted = if sharing.counts_picks { picked } else { 0 };
                let needed = needs(&genesis, &less(new, counted), new_fee.as_ref());
                let bond = if picked > filled && needed > 0 { sharing.bond } else { 0 };
                let had =
                    money::escrow(&genesis, &less(old, picked), old_fee.as_ref()) + promise.amount;
                assert!(needed + bond <= had, "{sharing:?}, {promise:?}, {picked}");
            }
        }
        assert!(bounded > 2_000, "only {bounded} promises had a bound");
    }
}
