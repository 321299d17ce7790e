//! Lets new work into this member's blocks only as fast as the work under way is ending.
//!
//! A fill holds locks and has a deadline, so its commits must stay short however much is offered. The
//! valve watches how long this member's blocks take to be ordered. It only takes the first shock: once it holds
//! much, brokers are told to send less, and they hold the rest before it is signed. See journal 1251.
//!
//! It heeds no other group. A seal hides its market, so one slow partner would hold up the trade with all.

use harbourline_types::Micros;

/// What has passed counts for about this long, and what passed in good time for the second.
const MEMORY: f64 = 1_000_000.0;
const USUAL_LASTS: f64 = 8_000_000.0;
/// A gap between blocks counts for no more than this, so a stall is not taken for a fall in load.
const LONGEST_GAP: Micros = 500_000;
/// A wait counts for about this long, and says nothing once the second has gone by with no other.
const WAIT_LASTS: (f64, Micros) = (150_000.0, 1_000_000);
/// In bytes a microsecond: a few orders a second, which pass however little has.
const LEAST_RATE: f64 = 0.001;
/// A rate is limited from this share of the lateness at which it stops rising.
const LIMITED_FROM: f64 = 0.7;
/// By kind, in patiences: how late commits may be before its rate falls, and how much later between sites,
/// where they swing widely with no overload.
const SLACK: [(f64, f64); 3] = [(2.0, 0.0), (0.5, 0.83), (0.33, 0.55)];
/// The second of those is at most so many calm commits.
const SWING: f64 = 3.5;
/// Added to both sides of the ratio that sets a rate, which keeps that from swinging.
const DAMPING: f64 = 0.5;
/// A block may hold what the rate allows in a calm commit and this long. A long round must not lengthen the next.
const LONGEST_SHARE: f64 = 100_000.0;
/// A rate that is not used is saved for so long, and one that is overdrawn is owed for the second.
const ACCOUNT: (f64, f64) = (200_000.0, 600_000.0);
/// Lateness counts up to so many times the queueing between members. Busy processors cause both, and a slow
/// disk only the first.
const QUEUEING_EXPLAINS: f64 = 20.0;

/// The kinds of new work. The last gives way first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Cancel,
    /// Orders that may take, and whatever else is hidden with them.
    Sealed,
    /// Quotes, reads and all other requests.
    Plain,
}

impl Kind {
    pub const ALL: [Kind; 3] = [Kind::Cancel, Kind::Sealed, Kind::Plain];
}

/// The recent mean of a wait.
#[derive(Debug, Default)]
struct Gauge {
    mean: f64,
    weight: f64,
    at: Micros,
    /// The part of that which is not load: distance, disks, or a member that dawdles.
    calm: f64,
}

impl Gauge {
    fn note(&mut self, now: Micros, wait: Micros) {
        let is_first = self.weight == 0.0;
        let gap = now - std::mem::replace(&mut self.at, now);
        self.weight = self.weight * WAIT_LASTS.0 / (WAIT_LASTS.0 + 2.0 * gap as f64) + 1.0;
        self.mean += (wait as f64 - self.mean) / self.weight;
        self.calm = if is_first { self.mean } else { self.calm.min(self.mean) };
    }

    fn excess(&self, now: Micros) -> f64 {
        if now < self.at + WAIT_LASTS.1 { self.mean - self.calm } else { 0.0 }
    }
}

/// One kind's way through the valve, in bytes and microseconds.
#[derive(Debug, Default)]
struct Flow {
    /// How late the work under way is. At 1 the rate stays as it has been.
    lateness: f64,
    passed: f64,
    /// What blocks have left of their allowances, or taken beyond them.
    credit: f64,
}

impl Flow {
    fn rate(&self) -> Option<f64> {
        let factor = (1.0 + DAMPING) / (self.lateness + DAMPING);
        let factor = factor * factor.min(1.0);
        (self.lateness > LIMITED_FROM).then_some((self.passed + LEAST_RATE) * factor)
    }
}

#[derive(Debug, Default)]
pub struct Valve {
    commits: Gauge,
    flows: [Flow; Kind::ALL.len()],
    /// The rate of all that this member's blocks have lately held, and have held while nothing was late.
    carried: f64,
    usual: f64,
    patience: Micros,
    /// The time of the last block.
    at: Micros,
}

impl Valve {
    /// Notes that an own block has waited so long. One that is not yet ordered can only show a rise.
    pub fn note_commit(&mut self, now: Micros, wait: Micros, is_ordered: bool) {
        if is_ordered || self.commits.weight > 0.0 && wait as f64 > self.commits.mean {
            self.commits.note(now, wait);
        }
    }

    /// Sets the rates for a block. Commits may be later by about the `patience`, and the round trip to the
    /// others now spends so long `queueing`.
    pub fn adjust(&mut self, now: Micros, patience: Micros, queueing: Micros) {
        self.patience = patience;
        let late = self.commits.excess(now).min(QUEUEING_EXPLAINS * queueing as f64);
        for (flow, (near, far)) in self.flows.iter_mut().zip(SLACK) {
            let swing = (SWING * self.commits.calm).min(far * patience as f64);
            flow.lateness = late / (near * patience as f64 + swing).max(1.0);
        }
        if self.flows[Kind::Plain as usize].lateness <= 1.0 {
            let gap = (now - self.at).min(LONGEST_GAP) as f64;
            self.usual += (self.carried - self.usual) * gap / USUAL_LASTS;
        } else if self.carried < self.usual / 2.0 + LEAST_RATE {
            // Half of the load has gone, and the wait has not. So that is not load.
            (self.commits.calm, self.usual) = (self.commits.mean, self.carried);
        }
    }

