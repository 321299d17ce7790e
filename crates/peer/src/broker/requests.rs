//! Clients' inputs that have had no answer, kept to be sent again by another route (G4).

use super::openings::Openings;
use super::way::Lane;
use crate::Map;
use crate::routing::Routing;
use crate::routing::pairing::ROUTES;
use crate::routing::table::{FIRST_WAIT, RouteTable};
use harbourline_flow::Due;
use harbourline_types::{ActionId, Class, GroupId, Input, Micros, SEATS, Seat};
use hashbrown::hash_map::Entry;
use std::collections::VecDeque;

/// Requests of one group and lane that are kept for sending again. Older ones are left to their clients.
const MAX_OUTSTANDING: usize = 50_000;
/// An older request is not sent again. Its client has seen to that, if it still waits.
const RESENT_WITHIN: Micros = 8_000_000;

/// An input, and whether a fill may be waiting on it.
pub type Outgoing = (Input, bool);

/// What an input was answered with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The result of an action, after one commit.
    Receipt,
    /// The end of an order's claims, after two commits or more.
    Fill,
    Reading,
    /// A receipt of a kind that a reduction can get.
    End,
}

impl Answer {
    /// A reduction may wait for its order for as long as its sender likes (O17). A seal may hold one.
    pub fn is_timed(self, input: &Input) -> bool {
        match input {
            Input::Request { request, .. } => {
                !matches!(request.request.actions.first(), Some((_, it)) if it.reduction().is_some() && !it.is_bar())
            }
            _ => self != Answer::End,
        }
    }
}

struct Outstanding {
    outgoing: Outgoing,
    first_sent: Micros,
    first_route: Seat,
    sent: Micros,
    route: Seat,
    attempts: u8,
}

/// One group's inputs of one lane. A member may drop only those, and answer all the rest.
#[derive(Clone, Default)]
struct Kind {
    /// In the order sent. Answered ones are dropped when they reach the front.
    queue: VecDeque<ActionId>,
    /// For each route, when its last answer came, and when the latest input that it answered was sent.
    heard: [Micros; SEATS],
    proven: [Micros; SEATS],
}

pub struct Requests {
    /// By the id of the first action.
    outstanding: Map<ActionId, Outstanding>,
    kinds: Vec<[Kind; Lane::ALL.len()]>,
    /// For each group, the route that last passed on the answer to a seal that it may have dropped.
    late: Vec<Option<Seat>>,
    openings: Vec<Openings>,
    due: Due,
}

/// Until when nothing goes again to a `group` that has been away as a whole. No route is better than another
/// meanwhile. Its members then come back one by one, most likely with all that they were sent.
fn spared_until(now: Micros, group: GroupId, routing: &Routing) -> Micros {
    routing.health.last_away(now, group).map_or(0, |at| at + routing.table.patience(group))
}

impl Requests {
    pub fn grow(&mut self, groups: usize) {
        self.kinds.resize_with(groups, Default::default);
        self.openings.resize_with(groups, Default::default);
        self.late.resize_with(groups, Default::default);
    }

    pub fn new(groups: usize) -> Requests {
        Requests {
            outstanding: Map::default(),
            kinds: vec![Default::default(); groups],
            late: vec![None; groups],
            openings: vec![Openings::default(); groups],
            due: Due::default(),
        }
    }

    /// Notes that an input, whose first action is `id`, is on its way.
    pub fn sent(
        &mut self,
        now: Micros,
        table: &RouteTable,
        id: ActionId,
        outgoing: Outgoing,
        by: Seat,
    ) {
        let lane = Lane::of(&outgoing.0);
        let entry = Outstanding {
            outgoing,
            first_sent: now,
            first_route: by,
            sent: now,
            route: by,
            attempts: 1,
        };
        if self.outstanding.try_insert(id, entry).is_err() {
            return;
        }
        self.due.by(table.deadline(id.group, by, now));
        let queue = &mut self.kinds[id.group.index()][lane as usize].queue;
        queue.push_back(id);
        if queue.len() > MAX_OUTSTANDING {
            queue.pop_front().map(|oldest| self.outstanding.remove(&oldest));
        }
    }

