//! Smooths the forward steps of a member's wall clock (G5).
//!
//! Every timeout runs in group time, so a leap would fire them all at once. It would abort the fills
//! under way, and trip each dead man's switch.

use harbourline_types::io::Now;
use harbourline_types::{Micros, Millis};

/// A step of more than this is doubted ...
pub const JUMP: Millis = 2_000;
/// ... for this long, since group time never falls.
const DOUBT: Micros = 30_000_000;
/// A gap up to this size is made up at double speed. A longer one is leapt, because the group would
/// otherwise be out of step with the others for as long.
const LONGEST_SLEW: Lead = 600_000;

/// How many milliseconds a clock is ahead of the monotonic one.
type Lead = i128;

#[derive(Debug)]
pub struct WallClock {
    believed: Lead,
    /// The most that has been believed. A step back to it only mends a clock that had fallen.
    highest: Lead,
    doubted_since: Option<Micros>,
    /// How far the readings or group time had come, and when.
    reached: (Lead, Micros),
    /// Group time, and its lead when it last moved. It is not behind for standing still in a quiet spell.
    group: (Millis, Lead),
}

fn whole_millis(monotonic: Micros) -> Lead {
    Lead::from(monotonic / 1000)
}

impl WallClock {
    pub fn new(now: Now) -> WallClock {
        let lead = Lead::from(now.wall) - whole_millis(now.monotonic);
        let reached = (lead, now.monotonic);
        let group = (0, Lead::MIN);
        WallClock { believed: lead, highest: lead, doubted_since: None, reached, group }
    }

    /// The time by this clock, which closes in on the wall clock from `group_time` or its last answer.
    pub fn follow(&mut self, now: Now, group_time: Millis) -> Millis {
        let uptime = whole_millis(now.monotonic);
        let (reached, since) = self.reached;
        let reach = reached + (uptime - whole_millis(since)).max(0);
        let needs_leap = |lead: Lead| lead > reach + LONGEST_SLEW;

        let shown = Lead::from(now.wall) - uptime;
        let expected = if needs_leap(shown) { self.believed } else { self.highest };
        if shown <= expected + Lead::from(JUMP)
            || now.monotonic >= *self.doubted_since.get_or_insert(now.monotonic) + DOUBT
        {
            (self.believed, self.doubted_since) = (shown, None);
            self.highest = self.highest.max(shown);
        }

        let lead = if needs_leap(self.believed) { self.believed } else { self.believed.min(reach) };
        if group_time != self.group.0 {
            self.group = (group_time, Lead::from(group_time) - uptime);
        }
        self.reached = (lead.max(self.group.1), now.monotonic);
        Millis::try_from((lead + uptime).max(0)).unwrap_or(Millis::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: i64 = 1_000_000;

    fn at(second: u64, wall: Millis) -> Now {
        Now { monotonic: second * 1_000_000, wall }
    }

    /// The clock's error in each second, if the wall clock's is `error` and group time keeps up with
    /// it, or else runs at half speed. All are in seconds.
    fn errors(error: impl Fn(i64) -> i64) -> Vec<i64> {
        let at = |second: i64| at(second as u64, (START + second + error(second)) as Millis * 1000);
        let (mut clock, mut group) = (WallClock::new(at(0)), at(0).wall);
        let each = |second| {
            group = clock.follow(at(second), group).max(group + 500 * u64::from(second > 0));
            // Group time has moved by the next tick.
            clock.follow(at(second), group);
            group as i64 / 1000 - START - second
        };
        (0..700).map(each).collect()
    }

    #[test]
    fn a_leap_forward_is_believed_only_if_it_lasts() {
        let mut clock = WallClock::new(at(0, 5_000));
        assert_eq!(clock.follow(at(1, 900_000), 0), 6_000);
        assert_eq!(clock.follow(at(2, 7_000), 0), 7_000);
        assert_eq!(clock.follow(at(3, 902_000), 0), 8_000);
        assert_eq!(clock.follow(at(33, 932_000), 0), 932_000);
    }

    #[test]
    fn a_step_forward_that_does_not_last_is_ignored() {
        for step in [3, 180, 86_400] {
            let errors = errors(|second| if (10..39).contains(&second) { step } else { 0 });
            assert_eq!(errors, [0; 700]);
        }
    }

    #[test]
    fn a_step_that_lasts_is_made_up_at_double_speed() {
        for (step, believed_at) in [(2, 10), (180, 40), (600, 40)] {
            let expected = (0..700).map(|second| (second + 1 - believed_at).clamp(0, step));
            let errors = errors(|second| if second >= 10 { step } else { 0 });
            assert_eq!(errors, expected.collect::<Vec<_>>());
        }
    }

    #[test]
    fn a_step_of_over_ten_minutes_is_leapt_once_it_has_lasted() {
        let errors = errors(|second| if second >= 10 { 602 } else { 0 });
        assert_eq!(errors[38..42], [0, 0, 602, 602]);
    }

    #[test]
    fn a_clock_that_fell_and_is_mended_catches_up_at_once_without_a_leap() {
        for fall in [180, START] {
            let errors = errors(|second| if (11..35).contains(&second) { -fall } else { 0 });
            assert_eq!([10, 34, 35, 40, 46, 699].map(|at| errors[at]), [0, -12, -11, -6, 0, 0]);
        }
    }

    #[test]
    fn a_fall_in_a_quiet_spell_leaves_nothing_to_make_up() {
        let (mut clock, group) = (WallClock::new(at(0, 900_000)), 900_000);
        clock.follow(at(0, 900_000), group);
        assert_eq!(clock.follow(at(500, 0), group), 0);
        assert_eq!(clock.follow(at(501, 1_401_000), group), 1_401_000);
    }

    #[test]
    fn a_clock_that_was_once_far_ahead_is_still_doubted_when_it_leaps_again() {
        let mut clock = WallClock::new(at(0, 86_400_000));
        assert_eq!(clock.follow(at(1, 1_000), 1_000), 1_000);
        assert_eq!(clock.follow(at(2, 86_402_000), 2_000), 2_000);
    }
}
