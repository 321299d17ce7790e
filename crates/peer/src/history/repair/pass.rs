//! Fills the gaps in this member's history, or in its chronicle, from the other members (K5, K11).
//!
//! It works down from the top of each gap, a page at a time. So every commit that it takes is the one
//! that a header of its own points back to, whoever holds the keys of that time.

use super::pace::{Pace, TIMEOUT};
use super::page::{Checked, Page};
use super::{ANCHOR, RepairMessage, Shelf, read_header};
use crate::context::Context;
use harbourline_market::Exchange;
use harbourline_replica::Replica;
use harbourline_types::io::{DiskOp, Effect, Holdings, Space};
use harbourline_types::{Bytes, Digest, Header, Height, Micros, SEATS, Seat};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// How long a member may go on sending the parts of one commit, before the others get a turn.
const TURN: Micros = 20_000_000;
/// A member is left alone for this many times as long as it took, so a slow one is seldom waited for.
const REST: u64 = 4;
/// History that two members lack is given up once the third has missed this many answers.
const MISSES: u32 = 2;
/// How long readiness waits for a member that cannot read what it has. It may be a liar.
const UNREAD_FOR: Micros = 300_000_000;
/// How soon history that was given up, or that there was no room for, is asked for again.
const RETRY: Micros = 20_000_000;
/// The largest commit that is taken in parts.
const MAX_COMMIT: usize = 256 << 20;
/// Gaps that a status lists.
const SHOWN: usize = 16;

/// What a member has of its group's history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryStatus {
    /// From this height up it has all commits but the missing ones.
    pub first_height: Height,
    /// Commits that it lacks, and that its retention has room for.
    pub missing_commits: u64,
    /// The first and last height of each of its newest gaps.
    pub missing: Vec<(Height, Height)>,
    /// Whether it is still looking. If not, no member that answers has what is missing.
    pub repairing: bool,
    /// Commits of which it lacks even the header (K11).
    #[serde(default)]
    pub missing_headers: u64,
    /// Commits fetched, and files found damaged or gone, since the peer started.
    pub repaired_commits: u64,
    pub damaged_files: u64,
}

#[derive(Default)]
enum Step {
    #[default]
    Idle,
    /// The disk is looking for gaps: at the start of a pass, or at its end.
    Surveying {
        is_last: bool,
    },
    /// The disk is reading the header above the gap.
    Anchoring,
    Choosing,
    /// `since` is when the member's turn began, and `at` when it was last asked.
    Asking {
        seat: Seat,
        since: Micros,
        at: Micros,
        deadline: Micros,
    },
    Checking(Seat),
    Mending,
}

/// What this pass has learned of another member.
#[derive(Default)]
struct Source {
    /// It has said that it lacks the heights from here up to where the pass then was.
    lacks_from: Option<Height>,
    /// The height and digest of a header that it sent where there was no anchor.
    sent: Option<(Height, Digest)>,
    /// What it has sent of a large commit at the top of the gap.
    parts: Vec<u8>,
    /// When it first said that it cannot read a commit, since it last gave one.
    unread_since: Option<Micros>,
    misses: u32,
    /// The first request that it has missed since it last answered.
    overdue: Option<u64>,
    free_at: Micros,
}

pub struct Pass {
    me: Seat,
    shelf: Shelf,
    step: Step,
    /// The gaps that this pass has yet to fill. It works at the top of the last.
    holdings: Holdings,
    given_up: Vec<Range<Height>>,
    /// A height and the digest of its header, if known: at the top of the gap, and when the pass began.
    anchor: Option<(Height, Digest)>,
    head: (Height, Digest),
    sources: [Source; SEATS],
    paces: [Pace; SEATS],
    token: u64,
    /// The last height that went to the disk.
    appended: Height,
    /// The height that the next pass waits for.
    executed: Option<Height>,
    /// Whether there may be gaps that no pass has seen.
    is_stale: bool,
    is_settled: bool,
    retry_at: Option<Micros>,
    is_due: bool,
    repaired_commits: u64,
    damaged_files: u64,
    /// The bytes that the disk had above its reserve at the last look, and that have been fetched since
    /// the last survey, which may not show in that yet.
    room: Option<u64>,
    unsurveyed: u64,
    /// A member has given commits that there was no room for. It is not asked again until then.
    put_off_until: Option<Micros>,
}

