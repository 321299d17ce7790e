//! Where a member's time goes. None of it bears on safety.

use harbourline_types::{Micros, SEATS};

/// The way of an input to its certificate, and of one own block to the next.
#[derive(Clone, Debug, Default)]
pub struct Stages {
    /// From the first input of a block being queued to the block being made.
    pub queue: Timer,
    /// From an own block being made to it being on disk.
    pub sync: Timer,
    /// From an own block with inputs being made to it being ordered.
    pub commit: Timer,
    /// From a commit with seals being ordered to its having their keys.
    pub unseal: Timer,
    /// From a large commit being ordered to its having been executed.
    pub execute: Timer,
    /// From a commit being executed to its certificate.
    pub certify: Timer,
    /// From one own block to the next, less any time in which nothing called for that.
    pub round: Timer,
    /// The parts of that, by [`Hold`].
    holds: [Timer; Hold::NAMES.len()],
    /// How much longer than the least round trip each mate's block took to follow an own one.
    pub reply: [Timer; SEATS],
    /// How much longer than the quickest each mate's messages took, from its turn to this member's.
    pub transit: [Timer; SEATS],
    /// What the next block waits for, since when, and how long it has waited for each thing.
    held: (Option<Hold>, Micros, [Micros; Hold::NAMES.len()]),
}

/// What a member's next block waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    /// Its last block's sync.
    Disk,
    /// Enough of the others' blocks.
    Mates,
    /// The last slot holder, beyond those.
    Straggler,
    /// Earlier commits: their keys, their execution or their certificates.
    Ledger,
    /// The pacing.
    Beat,
}

impl Hold {
    const NAMES: [&str; 5] = ["disk", "mates", "straggler", "ledger", "beat"];
}

impl Stages {
    /// From `now` on the next block waits for `hold`, or nothing calls for it.
    pub(crate) fn hold(&mut self, hold: Option<Hold>, now: Micros) {
        let (last, since, totals) = &mut self.held;
        last.iter().for_each(|last| totals[*last as usize] += now.saturating_sub(*since));
        (*last, *since) = (hold, now);
    }

    pub(crate) fn made_block(&mut self, now: Micros) {
        self.hold(Some(Hold::Disk), now);
        let totals = std::mem::take(&mut self.held.2);
        self.round.took(totals.iter().sum(), now);
        self.holds.iter_mut().zip(totals).for_each(|(timer, total)| timer.took(total, now));
    }

    /// Each by the name that an operator sees.
    pub fn named(&self) -> impl Iterator<Item = (String, &Timer)> {
        let plain = [
            ("queue", &self.queue),
            ("sync", &self.sync),
            ("commit", &self.commit),
            ("unseal", &self.unseal),
            ("execute", &self.execute),
            ("certify", &self.certify),
            ("round", &self.round),
        ];
        let holds = Hold::NAMES.iter().zip(&self.holds);
        let mates = [("reply", &self.reply), ("transit", &self.transit)].into_iter();
        let mates = mates.flat_map(|(name, timers)| {
            let timed = timers.iter().enumerate().filter(|(_, timer)| timer.all.count > 0);
            timed.map(move |(seat, timer)| (format!("{name}_{seat}"), timer))
        });
        (plain.into_iter().map(|(name, timer)| (name.to_owned(), timer)))
            .chain(holds.map(|(name, timer)| (format!("round_{name}"), timer)))
            .chain(mates)
    }
}

/// How long something has taken, since the start and lately.
#[derive(Clone, Debug, Default)]
pub struct Timer {
    pub all: Histogram,
    /// The number of the last span of [`SPAN`] in which anything ended.
    span: u64,
    /// What ended in that span, and in the one before.
    spans: [Histogram; 2],
}

const SPAN: Micros = 5_000_000;

impl Timer {
    pub fn record(&mut self, start: Micros, end: Micros) {
        self.took(end.saturating_sub(start), end);
    }

    /// Something that has taken so long has ended `now`.
    pub fn took(&mut self, micros: Micros, now: Micros) {
        if now / SPAN > self.span {
            (self.spans, self.span) = (self.spans_at(now), now / SPAN);
        }
        self.all.record(micros);
        self.spans[0].record(micros);
    }

