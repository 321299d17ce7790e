//! Gives a link a courier, its UDP socket and its timer. The courier chooses between TCP and datagrams, and
//! while it is idle the link's frames do not pass through it.

use super::tcp;
use super::udp::Udp;
use super::{Connection, Id, Network, Role, Stream, Timer};
use crate::admin::{Counters, LinkStatus, Transport};
use bytes::BytesMut;
use harbourline_courier::{Courier, MARK, Tcp};
use harbourline_link::{rustls, wire};
use harbourline_types::PeerId;

use mio::{Interest, Token};
use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

/// Added to a connection's token, it makes that of its UDP socket.
pub const UDP: usize = 1 << (usize::BITS - 2);
/// With a shorter round trip, TCP makes light of a few losses.
const NEAR: Duration = Duration::from_millis(5);
const NEAR_LOSSES: u64 = 8;
/// How often TCP's figures are looked at, while a link is used. A look is a system call, so a near
/// link that has lost nothing gets fewer.
const LOOK_EVERY: Duration = Duration::from_millis(40);
const LOOK_NEAR_EVERY: Duration = Duration::from_millis(400);
/// How often the timers of a courier run while its socket is full.
const WHILE_BLOCKED: Duration = Duration::from_millis(10);
/// How long a link goes without a UDP socket that could not be opened, or was flooded.
const REOPEN_AFTER: Duration = Duration::from_secs(60);
/// A socket that is not needed is closed, but the other end cannot have one opened more often than this.
const OPEN_EVERY: Duration = Duration::from_secs(1);
/// What the kernel takes of a courier's bytes beyond TCP's window. They would hold up all that follows them.
const UNSENT: u32 = 32 << 10;
const SECRET_LABEL: &[u8] = b"EXPORTER-harbourline-courier";

/// What a connection has more, once it has a courier.
pub struct Lossy {
    pub courier: Courier,
    /// Without one, everything goes by the stream.
    pub udp: Option<Udp>,
    /// When a socket may next be opened.
    open_at: Instant,
    /// Whether the kernel has been told to keep to [`UNSENT`].
    is_sparing: bool,
    /// Datagrams that wait for room in the socket, and the size of each.
    unsent: Vec<u8>,
    size: usize,
    /// The time of its entry in [`Network::timers`].
    wake: Option<Instant>,
}

impl Lossy {
    fn new(tls: &rustls::Connection, tcp: Tcp, now: Instant) -> io::Result<Lossy> {
        let secret = |context: &[u8]| {
            tls.export_keying_material([0; 32], SECRET_LABEL, Some(context))
                .map_err(io::Error::other)
        };
        let secrets = [&secret(b"dialler")?, &secret(b"listener")?];
        let courier = Courier::new(secrets, matches!(tls, rustls::Connection::Client(_)), tcp, now);
        Ok(Lossy {
            courier,
            udp: None,
            open_at: now,
            is_sparing: false,
            unsent: Vec::new(),
            size: 0,
            wake: None,
        })
    }

    pub fn is_readable(&self) -> bool {
        self.udp.as_ref().is_some_and(|udp| udp.is_readable)
    }

