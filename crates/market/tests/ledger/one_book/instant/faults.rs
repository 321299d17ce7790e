//! One cut, pause or spell of slowness between a market's two groups, and the times around it at which races are closest.

use crate::script::*;
use harbourline_commit::limits::UNREACHABLE_MS;
use harbourline_types::{GroupId, Millis};
use rand::Rng;
use rand::seq::IndexedRandom;

/// A call that is near one of the fault's moments is within this of it.
const NEAR_MS: Millis = 40;

#[derive(Clone, Copy)]
enum Harm {
    Cut,
    Deaf(GroupId),
    Paused(GroupId),
    /// Each trip takes up to so long, as in a surge.
    Slow(Millis),
}

pub struct Fault {
    harm: Harm,
    from: Millis,
    until: Millis,
    usual_delay_ms: (Millis, Millis),
}

impl Fault {
    /// It begins in a market that has just been busy, or in a quiet one.
    pub fn draw(s: &mut Script) -> Fault {
        let group = *[BASE, QUOTE].choose(&mut s.rng).unwrap();
        let harm = *[Harm::Cut, Harm::Deaf(group), Harm::Paused(group)].choose(&mut s.rng).unwrap();
        let from = s.now + NEAR_MS + [0, 2_500].choose(&mut s.rng).unwrap();
        let lengths = [100..2_000, 1_900..2_600, 2_000..6_000].choose(&mut s.rng).unwrap().clone();
        let until = from + s.rng.random_range(lengths);
        Fault { harm, from, until, usual_delay_ms: s.conditions.delay_ms }
    }

    pub fn draw_slowness(s: &mut Script) -> Fault {
        Fault { harm: Harm::Slow(s.rng.random_range(300..4_000)), ..Fault::draw(s) }
    }

    pub fn any_time(&self, s: &mut Script) -> Millis {
        let anywhere = s.rng.random_range(self.from..self.until + 1_000);
        let moments = [self.from, self.from + UNREACHABLE_MS, self.until, anywhere, anywhere];
        moments.choose(&mut s.rng).unwrap() - NEAR_MS + s.rng.random_range(0..2 * NEAR_MS)
    }

    pub fn run_until(&self, s: &mut Script, time: Millis) {
        s.run_until(time.min(self.from));
        if (self.from..self.until).contains(&s.now) {
            match self.harm {
                Harm::Cut => _ = s.cut.insert(BASE),
                Harm::Deaf(group) => _ = s.deaf.insert(group),
                Harm::Paused(group) => _ = s.paused.insert(group),
                Harm::Slow(most) => s.conditions.delay_ms = (most / 2, most),
            }
            s.run_until(time.min(self.until));
        }
        if s.now >= self.until {
            s.cut.clear();
            s.deaf.clear();
            s.paused.clear();
            s.conditions.delay_ms = self.usual_delay_ms;
            s.run_until(time);
        }
    }

    pub fn see_out(&self, s: &mut Script) {
        self.run_until(s, self.until);
    }
}
