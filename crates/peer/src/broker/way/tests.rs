use super::*;
use crate::member::overload::Overload;
use harbourline_replica::Kind;
use std::collections::VecDeque;

const MS: Micros = 1_000;

fn full() -> Way<Micros> {
    let mut way = Way::default();
    way.occupy(0, Lane::Orders, 1024);
    way
}

#[test]
fn a_later_answer_frees_the_room_of_junk_but_a_cancels_does_not() {
    let mut way = full();
    way.line(Lane::Orders).push(MS, 1, (1, true), 7);
    assert!(way.is_open(MS, Lane::Cancels) && way.is_open(MS, Lane::Questions));
    way.answered((2 * MS, 20 * MS), Lane::Cancels);
    assert_eq!(way.admit_next(20 * MS), None);
    assert!(!way.takes_probe(269 * MS) && way.takes_probe(270 * MS));
    way.answered((270 * MS, 290 * MS), Lane::Questions);
    assert_eq!(way.admit_next(290 * MS), Some((1, 7)));
}

/// How long the order that is refused last has waited, after 6 s with no room, and the cause.
fn last_refusal(is_answering: bool) -> (Micros, Reason) {
    let (mut way, mut waited) = (full(), 0);
    for now in (1..=600).map(|tick| tick * 10 * MS) {
        way.line(Lane::Orders).push(now, 1, (1, false), now);
        if is_answering {
            way.answered((now - MS, now), Lane::Cancels);
        }
        let expired = way.expire(now);
        assert!(expired.is_empty() || now > LONGEST_WAIT);
        waited = expired.last().map_or(waited, |(_, came)| now - came);
    }
    (waited, way.cause(6_000 * MS))
}

#[test]
fn only_an_overload_shortens_the_line_and_a_silent_group_is_not_called_overloaded() {
    assert_eq!(last_refusal(true), (510 * MS, Reason::Overloaded));
    assert_eq!(last_refusal(false), (1_810 * MS, Reason::GroupUnreachable));
}

#[test]
fn nor_is_one_that_has_only_just_fallen_silent() {
    let mut way = full();
    way.line(Lane::Orders).push(MS, 1, (1, true), 7);
    way.answered((MS, 1_000 * MS), Lane::Cancels);
    let mut ticks = (180..300).map(|tick| tick * 10 * MS);
    let refused_at = ticks.find(|now| !way.expire(*now).is_empty()).unwrap();
    assert_eq!(way.cause(refused_at), Reason::GroupUnreachable);
}

/// An order past its broker: that broker, its session, and when it was sent.
type Passing = (usize, SessionId, Micros);

/// Brokers before a group that serves in order, and whose answers then take `trip`. It asks for less
/// while its queue would take 300 ms.
#[derive(Default)]
struct Model {
    now: Micros,
    trip: Micros,
    brokers: Vec<Way<()>>,
    queue: VecDeque<Passing>,
    answers: VecDeque<(Micros, Passing)>,
    /// The orders a millisecond of session 1, which signs without asking. Session 0 asks.
    heedless: usize,
    /// Whether those are junk, which gets no answer.
    is_junk: bool,
    served: [u64; 2],
    refused: usize,
    member: Overload,
}

impl Model {
    fn calm(brokers: usize, trip: Micros) -> Model {
        let brokers = (0..brokers).map(|_| Way::default()).collect();
        let mut model = Model { trip, brokers, ..Model::default() };
        model.run(3_000, 7, 10);
        model
    }

    /// Rates are for a millisecond. Gives the answers, and the longest wait past a broker.
    fn run(&mut self, ms: u64, offered: usize, capacity: usize) -> (u64, Micros) {
        let mut longest = 0;
        self.served = [0; 2];
        for _ in 0..ms {
            self.now += MS;
            self.offer(0, offered);
            self.offer(1, self.heedless);
            self.tend_brokers(capacity);
            let (now, served) = (self.now, self.queue.drain(..capacity.min(self.queue.len())));
            let served = served.filter(|(_, session, _)| *session == 0 || !self.is_junk);
            self.answers.extend(served.map(|order| (now + self.trip, order)));
            while let Some((_, (at, session, sent))) = self.answers.pop_front_if(|it| it.0 <= now) {
                self.brokers[at].answered((sent, now), Lane::Orders);
                self.served[session as usize] += 1;
                longest = longest.max(now - sent);
            }
        }
        (self.served.iter().sum(), longest)
    }

