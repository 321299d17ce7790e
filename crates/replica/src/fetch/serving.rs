//! Answering the others' requests, from memory, the log or a checkpoint.

use std::collections::VecDeque;

use bytes::Bytes;
use harbourline_types::io::DiskOp;
use harbourline_types::{Micros, SEATS};

use crate::block::Entry;
use crate::certify::Certifier;
use crate::checkpoint::{CHUNK_WINDOW, Checkpoints, Offer};
use crate::context::Context;
use crate::log::Logged;
use crate::message::{Body, Fetch, FetchResponse, MAX_ENTRIES, Page, Purpose, Standing};
use crate::order::Order;
use crate::work_budget::Supplied;

/// One member is served one request at a time, at most this often and this fast.
const REQUEST_GAP: Micros = 2_000;
const BYTES_PER_MICRO: u64 = 100;
const LEAST_READ: usize = 256 << 10;

/// The parts that hold what the others ask for.
pub struct Holdings<'a> {
    pub order: &'a mut Order,
    pub certifier: &'a Certifier,
    pub checkpoints: &'a mut Checkpoints,
}

#[derive(Default)]
pub struct Server {
    requests: [Requests; SEATS],
}

enum Request {
    Fetch(Fetch),
    Chunk { checkpoint: u64, index: u32 },
}

/// One member's open requests.
#[derive(Default)]
struct Requests {
    /// Only its latest fetch is kept.
    fetch: Option<Fetch>,
    /// Whether that waits for a fresh checkpoint.
    is_held: bool,
    /// The run of it that has been told of its past.
    recalled_for: Option<u64>,
    chunks: VecDeque<(u64, u32)>,
    /// The request that the disk is working on.
    reading: Option<Request>,
    next_at: Micros,
    supplied: Supplied,
    /// How much of the log to read for it. An answer holds only so many entries.
    read_bytes: usize,
}

impl Requests {
    fn is_waiting(&self) -> bool {
        self.reading.is_none() && (self.fetch.is_some() && !self.is_held || !self.chunks.is_empty())
    }

    fn charge(&mut self, bytes: usize, now: Micros) {
        let rested_at = now + REQUEST_GAP.max(bytes as u64 / BYTES_PER_MICRO);
        self.next_at = rested_at.max(self.supplied.repeats.exhausted_until());
    }
}

impl Server {
    pub fn on_get_chunk(&mut self, from: usize, checkpoint: u64, index: u32) {
        let chunks = &mut self.requests[from].chunks;
        if chunks.len() == CHUNK_WINDOW {
            chunks.pop_front();
        }
        chunks.push_back((checkpoint, index));
    }

    pub fn on_fetch(&mut self, from: usize, fetch: Fetch) {
        if fetch.within_limits() {
            (self.requests[from].fetch, self.requests[from].is_held) = (Some(fetch), false);
        }
    }

    pub fn serve(&mut self, cx: &mut Context, held: &mut Holdings) {
        for seat in cx.others().iter() {
            self.requests[seat].is_held =
                self.requests[seat].is_held && held.is_fresh_soon(cx, seat);
            while self.requests[seat].is_waiting() && cx.is_due(self.requests[seat].next_at) {
                let requests = &mut self.requests[seat];
                requests.charge(0, cx.now.monotonic);
                if let Some(fetch) = requests.fetch.take_if(|_| !requests.is_held) {
                    self.serve_fetch(cx, held, seat, fetch);
                } else if let Some((checkpoint, index)) = requests.chunks.pop_front() {
                    requests.reading = Some(Request::Chunk { checkpoint, index });
                    cx.disk(DiskOp::ReadChunk { token: seat as u64, checkpoint, index });
                }
            }
        }
    }

