//! Fits the waits that find a fault to the network's speed.

use harbourline_types::Micros;

/// A quick network's waits are never cut below this share of their settings.
const LEAST_PERMILLE: u64 = 50;
/// Fills that take this long, at the median, leave the waits at their settings.
const SLOW_FILL: Micros = 240_000;
const ROUND_TRIPS_IN_A_FILL: u64 = 3;

/// The share of each fixed wait that the network's speed calls for. Quick fills mean idle machines,
/// where a false alarm is cheap and a long wait stands out. Slow ones mean the opposite.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scale(u64);

impl Scale {
    pub const FULL: Scale = Scale(1000);

    /// What `distance` explains of a fill's time says nothing of the machines.
    pub fn for_fills(median: Option<Micros>, distance: Micros) -> Scale {
        let explained = if distance > super::NEAR { ROUND_TRIPS_IN_A_FILL * distance } else { 0 };
        let median = median.map(|it| it.saturating_sub(explained));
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
