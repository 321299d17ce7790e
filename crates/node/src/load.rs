//! How much of its time the event loop works.

use std::time::{Duration, Instant};

/// The span over which that is measured.
const WINDOW: Duration = Duration::from_millis(200);
/// A peer is busy if its loop works this many percent of the time for each core that it may use.
/// Its ledger, its disk and the kernel's packets take about twice as much again.
const BUSY_PERCENT_PER_CORE: u64 = 12;
/// That goes by the mean over about this long, so that neither a burst nor a lull decides it.
const MEMORY: Duration = Duration::from_secs(3);

pub struct Load {
    cores: u64,
    /// When the window began, and the time spent in turns by then.
    window: (Instant, u64),
    /// The share of the last window.
    pub percent: u64,
    mean_percent: f64,
}

impl Load {
    pub fn new(now: Instant, cores: usize) -> Load {
        Load { cores: cores as u64, window: (now, 0), percent: 100, mean_percent: 0.0 }
    }

    /// Takes the time spent in all turns so far, and says whether a window has ended.
    pub fn measure(&mut self, now: Instant, busy_us: u64) -> bool {
        let (span, worked) = (now - self.window.0, busy_us - self.window.1);
        if span >= WINDOW {
            (self.percent, self.window) = (worked * 100 / span.as_micros() as u64, (now, busy_us));
            let weight = span.div_duration_f64(MEMORY).min(1.0);
            self.mean_percent += weight * (self.percent as f64 - self.mean_percent);
        }
        span >= WINDOW
    }

    /// Whether work that can wait would now slow traders, even at the lowest priority.
    pub fn is_busy(&self) -> bool {
        self.mean_percent >= (BUSY_PERCENT_PER_CORE * self.cores) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it is busy after each stretch, of so many windows at so many percent.
    fn verdicts<const N: usize>(cores: usize, stretches: [(u32, u64); N]) -> [bool; N] {
        let (mut now, mut busy_us) = (Instant::now(), 0);
        let mut load = Load::new(now, cores);
        stretches.map(|(windows, percent)| {
            for _ in 0..windows {
                now += WINDOW;
                busy_us += WINDOW.as_micros() as u64 * percent / 100;
                assert!(load.measure(now, busy_us) && load.percent == percent);
            }
            load.is_busy()
        })
    }

    #[test]
    fn only_a_lasting_load_on_few_cores_makes_a_peer_busy() {
        let day = [(50, 10), (1, 90), (50, 55), (2, 0), (50, 10)];
        assert_eq!(verdicts(2, day), [false, false, true, true, false]);
        assert_eq!(verdicts(8, day), [false; 5]);
    }
}