    /// Notes an answer that came by the route `by`, and gives when its input was first sent, and its lane.
    pub fn answered(
        &mut self,
        now: Micros,
        table: &mut RouteTable,
        id: &ActionId,
        answer: Answer,
        by: Seat,
    ) -> Option<(Micros, Lane)> {
        let Entry::Occupied(entry) = self.outstanding.entry(*id) else { return None };
        // Anyone can give a read the id of an action.
        let acts = matches!(entry.get().outgoing.0, Input::Request { .. } | Input::Sealed { .. });
        if acts == (answer == Answer::Reading) {
            return None;
        }
        let entry = entry.remove();
        // A member that has dropped a seal can still pass on the answer to its second copy.
        let class = entry.outgoing.0.class();
        let is_taker = class.travels_sealed();
        let may_have_dropped = is_taker && entry.attempts > 1 && by == entry.first_route;
        if entry.attempts > 1 && by == entry.first_route && !is_taker {
            table.take_back(id.group, by);
        }
        let sent = if by == entry.first_route { entry.first_sent } else { entry.sent };
        let lane = Lane::of(&entry.outgoing.0);
        if !may_have_dropped {
            let Kind { heard, proven, .. } = &mut self.kinds[id.group.index()][lane as usize];
            (heard[by.index()], proven[by.index()]) = (now, sent.max(proven[by.index()]));
        }
        let tells_speed = answer.is_timed(&entry.outgoing.0);
        if tells_speed && !is_taker && class != Class::Cancel {
            self.openings[id.group.index()].plain_wait = now - sent;
        }
        // A broker cannot tell which orders will fill, so it allows each the time of a fill.
        let as_a_fill = if answer == Answer::Fill { now - sent } else { 2 * (now - sent) };
        // One route could so raise the timeout step by step. If the group is slow, the next is too.
        let is_timed = !may_have_dropped
            || self.late[id.group.index()].replace(by).is_some_and(|last| last != by);
        table.answered(now, (id.group, by), (is_timed && tells_speed).then_some(as_a_fill));
        Some((entry.first_sent, lane))
    }

    /// Notes that the seal whose first action is `id` has been opened, and leaves a route that drops seals.
    pub fn opened(&mut self, now: Micros, table: &mut RouteTable, id: &ActionId, by: Seat) {
        if let Some(entry) =
            self.outstanding.get(id).filter(|it| it.attempts == 1 && it.route == by)
            && let Some(fill) = table.usual_wait()
            && self.openings[id.group.index()].note(now, (entry.route, entry.sent), fill)
        {
            table.fail(now, id.group, entry.route);
        }
    }

    /// Notes that the input was turned away. Gives it back if it has been sent fewer than `tries`
    /// times, and otherwise forgets it.
    pub fn turned_away(&mut self, now: Micros, id: &ActionId, tries: u8) -> Option<Outgoing> {
        if self.outstanding.get(id)?.attempts >= tries {
            self.outstanding.remove(id);
            return None;
        }
        let entry = self.outstanding.get_mut(id)?;
        (entry.sent, entry.attempts) = (now, entry.attempts + 1);
        Some(entry.outgoing.clone())
    }

    /// The input whose first action is `id`, if it has had no answer.
    pub fn awaited(&self, id: &ActionId) -> Option<&Input> {
        self.outstanding.get(id).map(|entry| &entry.outgoing.0)
    }

    /// Whether that input is a taker, and this is not its first copy.
    pub fn is_lost_seal(&self, id: &ActionId) -> bool {
        self.outstanding
            .get(id)
            .is_some_and(|it| it.attempts > 1 && it.outgoing.0.class().travels_sealed())
    }

