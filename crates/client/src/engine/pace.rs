//! When an answer is overdue, and how many second copies may be sent.

use harbourline_types::Micros;
use std::collections::{BTreeMap, VecDeque};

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
/// Copies of lost or refused jobs may be under way to a group for as many as it has answered in
/// this long, within these bounds. So a backlog goes as fast as the group takes it, and no faster.
const RESCUES_SPAN: Micros = 750 * MS;
const FEWEST_RESCUES: usize = 128;
const MOST_RESCUES: usize = 2048;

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
    /// When the latest answers came.
    answers: VecDeque<Micros>,
    /// The jobs whose copies are under way, and since when; and when those were last looked over.
    rescuing: BTreeMap<u64, Micros>,
    swept_at: Micros,
    /// When two brokers last said that the group is overloaded.
    pub overloaded_at: Option<Micros>,
    /// Overdue jobs that wait for credit: refused cancels, and then the oldest.
    pub queue: VecDeque<u64>,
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
            answers: VecDeque::new(),
            swept_at: 0,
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
            self.rescuing.clear();
        }
        self.heard_since = self.heard_since.max(asked);
        if self.answers.len() == MOST_RESCUES {
            self.answers.pop_front();
        }
        self.answers.push_back(now);
        is_back
    }

    /// Whether a copy that was `sent` then is lost, and not slow.
    pub fn has_lost(&self, sent: Micros) -> bool {
        let lead = if sent < self.back_at { 1 } else { OVERTAKEN };
        sent + lead <= self.heard_since
    }

    /// Whether job `number`, which has no copy left, may go again now. One that `protects` has room
    /// that no other can fill.
    pub fn rescue(&mut self, now: Micros, number: u64, protects: bool) -> bool {
        while self.answers.pop_front_if(|at| *at + RESCUES_SPAN < now).is_some() {}
        if now >= self.swept_at + COPY {
            self.swept_at = now;
            self.rescuing.retain(|_, since| now < *since + OVERTAKEN);
        }
        let room = self.answers.len().max(FEWEST_RESCUES) + usize::from(protects) * MOST_RESCUES;
        let is_free = self.rescuing.len() < room;
        self.rescuing.extend(is_free.then_some((number, now)));
        is_free
    }

    /// Job `number` has ended, or its copy was refused.
    pub fn release(&mut self, number: u64) {
        self.rescuing.remove(&number);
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
