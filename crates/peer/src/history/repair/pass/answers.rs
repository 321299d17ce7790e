//! Takes what members send to a pass, and gives the disk what is proved.

use super::{Pass, RETRY, Step};
use crate::context::Context;
use crate::history::repair::page::{Checked, Page};
use crate::history::repair::{RepairMessage, lanes::Request, pace::TIMEOUT};
use harbourline_market::Exchange;
use harbourline_replica::Replica;
use harbourline_types::io::{DiskOp, Effect, Pack};
use harbourline_types::{Digest, Height, Micros, SEATS, Seat, codec};

/// How long a member may go on sending the parts of one commit, before the others get a turn.
const TURN: Micros = 20_000_000;
/// A member goes on with its stripe if a page brought this many bytes for each millisecond.
const QUICK: u64 = 500;
/// How long a pass waits for a member that cannot read what it has, before it goes on below.
const UNREAD_FOR: Micros = 300_000_000;

impl Pass {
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
        let (denials, end) = (&mut self.denials[from.index()], self.lanes.all[lane].heights.end);
        match answer {
            RepairMessage::Lacks { next_end, is_unread: false, .. } => {
                denials.add(next_end.min(end - 1)..end)
            }
            _ => {
                denials.retract(end - 1);
                self.unconfirmed[from.index()] = Default::default();
            }
        }
        if !self.admits(from, largest_in(&answer), cx) {
            self.sources[from.index()].lacks_from =
                self.is_top(lane).then_some(0).or(self.sources[from.index()].lacks_from);
            return self.keep_to_top(from, now);
        }
        let packs = match answer {
            RepairMessage::Commits { packs, .. } => packs,
            RepairMessage::Part { total, plain, bytes, .. } if self.is_top(lane) => {
                let Some(pack) = self.add_part(request, (&bytes, total, plain), cx) else { return };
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

    /// Whether a pack of `bytes` may be held. Format 5 put no bound on a commit, and a liar must not choose
    /// one. So the limit gives way only to what two members have offered.
    fn admits(&mut self, from: Seat, bytes: u64, cx: &Context) -> bool {
        self.offered[from.index()] = self.offered[from.index()].max(bytes);
        let mut offered = self.offered;
        offered.sort_unstable();
        bytes <= (cx.tuning.disk.fetched_commit_mib << 20).max(2 * offered[SEATS - 2])
    }

    /// Gives the top commit's pack once it is whole.
    fn add_part(
        &mut self,
        request: Request,
        (part, total, plain): (&[u8], u32, u32),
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
        let pack = codec::decode(&std::mem::take(&mut source.parts))
            .ok()
            .filter(|it: &Pack| is_next && it.plain_length == plain);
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
    pub(super) fn take_pieces(&mut self, cx: &mut Context) {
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

/// The size of its largest pack, packed or not.
fn largest_in(answer: &RepairMessage) -> u64 {
    u64::from(match answer {
        RepairMessage::Commits { packs, .. } => {
            packs.iter().map(|it| it.plain_length).max().unwrap_or(0)
        }
        RepairMessage::Part { total, plain, .. } => *total.max(plain),
        _ => 0,
    })
}

/// Parts are full pages, so that a commit cannot be sent a byte at a time.
fn is_next_part(held: &[u8], part: &[u8], total: u32, page: u32) -> bool {
    let left = (total as usize).saturating_sub(held.len());
    part.len() == left.min(page as usize)
}