    fn serve_fetch(&mut self, cx: &mut Context, held: &mut Holdings, to: usize, fetch: Fetch) {
        let now = cx.now.monotonic;
        self.requests[to].supplied.asked_by(fetch.run, now);
        held.order.heed(cx, to, &fetch);
        let is_ahead =
            || fetch.certified > held.certifier.certified() || held.order.could_learn_from(&fetch);
        if fetch.purpose == Purpose::Everything && is_ahead() {
            cx.fetcher.want_for(Purpose::InReturn, to, now);
            cx.wake_at(now);
        }
        let in_memory = held.in_memory(&fetch);
        if !in_memory
            .as_ref()
            .is_some_and(|(_, ends_page)| *ends_page && fetch.page.until.is_none())
        {
            self.recall_past(cx, held, to, &fetch);
        }
        if let Some((entries, ends_page)) = in_memory {
            self.requests[to].supplied.entries(&entries, 0, now);
            return self.respond(cx, held, to, &fetch, entries, ends_page);
        }
        let base = cx.log.base();
        let in_reach = fetch.at() >= base.at() && fetch.certified >= base.height;
        // The asker may have no use for certificates until it has the later pages.
        let is_due =
            |logged: &Logged| fetch.page.until.is_none() || matches!(logged, Logged::Block(..));
        let first = cx.log.first(|logged| is_due(logged) && held.should_send(&fetch, logged));
        let lacks = if in_reach { first.map_or(0, |(_, bytes)| bytes) } else { u64::MAX };
        if fetch.purpose != Purpose::Certificates {
            held.checkpoints.hasten(cx, held.order.position(), to, lacks);
        }
        let saves_much = |offer: &Offer| {
            let position = &offer.manifest.position;
            position.at() > fetch.at()
                && lacks.saturating_sub(cx.log.after(position).1)
                    > held.checkpoints.worth_in_log(cx)
        };
        let could_be_forged = cx.mates.could_be_forged(fetch.epoch);
        let is_safer = |offer: &Offer| {
            could_be_forged
                && offer.manifest.position.epoch() > fetch.epoch
                && offer.present_signers(&cx.mates).count() == offer.signatures.len()
        };
        if let Some(offer) = held.checkpoints.saved().map(|saved| saved.best_offer(&cx.mates)) {
            let is_better = !in_reach || saves_much(&offer) || is_safer(&offer);
            if is_better && held.is_fresh_soon(cx, to) {
                (self.requests[to].fetch, self.requests[to].is_held) = (Some(fetch), true);
                return;
            }
            // T7: the asker needs two offers or two answers with blocks, and the other may give either.
            if is_better || could_be_forged && offer.manifest.position.at() > fetch.at() {
                let (run, number, offer) = (fetch.run, fetch.number, Box::new(offer));
                cx.send(to, Body::Offer { run, number, offer });
            }
            if is_better {
                return;
            }
        }
        let Some(((segment, from), _)) = first else {
            return self.respond(cx, held, to, &fetch, Vec::new(), true);
        };
        let bytes = self.requests[to].read_bytes.min(fetch.bytes as usize).max(LEAST_READ) as u32;
        self.requests[to].reading = Some(Request::Fetch(fetch));
        cx.disk(DiskOp::ReadLog { token: to as u64, segment, from, bytes });
    }

    /// K2: a joining member may take long to fetch all, and this one may be gone by then. The number is that of no
    /// open request, so the answer to `fetch` is still awaited.
    fn recall_past(&mut self, cx: &mut Context, held: &Holdings, to: usize, fetch: &Fetch) {
        if fetch.standing != Standing::Joined
            && self.requests[to].recalled_for.replace(fetch.run) != Some(fetch.run)
        {
            let (number, page) = (fetch.number.wrapping_sub(1), Page::default());
            let early = Fetch { number, page, purpose: Purpose::Certificates, ..fetch.clone() };
            self.respond(cx, held, to, &early, Vec::new(), true);
        }
    }

    fn finish_read(&mut self, token: u64) -> Option<(usize, Request)> {
        let seat = usize::try_from(token).ok().filter(|&seat| seat < SEATS)?;
        Some((seat, self.requests[seat].reading.take()?))
    }