impl Pass {
    pub fn new(me: Seat, shelf: Shelf) -> Pass {
        Pass {
            me,
            shelf,
            step: Step::Idle,
            holdings: Holdings::default(),
            given_up: Vec::new(),
            anchor: None,
            head: (0, Digest::ZERO),
            sources: Default::default(),
            paces: Default::default(),
            token: 0,
            appended: 0,
            executed: None,
            is_stale: true,
            is_settled: false,
            retry_at: None,
            is_due: false,
            repaired_commits: 0,
            damaged_files: 0,
            room: None,
            unsurveyed: 0,
            put_off_until: None,
        }
    }

    /// Whether this member has all the history that it has room for and can get.
    pub fn is_settled(&self) -> bool {
        self.is_settled && !self.is_stale
    }

    fn first(&self) -> Height {
        self.holdings.first.unwrap_or(self.head.0 + 1)
    }

    fn holes(&self) -> impl Iterator<Item = &Range<Height>> {
        self.given_up.iter().chain(&self.holdings.gaps).chain(&self.holdings.unwanted)
    }

    /// The height from which this member lacks nothing.
    pub fn whole_from(&self) -> Height {
        self.holes().map(|hole| hole.end).fold(self.first(), Height::max)
    }

    /// The first height from `height` up that this member has, or is yet to make.
    pub fn held_from(&self, height: Height) -> Height {
        let height = height.max(self.first());
        self.holes().find(|hole| hole.contains(&height)).map_or(height, |hole| hole.end)
    }

    /// As [`crate::wire::DiskReport::keeps_from`].
    pub fn keeps_from(&self) -> Height {
        let unread_from = self.holdings.unread_from.unwrap_or(Height::MAX);
        if self.is_settled() { self.held_from(1).min(unread_from) } else { 0 }
    }

    pub fn status(&self) -> HistoryStatus {
        let gaps = || self.given_up.iter().chain(self.holdings.gaps.iter().rev());
        let unlisted_to = self.holdings.unwanted.last().map_or(0, |hole| hole.end);
        HistoryStatus {
            first_height: self.first().max(unlisted_to),
            missing_commits: gaps().map(|gap| gap.end - gap.start).sum(),
            missing: gaps().take(SHOWN).map(|gap| (gap.start, gap.end - 1)).collect(),
            repairing: !self.is_settled(),
            missing_headers: 0,
            repaired_commits: self.repaired_commits,
            damaged_files: self.damaged_files,
        }
    }

    pub fn next_wake(&self) -> Option<Micros> {
        match &self.step {
            Step::Asking { deadline, .. } => Some(*deadline),
            Step::Choosing if self.put_off_until.is_some() => self.put_off_until,
            Step::Choosing => self.best_source().map(|seat| self.sources[seat.index()].free_at),
            _ => self.retry_at,
        }
    }

    /// The commit at `height` has gone to the disk.
    pub fn appended(&mut self, height: Height) {
        self.is_stale |= std::mem::replace(&mut self.appended, height) + 1 != height;
    }

    pub fn lost(&mut self) {
        (self.is_stale, self.damaged_files) = (true, self.damaged_files + 1);
    }

    /// More headers have come, which may prove what it has given up.
    pub fn try_again(&mut self) {
        self.is_stale |= self.holdings.gaps.len() + self.given_up.len() > 0;
    }

    pub fn trimmed(&mut self, first: Height) {
        self.holdings.first = Some(first);
    }

    /// It keeps clear of the reserve, so that fetching never makes the member short.
    pub fn measured(&mut self, space: &Space) {
        let kept = space.reserve_bytes.saturating_add(space.reserve_bytes / 4);
        let has_size = space.free_bytes > 0 || kept > 0;
        self.room = has_size.then(|| space.free_bytes.saturating_sub(kept));
    }

    fn has_room(&self) -> bool {
        self.room.is_none_or(|room| self.unsurveyed < room)
    }

