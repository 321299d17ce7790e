//! A market's terms, and the id that states them (L1).

use crate::{Atoms, FENCED, GroupId, Lots, MarketId, Millis, Side, Ticks};

/// `lots` at `price` swap `lots * lot` base atoms for `lots * price * tick` quote atoms.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pair {
    pub base: GroupId,
    pub quote: GroupId,
    pub lot: Atoms,
    pub tick: Atoms,
}

impl Pair {
    /// The group of the asset that an order on `side` gives, which holds its escrow (O2).
    pub fn paying_group(&self, side: Side) -> GroupId {
        match side {
            Side::Buy => self.quote,
            Side::Sell => self.base,
        }
    }

    /// What `side` gives for `lots` at `price`, or `None` on overflow.
    pub fn cost(&self, side: Side, price: Ticks, lots: Lots) -> Option<Atoms> {
        match side {
            Side::Buy => lots.checked_mul(price)?.checked_mul(self.tick),
            Side::Sell => lots.checked_mul(self.lot),
        }
    }

    /// The same price and size in the steps of `other`, if those can state them.
    pub fn restated(&self, (price, lots): (Ticks, Lots), other: Pair) -> Option<(Ticks, Lots)> {
        let product = |a: u64, b: u64| u128::from(a) * u128::from(b);
        let exactly = |above: u128, below: u128| {
            u64::try_from(above / below).ok().filter(|_| above.is_multiple_of(below))
        };
        let per_lot = product(price, self.tick).checked_mul(other.lot.into())?;
        exactly(per_lot, product(self.lot, other.tick))
            .zip(exactly(product(lots, self.lot), other.lot.into()))
    }

    /// The other group, if `group` is one of the two.
    pub fn partner_of(&self, group: GroupId) -> Option<GroupId> {
        (self.base == group).then_some(self.quote).or((self.quote == group).then_some(self.base))
    }
}

/// All that is fixed about a market that was listed after the founding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MarketTerms {
    pub pair: Pair,
    pub cancel_delay_ms: Millis,
    /// Sets it apart from delisted markets with the same terms.
    pub series: u8,
}

/// The widths of an id's fields, lowest first: lot, tick, cancel delay, base, quote and series.
const BITS: [u32; 6] = [13, 13, 10, 12, 12, 4];
/// A step is a number that does not end in 0, times a power of ten below this.
const POWERS: u64 = 20;

fn step_code(mut atoms: Atoms) -> Option<u64> {
    let mut power = 0;
    while atoms > 0 && atoms.is_multiple_of(10) {
        (atoms, power) = (atoms / 10, power + 1);
    }
    (1..=MarketTerms::MAX_DIGITS).contains(&atoms).then(|| atoms * POWERS + power)
}

fn step_of(code: u64) -> Option<Atoms> {
    let digits = code / POWERS;
    let is_shortest = !digits.is_multiple_of(10) && digits <= MarketTerms::MAX_DIGITS;
    digits.checked_mul(10u64.pow((code % POWERS) as u32)).filter(|_| is_shortest)
}

impl MarketTerms {
    /// The largest lot or tick, but for zeros at its end.
    pub const MAX_DIGITS: u64 = 400;

    /// `None` if no id states these terms.
    pub fn id(&self) -> Option<MarketId> {
        let Pair { base, quote, lot, tick } = self.pair;
        let (lot, tick) = (step_code(lot)?, step_code(tick)?);
        let fields =
            [lot, tick, self.cancel_delay_ms, base.0.into(), quote.0.into(), self.series.into()];
        let id = fields.into_iter().zip(BITS).rfold(0, |id, (field, bits)| id << bits | field);
        Some(MarketId(id)).filter(|id| id.terms() == Some(*self))
    }
}

impl MarketId {
    /// Reads `id:NUMBER`, which names a market for good, even once it has a successor.
    pub fn named(name: &str) -> Option<MarketId> {
        name.strip_prefix("id:")?.parse().ok().map(MarketId)
    }

    /// The terms that it states. A founding market's are in the genesis file.
    pub fn terms(self) -> Option<MarketTerms> {
        let mut rest = self.0;
        let [lot, tick, cancel_delay_ms, base, quote, series] = BITS.map(|bits| {
            let field = rest & ((1 << bits) - 1);
            rest >>= bits;
            field
        });
        let (base, quote) = (GroupId(base as u16), GroupId(quote as u16));
        let pair = Pair { base, quote, lot: step_of(lot)?, tick: step_of(tick)? };
        let terms = MarketTerms { pair, cancel_delay_ms, series: series as u8 };
        (base != quote && cancel_delay_ms <= FENCED).then_some(terms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{prelude::*, test_runner::RngSeed};

    fn terms(lot: Atoms, tick: Atoms) -> MarketTerms {
        let pair = Pair { base: GroupId(4095), quote: GroupId(0), lot, tick };
        MarketTerms { pair, cancel_delay_ms: 1_000, series: 15 }
    }

    #[test]
    fn an_id_states_round_steps_and_no_others() {
        for step in [1, 25, 399, 125_000, 10u64.pow(19)] {
            assert_eq!(terms(step, 1).id().and_then(MarketId::terms), Some(terms(step, 1)));
        }
        for step in [0, 401, 1024, u64::MAX] {
            assert_eq!(terms(1, step).id(), None);
        }
        assert_eq!(MarketTerms { series: 16, ..terms(1, 1) }.id(), None);
    }

    #[test]
    fn no_position_in_a_genesis_file_states_terms() {
        assert!((0..=1 << 16).chain([u64::MAX]).all(|id| MarketId(id).terms().is_none()));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn terms_have_one_id(id: u64) {
            if let Some(terms) = MarketId(id).terms() {
                prop_assert_eq!(terms.id(), Some(MarketId(id)));
            }
        }
    }
}
