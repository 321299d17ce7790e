//! How long to wait for a reply before trying another way.

use harbourline_types::Micros;

const MAX_WAIT: Micros = 3_000_000;

/// A quick network's waits are never cut below this share of their settings.
const LEAST_PERMILLE: u64 = 50;
/// Fills that take this long, at the median, leave the waits at their settings.
const SLOW_FILL: Micros = 240_000;

/// The share of each fixed wait that the network's speed calls for. Quick fills mean idle machines,
/// where a false alarm is cheap and a long wait stands out. Slow ones mean the opposite.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scale(u64);

impl Scale {
    pub const FULL: Scale = Scale(1000);

    pub fn for_fills(median: Option<Micros>) -> Scale {
        median.map_or(Scale::FULL, |m| Scale((m * 1000 / SLOW_FILL).clamp(LEAST_PERMILLE, 1000)))
    }

    pub fn of(self, wait: Micros) -> Micros {
        wait.saturating_mul(self.0) / 1000
    }

    /// For a wait that must cover `times` as much, and so is back at its setting that much sooner.
    pub fn times(self, times: u64) -> Scale {
        Scale((self.0 * times).min(1000))
    }
}

/// A moving mean, deviation and median of reply times.
#[derive(Clone, Copy, Default)]
pub struct TimeoutEstimator {
    mean: Micros,
    deviation: Micros,
    median: Micros,
}

impl TimeoutEstimator {
    pub fn observe(&mut self, took: Micros) {
        let took = took.clamp(1, MAX_WAIT);
        if self.mean == 0 {
            (self.mean, self.deviation, self.median) = (took, took / 2, took);
        }
        let step = self.median / 16 + 1;
        self.median = took.clamp(self.median - step.min(self.median), self.median + step);
        self.deviation = (self.deviation * 15 + self.mean.abs_diff(took)) / 16;
        self.mean = ((self.mean * 15 + took) / 16).max(1);
    }

    pub fn median(&self) -> Option<Micros> {
        (self.median > 0).then_some(self.median)
    }

    /// The wait after which a reply is unusually late, if any reply has been timed.
    fn known(&self) -> Option<Micros> {
        (self.mean > 0).then(|| (self.mean * 2 + self.deviation * 4).min(MAX_WAIT))
    }

    /// The wait for one destination, if any reply has been timed. `overall` covers all
    /// destinations, and stands in where this one has few replies.
    pub fn wait(&self, overall: &TimeoutEstimator, at_least: Micros) -> Option<Micros> {
        Some(self.known().max(overall.known())?.max(at_least))
    }
}
