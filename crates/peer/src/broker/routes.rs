//! A broker's way to each group, and what it does when that way fails (G4).

use crate::Map;
use crate::admission::quota::Bucket;
use crate::routing::due::Due;
use crate::routing::pairing::{PROVEN_FOR, ROUTES, route_after, usual_seat};
use crate::routing::route_health::RouteHealth;
use crate::routing::timeout::TimeoutEstimator;
use harbourline_types::{ActionId, GroupId, Input, Micros, PeerId, SEATS, Seat};
use hashbrown::hash_map::Entry;
use std::collections::VecDeque;

/// How long a broker keeps away from a group's usual route after it failed.
const SHUN_FOR: Micros = 60_000_000;
/// The wait before any answer has been timed. It covers a fill over long links, since a peer that
/// has stopped is found sooner by a ping.
const FIRST_WAIT: Micros = 1_200_000;
/// Requests of one group that are kept for sending again. Older ones are left to their clients.
const MAX_OUTSTANDING: usize = 50_000;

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

/// What an input was answered with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The result of an action, after one commit.
    Receipt,
    /// The end of an order's claims, after two commits or more.
    Fill,
    Reading,
}

/// A client's input that has had no answer.
pub struct Outstanding {
    pub input: Input,
    pub urgent: bool,
    first_sent: Micros,
    first_route: Seat,
    sent: Micros,
    route: Seat,
    attempts: u8,
}

struct Route {
    usual: Seat,
    seat: Seat,
    moved: Micros,
    /// Moves since the last answer. Each doubles the wait.
    failures: u32,
    /// For each seat, when its last answer came, and when the latest input that it answered was
    /// sent.
    heard: [Micros; SEATS],
    proven: [Micros; SEATS],
    estimator: TimeoutEstimator,
    /// In the order sent. Answered ones are dropped when they reach the front.
    queue: VecDeque<ActionId>,
}

pub struct Routes {
    me: PeerId,
    routes: Vec<Route>,
    outstanding: Map<ActionId, Outstanding>,
    overall: TimeoutEstimator,
    least_wait: Micros,
    hedges: Bucket,
    due: Due,
    pub moves: u64,
}

impl Routes {
    pub fn new(me: PeerId, groups: impl Iterator<Item = GroupId>, least_wait: Micros) -> Routes {
        let route = |group| {
            let usual = shared_seat(me, group);
            let (estimator, queue) = Default::default();
            Route {
                usual,
                seat: usual,
                moved: 0,
                failures: 0,
                heard: [0; SEATS],
                proven: [0; SEATS],
                estimator,
                queue,
            }
        };
        let routes = groups.map(route).collect();
        let (outstanding, overall, hedges) = Default::default();
        Routes {
            me,
            routes,
            outstanding,
            overall,
            least_wait,
            hedges,
            due: Due::default(),
            moves: 0,
        }
    }

    /// Makes the `nearest` gateway the usual way to every group, or with `None` the shared ones.
    /// Sharing saves packets, but a gateway at another site costs a long hop each way.
    pub fn prefer(&mut self, nearest: Option<Seat>) {
        for (group, route) in (0..).map(GroupId).zip(&mut self.routes) {
            let usual = nearest.unwrap_or_else(|| shared_seat(self.me, group));
            if route.seat == std::mem::replace(&mut route.usual, usual) {
                route.seat = usual;
            }
        }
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
        let closed = health.closed(now, group);
        let route = &mut self.routes[group.index()];
        if now > route.moved + SHUN_FOR {
            route.seat = route.usual;
        }
        let mut seats =
            (0..ROUTES).map(|step| route_after((self.me.group(), group), route.seat, step));
        seats.find(|seat| !closed[seat.index()]).unwrap_or(route.seat)
    }

    /// The route to use as well as `seat`, if that has yet to prove itself. A detour may end at the
    /// other faulty member, and the third route is then sure to be sound. A usual route that has
    /// just reopened is backed by its detour.
    pub fn hedge(
        &mut self,
        now: Micros,
        group: GroupId,
        seat: Seat,
        health: &RouteHealth,
    ) -> Option<Seat> {
        let route = &self.routes[group.index()];
        let heard = |seat: &Seat| route.heard[seat.index()];
        if heard(&seat) > 0 && now < heard(&seat) + PROVEN_FOR {
            return None;
        }
        let mut others =
            (0..ROUTES).map(Seat::wrapping).filter(|s| ![seat, route.usual].contains(s));
        let third = match seat == route.usual {
            true => others.max_by_key(heard).filter(|detour| heard(detour) > heard(&seat))?,
            false => others.next()?,
        };
        let is_open = !health.closed(now, group)[third.index()];
        (is_open && self.hedges.take(now, 1, HEDGE_RATE)).then_some(third)
    }

