//! Hands a link that loses packets to a courier, which sends datagrams. On one that loses none, TCP is as
//! quick and takes less processor time (journal 1080).
//!
//! Either end may begin, by sending [`MARK`] in place of a frame, and the other then does the same.
//! After its mark an end's frames go through its courier, and its TLS stream carries what that gives it.

use super::tcp;
use super::udp::Udp;
use super::{Connection, Id, Network, Role, Stream, Timer};
use crate::admin::{Counters, LinkStatus, Transport};
use bytes::BytesMut;
use harbourline_courier::Courier;
use harbourline_link::{frame, rustls, wire};
use harbourline_types::PeerId;

use mio::{Interest, Token};
use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

/// No frame is this long.
pub const MARK: [u8; frame::PREFIX] = [0xff, 0xff, 0xff, 0xfe];
/// Added to a connection's token, it makes that of its UDP socket.
pub const UDP: usize = 1 << (usize::BITS - 2);
/// With a shorter round trip, TCP makes light of a few losses.
const NEAR: Duration = Duration::from_millis(5);
const NEAR_LOSSES: u64 = 8;
/// How often a link with no courier is looked at, while it is used. A look is a system call, so a near
/// link that has lost nothing gets fewer.
const LOOK_EVERY: Duration = Duration::from_millis(40);
const LOOK_NEAR_EVERY: Duration = Duration::from_millis(400);
/// How often the timers of a courier run while its socket is full.
const WHILE_BLOCKED: Duration = Duration::from_millis(10);
/// How long a link goes without a UDP socket that could not be opened, or was flooded.
const REOPEN_AFTER: Duration = Duration::from_secs(60);
const SECRET_LABEL: &[u8] = b"EXPORTER-harbourline-courier";

/// What a connection has more, once it has a courier.
pub struct Lossy {
    pub courier: Courier,
    /// Without one, everything goes by the stream.
    pub udp: Option<Udp>,
    /// When a socket may next be opened.
    open_at: Instant,
    /// Whether the other end's mark has come. Its datagrams wait in the socket until then.
    pub is_marked: bool,
    /// Datagrams that wait for room in the socket, and the size of each.
    unsent: Vec<u8>,
    size: usize,
    /// The time of its entry in [`Network::timers`].
    wake: Option<Instant>,
}

impl Lossy {
    fn new(tls: &rustls::Connection, round_trip: Duration, now: Instant) -> io::Result<Lossy> {
        let secret = |context: &[u8]| {
            tls.export_keying_material([0; 32], SECRET_LABEL, Some(context))
                .map_err(io::Error::other)
        };
        let mut secrets = [&secret(b"dialler")?, &secret(b"listener")?];
        if let rustls::Connection::Server(_) = tls {
            secrets.reverse();
        }

        let courier = Courier::new(secrets, round_trip, now);
        Ok(Lossy {
            courier,
            udp: None,
            open_at: now,
            is_marked: false,
            unsent: Vec::new(),
            size: 0,
            wake: None,
        })
    }

    pub fn is_readable(&self) -> bool {
        self.is_marked && self.udp.as_ref().is_some_and(|udp| udp.is_readable)
    }

    /// Reads datagrams, appends what is now in order to `incoming`, and returns how much it read.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        incoming: &mut BytesMut,
        counters: &mut Counters,
    ) -> io::Result<usize> {
        let Lossy { courier, udp: Some(udp), is_marked: true, .. } = self else { return Ok(0) };
        let length = udp.receive(scratch, counters, |datagram, arrived| {
            courier.take_datagram(datagram, arrived, incoming).map_err(io::Error::other)
        })?;
        // Someone forges the other end's address. The kernel drops that for less than we can.
        if courier.is_flooded() {
            tracing::warn!(
                "a link's UDP socket is flooded with forgeries, and is closed for a while"
            );
            (self.udp, self.open_at) = (None, Instant::now() + REOPEN_AFTER);
        }
        Ok(length)
    }

    /// Sends datagrams until there are no more, or the socket is full.
    pub fn flush(&mut self, counters: &mut Counters) {
        loop {
            if let Some(udp) = &mut self.udp {
                self.unsent.drain(..udp.send(&self.unsent, self.size, counters));
                if udp.is_blocked {
                    return;
                }
            }
            match self.courier.next_datagrams(Instant::now(), &mut self.unsent) {
                Some(size) => self.size = size,
                None => return,
            }
        }
    }
}

