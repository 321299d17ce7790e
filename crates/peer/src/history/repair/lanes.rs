//! Cuts the top of a gap into stripes, which are fetched side by side and then taken in order (K5).

use super::page::Piece;
use harbourline_types::{Height, Micros, Seat};
use std::ops::Range;

/// Members cut their packs at different heights, so each end of a stripe costs its donor a repacking.
const STRIPE_BYTES: u64 = 4 << 20;
const FIRST_STRIPE: u64 = 64;
const LONGEST_STRIPE: u64 = 1 << 16;
const MAX_LANES: usize = 16;
/// Nothing more is asked for below the top while this much waits to be taken, or so many pages to be checked.
/// With less than all lanes hold, each would stop half done, and be finished alone.
const MAX_HELD: u64 = 80 << 20;
const MAX_CHECKING: usize = 3;

#[derive(Clone, Copy)]
pub struct Request {
    pub token: u64,
    pub seat: Seat,
    pub page: u32,
    /// When the member's turn began, and when it was last asked.
    pub since: Micros,
    pub at: Micros,
    /// `None` once its answer is being checked.
    pub deadline: Option<Micros>,
}

#[derive(Default)]
pub struct Lane {
    /// What is left of its stripe.
    pub heights: Range<Height>,
    /// What has come of it, from the top down. Nothing ties the first to this member's history yet.
    pub pieces: Vec<Piece>,
    pub request: Option<Request>,
    /// The member that gave the last piece, if it was quick.
    pub donor: Option<Seat>,
}

/// From the top down. The last reaches to the bottom of the gap.
#[derive(Default)]
pub struct Lanes {
    pub all: Vec<Lane>,
    stripe: u64,
}

impl Lanes {
    pub fn of(heights: Range<Height>) -> Lanes {
        Lanes { all: vec![Lane { heights, ..Lane::default() }], stripe: FIRST_STRIPE }
    }

    /// Each with the number of its lane.
    pub fn requests(&self) -> impl Iterator<Item = (usize, Request)> {
        self.all.iter().enumerate().filter_map(|(number, lane)| Some((number, lane.request?)))
    }

    /// The requests that `seat` has yet to answer.
    pub fn awaited_from(&self, seat: Seat) -> impl Iterator<Item = (usize, Request)> {
        self.requests().filter(move |(_, it)| it.seat == seat && it.deadline.is_some())
    }

    pub fn has_room(&self) -> bool {
        let held: u64 =
            self.all.iter().flat_map(|lane| &lane.pieces).map(|piece| piece.bytes).sum();
        let checking = self.requests().filter(|(_, request)| request.deadline.is_none());
        held < MAX_HELD && checking.count() < MAX_CHECKING
    }

    /// The heights to ask for in a lane. The last is first cut down to a stripe.
    pub fn wanted(&mut self, number: usize) -> Range<Height> {
        let Range { start, end } = self.all[number].heights;
        let cut = end.saturating_sub(self.stripe);
        if number + 1 == self.all.len() && cut > start {
            self.all[number].heights.start = cut;
            self.all.push(Lane { heights: start..cut, ..Lane::default() });
        }
        self.all[number].heights.clone()
    }

    /// The first lane from `from` on that has something to ask for.
    pub fn next_idle(&self, from: usize) -> Option<usize> {
        let mut lanes = self.all.iter().enumerate().take(MAX_LANES).skip(from);
        lanes.find(|(_, lane)| lane.request.is_none() && !lane.heights.is_empty()).map(|it| it.0)
    }

    pub fn add(&mut self, number: usize, piece: Piece) {
        let lane = &mut self.all[number];
        let commits = lane.heights.end - piece.lowest.height;
        self.stripe = (STRIPE_BYTES * commits / piece.bytes).clamp(1, LONGEST_STRIPE);
        lane.heights.end = piece.lowest.height;
        lane.pieces.push(piece);
    }

    /// The piece at the top of the gap, if it has come.
    pub fn top(&self) -> Option<&Piece> {
        self.all.first()?.pieces.first()
    }

    pub fn take_top(&mut self) -> Piece {
        let piece = self.all[0].pieces.remove(0);
        if self.all[0].pieces.is_empty() && self.all[0].heights.is_empty() {
            self.all.remove(0);
        }
        piece
    }

    /// Drops all that the top lane has or awaits. The gap ends at `end`.
    pub fn restart_top(&mut self, end: Height) {
        self.all[0] = Lane { heights: self.all[0].heights.start..end, ..Lane::default() };
    }
}
