//! Stamps a client's requests, so that its stops and its orders need no clock to be ordered (O8).

use super::{Core, overtaking::Overtaking};
use crate::Proven;
use harbourline_types::{
    Action, Citation, GroupId, Height, Micros, Reason, Record, Request, Seen, Stamp, io::Now,
};

#[derive(Default)]
pub struct Session {
    pub id: u32,
    pub sequence: u64,
    /// When one of its orders was last refused as stopped.
    pub stopped_at: Micros,
    pub overtaking: Overtaking,
}

/// Whether a group must know of other requests if they were signed before `action` or after.
pub fn divides_time(action: &Action) -> bool {
    matches!(action, Action::CancelAll { .. } | Action::CancelAllAfter { .. })
        || action.changed_key().is_some()
}

impl Core {
    /// The place among this client's calls of `action`, which is called for now. Orders between
    /// two stops or settings share one, so that they can share a signature.
    pub fn sequence(&mut self, action: &Action) -> u64 {
        self.session.sequence += u64::from(divides_time(action));
        self.session.sequence
    }

    /// A place that is later than that of every call so far.
    pub(crate) fn next_sequence(&mut self) -> u64 {
        self.session.sequence += 1;
        self.session.sequence
    }

    /// The heights that `request` should cite if it is signed now.
    pub fn seen(&self, request: &Request) -> Seen {
        request.payers(&self.genesis).map(|group| (group, self.citation(group))).collect()
    }

    /// The highest of a group's commits that this client has seen.
    pub(crate) fn height(&self, group: GroupId) -> Height {
        self.citation(group).height
    }

    fn citation(&self, group: GroupId) -> Citation {
        self.clocks.get(group.index()).map(|clock| clock.newest).unwrap_or_default()
    }

    /// Whether a sweep that `group` pays for can be signed without reading that group first. A
    /// refusal comes from the sweep's home, so it shows nothing of a stop in another payer.
    pub fn knows_stops(&self, now: Now, group: GroupId) -> bool {
        self.knows_time(now, group) && self.clocks[group.index()].asked >= self.session.stopped_at
    }

    pub(super) fn note_seen(&mut self, proven: &Proven) {
        let header = proven.header();
        if header.countersigned().is_none() && header.height > self.height(header.group) {
            self.clocks[header.group.index()].newest = header.citation(self.genesis.id());
        }
        let is_stopped = |(_, record): &(_, Record)| {
            matches!(record, Record::Refused { id, reason: Reason::Stopped, .. }
                if self.actions.contains_key(id))
        };
        if proven.records().iter().any(is_stopped) {
            self.session.stopped_at = self.now.monotonic;
        }
    }

    /// A time that `group` has yet to pass, to date a renewal of the switch. Unless the group has answered
    /// lately, it is only the best guess.
    pub fn time_at_most(&self, now: Now, group: GroupId) -> harbourline_types::Millis {
        let known = self.clocks.get(group.index()).and_then(|clock| clock.time_at_most(now));
        known.unwrap_or_else(|| self.group_time(now, group))
    }

    /// The stamp for a request that is made now and signed elsewhere.
    pub fn stamp(&mut self, now: Now, group: GroupId) -> Stamp {
        self.session.sequence += 1;
        Stamp {
            time: self.group_time(now, group),
            session: self.session.id,
            sequence: self.session.sequence,
        }
    }
}
