//! Points of the Edwards curve -x^2 + y^2 = 1 + d x^2 y^2, one in each lane.
//!
//! The formulas are those of Hisil, Wong, Carter and Dawson, which hold for every pair of points. Each is
//! compiled once, for the lanes' instructions: a quiet member runs them from a cold cache.

use super::field::{Factor, Fifths, Limbs, Term, sum};
use crate::{Bytes, SECRETS};
use fearless_simd::Simd;

const ZERO: Fifths = [0; 5];
const ONE: Fifths = [1, 0, 0, 0, 0];
/// -121665 / 121666.
const D: Fifths =
    [0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff];
const TWICE_D: Fifths =
    [0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff];
/// A square root of -1.
const I: Fifths =
    [0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d];

/// The point (e / g, h / f).
#[derive(Clone, Copy)]
pub struct Point<L> {
    e: Factor<L>,
    f: Factor<L>,
    g: Factor<L>,
    h: Factor<L>,
}

/// A point that is ready to be added: Y + X, Y - X, 2Z and 2dT of its extended coordinates.
#[derive(Clone, Copy)]
pub struct Addend<L>([Factor<L>; 4]);

impl<L: Limbs> Point<L> {
    pub fn neutral(simd: L::Simd) -> Self {
        let one = Factor::constant(simd, ONE);
        Point { e: Factor::constant(simd, ZERO), f: one, g: one, h: one }
    }

    /// Each key's point or its negative, which has the same `u`. It is the neutral point for a key that
    /// is none, and in a lane that has no key. The keys are public, so this may branch on them.
    pub fn decompress(simd: L::Simd, keys: &[Bytes]) -> Self {
        let one = Factor::<L>::constant(simd, ONE);
        let y = Factor::load(simd, |lane| keys.get(lane).copied().unwrap_or_default());
        let yy = y.by(&y);
        // x^2 = u / v, and if that has a root, one is u (uv)^((p - 5) / 8) or that times the root of -1.
        let u = sum([&yy.term()], [&one.term()]);
        let v = sum([&yy.by(&Factor::constant(simd, D)).term(), &one.term()], []);
        let x = u.by(&u.by(&v).root_power());
        let vxx = v.by(&x.by(&x)).term();
        let turned = x.by(&Factor::constant(simd, I));
        let (gap, turned_gap) = (sum([&vxx], [&u.term()]), sum([&vxx, &u.term()], []));
        let root = |lane: usize| match lane < keys.len() {
            true if gap.bytes(lane) == [0; 32] => Some(x.bytes(lane)),
            true if turned_gap.bytes(lane) == [0; 32] => Some(turned.bytes(lane)),
            _ => None,
        };
        let roots = Vec::from_iter((0..L::LANES).map(root));
        let e = Factor::load(simd, |lane| roots[lane].unwrap_or_default());
        let h = Factor::load(simd, |lane| roots[lane].map_or(one.bytes(0), |_| keys[lane]));
        Point { e, f: one, g: one, h }
    }

    /// Each point's `u` = (1 + y) / (1 - y), by one inversion. If one is neutral, all three give zero.
    pub fn to_montgomery(points: &[Self; SECRETS]) -> [Factor<L>; SECRETS] {
        let [mut above, mut below] = [[points[0].f; SECRETS]; 2];
        for (at, Point { f, h, .. }) in points.iter().enumerate() {
            above[at] = sum([&f.term(), &h.term()], []);
            below[at] = sum([&f.term()], [&h.term()]);
        }
        let inverse = below[0].by(&below[1]).by(&below[2]).inverse();
        for (at, above) in above.iter_mut().enumerate() {
            for factor in [&inverse, &below[(at + 1) % SECRETS], &below[(at + 2) % SECRETS]] {
                *above = above.by(factor);
            }
        }
        above
    }

    /// X, Y and Z of its extended coordinates.
    #[inline(always)]
    fn projective(&self) -> [Term<L>; 3] {
        [self.e.times(&self.f), self.g.times(&self.h), self.f.times(&self.g)]
    }

    /// Doubles it `count` times.
    #[inline(never)]
    pub fn doubled(&self, count: usize) -> Self {
        self.e.simd().vectorize(
            #[inline(always)]
            || {
                let mut point = *self;
                for _ in 0..count {
                    let [x, y, z] = point.projective();
                    let (xx, yy, zz) =
                        (x.carried().squared(), y.carried().squared(), z.carried().squared());
                    point = Point {
                        e: sum([&sum([&x, &y], []).squared()], [&xx, &yy]),
                        f: sum([&zz, &zz, &xx], [&yy]),
                        g: sum([&yy], [&xx]),
                        h: sum([&xx, &yy], []),
                    };
                }
                point
            },
        )
    }

    #[inline(never)]
    pub fn plus(&self, Addend([y_plus_x, y_less_x, twice_z, twice_dt]): &Addend<L>) -> Self {
        self.e.simd().vectorize(
            #[inline(always)]
            || {
                let ([x, y, z], t) = (self.projective(), self.e.times(&self.h));
                let (a, b) = (sum([&y], [&x]).times(y_less_x), sum([&y, &x], []).times(y_plus_x));
                let (c, d) = (t.carried().times(twice_dt), z.carried().times(twice_z));
                Point {
                    e: sum([&b], [&a]),
                    f: sum([&d], [&c]),
                    g: sum([&d, &c], []),
                    h: sum([&b, &a], []),
                }
            },
        )
    }

    #[inline(never)]
    pub fn addend(&self) -> Addend<L> {
        self.e.simd().vectorize(
            #[inline(always)]
            || {
                let ([x, y, z], t) = (self.projective(), self.e.times(&self.h));
                let twice_dt =
                    t.carried().times(&Factor::constant(self.e.simd(), TWICE_D)).carried();
                Addend([sum([&y, &x], []), sum([&y], [&x]), sum([&z, &z], []), twice_dt])
            },
        )
    }
}

impl<L: Limbs> Addend<L> {
    /// The entry whose mask is all ones, where the others are zero. It reads them all.
    #[inline(never)]
    pub fn pick<const N: usize>(table: &[Self; N], masks: &[u64; N]) -> Self {
        table[0].0[0].simd().vectorize(
            #[inline(always)]
            || {
                let mut picked = table[0];
                for (at, factor) in picked.0.iter_mut().enumerate() {
                    for entry in 1..N {
                        *factor = factor.or_if(&table[entry].0[at], masks[entry]);
                    }
                }
                picked
            },
        )
    }

    /// Its negative if the `mask` is all ones, and itself if that is zero.
    #[inline(never)]
    pub fn negated_if(&self, mask: u64) -> Self {
        self.0[0].simd().vectorize(
            #[inline(always)]
            || {
                let [y_plus_x, y_less_x, twice_z, twice_dt] = &self.0;
                let twice_dt = twice_dt.or_if(&sum([], [&twice_dt.term()]), mask);
                Addend([
                    y_plus_x.or_if(y_less_x, mask),
                    y_less_x.or_if(y_plus_x, mask),
                    *twice_z,
                    twice_dt,
                ])
            },
        )
    }
}