    fn spans_at(&self, now: Micros) -> [Histogram; 2] {
        match (now / SPAN).saturating_sub(self.span) {
            0 => self.spans.clone(),
            1 => [Histogram::default(), self.spans[0].clone()],
            _ => Default::default(),
        }
    }

    /// What ended in the last 5 to 10 seconds.
    pub fn recent(&self, now: Micros) -> Histogram {
        let [mut both, old] = self.spans_at(now);
        both.count += old.count;
        both.total_micros += old.total_micros;
        both.max_micros = both.max_micros.max(old.max_micros);
        both.buckets.resize(both.buckets.len().max(old.buckets.len()), 0);
        both.buckets.iter_mut().zip(old.buckets).for_each(|(count, more)| *count += more);
        both
    }
}

/// Durations, in four buckets for each doubling.
#[derive(Clone, Debug, Default)]
pub struct Histogram {
    pub count: u64,
    pub total_micros: Micros,
    pub max_micros: Micros,
    buckets: Vec<u64>,
}

fn bucket_of(micros: Micros) -> usize {
    let shift = (micros | 4).ilog2() - 2;
    (4 * shift + (micros >> shift) as u32) as usize
}

/// The least duration in a bucket, and how many it spans.
fn bounds(bucket: usize) -> (Micros, Micros) {
    let shift = (bucket / 4).saturating_sub(1);
    (((bucket - 4 * shift) as Micros) << shift, 1 << shift)
}

impl Histogram {
    fn record(&mut self, micros: Micros) {
        self.count += 1;
        self.total_micros = self.total_micros.saturating_add(micros);
        self.max_micros = self.max_micros.max(micros);
        let bucket = bucket_of(micros);
        self.buckets.resize(self.buckets.len().max(bucket + 1), 0);
        self.buckets[bucket] += 1;
    }

    pub fn mean_micros(&self) -> Micros {
        self.total_micros.checked_div(self.count).unwrap_or(0)
    }

    /// An estimate, within a quarter.
    pub fn percentile(&self, percent: u64) -> Micros {
        let mut rank = self.count * percent / 100;
        for (bucket, &count) in self.buckets.iter().enumerate() {
            if rank < count {
                let (least, width) = bounds(bucket);
                return self.max_micros.min(least + width.saturating_mul(rank) / count);
            }
            rank -= count;
        }
        self.max_micros
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_quick_past_does_not_hide_a_slow_present() {
        let mut timer = Timer::default();
        (0..1000).for_each(|n| timer.record(n * 50_000, n * 50_000 + 500));
        (60..66).for_each(|second| timer.took(200_000, second * 1_000_000 + 200_000));
        let means = [66, 74, 75].map(|second| timer.recent(second * 1_000_000).mean_micros());
        assert_eq!((timer.all.mean_micros(), means), (1_689, [200_000, 200_000, 0]));
    }

    #[test]
    fn percentiles_are_near_the_true_ones() {
        let mut times = Histogram::default();
        (0..100_000).for_each(|micros| times.record(micros));
        assert_eq!([0, 50, 90].map(|percent| times.percentile(percent)), [0, 50_000, 90_000]);
        times.record(Micros::MAX);
        assert_eq!(times.percentile(100), Micros::MAX);
    }

    #[test]
    fn a_round_is_the_sum_of_its_holds_without_idle_time() {
        let mut stages = Stages::default();
        for (hold, now) in [(Some(Hold::Mates), 5), (None, 45), (Some(Hold::Beat), 900)] {
            stages.hold(hold, now);
        }
        stages.made_block(907);
        let timed = stages.named().map(|(name, timer)| (name, timer.all.total_micros));
        let timed: Vec<_> = timed.filter(|(_, total)| *total > 0).collect();
        let expected = [("round", 47), ("round_mates", 40), ("round_beat", 7)];
        assert_eq!(timed, expected.map(|(name, total)| (name.to_owned(), total)));
    }
}
