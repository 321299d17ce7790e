//! An index of the log on disk: which segments may go, and where a lagging member's needs begin.

use std::collections::VecDeque;

use bytes::Bytes;
use harbourline_types::Height;
use harbourline_types::io::DiskOp;

use crate::order::BlockRef;
use crate::position::Position;

/// What an entry holds.
#[derive(Clone, Copy, Debug)]
pub enum Logged {
    Block(u32, BlockRef),
    Certificate(Height),
}

/// An entry's segment, and its number there.
pub type Place = (u64, u32);

#[derive(Debug)]
pub struct Log {
    index: VecDeque<(Logged, Place)>,
    next: Place,
    segment_bytes: u64,
    segment_limit: u64,
    /// The log holds everything that a member at this position lacks.
    base: Position,
}

impl Log {
    /// A log that goes on in the new segment `segment`.
    pub fn new(segment: u64, segment_limit: u64, base: Position) -> Log {
        Log { index: VecDeque::new(), next: (segment, 0), segment_bytes: 0, segment_limit, base }
    }

    pub fn base(&self) -> &Position {
        &self.base
    }

    /// Indexes an entry that is on disk already.
    pub fn note(&mut self, logged: Logged, place: Place) {
        self.index.push_back((logged, place));
    }

    pub fn append(&mut self, logged: Logged, bytes: Bytes) -> impl Iterator<Item = DiskOp> + use<> {
        let full = self.segment_bytes >= self.segment_limit;
        if full {
            self.next = (self.next.0 + 1, 0);
            self.segment_bytes = 0;
        }
        self.note(logged, self.next);
        self.next.1 += 1;
        self.segment_bytes += bytes.len() as u64;
        full.then_some(DiskOp::StartSegment(self.next.0)).into_iter().chain([DiskOp::Append(bytes)])
    }

    pub fn first(&self, wanted: impl Fn(&Logged) -> bool) -> Option<Place> {
        self.index.iter().find(|(logged, _)| wanted(logged)).map(|(_, place)| *place)
    }

    /// The first segment that a member at `base` has any use for.
    pub fn first_segment_after(&self, base: &Position) -> u64 {
        let needed = |logged: &Logged| match logged {
            Logged::Block(epoch, id) => {
                *epoch > base.epoch() || (*epoch == base.epoch() && !base.frontier.is_obsolete(id))
            }
            Logged::Certificate(height) => *height > base.height,
        };
        self.first(needed).unwrap_or(self.next).0
    }

    /// Drops the segments that a member at `base` has no use for (K3).
    pub fn prune(&mut self, base: Position) -> DiskOp {
        let keep = self.first_segment_after(&base);
        self.index.retain(|(_, (segment, _))| *segment >= keep);
        self.base = base;
        DiskOp::Prune(keep)
    }
}
