//! This member's clock readings, and its guess at when group time reaches a timer (G5).

use harbourline_types::io::Now;
use harbourline_types::{Micros, Millis};

use super::GroupTime;
use super::wall_clock::{JUMP, Jury, WallClock};

#[derive(Debug)]
pub struct Clock {
    pub wall: WallClock,
    /// A group time, and when this member saw it committed.
    anchor: (Millis, Micros),
    /// No reading is below this time plus half of what has passed since this moment.
    floor: (Millis, Micros),
}

impl Clock {
    pub fn new(now: Now, jury: Option<Jury>) -> Clock {
        let start = (0, now.monotonic);
        Clock { wall: WallClock::new(now, jury), anchor: start, floor: start }
    }

    /// The wall clock, with its forward steps smoothed. A member that makes no blocks looks at it
    /// too, so that it has made up as much of a step as the others when it next reads.
    pub fn watch(&mut self, now: Now, group: &GroupTime) -> Millis {
        self.wall.follow(now, group.now())
    }

    /// The reading for this member's next block, after one that read `previous`. It does not fall,
    /// nor lag behind group time: the step back to the truth would count as time that had passed.
    /// Only a member whose reading the group has found too high starts afresh.
    pub fn read(&mut self, now: Now, previous: Millis, group: &GroupTime, me: usize) -> Millis {
        let (time, since) = self.floor;
        let floor = time.saturating_add(now.monotonic.saturating_sub(since) / 2_000);
        let was_ahead = group.reading(me) > group.now().saturating_add(JUMP);
        let least = if was_ahead { group.now() } else { group.now().max(previous) };
        if was_ahead || least > floor {
            self.floor = (least, now.monotonic);
            return self.watch(now, group).max(least);
        }
        self.watch(now, group).max(floor)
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

    /// Group time after member 0 has read `own`, and two others `others`.
    fn group(own: Millis, others: Millis) -> GroupTime {
        let mut time = GroupTime::default();
        time.advance([(0, own), (1, others), (2, others)]);
        time
    }

    #[test]
    fn a_clock_behind_the_group_reads_on_from_group_time_at_half_speed() {
        let mut clock = Clock::new(at(0, 0), None);
        assert_eq!(clock.read(at(1, 1_000), 0, &group(0, 60_000), 0), 60_000);
        assert_eq!(clock.read(at(5, 5_000), 60_000, &group(0, 61_000), 0), 62_000);
        assert_eq!(clock.read(at(7, 7_000), 62_000, &group(0, 66_000), 0), 66_000);
        assert_eq!(clock.read(at(127, 127_000), 66_000, &group(0, 66_000), 0), 127_000);
    }

    #[test]
    fn a_reading_falls_only_once_the_group_has_found_it_too_high() {
        let mut clock = Clock::new(at(0, 5_000), None);
        assert_eq!(clock.read(at(0, 5_000), 900_000, &group(4_000, 4_000), 0), 900_000);
        assert_eq!(clock.read(at(1, 6_000), 900_000, &group(900_000, 5_000), 0), 6_000);
        assert_eq!(clock.read(at(2, 7_000), 6_000, &group(6_000, 6_000), 0), 7_000);
    }
}
