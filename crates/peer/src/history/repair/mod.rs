//! Members make up each other's gaps in history (K5), and in the chronicle of its headers (K11).

mod denials;
mod donor;
mod lanes;
mod pace;
mod page;
mod pass;

pub use page::Checked;
pub use pass::HistoryStatus;

use crate::context::Context;
use crate::outbox::links::Priority;
use crate::wire::PeerMessage;
use crate::wire::RepairMessage;
use donor::{Donor, Wanted};
use harbourline_market::Exchange;
use harbourline_replica::Replica;
use harbourline_types::io::{DiskOp, DiskReply, Pack};
use harbourline_types::{Digest, Header, Height, Micros, PeerId, SEATS, Seat, codec};
use pass::Pass;

/// The token of a read for another member is its seat. Those for the two passes' anchors come next,
/// and those for the ledger's questions add the height to this.
const ANCHOR: u64 = SEATS as u64;
const QUESTION: u64 = ANCHOR + 2;

/// What is being repaired.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shelf {
    History,
    Chronicle,
}

impl Shelf {
    fn send(self, cx: &mut Context, to: Seat, message: RepairMessage) {
        let message = match self {
            Shelf::History => PeerMessage::Repair(message),
            Shelf::Chronicle => PeerMessage::Chronicle(message),
        };
        cx.send(PeerId::new(cx.group(), to), Priority::Lazy, &message);
    }

    fn disk(self, cx: &mut Context, op: DiskOp) {
        cx.disk(if self == Shelf::Chronicle { DiskOp::Chronicle(op.into()) } else { op });
    }
}

fn read_header(cx: &mut Context, token: u64, height: Height) {
    let heights = height..height + 1;
    Shelf::Chronicle.disk(cx, DiskOp::ReadHistoryDown { token, heights, bytes: 0 });
}

/// It may have come from a stray file of history, which the scrubber has yet to find.
fn first_header(cx: &Context, packs: &[Pack]) -> Option<Header> {
    let header: Header = codec::decode(harbourline_pack::unpack(packs.first()?)?.last()?).ok()?;
    (header.group == cx.group()).then_some(header)
}

impl RepairMessage {
    fn token(&self) -> u64 {
        use RepairMessage::*;
        let (Want { token, .. } | Commits { token, .. } | Part { token, .. } | Lacks { token, .. }) =
            self;
        *token
    }
}

/// What the chronicle has at a height that was looked up (T4).
pub struct Found {
    pub height: Height,
    pub header: Option<Digest>,
    /// Whether it is damaged there, or being repaired, so that a lacking header may soon be here.
    pub is_mending: bool,
}

pub struct Repair {
    /// The commits that this member takes, and the headers.
    pub pass: Pass,
    headers: Pass,
    /// What it gives, by shelf.
    donors: [Donor; 2],
    pub found: Vec<Found>,
    /// Whether the archive is out of reach, and whether the store has yet to count its files since it was.
    archive_is_absent: bool,
    archive_is_uncounted: bool,
}

impl Repair {
    pub fn new(me: Seat) -> Repair {
        let shelves = [Shelf::History, Shelf::Chronicle];
        let [pass, headers] = shelves.map(|shelf| Pass::new(me, shelf));
        let (donors, found) = (shelves.map(Donor::new), Vec::new());
        let (archive_is_absent, archive_is_uncounted) = (false, false);
        Repair { pass, headers, donors, found, archive_is_absent, archive_is_uncounted }
    }

    fn pass_of(&mut self, shelf: Shelf) -> &mut Pass {
        if shelf == Shelf::History { &mut self.pass } else { &mut self.headers }
    }

    /// Whether no other member can have anything that this one wants and lacks, so that any may be wiped.
    pub fn is_complete(&self) -> bool {
        let may_want_more = self.lacks_archive() || self.pass.is_packing();
        self.is_settled() && self.awaited().next().is_none() && !may_want_more
    }

    fn is_settled(&self) -> bool {
        self.pass.is_settled() && self.headers.is_settled()
    }

    /// The members that may have what no pass could get.
    fn awaited(&self) -> impl Iterator<Item = Seat> {
        let may_have = |seat: &Seat| self.pass.awaits(*seat) || self.headers.awaits(*seat);
        Seat::ALL.into_iter().filter(|_| self.is_settled()).filter(may_have)
    }

    pub fn lacks_archive(&self) -> bool {
        self.archive_is_absent || self.archive_is_uncounted
    }

    /// The bytes that must be free for it to go on fetching, if it waits for that.
    pub fn awaited_space(&self) -> Option<u64> {
        self.pass.awaited_space().or(self.headers.awaited_space())
    }

