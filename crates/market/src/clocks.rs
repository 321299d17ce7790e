//! What this group has heard of the other groups' times, which may be minutes from its own (G5).

use crate::rows::Row;
use harbourline_types::{GroupId, Header, Millis};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How far ahead of this group another's time may be, or behind it, and cost nothing.
pub const MOST_SKEW_MS: Millis = 600_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Clocks {
    heard: BTreeMap<GroupId, Millis>,
}

impl Clocks {
    pub fn hear(&mut self, header: &Header) {
        let heard = self.heard.entry(header.group).or_default();
        *heard = header.time.max(*heard);
    }

    /// `now`, or a later time if that is needed to come after all that `other` has said so far.
    pub fn after(&self, other: GroupId, now: Millis) -> Millis {
        let theirs = self.heard.get(&other).map_or(0, |time| time.saturating_add(1));
        theirs.clamp(now, now.saturating_add(MOST_SKEW_MS))
    }

    /// Whether `after` cannot come after all that `other` has said.
    pub fn is_far_ahead(&self, other: GroupId, now: Millis) -> bool {
        self.heard.get(&other).is_some_and(|time| *time >= self.after(other, now))
    }

    pub fn rows(&self) -> impl Iterator<Item = Row> {
        self.heard.iter().map(|(&group, &time)| Row::Clock { group, time })
    }

    pub fn import(&mut self, group: GroupId, time: Millis) {
        self.heard.insert(group, time);
    }

    /// Whether `other` has told a time from `deadline` on.
    pub fn has_reached(&self, other: GroupId, deadline: Millis) -> bool {
        self.heard.get(&other).is_some_and(|time| *time >= deadline)
    }

    /// Whether `other` has yet to reach a `deadline` that has passed here.
    pub fn is_behind(&self, other: GroupId, deadline: Millis, now: Millis) -> bool {
        self.heard.get(&other).is_some_and(|time| *time <= deadline)
            && now <= deadline.saturating_add(MOST_SKEW_MS)
    }
}
