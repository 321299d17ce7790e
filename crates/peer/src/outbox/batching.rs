//! The batch interval that paces a peer's rounds and frames.
//!
//! Short gaps give short waits until packets queue, and then each hop costs more than the gap
//! saved. So the interval follows the queueing that the peer measures within its own group. It also
//! follows the time that fills take, which is how a quiet group learns that a hub is struggling.

use crate::outbox::links::Gaps;
use crate::tuning::BatchTuning;
use harbourline_replica::Pacing;
use harbourline_types::Micros;

const ADJUST_EVERY: Micros = 100_000;
/// The most that the first fill after a quiet spell counts for.
const FIRST_STEP: Micros = 150_000;
/// Adjustments in a row that tell a rise in load.
const LASTING: u64 = 3;
/// More slow fills in a row than this are more than one broker sees of a burst.
const SLOW_RUN: u64 = 4;
/// Queueing beyond this means that a machine is near its limit.
const CONGESTED: Micros = 5_000;
/// A fill crosses between sites eleven times, and waits about a round trip for rounds to start. A
/// longer interval would save none of that.
const ROUND_TRIPS_IN_A_FILL: u64 = 6;

pub struct Batching {
    tuning: BatchTuning,
    interval: Micros,
    /// How many adjustments in a row have found it far too short, and when the last was.
    too_short: u64,
    adjusted: Micros,
    /// Stream extracts ordered since then, and their smoothed rate a second.
    extracts: u64,
    extract_rate: u64,
    /// A running median of the wait for a fill, and when one was last seen.
    fill_wait: Micros,
    last_fill: Micros,
    slow_fills: u64,
}

impl Batching {
    pub fn new(tuning: BatchTuning) -> Batching {
        Batching {
            interval: tuning.least_beat_us,
            tuning,
            too_short: 0,
            adjusted: 0,
            extracts: 0,
            extract_rate: 0,
            fill_wait: 0,
            last_fill: 0,
            slow_fills: 0,
        }
    }

    pub fn interval(&self) -> Micros {
        self.interval
    }

    pub fn count_extract(&mut self) {
        self.extracts += 1;
    }

    /// Takes a small step toward `took`, so that a few slow fills change nothing. A run of fills
    /// that take twice the median takes large ones.
    pub fn saw_fill(&mut self, now: Micros, took: Micros) {
        self.slow_fills = if took > 2 * self.fill_wait { self.slow_fills + 1 } else { 0 };
        let share = if self.slow_fills > SLOW_RUN { 3 } else { 16 };
        let step = if self.fill_wait == 0 { FIRST_STEP } else { self.fill_wait / share + 500 };
        self.fill_wait = took.clamp(self.fill_wait.saturating_sub(step), self.fill_wait + step);
        self.last_fill = now;
    }

    /// Moves the interval toward what the load calls for; false if it is too soon. `queueing` is
    /// the part of the `round_trip` within the group that is spent in queues.
    pub fn adjust(&mut self, now: Micros, round_trip: Micros, queueing: Micros) -> bool {
        let elapsed = now - self.adjusted;
        if elapsed < ADJUST_EVERY {
            return false;
        }
        let BatchTuning { least_beat_us, busy_beat_us, most_beat_us, gain, .. } = self.tuning;
        let congestion = queueing.saturating_sub(CONGESTED) * self.tuning.congestion_gain;
        if now > self.last_fill + 10 * ADJUST_EVERY {
            self.fill_wait /= 2;
        }
        let distance = ROUND_TRIPS_IN_A_FILL * round_trip.saturating_sub(queueing);
        let for_fills =
            self.fill_wait.saturating_sub(distance) * self.tuning.fill_wait_percent / 100;
        let busy =
            (least_beat_us + gain * queueing).max(for_fills).min(busy_beat_us.max(least_beat_us));
        let target = (busy + congestion).max(for_fills * 2 / 3).min(most_beat_us);
        // A burst or a stall is soon over. A rise in load is not, and the packets of an interval
        // that is far too short build a backlog that takes seconds to clear.
        self.too_short = if target > self.interval * 3 / 2 { self.too_short + 1 } else { 0 };
        self.interval =
            if self.too_short >= LASTING { target } else { (self.interval * 3 + target) / 4 };
        self.extract_rate = (self.extract_rate * 3 + self.extracts * 1_000_000 / elapsed) / 4;
        (self.adjusted, self.extracts) = (now, 0);
        true
    }

