//! Carries one link's bytes in order, in datagrams with parity, so that a lost packet costs no round trip.
//!
//! The bytes are cut into numbered *parcels*. A parcel goes as *pieces*, one to a datagram, and any enough
//! of them give it back. While datagrams go unanswered, parcels go whole over the link's own *stream*,
//! which is TLS over TCP. So the stream still says who is there and when the link is dead, and a link
//! whose datagrams are blocked works as before.
//!
//! It has no I/O or clock. `docs/protocol/links.md` has the rules, and journal 1080 the alternatives.

mod cipher;
mod inbox;
mod outbox;
mod parity;
mod route;
#[cfg(test)]
mod tests;
mod wire;

use bytes::{Buf, BytesMut};
use cipher::{Decrypter, Encrypter};
use inbox::Inbox;
use outbox::{Outbox, Sent};
use route::Route;
use std::time::{Duration, Instant};
pub use wire::Broken;
use wire::{Body, Header, Layout, Report, Streamed, ensure};

/// A report waits this long for a datagram that is going anyway.
const REPORT_DELAY: Duration = Duration::from_millis(100);
/// The stream takes over when a parcel has been lacking this often.
const MAX_LACKS: u8 = 8;
/// After datagrams have failed in spite of answers, the wait for the next try doubles between these.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LAST_PAUSE: Duration = Duration::from_secs(32);
/// Parcels that come by the stream are reported on it after this many bytes. Each counts for a hundredth at least.
const REPORT_EVERY: usize = 128 << 10;
/// The stream is used at least this often while datagrams are, or a firewall would forget it.
const KEEP_ALIVE: Duration = Duration::from_secs(60);
/// However slow the other end has made the round trip look, the stream soon finds out whether it is there.
const MOST_PATIENCE: Duration = Duration::from_secs(2);
const MOST_JUNK: usize = 1024;
const OVERHEAD: usize = cipher::OVERHEAD + wire::HEADER;
/// The sizes between which a datagram's limit is kept.
const SIZES: (usize, usize) = (parity::LEAST_ROOM + OVERHEAD, wire::MAX_PARCEL + OVERHEAD);

/// How parcels go.
#[derive(Clone, Copy)]
enum Way {
    /// If the oldest parcel goes unreported, one piece is sent again, and then the stream takes over.
    Datagrams { nudged_at: Option<Instant> },
    /// Datagrams are tried ever more seldom, until one is answered.
    Stream { since: Instant, try_at: Instant },
}

/// How a link stands.
#[derive(Clone, Copy, Debug)]
pub struct Figures {
    pub round_trip: Duration,
    /// Bytes that may be on their way.
    pub window: usize,
    /// Datagrams that have been sent, those of them that are lost, and those that were sent again.
    pub sent: u64,
    pub lost: u64,
    pub resent: u64,
}

/// One end of a link.
pub struct Courier {
    encrypter: Encrypter,
    decrypter: Decrypter,
    outbox: Outbox,
    inbox: Inbox,
    route: Route,
    way: Way,
    /// The most bytes in a datagram.
    size: usize,
    /// Whether a datagram that asks for an answer is to go now.
    must_ask: bool,
    report_at: Option<Instant>,
    /// When the newest datagram came.
    heard_at: Instant,
    /// The start of a message from the stream, and what has come on it since the last report there.
    streamed: BytesMut,
    unreported: usize,
    kept_alive_at: Instant,
    /// The datagrams that were forged or copies, less those that have since been sound.
    junk: usize,
    pause: Duration,
    paused_at: Instant,
    resent: u64,
}

impl Courier {
    /// The secrets are for sending and for receiving, and must serve no other link.
    pub fn new(secrets: [&[u8; 32]; 2], round_trip: Duration, now: Instant) -> Courier {
        Courier {
            encrypter: Encrypter::new(secrets[0]),
            decrypter: Decrypter::new(secrets[1]),
            outbox: Outbox::default(),
            inbox: Inbox::default(),
            route: Route::new(round_trip, now),
            way: Way::Stream { since: now, try_at: now },
            size: SIZES.0,
            must_ask: false,
            report_at: None,
            heard_at: now,
            streamed: BytesMut::new(),
            unreported: 0,
            kept_alive_at: now,
            junk: 0,
            pause: FIRST_PAUSE,
            paused_at: now,
            resent: 0,
        }
    }

