//! Multiplies one point in each lane by the same three scalars, with a signed comb.
//!
//! A scalar is written with 255 digits that are each 1 or -1, in five rows of 51. A column then picks
//! one of 16 sums of five points, or its negative. That table and the 204 doublings behind it serve all
//! three scalars. The method is from Hamburg, "Fast and compact elliptic-curve cryptography", 3.3.

mod avx2;
mod field;
mod ifma;
mod point;

pub use avx2::Halves;
pub use ifma::Ifma;

use crate::{Bytes, SECRETS};
use curve25519_dalek::scalar::{Scalar, clamp_integer};
use field::{Factor, Limbs};
use point::{Addend, Point};
use std::array::from_fn;
use std::hint::black_box;

const ROWS: usize = 5;
const COLUMNS: usize = 51;
const ENTRIES: usize = 1 << (ROWS - 1);

/// An eighth of a clamped scalar. Bit `r` of a column is set if its digit in row `r` is 1.
#[derive(Clone)]
pub struct Comb([u8; COLUMNS]);

impl Comb {
    pub fn new(scalar: Bytes) -> Comb {
        let eighth =
            Scalar::from_bytes_mod_order(clamp_integer(scalar)) * Scalar::from(8u8).invert();
        // The digits 2b - 1 of the bits b of a number n add up to 2n - (2^255 - 1).
        let all_ones =
            Scalar::from_bytes_mod_order(from_fn(|at| if at < 31 { 0xff } else { 0x7f }));
        let bits = (eighth + all_ones).div_by_2().to_bytes();
        let bit = |at: usize| bits[at / 8] >> (at % 8) & 1;
        Comb(from_fn(|column| (0..ROWS).map(|row| bit(row * COLUMNS + column) << row).sum()))
    }
}

pub fn agree<L: Limbs>(
    simd: L::Simd,
    combs: &[Comb; SECRETS],
    keys: &[Bytes],
) -> Vec<[Bytes; SECRETS]> {
    let mut agreed = Vec::with_capacity(keys.len());
    for keys in keys.chunks(L::LANES) {
        // Eight times any point has prime order, or is neutral. So the comb may count modulo that order.
        let base = Point::<L>::decompress(simd, keys).doubled(3);
        let table = table(&base);
        let mut products = [base; SECRETS];
        for (product, comb) in products.iter_mut().zip(combs) {
            *product = multiply(simd, &table, comb);
        }
        let products = Point::to_montgomery(&products);
        let of_lane = |lane| products.each_ref().map(|it: &Factor<L>| it.bytes(lane));
        agreed.extend((0..keys.len()).map(of_lane));
    }
    agreed
}

/// Entry `e` is the last row's point, plus that of each row whose bit is set in `e`, less the others.
fn table<L: Limbs>(base: &Point<L>) -> [Addend<L>; ENTRIES] {
    let mut rows = [*base; ROWS];
    for row in 1..ROWS {
        rows[row] = rows[row - 1].doubled(COLUMNS);
    }
    let mut sums = [rows[ROWS - 1]; ENTRIES];
    for row in &rows[..ROWS - 1] {
        sums[0] = sums[0].plus(&row.addend().negated_if(u64::MAX));
    }
    for (bit, row) in rows[..ROWS - 1].iter().enumerate() {
        let twice = row.doubled(1).addend();
        for entry in 0..1 << bit {
            sums[entry | 1 << bit] = sums[entry].plus(&twice);
        }
    }
    let mut table = [sums[0].addend(); ENTRIES];
    for entry in 1..ENTRIES {
        table[entry] = sums[entry].addend();
    }
    table
}

fn multiply<L: Limbs>(simd: L::Simd, table: &[Addend<L>; ENTRIES], comb: &Comb) -> Point<L> {
    let mut product = Point::neutral(simd);
    for column in comb.0.iter().rev() {
        // Hidden from the compiler, which might otherwise turn a mask into a branch or an index.
        let is_negative = black_box(u64::from(column >> (ROWS - 1)).wrapping_sub(1));
        let wanted = (u64::from(*column) ^ is_negative) % ENTRIES as u64;
        let mask = |entry: usize| ((wanted ^ entry as u64).wrapping_sub(1) as i64 >> 63) as u64;
        let entry = Addend::pick(table, &black_box(from_fn(mask)));
        product = product.doubled(1).plus(&entry.negated_if(is_negative));
    }
    product
}
