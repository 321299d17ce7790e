//! Group time (G5).

use serde::{Deserialize, Serialize};

use super::graph::second_highest;
use harbourline_types::{Millis, SEATS};

/// The second highest of the members' clock readings in a commit, which an honest clock bounds on
/// both sides. It never falls, and no earlier reading bears on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupTime {
    now: Millis,
    readings: [Millis; SEATS],
}

impl GroupTime {
    pub fn at(now: Millis) -> GroupTime {
        GroupTime { now, readings: [now; SEATS] }
    }

    pub fn now(&self) -> Millis {
        self.now
    }

    /// The last ordered reading of the member in `seat`.
    pub fn reading(&self, seat: usize) -> Millis {
        self.readings[seat]
    }

    /// The time that these `(author, reading)` pairs bear out.
    pub fn shown_by(&self, readings: impl IntoIterator<Item = (usize, Millis)>) -> Millis {
        let mut latest = [0; SEATS];
        readings.into_iter().for_each(|(author, reading)| latest[author] = reading);
        self.now.max(second_highest(latest))
    }

    /// Counts the `(author, reading)` of each block of one commit, in order.
    pub fn advance(&mut self, readings: impl IntoIterator<Item = (usize, Millis)> + Clone) {
        self.now = self.shown_by(readings.clone());
        readings.into_iter().for_each(|(author, reading)| self.readings[author] = reading);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000;
    const START: u64 = 1_000_000 * SECOND;

    fn all(reading: u64) -> impl Iterator<Item = (usize, Millis)> + Clone {
        (0..SEATS).map(move |author| (author, reading))
    }

    #[test]
    fn one_wild_clock_changes_nothing() {
        let mut time = GroupTime::default();
        for (step, wild) in [u64::MAX, 0, u64::MAX, START, 0, u64::MAX].into_iter().enumerate() {
            let now = START + step as u64 * 1_000;
            time.advance([(0, now), (1, wild), (2, now)]);
            assert_eq!(time.now(), now);
        }
    }

    #[test]
    fn blocks_from_before_an_outage_do_not_push_time_past_the_clocks() {
        let (mut time, later) = (GroupTime::default(), START + 60 * SECOND);
        time.advance(all(START));
        time.advance([(0, later), (1, later), (2, START + 5), (3, START + 5)]);
        time.advance(all(later + 10));
        assert_eq!(time.now(), later + 10);
    }

    #[test]
    fn old_blocks_and_a_liar_never_put_time_ahead_of_the_sound_clocks() {
        use rand::prelude::*;
        for seed in 0..2_000 {
            let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let (mut time, mut now, mut readings) = (GroupTime::default(), START, [START; SEATS]);
            for _ in 0..30 {
                now += [1, 5 * SECOND].choose(rng).unwrap();
                for reading in &mut readings {
                    *reading = *[*reading + 1, now].choose(rng).unwrap();
                }
                let lie = *[0, now, u64::MAX].choose(rng).unwrap();
                let blocks = [readings[0], readings[1], readings[2], lie].into_iter().enumerate();
                time.advance(blocks.filter(|_| rng.random_bool(0.7)).collect::<Vec<_>>());
                assert!(time.now() <= now, "seed {seed}");
            }
        }
    }

    #[test]
    fn a_liars_past_readings_are_of_no_help_to_the_next_liar() {
        for past in [0, u64::MAX] {
            for is_heard in [false, true] {
                let mut time = GroupTime::default();
                time.advance([(0, START), (1, past), (2, START)]);
                let seat_1 = is_heard.then_some((1, START + 20));
                time.advance(
                    [(0, START + 20), (2, u64::MAX), (3, START + 20)].into_iter().chain(seat_1),
                );
                assert_eq!(time.now(), START + 20);
            }
        }
    }

    #[test]
    fn a_liar_cannot_pump_time_between_skewed_honest_clocks() {
        let mut time = GroupTime::default();
        for step in 0..10_000 {
            let now = START + step;
            time.advance([
                (0, now),
                (1, now + 50),
                (2, now),
                (3, if step % 2 == 0 { 0 } else { u64::MAX }),
            ]);
            assert!((now..=now + 50).contains(&time.now()));
        }
    }
}
