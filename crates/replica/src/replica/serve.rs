//! Answering the others' requests, from memory, the log or a checkpoint.

use std::collections::VecDeque;

use bytes::Bytes;
use harbourline_types::io::DiskOp;
use harbourline_types::{Machine, Micros, SEATS};

use super::Replica;
use super::rest::SPARE;
use crate::block::{Block, Entry};
use crate::checkpoint::Offer;
use crate::log::Logged;
use crate::message::{Body, Fetch, FetchResponse, MAX_ENTRIES, Purpose, RESPONSE_BYTES, Standing};
use crate::order::BlockRef;

use crate::transfer::CHUNK_WINDOW;
use crate::work_budget::Supplied;

/// One member is served one request at a time, at most this often and this fast.
const REQUEST_GAP: Micros = 2_000;
const BYTES_PER_MICRO: u64 = 100;
const LEAST_READ: usize = 256 << 10;
/// How long a request to pass on a member's blocks holds.
pub(super) const RELAY: Micros = 5_000_000;

enum Request {
    Fetch(Fetch),
    Chunk { checkpoint: u64, index: u32 },
}

/// One member's open requests.
#[derive(Default)]
pub(super) struct Requests {
    /// Only its latest fetch is kept.
    fetch: Option<Fetch>,
    chunks: VecDeque<(u64, u32)>,
    /// The request that the disk is working on.
    reading: Option<Request>,
    next_at: Micros,
    supplied: Supplied,
    /// How much of the log to read for it. An answer holds only so many entries.
    read_bytes: usize,
}

impl Requests {
    pub fn push_chunk(&mut self, checkpoint: u64, index: u32) {
        if self.chunks.len() == CHUNK_WINDOW {
            self.chunks.pop_front();
        }
        self.chunks.push_back((checkpoint, index));
    }

    fn is_waiting(&self) -> bool {
        self.reading.is_none() && (self.fetch.is_some() || !self.chunks.is_empty())
    }

    fn charge(&mut self, bytes: usize, now: Micros) {
        let rested_at = now + REQUEST_GAP.max(bytes as u64 / BYTES_PER_MICRO);
        self.next_at = rested_at.max(self.supplied.repeats.exhausted_until());
    }
}

impl<M: Machine> Replica<M> {
    pub(super) fn on_fetch(&mut self, from: usize, fetch: Fetch) {
        if fetch.within_limits() {
            self.members[from].requests.fetch = Some(fetch);
        }
    }

    pub(super) fn serve_requests(&mut self) {
        for seat in self.others().iter() {
            while self.members[seat].requests.is_waiting()
                && self.is_due(self.members[seat].requests.next_at)
            {
                let requests = &mut self.members[seat].requests;
                requests.charge(0, self.now.monotonic);
                if let Some(fetch) = requests.fetch.take() {
                    self.serve_fetch(seat, fetch);
                } else if let Some((checkpoint, index)) = requests.chunks.pop_front() {
                    requests.reading = Some(Request::Chunk { checkpoint, index });
                    self.disk(DiskOp::ReadChunk { token: seat as u64, checkpoint, index });
                }
            }
        }
    }

    fn serve_fetch(&mut self, to: usize, fetch: Fetch) {
        let now = self.now.monotonic;
        self.members[to].requests.supplied.asked_by(fetch.run, now);
        if to == SPARE && fetch.purpose != Purpose::Certificates {
            self.spare_has_polled();
        }
        for author in fetch.relay.iter() {
            self.members[to].relay_until[author] = now + RELAY;
        }
        if fetch.purpose == Purpose::Everything && self.could_learn_from(&fetch) {
            self.fetcher.want_for(Purpose::InReturn, to, now);
            self.wake_at(now);
        }
        if fetch.standing == Standing::BelowFloor && !std::mem::replace(&mut self.returning, true) {
            self.wake_at(now);
        }
        if let Some((entries, complete)) = self.entries_from_memory(&fetch) {
            self.members[to].requests.supplied.entries(&entries, 0, now);
            return self.respond(to, &fetch, entries, complete);
        }
        let base = self.log.base();
        let in_reach = fetch.at() >= base.at() && fetch.certified >= base.height;
        let first = self.log.first(|logged| self.should_send(&fetch, logged));
        let lacks = if in_reach { first.map_or(0, |(_, bytes)| bytes) } else { u64::MAX };
        if fetch.purpose != Purpose::Certificates {
            self.hasten_checkpoint(lacks);
        }
        let saves_much = |offer: &Offer| {
            let position = &offer.manifest.position;
            position.at() > fetch.at()
                && lacks.saturating_sub(self.log.after(position).1) > self.log_worth_a_checkpoint()
        };
        if let Some(offer) = self.checkpoints.saved.as_ref().filter(|o| !in_reach || saves_much(o))
        {
            return self.send(to, Body::Offer(Box::new(offer.clone())));
        }
        let Some(((segment, from), _)) = first else {
            return self.respond(to, &fetch, Vec::new(), true);
        };
        self.members[to].requests.reading = Some(Request::Fetch(fetch));
        let bytes = self.members[to].requests.read_bytes.clamp(LEAST_READ, RESPONSE_BYTES) as u32;
        self.disk(DiskOp::ReadLog { token: to as u64, segment, from, bytes });
    }