    fn share(&self, percent: u64) -> Micros {
        self.interval * percent / 100
    }

    fn is_hub(&self) -> bool {
        self.extract_rate >= self.tuning.hub_extracts_per_second
    }

    /// The least gap between batches of signatures. A batch has a fixed cost of five signatures or
    /// so, which only a hub pays often enough to matter.
    pub fn check_gap(&self) -> Micros {
        if self.is_hub() { self.share(self.tuning.hub_check_percent) } else { 0 }
    }

    /// A group that trades with many others is on most fills' paths, so it runs faster.
    pub fn pacing(&self, base: Pacing) -> Pacing {
        // A congested hub is short of CPU, not of packets, and its own work then paces its payload
        // rounds.
        let busy = self.interval.min(self.tuning.busy_beat_us.max(self.tuning.least_beat_us));
        let wave_gap =
            if self.is_hub() { busy * self.tuning.hub_wave_percent / 100 } else { self.interval };
        Pacing { wave_gap, lazy_wait: wave_gap * self.tuning.lazy_input_percent / 100, ..base }
    }

    pub fn link_gaps(&self) -> Gaps {
        Gaps {
            pressing: self.share(self.tuning.pressing_gap_percent),
            urgent: self.share(self.tuning.urgent_gap_percent),
            lazy: self.share(self.tuning.lazy_gap_percent),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_interval_follows_the_usual_fill_and_not_the_slow_one() {
        let tuning =
            BatchTuning { fill_wait_percent: 25, busy_beat_us: 60_000, ..Default::default() };
        let mut batching = Batching::new(tuning);
        for turn in 1..300 {
            let took = if turn % 10 == 1 { 3_000_000 } else { 200_000 };
            batching.saw_fill(turn * ADJUST_EVERY, took);
            batching.adjust(turn * ADJUST_EVERY, 0, 0);
        }
        assert!((49_000..52_000).contains(&batching.interval()), "{}", batching.interval());
    }

    #[test]
    fn a_lasting_rise_moves_the_interval_at_once_and_a_burst_does_not() {
        let beats = |queueing: [Micros; 3]| {
            let mut batching = Batching::new(BatchTuning::default());
            (1..).zip(queueing).for_each(|(n, q)| assert!(batching.adjust(n * ADJUST_EVERY, q, q)));
            batching.interval()
        };
        assert_eq!([[4_000; 3], [4_000, 4_000, 0]].map(beats), [38_000, 16_500]);
    }

    #[test]
    fn distance_does_not_lengthen_the_interval() {
        let mut batching = Batching::new(BatchTuning::default());
        for turn in 1..300 {
            batching.saw_fill(turn * ADJUST_EVERY, 480_000);
            batching.adjust(turn * ADJUST_EVERY, 80_000, 0);
        }
        assert_eq!(batching.interval(), BatchTuning::default().least_beat_us);
    }

    #[test]
    fn the_interval_follows_queueing_within_its_bounds() {
        let (least_beat_us, busy_beat_us, most_beat_us) = (4_000, 20_000, 50_000);
        let tuning = BatchTuning {
            least_beat_us,
            busy_beat_us,
            most_beat_us,
            gain: 5,
            congestion_gain: 2,
            ..Default::default()
        };
        let (mut batching, mut now) = (Batching::new(tuning), 0);
        let mut settle = |queueing| {
            for _ in 0..50 {
                now += ADJUST_EVERY;
                assert!(batching.adjust(now, queueing, queueing));
            }
            (batching.interval() + 500) / 1000
        };
        assert_eq!([2_000, 4_500, 10_000, 900_000, 0].map(&mut settle), [14, 20, 30, 50, 4]);
    }
}
