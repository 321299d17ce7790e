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
    /// The newest datagram at the last lacks. Lacks with no newer one say nothing new.
    lacked_at: u64,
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

    /// Whether [`Outbox::next`] has something, with any room.
    pub fn has_more(&self) -> bool {
        let is_near = self.bytes + MAX_PARCEL <= MAX_BYTES_AHEAD
            && (self.parcels.len() as u64) < MAX_PARCELS_AHEAD;
        !self.again.is_empty() || is_near && !self.uncut.is_empty()
    }

    /// The parcel to send next, and the pieces of it that are not needed. A new one fits in `room`.
    pub fn next(&mut self, room: usize) -> Option<(u64, u128)> {
        self.has_more().then(|| {
            self.again.pop_first().unwrap_or_else(|| {
                let length = self.uncut.len().min(MAX_PARCEL).min(room);
                let bytes = self.uncut.split_to(length).freeze();
                self.parcels.push_back(Parcel { bytes, sent: None, times_lacked: 0 });
                self.bytes += length;
                (self.end() - 1, 0)
            })
        })
    }

    /// Keeps for later those pieces of a parcel that are not in `done`.
    pub fn resume(&mut self, number: u64, done: u128) {
        self.again.insert(number, done);
    }

    /// Drops the parcels before `next`, and says whether there were any.
    pub fn confirm(&mut self, next: u64) -> Result<bool, Broken> {
        ensure(next <= self.end(), "it reports a parcel that was never sent")?;
        let count = next.saturating_sub(self.first);
        self.bytes -= self.parcels.drain(..count as usize).map(|it| it.bytes.len()).sum::<usize>();
        self.first += count;
        while self.again.first_entry().filter(|it| *it.key() < next).map(|it| it.remove()).is_some()
        {
        }
        // The room of a large frame is given back.
        if self.backlog() == 0 && self.uncut.try_reclaim(4 * MAX_PARCEL) {
            self.uncut = BytesMut::new();
        }
        Ok(count > 0)
    }

    /// Marks what is lacking to go again, but for what went after the datagram `newest`. Gives the
    /// most times that any of it has been lacking.
    pub fn take_lacks(&mut self, lacks: &[Lack], newest: u64) -> u8 {
        if newest <= self.lacked_at {
            return 0;
        }
        self.lacked_at = newest;
        let (mut from, mut most) = (self.first, 0);
        for Lack { parcels, held } in lacks {
            for number in parcels.start.max(from)..parcels.end.min(self.end()) {
                let Some(Sent { layout, .. }) =
                    self.get(number).sent.filter(|it| it.last <= newest)
                else {
                    continue;
                };
                // With nothing held, or only pieces of an earlier layout, it needs as much as a new one.
                let originals = (1 << layout.originals) - 1;
                let done =
                    if *held == 0 || held & originals == originals { 0 } else { held | !originals };
                if self.again.insert(number, done).is_none() {
                    self.get(number).times_lacked += 1;
                    most = most.max(self.get(number).times_lacked);
                }
            }
            from = from.max(parcels.end);
        }
        most
    }

    /// Marks every parcel to go again, as if it had never gone.
    pub fn start_again(&mut self) {
        self.parcels.iter_mut().for_each(|it| (it.sent, it.times_lacked) = (None, 0));
        self.again = (self.first..self.end()).map(|number| (number, 0)).collect();
    }
}
