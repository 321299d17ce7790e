//! Eight lanes of five limbs of 51 bits, for processors with AVX-512 IFMA.
//!
//! A carried limb is below 2^51 + 2^17, so it fits the 52 bits that the multiplier reads.

use super::field::{FIFTH, Fifths, Limbs, Term};
use fearless_simd::{Avx512, kernel};
use std::arch::x86_64::*;

#[derive(Clone, Copy)]
pub struct Ifma([__m512i; 5], Avx512);

impl Limbs for Ifma {
    type Simd = Avx512;
    const LANES: usize = 8;

    #[inline(always)]
    fn simd(&self) -> Avx512 {
        self.1
    }

    #[inline(always)]
    fn load(simd: Avx512, number: impl Fn(usize) -> Fifths) -> Ifma {
        load(simd, &std::array::from_fn(number))
    }

    #[inline(always)]
    fn lane(&self, at: usize) -> Fifths {
        lane(self.1, self, at)
    }

    #[inline(always)]
    fn product(&self, other: &Ifma) -> Ifma {
        product(self.1, self, other)
    }

    #[inline(always)]
    fn square(&self) -> Ifma {
        square(self.1, self)
    }

    #[inline(always)]
    fn sum<const P: usize, const M: usize>(
        simd: Avx512,
        plus: [&Term<Ifma>; P],
        minus: [&Term<Ifma>; M],
    ) -> Ifma {
        sum(simd, plus, minus)
    }

    #[inline(always)]
    fn or_if(&self, other: &Ifma, mask: u64) -> Ifma {
        or_if(self.1, self, other, mask)
    }
}

kernel!(
    #[inline(always)]
    fn load(simd: Avx512, numbers: &[Fifths; 8]) -> Ifma {
        Ifma(
            std::array::from_fn(|at| {
                let [a, b, c, d, e, f, g, h] = numbers.each_ref().map(|limbs| limbs[at] as i64);
                _mm512_setr_epi64(a, b, c, d, e, f, g, h)
            }),
            simd,
        )
    }
);

kernel!(
    #[inline(always)]
    fn lane(simd: Avx512, number: &Ifma, lane: usize) -> Fifths {
        number.0.map(|limb| _mm512_mask_reduce_or_epi64(1 << lane, limb) as u64)
    }
);

#[inline]
#[target_feature(enable = "avx512f")]
fn twice(limb: __m512i) -> __m512i {
    _mm512_add_epi64(limb, limb)
}

kernel!(
    /// A product's high half starts at bit 52, so it counts twice in the next column.
    #[inline(always)]
    fn product(simd: Avx512, a: &Ifma, b: &Ifma) -> Ifma {
        let (a, b) = (&a.0, &b.0);
        let mut columns = [_mm512_setzero_si512(); 10];
        for i in 0..5 {
            for j in 0..5 {
                columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], a[i], b[j]);
            }
        }
        for column in &mut columns {
            *column = twice(*column);
        }
        for i in 0..5 {
            for j in 0..5 {
                columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], a[i], b[j]);
            }
        }
        Ifma(fold(&columns), simd)
    }
);

kernel!(
    /// Adds the halves that count four times, then those that count twice, and then the rest.
    #[inline(always)]
    fn square(simd: Avx512, a: &Ifma) -> Ifma {
        let a = &a.0;
        let mut columns = [_mm512_setzero_si512(); 10];
        for (i, j) in PAIRS {
            columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], a[i], a[j]);
        }
        for column in &mut columns {
            *column = twice(*column);
        }
        for (i, j) in PAIRS {
            columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], a[i], a[j]);
        }
        for i in 0..5 {
            columns[2 * i + 1] = twice(_mm512_madd52hi_epu64(columns[2 * i + 1], a[i], a[i]));
            columns[2 * i] = _mm512_madd52lo_epu64(twice(columns[2 * i]), a[i], a[i]);
        }
        Ifma(fold(&columns), simd)
    }
);

const PAIRS: [(usize, usize); 10] =
    [(0, 1), (0, 2), (0, 3), (0, 4), (1, 2), (1, 3), (1, 4), (2, 3), (2, 4), (3, 4)];

/// 2^255 is 19. The largest limb is the first: one low half, and 19 times four more and ten high ones,
/// which is under 125 times 2^52.
#[inline]
#[target_feature(enable = "avx512f")]
fn fold(columns: &[__m512i; 10]) -> [__m512i; 5] {
    let mut limbs = [_mm512_setzero_si512(); 5];
    for at in 0..5 {
        let high = columns[at + 5];
        let eighteen = _mm512_add_epi64(_mm512_slli_epi64::<4>(high), twice(high));
        limbs[at] = _mm512_add_epi64(_mm512_add_epi64(columns[at], high), eighteen);
    }
    limbs
}

kernel!(
    /// 2^11 times p keeps each limb positive, and it stays below 2^63.
    #[inline(always)]
    fn sum<const P: usize, const M: usize>(
        simd: Avx512,
        plus: [&Term<Ifma>; P],
        minus: [&Term<Ifma>; M],
    ) -> Ifma {
        let mut wide = [_mm512_setzero_si512(); 5];
        for (at, limb) in wide.iter_mut().enumerate() {
            if M > 0 {
                *limb = _mm512_set1_epi64(((FIFTH - if at == 0 { 18 } else { 0 }) << 11) as i64);
            }
            for term in &plus {
                *limb = _mm512_add_epi64(*limb, term.limbs().0[at]);
            }
            for term in &minus {
                *limb = _mm512_sub_epi64(*limb, term.limbs().0[at]);
            }
        }
        let mut limbs = wide;
        for at in 0..5 {
            let kept = _mm512_and_si512(wide[at], _mm512_set1_epi64(FIFTH as i64));
            let over = _mm512_srli_epi64::<51>(wide[(at + 4) % 5]);
            limbs[at] = match at {
                0 => _mm512_madd52lo_epu64(kept, over, _mm512_set1_epi64(19)),
                _ => _mm512_add_epi64(kept, over),
            };
        }
        Ifma(limbs, simd)
    }
);

kernel!(
    #[inline(always)]
    fn or_if(simd: Avx512, one: &Ifma, other: &Ifma, mask: u64) -> Ifma {
        let (mut limbs, mask) = (one.0, _mm512_set1_epi64(mask as i64));
        for (limb, other) in limbs.iter_mut().zip(&other.0) {
            *limb =
                _mm512_or_si512(_mm512_andnot_si512(mask, *limb), _mm512_and_si512(mask, *other));
        }
        Ifma(limbs, simd)
    }
);

#[test]
fn the_largest_limbs_lose_nothing() {
    use fearless_simd::{Level, prelude::*, u64x8};
    if let Some(simd) = Level::new().as_avx512() {
        let all = |limb| Ifma([u64x8::splat(simd, limb).into(); 5], simd);
        super::field::check_bounds(all(FIFTH + (1 << 17)), all(125 << 52));
    }
}
