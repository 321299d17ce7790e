//! Round trips to the other members, timed on messages that go anyway.

use harbourline_types::{Micros, SEATS};

use super::dag::{Seats, second_highest};

/// The least round trip is taken over the last one to two of these.
const WINDOW: Micros = 15_000_000;

#[derive(Clone, Copy, Debug, Default)]
struct Path {
    mean: Micros,
    /// The least sample in this window and in the one before.
    least: [Micros; 2],
    window_ends: Micros,
}

impl Path {
    /// A quiet path may have had only one slow sample in each window, so the mean bounds this.
    fn least(&self) -> Micros {
        self.least[0].min(self.least[1]).min(self.mean)
    }
}

#[derive(Debug, Default)]
pub struct RoundTrips([Path; SEATS]);

impl RoundTrips {
    pub fn record(&mut self, seat: usize, sample: Micros, now: Micros) {
        let path = &mut self.0[seat];
        if path.window_ends == 0 {
            (path.mean, path.least) = (sample, [sample; 2]);
        }
        if now >= path.window_ends {
            (path.least, path.window_ends) = ([sample, path.least[0]], now + WINDOW);
        }
        path.mean = (path.mean * 7 + sample) / 8;
        path.least[0] = path.least[0].min(sample);
    }

    /// The smoothed round trip to `seats`.
    pub fn typical(&self, seats: Seats) -> Micros {
        self.second_highest(seats, |path| path.mean)
    }

    /// How much of that is spent in queues.
    pub fn queueing(&self, seats: Seats) -> Micros {
        self.second_highest(seats, |path| path.mean - path.least())
    }

    /// The least that it has lately been.
    pub fn distance(&self, seats: Seats) -> Micros {
        self.second_highest(seats, Path::least)
    }

    /// The one of `seats` with the least round trip, if any has been timed.
    pub fn nearest(&self, seats: Seats) -> Option<usize> {
        let timed = seats.iter().filter(|seat| self.0[*seat].window_ends > 0);
        timed.min_by_key(|seat| self.least(*seat))
    }

    /// The least round trip to the farthest of `seats`.
    pub fn farthest(&self, seats: Seats) -> Micros {
        seats.iter().map(|seat| self.least(seat)).max().unwrap_or(0)
    }

    /// How much farther `seat` is than the nearest of `others`.
    pub fn excess(&self, seat: usize, others: Seats) -> Micros {
        self.least(seat).saturating_sub(self.nearest(others).map_or(0, |it| self.least(it)))
    }

    /// Whether `seat` is half as far again as any of `others`.
    pub fn is_outlier(&self, seat: usize, others: Seats) -> bool {
        2 * self.least(seat) > 3 * self.farthest(others.without(seat))
    }

    pub fn least(&self, seat: usize) -> Micros {
        self.0[seat].least()
    }

    /// No single member can raise this.
    fn second_highest(&self, seats: Seats, measure: impl Fn(&Path) -> Micros) -> Micros {
        let of = |seat| if seats.contains(seat) { measure(&self.0[seat]) } else { 0 };
        second_highest(std::array::from_fn(of))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_slow_samples_far_apart_make_no_distance_longer_than_its_round_trip() {
        let mut trips = RoundTrips::default();
        for (sample, now) in [(1_000, 0), (300_000, WINDOW), (300_000, 2 * WINDOW)] {
            (1..SEATS).for_each(|seat| trips.record(seat, sample, now));
        }
        assert!(trips.distance(Seats::ALL) <= trips.typical(Seats::ALL));
    }

    #[test]
    fn queueing_is_the_excess_over_the_least_round_trip_and_takes_two_members() {
        let mut trips = RoundTrips::default();
        (1..SEATS).for_each(|seat| trips.record(seat, 80_000, 0));
        (0..100).for_each(|now| trips.record(1, 200_000, now));
        assert_eq!((trips.typical(Seats::ALL), trips.queueing(Seats::ALL)), (80_000, 0));
        (0..100).for_each(|now| trips.record(2, 90_000, now));
        assert!((9_900..=10_000).contains(&trips.queueing(Seats::ALL)));
    }
}
