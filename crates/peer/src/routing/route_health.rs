//! The one table of health: which routes are closed, as brokers and stream senders both need to
//! know.
//!
//! A route is closed if its gateway has stopped, or if the gateway says that its counterpart has.
//! A gateway speaks only of its own route, so a liar can close no route but one that it could
//! have spoilt anyway.

use crate::routing::pairing::ROUTES;
use harbourline_types::{GroupId, Micros, PeerId, SEATS, Seat};

/// How long a report holds. It is repeated sooner than that while it is true.
const LEASE: Micros = 10_000_000;
/// The same for a warning, which is also how long warnings are ignored after one has misled.
const WARNING_LEASE: Micros = 60_000_000;

pub struct RouteHealth {
    ours: GroupId,
    /// The members of this group that have lied, or stopped taking part in its order.
    silent: [bool; SEATS],
    /// Until when each of them is known to lie or flood.
    disgraced_until: [Micros; SEATS],
    /// For each group, until when each of its members is taken to be down.
    down_until: Vec<[Micros; SEATS]>,
    warnings: Vec<Warning>,
}

/// What a group says of itself.
#[derive(Clone, Copy, Default)]
struct Warning {
    /// Without a seat, the group's warnings are being ignored.
    seat: Option<Seat>,
    until: Micros,
}

impl RouteHealth {
    pub fn new(ours: GroupId, groups: usize) -> RouteHealth {
        let (down_until, warnings) = (vec![[0; SEATS]; groups], vec![Warning::default(); groups]);
        RouteHealth {
            ours,
            silent: [false; SEATS],
            disgraced_until: [0; SEATS],
            down_until,
            warnings,
        }
    }

    pub fn grow(&mut self, groups: usize) {
        self.down_until.resize(groups, [0; SEATS]);
        self.warnings.resize_with(groups, Warning::default);
    }

    /// The routes to `group` that should be passed over. If that is all of them, none is better
    /// than another.
    pub fn closed(&self, now: Micros, group: GroupId) -> [bool; SEATS] {
        let is_down = |group: GroupId, seat: usize| now < self.down_until[group.index()][seat];
        let down: [bool; SEATS] =
            std::array::from_fn(|seat| is_down(self.ours, seat) || is_down(group, seat));
        let either: [bool; SEATS] = std::array::from_fn(|seat| down[seat] || self.silent[seat]);
        let warned = self.warned_of(now, group);
        let any = Seat::ALL.map(|seat| either[seat.index()] || warned == Some(seat));
        let leaves_one = |closed: &[bool; SEATS]| closed[..ROUTES].contains(&false);
        [any, either, down, self.silent].into_iter().find(leaves_one).unwrap_or_default()
    }

    /// The member that `group` has warned of, while that holds.
    fn warned_of(&self, now: Micros, group: GroupId) -> Option<Seat> {
        let Warning { seat, until } = self.warnings[group.index()];
        seat.filter(|_| now < until)
    }

    /// Whether `peer` is down or in disgrace.
    pub fn has_failed(&self, now: Micros, peer: PeerId) -> bool {
        now < self.down_until[peer.group().index()][peer.seat().index()]
            || self.is_in_disgrace(now, peer)
    }

    /// Whether `peer`'s own group holds it to be faulty.
    pub fn is_in_disgrace(&self, now: Micros, peer: PeerId) -> bool {
        match peer.group() == self.ours {
            true => now < self.disgraced_until[peer.seat().index()],
            false => self.warned_of(now, peer.group()) == Some(peer.seat()),
        }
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
        let until = &mut self.down_until[peer.group().index()][peer.seat().index()];
        let was_down = now < std::mem::replace(until, if down { now + LEASE } else { 0 });
        was_down != down
    }

    /// Returns whether that is news. The first warning stands until it is withdrawn or lapses.
    pub fn set_warning(&mut self, now: Micros, member: PeerId, holds: bool) -> bool {
        let (warning, seat) = (&mut self.warnings[member.group().index()], Some(member.seat()));
        let held = now < warning.until;
        if held && warning.seat != seat {
            return false;
        }
        *warning = Warning { seat, until: if holds { now + WARNING_LEASE } else { 0 } };
        held != holds
    }

    pub fn ignore_warnings(&mut self, now: Micros, group: GroupId) {
        if self.warned_of(now, group).is_some() {
            self.warnings[group.index()] = Warning { seat: None, until: now + WARNING_LEASE };
        }
    }
}
