//! Carries one link's bytes in order, in datagrams with parity, so that a lost packet costs no round trip.
//!
//! The bytes are cut into numbered *parcels*. A parcel goes as *pieces*, one to a datagram, and any enough
//! of them give it back. Parcels can also go whole over the link's own *stream*, which is TLS over TCP, and
//! `choice` says which way they take. So the stream still says who is there and when the link is dead, and
//! a link that loses nothing, or whose datagrams do worse, keeps to TCP.
//!
//! It has no I/O or clock. `docs/protocol/links.md` has the rules, and journals 1080 and 1740 the alternatives.

mod choice;
mod cipher;
mod cubic;
mod inbox;
mod outbox;
mod parity;
mod route;
mod stream;
#[cfg(test)]
mod tests;
mod wire;

use bytes::BytesMut;
pub use choice::Tcp;
use choice::{Choice, Own, Way};
use cipher::{Decrypter, Encrypter};
use inbox::Inbox;
use outbox::{Outbox, Sent};
use route::Route;
use std::time::{Duration, Instant};
use stream::Said;
use wire::{Body, Header, Layout, Report, ensure};
pub use wire::{Broken, MARK};

/// A report waits this long for a datagram that is going anyway.
const REPORT_DELAY: Duration = Duration::from_millis(100);
/// The stream takes over when a parcel has been lacking this often with no new piece of it arriving.
const MAX_LACKS: u8 = 4;
/// Datagrams that go unanswered are tried at least this often.
const LAST_PAUSE: Duration = Duration::from_secs(32);
/// A datagram leaves at least this often while the stream is in use. Linux's NAT forgets after 30 s.
const KEEP_OPEN: Duration = Duration::from_secs(10);
/// However slow the other end has made the round trip look, the stream soon finds out whether it is there.
const MOST_PATIENCE: Duration = Duration::from_secs(2);
const MOST_JUNK: usize = 1024;
const OVERHEAD: usize = cipher::OVERHEAD + wire::HEADER;
/// The sizes between which a datagram's limit is kept.
const SIZES: (usize, usize) = (parity::LEAST_ROOM + OVERHEAD, wire::MAX_PIECE + OVERHEAD);

/// Whether datagrams get through.
#[derive(Clone, Copy)]
enum Path {
    /// They are not wanted.
    Unused,
    /// If the oldest parcel goes unreported, one piece is sent again, and then the stream takes over.
    Answered { nudged_at: Option<Instant> },
    /// They are tried ever more seldom, until one is answered. `out` is the number and the losses that had
    /// been reported when the answers stopped.
    Silent { since: Instant, try_at: Instant, out: Option<(u64, u64)> },
}

/// How a link stands.
#[derive(Clone, Copy, Debug, Default)]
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
    choice: Choice,
    path: Path,
    is_dialler: bool,
    /// Whether the other end has sent a datagram since the link was last idle. It sends one with its mark.
    is_called: bool,
    /// What this end has said on the stream, and what the other has.
    said: Said,
    heard: Said,
    /// The most bytes in a datagram.
    size: usize,
    /// Whether a datagram that asks for an answer is to go now.
    must_ask: bool,
    /// When a report is due, and when one is if something is still lacking.
    report_at: Option<Instant>,
    lacks_at: Option<Instant>,
    /// When the newest datagram came, and when the last report left.
    heard_at: Instant,
    reported_at: Instant,
    /// Since when parcels have been waiting for the window.
    waiting_since: Option<Instant>,
    /// The start of a message from the stream, and what has come on it since the last report there.
    streamed: BytesMut,
    unreported: usize,
    /// The datagrams that were forged or copies, less those that have since been sound.
    junk: usize,
    resent: u64,
}

