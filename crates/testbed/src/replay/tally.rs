//! Counts and waits by op, by tag and by second, in a form that hosts can add together.

use std::collections::BTreeMap;

use harbourline_trace::{Timed, WARMUP};
use harbourline_types::{Micros, Reason};
use serde::{Deserialize, Serialize};

/// The timeline follows the actions whose tag starts with this, and those with no tag.
const HEADLINE: &str = "taker";

/// What became of one action.
#[derive(Clone, Copy, Default)]
pub struct Outcome {
    /// When its last certificate was verified, from the start. `None` while it is unanswered.
    pub answered_us: Option<Micros>,
    /// The fills in which it was the taker.
    pub fills: u32,
    pub refusal: Option<Reason>,
    /// Its client refused it before signing.
    pub is_unsent: bool,
    /// Its group no longer knows it, and its owner's history shows that it changed nothing.
    pub is_forgotten: bool,
    /// It cancels an order that was never sent, so it was left out.
    pub is_needless: bool,
}

/// How often each wait occurred. Waits are rounded up, by less than 0.2%.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Waits(BTreeMap<Micros, u64>);

impl Waits {
    pub fn merge(&mut self, other: Waits) {
        add_counts(&mut self.0, other.0);
    }

    pub fn add(&mut self, wait: Micros) {
        let step = 1 << (wait | 1).ilog2().saturating_sub(9);
        *self.0.entry(wait.next_multiple_of(step)).or_default() += 1;
    }

    /// The least wait, in milliseconds, that `percent` of all waits do not exceed.
    pub fn percentile(&self, percent: u64) -> f64 {
        let rank = (self.0.values().sum::<u64>() * percent).div_ceil(100);
        let mut seen = 0;
        let reached = self.0.iter().find(|&(_, count)| {
            seen += count;
            seen >= rank
        });
        reached.map_or(0.0, |(&wait, _)| wait as f64 / 1000.0)
    }
}

fn add_counts<K: Ord>(sum: &mut BTreeMap<K, u64>, more: BTreeMap<K, u64>) {
    more.into_iter().for_each(|(key, count)| *sum.entry(key).or_default() += count);
}

/// The actions of one op, tag or second.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Counts {
    sent: u64,
    filled: u64,
    unanswered: u64,
    forgotten: u64,
    unsent: u64,
    left_out: u64,
    fills: u64,
    refusals: BTreeMap<Reason, u64>,
    waits: Waits,
    /// The same, but an action that was unsent, or refused for overload, waits to the end of the run.
    waits_with_misses: Waits,
}

/// A row of the report.
#[derive(Debug, Serialize)]
pub struct Row {
    pub sent: u64,
    pub filled: u64,
    pub refused: u64,
    pub unanswered: u64,
    pub fills: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    /// Refusals for overload or a rate limit.
    pub overloaded: u64,
    /// Those of the unanswered that are proved to have changed nothing.
    pub forgotten: u64,
    /// Refusals before signing, whatever their reason.
    pub unsent: u64,
    /// Cancels of unsent orders. No other figure includes them.
    pub left_out: u64,
    /// The p99 if each action that was overloaded or unsent counts as unanswered.
    pub p99_with_overload_ms: f64,
    pub refusals: BTreeMap<Reason, u64>,
}

fn is_overload(reason: Reason) -> bool {
    matches!(reason, Reason::Overloaded | Reason::RateLimited)
}

impl Counts {
    fn add(&mut self, at_us: Micros, outcome: &Outcome, end_us: Micros) {
        if outcome.is_needless {
            self.left_out += 1;
            return;
        }
        self.sent += 1;
        self.forgotten += u64::from(outcome.is_forgotten);
        self.unsent += u64::from(outcome.is_unsent);
        self.filled += u64::from(outcome.fills > 0);
        self.fills += u64::from(outcome.fills);
        self.unanswered += u64::from(outcome.answered_us.is_none());
        if let Some(reason) = outcome.refusal {
            *self.refusals.entry(reason).or_default() += 1;
        }
        let wait = |until: Option<Micros>| until.unwrap_or(end_us).saturating_sub(at_us);
        let served = !outcome.is_unsent && !outcome.refusal.is_some_and(is_overload);
        self.waits.add(wait(outcome.answered_us));
        self.waits_with_misses.add(wait(outcome.answered_us.filter(|_| served)));
    }

    fn merge(&mut self, other: Counts) {
        self.sent += other.sent;
        self.filled += other.filled;
        self.unanswered += other.unanswered;
        self.forgotten += other.forgotten;
        self.unsent += other.unsent;
        self.left_out += other.left_out;
        self.fills += other.fills;
        add_counts(&mut self.refusals, other.refusals);
        self.waits.merge(other.waits);
        self.waits_with_misses.merge(other.waits_with_misses);
    }

