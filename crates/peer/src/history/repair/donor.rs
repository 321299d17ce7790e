//! Gives another member the history that it lacks (K5), at a pace that leaves room for trading.

use super::pace::{LARGEST_PAGE, WIDEST};
use super::{RepairMessage, Shelf};
use crate::context::Context;
use harbourline_types::io::{DiskOp, Pack};
use harbourline_types::{Bytes, Height, Micros, SEATS, Seat, codec};
use std::ops::Range;

/// Each member is given at most 20 MB a second, and half of the disk's time.
const BYTES_PER_MICRO: u64 = 20;
const LEAST_GAP: Micros = 2_000;
/// How long a commit that goes in parts is kept for the next request.
const KEPT_FOR: Micros = 30_000_000;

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
    large: Option<Large>,
}

/// A commit that is going in parts. To read and pack it again for each could take seconds.
struct Large {
    end: Height,
    encoded: Bytes,
    plain: u32,
    until: Micros,
}

impl Served {
    fn part_of(
        &mut self,
        (encoded, plain): (Bytes, u32),
        wanted: &Wanted,
        now: Micros,
    ) -> RepairMessage {
        let (total, start) = (encoded.len(), encoded.len().min(wanted.offset as usize));
        let bytes = encoded.slice(start..total.min(start + wanted.bytes as usize));
        let large = Large { end: wanted.heights.end, encoded, plain, until: now + KEPT_FOR };
        self.large = (start + bytes.len() < total).then_some(large);
        RepairMessage::Part { token: wanted.token, total: total as u32, plain, bytes }
    }

    fn rest(&mut self, sent: u64, since: Micros, now: Micros) {
        self.free_at = (since + sent / BYTES_PER_MICRO).max(now + (now - since).max(LEAST_GAP));
    }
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
        let now = cx.now.monotonic;
        for number in 0..SEATS {
            let next = self.next_of(&self.lines[number]);
            let line = &mut self.lines[number];
            line.large.take_if(|large| large.until <= now);
            let Some(next) = next.filter(|_| line.free_at <= now) else { continue };
            let wanted = line.waiting.remove(next);
            let is_wanted = |it: &mut Large| it.end == wanted.heights.end && wanted.offset > 0;
            if let Some(large) = line.large.take_if(is_wanted) {
                line.rest(wanted.bytes.into(), now, now);
                let part = line.part_of((large.encoded, large.plain), &wanted, now);
                self.shelf.send(cx, Seat::wrapping(number), part);
            } else {
                let (token, heights) = (number as u64, wanted.heights.clone());
                self.shelf
                    .disk(cx, DiskOp::ReadHistoryDown { token, heights, bytes: wanted.bytes });
                line.reading = Some((wanted, now));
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
        let Some((wanted @ Wanted { token, bytes, .. }, since)) = line.reading.take() else {
            return;
        };
        let size: u64 = packs.iter().map(Pack::bytes).sum();
        let now = cx.now.monotonic;
        line.rest(size.min(bytes.into()), since, now);
        let answer = match &packs[..] {
            [] => RepairMessage::Lacks { token, next_end, is_unread },
            [large] if size > bytes.into() => {
                line.part_of((codec::encode_exactly(large), large.plain_length), &wanted, now)
            }
            _ => RepairMessage::Commits { token, packs },
        };
        self.shelf.send(cx, to, answer);
    }
}