    pub fn status(&self) -> HistoryStatus {
        let (commits, headers) = (self.pass.status(), self.headers.status());
        HistoryStatus {
            missing_headers: headers.missing_commits,
            repairing: !self.is_settled() || self.pass.is_packing(),
            awaited: self.awaited().map(|seat| seat.0).collect(),
            damaged_files: commits.damaged_files + headers.damaged_files,
            ..commits
        }
    }

    /// The commit at `height` has gone to the disk.
    pub fn appended(&mut self, height: Height) {
        [&mut self.pass, &mut self.headers].into_iter().for_each(|pass| pass.appended(height));
    }

    /// The member in `seat` has come back or has fetched history, so it may have what it has denied.
    pub fn ask_again(&mut self, seat: Seat, has_fetched: bool, now: Micros) {
        for pass in [&mut self.pass, &mut self.headers] {
            pass.ask_again(seat, has_fetched, now);
        }
    }

    /// The member in `seat` is gone. If it has fetched nothing, that is as if it had never come back.
    pub fn cannot_ask(&mut self, seat: Seat) {
        [&mut self.pass, &mut self.headers].into_iter().for_each(|pass| pass.cannot_ask(seat));
    }

    /// Whether it has fetched anything since the peer started.
    pub fn has_fetched(&self) -> bool {
        self.pass.has_fetched() || self.headers.has_fetched()
    }

    /// Its result comes in [`Self::found`].
    pub fn look_up(&self, height: Height, cx: &mut Context) {
        read_header(cx, QUESTION + height, height);
    }

    pub fn take(
        &mut self,
        cx: &mut Context,
        replica: &Replica<Exchange>,
        (shelf, from): (Shelf, PeerId),
        message: RepairMessage,
    ) {
        match message {
            RepairMessage::Want { token, heights, offset, bytes, oldest } => {
                let wanted = Wanted { token, heights, offset, bytes };
                self.donors[shelf as usize].asked(from.seat(), wanted, oldest)
            }
            answer => self.pass_of(shelf).answered(from.seat(), answer, replica, cx),
        }
    }

    pub fn checked(&mut self, (shelf, checked): (Shelf, Checked), cx: &mut Context) {
        self.pass_of(shelf).checked(checked, cx.now.monotonic);
    }

    /// Gives back a reply that is not about repair.
    pub fn handle_disk(&mut self, cx: &mut Context, reply: DiskReply) -> Option<DiskReply> {
        let (shelf, reply) = match reply {
            DiskReply::Chronicle(reply) => (Shelf::Chronicle, *reply),
            reply => (Shelf::History, reply),
        };
        match reply {
            DiskReply::HistoryDown { token: token @ QUESTION.., packs, is_unread, .. } => {
                let header = first_header(cx, &packs).map(|header| header.digest(cx.genesis.id()));
                let is_mending = is_unread || !self.headers.is_settled();
                self.found.push(Found { height: token - QUESTION, header, is_mending });
            }
            DiskReply::HistoryDown { token: token @ ANCHOR.., packs, .. } => {
                let pass = if token == ANCHOR { &mut self.pass } else { &mut self.headers };
                pass.anchored(first_header(cx, &packs), cx.now.monotonic);
            }
            DiskReply::HistoryDown { token, packs, next_end, is_unread } => {
                let to = Seat::wrapping(token as usize);
                self.donors[shelf as usize].read(to, packs, (next_end, is_unread), cx)
            }
            DiskReply::Mended { has_room } => self.pass_of(shelf).mended(has_room, cx),
            DiskReply::Gaps(holdings) => {
                let was_settled = self.headers.is_settled();
                self.pass_of(shelf).surveyed(holdings, cx);
                if !was_settled && self.headers.is_settled() {
                    self.pass.try_again();
                }
            }
            DiskReply::HistoryLost => self.pass_of(shelf).lost(),
            DiskReply::HistoryHasRoom => self.pass.look_again(),
            DiskReply::HistoryTrimmed { first } => self.pass.trimmed(first),
            DiskReply::ArchiveAway(is_away) => self.archive_is_uncounted = is_away,
            DiskReply::Space(space) => {
                self.archive_is_absent = space.archive_is_absent;
                self.pass.measured(&space);
                self.headers.measured(&space);
                return Some(reply);
            }
            other => return Some(other),
        }
        None
    }

    /// The replica's commits so far must have been given to the disk.
    pub fn poll(&mut self, cx: &mut Context, replica: &Replica<Exchange>) {
        self.headers.poll(replica, cx);
        self.pass.poll(replica, cx);
        self.donors.iter_mut().for_each(|donor| donor.poll(replica.certified_height(), cx));
    }

    pub fn next_wake(&self) -> Option<Micros> {
        let passes = [self.pass.next_wake(), self.headers.next_wake()];
        passes.into_iter().chain(self.donors.iter().map(Donor::next_wake)).flatten().min()
    }
}
