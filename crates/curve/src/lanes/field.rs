//! Numbers modulo p = 2^255 - 19, one in each lane.
//!
//! Two types keep the limbs from overflowing. Only a [`Factor`] can be multiplied, which gives a
//! [`Term`]. A few of those can be summed, and that carries the limbs and gives a factor again.

use crate::Bytes;
use fearless_simd::Simd;
use std::array::from_fn;

/// The most terms that one sum may add, and the most that it may take away.
const TERMS: usize = 3;

/// A number as five limbs of 51 bits, of which each may run over by a bit.
pub type Fifths = [u64; 5];
pub const FIFTH: u64 = (1 << 51) - 1;

/// One processor's limbs. A factor's are *carried*, and a term's are below 2^59.1.
pub trait Limbs: Copy {
    /// Shows that this processor has the instructions.
    type Simd: Simd;
    const LANES: usize;

    fn simd(&self) -> Self::Simd;
    /// From limbs of 51 bits at most, for each lane. The result is carried.
    fn load(simd: Self::Simd, number: impl Fn(usize) -> Fifths) -> Self;
    /// Of carried limbs.
    fn lane(&self, lane: usize) -> Fifths;
    /// Of carried limbs. The result is a term.
    fn product(&self, other: &Self) -> Self;
    fn square(&self) -> Self;
    /// Of up to [`TERMS`] terms each. The result is carried.
    fn sum<const P: usize, const M: usize>(
        simd: Self::Simd,
        plus: [&Term<Self>; P],
        minus: [&Term<Self>; M],
    ) -> Self;
    /// `other` if the `mask` is all ones, and `self` if it is zero.
    fn or_if(&self, other: &Self, mask: u64) -> Self;
}

#[derive(Clone, Copy)]
pub struct Factor<L>(L);

#[derive(Clone, Copy)]
pub struct Term<L>(L);

#[inline(always)]
pub fn sum<L: Limbs, const P: usize, const M: usize>(
    plus: [&Term<L>; P],
    minus: [&Term<L>; M],
) -> Factor<L> {
    const { assert!(P <= TERMS && M <= TERMS) };
    let first = if P > 0 { plus[0] } else { minus[0] };
    Factor(L::sum(first.0.simd(), plus, minus))
}

impl<L: Limbs> Term<L> {
    #[inline(always)]
    pub fn limbs(&self) -> &L {
        &self.0
    }

    #[inline(always)]
    pub fn carried(&self) -> Factor<L> {
        sum([self], [])
    }
}

impl<L: Limbs> Factor<L> {
    /// Leaves out each number's top bit.
    #[inline(always)]
    pub fn load(simd: L::Simd, number: impl Fn(usize) -> Bytes) -> Self {
        Factor(L::load(simd, |lane| fifths(&number(lane))))
    }

    #[inline(always)]
    pub fn constant(simd: L::Simd, number: Fifths) -> Self {
        Factor(L::load(simd, |_| number))
    }

    #[inline(always)]
    pub fn simd(&self) -> L::Simd {
        self.0.simd()
    }

    /// The least number that is equal to this lane's.
    pub fn bytes(&self, lane: usize) -> Bytes {
        bytes(self.0.lane(lane))
    }

    #[inline(always)]
    pub fn term(&self) -> Term<L> {
        Term(self.0)
    }

    #[inline(always)]
    pub fn times(&self, other: &Self) -> Term<L> {
        Term(self.0.product(&other.0))
    }

    #[inline(always)]
    pub fn squared(&self) -> Term<L> {
        Term(self.0.square())
    }

    #[inline(always)]
    pub fn or_if(&self, other: &Self, mask: u64) -> Self {
        Factor(self.0.or_if(&other.0, mask))
    }

    /// The product as a factor, for use outside the inner loops.
    pub fn by(&self, other: &Self) -> Self {
        self.shifted(0, other)
    }

    /// Squares it `count` times, and then multiplies by `other`.
    #[inline(never)]
    fn shifted(&self, count: usize, other: &Self) -> Self {
        self.simd().vectorize(
            #[inline(always)]
            || {
                let mut power = *self;
                for _ in 0..count {
                    power = power.squared().carried();
                }
                power.times(other).carried()
            },
        )
    }

    /// The power (p - 5) / 8, which in binary is 250 ones and then 01.
    pub fn root_power(&self) -> Self {
        // Each step makes a longer run of ones from the last, and from the one at this place.
        const STEPS: [(usize, usize); 11] = [
            (1, 0),
            (2, 1),
            (1, 0),
            (5, 3),
            (10, 4),
            (20, 5),
            (10, 4),
            (50, 7),
            (100, 8),
            (50, 7),
            (2, 0),
        ];
        let mut powers = [*self; STEPS.len() + 1];
        for (step, (count, other)) in STEPS.into_iter().enumerate() {
            powers[step + 1] = powers[step].shifted(count, &powers[other]);
        }
        powers[STEPS.len()]
    }

    /// The power p - 2, which leaves zero as it is.
    pub fn inverse(&self) -> Self {
        self.root_power().shifted(3, &self.shifted(1, self))
    }
}

fn fifths(bytes: &Bytes) -> Fifths {
    from_fn(|at| {
        let start = (51 * at / 8).min(24);
        let word = u64::from_le_bytes(*bytes[start..].first_chunk().expect("eight bytes are left"));
        word >> (51 * at - 8 * start) & FIFTH
    })
}

/// The number must be below 2p, as a carried one is.
fn bytes(mut limbs: Fifths) -> Bytes {
    let is_past_p = limbs.iter().fold(19, |over, limb| (limb + over) >> 51);
    let mut over = 19 * is_past_p;
    for limb in &mut limbs {
        (*limb, over) = ((*limb + over) & FIFTH, (*limb + over) >> 51);
    }
    let words: [_; 4] = from_fn(|at| limbs[at] >> (13 * at) | limbs[at + 1] << (51 - 13 * at));
    *words.map(u64::to_le_bytes).as_flattened().first_chunk().expect("four words are 32 bytes")
}

/// Tries the largest limbs that a backend's types allow, which no key can be relied on to reach.
#[cfg(test)]
pub fn check_bounds<L: Limbs>(largest_carried: L, largest_term: L) {
    let simd = largest_term.simd();
    let (wide, zero) = (Factor(largest_carried), Factor::<L>::constant(simd, [0; 5]).term());
    let narrow = Factor::<L>::load(simd, |lane| wide.bytes(lane));
    let same = |one: Factor<L>, other: Factor<L>| assert_eq!(one.bytes(0), other.bytes(0));
    same(wide.times(&wide).carried(), narrow.times(&narrow).carried());
    same(wide.squared().carried(), narrow.times(&narrow).carried());
    let (term, small) = (Term(largest_term), Term(largest_term).carried().term());
    same(sum([&term; TERMS], [&zero]), sum([&small; TERMS], []));
    same(sum([], [&term; TERMS]), sum([], [&small; TERMS]));
    same(wide.times(&wide.inverse()).carried(), Factor::constant(simd, [1, 0, 0, 0, 0]));
}