impl Courier {
    /// The secrets are the dialler's and the listener's, and must serve no other link. It starts wary.
    pub fn new(secrets: [&[u8; 32]; 2], is_dialler: bool, tcp: Tcp, now: Instant) -> Courier {
        Courier {
            encrypter: Encrypter::new(secrets[usize::from(!is_dialler)]),
            decrypter: Decrypter::new(secrets[usize::from(is_dialler)]),
            outbox: Outbox::default(),
            inbox: Inbox::default(),
            route: Route::new(tcp.round_trip, now),
            choice: Choice::new(now),
            path: Path::Unused,
            is_dialler,
            is_called: false,
            said: Said::default(),
            heard: Said::default(),
            size: SIZES.0,
            must_ask: false,
            report_at: None,
            lacks_at: None,
            heard_at: now,
            reported_at: now,
            waiting_since: None,
            streamed: BytesMut::new(),
            unreported: 0,
            junk: 0,
            resent: 0,
        }
    }

    /// Whether the link is plain TCP both ways, and needs no UDP socket.
    pub fn is_idle(&self) -> bool {
        !self.said.is_marked && !self.heard.is_marked
    }

    /// Chooses the way by TCP's figures. It should see them every 40 ms or so while the link is used, and
    /// at each wake. Then [`Courier::mark`] may have something.
    pub fn look(&mut self, tcp: Tcp, now: Instant) {
        let margin = (tcp.round_trip / 4).max(Duration::from_millis(10));
        let is_behind = self.sends_datagrams()
            && (self.outbox.has_more() && self.waiting_since.is_some_and(|it| it + margin <= now)
                || self.route.round_trip > tcp.round_trip + 2 * margin);
        self.choice.look(tcp, Own { delivered: self.outbox.delivered, is_behind }, now);
        self.follow_choice(tcp.round_trip, now);
    }

    /// Sends by datagrams from now on, as far as they are answered, until the next look. It is for tests.
    pub fn insist(&mut self, now: Instant) {
        self.choice = Choice::new(now);
        self.choice.way = Way::Datagrams;
        self.follow_choice(self.route.round_trip, now);
    }

    /// Sends all that is not yet reported by the stream.
    pub fn give_up(&mut self, now: Instant) {
        self.choice.way = Way::Stream;
        self.follow_choice(self.route.round_trip, now);
    }

    fn follow_choice(&mut self, round_trip: Duration, now: Instant) {
        match (self.choice.way, self.path) {
            (Way::Stream, _) => {
                (self.path, self.must_ask) = (Path::Unused, false);
                self.route.forget_sent();
                self.route.round_trip = round_trip;
            }
            (_, Path::Unused) => {
                self.path = Path::Silent { since: now, try_at: now, out: None };
                self.route.start(round_trip);
                self.outbox.start_again();
            }
            _ => {}
        }
    }

    /// Sets the most bytes in a datagram.
    pub fn set_size(&mut self, size: usize) {
        self.size = size.clamp(SIZES.0, SIZES.1);
    }

    /// Queues bytes for the other end, while this one is marked.
    pub fn push(&mut self, bytes: &[u8]) {
        self.outbox.push(bytes);
    }

    /// Bytes that are not yet reported.
    pub fn backlog(&self) -> usize {
        self.outbox.backlog()
    }

    /// Those of the datagrams, unless parcels go by the stream.
    pub fn figures(&self) -> Option<Figures> {
        let (Route { round_trip, lost, .. }, window) = (&self.route, self.route.cubic.window());
        let (sent, resent) = (self.encrypter.last(), self.resent);
        let figures = Figures { round_trip: *round_trip, window, sent, lost: *lost, resent };
        self.sends_datagrams().then_some(figures)
    }

    pub fn sends_datagrams(&self) -> bool {
        matches!(self.path, Path::Answered { .. })
    }

    /// Leaves all that is not yet reported to the stream, until a datagram is answered.
    fn fall_silent(&mut self, now: Instant) {
        let out = Some((self.route.newest, self.route.lost));
        (self.path, self.must_ask) = (Path::Silent { since: now, try_at: now, out }, false);
        self.route.forget_sent();
        self.outbox.start_again();
    }

    /// A NAT at the dialler would give its port away to a datagram that came before the dialler had sent one.
    fn may_send(&self) -> bool {
        !self.is_idle() && (self.is_dialler || self.is_called)
    }

