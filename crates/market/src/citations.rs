//! Which of this group's commits a request may cite (O8).
//!
//! A citation shows what its signer had heard of, and a recent one that it was signed lately, whatever
//! the signer's clock says. So stops and refusals need be remembered only as far back as one can reach.
//!
//! It has a mark of its header, so nobody can cite a commit that is yet to be made. The ledger has the
//! marks of recent commits, and of any older one whose header it has just been asked for (T4).
//!
//! A citation ages only while the group commits. So one of a quiet group lasts, and no outage or leap
//! of the group's time spoils those that are on their way.

use crate::actions::Verdict;
use harbourline_types::{GroupId, HeaderMark, Height, Millis, Reason, Seen};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

const SECOND: Millis = 1_000;
/// So many other headers must be asked for before a mark is lost again.
const MOST_RECALLED: usize = 4_096;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Commit {
    uptime: Millis,
    height: Height,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Citations {
    /// The last commit's time.
    time: Millis,
    /// The oldest commit that may be cited.
    floor: Commit,
    /// The last commit of each later second.
    recent: VecDeque<Commit>,
    /// Those of every commit from the floor on that this format has made, and the last one's height.
    marks: VecDeque<HeaderMark>,
    marked_through: Height,
    /// Those that members have found in their history, oldest finding first.
    recalled: VecDeque<(Height, HeaderMark)>,
    /// The last revocation whose height no account keeps.
    unkept_revocation: Height,
}

impl Default for Citations {
    fn default() -> Citations {
        Citations::starting_at(0)
    }
}

impl Citations {
    /// For a ledger that remembers no stop, refusal or revocation up to `height`.
    pub fn starting_at(height: Height) -> Citations {
        let floor = Commit { uptime: 0, height };
        let (time, recent, marks, recalled) = Default::default();
        let (marked_through, unkept_revocation) = (height, height);
        Citations { time, floor, recent, marks, marked_through, recalled, unkept_revocation }
    }

    pub fn begin_commit(&mut self, (time, height): (Millis, Height), life: Millis) {
        let gap = time.saturating_sub(std::mem::replace(&mut self.time, time));
        let uptime = self.uptime() + gap.min(SECOND);
        while let Some(old) = self.recent.pop_front_if(|it| uptime - it.uptime > life) {
            self.floor = old;
        }
        self.recent.pop_back_if(|last| last.uptime / SECOND == uptime / SECOND);
        self.recent.push_back(Commit { uptime, height });
    }

    /// The commit that began last has got a header with this `mark`.
    pub fn note_header(&mut self, mark: HeaderMark) {
        self.marks.push_back(mark);
        self.marked_through += 1;
        let kept = self.marked_through.saturating_sub(self.floor.height) + 1;
        self.marks.drain(..self.marks.len().saturating_sub(kept as usize));
    }

    /// Two members have found that the header at `height` has this `mark`.
    pub fn recall(&mut self, height: Height, mark: HeaderMark) {
        self.recalled.retain(|(known, _)| *known != height);
        self.recalled.push_back((height, mark));
        self.recalled.drain(..self.recalled.len().saturating_sub(MOST_RECALLED));
    }

    fn mark_at(&self, height: Height) -> Option<HeaderMark> {
        let age = self.marked_through.checked_sub(height)?;
        let recalled = || self.recalled.iter().rfind(|it| it.0 == height).map(|(_, mark)| mark);
        self.marks.iter().nth_back(age as usize).or_else(recalled).copied()
    }

    /// Refuses a citation of `group` that is known to have been made up before its commit.
    pub fn check_made(&self, seen: &Seen, group: GroupId) -> Verdict {
        let height = seen.get(group).filter(|height| *height <= self.marked_through);
        let height = height.ok_or(Reason::StaleCitation)?;
        let Some(mark) = self.mark_at(height) else { return Ok(()) };
        match seen.mark_of(group) {
            Some(shown) if shown == mark => Ok(()),
            Some(_) => Err(Reason::StaleCitation),
            None => Err(Reason::Unstamped),
        }
    }

    /// The height of `group` that the signer is certain to have seen. Zero unless its mark is known.
    pub fn proven(&self, seen: &Seen, group: GroupId) -> Height {
        let height = seen.of(group);
        let is_shown = self.mark_at(height).is_some_and(|mark| seen.mark_of(group) == Some(mark));
        if is_shown || self.is_unmarked(height) { height } else { 0 }
    }

    /// Whether it is the last commit before an import, and still recent. That is taken on trust.
    fn is_unmarked(&self, height: Height) -> bool {
        height == self.floor.height && height + self.marks.len() as Height == self.marked_through
    }

    /// For how long the group has committed. No gap between two commits counts for over a second.
    pub fn uptime(&self) -> Millis {
        self.recent.back().map_or(0, |last| last.uptime)
    }

    /// Every recent citation covers what happened before this uptime.
    pub fn covers_before(&self) -> Millis {
        self.floor.uptime
    }

    pub fn check_recent(&self, seen: Height) -> Verdict {
        if seen >= self.floor.height { Ok(()) } else { Err(Reason::StaleCitation) }
    }

    /// A revocation at `height` will be remembered only as a stop is.
    pub fn note_unkept_revocation(&mut self, height: Height) {
        self.unkept_revocation = height;
    }

    /// What a grant or a disarming must follow is kept for good, so a cold key has time to sign one. Only
    /// such a revocation, or an import, could hide behind an old citation.
    pub fn check_lasting(&self, seen: Height) -> Verdict {
        if seen >= self.unkept_revocation { Ok(()) } else { self.check_recent(seen) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIFE: Millis = 240_000;

    #[test]
    fn a_citation_ages_only_while_the_group_commits() {
        for gap in [SECOND, 86_400_000] {
            let mut citations = Citations::default();
            (1..=300).for_each(|height| citations.begin_commit((height * gap, height), LIFE));
            assert_eq!((0..).find(|height| citations.check_recent(*height).is_ok()), Some(59));
        }
    }

    #[test]
    fn a_busy_group_keeps_one_commit_for_each_second() {
        let mut citations = Citations::default();
        (1..100_000).for_each(|height| citations.begin_commit((height * 10, height), LIFE));
        assert!(citations.recent.len() <= 242, "{}", citations.recent.len());
    }

    #[test]
    fn nothing_from_before_an_import_can_be_cited() {
        let citations = Citations::starting_at(70);
        for check in [Citations::check_recent, Citations::check_lasting] {
            assert_eq!([69, 70].map(|it| check(&citations, it).is_ok()), [false, true]);
        }
    }
}