    fn offer(&mut self, session: SessionId, count: usize) {
        let (first, brokers) = ((self.now / MS) as usize * count, self.brokers.len());
        for number in first..first + count {
            let way = &mut self.brokers[number % brokers];
            // An answer takes several of a group's round trips.
            way.set_distance(self.trip / 4);
            way.line(Lane::Orders).push(self.now, session, (1, session == 1), ());
        }
    }

    fn tend_brokers(&mut self, capacity: usize) {
        let now = self.now;
        for (at, way) in self.brokers.iter_mut().enumerate() {
            while let Some((session, ())) = way.admit_next(now) {
                self.queue.push_back((at, session, now));
                let is_late = capacity > 0 && self.queue.len() > 300 * capacity;
                if self.member.asks_for_fewer(now, Kind::Plain, is_late) {
                    way.held(now, Seat(way.doubts(now, Seat(0)).into()), Lane::Orders, 1);
                }
            }
            if now.is_multiple_of(20 * MS) {
                self.refused += way.expire(now).len();
                way.judge_crowding(now);
            }
        }
    }
}

#[test]
fn at_four_times_its_capacity_a_group_stays_busy_and_quick_behind_few_brokers_or_many() {
    for (brokers, trip) in [(1, 20), (12, 20), (240, 20), (12, 300), (240, 300)] {
        let mut model = Model::calm(brokers, trip * MS);
        model.run(30_000, 40, 10);
        let (answers, longest) = model.run(60_000, 40, 10);
        assert!(answers > 590_000, "{answers} answers behind {brokers}");
        assert!(longest < (3 * trip / 2 + 550) * MS, "{longest} behind {brokers} at {trip} ms");
    }
}

#[test]
fn a_failover_near_capacity_refuses_nobody_and_is_made_up_for_nearly_as_fast_as_the_group_can() {
    for (brokers, trip) in [(12, 20), (12, 300), (240, 20), (240, 300)] {
        let mut model = Model::calm(brokers, trip * MS);
        model.run(3_000, 9, 10);
        model.run(1_000, 9, 0);
        model.run(9_500, 9, 10);
        let waiting = model.brokers.iter().map(Way::waiting).sum::<u64>();
        assert_eq!(
            (waiting, model.queue.len(), model.refused),
            (0, 0, 0),
            "{brokers} at {trip} ms"
        );
    }
}

#[test]
fn after_a_hitch_orders_wait_for_room_only_behind_its_backlog_and_in_a_slow_spell_not_at_all() {
    for brokers in [12, 240] {
        let mut model = Model::calm(brokers, 50 * MS);
        model.run(7_000, 7, 10);
        for (tenths, trip, capacity) in [(8, 50, 0), (40, 50, 10), (80, 700, 10)] {
            model.trip = trip * MS;
            for tenth in 1..=tenths {
                model.run(100, 7, capacity);
                let waiting = model.brokers.iter().map(Way::waiting).sum::<u64>();
                // The hitch leaves 5,600 orders, and with no windows at all 300 would go each tenth.
                let backlog = if tenths == 40 { 5_600_u64.saturating_sub(300 * tenth) } else { 0 };
                let left = waiting / 5 + if tenths == 8 { 0 } else { model.queue.len() as u64 };
                assert_eq!(left, backlog, "{brokers} at {trip} ms, tenth {tenth}");
            }
        }
        assert_eq!(model.refused, 0);
    }
}

#[test]
fn a_session_that_signs_without_asking_gets_no_more_than_one_that_asks() {
    let mut model = Model { heedless: 40, ..Model::calm(12, 20 * MS) };
    model.run(5_000, 10, 10);
    let (answers, longest) = model.run(10_000, 10, 10);
    assert!(
        answers > 99_000 && longest < 580 * MS && model.served[0] > 49_000,
        "{answers} within {longest}, {:?}",
        model.served
    );
    model.run(10_000, 4, 10);
    assert!(model.served[0] >= 39_900, "{:?}", model.served);
}

