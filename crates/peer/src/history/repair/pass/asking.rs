//! Which member a pass asks for what, and when it gives up.

use super::{Pass, Source, Step};
use crate::context::Context;
use crate::history::repair::{RepairMessage, Shelf, lanes::Request, pace::TIMEOUT};
use harbourline_types::{Height, Micros, Seat};
use std::ops::Range;

/// A member that is asked for one page at a time is left alone for this many times as long as its answer
/// queued. So a slow one is seldom waited for, and a thin link is mostly free.
const REST: u64 = 4;
/// A member that did not give a page is asked only for the top of the gap for this long.
const TOP_ONLY_FOR: Micros = 10_000_000;
/// History that two members lack is left for the next pass once the third has missed this many answers.
const MISSES: u32 = 2;

impl Pass {
    /// Headers may also come from this member's own history.
    pub(super) fn is_source(&self, seat: Seat) -> bool {
        seat != self.me || self.shelf == Shelf::Chronicle
    }

    fn others(&self) -> impl Iterator<Item = (Seat, &Source)> {
        Seat::ALL.into_iter().zip(&self.sources).filter(|(seat, _)| self.is_source(*seat))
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
    pub(super) fn work_at_top(&mut self, cx: &mut Context) -> bool {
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
    pub(super) fn ask_below(&mut self, cx: &mut Context) {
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

    pub(super) fn lower_top(&mut self, end: Height, cx: &mut Context) {
        self.holdings.gaps.last_mut().into_iter().for_each(|gap| gap.end = end);
        self.sources.iter_mut().for_each(|source| source.parts = Vec::new());
        match self.holdings.gaps.pop_if(|gap| gap.is_empty()) {
            None if self.anchor.is_some_and(|(top, _)| top + 1 == end) => {
                self.step = Step::Fetching
            }
            _ => self.start_gap(cx),
        }
    }

    pub(super) fn ask(&mut self, lane: usize, seat: Seat, since: Micros, cx: &mut Context) {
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

    pub(super) fn rest(&mut self, Request { seat, since, .. }: Request, now: Micros) {
        let pace = &self.paces[seat.index()];
        let queued = if pace.width == 1 { pace.queued(now - since) } else { 0 };
        self.sources[seat.index()].free_at = now + REST * queued;
    }

    pub(super) fn keep_to_top(&mut self, seat: Seat, now: Micros) {
        self.sources[seat.index()].top_only_until = now + TOP_ONLY_FOR;
        self.lanes.all.iter_mut().for_each(|lane| _ = lane.donor.take_if(|donor| *donor == seat));
    }

    pub(super) fn note_misses(&mut self, now: Micros) {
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
}
