//! Estimates from measured times: how long to wait for a reply, and the worst of late.

use crate::Micros;

/// No reply counts for longer than this, and no wait is longer.
const MAX_WAIT: Micros = 3_000_000;
const HALF_LIFE: Micros = 20_000_000;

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

/// The highest of recent values, which halves every 20 s.
#[derive(Clone, Copy, Default)]
pub struct Peak {
    value: Micros,
    set: Micros,
}

impl Peak {
    pub fn get(self, now: Micros) -> Micros {
        self.value >> ((now - self.set) / HALF_LIFE).min(63)
    }

    pub fn raise(&mut self, now: Micros, value: Micros) {
        if value >= self.get(now) {
            *self = Peak { value, set: now };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_covers_the_usual_reply_and_a_slow_one_hardly_moves_the_median() {
        let (mut known, unknown) = (TimeoutEstimator::default(), TimeoutEstimator::default());
        assert_eq!((known.median(), known.wait(&unknown, 0)), (None, None));
        (0..200).for_each(|_| known.observe(10_000));
        assert_eq!(
            [0, 30_000].map(|least| unknown.wait(&known, least)),
            [20_000, 30_000].map(Some)
        );
        known.observe(Micros::MAX);
        assert!(known.median() < Some(11_000) && known.wait(&unknown, 0) <= Some(MAX_WAIT));
    }

    #[test]
    fn a_peak_fades() {
        let mut peak = Peak::default();
        [80, 10].into_iter().for_each(|value| peak.raise(0, value));
        assert_eq!([0, 2 * HALF_LIFE].map(|now| peak.get(now)), [80, 20]);
    }
}