    /// Sets the most bytes in a datagram.
    pub fn set_size(&mut self, size: usize) {
        self.size = size.clamp(SIZES.0, SIZES.1);
    }

    /// Queues bytes for the other end.
    pub fn push(&mut self, bytes: &[u8]) {
        self.outbox.push(bytes);
    }

    /// Bytes that are not yet reported.
    pub fn backlog(&self) -> usize {
        self.outbox.backlog()
    }

    /// Those of the datagrams, unless parcels go by the stream.
    pub fn figures(&self) -> Option<Figures> {
        let Route { round_trip, window, lost, .. } = self.route;
        let (sent, resent) = (self.encrypter.last(), self.resent);
        self.sends_datagrams().then_some(Figures { round_trip, window, sent, lost, resent })
    }

    pub fn sends_datagrams(&self) -> bool {
        matches!(self.way, Way::Datagrams { .. })
    }

    /// Sends all that is not yet reported by the stream, and tries datagrams again from `try_at`.
    pub fn use_stream(&mut self, now: Instant, try_at: Instant) {
        if self.sends_datagrams() {
            (self.way, self.must_ask) = (Way::Stream { since: now, try_at }, false);
            self.route.forget_sent();
            self.outbox.start_again();
        }
    }

    fn pause(&mut self, now: Instant) {
        if now > self.paused_at + 2 * LAST_PAUSE {
            self.pause = FIRST_PAUSE;
        }
        self.use_stream(now, now + self.pause);
        (self.pause, self.paused_at) = (LAST_PAUSE.min(2 * self.pause), now);
    }

    /// How long a report may take.
    fn patience(&self) -> Duration {
        MOST_PATIENCE.min(self.route.round_trip * 5 / 4 + REPORT_DELAY + Duration::from_millis(10))
    }

    fn deadline(&self) -> Option<Instant> {
        match self.way {
            Way::Datagrams { nudged_at } => {
                // The window can be full of datagrams whose parcels the stream has reported.
                let held_up_since = self.route.oldest_sent().filter(|_| self.outbox.has_more());
                let oldest = self.outbox.oldest().and_then(|it| it.sent);
                let sent_at = oldest.map(|it| it.at).or(held_up_since)?;
                Some(nudged_at.map_or(sent_at, |it| it.max(sent_at)) + self.patience())
            }
            Way::Stream { try_at, .. } => Some(try_at),
        }
    }

    /// When [`Courier::expire`] must next be called, and then the two methods that give what to send.
    pub fn next_wake(&self) -> Option<Instant> {
        let is_waiting = self.sends_datagrams() && self.outbox.has_more();
        let room_at = self.route.room_at().filter(|_| is_waiting);
        [self.deadline(), self.report_at, room_at].into_iter().flatten().min()
    }

    /// Acts on silence, so whatever had come by `now` must have been taken.
    pub fn expire(&mut self, now: Instant) {
        while self.deadline().is_some_and(|deadline| deadline <= now) {
            self.way = match self.way {
                Way::Datagrams { nudged_at: None } => Way::Datagrams { nudged_at: Some(now) },
                Way::Datagrams { .. } => {
                    self.use_stream(now, now);
                    continue;
                }
                Way::Stream { since, .. } => {
                    self.route.forget_sent();
                    let wait = ((now - since) / 4).min(LAST_PAUSE).max(self.patience());
                    Way::Stream { since, try_at: now + wait }
                }
            };
            self.must_ask = true;
        }
    }

    /// Whether, since this last said so, far more datagrams have been junk than sound.
    pub fn is_flooded(&mut self) -> bool {
        let is_flooded = self.junk > MOST_JUNK;
        self.junk = if is_flooded { 0 } else { self.junk };
        is_flooded
    }

    /// Whether there is something to send at once.
    pub fn has_output(&self, now: Instant) -> bool {
        self.must_ask
            || self.report_at.is_some_and(|at| at <= now)
            || self.unreported >= REPORT_EVERY
            || self.outbox.has_more() && (!self.sends_datagrams() || self.route.room(now).is_some())
    }

