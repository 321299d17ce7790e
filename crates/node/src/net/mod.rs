//! All of a peer's connections, on one port and one thread.

mod admit;
pub mod greeting;
mod links;
mod lossy;
mod reading;
mod sessions;
mod socket;
mod stream;
mod tcp;
#[cfg(test)]
mod tests;
mod udp;
mod writing;

use crate::Limits;
use crate::admin::{Counters, Filter};

use harbourline_link::{
    rustls::{ClientConfig, ServerConfig},
    tls,
};
use harbourline_types::{Committee, Genesis, PeerId, SecretKey, io::Event};
use hashbrown::HashMap;
use links::{Link, Resolver};
use mio::net::TcpListener;
use mio::{Events, Interest, Registry, Token, Waker};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};
use stream::Stream;

/// Lower tokens are the caller's, and higher ones are connections.
const LISTENER: Token = Token(15);
/// From connecting to knowing who is there.
const HANDSHAKE_TIME: Duration = Duration::from_secs(5);

/// Names a connection, and is never reused. A session has its connection's.
type Id = u64;

pub struct Settings {
    pub genesis: Arc<Genesis>,
    pub id: PeerId,
    pub key: SecretKey,
    pub listen: SocketAddr,
    pub addresses: BTreeMap<String, String>,
    pub limits: Limits,
    /// Connections that are in their handshake or on their way out.
    pub max_strangers: usize,
    pub max_udp_sockets: usize,
    /// Whether mates are to link with it beside another run of its key, as tests of twins need.
    pub may_be_twin: bool,
    /// Whether links get couriers before they have lost a packet, as tests need.
    pub wants_couriers: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Role {
    /// We dialled it, and wait for TCP, then TLS, then its hello.
    Dialled(PeerId, links::Stage),
    /// It dialled us, and is not yet known.
    Accepted,
    /// Whatever it sends is ignored, until it closes or its time is up.
    Ignored,
    Peer(PeerId),
    Session,
}

struct Connection {
    stream: Stream,
    role: Role,
    source: IpAddr,
    /// When it is closed, unless it is a peer's by then. A session's moves on as it speaks.
    /// A peer's is when TCP's figures are next looked at.
    deadline: Instant,
    /// Whether it is in [`Network::unread`] or [`Network::unwritten`].
    unread: bool,
    unwritten: bool,
    /// Whether its end is waiting behind what it sent.
    ending: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Deadline(Id),
    Dial(PeerId),
    Read(Id),
    Courier(Id),
    Accept,
}

pub struct Network {
    settings: Settings,
    registry: Registry,
    listener: TcpListener,
    server: Arc<ServerConfig>,
    dialler: Arc<ClientConfig>,
    /// Each group's members, as far as greetings and the core have shown them.
    committees: std::collections::BTreeMap<harbourline_types::GroupId, Arc<Committee>>,
    /// The members of this peer's own group. Only the core knows when one of them may be let go.
    mates: Arc<Committee>,
    /// Tells this process from another with the same key.
    run: u64,
    /// While this is set it links with no peer, and takes no handover from one.
    pub is_held: bool,
    connections: HashMap<Id, Connection>,
    last_id: Id,
    links: Vec<Link>,
    resolver: Resolver,
    /// Connections that are neither a peer's nor a session, oldest first.
    strangers: Vec<(Id, IpAddr)>,
    /// The addresses from which clients have lately connected, while there was no flood.
    regulars: harbourline_flow::Generations<hashbrown::HashSet<IpAddr>>,
    sessions: sessions::Census,
    filter: Filter,
    timers: BTreeSet<(Instant, Timer)>,
    unread: VecDeque<Id>,
    unwritten: writing::Queues,
    events: Vec<Event>,
    scratch: Box<[u8]>,
    now: Instant,
    pub counters: Counters,
}

impl Network {
    pub fn new(settings: Settings, registry: &Registry, waker: Arc<Waker>) -> io::Result<Network> {
        let mut listener = admit::listen(settings.listen)?;
        registry.register(&mut listener, LISTENER, Interest::READABLE)?;
        let now = Instant::now();
        let genesis = settings.genesis.clone();
        Ok(Network {
            registry: registry.try_clone()?,
            listener,
            server: tls::server_config(settings.genesis.id(), &settings.key),
            dialler: tls::peer_config(genesis.id(), &settings.key),
            committees: genesis
                .groups()
                .filter_map(|g| genesis.committee(g))
                .map(|it| (it.group(), Arc::new(it)))
                .collect(),
            mates: genesis
                .committee(settings.id.group())
                .ok_or(io::ErrorKind::InvalidInput)?
                .into(),
            run: rand::random(),
            is_held: false,
            connections: HashMap::new(),
            last_id: LISTENER.0 as Id,
            links: (0..genesis.group_span() * harbourline_types::SEATS)
                .map(|_| Link::new(now))
                .collect(),
            resolver: Resolver::new(waker),
            strangers: Vec::new(),
            regulars: Default::default(),
            sessions: sessions::Census::default(),
            filter: Filter::default(),
            timers: BTreeSet::new(),
            unread: VecDeque::new(),
            unwritten: Default::default(),
            events: Vec::new(),
            scratch: vec![0; reading::PEER_READ].into(),
            now,
            counters: Counters::default(),
            settings,
        })
    }

