//! Each group's time, learnt from its certified headers (G5).
//!
//! A header shows a time that the group has reached, so a broker can only make it look earlier
//! than it is. An answer to a question of ours also shows a time that the group had not passed
//! when we asked. The wall clock is used only until the first such answer.
//!
//! Between answers the time runs on by our monotonic clock. That stops while the machine is
//! suspended, and a group that mends its time runs at half or double speed, so what was learnt
//! goes stale.

use harbourline_types::{Citation, Micros, Millis, io::Now};

/// How long an answer vouches for the time.
const FRESH_FOR_MS: u64 = 30_000;
/// If our two clocks part by more than this, one of them has jumped or stood still.
const MAX_SLIP_MS: u64 = 250;

#[derive(Clone, Copy, Default)]
pub struct GroupClock {
    /// The group's time less our monotonic clock, in milliseconds.
    offset: Option<i128>,
    /// The most that it can be, by the last answer.
    most_offset: i128,
    /// When the group last answered.
    synced: Option<Now>,
    /// The latest time in any of its headers, and when that came.
    latest: (Millis, Micros),
    /// The highest of those headers.
    pub newest: Citation,
    /// When that height was last known to be the newest.
    pub cited_since: Option<Micros>,
    /// When the question that it last answered was put.
    pub asked: Micros,
}

fn offset(time: Millis, at: Micros) -> i128 {
    i128::from(time) - i128::from(at / 1000)
}

impl GroupClock {
    /// The group had reached `time` by `now`.
    pub fn reached(&mut self, time: Millis, now: Micros) {
        self.offset = self.offset.max(Some(offset(time, now)));
        if time > self.latest.0 {
            self.latest = (time, now);
            // An old commit, such as one that was fetched, is no sign of the present height.
            let age = self.offset.map_or(0, |known| known - offset(time, now)) * 1000;
            let made = (i128::from(now) - age).try_into().ok().filter(|_| self.synced.is_some());
            self.cited_since = self.cited_since.max(made);
        }
    }

    /// When the group was last seen to go on.
    pub fn advanced_at(&self) -> Micros {
        self.latest.1
    }

    /// The group said `time` in answer to a question that was first sent at `asked`.
    pub fn answered(&mut self, time: Millis, asked: Micros, now: Now) {
        self.offset = self.offset.min(Some(offset(time, asked)));
        self.most_offset = offset(time, asked);
        (self.synced, self.asked) = (Some(now), self.asked.max(asked));
        self.cited_since = self.cited_since.max(Some(asked));
    }

    pub fn is_fresh(&self, now: Now) -> bool {
        self.synced.is_some_and(|then| {
            let age = now.monotonic.saturating_sub(then.monotonic) / 1000;
            age <= FRESH_FOR_MS && now.wall.abs_diff(then.wall.saturating_add(age)) <= MAX_SLIP_MS
        })
    }

    /// A time that the group has yet to pass, if it has answered lately. A broker can only make it later.
    pub fn time_at_most(&self, now: Now) -> Option<Millis> {
        let most = (self.most_offset + i128::from(now.monotonic.div_ceil(1000))).try_into().ok()?;
        self.is_fresh(now).then(|| self.time(now).max(most))
    }

    pub fn time(&self, now: Now) -> Millis {
        let learnt = self.offset.map_or(0, |offset| offset + i128::from(now.monotonic / 1000));
        let learnt = learnt.clamp(0, Millis::MAX.into()) as Millis;
        if self.synced.is_some() { learnt } else { learnt.max(now.wall) }
    }
}
