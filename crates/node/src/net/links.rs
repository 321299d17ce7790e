//! The one two-way connection to each peer, dialled by whichever side first has something to say.
//!
//! After TLS the dialler sends a hello, and sends no frames until it gets one back. If both
//! dial at once, the lower-numbered peer answers only while its own hello is unsent. So exactly
//! one connection comes up, and no frame is lost on the other.

use super::{Id, Network, Role, Stream, Timer};
use harbourline_link::{address::subscriber, frame, rustls::ClientConnection, tls, wire::Mismatch};
use harbourline_types::{Member, PeerId, Seat, io::Event};
use mio::Waker;
use std::fmt::Display;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

/// TCP doubles its wait at each try, so after a long cut it would stay silent long after healing.
/// We give up early instead, and dial again. No link's round trip may be longer than this.
const UNACKNOWLEDGED_TIME: Duration = Duration::from_secs(2);
/// The time from one dial to the next doubles between these.
const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const LAST_BACKOFF: Duration = Duration::from_secs(1);
/// A peer for which nothing has been queued this long is tried only this often.
const UNWANTED: Duration = Duration::from_secs(15);
/// A dial that arrives this soon after our own came up had crossed it.
const CROSSING: Duration = Duration::from_millis(500);
/// Bytes that may wait for a peer. Past that, the link is dropped.
const MAX_BACKLOG: usize = 32 << 20;
const MAX_WAITING: usize = 4 << 20;
/// Processes with one key that are heard at once.
const MAX_RUNS: usize = 2;
/// A mate that still has a link to another run after this long has one that answers.
const TWIN_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Connecting,
    Securing,
    Greeted,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Dial {
    /// Not before this time.
    Scheduled(Instant),
    LookingUp,
    Connection(Id),
}

#[derive(Clone, Copy)]
struct Up {
    id: Id,
    run: u64,
    since: Instant,
    dialled: bool,
}

pub struct Link {
    /// Oldest first. There are two after another group's peer restarts, until the dead one is found out,
    /// or if twins share its key on purpose. Frames go to all, so neither twin can push the other out.
    up: Vec<Up>,
    /// From when until when this mate has said that it has a link to another run of ours.
    refused: Option<Range<Instant>>,
    dial: Option<Dial>,
    /// Frames that wait for a connection; `None` if there were too many, so that all are lost.
    waiting: Option<Vec<u8>>,
    last_wanted: Option<Instant>,
    next_dial: Instant,
    failures: u32,
    /// Why it could not be talked to, as last logged.
    mismatch: Option<Mismatch>,
    /// Nothing is read from the peer before this.
    pub rested_at: Instant,
    /// Where its last connection came from, or went to.
    pub source: Option<IpAddr>,
    /// Where the operator says that it has moved, though its group has yet to record that.
    moving: Option<Member>,
}

impl Link {
    pub fn new(now: Instant) -> Link {
        let (up, waiting) = (Vec::new(), Some(Vec::new()));
        Link {
            up,
            refused: None,
            dial: None,
            waiting,
            last_wanted: None,
            next_dial: now,
            failures: 0,
            mismatch: None,
            rested_at: now,
            source: None,
            moving: None,
        }
    }
}

type Lookup = (PeerId, io::Result<Vec<SocketAddr>>);

/// Looks host names up on other threads, because the system's resolver blocks.
pub struct Resolver {
    waker: Arc<Waker>,
    results: (Sender<Lookup>, Receiver<Lookup>),
}

impl Resolver {
    pub fn new(waker: Arc<Waker>) -> Resolver {
        Resolver { waker, results: mpsc::channel() }
    }

    fn start(&self, peer: PeerId, address: String) -> io::Result<()> {
        let (results, waker) = (self.results.0.clone(), self.waker.clone());
        let look_up = move || {
            drop(results.send((peer, address.to_socket_addrs().map(Iterator::collect))));
            drop(waker.wake());
        };
        std::thread::Builder::new().name("lookup".into()).spawn(look_up).map(drop)
    }
}