    /// The route by which that input last went.
    pub fn route(&self, id: &ActionId) -> Option<Seat> {
        self.outstanding.get(id).map(|entry| entry.route)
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

    pub fn next_wake(&self) -> Option<Micros> {
        self.due.at()
    }

    /// Moves each route that has fallen silent, and gives the inputs to send again.
    pub fn overdue(&mut self, now: Micros, routing: &mut Routing) -> Vec<Outgoing> {
        let mut again = Vec::new();
        if !self.due.take(now) {
            return again;
        }
        for group in (0..self.kinds.len() as u16).map(GroupId) {
            loop {
                let fronts = Lane::ALL.map(|lane| Some((self.front(group, lane)?, lane)));
                let due = fronts.into_iter().flatten().map(|((id, by, sent), lane)| {
                    (self.deadline(&routing.table, (group, lane), by, sent), sent, id, by, lane)
                });
                let Some((deadline, sent, id, by, lane)) = due.min_by_key(|it| (it.0, it.1)) else {
                    break;
                };
                let deadline = deadline.max(spared_until(now, group, routing));
                if deadline > now {
                    self.due.by(deadline);
                    break;
                }
                let is_silent = routing.table.deadline(group, by, sent) <= now;
                let vouches = |its| its == lane || is_silent && lane != Lane::Takers;
                let mut kinds = Lane::ALL.into_iter().zip(&self.kinds[group.index()]);
                if kinds.any(|(its, kind)| vouches(its) && kind.proven[by.index()] > sent) {
                    // The route works, and this one is only slow.
                    self.outstanding.remove(&id);
                    continue;
                }
                routing.table.time_out(now, group, by);
                let failed = |seat, its| seat == by && (is_silent || its == lane);
                again.extend(self.take_off(now, group, failed));
            }
        }
        again
    }

    /// When to give up on what was `sent` by the route `by`. A route that still answers is only slow, and a
    /// second copy would add to its load. But answers in other lanes put that off by little more than a valve
    /// holds a lane back.
    fn deadline(
        &self,
        table: &RouteTable,
        (group, lane): (GroupId, Lane),
        by: Seat,
        sent: Micros,
    ) -> Micros {
        let heard = self.kinds[group.index()][lane as usize].heard[by.index()];
        table.deadline(group, by, sent).min(sent.max(heard) + table.patience(group) + FIRST_WAIT)
    }

    /// The oldest unanswered input in a lane, its route, and when it was last sent.
    fn front(&mut self, group: GroupId, lane: Lane) -> Option<(ActionId, Seat, Micros)> {
        let queue = &mut self.kinds[group.index()][lane as usize].queue;
        while queue.pop_front_if(|id| !self.outstanding.contains_key(id)).is_some() {}
        let (id, entry) = self.outstanding.get_key_value(queue.front()?)?;
        Some((*id, entry.route, entry.sent))
    }

    /// Gives the inputs for `group` that went by a route which is now closed.
    pub fn leave_closed(
        &mut self,
        now: Micros,
        group: GroupId,
        routing: &Routing,
    ) -> Vec<Outgoing> {
        if now < spared_until(now, group, routing) {
            return Vec::new();
        }
        let closed = routing.health.closed(now, group);
        self.take_off(now, group, |seat, _| closed[seat.index()])
    }

    /// Gives the inputs whose route has `failed`, to be sent again, and moves them to the back.
    pub fn take_off(
        &mut self,
        now: Micros,
        group: GroupId,
        failed: impl Fn(Seat, Lane) -> bool,
    ) -> Vec<Outgoing> {
        let mut lost = Vec::new();
        // Of those that were sent together, a cancel stays behind its order.
        for lane in Lane::ALL.into_iter().rev() {
            self.kinds[group.index()][lane as usize].queue.retain(|id| {
                let Some(entry) = self.outstanding.get(id) else { return false };
                lost.extend(failed(entry.route, lane).then_some((entry.first_sent, *id, lane)));
                !failed(entry.route, lane)
            });
        }
        lost.sort_by_key(|(first_sent, ..)| *first_sent);
        let mut again = Vec::new();
        for (first_sent, id, lane) in lost {
            let tries = if now < first_sent + RESENT_WITHIN { ROUTES as u8 } else { 0 };
            if let Some(outgoing) = self.turned_away(now, &id, tries) {
                again.push(outgoing);
                self.kinds[group.index()][lane as usize].queue.push_back(id);
            }
        }
        again
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::routing::table::SHUN_FOR;
    use harbourline_types::{Action, Digest, PeerId, Query, Read, Request, Tag, fixture};

    const FAR: GroupId = GroupId(1);
    const LEAST: Micros = 50_000;

    struct Bench {
        requests: Requests,
        routing: Routing,
    }

    impl Bench {
        /// A broker that has seen one answer take 5 ms.
        fn warm() -> Bench {
            let routing = Routing::new(PeerId(0), 2, LEAST);
            let mut bench = Bench { requests: Requests::new(2), routing };
            let id = bench.send(0, 0);
            assert_eq!(bench.answer(5_000, &id, Seat(1)), Some(0));
            bench
        }

        fn send(&mut self, now: Micros, number: usize) -> ActionId {
            let id = ActionId { admit_by: number as u64, group: FAR, tag: Tag([0; 16]) };
            let input = Input::Read(Read { id, query: Query::Health });
            self.requests.sent(now, &self.routing.table, id, (input, false), Seat(1));
            id
        }

        fn answer(&mut self, now: Micros, id: &ActionId, by: Seat) -> Option<Micros> {
            self.requests
                .answered(now, &mut self.routing.table, id, Answer::Reading, by)
                .map(|(sent, _)| sent)
        }

        fn resent(&mut self, now: Micros) -> usize {
            self.requests.overdue(now, &mut self.routing).len()
        }
    }

    #[test]
    fn a_reduction_that_waits_for_its_order_says_nothing_of_the_groups_speed() {
        let (mut bench, key) = (Bench::warm(), fixture::trader_key(0));
        let usual = bench.routing.table.usual_wait();
        let order = ActionId { admit_by: 0, group: FAR, tag: Tag([1; 16]) };
        let cut = Action::Reduce { order, market: harbourline_types::MarketId(0), lots: 1 };
        let request = Request::new(key.public(), FAR, 9, vec![(0, cut)]);
        let (id, genesis) = (request.id_at(0), fixture::small_network(2, 1, 1).0);
        let input =
            Input::Request { request: request.sign(genesis.id(), &key).into(), broker: PeerId(0) };
        bench.requests.sent(10_000, &bench.routing.table, id, (input, false), Seat(1));
        let table = &mut bench.routing.table;
        assert!(bench.requests.answered(2_000_000, table, &id, Answer::Receipt, Seat(1)).is_some());
        assert_eq!(table.usual_wait(), usual);
    }

    #[test]
    fn a_failed_seats_routes_are_split_between_the_other_two() {
        let mut routing = Routing::new(PeerId(3), 61, LEAST);
        routing.health.set_down(0, PeerId(1), true);
        let mut load = [0; ROUTES];
        (1..61).for_each(|group| load[routing.seat(1, GroupId(group)).index()] += 1);
        assert_eq!(load, [30, 0, 30]);
    }

    #[test]
    fn a_silent_route_moves_on_and_its_inputs_go_again() {
        let mut bench = Bench::warm();
        bench.send(100_000, 1);
        bench.send(140_000, 2);
        assert_eq!(bench.resent(100_000 + LEAST - 1), 0);
        assert_eq!(bench.resent(100_000 + LEAST), 2);
        assert_eq!(bench.routing.seat(200_000, FAR), Seat(2));
        assert_eq!(bench.routing.seat(200_000 + SHUN_FOR, FAR), Seat(1));
    }

    #[test]
    fn all_of_a_steady_load_goes_again_when_its_route_falls_silent() {
        let mut bench = Bench::warm();
        for number in 1..5_000 {
            let now = 10_000 + 200 * number as Micros;
            let id = bench.send(now, number);
            bench.answer(now, &id, Seat(1));
        }
        (5_000..10_000).for_each(|number| _ = bench.send(1_010_000, number));
        assert_eq!(bench.resent(2_010_000), 5_000);
    }

    #[test]
    fn the_nearest_gateway_takes_over_all_but_a_route_that_has_moved() {
        let mut bench = Bench::warm();
        bench.routing.set_site(Some(Seat(0)), true, 80_000);
        assert_eq!(bench.routing.seat(10_000, FAR), Seat(0));
        bench.routing.table.fail(10_000, FAR, Seat(1));
        bench.routing.set_site(None, false, 0);
        assert_eq!(bench.routing.seat(10_000, FAR), Seat(2));
        assert_eq!(bench.routing.seat(20_000 + SHUN_FOR, FAR), Seat(1));
    }

    #[test]
    fn a_route_that_proves_faster_than_its_backup_is_taken_back() {
        let mut bench = Bench::warm();
        let id = bench.send(100_000, 1);
        assert_eq!(bench.resent(200_000), 1);
        bench.answer(201_000, &id, Seat(1));
        assert_eq!(bench.routing.seat(202_000, FAR), Seat(1));
    }

    #[test]
    fn seals_that_one_route_drops_go_by_both_others_and_raise_no_timeout() {
        let mut bench = Bench::warm();
        let seal_answered_late = |bench: &mut Bench, now: Micros, by: Seat| {
            let (key, sweep) =
                (fixture::trader_key(0), Action::Sweep { legs: Vec::new(), fee: None });
            let request = Request::new(key.public(), FAR, now, vec![(1, sweep)]);
            let (id, request) = (request.id_at(0), request.sign(&Digest::ZERO, &key).into());
            let input = Input::Request { request, broker: PeerId(0) };
            bench.requests.sent(now, &bench.routing.table, id, (input, true), by);
            let due = bench.routing.table.deadline(FAR, by, now);
            assert!(bench.resent(due) == 1 && bench.requests.is_lost_seal(&id));
            bench.requests.answered(due + 5_000, &mut bench.routing.table, &id, Answer::Fill, by);
            due - now
        };
        let waits =
            Vec::from_iter((1..30).map(|n| seal_answered_late(&mut bench, n * 4_000_000, Seat(1))));
        assert_eq!(waits, [LEAST; 29]);
        let Routing { table, health, .. } = &mut bench.routing;
        table.answered(120_000_000, (FAR, Seat(2)), None);
        assert_eq!(table.hedge(120_000_000, FAR, Seat(2), health), Some(Seat(0)));

        let slow =
            (31..60).map(|n| seal_answered_late(&mut bench, n * 4_000_000, Seat(n as u8 % 3)));
        assert!(slow.last() > Some(2 * LEAST), "a group that is slow by every route is learnt");
    }

    #[test]
    fn one_slow_answer_does_not_move_a_working_route() {
        let mut bench = Bench::warm();
        bench.send(100_000, 1);
        let later = bench.send(110_000, 2);
        bench.answer(115_000, &later, Seat(1));
        assert_eq!(bench.resent(900_000), 0);
        assert_eq!((bench.routing.table.moves, bench.requests.next_wake()), (0, None));
    }

    #[test]
    fn a_route_that_drops_one_kind_of_request_and_answers_the_rest_is_left() {
        let order = ActionId { admit_by: 0, group: FAR, tag: Tag([1; 16]) };
        for dropped in [Action::Sweep { legs: Vec::new(), fee: None }, Action::Cancel { order }] {
            let (mut bench, key) = (Bench::warm(), fixture::trader_key(0));
            let request = Request::new(key.public(), FAR, 9, vec![(1, dropped)]);
            let (id, request) = (request.id_at(0), request.sign(&Digest::ZERO, &key).into());
            let input = Input::Request { request, broker: PeerId(0) };
            bench.requests.sent(10_000, &bench.routing.table, id, (input, true), Seat(1));
            let resent = (2..300).find_map(|number| {
                let now = 10_000 * number as Micros;
                let read = bench.send(now, number);
                let resent = bench.resent(now);
                bench.answer(now + 5_000, &read, Seat(1));
                (resent > 0).then_some((now, resent))
            });
            let (now, count) = resent.expect("it is never sent again");
            assert!(now > 600_000, "a valve may hold it that long");
            assert_eq!((count, bench.routing.seat(now, FAR)), (1, Seat(2)));
        }
    }

    #[test]
    fn an_input_tries_each_route_once_and_is_then_left_to_its_client() {
        let mut bench = Bench::warm();
        bench.send(100_000, 1);
        let mut resent = 0;
        while let Some(due) = bench.requests.next_wake() {
            resent += bench.resent(due);
        }
        assert_eq!(resent, ROUTES - 1);
    }

    #[test]
    fn a_closed_route_gives_up_its_inputs_and_is_passed_over_until_it_opens() {
        for stopped in [PeerId(1), PeerId::new(FAR, Seat(1))] {
            let mut bench = Bench::warm();
            let id = bench.send(100_000, 1);
            bench.routing.health.set_down(101_000, stopped, true);
            assert_eq!(bench.requests.leave_closed(101_000, FAR, &bench.routing).len(), 1);
            assert_eq!(bench.routing.seat(101_000, FAR), Seat(2));
            bench.requests.went_by(&id, Seat(2));
            assert_eq!(bench.requests.leave_closed(102_000, FAR, &bench.routing).len(), 0);
            bench.routing.health.set_down(103_000, stopped, false);
            assert_eq!(bench.routing.seat(103_000, FAR), Seat(1));
        }
    }

    #[test]
    fn a_group_that_has_stalled_gets_no_copies_until_it_has_had_the_time_to_answer() {
        let mut bench = Bench::warm();
        let member = |seat| PeerId::new(FAR, Seat(seat));
        (0..3).for_each(|seat| _ = bench.routing.health.set_down(100_000, member(seat), true));
        bench.send(100_000, 1);
        assert_eq!(bench.resent(4_000_000), 0);
        bench.routing.health.set_down(5_000_000, member(2), false);
        assert_eq!(bench.requests.leave_closed(5_000_000, FAR, &bench.routing).len(), 0);
        assert_eq!([LEAST - 1, LEAST].map(|wait| bench.resent(5_000_000 + wait)), [0, 1]);
    }

    #[test]
    fn a_false_warning_cannot_keep_the_sound_route_closed() {
        let mut bench = Bench::warm();
        let (sound, spare) = (PeerId::new(FAR, Seat(0)), PeerId::new(FAR, Seat(3)));
        bench.routing.health.set_warning(0, Seat(1), sound, true);
        let id = bench.send(100_000, 1);
        for (now, seat) in [(200_000, Seat(2)), (400_000, sound.seat())] {
            assert_eq!(bench.resent(now), 1);
            bench.routing.health.set_warning(now, Seat(1), sound, true);
            assert_eq!(bench.routing.seat(now, FAR), seat);
            bench.requests.went_by(&id, seat);
        }
        assert_eq!(bench.routing.next_hop(FAR, sound.seat()), sound);
        bench.routing.health.set_warning(400_000, Seat(2), sound, true);
        assert_eq!(bench.routing.next_hop(FAR, sound.seat()), spare, "two are believed");
    }

    #[test]
    fn answers_by_one_route_do_not_vouch_for_inputs_on_another() {
        let mut bench = Bench::warm();
        bench.send(100_000, 1);
        let later = bench.send(110_000, 2);
        bench.requests.went_by(&later, Seat(2));
        bench.answer(115_000, &later, Seat(2));
        assert_eq!(bench.resent(100_000 + LEAST), 1);
    }
}
