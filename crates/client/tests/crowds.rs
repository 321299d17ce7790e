//! Orders that wait unsigned for room. All times but the last test's are on a made-up clock.

mod mock;

use harbourline_client::{Config, Driver, Options, Outcome, Trader};
use harbourline_types::{
    Action, ActionId, GroupId, Order, PeerId, Query, Reason, Record, TimeInForce::*, fixture,
};
use mock::*;

const FULL: Manner = Manner::Crowded(Some(Reason::Overloaded));

/// A client of `brokers`, which has heard from those that `crowd` has changed.
fn world(brokers: &[u16], crowd: impl Fn(&mut World)) -> World {
    let mut world = World::new(brokers, 10 * MS);
    world.place(Ioc);
    world.run(200);
    crowd(&mut world);
    world.connected.clone().into_iter().for_each(|peer| world.brokers.tell_crowding(peer));
    world.run(50);
    world.brokers.submitted.clear();
    world
}

fn copies(world: &World) -> usize {
    world.brokers.submitted.values().sum()
}

fn has_run(world: &World, id: ActionId) -> bool {
    matches!(world.outcomes.get(&id), Some(Outcome::Answered(_)))
}

#[test]
fn an_order_that_finds_no_room_is_never_sent_and_is_told_the_cause() {
    for reason in [Reason::Overloaded, Reason::GroupUnreachable] {
        let mut world = world(&[0, 4], |it| it.set_all(Manner::Crowded(Some(reason))));
        let id = world.place(Ioc);
        world.run(200);
        assert!(matches!(world.outcomes[&id], Outcome::NotSent(told) if told == reason));
        world.set_all(Manner::Honest);
        world.run(20_000);
        assert_eq!((copies(&world), world.core.pending()), (0, 0));
    }
}

#[test]
fn an_order_that_is_given_room_goes_once_to_the_broker_that_gave_it() {
    let mut world = world(&[0, 1], |it| {
        it.set_all(FULL);
        it.set(1, Manner::Crowded(None));
    });
    let id = world.place(Ioc);
    world.run(200);
    assert!(has_run(&world, id));
    assert_eq!((copies(&world), world.brokers.submitted[&PeerId(1)]), (1, 1));
}

#[test]
fn one_liar_in_each_group_cannot_have_an_order_refused() {
    for liars in [&[0][..], &[0, 4]] {
        let mut world = world(&[0, 4], |it| liars.iter().for_each(|liar| it.set(*liar, FULL)));
        for _ in 0..5 {
            let id = world.place(Ioc);
            world.run(1_500);
            assert!(has_run(&world, id), "{liars:?}: {:?}", world.outcomes.get(&id));
        }
    }
}

#[test]
fn a_cancel_waits_for_no_room_and_ends_its_unsigned_order() {
    let mut world = world(&[0, 1], |it| it.set_all(FULL));
    world.set_all(Manner::Censor);
    let [kept, order] = [(); 2].map(|()| world.place(Gtc));
    world.run(5);
    world.set_all(FULL);
    let cancel = world.send(&world.trader.clone(), Action::Cancel { order }, Options::default());
    world.run(50);
    assert!(has_run(&world, cancel) && matches!(world.outcomes[&order], Outcome::NotSent(_)));
    assert!(!world.outcomes.contains_key(&kept));
    world.run(1_940);
    assert!(matches!(world.outcomes[&kept], Outcome::NotSent(_)));
    assert_eq!(copies(&world), 1);
}

#[test]
fn the_rest_of_a_batch_keep_their_ids_when_one_is_withdrawn() {
    let mut world = world(&[0, 1], |it| it.set_all(Manner::Crowded(None)));
    let trader = world.trader.clone();
    let [first, second, third] = [1, 2, 3].map(|name: u64| {
        let options = Options { client_id: Some(name.into()), ..Options::default() };
        world.send(&trader, order(Gtc), options)
    });
    world.run(1);
    assert!(world.core.withdraw(second).is_some());
    world.run(200);
    assert!(has_run(&world, first) && has_run(&world, third));
    assert!(!world.outcomes.contains_key(&second));
    assert!(!world.brokers.ledger.answers.contains_key(&second));
}

#[test]
fn a_replacement_does_not_pass_the_order_that_it_replaces() {
    let mut world = world(&[0, 1], |it| it.set_all(FULL));
    let old = world.place(Gtc);
    world.run(1);
    let new = Order { replaces: Some(old), ..Order::new(LIMIT, Gtc) };
    let new = world.send(&world.trader.clone(), Action::Place(new), Options::default());
    world.run(200);
    assert!(has_run(&world, old) && matches!(world.outcomes[&new], Outcome::NotSent(_)));
}

#[test]
fn a_reduction_does_not_go_without_an_order_of_the_same_turn() {
    let mut world = world(&[0, 1], |it| it.set_all(FULL));
    let order = world.place(Gtc);
    let reduction = Action::Reduce { order, market: LIMIT.market, lots: 1 };
    world.send(&world.trader.clone(), reduction, Options::default());
    world.run(200);
    assert!(has_run(&world, order));
}

