//! Finds the nearest member of each group that this one gives words to (R7). Seats go by key, so
//! equal seats are seldom at one site.

use crate::context::Context;
use crate::outbox::links::Priority;
use crate::routing::pairing::ROUTES;
use crate::routing::route_health::RouteHealth;
use crate::wire::PeerMessage;
use harbourline_types::{GroupId, Micros, PeerId, SEATS, Seat};
use std::collections::BTreeMap;

/// The gap between a group's pings doubles from the one to the other. The first pings wait for handshakes.
const GAPS: (Micros, Micros) = (500_000, 30_000_000);

#[derive(Default)]
struct Distances {
    round_trips: [Option<Micros>; SEATS],
    is_awaited: [bool; SEATS],
    pinged: Micros,
    gap: Micros,
}

#[derive(Default)]
pub struct Nearest(BTreeMap<GroupId, Distances>);

impl Nearest {
    /// The working member of `group` to send to. That is `usual`, unless another is much nearer.
    pub fn seat(&mut self, cx: &mut Context, health: &RouteHealth, usual: PeerId) -> Seat {
        let (now, member) = (cx.now.monotonic, |seat| PeerId::new(usual.group(), seat));
        let known = self.0.entry(usual.group()).or_default();
        if now >= known.pinged + known.gap {
            (known.pinged, known.is_awaited) = (now, [true; SEATS]);
            known.gap = (2 * known.gap).clamp(GAPS.0, GAPS.1);
            for seat in Seat::ALL {
                cx.send(member(seat), Priority::Now, &PeerMessage::Ping(now));
            }
        }
        let has_failed = Seat::ALL.map(|seat| health.has_failed(now, member(seat)));
        known.nearest(usual.seat(), cx.tuning.links.far_us / 2, has_failed)
    }

    /// Whether this answers one of its pings.
    pub fn ponged(&mut self, now: Micros, from: PeerId, sent: Micros) -> bool {
        let seat = from.seat().index();
        let known =
            self.0.get_mut(&from.group()).filter(|it| it.pinged == sent && it.is_awaited[seat]);
        let Some(known) = known else { return false };
        (known.is_awaited[seat], known.round_trips[seat]) = (false, Some(now - sent));
        true
    }
}

impl Distances {
    /// The spare works only while another has failed.
    fn nearest(&self, usual: Seat, margin: Micros, has_failed: [bool; SEATS]) -> Seat {
        let working = if has_failed.contains(&true) { SEATS } else { ROUTES };
        let distance = |seat: &Seat| {
            let round_trip = self.round_trips[seat.index()].unwrap_or(GAPS.1);
            round_trip + if *seat == usual { 0 } else { 1 + margin }
        };
        let seats = Seat::ALL.into_iter().take(working).filter(|seat| !has_failed[seat.index()]);
        seats.min_by_key(distance).unwrap_or(usual)
    }
}

#[test]
fn a_word_leaves_its_usual_seat_only_for_a_much_nearer_one_or_if_that_has_failed() {
    let nearest = |round_trips: [Micros; SEATS], failed| {
        let known = Distances { round_trips: round_trips.map(Some), ..Default::default() };
        known.nearest(Seat(1), 10, Seat::ALL.map(|seat| Some(seat.0) == failed)).0
    };
    assert_eq!([nearest([75, 80, 80, 1], None), nearest([80, 80, 2, 1], None)], [1, 2]);
    assert_eq!([nearest([80, 2, 80, 1], Some(1)), nearest([80, 2, 70, 90], Some(1))], [3, 2]);
}
