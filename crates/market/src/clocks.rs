//! What this group has heard of the other groups' times, which may be minutes from its own (G5).

use crate::checkpoint::{Section, whole};
use harbourline_types::codec::{self, DecodeError};
use harbourline_types::{Bytes, GroupId, Header, Height, Millis, Output, Rule};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How far ahead of this group another's time may be, or behind it, and cost nothing.
pub const MOST_SKEW_MS: Millis = 600_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Clocks {
    /// The first commit under rules that keep these.
    since: Option<Height>,
    heard: BTreeMap<GroupId, Millis>,
}

impl Clocks {
    pub fn begin_commit(&mut self, out: &Output) {
        if out.rules().has(Rule::HeardClocks) {
            self.since.get_or_insert(out.height());
        }
    }

    pub fn hear(&mut self, header: &Header) {
        if self.since.is_some() {
            let heard = self.heard.entry(header.group).or_default();
            *heard = header.time.max(*heard);
        }
    }

    /// `now`, or a later time if that is needed to come after all that `other` has said so far.
    pub fn after(&self, other: GroupId, now: Millis) -> Millis {
        let theirs = self.heard.get(&other).map_or(0, |time| time.saturating_add(1));
        theirs.clamp(now, now.saturating_add(MOST_SKEW_MS))
    }

    pub fn has_reached(&self, other: GroupId, time: Millis) -> bool {
        self.heard.get(&other).is_some_and(|heard| *heard >= time)
    }

    /// Whether `other` has yet to reach a `deadline` that has passed here, for a request that cites
    /// the height `seen`. One from before `since` may have run under rules that have forgotten it.
    pub fn is_behind(
        &self,
        other: GroupId,
        (deadline, seen): (Millis, Height),
        now: Millis,
    ) -> bool {
        self.since.is_some_and(|since| since <= seen)
            && self.heard.get(&other).is_some_and(|time| *time <= deadline)
            && now <= deadline.saturating_add(MOST_SKEW_MS)
    }

    pub fn save(&self) -> impl Iterator<Item = Bytes> + use<> {
        whole(Section::Clocks, self.since.map(|_| self.clone()))
    }

    /// Takes a chunk if it is the one that [`Clocks::save`] gives.
    pub fn load(&mut self, section: Section, bytes: &[u8]) -> Result<(), DecodeError> {
        if let Section::Clocks = section {
            *self = codec::decode(bytes)?;
        }
        Ok(())
    }
}