    /// A member that comes back may have what the others lack.
    pub fn link_up(&mut self, seat: Seat, now: Micros) {
        self.retry_at = self.retry_at.map(|at| at.min(now + TIMEOUT));
        let source = &mut self.sources[seat.index()];
        source.free_at = source.free_at.min(now + TIMEOUT);
    }

    /// A pass starts only while the member is caught up, since until then it may jump again. The commits
    /// that it had decided by then must be in its history too, once they are executed and certified.
    fn can_start(&mut self, replica: &Replica<Exchange>) -> bool {
        let at_rest = (!replica.is_executing()).then(|| replica.height());
        self.executed = self.executed.or(at_rest).filter(|_| replica.is_caught_up());
        self.executed.take_if(|height| *height <= replica.certified_height()).is_some()
    }

    pub fn poll(&mut self, replica: &Replica<Exchange>, cx: &mut Context) {
        let height = replica.certified_height();
        self.is_stale |= std::mem::replace(&mut self.appended, height) != height;
        self.is_due |= self.retry_at.take_if(|at| *at <= cx.now.monotonic).is_some();
        let starts = (self.is_stale || self.is_due) && self.can_start(replica);
        match self.step {
            Step::Idle if starts => {
                self.is_settled &= !std::mem::take(&mut self.is_stale);
                (self.head, self.retry_at) = ((height, replica.certified_digest()), None);
                self.is_due = false;
                self.survey(false, cx);
            }
            Step::Asking { seat, since, deadline, .. } if deadline <= cx.now.monotonic => {
                let source = &mut self.sources[seat.index()];
                (source.misses, source.overdue) =
                    (source.misses + 1, source.overdue.or(Some(self.token)));
                self.paces[seat.index()].missed();
                self.done_with(seat, since, cx.now.monotonic);
            }
            _ => {}
        }
        while matches!(self.step, Step::Choosing) && self.choose(cx) {}
    }

    fn survey(&mut self, is_last: bool, cx: &mut Context) {
        self.step = Step::Surveying { is_last };
        self.shelf.disk(cx, DiskOp::FindGaps { end: self.head.0 + 1 });
    }

    pub fn surveyed(&mut self, holdings: Holdings, cx: &mut Context) {
        let Step::Surveying { is_last } = self.step else { return };
        (self.holdings, self.given_up) = (holdings, Vec::new());
        let written = std::mem::take(&mut self.unsurveyed);
        self.room = self.room.map(|room| room.saturating_sub(written));
        if is_last || self.holdings.gaps.is_empty() {
            let HistoryStatus { missing_commits, missing, .. } = self.status();
            if missing_commits > 0 && !self.is_settled && self.shelf == Shelf::History {
                tracing::warn!(?missing, "some of the group's history could not be fetched");
            }
            (self.step, self.is_settled) = (Step::Idle, true);
            self.retry_at = (missing_commits > 0).then_some(cx.now.monotonic + RETRY);
        } else {
            self.sources = Default::default();
            self.start_gap(cx);
        }
    }

    fn start_gap(&mut self, cx: &mut Context) {
        let Some(gap) = self.holdings.gaps.last() else { return self.survey(true, cx) };
        if gap.end > self.head.0 {
            (self.anchor, self.step) = (Some(self.head), Step::Choosing);
        } else {
            read_header(cx, ANCHOR + self.shelf as u64, gap.end);
            self.step = Step::Anchoring;
        }
    }

    /// Takes the header above the gap. If that is damaged too, the disk will say so.
    pub fn anchored(&mut self, above: Option<Header>, now: Micros) {
        let is_below_hole = self.given_up.last().map(|hole| hole.start)
            == self.holdings.gaps.last().map(|gap| gap.end);
        if above.is_none() && !is_below_hole {
            return (self.step, self.retry_at) = (Step::Idle, Some(now + TIMEOUT));
        }
        self.anchor = above.map(|header| (header.height.saturating_sub(1), header.previous));
        self.step = Step::Choosing;
    }

    /// Headers may also come from this member's own history.
    fn others(&self) -> impl Iterator<Item = (Seat, &Source)> {
        let is_source = |seat: Seat| seat != self.me || self.shelf == Shelf::Chronicle;
        Seat::ALL.into_iter().zip(&self.sources).filter(move |(seat, _)| is_source(*seat))
    }

