//! The one table of routes: this peer's way to each group, and how well each way has answered (G4).

use super::pairing::{ROUTES, SPARE, route_after, usual_seat};
use super::route_health::RouteHealth;
use harbourline_flow::{RateLimiter, TimeoutEstimator};
use harbourline_types::{GroupId, Micros, PeerId, SEATS, Seat};

/// How long a broker keeps away from a group's usual route after it failed.
pub const SHUN_FOR: Micros = 60_000_000;
/// The wait before any answer has been timed. It covers a fill over long links, since a peer that
/// has stopped is found sooner by a ping.
pub const FIRST_WAIT: Micros = 1_200_000;
/// Inputs a second that may go by two detours at once.
const HEDGE_RATE: u64 = 50;

/// The route that `me` shares with the rest of its group.
fn shared_seat(me: PeerId, to: GroupId) -> Seat {
    if to == me.group() {
        Seat::wrapping(me.seat().index() % ROUTES)
    } else {
        usual_seat(me.group(), to)
    }
}

struct Route {
    usual: Seat,
    /// Whether that one goes straight to its member, past this group's gateway.
    is_direct: bool,
    seat: Seat,
    moved: Micros,
    /// Moves since the last answer. Each doubles the wait.
    failures: u32,
    /// For each seat, when its last answer came.
    heard: [Micros; SEATS],
    estimator: TimeoutEstimator,
}

pub struct RouteTable {
    me: PeerId,
    routes: Vec<Route>,
    overall: TimeoutEstimator,
    least_wait: Micros,
    hedges: RateLimiter,
    pub moves: u64,
}

impl RouteTable {
    pub fn new(me: PeerId, groups: usize, least_wait: Micros) -> RouteTable {
        let (routes, overall, hedges) = Default::default();
        let mut table = RouteTable { me, routes, overall, least_wait, hedges, moves: 0 };
        table.grow(groups);
        table
    }

    pub fn grow(&mut self, groups: usize) {
        let me = self.me;
        let route = |group| Route {
            usual: shared_seat(me, group),
            seat: shared_seat(me, group),
            is_direct: false,
            moved: 0,
            failures: 0,
            heard: [0; SEATS],
            estimator: TimeoutEstimator::default(),
        };
        self.routes.extend((self.routes.len() as u16..groups as u16).map(GroupId).map(route));
    }

    /// Makes the `nearest` member the usual way to `group`, or with `None` the shared route.
    pub fn prefer(&mut self, group: GroupId, nearest: Option<Seat>, is_direct: bool) {
        let route = &mut self.routes[group.index()];
        let usual = nearest.unwrap_or_else(|| shared_seat(self.me, group));
        if route.seat == std::mem::replace(&mut route.usual, usual) {
            route.seat = usual;
        }
        route.is_direct = is_direct;
    }

    pub fn is_direct(&self, group: GroupId, seat: Seat) -> bool {
        self.routes.get(group.index()).is_some_and(|route| route.is_direct && route.usual == seat)
    }

    /// The median time that answers take, counted as fills.
    pub fn usual_wait(&self) -> Option<Micros> {
        self.overall.median()
    }

    pub fn set_least_wait(&mut self, least_wait: Micros) {
        self.least_wait = least_wait;
    }

    /// The seat to use for `group`, passing over closed routes.
    pub fn seat(&mut self, now: Micros, group: GroupId, health: &RouteHealth) -> Seat {
        let mut closed = health.closed(now, group);
        let route = &mut self.routes[group.index()];
        closed[route.usual.index()] &=
            !route.is_direct || health.has_failed(now, health.server(group, route.usual));
        // The spare's own clients' streams never come from its own commits.
        closed[health.route_of(self.me).index()] |=
            self.me.seat() == SPARE && group == self.me.group();
        if now > route.moved + SHUN_FOR {
            route.seat = route.usual;
        }
        let mut seats =
            (0..ROUTES).map(|step| route_after((self.me.group(), group), route.seat, step));
        seats.find(|seat| !closed[seat.index()]).unwrap_or(route.seat)
    }

    /// The route by which a seal that was lost goes as well as by `seat`. A detour may end at the other
    /// faulty member, which may drop only seals, and the third route is then sure to be sound.
    pub fn hedge(
        &mut self,
        now: Micros,
        group: GroupId,
        seat: Seat,
        health: &RouteHealth,
    ) -> Option<Seat> {
        let route = &self.routes[group.index()];
        let heard = |seat: &Seat| route.heard[seat.index()];
        let mut others =
            (0..ROUTES).map(Seat::wrapping).filter(|s| ![seat, route.usual].contains(s));
        let third = match seat == route.usual {
            true => others.max_by_key(heard).filter(|detour| heard(detour) > heard(&seat))?,
            false => others.next()?,
        };
        let is_open = !health.closed(now, group)[third.index()];
        (is_open && self.hedges.take(now, 1, HEDGE_RATE)).then_some(third)
    }

    /// Notes that the route `by` to `group` has answered, as if a fill had taken
    /// `wait`, if that is known.
    pub fn answered(&mut self, now: Micros, (group, by): (GroupId, Seat), wait: Option<Micros>) {
        let route = &mut self.routes[group.index()];
        (route.failures, route.heard[by.index()]) = (0, now);
        if let Some(wait) = wait {
            route.estimator.observe(wait);
            self.overall.observe(wait);
        }
    }

    /// Goes back to a route that was given up on and won all the same: it was slow and not faulty.
    pub fn take_back(&mut self, group: GroupId, seat: Seat) {
        self.routes[group.index()].seat = seat;
    }

    /// Whether the route `by` to `group` has answered anything lately.
    pub fn is_answering(&self, now: Micros, group: GroupId, by: Seat) -> bool {
        let route = &self.routes[group.index()];
        let heard = route.heard[by.index()];
        heard > 0 && now < heard + self.wait(route)
    }

    /// Moves the route for `group` to the seat after `failed`.
    pub fn fail(&mut self, now: Micros, group: GroupId, failed: Seat) {
        let route = &mut self.routes[group.index()];
        (route.seat, route.moved) = (route_after((self.me.group(), group), failed, 1), now);
        self.moves += 1;
    }

    fn wait(&self, route: &Route) -> Micros {
        route.estimator.wait(&self.overall, self.least_wait).unwrap_or(FIRST_WAIT)
    }

    /// How long a route to `group` may be silent. Two in a row can be faulty, and after that the trouble is the group's.
    pub fn patience(&self, group: GroupId) -> Micros {
        let route = &self.routes[group.index()];
        self.wait(route) << route.failures.saturating_sub(1).min(4)
    }

    /// When the route `by` counts as silent, if it answers nothing more of what was `sent` to `group`.
    pub fn deadline(&self, group: GroupId, by: Seat, sent: Micros) -> Micros {
        sent.max(self.routes[group.index()].heard[by.index()]) + self.patience(group)
    }

    /// Moves on from a route that has fallen silent.
    pub fn time_out(&mut self, now: Micros, group: GroupId, failed: Seat) {
        self.fail(now, group, failed);
        self.routes[group.index()].failures += 1;
    }
}
