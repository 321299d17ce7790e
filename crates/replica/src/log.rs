//! An index of the log on disk: which segments may go, and where a lagging member's needs begin.

use std::collections::VecDeque;

use bytes::Bytes;
use harbourline_types::Height;
use harbourline_types::io::DiskOp;

use crate::block::EpochRound;
use crate::order::{BlockRef, Position};

/// What an entry holds.
#[derive(Clone, Copy, Debug)]
pub enum Logged {
    Block(u32, BlockRef),
    Certificate(Height),
    Signed(EpochRound),
    Vote,
}

/// An entry's segment, and its number there.
pub type Place = (u64, u32);

#[derive(Debug)]
pub struct Log {
    /// Each entry, with the bytes of those before it.
    index: VecDeque<(Logged, Place, u64)>,
    bytes: u64,
    next: Place,
    segment_bytes: u64,
    segment_limit: u64,
    /// The log holds everything that a member at this position lacks.
    base: Position,
}

impl Log {
    /// A log that goes on in the new segment `segment`.
    pub fn new(segment: u64, segment_limit: u64, base: Position) -> Log {
        Log {
            index: VecDeque::new(),
            bytes: 0,
            next: (segment, 0),
            segment_bytes: 0,
            segment_limit,
            base,
        }
    }

    pub fn base(&self) -> &Position {
        &self.base
    }

    /// Indexes an entry that is on disk already. A small one may be noted after later ones.
    pub fn note(&mut self, logged: Logged, place: Place, bytes: usize) {
        let later = self.index.iter().rev().take_while(|(_, other, _)| *other > place).count();
        let at = self.index.len() - later;
        let before = self.index.get(at).map_or(self.bytes, |(.., before)| *before);
        self.index.insert(at, (logged, place, before));
        self.bytes += bytes as u64;
    }

    pub fn append(&mut self, logged: Logged, bytes: Bytes) -> impl Iterator<Item = DiskOp> + use<> {
        let full = self.segment_bytes >= self.segment_limit;
        if full {
            self.next = (self.next.0 + 1, 0);
            self.segment_bytes = 0;
        }
        self.note(logged, self.next, bytes.len());
        self.next.1 += 1;
        self.segment_bytes += bytes.len() as u64;
        full.then_some(DiskOp::StartSegment(self.next.0)).into_iter().chain([DiskOp::Append(bytes)])
    }

    /// The first entry that is `wanted`, and the bytes from there to the end.
    pub fn first(&self, wanted: impl Fn(&Logged) -> bool) -> Option<(Place, u64)> {
        let (_, place, before) = self.index.iter().find(|(logged, ..)| wanted(logged))?;
        Some((*place, self.bytes - before))
    }

    /// The first segment that a member at `base` has any use for, and the bytes that it needs.
    pub fn after(&self, base: &Position) -> (u64, u64) {
        let needed = |logged: &Logged| match logged {
            Logged::Block(epoch, id) => {
                *epoch > base.epoch() || (*epoch == base.epoch() && !base.frontier.is_obsolete(id))
            }
            Logged::Certificate(height) => *height > base.height,
            Logged::Signed(at) => *at > base.at(),
            // It is logged after its checkpoint is saved, and so lies in a segment that is replayed.
            Logged::Vote => false,
        };
        let ((segment, _), bytes) = self.first(needed).unwrap_or((self.next, 0));
        (segment, bytes)
    }

    /// Drops the segments that a member at `base` has no use for (K3).
    pub fn prune(&mut self, base: Position) -> DiskOp {
        let (keep, _) = self.after(&base);
        self.index.retain(|(_, (segment, _), _)| *segment >= keep);
        self.base = base;
        DiskOp::Prune(keep)
    }
}
