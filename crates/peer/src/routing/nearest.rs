//! Finds the nearest member of another group, for words and requests (R7). Seats go by key, so equal
//! seats are seldom at one site.

use crate::context::Context;
use crate::outbox::links::Priority;
use crate::wire::PeerMessage;
use harbourline_types::{GroupId, Micros, PeerId, SEATS, Seat};
use std::collections::BTreeMap;

/// The gap between a group's pings grows from the one to the other. The first pings wait for handshakes.
const GAPS: (Micros, Micros) = (500_000, 32_000_000);
const GROWTH: u64 = 4;
/// The most that one ping adds to a round trip.
const DRIFT: Micros = 2_000;

#[derive(Default)]
struct Distances {
    /// About the least for each seat, so that a busy member is not taken for a far one.
    round_trips: [Option<Micros>; SEATS],
    is_awaited: [bool; SEATS],
    pinged: Micros,
    gap: Micros,
    /// Whether the last pings went to all four.
    is_searching: bool,
    /// The member that was the usual one then.
    usual: Option<Seat>,
}

#[derive(Default)]
pub struct Nearest {
    groups: BTreeMap<GroupId, Distances>,
    to_ping: Vec<PeerId>,
    /// A member with a round trip of up to this is near enough, and another must beat it by half as much.
    pub near: Micros,
}

impl Nearest {
    /// The member to send to, of those that are `usable`. That is `usual`, unless another is much nearer.
    pub fn seat(&mut self, now: Micros, usual: PeerId, usable: [bool; SEATS]) -> Seat {
        let (known, own) = (self.groups.entry(usual.group()).or_default(), usual.seat());
        if known.usual.replace(own).is_some_and(|before| before != own) {
            known.gap = 0;
        }
        // Each ping may cost a busy member a handshake.
        let must_search =
            !usable[own.index()] || known.round_trip(own).is_some_and(|it| it > self.near);
        if must_search && !known.is_searching {
            known.gap = 0;
        }
        // Once the usual member has proved near, further pings are only to notice a move.
        if !must_search && known.round_trip(own).is_some() {
            known.gap = GAPS.1;
        }
        if now >= known.pinged + known.gap {
            known.is_awaited = Seat::ALL.map(|seat| must_search || seat == own);
            (known.pinged, known.is_searching) = (now, must_search);
            known.gap = (GROWTH * known.gap).clamp(GAPS.0, GAPS.1);
            let seats = Seat::ALL.into_iter().filter(|seat| known.is_awaited[seat.index()]);
            self.to_ping.extend(seats.map(|seat| PeerId::new(usual.group(), seat)));
        }
        known.nearest(own, self.near / 2, usable)
    }

    pub fn send_pings(&mut self, cx: &mut Context) {
        for peer in self.to_ping.drain(..) {
            cx.send(peer, Priority::Now, &PeerMessage::Ping(self.groups[&peer.group()].pinged));
        }
    }

    /// Whether this answers one of its pings.
    pub fn ponged(&mut self, now: Micros, from: PeerId, sent: Micros) -> bool {
        let seat = from.seat().index();
        let known = self.groups.get_mut(&from.group());
        let Some(known) = known.filter(|it| it.pinged == sent && it.is_awaited[seat]) else {
            return false;
        };
        known.is_awaited[seat] = false;
        known.round_trips[seat] =
            Some(known.round_trips[seat].map_or(Micros::MAX, |it| it + DRIFT).min(now - sent));
        true
    }
}

impl Distances {
    fn round_trip(&self, seat: Seat) -> Option<Micros> {
        self.round_trips[seat.index()]
    }

    fn nearest(&self, usual: Seat, margin: Micros, usable: [bool; SEATS]) -> Seat {
        let distance = |seat: &Seat| {
            self.round_trip(*seat).unwrap_or(GAPS.1) + if *seat == usual { 0 } else { 1 + margin }
        };
        let seats = Seat::ALL.into_iter().filter(|seat| usable[seat.index()]);
        seats.min_by_key(distance).unwrap_or(usual)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seat that is chosen in place of seat 1 after a minute, and how many members have had pings.
    fn choice(round_trips: [Micros; SEATS], usable: [bool; SEATS]) -> (u8, usize) {
        let (mut nearest, usual) = (Nearest { near: 20, ..Nearest::default() }, PeerId(5));
        let mut pinged = std::collections::BTreeSet::new();
        for now in (1..60).map(|second| second * 1_000_000) {
            nearest.seat(now, usual, usable);
            for peer in std::mem::take(&mut nearest.to_ping) {
                assert!(nearest.ponged(now + round_trips[peer.seat().index()], peer, now));
                pinged.insert(peer);
            }
        }
        (nearest.seat(60_000_000, usual, usable).0, pinged.len())
    }

    #[test]
    fn the_usual_seat_is_left_only_for_a_much_nearer_one_or_if_it_has_failed() {
        let (sound, failed) = ([true, true, true, false], [true, false, true, true]);
        assert_eq!([choice([75, 80, 80, 1], sound).0, choice([80, 80, 2, 1], sound).0], [1, 2]);
        assert_eq!([choice([80, 2, 80, 1], failed).0, choice([80, 2, 70, 90], failed).0], [3, 2]);
    }

    #[test]
    fn no_other_member_is_dialled_while_the_usual_one_is_near() {
        assert_eq!(choice([80, 2, 80, 1], [true; SEATS]), (1, 1));
    }
}