    pub fn on_log_read(
        &mut self,
        cx: &mut Context,
        held: &Holdings,
        token: u64,
        entries: Vec<Bytes>,
    ) {
        let Some((to, Request::Fetch(fetch))) = self.finish_read(token) else { return };
        let read = entries.iter().map(Bytes::len).sum();
        let answerable: usize = entries.iter().take(MAX_ENTRIES).map(Bytes::len).sum();
        let unsynced = held.order.unsynced();
        let wanted = |bytes: &Bytes| match Entry::parse(bytes) {
            Some((Entry::Block(signed), _)) => {
                let id = signed.head.id(&cx.network);
                Some(id) != unsynced
                    && held.should_send(&fetch, &Logged::Block(signed.head.epoch, id))
            }
            Some((Entry::Certificate(height, _), _)) => {
                held.should_send(&fetch, &Logged::Certificate(height))
            }
            Some((Entry::Signed(_) | Entry::Vote(..), _)) | None => false,
        };
        let (entries, _) = one_message(&fetch, entries.into_iter().filter(wanted));
        let requests = &mut self.requests[to];
        requests.supplied.entries(&entries, read, cx.now.monotonic);
        requests.read_bytes = 2 * answerable;
        self.respond(cx, held, to, &fetch, entries, false);
    }

    pub fn on_chunk_read(&mut self, cx: &mut Context, token: u64, chunk: Option<Bytes>) {
        if let Some((to, Request::Chunk { checkpoint, index })) = self.finish_read(token) {
            let (requests, now) = (&mut self.requests[to], cx.now.monotonic);
            requests.supplied.chunk((checkpoint, index), chunk.as_ref(), now);
            requests.charge(chunk.as_ref().map_or(0, Bytes::len), now);
            cx.send(to, Body::Chunk { checkpoint, index, chunk });
        }
    }

    fn respond(
        &mut self,
        cx: &mut Context,
        held: &Holdings,
        to: usize,
        fetch: &Fetch,
        entries: Vec<Bytes>,
        ends_page: bool,
    ) {
        let next_page = fetch.page.until.filter(|_| ends_page).map(|round| (fetch.epoch, round));
        let complete = ends_page && next_page.is_none();
        self.requests[to].charge(entries.iter().map(Bytes::len).sum(), cx.now.monotonic);
        let endorsements = held.certifier.endorsements(cx.me, fetch.certified);
        let recovery = (complete && fetch.standing != Standing::Joined)
            .then(|| held.order.recovery_response(cx, to).into());
        let checkpoint_vote = held.checkpoints.own_vote(cx.me);
        cx.send(
            to,
            Body::FetchResponse(FetchResponse {
                run: fetch.run,
                number: fetch.number,
                purpose: fetch.purpose,
                entries,
                endorsements,
                checkpoint_vote,
                time: held.order.confirmed_time(cx.now.monotonic),
                complete,
                next_page,
                recovery,
            }),
        );
    }
}

impl Holdings<'_> {
    fn is_fresh_soon(&self, cx: &mut Context, seat: usize) -> bool {
        self.checkpoints.fresh_by(seat).is_some_and(|at| !cx.is_due(at))
    }

    fn should_send(&self, fetch: &Fetch, logged: &Logged) -> bool {
        match logged {
            Logged::Block(epoch, id) => {
                fetch.needs_block(*epoch, id) && self.order.may_share(*epoch, id)
            }
            Logged::Certificate(height) => *height > fetch.certified,
            Logged::Signed(_) | Logged::Vote => false,
        }
    }

    /// The answer to `fetch` and whether it ends the page, unless that needs the log.
    fn in_memory(&self, fetch: &Fetch) -> Option<(Vec<Bytes>, bool)> {
        let certificates = self.certifier.recent_after(fetch.certified)?;
        let certificates = certificates
            .map(|(height, signed)| Entry::Certificate(*height, Box::new(*signed)).encode(&[]));
        let epoch = self.order.position().epoch();
        if fetch.purpose == Purpose::Certificates || fetch.epoch > epoch {
            return Some(one_message(fetch, certificates));
        }
        let (entries, all) = one_message(fetch, certificates.chain(self.order.blocks_for(fetch)?));
        Some((entries, all && (fetch.epoch == epoch || fetch.page.until.is_some())))
    }
}

/// As many of `entries` as fit one answer to `fetch`, and whether that is all of them.
fn one_message(fetch: &Fetch, mut entries: impl Iterator<Item = Bytes>) -> (Vec<Bytes>, bool) {
    let (mut taken, mut bytes) = (Vec::new(), 0);
    while taken.len() < MAX_ENTRIES && bytes < fetch.bytes as usize {
        let Some(entry) = entries.next() else { break };
        bytes += entry.len();
        taken.push(entry);
    }
    (taken, entries.next().is_none())
}