    /// Those that may have the top of the gap.
    fn candidates(&self) -> impl Iterator<Item = (Seat, &Source)> {
        let end = self.holdings.gaps.last().map_or(0, |gap| gap.end);
        self.others().filter(move |(_, source)| source.lacks_from.is_none_or(|from| from >= end))
    }

    /// Of equals its own disk comes first, and then the spare, which has least to do.
    fn best_source(&self) -> Option<Seat> {
        let order = |(seat, source): &(Seat, &Source)| {
            (source.free_at, *seat != self.me, std::cmp::Reverse(*seat))
        };
        self.candidates().min_by_key(order).map(|(seat, _)| seat)
    }

    /// Asks a member for the top of the gap, or gives that up. Returns whether it did either.
    fn choose(&mut self, cx: &mut Context) -> bool {
        let has_room = self.has_room();
        if !has_room && self.unsurveyed > 0 {
            // A survey writes out what has been fetched. An archive may then make room.
            self.survey(false, cx);
            return false;
        }
        // It asks even with no room, since only that shows whether anybody has what it lacks.
        self.put_off_until.take_if(|until| has_room || *until <= cx.now.monotonic);
        if self.put_off_until.is_some() {
            return false;
        }
        let misses: Vec<_> = self.candidates().map(|(_, source)| source.misses).collect();
        if matches!(misses[..], [] | [MISSES..=u32::MAX]) {
            self.give_up_top(cx);
            return true;
        }
        let free =
            self.best_source().filter(|at| self.sources[at.index()].free_at <= cx.now.monotonic);
        free.inspect(|seat| self.ask(*seat, cx.now.monotonic, cx)).is_some()
    }

    /// Goes on from the highest commit that some member says it has.
    fn give_up_top(&mut self, cx: &mut Context) {
        let Some(Range { start, end }) = self.holdings.gaps.last().cloned() else { return };
        let claims = self.others().filter_map(|(_, source)| source.lacks_from);
        let from = claims.filter(|from| *from < end).fold(start, Height::max);
        self.given_up.push(from..end);
        self.lower_top(from, cx);
    }

    fn lower_top(&mut self, end: Height, cx: &mut Context) {
        self.holdings.gaps.last_mut().into_iter().for_each(|gap| gap.end = end);
        self.sources.iter_mut().for_each(|source| source.parts = Vec::new());
        match self.holdings.gaps.pop_if(|gap| gap.is_empty()) {
            None if self.anchor.is_some_and(|(top, _)| top + 1 == end) => {
                self.step = Step::Choosing
            }
            _ => self.start_gap(cx),
        }
    }

    fn ask(&mut self, seat: Seat, since: Micros, cx: &mut Context) {
        let heights = self.holdings.gaps.last().cloned().unwrap_or_default();
        self.token += 1;
        let (source, pace) = (&self.sources[seat.index()], self.paces[seat.index()]);
        let (offset, at) = (source.parts.len() as u32, cx.now.monotonic);
        self.shelf.send(
            cx,
            seat,
            RepairMessage::Want { token: self.token, heights, offset, bytes: pace.page },
        );
        let deadline = at + pace.timeout.max(TIMEOUT << source.misses.min(2));
        self.step = Step::Asking { seat, since, at, deadline };
    }

    fn done_with(&mut self, seat: Seat, since: Micros, now: Micros) {
        self.sources[seat.index()].free_at = now + REST * (now - since);
        self.step = Step::Choosing;
    }