#[test]
fn ten_times_as_much_junk_costs_another_session_under_a_tenth_of_its_orders() {
    let mut model = Model { heedless: 40, is_junk: true, ..Model::calm(12, 20 * MS) };
    model.run(5_000, 4, 10);
    let (answers, longest) = model.run(10_000, 4, 10);
    assert!(answers >= 36_000 && longest < 580 * MS, "{answers} within {longest}");
}

#[test]
fn an_idle_group_that_is_far_away_has_room_for_heavy_reads() {
    for trip in [800 * MS, 1_280 * MS] {
        let (mut way, mut under_way) = (Way::default(), VecDeque::new());
        for now in (1..=3_000).map(|tick| tick * 10 * MS) {
            if now.is_multiple_of(250 * MS) {
                way.line(Lane::Questions).push(now, 1, (254, true), ());
            }
            while way.admit_next(now).is_some() {
                under_way.push_back(now);
            }
            while let Some(sent) = under_way.pop_front_if(|sent| *sent + trip + 50 * MS <= now) {
                way.answered((sent, now), Lane::Questions);
            }
            let refused = way.expire(now).len();
            assert!(refused == 0 || now < 6 * trip, "a read is refused at {now}, {trip} away");
        }
    }
}

#[test]
fn one_routes_word_sends_inputs_another_way_and_only_a_seconds_narrows_the_window() {
    let mut way = Way::<()>::default();
    way.occupy(0, Lane::Orders, 5);
    (0..10).for_each(|_| way.held(MS, Seat(0), Lane::Orders, 1));
    assert!(way.is_open(MS, Lane::Orders) && way.doubts(MS, Seat(0)) && !way.doubts(MS, Seat(1)));
    assert!(!way.doubts(MS + DOUBT_LASTS, Seat(0)));
    way.held(2 * MS, Seat(1), Lane::Orders, 1);
    assert!(!way.is_open(2 * MS, Lane::Orders) && !way.doubts(2 * MS, Seat(0)));
    assert!(way.is_open(2 * MS, Lane::Takers), "quotes give way by themselves");
}

#[test]
fn a_takers_answer_frees_no_room_of_the_quotes_that_it_has_passed() {
    let mut way = full();
    way.answered((2 * MS, 20 * MS), Lane::Takers);
    assert!(!way.is_open(20 * MS, Lane::Orders));
}

#[test]
fn a_burst_of_500_at_a_quiet_broker_is_let_in_whole_near_or_far() {
    for trip in [5 * MS, 50 * MS, 170 * MS, 400 * MS] {
        let mut model = Model { trip, brokers: vec![Way::default()], ..Model::default() };
        model.run(1, 1, 100);
        model.run(5_000, 0, 100);
        model.run(1, 500, 100);
        assert_eq!((model.run(3_000, 0, 100).0, model.refused), (500, 0), "{trip}");
    }
}

#[test]
fn answers_to_other_lanes_free_the_room_of_reads_that_got_none() {
    for other in [Lane::Cancels, Lane::Takers] {
        let mut way = Way::<()>::default();
        way.occupy(0, Lane::Questions, 1_000);
        assert!(!way.is_open(MS, Lane::Questions));
        way.answered((2 * MS, 20 * MS), other);
        assert!(way.is_open(20 * MS, Lane::Questions), "{other:?}");
    }
}

#[test]
fn a_stuck_line_gets_a_probe_though_other_lanes_are_answered() {
    let mut way = Way::<()>::default();
    way.occupy(0, Lane::Orders, 1_000);
    way.line(Lane::Orders).push(0, 1, (1, true), ());
    let probed_at = (1..36).map(|turn| turn * 50 * MS).find(|&now| {
        way.answered((now - MS, now), Lane::Cancels);
        way.takes_probe(now)
    });
    assert_eq!(probed_at, Some(STUCK_AFTER));
}
