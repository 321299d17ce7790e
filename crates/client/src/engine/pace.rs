//! When an answer is overdue, and how many second copies may be sent.

use harbourline_types::Micros;
use std::collections::VecDeque;

pub const MS: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;

/// The patience before any wait has been seen.
const FIRST_PATIENCE: Micros = 250 * MS;
const MARGIN: Micros = 10 * MS;
const LEAST_PATIENCE: Micros = 20 * MS;
const MOST_PATIENCE: Micros = 3 * SECOND;
/// Answers come in clumps, one a commit, so each sample is the longest wait of this long a time.
const SAMPLE_GAP: Micros = 10 * MS;
const SAMPLES: usize = 128;
/// A second copy of a search is as much work as the first, so it must be rare.
const SEARCH_PATIENCE: Micros = 2 * SECOND;

/// What an answer takes.
#[derive(Clone, Copy)]
pub enum Effort {
    /// One commit.
    Plain,
    /// A fill, which is three.
    Claim,
    /// Reading many commits from disk.
    Search,
}

/// Recent waits of one kind.
#[derive(Default)]
struct Waits {
    samples: VecDeque<Micros>,
    sampled_at: Micros,
    patience: Option<Micros>,
}

impl Waits {
    fn observe(&mut self, wait: Micros, now: Micros) {
        if let Some(last) = self.samples.back_mut().filter(|_| now < self.sampled_at + SAMPLE_GAP) {
            *last = wait.max(*last);
            return;
        }
        if self.samples.len() == SAMPLES {
            self.samples.pop_front();
        }
        self.samples.push_back(wait);
        self.sampled_at = now;
        let mut sorted = Vec::from(self.samples.clone());
        let rank = sorted.len() * 9 / 10;
        let high = *sorted.select_nth_unstable(rank).1;
        self.patience = Some((high + high / 2 + MARGIN).clamp(LEAST_PATIENCE, MOST_PATIENCE));
    }
}

/// How long to wait for a broker: half as long again as nine in ten recent answers took.
#[derive(Default)]
pub struct Patience {
    plain: Waits,
    claims: Waits,
}

impl Patience {
    pub fn observe(&mut self, claimed: bool, wait: Micros, now: Micros) {
        if claimed { &mut self.claims } else { &mut self.plain }.observe(wait, now);
    }

    /// The shorter wait for a broker that answers no later job meanwhile: about an eighth more
    /// than nine in ten answers took.
    pub fn of_silence(&self, effort: Effort) -> Micros {
        match effort {
            Effort::Search => self.of(effort),
            _ => (self.of(effort) - MARGIN) * 3 / 4 + MARGIN / 5,
        }
    }

    pub fn of(&self, effort: Effort) -> Micros {
        let plain = self.plain.patience.unwrap_or(FIRST_PATIENCE);
        match (effort, self.claims.patience) {
            (Effort::Plain, _) => plain,
            (Effort::Search, _) => plain + SEARCH_PATIENCE,
            (Effort::Claim, Some(claims)) if self.plain.patience.is_none() => claims,
            (Effort::Claim, Some(claims)) => claims.max(plain),
            (Effort::Claim, None) => (2 * plain).min(MOST_PATIENCE),
        }
    }
}

/// A second copy costs as much credit as this much time earns.
const COPY: Micros = 100 * MS;
const MOST_CREDIT: Micros = 32 * COPY;

/// The second copies that may be sent toward one group: ten a second, and one for every ten
/// prompt answers. So slowness that all brokers share soon draws only the ten a second.
pub struct Budget {
    credit: Micros,
    counted_at: Micros,
    /// Overdue jobs that wait for credit, oldest first.
    pub queue: VecDeque<u64>,
}

impl Default for Budget {
    fn default() -> Budget {
        Budget { credit: MOST_CREDIT, counted_at: 0, queue: VecDeque::new() }
    }
}

impl Budget {
    pub fn answered(&mut self) {
        self.credit += COPY / 10;
    }

    /// A copy rescued a job that was long lost. Each earns two more, so a backlog that an outage
    /// left drains ever faster for as long as the group keeps up.
    pub fn rescued(&mut self) {
        self.credit += 2 * COPY;
    }

    pub fn spend(&mut self, now: Micros) -> bool {
        let most = MOST_CREDIT + COPY * self.queue.len() as Micros;
        let by_time =
            now.saturating_sub(self.counted_at).min(MOST_CREDIT.saturating_sub(self.credit));
        (self.credit, self.counted_at) = ((self.credit + by_time).min(most), now);
        self.credit.checked_sub(COPY).map(|left| self.credit = left).is_some()
    }

    /// Drops credit that was earned while nothing waited for it, beyond a small reserve.
    pub fn settle(&mut self) {
        self.credit = self.credit.min(MOST_CREDIT);
    }

    /// When time alone will have paid for the next copy.
    pub fn next_credit(&self) -> Micros {
        self.counted_at + COPY.saturating_sub(self.credit)
    }
}
