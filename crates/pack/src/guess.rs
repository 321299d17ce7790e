//! Predicts a number from those before it. Most of a record repeats what an earlier one said of the
//! same order or account.

use crate::bits::{Coder, Odds};

/// Names one prediction: a [`Known::lately`], or a place within `REACH` of a [`Known::anchors`].
pub type Source = u8;
pub const SOURCES: usize = LATELY + 3 * 2 * REACH;
const LATELY: usize = 5;
const REACH: usize = 16;

/// What both sides know before a number.
pub struct Known<'a> {
    /// Zero; the field's last value; the number that a new string would get; and what last followed
    /// the number before this one, and the number before that.
    pub lately: [u64; LATELY],
    /// All numbers so far.
    pub numbers: &'a [u64],
    /// Places among them: this number's, and where the names before and after it last stood.
    pub anchors: [usize; 3],
}

impl Known<'_> {
    #[inline(always)]
    pub fn predict(&self, source: Source) -> u64 {
        let Some(near) = usize::from(source).checked_sub(LATELY) else {
            return self.lately[usize::from(source)];
        };
        let place = self.anchors[(near / (2 * REACH)).min(2)] + near % (2 * REACH);
        self.numbers.get(place.wrapping_sub(REACH)).copied().unwrap_or(0)
    }

    /// As [`Known::predict`] for each source, but near the very start.
    pub fn predict_all(&self) -> [u64; SOURCES] {
        let mut all = [0; SOURCES];
        all[..LATELY].copy_from_slice(&self.lately);
        for (near, anchor) in all[LATELY..].chunks_mut(2 * REACH).zip(self.anchors) {
            let numbers = self.numbers.get(anchor.wrapping_sub(REACH)..).unwrap_or_default();
            near.iter_mut().zip(numbers).for_each(|(to, number)| *to = *number);
        }
        all
    }
}

/// A number is one of two guesses, or is given by its distance from the base.
#[derive(Clone, Copy)]
pub struct Plan {
    pub guesses: [Source; 2],
    pub base: Source,
}

/// The numbers that stand at one place in records of one shape.
#[derive(Clone)]
pub struct Field {
    pub last: u64,
    pub uses: u32,
    plan: Plan,
    hits: [Odds; 2],
    distances: [Odds; 64],
}

impl Field {
    pub const NEW: Field = Field {
        last: 0,
        uses: 0,
        plan: Plan { guesses: [1, 2], base: 1 },
        hits: [Odds::EVEN; 2],
        distances: [Odds::EVEN; 64],
    };

    /// The writer states a new plan after this many uses.
    pub const PLANNED_AT: [u32; 2] = [8, 64];

    pub fn replan(&mut self, coder: &mut impl Coder, Plan { guesses: [a, b], base }: Plan) {
        let [a, b, base] = [a, b, base].map(|source| coder.plain(7, source.into()) as Source);
        self.plan = Plan { guesses: [a, b], base };
    }

    #[inline(always)]
    pub fn code(&mut self, coder: &mut impl Coder, known: &Known, value: u64) -> u64 {
        let Plan { guesses: [first, second], base } = self.plan;
        let first = known.predict(first);
        self.uses += 1;
        self.last = if coder.bit(&mut self.hits[0], value == first) {
            first
        } else if let second = known.predict(second)
            && second != first
            && coder.bit(&mut self.hits[1], value == second)
        {
            second
        } else {
            let base = known.predict(base);
            at_distance(base, coder.number(&mut self.distances, distance(base, value)))
        };
        self.last
    }
}

/// Small for a value that is near `base` on either side. Nothing lies below zero.
#[inline(always)]
fn distance(base: u64, value: u64) -> u64 {
    let step = value.wrapping_sub(base) as i64;
    if base == 0 { value } else { (step << 1 ^ step >> 63) as u64 }
}

#[inline(always)]
fn at_distance(base: u64, distance: u64) -> u64 {
    let step = distance >> 1 ^ (distance & 1).wrapping_neg();
    if base == 0 { distance } else { base.wrapping_add(step) }
}