impl Network {
    /// The peers that have a connection.
    pub fn linked(&self) -> Vec<PeerId> {
        (0..self.links.len() as u16)
            .map(PeerId)
            .filter(|peer| !self.links[peer.index()].up.is_empty())
            .collect()
    }

    /// Queues a frame for a peer, dialling if need be.
    pub fn send(&mut self, to: PeerId, body: &[u8]) {
        let Some(link) = self.links.get_mut(to.index()).filter(|_| to != self.settings.id) else {
            return;
        };
        link.last_wanted = Some(self.now);
        if self.filter.mute_to.contains(&to) {
            return;
        }
        if link.up.is_empty() {
            link.waiting.take_if(|waiting| waiting.len() > MAX_WAITING);
            link.waiting.iter_mut().for_each(|waiting| frame::put(body, waiting));
            let due = link.next_dial;
            return self.schedule_dial(to, due);
        }
        for at in (0..link.up.len()).rev() {
            let id = self.links[to.index()].up[at].id;
            self.consider_courier(id);
            match self.writer(id) {
                Some(stream) if stream.backlog() <= MAX_BACKLOG => stream.push(body),
                _ => self.close(id, &"it does not read"),
            }
        }
    }

    /// Leaves what `peer` sends in the kernel for a while, which soon stops it from sending.
    pub fn rest(&mut self, peer: PeerId, time: Duration) {
        if let Some(link) = self.links.get_mut(peer.index()) {
            link.rested_at = self.now + time;
        }
    }

    /// Drops the connections to a seat that has a new holder, and dials that one without delay.
    pub(super) fn relink(&mut self, peer: PeerId) {
        let link = &mut self.links[peer.index()];
        (link.failures, link.next_dial, link.refused) = (0, self.now, None);
        link.dial.take_if(|dial| !matches!(dial, Dial::Connection(_)));
        let wanted = link.last_wanted.is_some();
        let mut open: Vec<_> = link.up.iter().map(|up| up.id).collect();
        if let Some(Dial::Connection(id)) = link.dial {
            open.push(id);
        }
        open.into_iter().for_each(|id| self.close(id, &"its seat has a new holder"));
        if wanted {
            self.schedule_dial(peer, self.now);
        }
    }

    /// Has every other dial to `peer` go where it is `moving`. A handover would tell that, but it needs a
    /// quorum, and two members that have both moved have no other way to find each other.
    pub fn seek(&mut self, peer: PeerId, moving: Member) {
        let Some(link) = self.links.get_mut(peer.index()) else { return };
        (link.moving, link.failures) = (Some(moving), 0);
        if link.up.is_empty() && peer != self.settings.id {
            self.schedule_dial(peer, self.now);
        }
    }

    /// Says once why `peer` is refused, however often either side dials.
    pub(super) fn note_mismatch(&mut self, peer: PeerId, mismatch: Mismatch) {
        if self.links[peer.index()].mismatch.replace(mismatch.clone()).as_ref() != Some(&mismatch) {
            let seat = crate::seat_name(&self.settings.genesis, peer);
            tracing::error!(seat, why = %mismatch, "refusing a peer");
        }
    }

    fn schedule_dial(&mut self, peer: PeerId, due: Instant) {
        let link = &mut self.links[peer.index()];
        if link.dial.is_none_or(|dial| matches!(dial, Dial::Scheduled(later) if later > due)) {
            link.dial = Some(Dial::Scheduled(due));
            self.timers.insert((due, Timer::Dial(peer)));
        }
    }

