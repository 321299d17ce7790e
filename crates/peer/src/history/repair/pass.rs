//! Fills the gaps in this member's history, or in its chronicle, from the other members (K5, K11).
//!
//! It takes commits from the top of each gap down. So each is the one that a header of its own points
//! back to, whoever holds the keys of that time. It asks for lower stripes meanwhile, but only what
//! members say of the top can make it give anything up.

use super::lanes::{Lanes, Request};
use super::pace::{Pace, TIMEOUT};
use super::page::{Checked, MAX_PACK, Page};
use super::{ANCHOR, RepairMessage, Shelf, read_header};
use crate::context::Context;
use harbourline_market::Exchange;
use harbourline_replica::Replica;
use harbourline_types::io::{DiskOp, Effect, Holdings, Pack, Space};
use harbourline_types::{Digest, Header, Height, Micros, SEATS, Seat, codec};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// How long a member may go on sending the parts of one commit, before the others get a turn.
const TURN: Micros = 20_000_000;
/// A member that is asked for one page at a time is left alone for this many times as long as its answer
/// queued. So a slow one is seldom waited for, and a thin link is mostly free.
const REST: u64 = 4;
/// A member that did not give a page is asked only for the top of the gap for this long.
const TOP_ONLY_FOR: Micros = 10_000_000;
/// A member goes on with its stripe if a page brought this many bytes for each millisecond.
const QUICK: u64 = 500;
/// History that two members lack is given up once the third has missed this many answers.
const MISSES: u32 = 2;
/// How long readiness waits for a member that cannot read what it has. It may be a liar.
const UNREAD_FOR: Micros = 300_000_000;
/// How soon history that was given up, or that there was no room for, is asked for again.
const RETRY: Micros = 20_000_000;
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
            Step::Fetching | Step::Mending => {
                self.polled_at = cx.now.monotonic;
                self.note_misses(cx.now.monotonic);
                while matches!(self.step, Step::Fetching) && self.work_at_top(cx) {}
                self.ask_below(cx);
            }
            _ => {}
        }
    }

    fn note_misses(&mut self, now: Micros) {
        let is_over = |(_, it): &(usize, Request)| it.deadline.is_some_and(|at| at <= now);
        while let Some((lane, request @ Request { seat, token, .. })) =
            { self.lanes.requests().find(is_over) }
        {
            let is_top = self.is_top(lane);
            let source = &mut self.sources[seat.index()];
            (source.misses, source.overdue) =
                (source.misses + u32::from(is_top), source.overdue.or(Some(token)));
            self.paces[seat.index()].missed();
            self.rest(request, now);
            self.keep_to_top(seat, now);
            for lane in &mut self.lanes.all {
                lane.request.take_if(|it| it.seat == seat && it.deadline.is_some());
            }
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

    /// The lane's donor, or whoever owes fewest answers and has been free longest. Of equals its own disk
    /// comes first, and then the spare, which has least to do.
    fn best_source(
        &self,
        lane: usize,
        now: Micros,
        suits: impl Fn(Seat, &Source) -> bool,
    ) -> Option<Seat> {
        let order = |(seat, source): &(Seat, &Source)| {
            let is_new = self.lanes.all[lane].donor != Some(*seat);
            let awaited = self.lanes.awaited_from(*seat).count();
            (is_new, awaited, source.free_at, *seat != self.me, std::cmp::Reverse(*seat))
        };
        let free = self.candidates().filter(|(seat, it)| it.free_at <= now && suits(*seat, it));
        free.min_by_key(order).map(|(seat, _)| seat)
    }

    /// Takes the top of the gap, asks a member for it, or gives it up. Returns whether it did any of those.
    fn work_at_top(&mut self, cx: &mut Context) -> bool {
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
        if self.lanes.top().is_some() {
            self.take_pieces(cx);
            return true;
        }
        if self.lanes.next_idle(0) != Some(0) {
            return false;
        }
        let misses: Vec<_> = self.candidates().map(|(_, source)| source.misses).collect();
        if matches!(misses[..], [] | [MISSES..=u32::MAX]) {
            self.give_up_top(cx);
            return true;
        }
        let best = self.best_source(0, cx.now.monotonic, |_, _| true);
        best.inspect(|seat| self.ask(0, *seat, cx.now.monotonic, cx)).is_some()
    }

    /// Keeps each member as busy as its pace allows.
    fn ask_below(&mut self, cx: &mut Context) {
        let (now, mut from) = (cx.now.monotonic, 0);
        let is_fetching = matches!(self.step, Step::Fetching | Step::Mending);
        let has_room = is_fetching && self.has_room() && self.lanes.has_room();
        while let Some(lane) = self.lanes.next_idle(from).filter(|_| has_room) {
            let donor = self.lanes.all[lane].donor;
            let suits = |seat: Seat, source: &Source| {
                donor.is_none_or(|donor| donor == seat)
                    && source.top_only_until <= now
                    && self.lanes.awaited_from(seat).count() < self.paces[seat.index()].width
            };
            if let Some(seat) = self.best_source(lane, now, suits) {
                self.ask(lane, seat, now, cx);
            }
            from = lane + 1;
        }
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
                self.step = Step::Fetching
            }
            _ => self.start_gap(cx),
        }
    }

    fn ask(&mut self, lane: usize, seat: Seat, since: Micros, cx: &mut Context) {
        self.token += 1;
        let (token, heights, at) = (self.token, self.lanes.wanted(lane), cx.now.monotonic);
        let (source, pace) = (&self.sources[seat.index()], self.paces[seat.index()]);
        let offset = if self.is_top(lane) { source.parts.len() as u32 } else { 0 };
        let oldest = self.lanes.awaited_from(seat).map(|(_, it)| it.token).fold(token, u64::min);
        let want = RepairMessage::Want { token, heights, offset, bytes: pace.page, oldest };
        self.shelf.send(cx, seat, want);
        let deadline = Some(at + pace.timeout.max(TIMEOUT << source.misses.min(2)));
        self.lanes.all[lane].request =
            Some(Request { token, seat, page: pace.page, since, at, deadline });
        self.lanes.all[lane].donor = None;
    }

    fn rest(&mut self, Request { seat, since, .. }: Request, now: Micros) {
        let pace = &self.paces[seat.index()];
        let queued = if pace.width == 1 { pace.queued(now - since) } else { 0 };
        self.sources[seat.index()].free_at = now + REST * queued;
    }

    fn keep_to_top(&mut self, seat: Seat, now: Micros) {
        self.sources[seat.index()].top_only_until = now + TOP_ONLY_FOR;
        self.lanes.all.iter_mut().for_each(|lane| _ = lane.donor.take_if(|donor| *donor == seat));
    }

    pub fn answered(
        &mut self,
        from: Seat,
        answer: RepairMessage,
        replica: &Replica<Exchange>,
        cx: &mut Context,
    ) {
        let (now, token) = (cx.now.monotonic, answer.token());
        let asked = self.lanes.awaited_from(from).find(|(_, request)| request.token == token);
        let Some((lane, request)) = asked else { return self.came_late(from, token) };
        self.lanes.all[lane].request = None;
        self.rest(request, now);
        let (source, pace) = (&mut self.sources[from.index()], &mut self.paces[from.index()]);
        (source.misses, source.overdue) = (0, None);
        if !matches!(answer, RepairMessage::Lacks { .. }) {
            pace.answered(now - request.at);
        }
        let packs = match answer {
            RepairMessage::Commits { packs, .. } => packs,
            RepairMessage::Part { total, bytes, .. } if self.is_top(lane) => {
                let Some(pack) = self.add_part(request, (&bytes, total), cx) else { return };
                vec![pack]
            }
            RepairMessage::Lacks { next_end, is_unread, .. } if self.is_top(lane) => {
                return self.lacks_top(from, (next_end, is_unread), now);
            }
            // The next page may be large enough.
            RepairMessage::Part { .. } if self.paces[from.index()].page > request.page => return,
            _ => return self.keep_to_top(from, now),
        };
        let is_quick =
            packs.iter().map(Pack::bytes).sum::<u64>() * 1000 >= QUICK * (now - request.at);
        let lane = &mut self.lanes.all[lane];
        (lane.request, lane.donor) =
            (Some(Request { deadline: None, ..request }), is_quick.then_some(from));
        let (shelf, lineage) = (self.shelf, replica.committee().lineage().to_vec());
        let (genesis, group, heights) = (cx.genesis.clone(), cx.group(), lane.heights.clone());
        let page = Page { shelf, from, genesis, group, lineage, heights, packs };
        cx.effects
            .push(Effect::Job(Box::new(move || Box::new((shelf, Checked(token, page.check()))))));
    }

    /// Gives the top commit's pack once it is whole.
    fn add_part(
        &mut self,
        request: Request,
        (part, total): (&[u8], u32),
        cx: &mut Context,
    ) -> Option<Pack> {
        let source = &mut self.sources[request.seat.index()];
        let is_next = is_next_part(&source.parts, part, total, request.page);
        source.parts.extend_from_slice(part);
        if is_next && source.parts.len() < total as usize {
            if cx.now.monotonic < request.since + TURN {
                self.ask(0, request.seat, request.since, cx);
            }
            return None;
        }
        let pack = codec::decode(&std::mem::take(&mut source.parts)).ok().filter(|_| is_next);
        source.lacks_from = if pack.is_some() { source.lacks_from } else { Some(0) };
        pack
    }

    fn lacks_top(&mut self, seat: Seat, (next_end, is_unread): (Height, bool), now: Micros) {
        self.keep_to_top(seat, now);
        let (source, end) = (&mut self.sources[seat.index()], self.lanes.all[0].heights.end);
        source.parts = Vec::new();
        if is_unread
            && !self.is_settled
            && now < *source.unread_since.get_or_insert(now) + UNREAD_FOR
        {
            source.free_at = source.free_at.max(now + TIMEOUT);
        } else {
            // One that lacks what it last said it had is not believed again.
            let is_believed = source.lacks_from != Some(end);
            source.lacks_from = Some(if is_believed { next_end.min(end - 1) } else { 0 });
        }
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

    pub fn checked(&mut self, Checked(token, piece): Checked, now: Micros) {
        let asked = self.lanes.requests().find(|(_, request)| request.token == token);
        let Some((lane, Request { seat, .. })) = asked else { return };
        self.lanes.all[lane].request = None;
        match piece {
            Some(piece) => self.lanes.add(lane, piece),
            None => self.forged(seat, now),
        }
    }

    fn forged(&mut self, seat: Seat, now: Micros) {
        tracing::warn!(%seat, "a member sent history that is not the group's");
        self.sources[seat.index()].lacks_from = Some(0);
        self.keep_to_top(seat, now);
    }

    /// Gives the disk the pieces that the anchor leads to, or else has the top stripe fetched again.
    fn take_pieces(&mut self, cx: &mut Context) {
        let Some(piece) = self.lanes.top() else { return };
        let (seat, top, now) = (piece.from, piece.top, cx.now.monotonic);
        match self.anchor.filter(|(height, _)| *height == top.0) {
            Some(anchor) if anchor != top => self.forged(seat, now),
            None if !piece.is_warranted && seat != self.me => self.seek_second(seat, top, now),
            _ if !self.has_room() => {
                self.sources[seat.index()].unread_since = None;
                (self.put_off_until, self.is_settled) = (Some(now + RETRY), false);
            }
            _ => return self.mend_from(top, cx),
        }
        self.lanes.restart_top(top.0 + 1);
    }

    /// Nothing proves the `top` header, so a second member must send the same.
    fn seek_second(&mut self, seat: Seat, top: (Height, Digest), now: Micros) {
        if let Some(first) = self.sources.iter_mut().find(|other| other.sent == Some(top)) {
            // The first to send it may keep more than the second.
            (self.anchor, first.lacks_from) = (Some(top), None);
        } else {
            let source = &mut self.sources[seat.index()];
            (source.sent, source.lacks_from) = (Some(top), Some(0));
            self.keep_to_top(seat, now);
        }
    }

    fn mend_from(&mut self, mut next: (Height, Digest), cx: &mut Context) {
        let mut packs = Vec::new();
        while self.has_room() && self.lanes.top().is_some_and(|piece| piece.top == next) {
            let piece = self.lanes.take_top();
            self.sources[piece.from.index()].unread_since = None;
            self.repaired_commits += next.0 + 1 - piece.lowest.height;
            self.unsurveyed += piece.bytes;
            next = (piece.lowest.height - 1, piece.lowest.previous);
            packs.extend(piece.packs);
        }
        packs.reverse();
        (self.anchor, self.step, self.is_settled) = (Some(next), Step::Mending, false);
        self.shelf.disk(cx, DiskOp::MendHistory { first: next.0 + 1, packs });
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
    total as usize <= MAX_PACK && part.len() == left.min(page as usize)
}
