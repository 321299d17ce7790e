//! Gives another member the history that it lacks (K5), at a pace that leaves room for trading.

use super::pace::LARGEST_PAGE;
use super::{RepairMessage, Shelf};
use crate::context::Context;
use harbourline_types::io::DiskOp;
use harbourline_types::{Bytes, Height, Micros, SEATS, Seat};
use std::ops::Range;

/// Each member is given at most 20 MB a second, and half of the disk's time.
const BYTES_PER_MICRO: u64 = 20;
const LEAST_GAP: Micros = 2_000;

pub struct Wanted {
    pub token: u64,
    pub heights: Range<Height>,
    pub offset: u32,
    /// An answer ends after the commit that passes this size. A commit that is larger goes in parts of it.
    pub bytes: u32,
}

#[derive(Default)]
struct Served {
    /// Only a member's latest request is kept.
    waiting: Option<Wanted>,
    /// The request that the disk is working on, and since when.
    reading: Option<(Wanted, Micros)>,
    free_at: Micros,
}

pub struct Donor {
    shelf: Shelf,
    /// By seat. Each has one request at a time.
    lines: [Served; SEATS],
    /// A request for more than this waits until this member has come as far.
    end: Height,
}

impl Donor {
    pub fn new(shelf: Shelf) -> Donor {
        Donor { shelf, lines: Default::default(), end: 0 }
    }

    pub fn asked(&mut self, by: Seat, wanted: Wanted) {
        self.lines[by.index()].waiting =
            Some(Wanted { bytes: wanted.bytes.min(LARGEST_PAGE), ..wanted });
    }

    fn can_start(&self, line: &Served) -> bool {
        line.reading.is_none() && line.waiting.as_ref().is_some_and(|w| w.heights.end <= self.end)
    }

    pub fn next_wake(&self) -> Option<Micros> {
        self.lines.iter().filter(|line| self.can_start(line)).map(|line| line.free_at).min()
    }

    /// A read's token is the number of its line.
    pub fn poll(&mut self, certified: Height, cx: &mut Context) {
        self.end = certified + 1;
        for number in 0..SEATS {
            let is_due = self.can_start(&self.lines[number]);
            let line = &mut self.lines[number];
            if let Some(wanted) =
                line.waiting.take_if(|_| is_due && line.free_at <= cx.now.monotonic)
            {
                let (token, heights) = (number as u64, wanted.heights.clone());
                self.shelf
                    .disk(cx, DiskOp::ReadHistoryDown { token, heights, bytes: wanted.bytes });
                line.reading = Some((wanted, cx.now.monotonic));
            }
        }
    }

    pub fn read(
        &mut self,
        to: Seat,
        mut commits: Vec<Bytes>,
        (next_end, is_unread): (Height, bool),
        cx: &mut Context,
    ) {
        let line = &mut self.lines[to.index()];
        let Some((Wanted { token, offset, bytes, .. }, since)) = line.reading.take() else {
            return;
        };
        let page = bytes as usize;
        let sent =
            commits.iter().map(Bytes::len).sum::<usize>().min(2 * LARGEST_PAGE as usize) as u64;
        line.free_at = cx.now.monotonic
            + (sent / BYTES_PER_MICRO).max(cx.now.monotonic - since).max(LEAST_GAP);
        let answer = match commits.first() {
            None => RepairMessage::Lacks { token, next_end, is_unread },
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
        self.shelf.send(cx, to, answer);
    }
}
