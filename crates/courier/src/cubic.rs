//! How many bytes may be on their way: Cubic, by the sections of RFC 9438.
//!
//! Parity lies beneath it (RFC 9265, section 5), so a loss is a parcel that parity could not mend.

use crate::wire::{MAX_BYTES_AHEAD, MAX_PIECE};
use std::time::{Duration, Instant};

/// Cubic counts in the largest datagrams, whatever size a link's are. With segments of 1,400 bytes, a line
/// that loses a parcel every few seconds would not carry a busy group (journal 1740).
const SEGMENT: f64 = MAX_PIECE as f64;
/// The first window has room for a full block.
const FIRST: f64 = (256 << 10) as f64;
const LEAST: f64 = 2.0 * SEGMENT;
const MOST: f64 = (MAX_BYTES_AHEAD / 2) as f64;
const C: f64 = 0.4 * SEGMENT;
const BETA: f64 = 0.7;
const ALPHA: f64 = 3.0 * (1.0 - BETA) / (1.0 + BETA);

/// One stage of congestion avoidance.
struct Epoch {
    /// Its seconds, without those in which the window was not used (4.2).
    t: f64,
    k: f64,
    w_est: f64,
}

pub struct Cubic {
    cwnd: f64,
    ssthresh: f64,
    cwnd_prior: f64,
    w_max: f64,
    epoch: Option<Epoch>,
    /// What left before this neither shrinks the window again nor grows it (RFC 9002, 7.3.2).
    shrunk_at: Option<Instant>,
    grown_at: Option<Instant>,
}

impl Default for Cubic {
    fn default() -> Cubic {
        let (cwnd_prior, w_max, epoch, shrunk_at, grown_at) = Default::default();
        Cubic { cwnd: FIRST, ssthresh: MOST, cwnd_prior, w_max, epoch, shrunk_at, grown_at }
    }
}

impl Cubic {
    pub fn window(&self) -> usize {
        self.cwnd as usize
    }

    /// Whether what `left` then was on its way when the window last shrank.
    pub fn is_recovering(&self, left: Instant) -> bool {
        self.shrunk_at.is_some_and(|at| left <= at)
    }

    /// Takes `bytes` that `left` while the window was in use, and have arrived.
    pub fn grow(&mut self, bytes: usize, left: Instant, round_trip: Duration, now: Instant) {
        if self.is_recovering(left) {
            return;
        }
        let (bytes, cwnd) = (bytes as f64, self.cwnd);
        if cwnd < self.ssthresh {
            return self.cwnd = self.ssthresh.min(cwnd + bytes);
        }
        self.w_max = if self.epoch.is_none() { self.w_max.max(cwnd) } else { self.w_max };
        let k = ((self.w_max - cwnd) / C).cbrt();
        let epoch = self.epoch.get_or_insert(Epoch { t: 0.0, k, w_est: cwnd });
        let since = self.grown_at.replace(now).map_or(now, |at| at.max(left));
        epoch.t += now.saturating_duration_since(since).as_secs_f64();
        // 4.3
        let alpha = if epoch.w_est < self.cwnd_prior { ALPHA } else { 1.0 };
        epoch.w_est += alpha * SEGMENT * bytes / cwnd;
        let w_cubic = |t: f64| C * (t - epoch.k).powi(3) + self.w_max;
        // 4.4 and 4.5
        let target = w_cubic(epoch.t + round_trip.as_secs_f64()).clamp(cwnd, 1.5 * cwnd);
        let grown = match w_cubic(epoch.t) < epoch.w_est {
            true => epoch.w_est,
            false => cwnd + (target - cwnd) * (bytes / cwnd).min(1.0),
        };
        self.cwnd = grown.clamp(cwnd, MOST);
    }

    /// Takes the loss of something that `left` then (4.6 and 4.7).
    pub fn shrink(&mut self, left: Instant, now: Instant) {
        if self.is_recovering(left) {
            return;
        }
        self.w_max = self.cwnd * if self.cwnd < self.w_max { (1.0 + BETA) / 2.0 } else { 1.0 };
        (self.cwnd_prior, self.ssthresh) = (self.cwnd, LEAST.max(BETA * self.cwnd));
        (self.cwnd, self.epoch, self.shrunk_at) = (self.ssthresh, None, Some(now));
    }

    /// Takes the loss of all that was out (4.8).
    pub fn collapse(&mut self, now: Instant) {
        self.shrink(now, now);
        (self.cwnd, self.w_max) = (LEAST, 0.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRIP: Duration = Duration::from_millis(500);

    /// A round trip in which a whole window arrives.
    fn lap(cubic: &mut Cubic, now: &mut Instant) {
        let (left, tenth) = (*now + Duration::from_micros(1), cubic.window() / 10);
        *now += TRIP;
        (0..10).for_each(|_| cubic.grow(tenth, left, TRIP, *now));
    }

    #[test]
    fn a_round_trips_losses_count_once_and_the_curve_is_level_where_they_came() {
        let (mut cubic, mut now) = (Cubic::default(), Instant::now());
        (0..3).for_each(|_| lap(&mut cubic, &mut now));
        let full = cubic.cwnd;
        assert!((full / FIRST - 8.0).abs() < 0.01);
        (0..3).for_each(|_| cubic.shrink(now - TRIP, now));
        assert_eq!(cubic.cwnd, BETA * full);
        let k = (full * (1.0 - BETA) / C).cbrt();
        (0..(k / TRIP.as_secs_f64()) as usize).for_each(|_| lap(&mut cubic, &mut now));
        assert!((cubic.cwnd / full - 1.0).abs() < 0.02, "{} of {full}", cubic.cwnd);
        (0..16).for_each(|_| lap(&mut cubic, &mut now));
        assert!(cubic.cwnd > 1.3 * full);
    }
}
