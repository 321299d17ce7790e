//! Chooses a field's plan from its first numbers. A reader is told the plan, so this may change.

use crate::guess::{Known, Plan, SOURCES, Source};

/// For each number so far, the bits in its distance from each prediction.
#[derive(Clone, Default)]
pub struct Survey(Vec<[u8; SOURCES]>);

impl Survey {
    pub fn add(&mut self, known: &Known, value: u64) {
        let mut row = [0; SOURCES];
        for (bits, base) in row.iter_mut().zip(known.predict_all()) {
            *bits = (u64::BITS - base.abs_diff(value).leading_zeros()) as u8;
        }
        self.0.push(row);
    }

    /// Each guess is the one that is right most often where those before it are wrong.
    pub fn plan(&self) -> Plan {
        let mut missed = Vec::from_iter(&self.0);
        let guesses = [(); 2].map(|()| {
            let guess = cheapest(&missed, |bits| bits.min(1));
            missed.retain(|bits| bits[usize::from(guess)] > 0);
            guess
        });
        Plan { guesses, base: cheapest(&missed, |bits| bits) }
    }
}

/// With nothing to go by, it is the field's last value.
fn cheapest(numbers: &[&[u8; SOURCES]], cost: impl Fn(u8) -> u8) -> Source {
    let mut totals = [0u16; SOURCES];
    for bits in numbers {
        totals.iter_mut().zip(*bits).for_each(|(total, bits)| *total += u16::from(cost(*bits)));
    }
    (0..SOURCES).min_by_key(|source| (totals[*source], *source != 1)).unwrap_or(0) as Source
}