impl Network {
    /// Gives a link a courier if TCP has lost packets on it.
    pub(super) fn consider_courier(&mut self, id: Id) {
        let Some(open) = self.connections.get_mut(&id) else { return };
        let Stream { lossy, tls, socket, .. } = &open.stream;
        if lossy.is_some() || open.deadline > self.now || !wire::has_couriers(tls) {
            return;
        }
        let Ok(tcp::Info { figures, least_trip, .. }) = tcp::info(&socket.tcp) else { return };
        let has_lost = figures.lost > if least_trip < NEAR { NEAR_LOSSES } else { 0 };
        // A packet that was sent again for nothing counts as lost until the other end says so.
        let is_sure = std::mem::replace(&mut open.has_lost, has_lost) && has_lost;
        let gap = if least_trip < NEAR && figures.lost == 0 { LOOK_NEAR_EVERY } else { LOOK_EVERY };
        open.deadline = self.now + gap + figures.round_trip * u32::from(has_lost);
        if is_sure || self.settings.wants_couriers {
            self.begin_courier(id).unwrap_or_else(|error| self.close(id, &error));
        }
    }

    fn begin_courier(&mut self, id: Id) -> io::Result<()> {
        let stream = self.connections.get_mut(&id).map(|open| &mut open.stream);
        let Some(stream) = stream.filter(|it| it.lossy.is_none()) else { return Ok(()) };
        let round_trip = tcp::info(&stream.socket.tcp).map_or(NEAR, |it| it.least_trip);
        let lossy = Lossy::new(&stream.tls, round_trip, self.now)?;
        stream.push_raw(&MARK);
        stream.lossy = Some(Box::new(lossy));
        self.wake_courier(id);
        Ok(())
    }

    fn open_udp(&self, id: Id) -> io::Result<Udp> {
        let all = self.connections.values().filter_map(|open| open.stream.lossy.as_ref());
        if all.filter(|lossy| lossy.udp.is_some()).count() >= self.settings.max_udp_sockets {
            return Err(io::Error::other("the limit on open files is too low"));
        }
        let mut udp = Udp::beside(&self.connections[&id].stream.socket.tcp)?;
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.registry.register(&mut udp.socket, Token(id as usize + UDP), interest)?;
        Ok(udp)
    }

    /// Takes the other end's mark, if that is what comes next, and says whether it did.
    pub(super) fn take_mark(&mut self, id: Id) -> bool {
        let is_next =
            self.connections.get(&id).is_some_and(|Connection { stream, role, .. }| {
                matches!(role, Role::Peer(_))
                    && stream.incoming.starts_with(&MARK)
                    && wire::has_couriers(&stream.tls)
                    && !stream.lossy.as_ref().is_some_and(|lossy| lossy.is_marked)
            });
        if is_next {
            let taken = self.begin_courier(id).and_then(|()| {
                self.connections.get_mut(&id).map_or(Ok(()), |open| open.stream.pass_mark())
            });
            taken.unwrap_or_else(|error| self.close(id, &error));
        }
        is_next
    }

    pub(super) fn note_udp_ready(&mut self, id: Id, event: &mio::event::Event) {
        let Some(Connection { stream, unread, .. }) = self.connections.get_mut(&id) else { return };
        let Some(Lossy { udp: Some(udp), is_marked, .. }) = stream.lossy.as_deref_mut() else {
            return;
        };
        udp.is_readable |= event.is_readable() || event.is_error();
        if udp.is_readable && *is_marked && !std::mem::replace(unread, true) {
            self.unread.push_back(id);
        }
        if event.is_writable() && std::mem::take(&mut udp.is_blocked) {
            self.writer(id);
        }
    }

