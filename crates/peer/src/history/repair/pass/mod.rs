//! Fills the gaps in this member's history, or in its chronicle, from the other members (K5, K11).
//!
//! It takes commits from the top of each gap down. So each is the one that a header of its own points
//! back to, whoever holds the keys of that time. It asks for lower stripes meanwhile, but only what
//! members say of the top can make it give anything up. Giving up only lets it go on below. The member is
//! ready once each other one has denied all that is still missing.

mod answers;
mod asking;

use super::denials::Denials;
use super::lanes::Lanes;
use super::pace::{Pace, TIMEOUT};
use super::{ANCHOR, Shelf, read_header};
use crate::context::Context;
use crate::wire::PrunedBelow;
use harbourline_market::Exchange;
use harbourline_replica::Replica;
use harbourline_types::io::{DiskOp, Holdings, Space};
use harbourline_types::{Digest, Header, Height, Micros, SEATS, Seat};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// How soon history that all have denied, or that there was no room for, is asked for again.
const RETRY: Micros = 20_000_000;
/// Fetching leaves a quarter more than the reserve free, and at most this much more.
const MOST_MARGIN: u64 = 256 << 20;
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
    /// Whether it is still fetching. If not, no member gives what is missing.
    pub repairing: bool,
    /// The seats that may have some of that all the same. It is not ready while there are any.
    #[serde(default)]
    pub awaited: Vec<u8>,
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
    Fetching,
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
    top_only_until: Micros,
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
    lanes: Lanes,
    sources: [Source; SEATS],
    paces: [Pace; SEATS],
    /// These outlast a pass, so a member that goes down after its denial is not waited for.
    denials: [Denials; SEATS],
    /// Those that a member gave before it last came back.
    unconfirmed: [Denials; SEATS],
    /// What each other member says is pruned.
    pub pruned_by: [PrunedBelow; SEATS],
    /// The largest pack that each member has offered.
    offered: [u64; SEATS],
    token: u64,
    /// When it last looked for something to ask.
    polled_at: Micros,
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
    /// The bytes that it leaves free.
    kept: u64,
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
            lanes: Lanes::default(),
            sources: Default::default(),
            paces: Default::default(),
            denials: Default::default(),
            unconfirmed: Default::default(),
            pruned_by: Default::default(),
            offered: [0; SEATS],
            token: 0,
            polled_at: 0,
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
            kept: 0,
            put_off_until: None,
        }
    }

    /// Whether this member has all the history that it has room for and can get.
    pub fn is_settled(&self) -> bool {
        self.is_settled && !self.is_stale
    }

    /// As [`Holdings::is_packing`].
    pub fn is_packing(&self) -> bool {
        self.holdings.is_packing
    }

    fn gaps(&self) -> impl Iterator<Item = &Range<Height>> {
        self.given_up.iter().chain(self.holdings.gaps.iter().rev())
    }

    /// Whether the member in `seat` may have something that this one lacks.
    pub fn awaits(&self, seat: Seat) -> bool {
        self.is_source(seat) && self.missed().any(|gap| !self.denials[seat.index()].cover(&gap))
    }

    /// The gaps but for what the whole group has pruned. That is still asked for, but not waited for.
    fn missed(&self) -> impl Iterator<Item = Range<Height>> {
        let rest = |gap: &Range<Height>| gap.start.max(self.holdings.written_off_below)..gap.end;
        self.gaps().map(rest).filter(|gap| !gap.is_empty())
    }

    /// What it has fetched again since it pruned does not count.
    pub fn pruned_below(&self) -> PrunedBelow {
        let group = self.holdings.written_off_below;
        PrunedBelow { own: self.holdings.pruned_below.max(group).min(self.keeps_from()), group }
    }

    /// Writes off what all four members have pruned, or what two others have written off. That three have
    /// pruned is not enough, since this seat's last key or disk may have had the only copy.
    fn write_off(&mut self, cx: &mut Context) {
        let mut told = self.pruned_by;
        told[self.me.index()] = self.pruned_below();
        let by_all = told.iter().map(|it| it.own).fold(Height::MAX, Height::min);
        told.sort_unstable_by_key(|it| it.group);
        let below = by_all.max(told[SEATS - 2].group);
        if below > self.holdings.written_off_below {
            self.holdings.written_off_below = below;
            cx.disk(DiskOp::WriteOff(below));
        }
    }

    fn awaits_any(&self) -> bool {
        Seat::ALL.into_iter().any(|seat| self.awaits(seat))
    }

    pub fn awaited_space(&self) -> Option<u64> {
        (!self.is_settled() && !self.has_room()).then_some(self.kept)
    }

    fn first(&self) -> Height {
        self.holdings.first.unwrap_or(self.head.0 + 1)
    }

    fn holes(&self) -> impl Iterator<Item = &Range<Height>> {
        self.gaps().chain(&self.holdings.unwanted)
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
        let unlisted_to = self.holdings.unwanted.last().map_or(0, |hole| hole.end);
        let is_pruned = self.holdings.is_nearly_full && !self.awaits_any();
        let gaps = || self.missed().filter(move |gap| !(is_pruned && gap.end <= self.first()));
        HistoryStatus {
            first_height: self.first().max(unlisted_to),
            missing_commits: gaps().map(|gap| gap.end - gap.start).sum(),
            missing: gaps().take(SHOWN).map(|gap| (gap.start, gap.end - 1)).collect(),
            repaired_commits: self.repaired_commits,
            damaged_files: self.damaged_files,
            ..HistoryStatus::default()
        }
    }

    pub fn next_wake(&self) -> Option<Micros> {
        let rests = self.sources.iter().flat_map(|it| [it.free_at, it.top_only_until]);
        let rests = rests.chain(self.put_off_until).filter(|until| *until > self.polled_at);
        let deadlines = self.lanes.requests().filter_map(|(_, request)| request.deadline);
        match self.step {
            Step::Fetching | Step::Mending => rests.chain(deadlines).min(),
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

    pub fn look_again(&mut self) {
        self.is_due = true;
    }

    pub fn trimmed(&mut self, first: Height) {
        (self.holdings.first, self.holdings.pruned_below) = (Some(first), first);
    }

    /// It keeps clear of the reserve, so that fetching never makes the member short.
    pub fn measured(&mut self, space: &Space) {
        self.kept = space.reserve_bytes.saturating_add(MOST_MARGIN.min(space.reserve_bytes / 4));
        let has_size = space.free_bytes > 0 || self.kept > 0;
        self.room = has_size.then(|| space.free_bytes.saturating_sub(self.kept));
    }

    fn has_room(&self) -> bool {
        self.room.is_none_or(|room| self.unsurveyed < room)
    }

    pub fn has_fetched(&self) -> bool {
        self.repaired_commits > 0
    }

    pub fn cannot_ask(&mut self, seat: Seat) {
        self.denials[seat.index()].join(std::mem::take(&mut self.unconfirmed[seat.index()]));
    }

    pub fn ask_again(&mut self, seat: Seat, has_fetched: bool, now: Micros) {
        self.unconfirmed[seat.index()].join(std::mem::take(&mut self.denials[seat.index()]));
        if has_fetched {
            self.unconfirmed[seat.index()] = Denials::default();
        }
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
            Step::Idle if self.is_settled => self.write_off(cx),
            Step::Fetching | Step::Mending => {
                self.polled_at = cx.now.monotonic;
                self.note_misses(cx.now.monotonic);
                while matches!(self.step, Step::Fetching) && self.work_at_top(cx) {}
                self.ask_below(cx);
            }
            _ => {}
        }
    }

    /// Whether what the lane asks for ends where the gap does.
    fn is_top(&self, lane: usize) -> bool {
        self.holdings.gaps.last().is_some_and(|gap| gap.end == self.lanes.all[lane].heights.end)
    }

    fn survey(&mut self, is_last: bool, cx: &mut Context) {
        (self.step, self.lanes) = (Step::Surveying { is_last }, Lanes::default());
        self.shelf.disk(cx, DiskOp::FindGaps { end: self.head.0 + 1 });
    }

    pub fn surveyed(&mut self, holdings: Holdings, cx: &mut Context) {
        let Step::Surveying { is_last } = self.step else { return };
        (self.holdings, self.given_up) = (holdings, Vec::new());
        let all = self.denials.iter_mut().chain(&mut self.unconfirmed);
        all.for_each(|denials| denials.keep(&self.holdings.gaps));
        let written = std::mem::take(&mut self.unsurveyed);
        self.room = self.room.map(|room| room.saturating_sub(written));
        if is_last || self.holdings.gaps.is_empty() {
            self.write_off(cx);
            let HistoryStatus { missing_commits, missing, .. } = self.status();
            if missing_commits > 0 && !self.is_settled && self.shelf == Shelf::History {
                tracing::warn!(?missing, "some of the group's history could not be fetched");
            }
            (self.step, self.is_settled) = (Step::Idle, true);
            let rest = if self.awaits_any() || self.is_packing() { TIMEOUT } else { RETRY };
            let may_want = !self.holdings.gaps.is_empty() || self.is_packing();
            self.retry_at = may_want.then_some(cx.now.monotonic + rest);
        } else {
            self.sources = Default::default();
            self.start_gap(cx);
        }
    }

    fn start_gap(&mut self, cx: &mut Context) {
        let Some(gap) = self.holdings.gaps.last() else { return self.survey(true, cx) };
        self.lanes = Lanes::of(gap.clone());
        if gap.end > self.head.0 {
            (self.anchor, self.step) = (Some(self.head), Step::Fetching);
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
        self.step = Step::Fetching;
    }
}