#[test]
fn an_order_that_waits_for_room_cites_nothing_that_it_hears_meanwhile() {
    let mut world = world(&[0, 1], |it| it.set_all(Manner::Crowded(None)));
    world.set_all(Manner::Delay(100 * MS));
    world.set(1, Manner::Honest);
    let id = world.place(Gtc);
    world.run(15);
    let options = Options { broker: Some(PeerId(1)), ..Options::in_group(id.group) };
    let stop = world.send(&world.trader.clone(), Action::CancelAll { market: None }, options);
    world.run(1_000);
    let [ran, stopped] = [id, stop].map(|id| world.brokers.ledger.answers[&id]);
    assert!(stopped.height < ran.height);
    assert!(world.brokers.cited.of(id.group) < stopped.height);
}

fn shedding() -> World {
    world(&[0, 1], |it| {
        it.set_all(Manner::Shed);
        it.brokers.ledger.answers_cancels = true;
    })
}

#[test]
fn a_taker_that_is_turned_away_once_signed_is_soon_certain_never_to_run() {
    let mut world = shedding();
    let (before, id) = (world.outcomes.len(), world.place(Ioc));
    world.run(200);
    let outcome = world.outcomes.get(&id);
    assert!(matches!(outcome, Some(Outcome::NeverRan { hint: Some(Reason::Overloaded), .. })));
    assert_eq!((world.outcomes.len(), world.core.pending()), (before + 1, 0));
}

#[test]
fn one_that_ran_all_the_same_has_its_fill_long_before_its_admit_by_time() {
    let mut world = shedding();
    world.set(0, Manner::Swallow);
    let id = world.place(Ioc);
    world.run(8_000);
    assert!(matches!(world.outcomes.get(&id), Some(Outcome::Answered(it)) if it.fills.len() == 1));
}

#[test]
fn an_order_that_can_rest_is_as_soon_certain_never_to_run() {
    for tif in [Gtc, PostOnly] {
        let mut world = shedding();
        let id = world.place(tif);
        world.run(200);
        assert!(matches!(world.outcomes.get(&id), Some(Outcome::NeverRan { .. })));
    }
}

fn send_named(world: &mut World, action: Action) -> ActionId {
    let options = Options { client_id: Some(7.into()), ..Options::default() };
    world.send(&world.trader.clone(), action, options)
}

#[test]
fn one_with_a_client_id_learns_its_refusal_as_soon_and_for_one_bar() {
    let edit = Order { replaces: Some(rival().order), ..Order::new(LIMIT, Gtc) };
    for action in [order(Gtc), order(Ioc), Action::Place(edit)] {
        let mut world = shedding();
        world.brokers.ledger.requests.clear();
        let id = send_named(&mut world, action);
        world.run(200);
        assert!(matches!(world.outcomes.get(&id), Some(Outcome::NeverRan { .. })));
        let [bar] = &world.brokers.ledger.requests[..] else { panic!("more was sent") };
        assert!(bar.actions.len() == 1 && bar.actions[0].1 == Action::bar(id));
        assert_eq!((bar.extras_of(0).try_under(), world.core.pending()), (Some(&7.into()), 0));
    }
}

/// An order that rests under a client id, and its repeat, which brokers have turned away for 3 s.
fn repeating() -> (World, ActionId, ActionId) {
    let mut world = shedding();
    world.set_all(Manner::Honest);
    let first = send_named(&mut world, order(Gtc));
    world.run(200);
    world.set_all(Manner::Shed);
    let repeat = send_named(&mut world, order(Gtc));
    world.run(3_000);
    assert!(has_run(&world, first) && !world.outcomes.contains_key(&repeat));
    (world, first, repeat)
}

#[test]
fn a_repeat_that_is_turned_away_is_told_of_its_first_try_once_there_is_room() {
    let (mut world, first, repeat) = repeating();
    world.set_all(Manner::Honest);
    world.run(2_500);
    let Some(Outcome::Answered(answer)) = world.outcomes.get(&repeat) else { panic!() };
    assert!(matches!(&answer.record, Record::Duplicate(it) if it.first == first && it.same));
}

#[test]
fn a_repeat_that_never_finds_room_is_not_said_never_to_have_run() {
    let (mut world, _, repeat) = repeating();
    world.run(20_000);
    let outcome = world.outcomes.get(&repeat);
    assert!(matches!(outcome, Some(Outcome::MayHaveRun(it)) if it.id == repeat), "{outcome:?}");
    assert_eq!(world.core.pending(), 0);
}

#[test]
fn one_that_is_still_claiming_when_its_bar_comes_is_soon_answered() {
    let mut world = shedding();
    world.brokers.ledger.finds_pending = true;
    world.set(0, Manner::Swallow);
    let id = world.place(Ioc);
    world.run(8_000);
    assert!(has_run(&world, id) && !world.brokers.ledger.finds_pending);
}

