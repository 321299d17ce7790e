//! Four lanes of ten limbs, of 26 and 25 bits by turns, for processors with AVX2.
//!
//! A carried limb passes its width by less than 2^17, so 38 times an odd one and 19 times an even one
//! fit the 32 bits that the multiplier reads.

use super::field::{Fifths, Limbs, Term};
use fearless_simd::{Avx2, kernel};
use std::arch::x86_64::*;

#[derive(Clone, Copy)]
pub struct Halves([__m256i; 10], Avx2);

/// The bits of an even limb, and of an odd one.
const MASKS: [i64; 2] = [(1 << 26) - 1, (1 << 25) - 1];

impl Limbs for Halves {
    type Simd = Avx2;
    const LANES: usize = 4;

    #[inline(always)]
    fn simd(&self) -> Avx2 {
        self.1
    }

    #[inline(always)]
    fn load(simd: Avx2, number: impl Fn(usize) -> Fifths) -> Halves {
        load(simd, &std::array::from_fn(number))
    }

    #[inline(always)]
    fn lane(&self, at: usize) -> Fifths {
        lane(self.1, self, at)
    }

    /// Inlined, it would make the loops too long for the processor's cache of instructions.
    #[inline(never)]
    fn product(&self, other: &Halves) -> Halves {
        product(self.1, self, other)
    }

    #[inline(never)]
    fn square(&self) -> Halves {
        square(self.1, self)
    }

    #[inline(always)]
    fn sum<const P: usize, const M: usize>(
        simd: Avx2,
        plus: [&Term<Halves>; P],
        minus: [&Term<Halves>; M],
    ) -> Halves {
        sum(simd, plus, minus)
    }

    #[inline(always)]
    fn or_if(&self, other: &Halves, mask: u64) -> Halves {
        or_if(self.1, self, other, mask)
    }
}

/// Writes its body out for each limb, since the compiler leaves so long a loop rolled.
macro_rules! each_limb {
    ($at:ident => $body:expr) => {
        each_limb!($at => $body; 0 1 2 3 4 5 6 7 8 9)
    };
    ($at:ident => $body:expr; $($limb:literal)*) => {
        [$({ let $at: usize = $limb; $body }),*]
    };
}

kernel!(
    #[inline(always)]
    fn load(simd: Avx2, numbers: &[Fifths; 4]) -> Halves {
        Halves(
            std::array::from_fn(|at| {
                let half =
                    |limbs: &Fifths| (limbs[at / 2] >> (26 * (at % 2))) as i64 & MASKS[at % 2];
                let [a, b, c, d] = numbers.each_ref().map(half);
                _mm256_setr_epi64x(a, b, c, d)
            }),
            simd,
        )
    }
);

kernel!(
    #[inline(always)]
    fn lane(simd: Avx2, limbs: &Halves, lane: usize) -> Fifths {
        let limbs = &limbs.0;
        let place = _mm256_set1_epi32(2 * lane as i32);
        let limb =
            |at: usize| _mm256_cvtsi256_si32(_mm256_permutevar8x32_epi32(limbs[at], place)) as u64;
        std::array::from_fn(|at| limb(2 * at) + (limb(2 * at + 1) << 26))
    }
);

kernel!(
    /// Two odd limbs' product counts twice, and one past 2^255 counts 19 times. The largest limb is the
    /// first, which is under 126 times 2^52.
    #[inline(always)]
    fn product(simd: Avx2, a: &Halves, b: &Halves) -> Halves {
        let (a, b) = (&a.0, &b.0);
        let b_19 = each_limb!(at => _mm256_mul_epu32(b[at], _mm256_set1_epi64x(19)));
        // Left in memory, these are read by the multiplications, and the registers can keep the sums.
        let b_19 = std::hint::black_box(&b_19);
        let mut limbs = [_mm256_setzero_si256(); 10];
        each_limb!(i => {
            let twice = _mm256_add_epi32(a[i], a[i]);
            limbs = each_limb!(at => {
                let j = (at + 10 - i) % 10;
                let one = if i % 2 == 1 && j % 2 == 1 { twice } else { a[i] };
                _mm256_add_epi64(limbs[at], _mm256_mul_epu32(one, if i > at { b_19[j] } else { b[j] }))
            })
        });
        Halves(limbs, simd)
    }
);

