//! Finds the true header at a height that this member lacks, so that it can vouch for it (T4).
//!
//! Each header names the one before. So it follows another member's headers down from one of its own,
//! and needs nobody's word.

use super::{RepairMessage, send};
use crate::context::Context;
use crate::history::WAIT;
use harbourline_types::{Digest, Header, Height, Micros, NetworkId, SEATS, Seat};
use std::collections::{BTreeMap, BTreeSet};

/// Heights that are looked for at once, as many as a ledger asks about.
const MAX_WANTED: usize = 256;
/// Headers of one answer that are looked at. A page of the smallest commits has fewer.
const MAX_PAGE: usize = 4096;
/// After this many new digests, only those of each [`STRIDE`]th height are kept.
const RECENT: usize = 1 << 16;
const STRIDE: Height = 256;
/// A member goes to the back of the line for this many times as long as it took.
const REST: u64 = 4;

struct Asked {
    seat: Seat,
    top: Height,
    since: Micros,
}

#[derive(Default)]
pub struct Ancestry {
    digests: BTreeMap<Height, Digest>,
    recent: usize,
    wanted: BTreeSet<Height>,
    /// The wanted height that was last worked on. They take turns.
    turn: Height,
    asked: Option<Asked>,
    token: u64,
    /// The members that have failed to give the header at this height.
    failed: (Height, [bool; SEATS]),
    /// The member with the earliest is asked first.
    rested_at: [Micros; SEATS],
    /// The searches that have ended. `None` says that the header could not be found out.
    pub found: Vec<(Height, Option<Digest>)>,
}

impl Ancestry {
    pub fn want(&mut self, height: Height) {
        match self.digests.get(&height) {
            Some(digest) => self.found.push((height, Some(*digest))),
            None if self.wanted.len() < MAX_WANTED => _ = self.wanted.insert(height),
            None => {}
        }
    }

    pub fn next_wake(&self) -> Option<Micros> {
        self.asked.as_ref().map(|asked| asked.since + WAIT)
    }

    /// `held_from` gives the first height from some height up that this member's history has.
    pub fn poll(&mut self, held_from: impl Fn(Height) -> Height, cx: &mut Context) {
        if self.next_wake().is_some_and(|at| at <= cx.now.monotonic) {
            self.answered(Vec::new(), cx);
        }
        let next = self.wanted.range(self.turn..).chain(&self.wanted).next();
        let (None, Some(&height)) = (&self.asked, next) else { return };
        let (me, own) = (cx.id.seat(), held_from(height));
        let (seat, top) = match self.digests.range(height..=own).next() {
            Some((&top, _)) if top < own => {
                let has_failed = |seat: Seat| self.failed.0 == top && self.failed.1[seat.index()];
                let others = Seat::ALL.into_iter().filter(|seat| *seat != me && !has_failed(*seat));
                let Some(seat) = others.min_by_key(|seat| self.rested_at[seat.index()]) else {
                    return;
                };
                (seat, top)
            }
            _ => (me, own),
        };
        (self.token, self.turn) = (self.token + 1, height);
        send(cx, seat, RepairMessage::WantHeaders { token: self.token, top });
        self.asked = Some(Asked { seat, top, since: cx.now.monotonic });
    }

    pub fn handle_headers(&mut self, from: Seat, token: u64, headers: Vec<Header>, cx: &Context) {
        if token == self.token && self.asked.as_ref().is_some_and(|asked| asked.seat == from) {
            self.answered(headers, cx);
        }
    }

    fn answered(&mut self, headers: Vec<Header>, cx: &Context) {
        let Some(Asked { seat, top, since }) = self.asked.take() else { return };
        let (me, now, network) = (cx.id.seat(), cx.now.monotonic, cx.genesis.id());
        let expected = match headers.first() {
            Some(own) if seat == me && own.height == top => Some(own.digest(network)),
            _ => self.digests.get(&top).copied(),
        };
        let proved = expected.map_or(Vec::new(), |it| chain((top, it), &headers, network));
        let took = if proved.is_empty() { WAIT } else { now - since };
        self.rested_at[seat.index()] = now + REST * took;
        if !proved.is_empty() {
            return self.learn(proved);
        }
        if self.failed.0 != top {
            self.failed = (top, [false; SEATS]);
        }
        self.failed.1[seat.index()] = true;
        if seat == me || self.failed.1.iter().filter(|failed| **failed).count() == SEATS - 1 {
            self.give_up_below(top);
        }
    }

    fn learn(&mut self, proved: Vec<(Height, Digest)>) {
        if self.recent > RECENT {
            self.digests.retain(|height, _| height.is_multiple_of(STRIDE));
            self.recent = 0;
        }
        self.recent += proved.len();
        for (height, digest) in proved {
            self.digests.insert(height, digest);
            self.found.extend(self.wanted.take(&height).map(|_| (height, Some(digest))));
        }
        (self.turn, self.failed) = (self.turn + 1, Default::default());
    }

    /// Ends the searches that must pass `top`.
    fn give_up_below(&mut self, top: Height) {
        let from = self.digests.range(..top).next_back().map_or(0, |(height, _)| height + 1);
        let ended = self.wanted.extract_if(from.min(self.turn)..=top, |_| true);
        self.found.extend(ended.map(|height| (height, None)));
        self.failed = Default::default();
    }
}

/// The digests that follow from that of the `top` header, as far as `headers` lead down from it.
fn chain(top: (Height, Digest), headers: &[Header], network: &NetworkId) -> Vec<(Height, Digest)> {
    let (mut proved, mut next) = (Vec::new(), top);
    for header in headers.iter().take(MAX_PAGE) {
        if header.digest(network) != next.1 {
            break;
        }
        proved.push(next);
        next = (next.0.saturating_sub(1), header.previous);
    }
    proved.extend(Some(next).filter(|(height, _)| (1..top.0).contains(height)));
    proved
}
