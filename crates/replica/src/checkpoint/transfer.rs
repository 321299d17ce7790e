//! Fetches a checkpoint's chunks from the other members (K3).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use harbourline_types::{Committee, Digest, Micros, SEATS};

use super::Offer;
use crate::order::Seats;

/// Chunks asked of one member at a time.
pub const CHUNK_WINDOW: usize = 4;
/// A member that is silent this long, or a few times as long as its last chunk took, is not asked
/// again until it sends one or offers anew.
const CHUNK_TIMEOUT: Micros = 2_000_000;
const LONGEST_TIMEOUT: Micros = 16_000_000;

/// When only open requests are left, a member with none takes over those that are this old, or as
/// old as it would have answered twice over.
const TAKE_OVER: Micros = 50_000;

/// What one member has been asked. Its answers come in that order.
#[derive(Default)]
struct Source {
    /// Each chunk with the time of asking. They stay when the member is late, since its link may only be slow.
    asked: VecDeque<(u32, Micros)>,
    heard_at: Micros,
    /// How long its last chunk took.
    took: Micros,
}

impl Source {
    fn waiting_since(&self) -> Option<Micros> {
        Some(self.asked.front()?.1.max(self.heard_at))
    }

    fn late_at(&self) -> Option<Micros> {
        Some(self.waiting_since()? + (3 * self.took).clamp(CHUNK_TIMEOUT, LONGEST_TIMEOUT))
    }

    fn takes_over_after(&self) -> Micros {
        TAKE_OVER.max(2 * CHUNK_WINDOW as Micros * self.took)
    }
}

pub struct Transfer {
    pub offer: Offer,
    pub committee: Arc<Committee>,
    pub began_at: Micros,
    /// Keyed by hash, so that chunks carry over to a newer checkpoint in which they are unchanged.
    held: BTreeMap<Digest, Bytes>,
    missing: BTreeSet<u32>,
    members: [Source; SEATS],
    /// Those that may be asked.
    sources: Seats,
    /// Those that have sent no chunk since they were last given up on.
    failed: Seats,
}

impl Transfer {
    pub fn new(
        (offer, began_at): (Offer, Micros),
        committee: Arc<Committee>,
        sources: Seats,
        earlier: Option<Transfer>,
    ) -> Transfer {
        let mut earlier = earlier.map(|transfer| transfer.held).unwrap_or_default();
        let digests = &offer.manifest.chunks;
        let held: BTreeMap<_, _> =
            digests.iter().filter_map(|digest| earlier.remove_entry(digest)).collect();
        let missing = (0..)
            .zip(digests)
            .filter(|(_, digest)| !held.contains_key(digest))
            .map(|(i, _)| i)
            .collect();
        let (members, failed) = (Default::default(), Seats::NONE);
        Transfer { offer, committee, began_at, held, missing, members, sources, failed }
    }

    pub fn number(&self) -> u64 {
        self.offer.manifest.number()
    }

    /// The offer of a member that was late comes after any chunks that it did send.
    pub fn offered_by(&mut self, seat: usize) {
        if !self.sources.contains(seat) {
            self.members[seat].asked.clear();
            self.sources = self.sources.with(seat);
        }
    }

    /// Stops asking `seat`, and gives its open requests to the others.
    pub fn drop_source(&mut self, seat: usize) {
        (self.sources, self.failed) = (self.sources.without(seat), self.failed.with(seat));
        self.members[seat].asked.clear();
    }

    /// One that has failed counts only once it sends a chunk, since a liar can offer without end.
    pub fn has_sources(&self) -> bool {
        self.sources.iter().any(|seat| !self.failed.contains(seat))
    }

    pub fn receive(&mut self, (from, now): (usize, Micros), index: u32, chunk: Option<Bytes>) {
        let member = &mut self.members[from];
        let place = member.asked.iter().position(|(asked, _)| *asked == index);
        if place.is_none() && !self.missing.contains(&index) {
            return;
        }
        let digest = self.offer.manifest.chunks[index as usize];
        let Some(chunk) = chunk.filter(|chunk| Digest::of(chunk) == digest) else {
            return self.drop_source(from);
        };
        if let Some((place, since)) = place.zip(member.waiting_since()) {
            (member.took, member.heard_at) = (now.saturating_sub(since), now);
            member.asked.drain(..=place);
        }
        self.missing.remove(&index);
        self.held.insert(digest, chunk);
        // It may have been given up on too early.
        (self.sources, self.failed) = (self.sources.with(from), self.failed.without(from));
    }

