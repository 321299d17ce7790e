//! Gives another member the history that it lacks (K5), at a pace that leaves room for trading.

use super::{RepairMessage, send};
use crate::context::Context;
use harbourline_types::io::DiskOp;
use harbourline_types::{Bytes, Height, Micros, SEATS, Seat};
use std::ops::Range;

/// An answer ends after the commit that passes this size. A commit that is larger goes in parts of it.
pub const PAGE_BYTES: u32 = 512 << 10;
/// Each member is given at most 20 MB a second, and half of the disk's time.
const BYTES_PER_MICRO: u64 = 20;
const LEAST_GAP: Micros = 2_000;

struct Wanted {
    token: u64,
    heights: Range<Height>,
    offset: u32,
}

#[derive(Default)]
struct Line {
    /// Only a member's latest request is kept.
    waiting: Option<Wanted>,
    /// The request that the disk is working on, and since when.
    reading: Option<(Wanted, Micros)>,
    free_at: Micros,
}

#[derive(Default)]
pub struct Donor {
    lines: [Line; SEATS],
    /// A request for more than this waits until this member has come as far.
    end: Height,
}

impl Donor {
    pub fn asked(&mut self, from: Seat, token: u64, heights: Range<Height>, offset: u32) {
        self.lines[from.index()].waiting = Some(Wanted { token, heights, offset });
    }

    fn can_start(&self, line: &Line) -> bool {
        line.reading.is_none() && line.waiting.as_ref().is_some_and(|w| w.heights.end <= self.end)
    }

    pub fn next_wake(&self) -> Option<Micros> {
        self.lines.iter().filter(|line| self.can_start(line)).map(|line| line.free_at).min()
    }

    /// A read's token is its asker's seat.
    pub fn poll(&mut self, certified: Height, cx: &mut Context) {
        self.end = certified + 1;
        for seat in 0..SEATS {
            let is_due = self.can_start(&self.lines[seat]);
            let line = &mut self.lines[seat];
            if let Some(wanted) =
                line.waiting.take_if(|_| is_due && line.free_at <= cx.now.monotonic)
            {
                let (token, heights) = (seat as u64, wanted.heights.clone());
                cx.disk(DiskOp::ReadHistoryDown { token, heights, bytes: PAGE_BYTES });
                line.reading = Some((wanted, cx.now.monotonic));
            }
        }
    }

    pub fn read(&mut self, to: Seat, mut commits: Vec<Bytes>, next_end: Height, cx: &mut Context) {
        let line = &mut self.lines[to.index()];
        let Some((Wanted { token, offset, .. }, since)) = line.reading.take() else { return };
        let page = PAGE_BYTES as usize;
        let sent = commits.iter().map(Bytes::len).sum::<usize>().min(2 * page) as u64;
        line.free_at = cx.now.monotonic
            + (sent / BYTES_PER_MICRO).max(cx.now.monotonic - since).max(LEAST_GAP);
        let answer = match commits.first() {
            None => RepairMessage::Lacks { token, next_end },
            Some(large) if large.len() > page => {
                let start = large.len().min(offset as usize);
                let bytes = large.slice(start..large.len().min(start + page));
                RepairMessage::Part { token, total: large.len() as u32, bytes }
            }
            Some(_) => {
                commits.pop_if(|last| last.len() > page);
                RepairMessage::Commits { token, commits }
            }
        };
        send(cx, to, answer);
    }
}
