//! Gives another member the history that it lacks (K5), at a pace that leaves room for trading.

use super::pace::{LARGEST_PAGE, WIDEST};
use super::{RepairMessage, Shelf};
use crate::context::Context;
use harbourline_types::io::{DiskOp, Pack};
use harbourline_types::{Height, Micros, SEATS, Seat, codec};
use std::ops::Range;

/// Each member is given at most 20 MB a second, and half of the disk's time.
const BYTES_PER_MICRO: u64 = 20;
const LEAST_GAP: Micros = 2_000;

pub struct Wanted {
    pub token: u64,
    pub heights: Range<Height>,
    pub offset: u32,
    /// The most that an answer has. A commit that is larger goes in parts of it.
    pub bytes: u32,
}

#[derive(Default)]
struct Served {
    waiting: Vec<Wanted>,
    /// The request that the disk is working on, and since when.
    reading: Option<(Wanted, Micros)>,
    free_at: Micros,
}

pub struct Donor {
    shelf: Shelf,
    /// By seat. Each has one read at a time.
    lines: [Served; SEATS],
    /// A request for more than this waits until this member has come as far.
    end: Height,
}

impl Donor {
    pub fn new(shelf: Shelf) -> Donor {
        Donor { shelf, lines: Default::default(), end: 0 }
    }

    pub fn asked(&mut self, by: Seat, wanted: Wanted, oldest: u64) {
        let waiting = &mut self.lines[by.index()].waiting;
        waiting.retain(|earlier| earlier.token >= oldest && earlier.token < wanted.token);
        waiting.truncate(WIDEST);
        waiting.push(Wanted { bytes: wanted.bytes.min(LARGEST_PAGE), ..wanted });
    }

    fn next_of(&self, line: &Served) -> Option<usize> {
        line.waiting.iter().position(|it| line.reading.is_none() && it.heights.end <= self.end)
    }

    pub fn next_wake(&self) -> Option<Micros> {
        self.lines.iter().filter_map(|line| self.next_of(line).and(Some(line.free_at))).min()
    }

    /// A read's token is the number of its line.
    pub fn poll(&mut self, certified: Height, cx: &mut Context) {
        self.end = certified + 1;
        for number in 0..SEATS {
            let next = self.next_of(&self.lines[number]);
            let line = &mut self.lines[number];
            if let Some(next) = next.filter(|_| line.free_at <= cx.now.monotonic) {
                let wanted = line.waiting.remove(next);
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
        packs: Vec<Pack>,
        (next_end, is_unread): (Height, bool),
        cx: &mut Context,
    ) {
        let line = &mut self.lines[to.index()];
        let Some((Wanted { token, offset, bytes, .. }, since)) = line.reading.take() else {
            return;
        };
        let size: u64 = packs.iter().map(Pack::bytes).sum();
        let sending = size.min(bytes.into()) / BYTES_PER_MICRO;
        let now = cx.now.monotonic;
        line.free_at = (since + sending).max(now + (now - since).max(LEAST_GAP));
        let answer = match &packs[..] {
            [] => RepairMessage::Lacks { token, next_end, is_unread },
            [large] if size > bytes.into() => {
                let large = codec::encode_exactly(large);
                let start = large.len().min(offset as usize);
                let bytes = large.slice(start..large.len().min(start + bytes as usize));
                RepairMessage::Part { token, total: large.len() as u32, bytes }
            }
            _ => RepairMessage::Commits { token, packs },
        };
        self.shelf.send(cx, to, answer);
    }
}