    /// Takes what has come by the stream, and appends to `out` the bytes that are now in order.
    pub fn take_streamed(
        &mut self,
        bytes: &[u8],
        now: Instant,
        out: &mut BytesMut,
    ) -> Result<(), Broken> {
        self.streamed.extend_from_slice(bytes);
        loop {
            let (message, mut rest) = match postcard::take_from_bytes(&self.streamed) {
                Err(postcard::Error::DeserializeUnexpectedEnd) => break,
                taken => taken.map_err(|_| Broken("a message on the stream"))?,
            };
            match message {
                Streamed::Next(next) => _ = self.outbox.confirm(next)?,
                Streamed::Parcel { parcel, length } => {
                    let Some(bytes) = rest.split_off(..length.into()) else { break };
                    self.inbox.take_whole(parcel, bytes, out)?;
                    self.unreported += bytes.len().max(REPORT_EVERY / 100);
                    // A firewall lets the other end's datagrams in again once one of ours has left.
                    if self.sends_datagrams() {
                        self.report_at.get_or_insert(now + REPORT_DELAY);
                    }
                }
            }
            self.streamed.advance(self.streamed.len() - rest.len());
        }
        if self.streamed.is_empty() {
            self.streamed = BytesMut::new();
        }
        Ok(())
    }

    /// Gives about `most` bytes for the stream, or fewer if that is all.
    pub fn for_stream(&mut self, most: usize) -> Vec<u8> {
        let mut out = Vec::new();
        if self.unreported >= REPORT_EVERY {
            self.unreported = 0;
            wire::put(&Streamed::Next(self.inbox.next), &mut out);
        }
        while !self.sends_datagrams()
            && out.len() < most
            && let Some((parcel, _)) = self.outbox.next(usize::MAX)
        {
            let bytes = &self.outbox.get(parcel).bytes;
            wire::put(&Streamed::Parcel { parcel, length: bytes.len() as u16 }, &mut out);
            out.extend_from_slice(bytes);
        }
        out
    }

    /// Takes a datagram, and appends to `out` the bytes that are now in order. One that is forged, or a
    /// copy, changes nothing. The time is best the kernel's, so that a busy loop is not taken for a queue.
    pub fn take_datagram(
        &mut self,
        datagram: &mut [u8],
        arrived: Instant,
        out: &mut BytesMut,
    ) -> Result<(), Broken> {
        let before = self.decrypter.tally().0;
        let Some(text) = self.decrypter.take(datagram) else {
            self.junk += 1;
            return Ok(());
        };
        self.junk = self.junk.saturating_sub(1);
        if arrived > self.kept_alive_at + KEEP_ALIVE {
            (self.unreported, self.kept_alive_at) = (REPORT_EVERY, arrived);
        }
        let (Header { report, urges, body }, rest) =
            postcard::take_from_bytes(text).map_err(|_| Broken("a datagram's header"))?;
        let newest = self.decrypter.tally().0;
        if newest > before {
            self.heard_at = arrived;
        }
        // The other end now has a socket, which it may not have had at the last try.
        self.must_ask |= before == 0;
        self.take_report(&report, arrived)?;
        // Nothing more of what came before is on its way, so what it lacks is lost.
        let is_at_end = match body {
            Body::Piece { parcel, layout, index } => {
                self.inbox.take_piece((parcel, layout, index), rest, out)?;
                self.report_at.get_or_insert(arrived + REPORT_DELAY);
                index + 1 == layout.pieces()
            }
            Body::Lacks(lacks) => {
                if self.outbox.take_lacks(&lacks, report.newest) >= MAX_LACKS {
                    self.pause(arrived);
                }
                newest > before + 1
            }
        };
        if urges || is_at_end && self.inbox.is_lacking() {
            self.report_at = Some(arrived);
        }
        Ok(())
    }

    fn take_report(&mut self, report: &Report, arrived: Instant) -> Result<(), Broken> {
        let last = self.encrypter.last();
        ensure(report.count <= report.newest && report.newest <= last, "a report's numbers")?;
        let has_progressed = self.outbox.confirm(report.next)?;
        let is_answer = self.route.take(report, arrived, last);
        let is_hopeless = std::mem::take(&mut self.route.is_hopeless);
        match self.way {
            Way::Datagrams { .. } if is_hopeless => self.pause(arrived),
            Way::Datagrams { .. } if has_progressed => {
                self.way = Way::Datagrams { nudged_at: None }
            }
            Way::Stream { .. } if is_answer => {
                (self.way, self.must_ask) = (Way::Datagrams { nudged_at: None }, false);
                self.outbox.start_again();
            }
            _ => {}
        }
        Ok(())
    }

