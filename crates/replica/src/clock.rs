//! This member's clock readings, and its guess at when group time reaches a timer (G5).

use harbourline_types::io::Now;
use harbourline_types::{Micros, Millis};

/// A wall clock that leaps forward by more than this is doubted ...
const JUMP: Millis = 2_000;
/// ... for this long. Group time can never undo a leap that most members believed.
const DOUBT: Micros = 30_000_000;

#[derive(Debug)]
pub struct Clock {
    trusted: Now,
    doubted_since: Option<Micros>,
    /// A group time, and when this member saw it committed.
    anchor: (Millis, Micros),
    /// No reading is below this group time plus half of what has passed since this moment.
    floor: (Millis, Micros),
}

impl Clock {
    pub fn new(now: Now) -> Clock {
        let start = (0, now.monotonic);
        Clock { trusted: now, doubted_since: None, anchor: start, floor: start }
    }

    /// The reading for this member's next block. It is never behind `group_time`: the step from
    /// such a reading back to the truth would count as time that had passed.
    pub fn read(&mut self, now: Now, group_time: Millis) -> Millis {
        let (time, since) = self.floor;
        let floor = time.saturating_add(now.monotonic.saturating_sub(since) / 2_000);
        if group_time > floor {
            self.floor = (group_time, now.monotonic);
        }
        self.wall(now).max(floor).max(group_time)
    }

    fn wall(&mut self, now: Now) -> Millis {
        let expected = self
            .trusted
            .wall
            .saturating_add(now.monotonic.saturating_sub(self.trusted.monotonic) / 1000);
        if now.wall > expected.saturating_add(JUMP)
            && now.monotonic < *self.doubted_since.get_or_insert(now.monotonic) + DOUBT
        {
            return expected;
        }
        (self.trusted, self.doubted_since) = (now, None);
        now.wall
    }

    pub fn saw_group_time(&mut self, time: Millis, now: Micros) {
        self.anchor = (time, now);
    }

    /// When group time should reach `timer`. The wall clock plays no part, so a member whose clock
    /// is wrong neither sleeps through a timer nor starts rounds in vain.
    pub fn local_time_of(&self, timer: Millis) -> Micros {
        let (time, seen_at) = self.anchor;
        seen_at.saturating_add(timer.saturating_sub(time).saturating_mul(1000))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64, wall: Millis) -> Now {
        Now { monotonic: seconds * 1_000_000, wall }
    }

    #[test]
    fn a_leap_forward_is_believed_only_if_it_lasts() {
        let mut clock = Clock::new(at(0, 5_000));
        assert_eq!(clock.read(at(1, 900_000), 0), 6_000);
        assert_eq!(clock.read(at(2, 7_000), 0), 7_000);
        assert_eq!(clock.read(at(3, 902_000), 0), 8_000);
        assert_eq!(clock.read(at(33, 932_000), 0), 932_000);
    }

    #[test]
    fn a_clock_behind_the_group_reads_on_from_group_time_at_half_speed() {
        let mut clock = Clock::new(at(0, 0));
        assert_eq!(clock.read(at(1, 1_000), 60_000), 60_000);
        assert_eq!(clock.read(at(5, 5_000), 61_000), 62_000);
        assert_eq!(clock.read(at(7, 7_000), 66_000), 66_000);
        assert_eq!(clock.read(at(127, 127_000), 66_000), 127_000);
    }
}
