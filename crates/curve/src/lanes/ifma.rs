//! Eight lanes of five limbs of 51 bits, for processors with AVX-512 IFMA.
//!
//! A carried limb is below 2^51 + 2^17, so it fits the 52 bits that the multiplier reads.

use super::Comb;
use super::field::{FIFTH, Fifths, Limbs, Term};
use crate::{Bytes, SECRETS};
use std::arch::x86_64::*;

#[derive(Clone, Copy)]
struct Ifma([__m512i; 5]);

fn is_present() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma")
}

#[allow(unsafe_code)]
pub fn agree(combs: &[Comb; SECRETS], keys: &[Bytes]) -> Option<Vec<[Bytes; SECRETS]>> {
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn agree(combs: &[Comb; SECRETS], keys: &[Bytes]) -> Vec<[Bytes; SECRETS]> {
        super::agree::<Ifma>(combs, keys)
    }
    // SAFETY: the processor has these instructions.
    is_present().then(|| unsafe { agree(combs, keys) })
}

// SAFETY: each call needs only those instructions, and the type is private, and named only once they
// have been found.
#[allow(unsafe_code)]
impl Limbs for Ifma {
    const LANES: usize = 8;

    #[inline(always)]
    fn load(number: impl Fn(usize) -> Fifths) -> Ifma {
        unsafe { load(&std::array::from_fn(number)) }
    }

    #[inline(always)]
    fn lane(&self, at: usize) -> Fifths {
        unsafe { lane(self, at) }
    }

    #[inline(always)]
    fn product(&self, other: &Ifma) -> Ifma {
        unsafe { product(self, other) }
    }

    #[inline(always)]
    fn square(&self) -> Ifma {
        unsafe { square(self) }
    }

    #[inline(always)]
    fn sum<const P: usize, const M: usize>(
        plus: [&Term<Ifma>; P],
        minus: [&Term<Ifma>; M],
    ) -> Ifma {
        unsafe { sum(plus, minus) }
    }

    #[inline(always)]
    fn or_if(&self, other: &Ifma, mask: u64) -> Ifma {
        unsafe { or_if(self, other, mask) }
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn load(numbers: &[Fifths; 8]) -> Ifma {
    Ifma(std::array::from_fn(|at| {
        let [a, b, c, d, e, f, g, h] = numbers.each_ref().map(|limbs| limbs[at] as i64);
        _mm512_setr_epi64(a, b, c, d, e, f, g, h)
    }))
}

#[target_feature(enable = "avx512f")]
fn lane(number: &Ifma, lane: usize) -> Fifths {
    number.0.map(|limb| _mm512_mask_reduce_or_epi64(1 << lane, limb) as u64)
}

#[inline]
#[target_feature(enable = "avx512f")]
fn twice(limb: __m512i) -> __m512i {
    _mm512_add_epi64(limb, limb)
}

/// A product's high half starts at bit 52, so it counts twice in the next column.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn product(Ifma(a): &Ifma, Ifma(b): &Ifma) -> Ifma {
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
    fold(&columns)
}

/// Adds the halves that count four times, then those that count twice, and then the rest.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn square(Ifma(a): &Ifma) -> Ifma {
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
    fold(&columns)
}

const PAIRS: [(usize, usize); 10] =
    [(0, 1), (0, 2), (0, 3), (0, 4), (1, 2), (1, 3), (1, 4), (2, 3), (2, 4), (3, 4)];

/// 2^255 is 19. The largest limb is the first: one low half, and 19 times four more and ten high ones,
/// which is under 125 times 2^52.
#[inline]
#[target_feature(enable = "avx512f")]
fn fold(columns: &[__m512i; 10]) -> Ifma {
    let mut limbs = [_mm512_setzero_si512(); 5];
    for at in 0..5 {
        let high = columns[at + 5];
        let eighteen = _mm512_add_epi64(_mm512_slli_epi64::<4>(high), twice(high));
        limbs[at] = _mm512_add_epi64(_mm512_add_epi64(columns[at], high), eighteen);
    }
    Ifma(limbs)
}

/// 2^11 times p keeps each limb positive, and it stays below 2^63.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn sum<const P: usize, const M: usize>(plus: [&Term<Ifma>; P], minus: [&Term<Ifma>; M]) -> Ifma {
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
    Ifma(limbs)
}

#[inline]
#[target_feature(enable = "avx512f")]
fn or_if(one: &Ifma, other: &Ifma, mask: u64) -> Ifma {
    let (mut limbs, mask) = (one.0, _mm512_set1_epi64(mask as i64));
    for (limb, other) in limbs.iter_mut().zip(&other.0) {
        *limb = _mm512_or_si512(_mm512_andnot_si512(mask, *limb), _mm512_and_si512(mask, *other));
    }
    Ifma(limbs)
}

#[test]
#[allow(unsafe_code)]
fn the_largest_limbs_lose_nothing() {
    if is_present() {
        // SAFETY: the processor has these instructions.
        let all = |limb: u64| Ifma([unsafe { _mm512_set1_epi64(limb as i64) }; 5]);
        super::field::check_bounds(all(FIFTH + (1 << 17)), all(125 << 52));
    }
}