    pub fn answered(
        &mut self,
        from: Seat,
        answer: RepairMessage,
        replica: &Replica<Exchange>,
        cx: &mut Context,
    ) {
        let (now, token) = (cx.now.monotonic, answer.token());
        let (since, at) = match self.step {
            Step::Asking { seat, since, at, .. } if (from, token) == (seat, self.token) => {
                (since, at)
            }
            _ => return self.came_late(from, token),
        };
        let Some(gap) = self.holdings.gaps.last().cloned() else { return };
        self.done_with(from, since, now);
        let (source, pace) = (&mut self.sources[from.index()], &mut self.paces[from.index()]);
        let (page, mut parts) = (pace.page, std::mem::take(&mut source.parts));
        (source.misses, source.overdue) = (0, None);
        if !matches!(answer, RepairMessage::Lacks { .. }) {
            pace.answered(now - at);
        }
        let commits = match answer {
            RepairMessage::Commits { commits, .. } => commits,
            RepairMessage::Part { total, bytes, .. }
                if is_next_part(&parts, &bytes, total, page) =>
            {
                parts.extend_from_slice(&bytes);
                if parts.len() < total as usize {
                    source.parts = parts;
                    if now < since + TURN {
                        self.ask(from, since, cx);
                    }
                    return;
                }
                vec![parts.into()]
            }
            RepairMessage::Lacks { is_unread: true, .. }
                if !self.is_settled
                    && now < *source.unread_since.get_or_insert(now) + UNREAD_FOR =>
            {
                return source.free_at = source.free_at.max(now + TIMEOUT);
            }
            // One that lacks what it last said it had is not believed again.
            RepairMessage::Lacks { next_end, .. } if source.lacks_from != Some(gap.end) => {
                return source.lacks_from = Some(next_end.min(gap.end - 1));
            }
            _ => return source.lacks_from = Some(0),
        };
        let page = Page {
            shelf: self.shelf,
            is_own: from == self.me,
            genesis: cx.genesis.clone(),
            group: cx.group(),
            lineage: replica.committee().lineage().to_vec(),
            top: self.anchor.filter(|(height, _)| height + 1 == gap.end).map(|anchor| anchor.1),
            heights: gap,
            commits,
        };
        cx.effects.push(Effect::Job(Box::new(move || Box::new((page.shelf, page.check())))));
        self.step = Step::Checking(from);
    }

    /// A member that is only slow may be the one keeper, so it is not given up while the wait can grow.
    fn came_late(&mut self, from: Seat, token: u64) {
        let source = &mut self.sources[from.index()];
        if source.overdue.take_if(|first| *first <= token).is_some()
            && self.paces[from.index()].wait_longer()
        {
            source.misses = 0;
        }
    }

    pub fn checked(&mut self, checked: Checked, cx: &mut Context) {
        let Step::Checking(seat) = self.step else { return };
        self.step = Step::Choosing;
        match checked {
            Checked::Genuine(..) if !self.has_room() => {
                self.sources[seat.index()].unread_since = None;
                (self.put_off_until, self.is_settled) = (Some(cx.now.monotonic + RETRY), false);
            }
            Checked::Genuine(lowest, commits) => {
                self.sources[seat.index()].unread_since = None;
                self.repaired_commits += commits.len() as u64;
                self.unsurveyed += commits.iter().map(Bytes::len).sum::<usize>() as u64;
                self.anchor = Some((lowest.height - 1, lowest.previous));
                (self.step, self.is_settled) = (Step::Mending, false);
                self.shelf.disk(cx, DiskOp::MendHistory { first: lowest.height, commits });
            }
            Checked::Unanchored(top)
                if self.sources.iter().any(|other| other.sent == Some(top)) =>
            {
                self.anchor = Some(top);
                // The first to send it may keep more than the second.
                let first = self.sources.iter_mut().filter(|other| other.sent == Some(top));
                first.for_each(|source| source.lacks_from = None);
            }
            Checked::Unanchored(top) => {
                let source = &mut self.sources[seat.index()];
                (source.sent, source.lacks_from) = (Some(top), Some(0));
            }
            Checked::Forged => {
                tracing::warn!(%seat, "a member sent history that is not the group's");
                self.sources[seat.index()].lacks_from = Some(0);
            }
        }
    }

    pub fn mended(&mut self, has_room: bool, cx: &mut Context) {
        match self.anchor.filter(|_| has_room) {
            Some((below, _)) => self.lower_top(below + 1, cx),
            None => self.survey(true, cx),
        }
    }
}

/// Parts are full pages, so that a commit cannot be sent a byte at a time.
fn is_next_part(held: &[u8], part: &[u8], total: u32, page: u32) -> bool {
    let left = (total as usize).saturating_sub(held.len());
    total as usize <= MAX_COMMIT && part.len() == left.min(page as usize)
}