    /// Runs a courier's timers.
    pub(super) fn wake_courier(&mut self, id: Id) {
        let (now, lossy) =
            (self.now, self.connections.get(&id).and_then(|it| it.stream.lossy.as_ref()));
        let opened =
            lossy.filter(|it| it.udp.is_none() && it.open_at <= now).map(|_| self.open_udp(id));
        let Some(stream) = self.writer(id) else { return };
        let Some(lossy) = &mut stream.lossy else { return };
        if let Some(udp) = opened {
            lossy.udp =
                udp.inspect_err(|error| tracing::warn!(%error, "a link has no UDP socket")).ok();
            lossy.open_at = now + REOPEN_AFTER;
        }
        lossy.wake = None;
        lossy.courier.expire(now);
        // TCP finds out how large a packet may be, and a datagram's headers are smaller than its own.
        if !lossy.courier.sends_datagrams()
            && let Ok(info) = tcp::info(&stream.socket.tcp)
        {
            lossy.courier.set_size(info.segment);
        }
    }

    /// After a read: has the courier send what is due, or wait for it.
    pub(super) fn tend_courier(&mut self, id: Id) {
        let lossy = self.connections.get(&id).and_then(|open| open.stream.lossy.as_ref());
        match lossy.map(|lossy| lossy.courier.has_output(Instant::now())) {
            Some(true) => _ = self.writer(id),
            Some(false) => self.time_courier(id),
            None => {}
        }
    }

    /// Moves a courier's timer to its next wake.
    pub(super) fn time_courier(&mut self, id: Id) {
        let lossy = self.connections.get_mut(&id).and_then(|open| open.stream.lossy.as_mut());
        let Some(lossy) = lossy else { return };
        let is_blocked = lossy.udp.as_ref().is_some_and(|udp| udp.is_blocked);
        let soonest = is_blocked.then(|| self.now + WHILE_BLOCKED);
        let wake = lossy.courier.next_wake().map(|wake| soonest.map_or(wake, |it| it.max(wake)));
        if let Some(old) = std::mem::replace(&mut lossy.wake, wake) {
            self.timers.remove(&(old, Timer::Courier(id)));
        }
        self.timers.extend(wake.map(|wake| (wake, Timer::Courier(id))));
    }

    /// Writes all that the sockets take, before the process ends. The kernel goes on sending only by TCP.
    pub fn finish(&mut self) {
        self.flush(Duration::MAX);
        for id in Vec::from_iter(self.connections.keys().copied()) {
            let now = self.now;
            if let Some(lossy) = self.writer(id).and_then(|stream| stream.lossy.as_mut()) {
                lossy.courier.use_stream(now, now);
            }
        }
        self.flush(Duration::MAX);
    }

    /// How each link stands.
    pub fn paths(&self) -> BTreeMap<PeerId, LinkStatus> {
        let path = |Connection { stream, role, .. }: &Connection| {
            let Role::Peer(peer) = *role else { return None };
            let (transport, figures) =
                match stream.lossy.as_ref().and_then(|lossy| lossy.courier.figures()) {
                    Some(figures) => (Transport::Udp, figures),
                    None => (Transport::Tcp, tcp::info(&stream.socket.tcp).ok()?.figures),
                };
            let path = LinkStatus {
                transport,
                round_trip_us: figures.round_trip.as_micros() as u64,
                window_bytes: figures.window as u64,
                backlog_bytes: stream.backlog() as u64,
                packets_sent: figures.sent,
                packets_lost: figures.lost,
                packets_resent: figures.resent,
            };
            Some((peer, path))
        };
        self.connections.values().filter_map(path).collect()
    }
}