    fn should_send(&self, fetch: &Fetch, logged: &Logged) -> bool {
        match logged {
            Logged::Block(epoch, id) => {
                fetch.needs_block(*epoch, id) && !self.unacknowledged.contains(*epoch, id)
            }
            Logged::Certificate(height) => *height > fetch.certified,
        }
    }

    fn could_learn_from(&self, theirs: &Fetch) -> bool {
        let ours = self.fetch();
        let unknown = || theirs.have.iter().any(|digest| ours.have.binary_search(digest).is_err());
        theirs.at() > ours.at()
            || theirs.certified > ours.certified
            || (theirs.at() == ours.at() && unknown())
    }

    /// The answer to `fetch` and whether it is complete, unless that needs the log.
    fn entries_from_memory(&self, fetch: &Fetch) -> Option<(Vec<Bytes>, bool)> {
        let certificates = self.certifier.recent_after(fetch.certified)?;
        let certificates = certificates
            .map(|(height, signed)| Entry::Certificate(*height, Box::new(*signed)).encode(&[]));
        let state = match self.position.epoch().checked_sub(fetch.epoch) {
            Some(0) if fetch.purpose != Purpose::Certificates => &self.epoch,
            Some(1) if fetch.purpose != Purpose::Certificates => self.last_epoch.as_ref()?,
            Some(_) if fetch.purpose != Purpose::Certificates => return None,
            _ => return Some(one_message(certificates)),
        };
        let trimmed = |author| BlockRef::first(state.trimmed[author], author);
        if (0..SEATS).map(trimmed).any(|id| id.round > 0 && !fetch.frontier.is_obsolete(&id)) {
            return None;
        }
        let blocks = state.dag.since(fetch.frontier.horizon());
        let blocks =
            blocks.filter(|block| self.should_send(fetch, &Logged::Block(fetch.epoch, block.id())));
        let (entries, all) =
            one_message(certificates.chain(blocks.map(|block| block.bytes.clone())));
        Some((entries, all && fetch.epoch == self.position.epoch()))
    }

    fn finish_read(&mut self, token: u64) -> Option<(usize, Request)> {
        let seat = usize::try_from(token).ok().filter(|&seat| seat < SEATS)?;
        Some((seat, self.members[seat].requests.reading.take()?))
    }

    pub(super) fn on_log_read(&mut self, token: u64, entries: Vec<Bytes>) {
        let Some((to, Request::Fetch(fetch))) = self.finish_read(token) else { return };
        let read = entries.iter().map(Bytes::len).sum();
        let answerable: usize = entries.iter().take(MAX_ENTRIES).map(Bytes::len).sum();
        // G3: the log may already show an own block that is not yet durable.
        let unsynced = self.unsynced.as_ref().map(Block::id);
        let wanted = |bytes: &Bytes| match Entry::parse(bytes) {
            Some((Entry::Block(signed), _)) => {
                let id = signed.head.id(&self.network);
                Some(id) != unsynced
                    && self.should_send(&fetch, &Logged::Block(signed.head.epoch, id))
            }
            Some((Entry::Certificate(height, _), _)) => {
                self.should_send(&fetch, &Logged::Certificate(height))
            }
            None => false,
        };
        let (entries, _) = one_message(entries.into_iter().filter(wanted));
        let requests = &mut self.members[to].requests;
        requests.supplied.entries(&entries, read, self.now.monotonic);
        requests.read_bytes = 2 * answerable;
        self.respond(to, &fetch, entries, false);
    }

    pub(super) fn on_chunk_read(&mut self, token: u64, chunk: Option<Bytes>) {
        if let Some((to, Request::Chunk { checkpoint, index })) = self.finish_read(token) {
            let (requests, now) = (&mut self.members[to].requests, self.now.monotonic);
            requests.supplied.chunk((checkpoint, index), chunk.as_ref(), now);
            requests.charge(chunk.as_ref().map_or(0, Bytes::len), now);
            self.send(to, Body::Chunk { checkpoint, index, chunk });
        }
    }

    fn respond(&mut self, to: usize, fetch: &Fetch, entries: Vec<Bytes>, complete: bool) {
        self.members[to].requests.charge(entries.iter().map(Bytes::len).sum(), self.now.monotonic);
        let endorsements = self.certifier.endorsements(self.me, fetch.certified);
        let recovery = (complete && fetch.standing != Standing::Joined)
            .then(|| self.recovery_response(to).into());
        let checkpoint_vote = self.checkpoints.own_vote;
        self.send(
            to,
            Body::FetchResponse(FetchResponse {
                run: fetch.run,
                purpose: fetch.purpose,
                entries,
                endorsements,
                checkpoint_vote,
                complete,
                recovery,
            }),
        );
    }
}

/// As many of `entries` as fit one message, and whether that is all of them.
fn one_message(mut entries: impl Iterator<Item = Bytes>) -> (Vec<Bytes>, bool) {
    let (mut taken, mut bytes) = (Vec::new(), 0);
    while taken.len() < MAX_ENTRIES && bytes < RESPONSE_BYTES {
        let Some(entry) = entries.next() else { break };
        bytes += entry.len();
        taken.push(entry);
    }
    (taken, entries.next().is_none())
}
