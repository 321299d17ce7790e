//! Fetches a checkpoint's chunks from the other members (K3).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use harbourline_types::{Committee, Digest, Micros};

use super::Offer;
use crate::order::Seats;

/// Chunks asked of one member at a time.
pub const CHUNK_WINDOW: usize = 4;
/// A member that takes longer than this over a chunk is not asked again until it offers anew.
const CHUNK_TIMEOUT: Micros = 2_000_000;

/// When only open requests are left, a member with none takes over those that are this old.
const TAKE_OVER: Micros = 50_000;

pub struct Transfer {
    pub offer: Offer,
    pub committee: Arc<Committee>,
    /// Keyed by hash, so that chunks carry over to a newer checkpoint in which they are unchanged.
    held: BTreeMap<Digest, Bytes>,
    unasked: BTreeSet<u32>,
    /// Who was asked for each chunk, and when.
    asked: BTreeMap<u32, (usize, Micros)>,
    sources: Seats,
}

impl Transfer {
    pub fn new(
        offer: Offer,
        committee: Arc<Committee>,
        sources: Seats,
        earlier: Option<Transfer>,
    ) -> Transfer {
        let mut earlier = earlier.map(|transfer| transfer.held).unwrap_or_default();
        let digests = &offer.manifest.chunks;
        let held: BTreeMap<_, _> =
            digests.iter().filter_map(|digest| earlier.remove_entry(digest)).collect();
        let unasked = (0..)
            .zip(digests)
            .filter(|(_, digest)| !held.contains_key(digest))
            .map(|(i, _)| i)
            .collect();
        Transfer { offer, committee, held, unasked, asked: BTreeMap::new(), sources }
    }

    pub fn number(&self) -> u64 {
        self.offer.manifest.number()
    }

    pub fn add_source(&mut self, seat: usize) {
        self.sources = self.sources.with(seat);
    }

    /// Stops asking `seat`, and gives its open requests to the others.
    pub fn drop_source(&mut self, seat: usize) {
        self.sources = self.sources.without(seat);
        self.unasked.extend(
            self.asked.extract_if(.., |_, (asked, _)| *asked == seat).map(|(index, _)| index),
        );
    }

    pub fn has_sources(&self) -> bool {
        self.sources != Seats::NONE
    }

    pub fn receive(&mut self, from: usize, index: u32, chunk: Option<Bytes>) {
        if !self.asked.contains_key(&index) && !self.unasked.contains(&index) {
            return;
        }
        let digest = self.offer.manifest.chunks[index as usize];
        match chunk.filter(|chunk| Digest::of(chunk) == digest) {
            Some(chunk) => {
                self.asked.remove(&index);
                self.unasked.remove(&index);
                self.held.insert(digest, chunk);
                // It may have been given up on too early.
                self.add_source(from);
            }
            None => self.drop_source(from),
        }
    }

    fn open_requests(&self, seat: usize) -> usize {
        self.asked.values().filter(|(asked, _)| *asked == seat).count()
    }

    /// How long a request may stay open.
    fn patience(&self) -> Micros {
        if self.unasked.is_empty() && self.sources.iter().any(|seat| self.open_requests(seat) == 0)
        {
            TAKE_OVER
        } else {
            CHUNK_TIMEOUT
        }
    }

    /// The requests to send now, as member and chunk.
    pub fn requests(&mut self, now: Micros) -> Vec<(usize, u32)> {
        let patience = self.patience();
        let late = self.asked.values().filter(|(_, at)| at + patience <= now);
        late.map(|(seat, _)| *seat)
            .collect::<Seats>()
            .iter()
            .for_each(|seat| self.drop_source(seat));
        let mut requests = Vec::new();
        for seat in self.sources.iter() {
            let room = CHUNK_WINDOW - self.open_requests(seat);
            for index in std::iter::from_fn(|| self.unasked.pop_first()).take(room) {
                self.asked.insert(index, (seat, now));
                requests.push((seat, index));
            }
        }
        requests
    }

    pub fn next_timeout(&self) -> Option<Micros> {
        self.asked.values().map(|(_, at)| at + self.patience()).min()
    }

    /// All the chunks in order, once they are here.
    pub fn chunks(&self) -> Option<Vec<Bytes>> {
        if !self.unasked.is_empty() || !self.asked.is_empty() {
            return None;
        }
        self.offer.manifest.chunks.iter().map(|digest| self.held.get(digest).cloned()).collect()
    }
}