    /// A firewall lets the other end's datagrams in only for a while after one of ours has left.
    fn keep_open(&mut self, now: Instant) {
        if now > self.reported_at + KEEP_OPEN {
            self.report_at.get_or_insert(now);
        }
    }

    /// How long a report may take (RFC 9002, 6.2.1).
    fn patience(&self) -> Duration {
        MOST_PATIENCE.min(self.route.timeout() + REPORT_DELAY)
    }

    fn deadline(&self) -> Option<Instant> {
        match self.path {
            Path::Unused => None,
            Path::Answered { nudged_at } => {
                // The window can be full of datagrams whose parcels the stream has reported.
                let held_up_since = self.route.oldest_sent().filter(|_| self.outbox.has_more());
                let oldest = self.outbox.oldest().and_then(|it| it.sent);
                let sent_at = oldest.map(|it| it.at).or(held_up_since)?;
                Some(nudged_at.map_or(sent_at, |it| it.max(sent_at)) + self.patience())
            }
            Path::Silent { try_at, .. } => Some(try_at),
        }
    }

    /// When [`Courier::expire`] must next be called, and then the methods that give what to send.
    pub fn next_wake(&self) -> Option<Instant> {
        let look_at = self.choice.is_wary().then(|| self.choice.next_look());
        [self.deadline(), look_at, self.next_datagram_at()].into_iter().flatten().min()
    }

    fn next_datagram_at(&self) -> Option<Instant> {
        let is_waiting = self.sends_datagrams() && self.outbox.has_more();
        let room_at = self.route.room_at(self.backlog()).filter(|_| is_waiting);
        [self.report_due(), room_at].into_iter().flatten().min().filter(|_| self.may_send())
    }

    fn report_due(&self) -> Option<Instant> {
        self.report_at.into_iter().chain(self.lacks_at.filter(|_| self.inbox.is_lacking())).min()
    }

