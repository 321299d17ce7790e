//! Cuts a link's bytes into parcels, and keeps each until it is reported whole.

use crate::wire::{Broken, Lack, Layout, MAX_BYTES_AHEAD, MAX_PARCEL, MAX_PARCELS_AHEAD, ensure};
use bytes::{Bytes, BytesMut};
use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

/// How a parcel went as datagrams.
#[derive(Clone, Copy)]
pub struct Sent {
    pub layout: Layout,
    /// The number of its last datagram, and when that left.
    pub last: u64,
    pub at: Instant,
}

pub struct Parcel {
    pub bytes: Bytes,
    pub sent: Option<Sent>,
    /// The pieces that had come when it was last lacking, and how often it has been with just those.
    held: u128,
    pub times_lacked: u8,
}

#[derive(Default)]
pub struct Outbox {
    uncut: BytesMut,
    /// Numbered from `first`.
    parcels: VecDeque<Parcel>,
    first: u64,
    bytes: usize,
    /// The parcels that are to go again, each with a bit for each piece that is not to. Some piece has none.
    again: BTreeMap<u64, u128>,
    /// The last lacks' newest datagram, and whether they had waited for all before it. The same again say nothing new.
    lacked_at: (u64, bool),
    /// The stream has been given all before this that is not reported.
    streamed: u64,
    /// The number that the last mark took.
    pub mark: u64,
    /// The bytes of all the parcels that have been reported.
    pub delivered: u64,
}

impl Outbox {
    pub fn push(&mut self, bytes: &[u8]) {
        self.uncut.extend_from_slice(bytes);
    }

    pub fn backlog(&self) -> usize {
        self.uncut.len() + self.bytes
    }

    fn end(&self) -> u64 {
        self.first + self.parcels.len() as u64
    }

    pub fn get(&mut self, number: u64) -> &mut Parcel {
        &mut self.parcels[(number - self.first) as usize]
    }

    pub fn oldest(&self) -> Option<&Parcel> {
        self.parcels.front()
    }

    /// The last parcel that has gone as datagrams.
    pub fn newest_sent(&self) -> Option<u64> {
        self.parcels.iter().rposition(|it| it.sent.is_some()).map(|at| self.first + at as u64)
    }

    fn may_cut(&self) -> bool {
        !self.uncut.is_empty()
            && self.bytes + MAX_PARCEL <= MAX_BYTES_AHEAD
            && (self.parcels.len() as u64) < MAX_PARCELS_AHEAD
    }

    /// A small parcel would be half parity, so one that the window has no room for leaves bit by bit.
    fn cut(&mut self) {
        let length = self.uncut.len().min(MAX_PARCEL);
        let bytes = self.uncut.split_to(length).freeze();
        self.again.insert(self.end(), 0);
        self.parcels.push_back(Parcel { bytes, sent: None, held: 0, times_lacked: 0 });
        self.bytes += length;
    }

    /// Whether [`Outbox::next`] has something.
    pub fn has_more(&self) -> bool {
        !self.again.is_empty() || self.may_cut()
    }

    /// The parcel to send next as datagrams, and the pieces of it that are not needed.
    pub fn next(&mut self) -> Option<(u64, u128)> {
        if self.again.is_empty() && self.may_cut() {
            self.cut();
        }
        self.again.pop_first()
    }

    pub fn has_for_stream(&self) -> bool {
        self.streamed < self.end() || self.may_cut()
    }

    /// Whether the stream has had every parcel that has been cut.
    pub fn is_all_streamed(&self) -> bool {
        self.streamed == self.end()
    }

    /// The oldest parcel that is not reported, and that the stream has not had.
    pub fn next_for_stream(&mut self) -> Option<u64> {
        self.has_for_stream().then(|| {
            if self.streamed == self.end() {
                self.cut();
            }
            self.streamed += 1;
            self.streamed - 1
        })
    }

    /// Forgets the parcels, which the stream must have had, and gives the bytes after them.
    pub fn finish(&mut self) -> BytesMut {
        let (end, delivered) = (self.end(), self.delivered);
        let empty = Outbox { first: end, streamed: end, delivered, ..Outbox::default() };
        std::mem::replace(self, empty).uncut
    }

    /// A mark takes a parcel's number. The outbox must be empty.
    pub fn pass_mark(&mut self) {
        (self.mark, self.first, self.streamed) = (self.first, self.first + 1, self.first + 1);
    }

    /// Keeps for later those pieces of a parcel that are not in `done`.
    pub fn resume(&mut self, number: u64, done: u128) {
        self.again.insert(number, done);
    }

    /// Drops the parcels before `next`, and says whether there were any.
    pub fn confirm(&mut self, next: u64) -> Result<bool, Broken> {
        ensure(next <= self.end(), "it reports a parcel that was never sent")?;
        let count = next.saturating_sub(self.first);
        let bytes: usize = self.parcels.drain(..count as usize).map(|it| it.bytes.len()).sum();
        (self.bytes, self.delivered) = (self.bytes - bytes, self.delivered + bytes as u64);
        self.first += count;
        self.streamed = self.streamed.max(self.first);
        while self.again.first_entry().filter(|it| *it.key() < next).map(|it| it.remove()).is_some()
        {
        }
        // The room of a large frame is given back.
        if self.backlog() == 0 && self.uncut.try_reclaim(4 * MAX_PARCEL) {
            self.uncut = BytesMut::new();
        }
        Ok(count > 0)
    }

    /// Marks to go again what is lacking, if it left by the time `by` and the datagram `newest.0`. Gives
    /// when the last of that left, and the most times that any of it has been lacking.
    pub fn take_lacks(
        &mut self,
        lacks: &[Lack],
        newest: (u64, bool),
        by: Instant,
    ) -> Option<(Instant, u8)> {
        if newest <= self.lacked_at {
            return None;
        }
        self.lacked_at = newest;
        let (mut from, mut lost) = (self.first, None);
        for Lack { parcels, held } in lacks {
            for number in parcels.start.max(from)..parcels.end.min(self.end()) {
                let Some(Sent { layout, at, .. }) =
                    self.get(number).sent.filter(|it| it.last <= newest.0 && it.at <= by)
                else {
                    continue;
                };
                // With nothing held, or only pieces of an earlier layout, it needs as much as a new one.
                let originals = (1 << layout.originals) - 1;
                let done =
                    if *held == 0 || held & originals == originals { 0 } else { held | !originals };
                if self.again.insert(number, done).is_none() {
                    let parcel = self.get(number);
                    let is_stuck = std::mem::replace(&mut parcel.held, *held) == *held;
                    parcel.times_lacked = if is_stuck { parcel.times_lacked + 1 } else { 1 };
                    let (left, most) = lost.unwrap_or((at, 0));
                    lost = Some((left.max(at), most.max(parcel.times_lacked)));
                }
            }
            from = from.max(parcels.end);
        }
        lost
    }

    /// Marks every parcel to go again, as if it had never gone.
    pub fn start_again(&mut self) {
        self.parcels.iter_mut().for_each(|it| (it.sent, it.times_lacked) = (None, 0));
        self.again = (self.first..self.end()).map(|number| (number, 0)).collect();
    }
}