    /// Notes that `input`, whose first action is `id`, is on its way.
    pub fn sent(&mut self, now: Micros, id: ActionId, input: Input, urgent: bool, by: Seat) {
        let entry = Outstanding {
            input,
            urgent,
            first_sent: now,
            first_route: by,
            sent: now,
            route: by,
            attempts: 1,
        };
        let deadline = self.deadline(id.group, &entry);
        if self.outstanding.try_insert(id, entry).is_err() {
            return;
        }
        self.due.by(deadline);
        let queue = &mut self.routes[id.group.index()].queue;
        queue.push_back(id);
        if queue.len() > MAX_OUTSTANDING {
            queue.pop_front().map(|oldest| self.outstanding.remove(&oldest));
        }
    }

    /// Notes an answer that came by the route `by`, and gives the time at which its input was first
    /// sent.
    pub fn answered(
        &mut self,
        now: Micros,
        id: &ActionId,
        answer: Answer,
        by: Seat,
    ) -> Option<Micros> {
        let Entry::Occupied(entry) = self.outstanding.entry(*id) else { return None };
        // Anyone can give a read the id of an action.
        if matches!(entry.get().input, Input::Request { .. }) == (answer == Answer::Reading) {
            return None;
        }
        let entry = entry.remove();
        let route = &mut self.routes[id.group.index()];
        let sent = if by == entry.first_route { entry.first_sent } else { entry.sent };
        if entry.attempts > 1 && by == entry.first_route {
            // The route that was given up on won all the same, so it was slow and not faulty.
            route.seat = by;
        }
        (route.failures, route.heard[by.index()]) = (0, now);
        route.proven[by.index()] = route.proven[by.index()].max(sent);
        let took = now - sent;
        // A broker cannot tell which orders will fill, so it allows each the time of a fill.
        let as_a_fill = if answer == Answer::Fill { took } else { 2 * took };
        route.estimator.observe(as_a_fill);
        self.overall.observe(as_a_fill);
        Some(entry.first_sent)
    }

    /// Notes that the input was turned away. Gives it back if it has been sent fewer than `tries`
    /// times, and otherwise forgets it.
    pub fn turned_away(&mut self, now: Micros, id: &ActionId, tries: u8) -> Option<&Outstanding> {
        if self.outstanding.get(id)?.attempts >= tries {
            self.outstanding.remove(id);
            return None;
        }
        let entry = self.outstanding.get_mut(id)?;
        (entry.sent, entry.attempts) = (now, entry.attempts + 1);
        Some(entry)
    }

    /// The input whose first action is `id`, if it has had no answer.
    pub fn awaited(&self, id: &ActionId) -> Option<&Input> {
        self.outstanding.get(id).map(|entry| &entry.input)
    }

    /// Forgets an input that was refused with proof. That took no commit, so it says nothing of
    /// how well the route works.
    pub fn withdraw(&mut self, id: &ActionId) {
        self.outstanding.remove(id);
    }

    /// Notes the route by which an input was sent again.
    pub fn went_by(&mut self, id: &ActionId, by: Seat) {
        if let Some(entry) = self.outstanding.get_mut(id) {
            entry.route = by;
        }
    }

