//! The routes between two groups, and their order, which brokers and stream senders share.
//!
//! A route is a seat: a request goes to that seat of the broker's own group, the gateway, and from
//! there to the same seat of the other group. So two groups share one connection, and with one
//! faulty member in each, one of any three routes is sound. Where accounts are private, only what is
//! public passes a gateway (A12).

use harbourline_types::{Genesis, GroupId, PeerId, SEATS, Seat};

/// The seats that serve as routes. The last seat of each group rests.
pub const ROUTES: usize = SEATS - 1;
pub const SPARE: Seat = Seat(ROUTES as u8);

/// Whether `me` passes on `group`'s books and accounts from its own commits. The spare's are late
/// (G7), so it takes even its own group's by a route, as it sends its requests.
pub fn serves_from_commits(me: PeerId, group: GroupId) -> bool {
    me.group() == group && me.seat().index() < ROUTES
}

/// The seat that joins two groups while nothing is wrong.
pub fn usual_seat(a: GroupId, b: GroupId) -> Seat {
    Seat::wrapping((a.index() + b.index()) % ROUTES)
}

/// The peers of other groups that `me` is the usual gateway to.
pub fn usual_counterparts(me: PeerId, genesis: &Genesis) -> Vec<PeerId> {
    let is_mine = |it: &GroupId| *it != me.group() && usual_seat(me.group(), *it) == me.seat();
    genesis.groups().filter(is_mine).map(|group| PeerId::new(group, me.seat())).collect()
}

/// The route between two groups that comes `steps` after `seat`. Half the pairs that share a usual
/// seat count the other way round, so that its load is split when it fails.
pub fn route_after((a, b): (GroupId, GroupId), seat: Seat, steps: usize) -> Seat {
    let stride = 1 + (a.index() + b.index()) / ROUTES % 2;
    Seat::wrapping((seat.index() + stride * steps) % ROUTES)
}

/// Where `me` sends what is bound for `group` by the route `seat`.
pub fn next_hop(me: PeerId, group: GroupId, seat: Seat) -> PeerId {
    PeerId::new(if seat == me.seat() { group } else { me.group() }, seat)
}
