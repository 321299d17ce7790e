//! How far this member is behind its group: in rounds, and in time (K1).

use std::cmp::Ordering;

use harbourline_types::{Micros, SEATS};

use super::dag::{decide_round, second_highest};
use super::timing::PIPELINE_ROUNDS;
use super::{Order, Round};
use crate::context::Context;

/// A member is lagging when two others are more than this many rounds ahead of its DAG.
const LAG_ROUNDS: Round = 4;
/// A member that is further behind than this cannot stand in for another at once. The spare is always a
/// little behind, and counts as caught up until then.
pub const FAR_BEHIND: Micros = 2_000_000;

/// Another member's answers to this one's broadcasts.
#[derive(Default)]
pub struct Echo {
    /// How long the last one took, and when it came.
    took: Micros,
    at: Micros,
    /// Since when each has come within a round trip of the one before.
    since: Micros,
}

impl Echo {
    pub fn hear(&mut self, sent_at: Micros, now: Micros) {
        let since = if now < self.at + self.took { self.since } else { now };
        *self = Echo { took: now.saturating_sub(sent_at), at: now, since };
    }

    /// A slow line brings late answers for a long time, and the end of a pause brings them all at once.
    /// So a round trip is believed for no longer than such answers have been coming.
    fn delay(&self, now: Micros) -> Micros {
        if now < self.at + self.took.min(self.at - self.since) { self.took } else { 0 }
    }
}

impl Order {
    /// Rounds by which two other members, so at least one honest one, are ahead.
    pub fn lag(&self) -> Round {
        let claims: [_; SEATS] = std::array::from_fn(|seat| self.members[seat].claims);
        let (epoch, round) = second_highest(claims);
        match epoch.cmp(&self.position.epoch()) {
            Ordering::Less => 0,
            Ordering::Equal => round.saturating_sub(self.highest_round()),
            Ordering::Greater => round + LAG_ROUNDS,
        }
    }

    pub fn is_lagging(&self) -> bool {
        self.lag() > LAG_ROUNDS
    }

    pub fn note_lag(&mut self, now: Micros) {
        self.lagging_since = self.is_lagging().then(|| self.lagging_since.unwrap_or(now));
    }

    pub(super) fn must_catch_up(&self, cx: &Context) -> bool {
        let is_long = |since| cx.now.monotonic >= since + FAR_BEHIND;
        self.is_lagging() && (!cx.is_spare() || self.lagging_since.is_some_and(is_long))
    }

    /// For how long it has lacked blocks, or its messages take. No single member can raise this.
    pub fn blocks_behind(&self, now: Micros) -> Micros {
        let echo = |seat: usize| self.members[seat].echo.delay(now);
        let lagged = self.lagging_since.map_or(0, |since| now.saturating_sub(since));
        lagged.max(second_highest(std::array::from_fn(echo)))
    }

    /// For how long the others have been further past the next commit than a member that works may be.
    pub fn commits_behind(&self, now: Micros) -> Micros {
        let (dag, next) = (&self.epoch.dag, self.position.frontier.decided + 1);
        let later = dag.since(next + PIPELINE_ROUNDS).next();
        let later = later.filter(|_| decide_round(dag, next, self.position.holders()).is_some());
        later.map_or(0, |block| now.saturating_sub(block.seen_at))
    }
}