    /// The rate of `kind`, if that is limited, and the bytes of it that a block may hold now.
    fn limit(&self, now: Micros, kind: Kind) -> Option<(f64, f64)> {
        let flow = &self.flows[kind as usize];
        let gap = ((now - self.at) as f64).min(self.commits.calm + LONGEST_SHARE);
        let rate = flow.rate().filter(|_| now < self.commits.at + WAIT_LASTS.1)?;
        Some((rate, flow.credit + rate * gap))
    }

    /// A block takes no further input of this `kind` once it has so many bytes of them.
    pub fn allowance(&self, now: Micros, kind: Kind) -> usize {
        self.limit(now, kind).map_or(usize::MAX, |(_, bytes)| bytes.ceil() as usize)
    }

    /// How long after the next block so many `bytes` of this kind will have passed.
    pub fn time_for(&self, now: Micros, kind: Kind, bytes: usize) -> Micros {
        // Once the rate falls, brokers should hear of it at once.
        let is_falling = self.flows[kind as usize].lateness > 1.0;
        let least = if is_falling { self.patience + 1_000 } else { 0 };
        let time = |(rate, free): (f64, f64)| least.max(((bytes as f64 - free) / rate) as Micros);
        self.limit(now, kind).map_or(0, time)
    }

    /// When it is next worth making a block for this kind.
    pub fn opens_at(&self, kind: Kind) -> Micros {
        let flow = &self.flows[kind as usize];
        flow.rate()
            .map_or(0, |rate| self.at + (-flow.credit / rate).min(LONGEST_SHARE) as Micros + 1)
    }

    /// Notes a block with so many `bytes` of each kind, and in `all`.
    pub fn pass(&mut self, now: Micros, bytes: [usize; Kind::ALL.len()], all: usize) {
        let gap = (now - self.at).min(LONGEST_GAP) as f64;
        let follow = |rate: f64, bytes: usize| (rate * MEMORY + bytes as f64) / (MEMORY + gap);
        for (kind, bytes) in Kind::ALL.into_iter().zip(bytes) {
            let left = |(rate, free): (f64, f64)| {
                (free - bytes as f64).clamp(-rate * ACCOUNT.1, rate * ACCOUNT.0)
            };
            let credit = self.limit(now, kind).map_or(0.0, left);
            let flow = &mut self.flows[kind as usize];
            (flow.credit, flow.passed) = (credit, follow(flow.passed, bytes));
        }
        (self.carried, self.at) = (follow(self.carried, all), now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Micros = 1_000;
    const PATIENCE: Micros = 300 * MS;

    /// A member between sites that makes a block every 50 ms, and is offered 1 kB of each kind for each.
    #[derive(Default)]
    struct Bench {
        valve: Valve,
        now: Micros,
    }

    impl Bench {
        fn calm() -> Bench {
            let mut bench = Bench::default();
            assert_eq!(bench.run(20_000, (80, 0)), [1_000; 3]);
            bench
        }

        /// Times are in ms. Gives what the last block held.
        fn run(&mut self, span: u64, (commit, queueing): (u64, u64)) -> [usize; 3] {
            let mut bytes = [0; 3];
            for _ in 0..span / 50 {
                self.now += 50 * MS;
                self.valve.note_commit(self.now, commit * MS, true);
                self.valve.adjust(self.now, PATIENCE, queueing * MS);
                bytes = Kind::ALL.map(|kind| self.valve.allowance(self.now, kind).min(1_000));
                self.valve.pass(self.now, bytes, bytes.iter().sum());
            }
            bytes
        }

        fn closing(&self) -> [bool; 3] {
            Kind::ALL.map(|kind| self.valve.flows[kind as usize].lateness > 1.0)
        }
    }

    #[test]
    fn quotes_give_way_first_and_cancels_last_and_all_pass_again_at_once() {
        let cases = [(420, [false, false, true]), (580, [false, true, true]), (800, [true; 3])];
        for (commit, closing) in cases {
            let mut bench = Bench::calm();
            let bytes = bench.run(1_000, (commit, 50));
            assert_eq!((bench.closing(), bytes.map(|it| it < 1_000)), (closing, closing));
            assert_eq!(bench.run(500, (80, 0)), [1_000; 3]);
        }
    }

    #[test]
    fn a_disk_whose_syncs_take_200_ms_is_not_taken_for_load() {
        let mut bench = Bench::calm();
        for _ in 0..100 {
            assert_eq!(bench.run(100, (880, 1)), [1_000; 3]);
        }
    }

    #[test]
    fn nor_for_long_is_any_wait_that_stays_when_the_load_falls() {
        let mut bench = Bench::calm();
        bench.run(500, (1_500, 700));
        assert!(bench.closing()[Kind::Sealed as usize]);
        assert_eq!(bench.run(7_000, (1_500, 700)), [1_000; 3]);
        assert_eq!(bench.closing(), [false; 3]);
    }
}
