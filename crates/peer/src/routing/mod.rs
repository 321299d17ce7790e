//! The routes between groups, who is taken to be down, and who waits for which answer.
//!
//! The failure detector, the replica, the peers' scores and other groups' warnings all report to
//! one table of health. Every role chooses its routes by that table alone.

mod failover;
pub mod failure_detector;
mod nearest;
pub mod pairing;
mod ping_timeout;
pub mod route_health;
pub mod scale;
pub mod table;
mod warnings;
pub mod watches;

use failure_detector::FailureDetector;
use harbourline_types::{GroupId, Micros, PeerId, SEATS, Seat};
use pairing::{ROUTES, SPARE};
use route_health::RouteHealth;
use scale::Scale;
use table::RouteTable;
use watches::Watches;

/// A round trip of up to this is within one site.
const NEAR: Micros = 10_000;

/// What the replica knows of another member.
#[derive(Clone, Copy, Default)]
pub struct Attendance {
    pub has_slot: bool,
    /// Whether it has lately said that it is much slower than the others.
    pub is_slowest: bool,
    /// Whether it is late or absent.
    pub is_silent: bool,
    pub last_heard: Option<Micros>,
    /// When it was last proved to have broken the rules.
    pub last_caught: Option<Micros>,
}

pub struct Routing {
    me: PeerId,
    pub health: RouteHealth,
    pub table: RouteTable,
    pub detector: FailureDetector,
    pub watches: Watches,
    pub nearest: nearest::Nearest,
    /// This peer's seat, or for the spare that of the nearest other member.
    beside: Seat,
    is_spread: bool,
    /// Whether clients' inputs and their answers must pass no gateway, as where accounts are private (A12).
    pub shuns_gateways: bool,
    scale: Scale,
    members: [Attendance; SEATS],
    warner: warnings::Warner,
    /// The groups in which a member has lately failed or come back.
    changed: Vec<GroupId>,
    /// The routes that spares have lately taken over.
    moved: Vec<(GroupId, Seat)>,
}

impl Routing {
    /// `least_wait` is the least time before another route is tried, on a network that is not
    /// quick.
    pub fn new(me: PeerId, groups: usize, least_wait: Micros) -> Routing {
        Routing {
            me,
            health: RouteHealth::new(me.group(), groups),
            table: RouteTable::new(me, groups, least_wait),
            detector: FailureDetector::new(least_wait),
            watches: Watches::default(),
            nearest: Default::default(),
            beside: Seat::wrapping(me.seat().index() % ROUTES),
            is_spread: false,
            shuns_gateways: false,
            scale: Scale::FULL,
            members: [Attendance { has_slot: true, ..Attendance::default() }; SEATS],
            warner: Default::default(),
            moved: Vec::new(),
            changed: Vec::new(),
        }
    }

    /// Notes which working member this peer is `beside`, and the longest round trip in its group.
    pub fn set_site(&mut self, beside: Option<Seat>, is_spread: bool, span: Micros) {
        (self.beside, self.is_spread) = (beside.unwrap_or(self.beside), is_spread);
        self.nearest.near = (span / 4).max(NEAR);
    }

    /// The route to use for `group`. Sharing one saves packets, but between sites costs long hops.
    pub fn seat(&mut self, now: Micros, group: GroupId) -> Seat {
        let (health, me) = (&self.health, self.me);
        let has_changed_places = health.route_of(me) != me.seat();
        let nearest = self.is_spread.then(|| match group == me.group() && !has_changed_places {
            true => self.beside,
            false => {
                let members = Seat::ALL.map(|seat| PeerId::new(group, seat));
                let usable = members.map(|it| it != me && health.route_of(it) != SPARE);
                let seat = self.nearest.seat(now, health.server(group, self.beside), usable);
                health.route_of(PeerId::new(group, seat))
            }
        });
        self.table.prefer(group, nearest, nearest.is_some_and(|seat| seat != self.beside));
        self.table.seat(now, group, &self.health)
    }

    /// Where to send a client's input that is bound for `group` by the route `seat`.
    pub fn next_hop(&self, group: GroupId, seat: Seat) -> PeerId {
        match self.shuns_gateways {
            true => self.health.server(group, seat),
            false => self.public_hop(group, seat),
        }
    }

    /// Whether `peer` can be the next hop of an input for `group`, and so may say what became of it.
    pub fn may_answer_for(&self, peer: PeerId, group: GroupId) -> bool {
        peer.group() == group || peer.group() == self.me.group() && !self.shuns_gateways
    }

    /// Where to ask for what anyone may see, which a group's brokers can get once between them.
    pub fn public_hop(&self, group: GroupId, seat: Seat) -> PeerId {
        let is_direct = self.table.is_direct(group, seat) || seat == self.health.own_route(self.me);
        self.health.server(if is_direct { group } else { self.me.group() }, seat)
    }

    /// The nearest working member of `group` (R7). The one with no route works only while another has failed.
    pub fn seat_for_words(&mut self, now: Micros, group: GroupId) -> Seat {
        let (health, idle) = (&self.health, self.health.server(group, SPARE).seat().index());
        let mut works = Seat::ALL.map(|it| !health.has_failed(now, PeerId::new(group, it)));
        works[idle] &= (0..SEATS).any(|seat| seat != idle && !works[seat]);
        self.nearest.seat(now, health.server(group, self.beside), works)
    }

    /// The groups whose members' health has changed since this was last asked.
    pub fn take_changes(&mut self) -> Vec<GroupId> {
        std::mem::take(&mut self.changed)
    }

    /// The routes that spares have taken over since this was last asked, each with the spare's group.
    pub fn take_moves(&mut self) -> Vec<(GroupId, Seat)> {
        std::mem::take(&mut self.moved)
    }
}