#[test]
fn one_that_came_to_rest_all_the_same_is_soon_answered_and_stays() {
    let mut world = shedding();
    world.set(0, Manner::Swallow);
    let id = world.place(Gtc);
    world.run(8_000);
    let Some(Outcome::Answered(answer)) = world.outcomes.get(&id) else { panic!() };
    let harbourline_client::Effect::Order(order) = answer.facts.effect else { panic!() };
    assert_eq!((answer.resting(), order.reason, world.core.pending()), (LIMIT.lots, None, 0));
    let mut sent = world.brokers.ledger.requests.iter().flat_map(|it| &it.actions);
    assert!(sent.all(|(_, it)| *it != Action::Cancel { order: id }));
}

#[test]
fn one_with_a_client_id_is_left_to_rest_as_its_repeats_will_say() {
    let mut world = shedding();
    world.set(0, Manner::Swallow);
    let options = Options { client_id: Some("named".parse().unwrap()), ..Options::default() };
    let id = world.send(&world.trader.clone(), Action::Place(Order::new(LIMIT, Gtc)), options);
    world.run(20_000);
    assert!(matches!(&world.outcomes[&id], Outcome::Answered(it) if it.resting() == LIMIT.lots));
}

#[test]
fn one_whose_caller_has_chosen_its_id_is_barred_too() {
    let mut world = shedding();
    let options = Options { number: Some(1), ..Options::default() };
    let id = world.send(&world.trader.clone(), order(Gtc), options);
    world.run(200);
    assert!(matches!(world.outcomes.get(&id), Some(Outcome::NeverRan { .. })));
}

#[test]
fn one_that_this_client_has_not_barred_is_ended_only_by_its_owners_own_cancel() {
    let mut world = shedding();
    world.brokers.ledger.refuses_next = Some(Reason::NotAuthorised);
    let order = world.place(Gtc);
    world.run(200);
    for (trader, bars) in
        [(Trader::new(fixture::trader_key(9)), false), (world.trader.clone(), true)]
    {
        world.send(&trader, Action::Cancel { order }, Options::default());
        world.run(200);
        assert_eq!(matches!(world.outcomes.get(&order), Some(Outcome::NeverRan { .. })), bars);
    }
}

#[test]
fn no_word_of_overload_makes_a_sealed_cancel_go_plain() {
    let mut world = world(&[0, 1], |it| it.set_all(Manner::Reject(Reason::Overloaded)));
    let (cancel, options) = (Action::Cancel { order: rival().order }, Options::default());
    let id = world.send(&world.trader.clone(), cancel, Options { seal: true, ..options });
    world.run(5_000);
    world.set_all(Manner::Honest);
    world.run(2_500);
    assert!(has_run(&world, id) && copies(&world) > 2);
    assert_eq!(world.brokers.plain, 0);
}

#[test]
fn two_brokers_that_are_cut_off_together_cannot_have_an_order_refused() {
    let cut_off = Manner::Crowded(Some(Reason::GroupUnreachable));
    let mut world = world(&[0, 1, 4], |it| (0..4).for_each(|peer| it.set(peer, cut_off)));
    let id = world.place(Ioc);
    world.run(200);
    assert!(has_run(&world, id), "{:?}", world.outcomes.get(&id));
}

#[test]
fn nor_can_any_number_that_give_no_room_while_another_has_some() {
    for reason in [Reason::GroupUnreachable, Reason::Overloaded] {
        let cut_off = Manner::Crowded(Some(reason));
        let mut world = world(&[0, 1, 4, 8], |it| (0..8).for_each(|peer| it.set(peer, cut_off)));
        let id = world.place(Ioc);
        world.run(200);
        assert!(has_run(&world, id), "{:?}", world.outcomes.get(&id));
    }
}

#[test]
fn an_order_leaves_a_line_that_stands_still_in_time_to_ask_another() {
    let mut world = world(&[0, 1, 4, 8], |it| (0..8).for_each(|peer| it.set(peer, FULL)));
    (0..8).for_each(|peer| world.set(peer, Manner::Censor));
    let id = world.place(Ioc);
    world.run(1_500);
    assert!(has_run(&world, id), "{:?}", world.outcomes.get(&id));
}

#[tokio::test]
async fn a_client_whose_turns_are_long_reads_in_each_all_that_has_come() {
    // It answers each read with a frame of its own.
    let served = Served::start(Manner::Deny).await;
    let config = Config { brokers: vec![PeerId(0)], ..Config::default() };
    let mut driver = Driver::new(served.brokers().ledger.genesis.clone(), config).unwrap();
    for _ in 0..1_500 {
        let now = driver.now();
        driver.core().read(now, GroupId(0), Query::Health, Options::default()).unwrap();
    }
    let (mut events, mut most) = (Vec::new(), 0);
    while events.len() < 1_500 {
        let before = events.len();
        driver.step(&mut events);
        most = most.max(events.len() - before);
        for _ in 0..100 {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
    }
    assert!(most > 500, "{most}");
}
