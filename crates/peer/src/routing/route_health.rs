//! The one table of health: who serves each route, and which routes are closed, as brokers and stream
//! senders both need to know.
//!
//! A route is served by the member of that seat, or by the spare while that member is out (G9). It is
//! closed if its gateway has stopped, or if the gateway says that its counterpart has. A gateway speaks
//! only of its own route, so a liar can close no route but one that it could have spoilt anyway.

use crate::routing::pairing::{ROUTES, SPARE};
use harbourline_flow::Due;
use harbourline_types::{GroupId, Micros, PeerId, SEATS, Seat};

/// How long a report holds. It is repeated sooner than that while it is true.
const LEASE: Micros = 10_000_000;
/// The same for a warning.
const WARNING_LEASE: Micros = 60_000_000;

pub struct RouteHealth {
    ours: GroupId,
    /// The members of this group that have lied, or stopped taking part in its order.
    silent: [bool; SEATS],
    /// Until when each of them is known to lie or flood.
    disgraced_until: [Micros; SEATS],
    /// For each group, until when each of its members is taken to be down.
    down_until: Vec<[Micros; SEATS]>,
    /// For each group, when one of its routes last came up after all three were down.
    back_at: Vec<Option<Micros>>,
    warnings: Vec<Warnings>,
    lapses: Due,
}

/// What a group says of itself, by way of each member of ours.
#[derive(Clone, Copy, Default)]
struct Warnings {
    /// The seat that is said to be out, and until when that holds.
    told: [Option<(Seat, Micros)>; SEATS],
    out: Option<Seat>,
}

impl Warnings {
    /// Two must agree, so that no liar can choose. Returns whether the verdict has changed.
    fn count(&mut self) -> bool {
        let named = || self.told.iter().flatten().map(|(seat, _)| *seat);
        let out = named().find(|seat| named().filter(|other| other == seat).count() >= 2);
        std::mem::replace(&mut self.out, out) != out
    }
}

impl RouteHealth {
    pub fn new(ours: GroupId, groups: usize) -> RouteHealth {
        let (down_until, warnings) = (vec![[0; SEATS]; groups], vec![Warnings::default(); groups]);
        RouteHealth {
            ours,
            silent: [false; SEATS],
            disgraced_until: [0; SEATS],
            down_until,
            back_at: vec![None; groups],
            warnings,
            lapses: Due::default(),
        }
    }

    pub fn grow(&mut self, groups: usize) {
        self.down_until.resize(groups, [0; SEATS]);
        self.back_at.resize(groups, None);
        self.warnings.resize_with(groups, Warnings::default);
    }

    /// The seat of `group` whose route the spare serves.
    pub fn out(&self, group: GroupId) -> Option<Seat> {
        self.warnings.get(group.index())?.out
    }

    /// The member of `group` that serves `route`.
    pub fn server(&self, group: GroupId, route: Seat) -> PeerId {
        PeerId::new(group, self.route_of(PeerId::new(group, route)))
    }

    /// The route that `peer` serves, or [`SPARE`] for none. The spare and a member that is out change places.
    pub fn route_of(&self, peer: PeerId) -> Seat {
        match self.out(peer.group()) {
            Some(out) if peer.seat() == out => SPARE,
            Some(out) if peer.seat() == SPARE => out,
            _ => peer.seat(),
        }
    }

    /// The route by which `me` reaches other groups itself. A member that is out keeps its links.
    pub fn own_route(&self, me: PeerId) -> Seat {
        me.seat().min(self.route_of(me))
    }

    /// The member of `group` at the other end of that.
    pub fn counterpart(&self, me: PeerId, group: GroupId) -> PeerId {
        self.server(group, Seat::wrapping(self.own_route(me).index() % ROUTES))
    }

    /// The routes to `group` that should be passed over. If that is all of them, none is better
    /// than another.
    pub fn closed(&self, now: Micros, group: GroupId) -> [bool; SEATS] {
        let each = |is_so: &dyn Fn(Seat) -> bool| Seat::ALL.map(|it| it != SPARE && is_so(it));
        let is_down = |group, route| self.is_down(now, self.server(group, route));
        let down = each(&|route| is_down(self.ours, route) || is_down(group, route));
        let silent = each(&|route| self.silent[self.server(self.ours, route).seat().index()]);
        let either: [bool; SEATS] = std::array::from_fn(|route| down[route] || silent[route]);
        let leaves_one = |closed: &[bool; SEATS]| closed[..ROUTES].contains(&false);
        [either, down, silent].into_iter().find(leaves_one).unwrap_or_default()
    }

    /// When the members on all routes to `group` were last down at once, which may be `now`.
    pub fn last_away(&self, now: Micros, group: GroupId) -> Option<Micros> {
        let is_down = |route: &Seat| self.is_down(now, self.server(group, *route));
        Seat::ALL[..ROUTES].iter().all(is_down).then_some(now).or(self.back_at[group.index()])
    }

    fn is_down(&self, now: Micros, peer: PeerId) -> bool {
        now < self.down_until[peer.group().index()][peer.seat().index()]
    }

    /// Whether `peer` is down or in disgrace.
    pub fn has_failed(&self, now: Micros, peer: PeerId) -> bool {
        self.is_down(now, peer) || self.is_in_disgrace(now, peer)
    }

    /// Whether `peer` is of this group, and has lately lied or flooded.
    pub fn is_in_disgrace(&self, now: Micros, peer: PeerId) -> bool {
        peer.group() == self.ours && now < self.disgraced_until[peer.seat().index()]
    }

    /// Notes that `peer` has lied or flooded. Only its own group holds that against it.
    pub fn disgrace(&mut self, peer: PeerId, until: Micros) {
        if peer.group() == self.ours {
            let held = &mut self.disgraced_until[peer.seat().index()];
            *held = until.max(*held);
        }
    }

    /// Returns whether that is news.
    pub fn set_silent(&mut self, seat: Seat, silent: bool) -> bool {
        std::mem::replace(&mut self.silent[seat.index()], silent) != silent
    }

    /// Returns whether that is news.
    pub fn set_down(&mut self, now: Micros, peer: PeerId, down: bool) -> bool {
        self.back_at[peer.group().index()] = self.last_away(now, peer.group());
        let until = &mut self.down_until[peer.group().index()][peer.seat().index()];
        let was_down = now < std::mem::replace(until, if down { now + LEASE } else { 0 });
        was_down != down
    }

    /// Notes that our member `by` says or has heard that `member` is out, or no longer is. Returns whether
    /// that moves a route.
    pub fn set_warning(&mut self, now: Micros, by: Seat, member: PeerId, holds: bool) -> bool {
        let warnings = &mut self.warnings[member.group().index()];
        let told = &mut warnings.told[by.index()];
        if holds {
            *told = Some((member.seat(), now + WARNING_LEASE));
            self.lapses.by(now + WARNING_LEASE);
        } else {
            told.take_if(|(seat, _)| *seat == member.seat());
        }
        warnings.count()
    }

    /// Drops the warnings that have not been repeated, and gives the groups in which that moves a route.
    pub fn lapse(&mut self, now: Micros) -> Vec<GroupId> {
        let mut moved = Vec::new();
        if self.lapses.take(now) {
            for (group, warnings) in (0..u16::MAX).map(GroupId).zip(&mut self.warnings) {
                for told in &mut warnings.told {
                    told.take_if(|(_, until)| *until <= now);
                    told.iter().for_each(|(_, until)| self.lapses.by(*until));
                }
                moved.extend(warnings.count().then_some(group));
            }
        }
        moved
    }
}
