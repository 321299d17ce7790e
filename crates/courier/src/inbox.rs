//! Joins pieces into parcels, and hands those on in order.

use crate::wire::{Broken, Lack, Layout, MAX_BYTES_AHEAD, MAX_PARCELS_AHEAD, ensure};
use bytes::BytesMut;
use std::collections::BTreeMap;

/// Restoring pieces from parity takes as long however small they are, so each time must be paid for with
/// this many bytes. A link that loses a tenth earns that twice over. It may save up for `SAVED` times.
const RESTORING: usize = 4 << 10;
const SAVED: usize = 32;

enum Parcel {
    Part { layout: Layout, held: u128, pieces: Vec<(u8, Vec<u8>)> },
    Whole(Vec<u8>),
}

impl Parcel {
    /// A part has fewer pieces than originals, so it is about as large as its parcel at most.
    fn bytes(&self) -> usize {
        match self {
            Parcel::Part { layout, pieces, .. } => layout.size() * pieces.len(),
            Parcel::Whole(bytes) => bytes.len(),
        }
    }
}

#[derive(Default)]
pub struct Inbox {
    /// The first parcel that has not been handed on.
    pub next: u64,
    ahead: BTreeMap<u64, Parcel>,
    bytes: usize,
    /// The bytes still to be paid for restoring.
    owed: usize,
}

impl Inbox {
    /// Whether it knows of a parcel that it cannot hand on.
    pub fn is_lacking(&self) -> bool {
        !self.ahead.is_empty()
    }

    /// A mark takes a parcel's number, so that reports show when it has come.
    pub fn pass_mark(&mut self) {
        self.next += 1;
    }

    pub fn take_piece(
        &mut self,
        (number, layout, index): (u64, Layout, u8),
        piece: &[u8],
        out: &mut BytesMut,
    ) -> Result<(), Broken> {
        layout.check(index, piece.len())?;
        if layout.originals == 1 {
            return self.take_whole(number, &piece[..layout.length.into()], out);
        }

        self.owed = self.owed.saturating_sub(piece.len());
        // A parcel is cut anew when datagrams start again, and pieces of two layouts do not mix.
        let (mut held, mut pieces) = match self.remove(number) {
            Some(Parcel::Part { layout: old, held, pieces }) if old == layout => (held, pieces),
            Some(whole @ Parcel::Whole(_)) => return self.keep(number, whole),
            _ if number < self.next => return Ok(()),
            _ => (0, Vec::new()),
        };
        if held >> index & 1 == 0 {
            pieces.push((index, piece.to_vec()));
            held |= 1 << index;
        }
        if pieces.len() == layout.originals.into() && held >> layout.originals != 0 {
            if self.owed < SAVED * RESTORING {
                self.owed += RESTORING;
            } else {
                pieces.retain(|(index, _)| *index < layout.originals);
                held &= (1 << layout.originals) - 1;
            }
        }
        match pieces.len() == layout.originals.into() {
            true => self.take_whole(number, &layout.join(&pieces), out),
            false => self.keep(number, Parcel::Part { layout, held, pieces }),
        }
    }

    pub fn take_whole(
        &mut self,
        number: u64,
        bytes: &[u8],
        out: &mut BytesMut,
    ) -> Result<(), Broken> {
        self.remove(number);
        if number > self.next {
            return self.keep(number, Parcel::Whole(bytes.to_vec()));
        }
        if number == self.next {
            out.extend_from_slice(bytes);
            self.next += 1;
        }
        while let Some(Parcel::Whole(bytes)) = self.ahead.get(&self.next) {
            out.extend_from_slice(bytes);
            self.remove(self.next);
            self.next += 1;
        }
        Ok(())
    }

    fn remove(&mut self, number: u64) -> Option<Parcel> {
        self.ahead.remove(&number).inspect(|parcel| self.bytes -= parcel.bytes())
    }

    fn keep(&mut self, number: u64, parcel: Parcel) -> Result<(), Broken> {
        self.bytes += parcel.bytes();
        self.ahead.insert(number, parcel);
        let is_near = number - self.next < MAX_PARCELS_AHEAD;
        ensure(is_near && self.bytes <= MAX_BYTES_AHEAD, "it is too far ahead")
    }

    /// What is missing before the last parcel that it knows of, and of that one.
    pub fn lacks(&self) -> impl Iterator<Item = Lack> {
        let mut unseen = self.next;
        self.ahead.iter().flat_map(move |(&number, parcel)| {
            let gap = std::mem::replace(&mut unseen, number + 1)..number;
            let part = match parcel {
                Parcel::Part { held, .. } => {
                    Some(Lack { parcels: number..number + 1, held: *held })
                }
                Parcel::Whole(_) => None,
            };
            (!gap.is_empty()).then_some(Lack { parcels: gap, held: 0 }).into_iter().chain(part)
        })
    }
}
