//! How long one group's acknowledgements take, which tells its distance from its queues (F6).

use crate::limits::{DISTANCE_AGES_MS, RESEND_MS, TIMED_FOR_MS, UNREACHABLE_MS};
use harbourline_types::Millis;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RoundTrips {
    last: Millis,
    /// Whether the last one spanned an outage, and so says nothing of the next.
    ended_silence: bool,
    /// The quickest of recent ones, and of all, each with when it came.
    quickest: Option<(Millis, Millis)>,
    least: Option<(Millis, Millis)>,
}

impl RoundTrips {
    /// One that is not `is_whole` was timed from a repeat, or across a stall, and may be less than the distance.
    pub fn note(&mut self, took: Millis, (is_whole, ended_silence): (bool, bool), now: Millis) {
        (self.last, self.ended_silence) = (took, ended_silence);
        if self.quickest.is_none_or(|(least, at)| took <= least || now >= at + TIMED_FOR_MS) {
            self.quickest = Some((took, now));
        }
        if is_whole && self.distance(now).is_none_or(|least| took <= least) {
            self.least = Some((took, now));
        }
    }

    pub fn ended_silence(&self) -> bool {
        self.ended_silence
    }

    pub fn quickest(&self) -> Option<Millis> {
        self.quickest.map(|(took, _)| took)
    }

    /// The round trip with no load.
    pub fn distance(&self, now: Millis) -> Option<Millis> {
        self.least.map(|(took, at)| took + now.saturating_sub(at) / DISTANCE_AGES_MS)
    }

    /// How long the next may take, since it must get through the same queue as the last.
    pub fn allowed(&self) -> Millis {
        if self.ended_silence { 0 } else { (self.last + RESEND_MS).min(2 * UNREACHABLE_MS) }
    }

    /// Whether the last took little more than the distance.
    pub fn was_prompt(&self, now: Millis) -> bool {
        self.distance(now).is_some_and(|least| self.last < least + RESEND_MS)
    }

    /// Whether messages queue for more than one of so many `shares` of what a `deadline` leaves beyond the distance.
    /// A hitch is no queue, so both the last round trip and the present `lag` must be that long.
    pub fn is_queue(&self, lag: Millis, (deadline, shares): (Millis, u64), now: Millis) -> bool {
        let distance = self.distance(now).unwrap_or(0);
        lag.min(self.last) > distance + deadline.saturating_sub(distance) / shares
    }
}