    /// Fills `out` with the next datagrams to send, end to end, and gives the size of each.
    pub fn next_datagrams(&mut self, now: Instant, out: &mut Vec<u8>) -> Option<usize> {
        out.clear();
        if std::mem::take(&mut self.must_ask) {
            return Some(self.ask(now, out));
        }
        if let Some(room) = self.route.room(now).filter(|_| self.sends_datagrams())
            && let Some(next) = self.outbox.next(room)
        {
            return Some(self.put_parcel(next, room, now, out));
        }
        self.report_at.take_if(|at| *at <= now)?;
        let lacks = self.inbox.lacks().take((self.size - OVERHEAD) / wire::LACK).collect();
        let header = Header { report: self.report(now), urges: false, body: Body::Lacks(lacks) };
        self.encrypter.put(out, |out| wire::put(&header, out));
        Some(out.len())
    }

    fn report(&mut self, now: Instant) -> Report {
        self.report_at.take_if(|_| !self.inbox.is_lacking());
        let (newest, count) = self.decrypter.tally();
        let held_us = now.saturating_duration_since(self.heard_at).as_micros().min((1 << 28) - 1);
        Report { next: self.inbox.next, newest, count, held_us: held_us as u32 }
    }

    /// The last piece again, which shows the other end all that it lacks. Or padding, which shows that
    /// datagrams of the full size pass.
    fn ask(&mut self, now: Instant, out: &mut Vec<u8>) -> usize {
        if let Some(parcel) = self.outbox.newest_sent()
            && let Some(Sent { layout, .. }) = self.outbox.get(parcel).sent
        {
            self.resent += 1;
            return self.put_pieces((parcel, layout), &[layout.originals - 1], true, now, out);
        }
        let header =
            Header { report: self.report(now), urges: true, body: Body::Lacks(Vec::new()) };
        self.encrypter.put(out, |out| {
            let end = out.len() + self.size - cipher::OVERHEAD;
            wire::put(&header, out);
            out.resize(end, 0);
        });
        self.route.note_sent(self.encrypter.last(), 1, self.size, now);
        self.size
    }

    /// Those of a parcel's pieces that are not in `done`, as far as there is room.
    fn put_parcel(
        &mut self,
        (parcel, done): (u64, u128),
        room: usize,
        now: Instant,
        out: &mut Vec<u8>,
    ) -> usize {
        // Behind a narrow line, parity would only make the queue longer.
        let is_queued = self.route.is_paced(now) && self.outbox.backlog() > 2 * self.route.window;
        let loss = if is_queued { 0.0 } else { self.route.loss() };
        let outbox::Parcel { bytes, sent, times_lacked } = self.outbox.get(parcel);
        let is_repair = *times_lacked > 0;
        let cut = || Layout::new(bytes.len(), self.size - OVERHEAD, loss);
        let layout = sent.map_or_else(cut, |sent| sent.layout);
        let mut indices = Vec::from_iter((0..layout.pieces()).filter(|it| done >> it & 1 == 0));
        // A parcel that was cut to fit takes its parity along.
        let fitting = room.div_ceil(layout.size()) + usize::from(layout.parity);
        if let Some(first_left) = indices.get(fitting) {
            self.outbox.resume(parcel, done | ((1 << first_left) - 1));
            indices.truncate(fitting);
        }
        let urges = is_repair || self.route.is_filling(indices.len() * layout.size());
        let size = self.put_pieces((parcel, layout), &indices, urges, now, out);
        self.outbox.get(parcel).sent = Some(Sent { layout, last: self.encrypter.last(), at: now });
        self.resent += if is_repair { indices.len() as u64 } else { 0 };
        size
    }

    /// Only the last of them urges.
    fn put_pieces(
        &mut self,
        (parcel, layout): (u64, Layout),
        indices: &[u8],
        urges: bool,
        now: Instant,
        out: &mut Vec<u8>,
    ) -> usize {
        let (report, last) = (self.report(now), indices[indices.len() - 1]);
        let pieces = layout.cut(&self.outbox.get(parcel).bytes, last >= layout.originals);
        for &index in indices {
            let body = Body::Piece { parcel, layout, index };
            self.encrypter.put(out, |out| {
                wire::put(&Header { report, urges: urges && index == last, body }, out);
                out.extend_from_slice(
                    &pieces[usize::from(index) * layout.size()..][..layout.size()],
                );
            });
        }
        let size = out.len() / indices.len();
        self.route.note_sent(self.encrypter.last(), indices.len(), size, now);
        size
    }
}
