//! Accepts connections and learns who made them. Peers are told from clients only after the
//! handshake, so a full house of clients never keeps a peer out.

use super::{HANDSHAKE_TIME, Id, Network, Role, Stream, Timer};
use harbourline_link::address::{range, subscriber};
use harbourline_link::wire::{Agreement, Notice};
use harbourline_link::{rustls::ServerConnection, tls};
use hashbrown::HashMap;
use mio::net::{TcpListener, TcpStream};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

const ACCEPTS_PER_TURN: usize = 64;
/// A client's address is remembered until at least this many newer ones have come.
const REGULARS: usize = 16_384;
/// A dialler's first bytes follow its connection at once, whatever the round trip.
const SPEAKS_WITHIN: Duration = Duration::from_millis(20);
const BACKLOG: i32 = 4096;
/// The wait after a failure to accept, such as running out of files.
const RETRY: Duration = Duration::from_millis(100);

/// `[::]` takes IPv4 too, whatever the machine's default, and only that on a machine without IPv6.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = match super::tcp::open(address) {
        Err(_) if address.ip() == Ipv6Addr::UNSPECIFIED => {
            return listen((Ipv4Addr::UNSPECIFIED, address.port()).into());
        }
        socket => socket?,
    };
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(TcpListener::from_std(socket.into()))
}

/// The stranger that makes room: the oldest of the busiest address in the busiest range. An address
/// comes last while it has no more of them than there are `peers` that last linked from it, and a regular
/// client's comes just before those. Among the rest, those that hold their place in silence go first.
fn first_to_go(
    strangers: &[(Id, IpAddr)],
    peers: impl Iterator<Item = IpAddr>,
    is_regular: impl Fn(&IpAddr) -> bool,
    is_silent: impl Fn(&Id) -> bool,
) -> Option<Id> {
    fn tally(addresses: impl Iterator<Item = IpAddr>) -> HashMap<IpAddr, usize> {
        let mut counts = HashMap::new();
        addresses.for_each(|address| *counts.entry(address).or_default() += 1);
        counts
    }
    let sources = || strangers.iter().map(|(_, source)| *source);
    let (peers, counts, ranges) = (tally(peers), tally(sources()), tally(sources().map(range)));
    let rank = |(id, from): &&(Id, IpAddr)| {
        let is_unknown = counts[from] > 1 || !is_regular(from);
        (
            Some(&counts[from]) > peers.get(from),
            is_unknown,
            is_silent(id),
            ranges[&range(*from)],
            counts[from],
        )
    };
    strangers.iter().rev().max_by_key(rank).map(|(id, _)| *id)
}

impl Network {
    pub(super) fn accept(&mut self) {
        let accepted = (0..ACCEPTS_PER_TURN).try_for_each(|_| {
            let (socket, address) = self.listener.accept()?;
            self.admit(socket, subscriber(address.ip()))
        });
        let wait = match accepted {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return,
            Err(error) => {
                tracing::warn!(%error, "could not accept a connection");
                RETRY
            }
            Ok(()) => Duration::from_micros(1),
        };
        self.timers.retain(|(_, timer)| *timer != Timer::Accept);
        self.timers.insert((self.now + wait, Timer::Accept));
    }

    fn admit(&mut self, socket: TcpStream, source: IpAddr) -> io::Result<()> {
        let tls = ServerConnection::new(self.server.clone()).map_err(io::Error::other)?;
        let id =
            self.add(Stream::new(socket, tls.into())?, Role::Accepted, source, HANDSHAKE_TIME)?;
        self.add_stranger(id, source);
        Ok(())
    }

    pub(super) fn add_stranger(&mut self, id: Id, source: IpAddr) {
        self.strangers.push((id, source));
        if self.strangers.len() <= self.settings.max_strangers {
            return;
        }
        let peers = self.links.iter().filter_map(|link| link.source);
        let is_regular = |from: &IpAddr| self.regulars.iter().any(|all| all.contains(from));
        let is_silent = |id: &Id| {
            self.connections.get(id).is_some_and(|it| {
                let is_due = it.deadline + SPEAKS_WITHIN <= self.now + HANDSHAKE_TIME;
                is_due && !it.unread && it.stream.tls.protocol_version().is_none()
            })
        };
        if let Some(id) = first_to_go(&self.strangers, peers, is_regular, is_silent) {
            self.counters.over_limit += 1;
            self.close(id, &"too many handshakes at once");
        }
    }

    /// Remembers a client's address. Those of a flood would push the others out.
    pub(super) fn note_regular(&mut self, source: IpAddr) {
        if 2 * self.strangers.len() < self.settings.max_strangers {
            self.regulars.with_room(|all| all.len() >= REGULARS).insert(source);
        }
    }

    /// After the handshake, a dialler with no key is a client. One with a key will say hello.
    pub(super) fn identify(&mut self, id: Id) {
        let Some(connection) = self.connections.get(&id) else { return };
        let (tls, network) = (&connection.stream.tls, *self.settings.genesis.id());
        if tls.is_handshaking() {
            return;
        }
        match (Agreement::of(tls), tls::remote_key(tls)) {
            (Agreement::Wire, None) => self.open_session(id, connection.source, false),
            (Agreement::Wire, Some(_)) => {}
            (Agreement::Notice, _) => {
                self.writer(id).into_iter().for_each(|stream| stream.push(&Notice::own(&network)));
                self.end_session(id);
            }
            (Agreement::None, _) => self.close(id, &"it named no protocol"),
        }
    }
}