    /// Whether the route to `group` has answered anything lately.
    pub fn is_answering(&self, now: Micros, group: GroupId) -> bool {
        let route = &self.routes[group.index()];
        let heard = route.heard.into_iter().max().unwrap_or(0);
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

    fn deadline(&self, group: GroupId, entry: &Outstanding) -> Micros {
        let route = &self.routes[group.index()];
        let wait = self.wait(route);
        // A route that still answers is only slow, and a second copy would add to its load.
        // Two routes in a row can be faulty. After that the trouble is the group's.
        entry.sent.max(route.heard[entry.route.index()])
            + (wait << route.failures.saturating_sub(1).min(4))
    }

    pub fn next_wake(&self) -> Option<Micros> {
        self.due.at()
    }

    /// Moves each route that has fallen silent, and gives the inputs to send again.
    pub fn overdue(&mut self, now: Micros, health: &mut RouteHealth) -> Vec<(Input, bool)> {
        let mut again = Vec::new();
        if !self.due.take(now) {
            return again;
        }
        for group in (0..self.routes.len() as u16).map(GroupId) {
            while let Some(deadline) = self.front_deadline(group) {
                if deadline > now {
                    self.due.by(deadline);
                    break;
                }
                again.extend(self.give_up_front(now, group));
                if self.routes[group.index()].failures >= 2 {
                    health.ignore_warnings(now, group);
                }
            }
        }
        again
    }

    fn front_deadline(&mut self, group: GroupId) -> Option<Micros> {
        let queue = &mut self.routes[group.index()].queue;
        while queue.pop_front_if(|id| !self.outstanding.contains_key(id)).is_some() {}
        let front = *queue.front()?;
        Some(self.deadline(group, &self.outstanding[&front]))
    }

    fn give_up_front(&mut self, now: Micros, group: GroupId) -> Vec<(Input, bool)> {
        let route = &mut self.routes[group.index()];
        let Some(front) = route.queue.front().copied() else { return Vec::new() };
        let Outstanding { route: failed, sent, .. } = self.outstanding[&front];
        if route.proven[failed.index()] > sent {
            // Later inputs were answered, so the route works and this one is only slow.
            self.outstanding.remove(&front);
            return Vec::new();
        }
        route.failures += 1;
        self.fail(now, group, failed);
        self.take_off(now, group, |seat| seat == failed)
    }

    /// Gives the inputs for `group` that went by a route which is now closed.
    pub fn leave_closed(
        &mut self,
        now: Micros,
        group: GroupId,
        health: &RouteHealth,
    ) -> Vec<(Input, bool)> {
        let closed = health.closed(now, group);
        self.take_off(now, group, |seat| closed[seat.index()])
    }

    /// Gives the inputs whose route has `failed`, to be sent again, and moves them to the back.
    fn take_off(
        &mut self,
        now: Micros,
        group: GroupId,
        failed: impl Fn(Seat) -> bool,
    ) -> Vec<(Input, bool)> {
        let queue = std::mem::take(&mut self.routes[group.index()].queue);
        let (lost, mut queue): (VecDeque<_>, _) = (queue.into_iter())
            .partition(|id| self.outstanding.get(id).is_none_or(|entry| failed(entry.route)));
        let mut again = Vec::new();
        for id in lost {
            if let Some(entry) = self.turned_away(now, &id, ROUTES as u8) {
                again.push((entry.input.clone(), entry.urgent));
                queue.push_back(id);
            }
        }
        self.routes[group.index()].queue = queue;
        again
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{Query, Read, Tag};

    const FAR: GroupId = GroupId(1);
    const LEAST: Micros = 50_000;

    fn open() -> RouteHealth {
        RouteHealth::new(GroupId(0), 2)
    }

    fn send(routes: &mut Routes, now: Micros, number: u8) -> ActionId {
        let id = ActionId { admit_by: 0, group: FAR, tag: Tag([number; 16]) };
        routes.sent(now, id, Input::Read(Read { id, query: Query::Health }), false, Seat(1));
        id
    }

    /// Routes that have seen one answer take 5 ms.
    fn warm() -> Routes {
        let mut routes = Routes::new(PeerId(0), (0..2).map(GroupId), LEAST);
        let id = send(&mut routes, 0, 0);
        assert_eq!(routes.answered(5_000, &id, Answer::Reading, Seat(1)), Some(0));
        routes
    }

    #[test]
    fn a_failed_seats_routes_are_split_between_the_other_two() {
        let (ours, mut health) = (GroupId(0), RouteHealth::new(GroupId(0), 61));
        let mut routes = Routes::new(PeerId(3), (0..61).map(GroupId), LEAST);
        health.set_down(0, PeerId::new(ours, Seat(1)), true);
        let mut load = [0; ROUTES];
        (1..61).for_each(|group| load[routes.seat(1, GroupId(group), &health).index()] += 1);
        assert_eq!(load, [30, 0, 30]);
    }

    #[test]
    fn a_silent_route_moves_on_and_its_inputs_go_again() {
        let mut routes = warm();
        send(&mut routes, 100_000, 1);
        send(&mut routes, 140_000, 2);
        assert_eq!(routes.overdue(100_000 + LEAST - 1, &mut open()).len(), 0);
        assert_eq!(routes.overdue(100_000 + LEAST, &mut open()).len(), 2);
        assert_eq!(routes.seat(200_000, FAR, &open()), Seat(2));
        assert_eq!(routes.seat(200_000 + SHUN_FOR, FAR, &open()), Seat(1));
    }

    #[test]
    fn the_nearest_gateway_takes_over_all_but_a_route_that_has_moved() {
        let mut routes = warm();
        routes.prefer(Some(Seat(0)));
        assert_eq!(routes.seat(10_000, FAR, &open()), Seat(0));
        routes.fail(10_000, FAR, Seat(1));
        routes.prefer(None);
        assert_eq!(routes.seat(10_000, FAR, &open()), Seat(2));
        assert_eq!(routes.seat(20_000 + SHUN_FOR, FAR, &open()), Seat(1));
    }

    #[test]
    fn a_route_that_proves_faster_than_its_backup_is_taken_back() {
        let mut routes = warm();
        let id = send(&mut routes, 100_000, 1);
        assert_eq!(routes.overdue(200_000, &mut open()).len(), 1);
        routes.answered(201_000, &id, Answer::Reading, Seat(1));
        assert_eq!(routes.seat(202_000, FAR, &open()), Seat(1));
    }

    #[test]
    fn one_slow_answer_does_not_move_a_working_route() {
        let mut routes = warm();
        send(&mut routes, 100_000, 1);
        let later = send(&mut routes, 110_000, 2);
        routes.answered(115_000, &later, Answer::Reading, Seat(1));
        assert_eq!(routes.overdue(900_000, &mut open()).len(), 0);
        assert_eq!((routes.moves, routes.next_wake()), (0, None));
    }

    #[test]
    fn an_input_tries_each_route_once_and_is_then_left_to_its_client() {
        let mut routes = warm();
        send(&mut routes, 100_000, 1);
        let mut resent = 0;
        while let Some(due) = routes.next_wake() {
            resent += routes.overdue(due, &mut open()).len();
        }
        assert_eq!(resent, ROUTES - 1);
    }

    #[test]
    fn a_closed_route_gives_up_its_inputs_and_is_passed_over_until_it_opens() {
        for stopped in [PeerId(1), PeerId::new(FAR, Seat(1))] {
            let (mut routes, mut health) = (warm(), open());
            let id = send(&mut routes, 100_000, 1);
            health.set_down(101_000, stopped, true);
            assert_eq!(routes.leave_closed(101_000, FAR, &health).len(), 1);
            assert_eq!(routes.seat(101_000, FAR, &health), Seat(2));
            routes.went_by(&id, Seat(2));
            assert_eq!(routes.leave_closed(102_000, FAR, &health).len(), 0);
            health.set_down(103_000, stopped, false);
            assert_eq!(routes.seat(103_000, FAR, &health), Seat(1));
        }
    }

    #[test]
    fn a_false_warning_cannot_keep_the_sound_route_closed() {
        let (mut routes, mut health) = (warm(), open());
        let sound = PeerId::new(FAR, Seat(0));
        health.set_warning(0, sound, true);
        let id = send(&mut routes, 100_000, 1);
        for (now, seat) in [(200_000, Seat(2)), (400_000, sound.seat())] {
            assert_eq!(routes.overdue(now, &mut health).len(), 1);
            health.set_warning(now, sound, true);
            assert_eq!(routes.seat(now, FAR, &health), seat);
            routes.went_by(&id, seat);
        }
    }

    #[test]
    fn answers_by_one_route_do_not_vouch_for_inputs_on_another() {
        let mut routes = warm();
        send(&mut routes, 100_000, 1);
        let later = send(&mut routes, 110_000, 2);
        routes.went_by(&later, Seat(2));
        routes.answered(115_000, &later, Answer::Reading, Seat(2));
        assert_eq!(routes.overdue(100_000 + LEAST, &mut open()).len(), 1);
    }
}
