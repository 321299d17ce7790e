//! Keeps an action from being signed with a citation that its group would refuse as stale (O8).
//!
//! Any header gives a height, so a group that is in use costs nothing. One that has not been heard
//! from lately is read first.

use super::Core;
use super::pace::SECOND;
use crate::Options;
use harbourline_types::{Action, Citation, GroupId, Micros, Request, io::Now, limits::CITATION_MS};

/// How long a height is cited. That leaves a request half of a citation's life to arrive in.
const CITED_FOR: Micros = CITATION_MS * 1_000 / 2;
/// How long a sweep waits for its heights. If a payer is out of reach, its home will say so.
pub const HEIGHTS_WITHIN: Micros = 2 * SECOND;

impl Core {
    /// Takes the caller's word that `group` is at `citation`, which spares a read.
    pub fn assume_citation(&mut self, now: Now, group: GroupId, citation: Citation) {
        if let Some(clock) = self.clocks.get_mut(group.index()) {
            clock.newest = std::cmp::max_by_key(clock.newest, citation, |cited| cited.height);
            clock.cited_since = Some(now.monotonic);
        }
    }

    /// Reads each group whose height will soon be too old to cite. Call it at the start and then twice
    /// a minute, and no order waits for one.
    pub fn refresh_heights(&mut self, now: Now) {
        self.now = now;
        for group in self.genesis.groups() {
            if !self.has_height_within(group, CITED_FOR / 2) {
                self.sync_clock(group);
            }
        }
    }

    /// How long `action` may wait unsigned for a height. An order could only be refused without one,
    /// so it waits for as long as it could be admitted. It holds up no cancel for that long.
    pub(super) fn patience_for_heights(&self, action: &Action, options: &Options) -> Micros {
        if options.sequence.is_some() {
            0
        } else if action.is_protective() || matches!(action, Action::Sweep { .. }) {
            HEIGHTS_WITHIN
        } else {
            self.genesis.timings.admit_within(self.config.valid_for_ms) * 1_000
        }
    }

    fn has_height_within(&self, group: GroupId, age: Micros) -> bool {
        let since = self.clocks.get(group.index()).and_then(|clock| clock.cited_since);
        since.is_some_and(|since| self.now.monotonic.saturating_sub(since) <= age)
    }

    /// Asks for the heights that `request` lacks, and says whether it lacks any.
    pub(super) fn seek_heights(&mut self, request: &Request) -> bool {
        let is_stale = |payer: &GroupId| !self.has_height_within(*payer, CITED_FOR);
        let stale: Vec<_> = request.payers(&self.genesis).filter(is_stale).collect();
        let lacks = !stale.is_empty() && request.needs_heights();
        stale.into_iter().filter(|_| lacks).for_each(|group| self.sync_clock(group));
        lacks
    }
}