    /// Dials `peer`, if that is still due.
    pub(super) fn redial(&mut self, peer: PeerId) {
        let link = &mut self.links[peer.index()];
        if !matches!(link.dial, Some(Dial::Scheduled(due)) if due <= self.now) {
            return;
        }
        let backoff = LAST_BACKOFF.min(FIRST_BACKOFF * (1 << link.failures.min(8)));
        link.next_dial = self.now + backoff.mul_f32(rand::random_range(0.5..1.0));
        link.failures = link.failures.saturating_add(1);
        link.dial = Some(Dial::LookingUp);
        let (link, member) = (&self.links[peer.index()], self.member(peer));
        let moving =
            link.moving.as_ref().filter(|it| it.key == member.key && link.failures % 2 == 1);
        let address = &moving.unwrap_or(member).address;
        let address = self.settings.addresses.get(address).unwrap_or(address);
        let started = match address.parse() {
            Ok(address) => self.connect(peer, &[address]),
            Err(_) => self.resolver.start(peer, address.clone()),
        };
        started.unwrap_or_else(|error| self.dial_failed(peer, &error));
    }

    pub(super) fn finish_lookups(&mut self) {
        while let Ok((peer, found)) = self.resolver.results.1.try_recv() {
            if self.links[peer.index()].dial == Some(Dial::LookingUp) {
                let started = found.and_then(|addresses| self.connect(peer, &addresses));
                started.unwrap_or_else(|error| self.dial_failed(peer, &error));
            }
        }
    }

    /// Each dial takes the next of a name's addresses.
    fn connect(&mut self, peer: PeerId, addresses: &[SocketAddr]) -> io::Result<()> {
        let link = &self.links[peer.index()];
        let dials = link.failures.saturating_sub(1) / (1 + u32::from(link.moving.is_some()));
        let turn = dials as usize % addresses.len().max(1);
        let address = addresses.get(turn).filter(|_| !self.cut_off_from(peer) && !self.is_held);
        let address = *address.ok_or(io::ErrorKind::HostUnreachable)?;
        let socket = super::tcp::dial(address)?;
        let tls = ClientConnection::new(self.dialler.clone(), tls::server_name());
        let mut stream = Stream::new(socket, tls.map_err(io::Error::other)?.into())?;
        stream.give_up_after(UNACKNOWLEDGED_TIME)?;
        stream.blocked = true;
        let role = Role::Dialled(peer, Stage::Connecting);
        let id = self.add(stream, role, address.ip(), UNACKNOWLEDGED_TIME)?;
        self.links[peer.index()].dial = Some(Dial::Connection(id));
        Ok(())
    }

    fn cut_off_from(&self, peer: PeerId) -> bool {
        self.filter.deaf_to.contains(&peer) && self.filter.mute_to.contains(&peer)
    }

    /// Lets this peer link with others from now on.
    pub fn release(&mut self) {
        self.is_held = false;
        (0..self.links.len() as u16).for_each(|peer| self.relink(PeerId(peer)));
    }

    /// Whether `peer` has a link from another run. If so it is sent an empty frame, so that one to a
    /// host which has lost power ends.
    pub(super) fn probe_other_run(&mut self, peer: PeerId, run: u64) -> bool {
        let has_other = self.links[peer.index()].up.iter().any(|up| up.run != run);
        if has_other {
            self.send(peer, &[]);
        }
        has_other
    }

    fn own_group(&self) -> [PeerId; 4] {
        Seat::ALL.map(|seat| PeerId::new(self.mates.group(), seat))
    }

    /// Whether two mates have refused this run for `time`. One alone may lie.
    fn is_refused_for(&self, time: Duration) -> bool {
        let refusals = self.own_group().map(|peer| self.links[peer.index()].refused.clone());
        refusals.iter().flatten().filter(|it| it.start + time <= it.end).count() >= 2
    }

    /// Whether the group works with another process that has this peer's key (K7).
    pub fn has_twin(&self) -> bool {
        self.is_refused_for(TWIN_AFTER)
    }

    /// Each mate links with one run, so only one run has two. The other must not follow the group
    /// through the third.
    pub(super) fn note_refusal(&mut self, peer: PeerId) {
        self.links[peer.index()].refused.get_or_insert(self.now..self.now).end = self.now;
        if self.is_refused_for(Duration::ZERO) {
            for up in self.own_group().map(|it| self.links[it.index()].up.clone()).concat() {
                self.close(up.id, &"two mates have a link to another peer with this key");
            }
        }
    }

