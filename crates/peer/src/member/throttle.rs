//! Finds the rate at which a member can order inputs, once it has had too many for a while.
//!
//! A block takes the whole queue, so a limit on the wait alone admits several times that much work
//! between two blocks. Each commit is then longer than the last, until fills miss their deadlines.

use harbourline_flow::RateLimiter;
use harbourline_types::{Height, Micros};

/// The rate is set anew this often.
const PERIOD: Micros = 250_000;
/// Periods in a row in which the group commits and yet is slow, before there is a limit.
const SLOW_PERIODS: u8 = 2;
/// In actions a second. A group that is slow with less has another trouble.
const LEAST_RATE: u64 = 500;
/// A debt of this much time is a pressure of 100%.
const FULL_DEBT: Micros = 50_000;
const SECOND: Micros = 1_000_000;

#[derive(Default)]
struct Period {
    start: Micros,
    height: Height,
    admitted: u64,
    longest_wait: Micros,
    is_pressed: bool,
}

#[derive(Default)]
pub struct Throttle {
    period: Period,
    slow_periods: u8,
    rate: Option<u64>,
    /// Until then the waits are those of inputs that came before the last cut.
    cut_shows_at: Micros,
    debt: RateLimiter,
}

impl Throttle {
    /// Notes the `wait` for a block, which should not pass `limit`, and gives the pressure in percent.
    pub fn pressure(&mut self, now: Micros, height: Height, wait: Micros, limit: Micros) -> u64 {
        if now >= self.period.start + PERIOD {
            let ended = std::mem::replace(
                &mut self.period,
                Period { start: now, height, ..Period::default() },
            );
            // A group that commits nothing is waiting out a fault.
            if height != ended.height {
                self.adjust(&ended, ended.admitted * SECOND / (now - ended.start), limit);
            }
        }
        let percent = 100 * self.debt.paid_off_at().saturating_sub(now) / FULL_DEBT;
        self.period.longest_wait = self.period.longest_wait.max(wait);
        self.period.is_pressed |= percent >= 100;
        percent
    }

    /// Aims at two thirds of `limit`, since a fill waits for many blocks in a row.
    fn adjust(&mut self, ended: &Period, admitted: u64, limit: Micros) {
        let (wait, aim) = (ended.longest_wait, limit * 2 / 3);
        let is_slow = wait > limit / 2 && admitted > LEAST_RATE;
        self.slow_periods = if is_slow { self.slow_periods.saturating_add(1) } else { 0 };
        let before = self.rate.unwrap_or(u64::MAX);
        self.rate = match self.rate {
            None if self.slow_periods < SLOW_PERIODS || wait < limit => None,
            None => Some(admitted * 2 / 3),
            Some(rate) if wait > aim && self.period.start < self.cut_shows_at => Some(rate),
            Some(rate) if wait > aim => Some(rate * (100 * aim / wait).clamp(60, 90) / 100),
            Some(rate) if ended.is_pressed && wait > aim / 2 => Some(rate + rate / 16),
            Some(rate) if ended.is_pressed => Some(rate + rate / 4),
            Some(rate) => Some(rate + rate / 4).filter(|rate| *rate < 4 * admitted),
        }
        .map(|rate| rate.max(LEAST_RATE));
        if self.rate.is_some_and(|rate| rate < before) {
            self.cut_shows_at = self.period.start + 2 * wait.min(SECOND);
        }
    }

    pub fn admit(&mut self, now: Micros, weight: u64) {
        self.period.admitted += weight;
        if let Some(rate) = self.rate {
            self.debt.take_within(now, weight, rate, SECOND);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: Micros = 300_000;

    /// A member whose block takes its whole queue, and then 100 µs for each action in it.
    #[derive(Default)]
    struct Model {
        throttle: Throttle,
        now: Micros,
        height: Height,
        queued: u64,
        block_at: Micros,
        free_at: Micros,
    }

    impl Model {
        /// Gives the actions admitted in a second, and the longest commit.
        fn second(&mut self, offered: u64) -> (u64, Micros) {
            let (mut admitted, mut longest) = (0, 0);
            for _ in 0..1_000 {
                self.now += 1_000;
                if self.now >= self.free_at {
                    let takes = 5_000 + 100 * std::mem::take(&mut self.queued);
                    (self.block_at, self.free_at) = (self.now, self.now + takes);
                    (self.height, longest) = (self.height + 1, longest.max(takes));
                }
                let wait = self.now - self.block_at;
                let pressure = self.throttle.pressure(self.now, self.height, wait, LIMIT);
                if pressure.max(100 * wait / LIMIT) < 150 {
                    self.throttle.admit(self.now, offered / 1_000);
                    self.queued += offered / 1_000;
                    admitted += offered / 1_000;
                }
            }
            (admitted, longest)
        }
    }

    #[test]
    fn at_three_times_its_capacity_a_member_stays_quick_and_busy_and_then_takes_all_again() {
        let mut model = Model::default();
        assert_eq!(model.second(9_000).0, 9_000);
        let seconds: Vec<_> = (0..20).map(|_| model.second(30_000)).collect();
        let (admitted, longest): (Vec<_>, Vec<_>) = seconds[10..].iter().copied().unzip();
        assert!(admitted.iter().sum::<u64>() > 80_000, "{seconds:?}");
        assert!(longest.iter().all(|took| *took < 2 * LIMIT), "{seconds:?}");
        model.second(2_000);
        model.second(2_000);
        assert_eq!(model.throttle.rate, None);
    }

    /// It replays its group's commits for 3 s and makes no block. The next failover then gives it
    /// the routes of another.
    #[test]
    #[should_panic(expected = "limited by its own pause")]
    fn known_issue_a_member_that_has_caught_up_after_a_pause_refuses_what_it_could_order() {
        let mut model = Model { now: 3 * SECOND, ..Model::default() };
        for _ in 0..3_000 {
            (model.now, model.height) = (model.now + 1_000, model.height + 1);
            model.throttle.pressure(model.now, model.height, model.now, LIMIT);
            model.throttle.admit(model.now, 1);
        }
        model.block_at = model.now;
        assert_eq!(model.second(3_000).0, 3_000, "limited by its own pause");
    }

    #[test]
    fn a_group_that_waits_out_a_fault_is_not_throttled() {
        let mut model = Model { free_at: 5 * SECOND, ..Model::default() };
        (0..7).for_each(|_| _ = model.second(2_000));
        assert_eq!(model.second(8_000).0, 8_000);
    }
}