    /// When a chunk was last asked for, if that request is open.
    fn asked_at(&self, index: u32) -> Option<Micros> {
        let open = self.members.iter().flat_map(|member| &member.asked);
        open.filter(|(asked, _)| *asked == index).map(|(_, at)| *at).max()
    }

    /// The requests to send now, as member and chunk.
    pub fn requests(&mut self, now: Micros) -> Vec<(usize, u32)> {
        for seat in self.sources.iter() {
            if self.members[seat].late_at().is_some_and(|at| at <= now) {
                (self.sources, self.failed) = (self.sources.without(seat), self.failed.with(seat));
            }
        }
        let mut requests = Vec::new();
        for seat in self.sources.iter() {
            let (member, missing) = (&self.members[seat], || self.missing.iter().copied());
            let room = CHUNK_WINDOW - member.asked.len();
            let unasked = missing().filter(|index| self.asked_at(*index).is_none());
            let mut due: Vec<_> = unasked.take(room).collect();
            if due.is_empty() && member.asked.is_empty() {
                let is_old = |at| at + member.takes_over_after() <= now;
                due.extend(
                    missing().filter(|it| self.asked_at(*it).is_some_and(is_old)).take(room),
                );
            }
            self.members[seat].asked.extend(due.iter().map(|index| (*index, now)));
            requests.extend(due.into_iter().map(|index| (seat, index)));
        }
        requests
    }

    /// When to make requests next. `None` if no member may be asked.
    pub fn next_timeout(&self, now: Micros) -> Option<Micros> {
        let oldest = || self.missing.iter().filter_map(|index| self.asked_at(*index)).min();
        let due = |member: &Source| {
            member.late_at().unwrap_or_else(|| oldest().unwrap_or(now) + member.takes_over_after())
        };
        self.sources.iter().map(|seat| due(&self.members[seat])).min()
    }

    /// All the chunks in order, once they are here.
    pub fn chunks(&self) -> Option<Vec<Bytes>> {
        if !self.missing.is_empty() {
            return None;
        }
        self.offer.manifest.chunks.iter().map(|digest| self.held.get(digest).cloned()).collect()
    }
}

#[cfg(test)]
fn chunk(index: u32) -> Bytes {
    Bytes::from(index.to_le_bytes().to_vec())
}

/// Thirty chunks, to be had from seats 1 to 3.
#[cfg(test)]
fn sample() -> Transfer {
    use harbourline_types::{GroupId, Seat, Signature, fixture};

    let chunks = (0..30).map(|index| Digest::of(&chunk(index))).collect();
    let (group, position) = (GroupId(0), crate::order::Position::genesis());
    let manifest = super::manifest::Manifest { group, position, chunks };
    let offer = Offer { manifest, signatures: [(Seat(0), Signature([0; 64])); 2] };
    let committee = fixture::small_network(1, 1, 1).0.committee(group).unwrap().into();
    Transfer::new((offer, 0), committee, Seats::ALL.without(0), None)
}

/// While it has a source, the member takes no newer checkpoint.
#[test]
fn a_member_that_only_offers_again_keeps_no_transfer_alive() {
    let mut transfer = sample();
    transfer.requests(0);
    transfer.requests(CHUNK_TIMEOUT);
    transfer.offered_by(3);
    let asked = transfer.requests(CHUNK_TIMEOUT);
    assert!(!transfer.has_sources());
    let (seat, index) = asked[0];
    transfer.receive((seat, CHUNK_TIMEOUT), index, Some(chunk(index)));
    assert!(transfer.has_sources());
}

/// The three members share one link, which carries a chunk in two seconds.
#[test]
fn a_slow_link_carries_few_chunks_twice() {
    let mut transfer = sample();
    let mut queues: [VecDeque<u32>; SEATS] = Default::default();
    let (mut turns, mut sent) = ((1..SEATS).cycle(), 0);
    for now in (0..).step_by(100_000).take_while(|now| *now < 200_000_000) {
        for (seat, index) in transfer.requests(now) {
            queues[seat].push_back(index);
            sent += 1;
        }
        if now > 0 && now % 2_000_000 == 0 {
            let next = turns.by_ref().take(3).find_map(|it| Some((it, queues[it].pop_front()?)));
            next.inspect(|&(seat, index)| transfer.receive((seat, now), index, Some(chunk(index))));
        }
    }
    assert!(transfer.chunks().is_some() && sent <= 34, "{sent} chunks were sent");
}