    /// Brings up a connection whose other end has proved to be this `run` of `peer`.
    pub(super) fn take_hello(&mut self, id: Id, peer: PeerId, run: u64) {
        let Some(connection) = self.connections.get(&id) else { return };
        let dialled = connection.role != Role::Accepted;
        self.links[peer.index()].source = Some(subscriber(connection.source));
        self.links[peer.index()].refused = None;
        if peer.group() == self.mates.group() && self.is_refused_for(Duration::ZERO) {
            return self.close(id, &"two mates have a link to another peer with this key");
        }
        if !dialled {
            if self.cut_off_from(peer) || self.own_dial_wins(peer, run) {
                return self.set_role(id, Role::Ignored);
            }
            if let Err(error) = connection.stream.give_up_after(UNACKNOWLEDGED_TIME) {
                return self.close(id, &error);
            }
            self.say_hello(id, peer);
        }
        self.link_up(peer, Up { id, run, since: self.now, dialled });
    }

    fn own_dial_wins(&self, peer: PeerId, run: u64) -> bool {
        let link = &self.links[peer.index()];
        let greeted = Some(Role::Dialled(peer, Stage::Greeted));
        let crossed = |up: &Up| up.dialled && up.run == run && self.now < up.since + CROSSING;
        self.settings.id < peer
            && (matches!(link.dial, Some(Dial::Connection(id)) if self.role(id) == greeted)
                || link.up.iter().any(crossed))
    }

    fn link_up(&mut self, peer: PeerId, new: Up) {
        let link = &mut self.links[peer.index()];
        let mut replaced: Vec<_> =
            link.up.extract_if(.., |up| up.run == new.run).map(|up| up.id).collect();
        if link.up.len() == MAX_RUNS {
            replaced.push(link.up.remove(0).id);
        }
        if let Some(Dial::Connection(own)) = link.dial.take() {
            replaced.extend((own != new.id).then_some(own));
        }
        link.up.push(new);
        link.mismatch = None;
        let waiting = link.waiting.replace(Vec::new()).unwrap_or_default();
        replaced.iter().for_each(|id| drop(self.connections.remove(id)));
        self.set_role(new.id, Role::Peer(peer));
        self.consider_courier(new.id);
        self.writer(new.id).into_iter().for_each(|stream| stream.push_raw(&waiting));
        tracing::debug!(%peer, "link up");
        self.events.push(Event::LinkUp(peer));
    }

    pub(super) fn link_broke(&mut self, peer: PeerId, id: Id, why: &dyn Display) {
        let link = &mut self.links[peer.index()];
        let lasted = |up: &Up| up.id == id && self.now > up.since + LAST_BACKOFF;
        if link.up.iter().any(lasted) {
            link.failures = 0;
        }
        link.up.retain(|up| up.id != id);
        if link.up.is_empty() {
            tracing::info!(%peer, %why, "link down");
            self.counters.links_lost += 1;
            self.link_down(peer);
        }
    }

    pub(super) fn dial_failed(&mut self, peer: PeerId, why: &dyn Display) {
        let (failures, address) = (self.links[peer.index()].failures, &self.member(peer).address);
        if failures >= 8 && failures.is_power_of_two() {
            tracing::warn!(%peer, address, failures, %why, "cannot reach a peer");
        }
        let link = &mut self.links[peer.index()];
        (link.dial, link.waiting) = (None, Some(Vec::new()));
        self.link_down(peer);
    }

    fn link_down(&mut self, peer: PeerId) {
        self.events.push(Event::LinkDown(peer));
        let Link { last_wanted, next_dial, .. } = self.links[peer.index()];
        match last_wanted {
            Some(wanted) if self.now < wanted + UNWANTED => self.schedule_dial(peer, next_dial),
            Some(_) => self.schedule_dial(peer, self.now + UNWANTED),
            None => {}
        }
    }
}