    /// Reads datagrams, appends what is now in order to `incoming`, and returns how much it read.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        incoming: &mut BytesMut,
        counters: &mut Counters,
    ) -> io::Result<usize> {
        let Lossy { courier, udp: Some(udp), .. } = self else { return Ok(0) };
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
        while !self.courier.is_idle() {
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

impl Stream {
    fn set_sparing(&mut self, is_sparing: bool) {
        if let Some(lossy) = self.lossy.as_mut().filter(|it| it.is_sparing != is_sparing) {
            lossy.is_sparing = is_sparing;
            // Zero stands for the host's own limit. A kernel that refuses only makes a change of way slower.
            let socket = socket2::SockRef::from(&self.socket.tcp);
            drop(socket.set_tcp_notsent_lowat(if is_sparing { UNSENT } else { 0 }));
        }
    }
}

impl Network {
    /// Shows a link's courier how TCP is doing, if that is due. A far link has one from the start, since
    /// megabytes may be waiting for it, and a near one once it has lost many packets.
    pub(super) fn consider_courier(&mut self, id: Id) {
        let Some(open) = self.connections.get_mut(&id) else { return };
        let Stream { lossy, tls, socket, .. } = &open.stream;
        if open.deadline > self.now || !wire::has_couriers(tls) {
            return;
        }
        open.deadline = self.now + LOOK_EVERY;
        let Ok(info) = tcp::info(&socket.tcp) else { return };
        let is_calm = lossy.is_none() && info.least_trip < NEAR && info.tcp.lost <= NEAR_LOSSES;
        if !is_calm || self.settings.wants_couriers {
            self.show_courier(id, Some(info)).unwrap_or_else(|error| self.close(id, &error));
        } else if info.tcp.lost == 0 {
            open.deadline = self.now + LOOK_NEAR_EVERY;
        }
    }

    /// Makes the courier if need be, lets it choose, and gives it what its choice takes.
    fn show_courier(&mut self, id: Id, info: Option<tcp::Info>) -> io::Result<()> {
        let (now, Some(Connection { stream, .. })) = (self.now, self.connections.get_mut(&id))
        else {
            return Ok(());
        };
        let Lossy { courier, .. } = match &mut stream.lossy {
            Some(lossy) => lossy.as_mut(),
            none => {
                let tcp = info.as_ref().map(|info| info.tcp).unwrap_or_default();
                none.insert(Box::new(Lossy::new(&stream.tls, tcp, now)?))
            }
        };
        if self.settings.wants_couriers {
            courier.insist(now);
        } else if let Some(info) = &info {
            courier.look(info.tcp, now);
        }
        // TCP finds out how large a packet may be, and a datagram's headers are smaller than its own.
        info.inspect(|info| courier.set_size(info.segment));
        self.tend_courier(id);
        Ok(())
    }

    /// Opens or closes a courier's socket, by whether it is idle.
    fn fit_socket(&mut self, id: Id) {
        let lossy = self.connections.get(&id).and_then(|open| open.stream.lossy.as_ref());
        let Some(Lossy { courier, udp, open_at, .. }) = lossy.map(Box::as_ref) else { return };
        let (udp, wait) = match (courier.is_idle(), udp) {
            (true, Some(_)) => (None, OPEN_EVERY),
            (false, None) if *open_at <= self.now => {
                let warn = |error: &_| tracing::warn!(%error, "a link has no UDP socket");
                (self.open_udp(id).inspect_err(warn).ok(), REOPEN_AFTER)
            }
            _ => return,
        };
        if let Some(lossy) = self.connections.get_mut(&id).and_then(|it| it.stream.lossy.as_mut()) {
            (lossy.udp, lossy.open_at, lossy.unsent) = (udp, self.now + wait, Vec::new());
        }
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
            });
        if is_next {
            let taken = self.show_courier(id, None).and_then(|()| {
                self.connections.get_mut(&id).map_or(Ok(()), |open| open.stream.pass_mark())
            });
            taken.unwrap_or_else(|error| self.close(id, &error));
        }
        is_next
    }

    pub(super) fn note_udp_ready(&mut self, id: Id, event: &mio::event::Event) {
        let Some(Connection { stream, unread, .. }) = self.connections.get_mut(&id) else { return };
        let Some(Lossy { udp: Some(udp), .. }) = stream.lossy.as_deref_mut() else { return };
        udp.is_readable |= event.is_readable() || event.is_error();
        if udp.is_readable && !std::mem::replace(unread, true) {
            self.unread.push_back(id);
        }
        if event.is_writable() && std::mem::take(&mut udp.is_blocked) {
            self.writer(id);
        }
    }

    /// Runs a courier's timers.
    pub(super) fn wake_courier(&mut self, id: Id) {
        let Some(Connection { stream, .. }) = self.connections.get_mut(&id) else { return };
        let Some(lossy) = &mut stream.lossy else { return };
        lossy.wake = None;
        lossy.courier.expire(self.now);
        // An end that cannot see TCP's figures sees no losses.
        let info = tcp::info(&stream.socket.tcp).unwrap_or_default();
        self.show_courier(id, Some(info)).unwrap_or_else(|error| self.close(id, &error));
    }

    /// After a read or a look: has the courier send what is due, or wait for it.
    pub(super) fn tend_courier(&mut self, id: Id) {
        let Some(Connection { stream, .. }) = self.connections.get_mut(&id) else { return };
        let Some(Lossy { courier, .. }) = stream.lossy.as_deref_mut() else { return };
        let mark = courier.mark(self.now);
        if courier.is_idle() {
            return self.time_courier(id);
        }
        let has_output =
            courier.has_datagram(Instant::now()) || courier.has_for_stream() && !stream.blocked;
        mark.inspect(|mark| stream.push_plain(mark));
        self.time_courier(id);
        if has_output || mark.is_some() {
            self.writer(id);
        }
    }

    /// Fits a courier's sockets to how it stands, and moves its timer to its next wake.
    pub(super) fn time_courier(&mut self, id: Id) {
        let Some(Connection { stream, .. }) = self.connections.get_mut(&id) else { return };
        let Some(Lossy { courier, udp, .. }) = stream.lossy.as_deref() else { return };
        let is_unfit = courier.is_idle() == udp.is_some();
        stream.set_sparing(courier.is_marked());
        if is_unfit {
            self.fit_socket(id);
        }
        let lossy = self.connections.get_mut(&id).and_then(|open| open.stream.lossy.as_mut());
        let Some(lossy) = lossy else { return };
        let is_blocked = lossy.udp.as_ref().is_some_and(|udp| udp.is_blocked);
        // What is due already is done by the next flush, and must not keep this turn's timers running.
        let soonest = self.now + if is_blocked { WHILE_BLOCKED } else { Duration::from_nanos(1) };
        let open_at = (lossy.udp.is_none() && !lossy.courier.is_idle()).then_some(lossy.open_at);
        let wake = lossy
            .courier
            .next_wake()
            .into_iter()
            .chain(open_at)
            .min()
            .map(|wake| wake.max(soonest));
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
            if let Some(stream) = self.writer(id).filter(|stream| stream.lossy.is_some()) {
                stream.set_sparing(false);
                stream.blocked = false;
                stream.lossy.iter_mut().for_each(|lossy| lossy.courier.give_up(now));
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