    pub fn listening(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// When [`Network::receive`] must next be called, if no socket is ready before.
    pub fn next_wake(&self) -> Instant {
        if !self.events.is_empty() || !self.unread.is_empty() || !self.unwritten.is_empty() {
            return self.now;
        }
        self.timers.first().map_or(self.now + Duration::from_secs(3600), |timer| timer.0)
    }

    /// Reads what is ready and runs the timers that are due.
    pub fn receive(&mut self, ready: &Events) -> impl Iterator<Item = Event> {
        self.now = Instant::now();
        for event in ready {
            match event.token() {
                LISTENER => self.accept(),
                _ => self.note_ready(event),
            }
        }
        self.read_some();
        self.finish_lookups();
        while let Some(&(due, timer)) = self.timers.first()
            && due <= self.now
        {
            self.timers.pop_first();
            match timer {
                Timer::Deadline(id) => self.check_deadline(id),
                Timer::Dial(peer) => self.redial(peer),
                Timer::Read(id) => self.unread.push_back(id),
                Timer::Courier(id) => self.wake_courier(id),
                Timer::Accept => self.accept(),
            }
        }
        self.events.drain(..)
    }

    /// Connections that lost frames to the old filter are closed, as a real cut would have
    /// ended them. So the core hears of a new link, and knows to send again.
    pub fn set_filter(&mut self, filter: Filter) {
        let old = std::mem::replace(&mut self.filter, filter);
        let lifted =
            |old: &[PeerId], new: &[PeerId], peer| old.contains(peer) && !new.contains(peer);
        let Filter { deaf_to, mute_to, clients } = &self.filter;
        let healed = self.connections.iter().filter(|(_, connection)| match &connection.role {
            Role::Peer(peer) => {
                lifted(&old.deaf_to, deaf_to, peer) || lifted(&old.mute_to, mute_to, peer)
            }
            Role::Session => old.clients && !clients,
            role => *role == Role::Ignored,
        });
        for id in healed.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.close(id, &"the filter changed");
        }
    }

    fn add(
        &mut self,
        mut stream: Stream,
        role: Role,
        source: IpAddr,
        time: Duration,
    ) -> io::Result<Id> {
        self.last_id += 1;
        let (id, deadline) = (self.last_id, self.now + time);
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.registry.register(&mut stream.socket.tcp, Token(id as usize), interest)?;
        let (unread, unwritten, ending) = Default::default();
        let connection = Connection { stream, role, source, deadline, unread, unwritten, ending };
        self.connections.insert(id, connection);
        self.timers.insert((deadline, Timer::Deadline(id)));
        Ok(id)
    }

    fn role(&self, id: Id) -> Option<Role> {
        self.connections.get(&id).map(|connection| connection.role)
    }

    fn set_role(&mut self, id: Id, role: Role) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.role = role;
            if let Role::Peer(_) = role {
                connection.deadline = self.now;
                connection.stream.keep_buffers();
                connection.stream.socket.delay_acks();
            }
        }
        if matches!(role, Role::Peer(_) | Role::Session) {
            self.strangers.retain(|stranger| stranger.0 != id);
        }
    }

    fn close(&mut self, id: Id, why: &dyn std::fmt::Display) {
        let Some(Connection { role, source, .. }) = self.connections.remove(&id) else { return };
        match role {
            Role::Dialled(peer, _) => self.dial_failed(peer, why),
            Role::Peer(peer) => self.link_broke(peer, id, why),
            Role::Session => self.session_ended(id, source),
            Role::Accepted | Role::Ignored => {
                tracing::debug!(%source, %why, "closed a stranger's connection");
                self.strangers.retain(|stranger| stranger.0 != id);
            }
        }
    }

    fn check_deadline(&mut self, id: Id) {
        match self.connections.get(&id) {
            None | Some(Connection { role: Role::Peer(_), .. }) => {}
            Some(open) if open.deadline > self.now => {
                self.timers.insert((open.deadline, Timer::Deadline(id)));
            }
            Some(_) => self.close(id, &"timed out"),
        }
    }
}
