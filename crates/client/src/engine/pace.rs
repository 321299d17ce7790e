//! When an answer is overdue, and how many second copies may be sent.

use super::follow_ups::FollowUps;
use harbourline_types::Micros;
use std::collections::{BTreeSet, VecDeque};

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
/// A job is lost, not slow, once its group has answered one that was sent this much later, or
/// any later if the group has been silent since for the second length.
const OVERTAKEN: Micros = 3 * SECOND;
const SILENCE: Micros = SECOND;
/// Copies of lost jobs that may be under way to one group.
const RESCUES: usize = 2048;

/// The second copies that may be sent toward one group: ten a second, and one for every ten
/// prompt answers. So slowness that all brokers share soon draws only the ten a second.
pub struct Budget {
    credit: Micros,
    counted_at: Micros,
    /// When the latest copy that has been answered was sent.
    heard_since: Micros,
    /// When the last answer came, and the last one that ended a silence.
    heard_at: Micros,
    back_at: Micros,
    rescuing: BTreeSet<u64>,
    /// When two brokers last said that the group is overloaded.
    pub overloaded_at: Option<Micros>,
    /// Overdue jobs that wait for credit, oldest first.
    pub queue: VecDeque<u64>,
    pub follow_ups: FollowUps,
}

impl Default for Budget {
    fn default() -> Budget {
        let (counted_at, heard_since, heard_at, back_at, rescuing, overloaded_at, queue) =
            Default::default();
        Budget {
            credit: MOST_CREDIT,
            counted_at,
            heard_since,
            heard_at,
            back_at,
            rescuing,
            overloaded_at,
            queue,
            follow_ups: FollowUps::default(),
        }
    }
}

impl Budget {
    pub fn answered(&mut self) {
        self.credit += COPY / 10;
    }

    /// The group has answered a copy that was sent at `asked`. Returns whether that ends a silence.
    pub fn heard(&mut self, asked: Micros, now: Micros) -> bool {
        let is_back = now >= std::mem::replace(&mut self.heard_at, now) + SILENCE;
        if is_back {
            self.back_at = now;
        }
        self.heard_since = self.heard_since.max(asked);
        is_back
    }

    /// Whether job `number`, last sent at `sent`, may go again for free because it is lost. Each answer
    /// makes room for another, so the backlog of an outage drains as fast as the group can take it.
    pub fn rescue(&mut self, number: u64, sent: Micros) -> bool {
        let lead = if sent < self.back_at { 1 } else { OVERTAKEN };
        let is_free = sent + lead <= self.heard_since && self.rescuing.len() < RESCUES;
        self.rescuing.extend(is_free.then_some(number));
        is_free
    }

    /// Job `number` has ended, or is overdue again.
    pub fn release(&mut self, number: u64) {
        self.rescuing.remove(&number);
        self.follow_ups.release(number);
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