    /// Acts on silence, so whatever had come by `now` must have been taken.
    pub fn expire(&mut self, now: Instant) {
        while self.deadline().is_some_and(|deadline| deadline <= now) {
            self.path = match self.path {
                Path::Answered { nudged_at: None } => Path::Answered { nudged_at: Some(now) },
                Path::Silent { since, out, .. } => {
                    self.route.forget_sent();
                    let wait = ((now - since) / 4).min(LAST_PAUSE).max(self.patience());
                    Path::Silent { since, try_at: now + wait, out }
                }
                _ => {
                    self.fall_silent(now);
                    continue;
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

    /// Whether there is a datagram to send at once.
    pub fn has_datagram(&self, now: Instant) -> bool {
        self.may_send()
            && (self.must_ask
                || self.room(now).is_some()
                || self.report_due().is_some_and(|at| at <= now))
    }

    /// The bytes that may leave now as datagrams, if any wait.
    fn room(&self, now: Instant) -> Option<usize> {
        let is_waiting = self.sends_datagrams() && self.outbox.has_more();
        self.route.room(self.backlog(), now).filter(|_| is_waiting)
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
        (self.junk, self.is_called) = (self.junk.saturating_sub(1), true);
        let (Header { report, urges, body }, rest) =
            postcard::take_from_bytes(text).map_err(|_| Broken("a datagram's header"))?;
        let newest = self.decrypter.tally().0;
        if newest > before {
            self.heard_at = arrived;
        }
        self.take_report(&report, arrived)?;
        match body {
            Body::Piece { parcel, layout, index } if self.heard.is_marked => {
                self.lacks_at.take_if(|_| !self.inbox.is_lacking());
                self.inbox.take_piece((parcel, layout, index), rest, out)?;
                self.report_at.get_or_insert(arrived + REPORT_DELAY);
                // Nothing more of what came before is on its way, unless it has been passed.
                if index + 1 == layout.pieces() {
                    self.lacks_at.get_or_insert(arrived + self.straggling());
                }
            }
            Body::Piece { .. } => {}
            Body::Lacks(lacks) => {
                self.take_lacks(&lacks, &report, arrived);
                if newest > before + 1 {
                    self.lacks_at.get_or_insert(arrived + self.straggling());
                }
            }
        }
        if urges {
            self.report_at = Some(arrived);
        }
        Ok(())
    }

    /// How long a receiver waits for a datagram that others have passed. The sender's measure may differ a little.
    fn straggling(&self) -> Duration {
        self.route.reordering() * 3 / 2
    }

    fn take_report(&mut self, report: &Report, arrived: Instant) -> Result<(), Broken> {
        let last = self.encrypter.last();
        ensure(report.count <= report.newest && report.newest <= last, "a report's numbers")?;
        let has_progressed = self.outbox.confirm(report.next)?;
        let is_answer = self.route.take(report, arrived);
        match self.path {
            Path::Answered { .. } if has_progressed => {
                self.path = Path::Answered { nudged_at: None }
            }
            Path::Silent { out, .. } if is_answer && report.next > self.outbox.mark => {
                // Persistent congestion (RFC 9002, 7.6), unless the other end was only slow to read.
                let Route { newest, lost, .. } = self.route;
                if out.is_some_and(|out| 2 * (lost - out.1) > newest - out.0) {
                    self.route.cubic.collapse(arrived);
                }
                (self.path, self.must_ask) = (Path::Answered { nudged_at: None }, false);
                self.outbox.start_again();
            }
            _ => {}
        }
        Ok(())
    }

    fn take_lacks(&mut self, lacks: &[wire::Lack], report: &Report, arrived: Instant) {
        let newest = (report.newest, report.held() >= self.route.reordering());
        if let Some(by) = self.route.lost_by(report, arrived).filter(|_| self.sends_datagrams())
            && let Some((left, times)) = self.outbox.take_lacks(lacks, newest, by)
        {
            self.route.cubic.shrink(left, arrived);
            if times >= MAX_LACKS {
                self.fall_silent(arrived);
            }
        }
    }

    /// Fills `out` with the next datagrams to send, end to end, and gives the size of each.
    pub fn next_datagrams(&mut self, now: Instant, out: &mut Vec<u8>) -> Option<usize> {
        out.clear();
        if !self.may_send() {
            return None;
        }
        if std::mem::take(&mut self.must_ask) {
            return Some(self.ask(now, out));
        }
        if let Some(room) = self.room(now)
            && let Some(next) = self.outbox.next()
        {
            return Some(self.put_parcel(next, room, now, out));
        }
        let is_waiting = self.sends_datagrams() && self.outbox.has_more();
        self.waiting_since = self.waiting_since.or(Some(now)).filter(|_| is_waiting);
        self.report_due().filter(|at| *at <= now)?;
        // What is lacking is said once more when the last of it can no longer be on its way.
        self.report_at = None;
        self.lacks_at = Some(self.heard_at + self.straggling()).filter(|at| *at > now);
        let lacks = self.inbox.lacks().take((self.size - OVERHEAD) / wire::LACK).collect();
        let header = Header { report: self.report(now), urges: false, body: Body::Lacks(lacks) };
        self.encrypter.put(out, |out| wire::put(&header, out));
        Some(out.len())
    }

    fn report(&mut self, now: Instant) -> Report {
        self.report_at.take_if(|_| !self.inbox.is_lacking());
        self.reported_at = now;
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
        let loss = self.route.loss();
        let outbox::Parcel { bytes, sent, times_lacked, .. } = self.outbox.get(parcel);
        let is_repair = *times_lacked > 0;
        let cut = || Layout::new(bytes.len(), self.size - OVERHEAD, loss);
        let layout = sent.map_or_else(cut, |sent| sent.layout);
        let mut indices = Vec::from_iter((0..layout.pieces()).filter(|it| done >> it & 1 == 0));
        // Parity goes along with the last original.
        let fitting = room.div_ceil(layout.size());
        if let Some(first_left) = indices.get(fitting).filter(|it| **it < layout.originals) {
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