    pub fn row(&self) -> Row {
        let overloads = self.refusals.iter().filter(|(reason, _)| is_overload(**reason));
        Row {
            sent: self.sent,
            filled: self.filled,
            refused: self.refusals.values().sum(),
            unanswered: self.unanswered,
            fills: self.fills,
            p50_ms: self.waits.percentile(50),
            p99_ms: self.waits.percentile(99),
            max_ms: self.waits.percentile(100),
            overloaded: overloads.map(|(_, count)| count).sum(),
            forgotten: self.forgotten,
            unsent: self.unsent,
            left_out: self.left_out,
            p99_with_overload_ms: self.waits_with_misses.percentile(99),
            refusals: self.refusals.clone(),
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Tally {
    pub total: Counts,
    pub ops: BTreeMap<String, Counts>,
    pub tags: BTreeMap<String, Counts>,
    /// The headline actions, by the second in which they were due.
    pub seconds: BTreeMap<u64, Counts>,
}

impl Tally {
    /// Counts `actions` and their `outcomes` in a run that ended at `end_us`.
    pub fn of(actions: &[&Timed], outcomes: &[Outcome], end_us: Micros) -> Tally {
        let mut total = Counts::default();
        let [mut ops, mut tags] = <[BTreeMap<&str, Counts>; 2]>::default();
        let mut seconds = BTreeMap::new();
        for (line, outcome) in actions.iter().zip(outcomes) {
            let tag = line.tag.as_deref();
            let headline = tag.is_none_or(|tag| tag.starts_with(HEADLINE));
            let rows = [
                Some(&mut total),
                tag.map(|tag| tags.entry(tag).or_default()),
                (tag != Some(WARMUP)).then(|| ops.entry(line.op.name()).or_default()),
                headline.then(|| seconds.entry(line.at_us / 1_000_000).or_default()),
            ];
            rows.into_iter().flatten().for_each(|row| row.add(line.at_us, outcome, end_us));
        }
        let [ops, tags] = [ops, tags]
            .map(|rows| rows.into_iter().map(|(name, row)| (name.into(), row)).collect());
        Tally { total, ops, tags, seconds }
    }

    pub fn merge(&mut self, other: Tally) {
        fn merge_rows<K: Ord>(sum: &mut BTreeMap<K, Counts>, more: BTreeMap<K, Counts>) {
            more.into_iter().for_each(|(key, row)| sum.entry(key).or_default().merge(row));
        }
        self.total.merge(other.total);
        merge_rows(&mut self.ops, other.ops);
        merge_rows(&mut self.tags, other.tags);
        merge_rows(&mut self.seconds, other.seconds);
    }
}

#[cfg(test)]
mod tests {
    use harbourline_trace::Op;

    use super::*;

    fn tally(tag: &str, outcomes: &[Outcome]) -> Tally {
        let line = Timed { at_us: 1000, tag: Some(tag.into()), op: Op::Cancel { id: 1 } };
        Tally::of(&vec![&line; outcomes.len()], outcomes, 1000 + 512_000)
    }

    fn answered(wait: Micros) -> Outcome {
        Outcome { answered_us: Some(1000 + wait), ..Outcome::default() }
    }

    #[test]
    fn percentiles_of_merged_hosts_cover_every_action() {
        let waits: Vec<Outcome> = (1..=99).map(answered).collect();
        let mut sum = tally("a", &waits);
        sum.merge(tally("a", &[Outcome::default()]));
        let row = sum.tags["a"].row();
        assert_eq!((row.sent, row.unanswered), (100, 1));
        assert_eq!((row.p50_ms, row.p99_ms, row.max_ms), (0.05, 0.099, 512.0));
    }

    #[test]
    fn a_refusal_for_overload_is_a_miss() {
        let row =
            tally("a", &[Outcome { refusal: Some(Reason::Overloaded), ..answered(7) }]).total.row();
        assert_eq!((row.refused, row.p99_ms, row.p99_with_overload_ms), (1, 0.007, 512.0));
    }

    #[test]
    fn an_unsent_order_is_a_miss_for_any_reason_and_its_cancel_is_counted_apart() {
        let refusal = Some(Reason::GroupUnreachable);
        let unsent = Outcome { refusal, is_unsent: true, ..answered(7) };
        let cancel = Outcome { is_needless: true, ..Outcome::default() };
        let row = tally("a", &[unsent, cancel]).total.row();
        assert_eq!((row.sent, row.refused, row.unsent, row.left_out), (1, 1, 1, 1));
        assert_eq!((row.unanswered, row.p99_with_overload_ms), (0, 512.0));
    }

    #[test]
    fn warmup_appears_under_its_tag_and_in_the_total_alone() {
        let sum = tally(WARMUP, &[answered(5)]);
        assert_eq!((sum.total.sent, sum.tags[WARMUP].sent, sum.ops.len()), (1, 1, 0));
    }
}
