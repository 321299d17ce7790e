//! Tells a hitch from an overload, by the load that the group has just been carrying.
//!
//! A failover stops a group for most of a second, and leaves a queue as old as an overload's. But
//! it holds no more than the group would have ordered in that time, so it drains by itself.

use harbourline_replica::Backlog;
use harbourline_types::Micros;

const SECOND: Micros = 1_000_000;
/// A hitch's queue is no older than this.
const LONGEST_HITCH: Micros = 2 * SECOND;
/// How long a calm second vouches for later ones. A queue that outlasts it is not draining.
const VOUCHES_FOR: Micros = 4 * SECOND;

#[derive(Default)]
pub struct Carried {
    /// When the present second began, and the inputs that had been ordered by then.
    since: (Micros, u64),
    was_pressed: bool,
    /// The inputs that were ordered in the last calm second, and when it ended.
    calm: (u64, Micros),
}

impl Carried {
    /// Notes all that the group has `ordered`, and whether this member is pressed or its queue old.
    /// Its own part would not do, since it may be given any part of a failed member's.
    pub fn note(&mut self, now: Micros, ordered: u64, is_pressed: bool) {
        let (began, before) = self.since;
        if now >= began + SECOND {
            if !self.was_pressed {
                self.calm = ((ordered - before) * SECOND / (now - began), now);
            }
            (self.since, self.was_pressed) = ((now, ordered), false);
        }
        self.was_pressed |= is_pressed;
    }

    /// Whether `backlog` is no more than a hitch would leave.
    pub fn excuses(&self, now: Micros, backlog: &Backlog) -> bool {
        let (rate, at) = self.calm;
        now < at + VOUCHES_FOR
            && backlog.age_micros < LONGEST_HITCH
            && (backlog.inputs as u64) < rate
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_is_excused_only_while_it_is_short_and_young_and_the_calm_is_recent() {
        let mut carried = Carried::default();
        let mut excuses = |second: u64, inputs, age_ms: u64| {
            let (now, age_micros) = (second * SECOND, age_ms * 1000);
            carried.note(now, 1_000 * second, true);
            carried.excuses(now, &Backlog { inputs, bytes: 0, age_micros })
        };
        assert!(excuses(1, 900, 900));
        assert!(!excuses(1, 1_100, 400), "a surge");
        assert!(!excuses(2, 900, 2_000), "a stall");
        assert!(excuses(4, 500, 400) && !excuses(5, 500, 400), "a standing queue");
    }
}
