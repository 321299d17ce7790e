//! Members make up each other's gaps in history (K5), and prove old headers to each other (T4).

mod ancestry;
mod donor;
mod pace;
mod page;
mod pass;

pub use page::Checked;
pub use pass::HistoryStatus;

use crate::context::Context;
use crate::outbox::links::Priority;
use crate::wire::PeerMessage;
use crate::wire::RepairMessage;
use ancestry::Ancestry;
use donor::{Donor, Line, Wanted};
use harbourline_market::Exchange;
use harbourline_replica::Replica;
use harbourline_types::io::DiskReply;
use harbourline_types::{Micros, PeerId, Seat};
use pace::LARGEST_PAGE;
use pass::Pass;

impl RepairMessage {
    fn token(&self) -> u64 {
        use RepairMessage::*;
        let (Want { token, .. }
        | Commits { token, .. }
        | Part { token, .. }
        | Lacks { token, .. }
        | WantHeaders { token, .. }
        | Headers { token, .. }) = self;
        *token
    }
}

fn send(cx: &mut Context, to: Seat, message: RepairMessage) {
    cx.send(PeerId::new(cx.group(), to), Priority::Lazy, &PeerMessage::Repair(message));
}

pub struct Repair {
    /// What this member takes.
    pub pass: Pass,
    pub ancestry: Ancestry,
    /// What it gives.
    donor: Donor,
}

impl Repair {
    pub fn new(me: Seat) -> Repair {
        Repair { pass: Pass::new(me), ancestry: Ancestry::default(), donor: Donor::default() }
    }

    pub fn handle_message(
        &mut self,
        cx: &mut Context,
        replica: &Replica<Exchange>,
        from: Seat,
        message: RepairMessage,
    ) {
        match message {
            RepairMessage::Want { token, heights, offset, bytes } => {
                self.donor.asked(Line::Commits(from), Wanted { token, heights, offset, bytes })
            }
            RepairMessage::WantHeaders { token, top } => {
                let (heights, bytes) = (1..top.saturating_add(1), LARGEST_PAGE);
                self.donor.asked(Line::Headers(from), Wanted { token, heights, offset: 0, bytes })
            }
            RepairMessage::Headers { token, headers } => {
                self.ancestry.handle_headers(from, token, headers, cx)
            }
            answer => self.pass.answered(from, answer, replica, cx),
        }
    }

    /// Gives back a reply that is not about repair. A read's token is the [`Line`] that it is for.
    pub fn handle_disk(&mut self, cx: &mut Context, reply: DiskReply) -> Option<DiskReply> {
        match reply {
            DiskReply::HistoryDown { token, commits, next_end, is_unread } => {
                match Line::numbered(token as usize) {
                    Line::Commits(me) if me == cx.id.seat() => {
                        self.pass.anchored(commits, cx.now.monotonic)
                    }
                    other => self.donor.read(other, commits, (next_end, is_unread), cx),
                }
            }
            DiskReply::Mended { has_room } => self.pass.mended(has_room, cx),
            DiskReply::Gaps(holdings) => self.pass.surveyed(holdings, cx),
            DiskReply::HistoryLost => self.pass.lost(),
            DiskReply::HistoryTrimmed { first } => self.pass.trimmed(first),
            DiskReply::Space(space) => {
                self.pass.measured(&space);
                return Some(reply);
            }
            other => return Some(other),
        }
        None
    }

    /// The replica's commits so far must have been given to the disk.
    pub fn poll(&mut self, cx: &mut Context, replica: &Replica<Exchange>) {
        self.pass.poll(replica, cx);
        self.ancestry.poll(|height| self.pass.held_from(height), cx);
        self.donor.poll(replica.certified_height(), cx);
    }

    pub fn next_wake(&self) -> Option<Micros> {
        [self.pass.next_wake(), self.ancestry.next_wake(), self.donor.next_wake()]
            .into_iter()
            .flatten()
            .min()
    }
}