kernel!(
    /// The same, with each product of two different limbs made once.
    #[inline(always)]
    fn square(simd: Avx2, a: &Halves) -> Halves {
        let a = &a.0;
        let a_19 = each_limb!(at => _mm256_mul_epu32(a[at], _mm256_set1_epi64x(19)));
        let a_19 = std::hint::black_box(&a_19);
        let mut limbs = [_mm256_setzero_si256(); 10];
        each_limb!(i => {
            let twice = _mm256_add_epi32(a[i], a[i]);
            let multiples = [a[i], twice, _mm256_add_epi32(twice, twice)];
            limbs = each_limb!(at => {
                let j = (at + 10 - i) % 10;
                let one = multiples[usize::from(i != j) + usize::from(i % 2 == 1 && j % 2 == 1)];
                let product = _mm256_mul_epu32(one, if i > at { a_19[j] } else { a[j] });
                if i <= j { _mm256_add_epi64(limbs[at], product) } else { limbs[at] }
            })
        });
        Halves(limbs, simd)
    }
);

kernel!(
    /// 2^36 times p keeps each limb positive, and it stays below 2^63. Two runs of carries go side by side.
    #[inline(always)]
    fn sum<const P: usize, const M: usize>(
        simd: Avx2,
        plus: [&Term<Halves>; P],
        minus: [&Term<Halves>; M],
    ) -> Halves {
        let mut limbs = each_limb!(at => {
            let p = MASKS[at % 2] - if at == 0 { 18 } else { 0 };
            let mut limb = _mm256_set1_epi64x(if M > 0 { p << 36 } else { 0 });
            for term in &plus {
                limb = _mm256_add_epi64(limb, term.limbs().0[at]);
            }
            for term in &minus {
                limb = _mm256_sub_epi64(limb, term.limbs().0[at]);
            }
            limb
        });
        each_limb!(at => {
            let mut over = match at % 2 {
                0 => _mm256_srli_epi64::<26>(limbs[at]),
                _ => _mm256_srli_epi64::<25>(limbs[at]),
            };
            if at == 9 {
                let eighteen = _mm256_add_epi64(_mm256_slli_epi64::<4>(over), _mm256_slli_epi64::<1>(over));
                over = _mm256_add_epi64(over, eighteen);
            }
            limbs[at] = _mm256_and_si256(limbs[at], _mm256_set1_epi64x(MASKS[at % 2]));
            limbs[(at + 1) % 10] = _mm256_add_epi64(limbs[(at + 1) % 10], over)
        }; 0 4 1 5 2 6 3 7 4 8 9 0);
        Halves(limbs, simd)
    }
);

kernel!(
    #[inline(always)]
    fn or_if(simd: Avx2, one: &Halves, other: &Halves, mask: u64) -> Halves {
        let (one, other) = (&one.0, &other.0);
        let mask = _mm256_set1_epi64x(mask as i64);
        Halves(
            each_limb!(at => {
                _mm256_or_si256(_mm256_andnot_si256(mask, one[at]), _mm256_and_si256(mask, other[at]))
            }),
            simd,
        )
    }
);

#[test]
fn the_largest_limbs_lose_nothing() {
    use fearless_simd::{Level, i64x4, prelude::*};
    if let Some(simd) = Level::new().as_avx2() {
        let all =
            |two: [i64; 2]| Halves(each_limb!(at => i64x4::splat(simd, two[at % 2]).into()), simd);
        super::field::check_bounds(all(MASKS.map(|it| it + (1 << 17))), all([126 << 52; 2]));
    }
}
