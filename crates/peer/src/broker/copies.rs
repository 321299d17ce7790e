//! Bounds the inputs that a broker sends again when a route seems to have failed.
//!
//! A failed route strands a second or two of what its group has been answering. Far more than that
//! is a surge, which has only made the route slow, and copies would double it.

use harbourline_types::Micros;

/// Copies that need no answers to pay for them.
pub const FREE: usize = 256;
/// An answer pays for this many copies, since a request may have to try both other routes.
const PER_ANSWER: f64 = 2.0;
/// What has been earned or spent counts for about this long.
const MEMORY: Micros = 2_000_000;

/// The copies that may go to one group.
#[derive(Clone, Default)]
pub struct Copies {
    /// Earned less spent, as of `at`.
    balance: f64,
    at: Micros,
}

impl Copies {
    fn fade(&mut self, now: Micros) {
        let passed = now.saturating_sub(std::mem::replace(&mut self.at, now));
        self.balance *= MEMORY as f64 / (MEMORY + passed) as f64;
    }

    pub fn earn(&mut self, now: Micros) {
        self.fade(now);
        self.balance += PER_ANSWER;
    }

    /// How many of the `wanted` may go.
    pub fn spend(&mut self, now: Micros, wanted: usize) -> usize {
        self.fade(now);
        let paid = wanted.min((FREE as f64 + self.balance) as usize);
        self.balance -= paid as f64;
        paid
    }
}
