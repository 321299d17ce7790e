//! What is sent again is never told, without proof, that it did not run.

mod mock;

use harbourline_client::{Answer, Delay, Error, Options, Outcome, SubmitError, Trader};
use harbourline_types::{TimeInForce::*, *};
use mock::*;
use std::time::Duration;

fn fixed(number: u64) -> Options {
    Options { number: Some(number), admit_by: Some(START + 9000), ..Options::default() }
}

/// Action 1 has filled, in the middle of a history of many pages. The ledger has forgotten it.
fn after_a_forgotten_fill() -> World {
    let mut world = World::new(&[0], 10 * MS);
    for step in 0..70 {
        match step {
            60 => world.send(&world.trader.clone(), order(Ioc), fixed(1)),
            _ => world.place(Gtc),
        };
        world.run(10);
    }
    world.run(200_000);
    world.outcomes.clear();
    world
}

#[test]
fn a_walk_that_has_passed_an_answer_does_not_call_its_repeat_forgotten() {
    let mut world = after_a_forgotten_fill();
    let trader = world.trader.clone();
    // A recent one that never ran starts a short walk, so that the next two share the one after it.
    world.send(&trader, order(Ioc), Options { admit_by: Some(START + 170_000), ..fixed(2) });
    let [filled, never] = [1, 3].map(|it| world.send(&trader, order(Ioc), fixed(it)));
    while world.outcomes.remove(&filled).is_none() {
        world.run(1);
    }
    assert!(!world.outcomes.contains_key(&never), "the walk goes on");
    world.send(&trader, order(Ioc), fixed(1));
    world.run(5000);
    assert!(matches!(world.outcomes[&never], Outcome::Forgotten));
    assert!(matches!(&world.outcomes[&filled], Outcome::Answered(it) if it.fills.len() == 1));
}

#[test]
fn a_late_repeat_is_answered_though_its_caller_never_waits_for_the_whole_walk() {
    let mut world = World::new(&[0], 10 * MS);
    let trader = world.trader.clone();
    let id = world.send(&trader, order(Ioc), fixed(1));
    for _ in 0..100 {
        world.run(10);
        world.place(Gtc);
    }
    world.run(200_000);
    world.outcomes.clear();
    world.send(&trader, order(Ioc), fixed(1));
    world.run(300);
    assert!(matches!(world.outcomes.get(&id), Some(Outcome::Answered(it)) if it.fills.len() == 1));
}

#[test]
fn a_late_repeat_of_a_cancel_is_found_past_the_first_page_of_its_orders_records() {
    let mut world = World::new(&[0], 10 * MS);
    let (trader, offer) = (world.trader.clone(), world.place(Gtc));
    let owner = trader.account();
    for place in 1..30 {
        world.run(10);
        let (fill, result) = (FillId { home: GroupId(0), sequence: 1 }, ClaimResult::Reserved(1));
        let claimed = Claimed { offer, place, previous: None, fill, result };
        world.brokers.ledger.say(offer.group, Record::Claimed(claimed));
    }
    let request = Request::new(owner, offer.group, START + 9000, Vec::new());
    let id = request.id_for(1, &Action::Cancel { order: offer }, []);
    let closed = Closed {
        order: offer,
        owner,
        cause: CloseCause::Cancel(id),
        filled: 0,
        released: 4,
        claims: None,
    };
    let at = world.brokers.ledger.say(offer.group, Record::Closed(closed));
    world.run(200_000);
    world.brokers.bars = |select| matches!(select, Select::Account { .. });
    assert_eq!(world.send(&trader, Action::Cancel { order: offer }, fixed(1)), id);
    world.run(5000);
    assert!(matches!(world.outcomes.get(&id), Some(Outcome::Answered(it)) if it.at == at));
}

#[test]
fn a_search_that_is_not_served_says_nothing_and_ends_with_its_last_caller() {
    let mut world = after_a_forgotten_fill();
    world.brokers.kept_from = Height::MAX;
    let id = world.send(&world.trader.clone(), order(Ioc), fixed(1));
    world.run(10_000);
    assert!(world.outcomes.is_empty());
    world.core.abandon(id);
    let copies = world.core.resent();
    world.run(20_000);
    assert_eq!(world.core.resent(), copies);
}

#[test]
fn an_action_that_may_have_its_answer_in_pruned_history_is_told_so_and_holds_up_no_other() {
    let mut world = after_a_forgotten_fill();
    let trader = world.trader.clone();
    world.brokers.kept_from = 30;
    let id = world.send(&trader, order(Ioc), fixed(2));
    world.run(9_000);
    assert_eq!(world.core.delay(world.now(), id), Some(Delay::Pruned));
    let recent = Options { admit_by: Some(START + 170_000), ..fixed(3) };
    let recent = world.send(&trader, order(Ioc), recent);
    world.run(9_000);
    assert!(matches!(world.outcomes[&recent], Outcome::Forgotten));
    assert!(!world.outcomes.contains_key(&id));
    world.brokers.kept_from = 0;
    world.run(9_000);
    assert!(matches!(world.outcomes[&id], Outcome::Forgotten));
}

#[test]
fn an_action_is_forgotten_if_a_kept_commit_shows_that_the_pruned_part_is_older() {
    for (is_away, is_shown) in [(false, true), (true, true), (false, false)] {
        let mut world = World::new(&[0], 10 * MS);
        let first = world.place(Gtc);
        world.run(100);
        let Outcome::Answered(answer) = &world.outcomes[&first] else { panic!() };
        let pruned = answer.at.height;
        // The account is idle while the group goes on.
        for _ in 0..20 {
            world.brokers.ledger.say(first.group, Record::Gone(Vec::new()));
            world.brokers.ledger.commit();
        }
        world.run(400_000);
        world.brokers.kept_from = pruned + if is_shown { 20 } else { 21 };
        world.brokers.keeper_is_away = is_away;
        let options = Options { admit_by: Some(START + 200_000), ..fixed(2) };
        let id = world.send(&world.trader.clone(), order(Ioc), options);
        world.run(9_000);
        assert_eq!(matches!(world.outcomes.get(&id), Some(Outcome::Forgotten)), is_shown);
    }
}

#[test]
fn a_stop_does_not_run_after_an_order_that_was_called_for_later() {
    let mut world = World::new(&[0], 10 * MS);
    let (trader, stop) = (world.trader.clone(), Action::CancelAll { market: None });
    let sequence = Some(world.core.sequence(&stop));
    let quote = world.place(Gtc);
    world.send(&trader, stop, Options { sequence, ..Options::in_group(quote.group) });
    world.run(50);
    assert_eq!(world.brokers.submitted[&PeerId(0)], 2, "one request would run in its own order");
}

#[test]
fn a_stop_that_is_signed_late_cites_the_orders_before_it_and_none_after() {
    // A stop that is 300 behind may cite less, and ends the earlier order by its number alone.
    for later_stops in [0, 300] {
        let mut world = World::new(&[0], 10 * MS);
        let (trader, stop) = (world.trader.clone(), Action::CancelAll { market: None });
        let rest = |world: &mut World| {
            let id = world.place(PostOnly);
            world.run(50);
            let Outcome::Answered(answer) = &world.outcomes[&id] else { panic!("no answer") };
            (id.group, answer.at.height)
        };
        let (group, before) = rest(&mut world);
        let sequence = Some(world.core.sequence(&stop));
        let (_, after) = rest(&mut world);
        for _ in 0..later_stops {
            world.core.sequence(&stop);
            rest(&mut world);
        }
        for _try in 0..2 {
            world.send(&trader, stop.clone(), Options { sequence, ..Options::in_group(group) });
            world.run(50);
            let request = world.brokers.ledger.requests.last().unwrap();
            assert_eq!(request.actions[0].1, stop);
            let cited = request.seen.of(group);
            assert!(cited < after, "it would end the later quote");
            assert!(cited >= before || later_stops > 0);
            assert_eq!(request.stamp.map(|it| it.sequence), sequence);
        }
    }
}

#[tokio::test]
async fn a_cancel_all_has_its_place_before_a_quote_that_is_called_for_after_it() {
    let served = Served::start(Manner::Honest).await;
    let (client, trader) = (&served.client, Trader::new(fixture::trader_key(0)));
    let quote = client.place(&trader, Order::new(LIMIT, PostOnly));
    let _ = tokio::join!(biased; client.cancel_all(&trader, None), quote);
    let brokers = served.brokers();
    assert!(brokers.ledger.requests.len() >= 2);
    // An order has the number of the last stop before it.
    assert!(brokers.ledger.requests.iter().all(|it| it.stamp.unwrap().sequence == 1));
}

#[tokio::test]
async fn a_transfer_from_before_an_upgrade_is_not_paid_again_even_if_history_is_pruned() {
    let served = Served::start(Manner::Honest).await;
    let (client, trader) = (&served.client, Trader::new(fixture::trader_key(0)));
    let pay =
        |options| client.act(&trader, Action::Transfer { to: rival().owner, amount: 5 }, options);
    let named = |id: u64| Options { client_id: Some(id.into()), ..Options::in_group(GroupId(0)) };
    // As format 2 left it: numbered by its client id, which the ledger does not hold.
    let transfer = vec![(77, Action::Transfer { to: rival().owner, amount: 5 })];
    let old = Request::new(trader.account(), GroupId(0), START + 9000, transfer);
    let old =
        Request { form: Form::Older, ..old }.sign(client.genesis().id(), &fixture::trader_key(0));
    let first = client.send_signed(old.into()).await.unwrap().remove(0).answer().await.unwrap();
    // The retry comes a month later.
    served.brokers().ledger.knows_ids_from = START + 60_000;
    served.brokers().ledger.time += 30 * 86_400_000;
    client.balance(GroupId(0), trader.account()).await.unwrap();

    let again = pay(named(77)).await.unwrap();
    assert_eq!((again.id, again.is_repeat), (first.id, true));
    assert!(!pay(named(78)).await.unwrap().is_repeat);
    served.brokers().kept_from = first.at.height + 1;
    let unknown = pay(named(77)).await;
    assert!(matches!(unknown, Err(Error::MayHaveRun(_))), "{unknown:?}");
    pay(Options { first_tried: Some(START + 60_000), ..named(79) }).await.unwrap();
}

/// The outcome of a retry that is refused while the first try is held up, and that try's id.
async fn refused_retry(first_arrives: bool) -> (Result<Answer, Error>, ActionId) {
    let (served, trader) =
        (Served::start(Manner::Honest).await, Trader::new(fixture::trader_key(0)));
    let (client, group) = (&served.client, GroupId(1));
    let admit_by = client.time(group).await.unwrap() + 9000;
    let named = Options { client_id: Some(7.into()), ..Options::default() };
    let fixed = Options { number: Some(1), admit_by: Some(admit_by), ..named };
    let mut first = Request::new(trader.account(), group, admit_by, Vec::new());
    first.push(1, order(PostOnly), fixed.extras());

    served.brokers().outage = true;
    let hasty = client.with_timeout(Duration::from_millis(300));
    hasty.act(&trader, order(PostOnly), fixed).await.unwrap_err();
    // The client has given it up by then, and sends it no more.
    tokio::time::sleep(Duration::from_secs(1)).await;
    {
        let mut brokers = served.brokers();
        (brokers.outage, brokers.ledger.refuses_next) = (false, Some(Reason::WouldTake));
    }
    let release = async {
        while served.brokers().ledger.refuses_next.is_some() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        tokio::time::sleep(Duration::from_millis(300)).await;
        let ledger = &mut served.brokers().ledger;
        if first_arrives {
            ledger.submit(&first);
            ledger.commit();
        } else {
            ledger.time = admit_by + 1;
        }
    };
    (tokio::join!(client.act(&trader, order(PostOnly), named), release).0, first.id_at(0))
}

#[tokio::test]
async fn a_retry_is_not_called_refused_while_its_first_try_may_run() {
    let (outcome, first) = refused_retry(true).await;
    let answer = outcome.unwrap();
    assert_eq!((answer.id, answer.is_repeat), (first, true));
    let (outcome, _) = refused_retry(false).await;
    assert!(
        matches!(outcome, Err(Error::Refused { reason: Reason::WouldTake, .. })),
        "{outcome:?}"
    );
}

#[tokio::test]
async fn a_lost_try_that_a_cancel_by_client_id_has_barred_is_waited_for_no_more() {
    let (served, trader) =
        (Served::start(Manner::Honest).await, Trader::new(fixture::trader_key(0)));
    let (client, group, name) = (&served.client, GroupId(1), ClientId::from(7));
    client.time(group).await.unwrap();
    served.brokers().loses_orders = true;
    served.brokers().ledger.answers_cancels = true;
    let named = Options { client_id: Some(name), ..Options::default() };
    let lost = client.send(&trader, vec![(order(PostOnly), named)]).await.unwrap().remove(0);
    assert_eq!(
        client.tries_under_way(&trader, name).await,
        [(lost.unwrap().id, order(PostOnly), None)]
    );

    served.brokers().ledger.refuses_next = Some(Reason::UnknownClientId);
    let cancel = Action::CancelNamed { order: NamedOrder::new(name, None).into() };
    let missed = client.act(&trader, cancel, Options::in_group(group)).await;
    assert!(matches!(missed, Err(Error::Refused { reason: Reason::UnknownClientId, .. })));
    assert_eq!(client.tries_under_way(&trader, name).await, []);
}

#[test]
fn a_large_repeat_needs_few_fetches() {
    let mut world = World::new(&[0], 10 * MS);
    let trader = world.trader.clone();
    let send_all = |world: &mut World| {
        (0..150).for_each(|number| _ = world.send(&trader, order(Ioc), fixed(number)));
    };
    send_all(&mut world);
    world.run(1000);
    assert_eq!(world.outcomes.drain().count(), 150);
    world.brokers.fetch_room = 2;
    send_all(&mut world);
    world.run(500);
    assert_eq!(world.outcomes.len(), 150);
}

#[tokio::test]
async fn a_retry_whose_first_try_is_forgotten_gets_its_answer_from_history() {
    let served = Served::start(Manner::Honest).await;
    let trader = Trader::new(fixture::trader_key(0));
    let first = served.client.place(&trader, Order::new(LIMIT, PostOnly)).await.unwrap().id;
    let told = served.client.first_answer(first, Fate::Forgotten).await;
    assert_eq!(told.map(|answer| (answer.id, answer.is_repeat)).ok(), Some((first, true)));
}

#[tokio::test]
async fn a_retrys_answer_has_its_terms_though_the_first_request_is_pruned() {
    let served = Served::start(Manner::Honest).await;
    let trader = Trader::new(fixture::trader_key(0));
    let options = Options { client_id: Some(7.into()), ..Options::default() };
    let retry = served.client.act(&trader, order(Ioc), options).await.unwrap();
    let (owner, group) = (trader.account(), retry.id.group);
    let id = ActionId::new(group, START, &owner, 1);
    let answer = {
        let ledger = &mut served.brokers().ledger;
        let own_offers = vec![rival().order];
        let effects =
            Effects { id, owner, totals: None, replaced: None, own_offers, waived_ppm: 0 };
        let receipt = ledger.say(group, Record::Effects(effects.into()));
        let fills = vec![receipt];
        let done = Completed { id, owner, receipt, fills, filled: 0, resting: 0, reason: None };
        (ledger.say(group, Record::Completed(done)), ledger.commit()).0
    };
    let fate = Fate::Answered { answer, filled: 0, open: None };
    let same = Duplicate { id: retry.id, owner, first: id, same: true, fate, first_action: None };
    let facts = served.client.answer_to_retry(&retry, &same).await.unwrap().facts;
    assert_eq!(facts.signed.map(|it| (it.id, it.client_id)), Some((id, options.client_id)));
}

#[tokio::test]
async fn an_action_is_signed_again_only_if_it_lacked_nothing_but_a_citation() {
    let served = Served::start(Manner::Honest).await;
    let trader = Trader::new(fixture::trader_key(0));
    let [arm, disarm] = [Some(9000), None].map(|after_ms| Action::CancelAllAfter { after_ms });
    for (action, reason, runs) in [
        (order(PostOnly), Reason::StaleCitation, true),
        (order(PostOnly), Reason::RefusedMeanwhile, false),
        (order(PostOnly), Reason::Stopped, false),
        (arm, Reason::Superseded, true),
        (disarm, Reason::Superseded, false),
    ] {
        served.brokers().ledger.refuses_next = Some(reason);
        let result = served.client.act(&trader, action, Options::in_group(GroupId(1))).await;
        let is_signed_again =
            !matches!(result, Err(Error::Refused { reason: it, .. }) if it == reason);
        assert_eq!(is_signed_again, runs, "{reason:?}: {result:?}");
    }
}

#[tokio::test]
async fn an_arming_in_a_batch_is_signed_again_and_a_disarming_is_not() {
    let served = Served::start(Manner::Honest).await;
    let trader = Trader::new(fixture::trader_key(0));
    for after_ms in [Some(9000), None] {
        served.brokers().ledger.refuses_next = Some(Reason::Superseded);
        let batch = vec![(Action::CancelAllAfter { after_ms }, Options::in_group(GroupId(1)))];
        let sent = served.client.send(&trader, batch).await.unwrap().remove(0).unwrap();
        let result = sent.answer().await;
        let is_superseded =
            matches!(result, Err(Error::Refused { reason: Reason::Superseded, .. }));
        assert_eq!(is_superseded, after_ms.is_none(), "{result:?}");
    }
}

/// What an action under the client id 7 is told, if it is lost until its deadline has passed.
async fn lost_try(served: &Served, action: Action) -> Result<Answer, Error> {
    let (client, trader) = (&served.client, Trader::new(fixture::trader_key(0)));
    let admit_by = client.time(GroupId(1)).await.unwrap() + 1;
    served.brokers().ledger.time = admit_by + 1;
    let options = Options {
        client_id: Some(7.into()),
        admit_by: Some(admit_by),
        ..Options::in_group(GroupId(1))
    };
    client.act(&trader, action, options).await
}

#[tokio::test]
async fn a_repeat_that_comes_too_late_is_not_told_that_its_order_never_ran() {
    let served = Served::start(Manner::Honest).await;
    served.brokers().ledger.answers_cancels = true;
    let unused = lost_try(&served, order(PostOnly)).await;
    assert!(matches!(unused, Err(Error::NeverRan { .. })), "{unused:?}");

    let named = Options { client_id: Some(7.into()), ..Options::default() };
    let trader = Trader::new(fixture::trader_key(0));
    let first = served.client.act(&trader, order(PostOnly), named).await.unwrap();
    for action in [order(PostOnly), Action::Transfer { to: rival().owner, amount: 5 }] {
        // The toy ledger has one table for all client ids, and calls every use a repeat.
        let told = lost_try(&served, action.clone()).await;
        assert!(!matches!(told, Err(Error::NeverRan { .. })), "{told:?}");
        assert!(!action.is_order() || told.is_ok_and(|it| it.id == first.id && it.is_repeat));
    }
}

#[tokio::test]
async fn a_try_that_never_ran_is_left_open_if_its_group_does_not_say_who_has_its_client_id() {
    let served = Served::start(Manner::Honest).await;
    served.brokers().ledger.refuses_next = Some(Reason::Overloaded);
    let told = lost_try(&served, order(Ioc)).await;
    assert!(matches!(told, Err(Error::Delayed { delay: Delay::MayBeRepeat, .. })), "{told:?}");
}

#[tokio::test]
async fn an_order_that_was_called_for_before_a_cancel_by_its_client_id_is_never_signed() {
    let served = Served::start(Manner::Honest).await;
    let (client, trader) = (&served.client, Trader::new(fixture::trader_key(0)));
    let waiting = client.at_turn(client.take_turn(false).await.unwrap());
    served.brokers().ledger.refuses_next = Some(Reason::UnknownClientId);
    let cancel = Action::CancelNamed { order: NamedOrder::new(7.into(), None).into() };
    client.act(&trader, cancel, Options::in_group(GroupId(1))).await.unwrap_err();

    let named = |id: u64| Options { client_id: Some(id.into()), ..Options::default() };
    let late = waiting.act(&trader, order(PostOnly), named(7)).await;
    assert!(matches!(late, Err(Error::Invalid(SubmitError::TakenBack))), "{late:?}");
    waiting.act(&trader, order(PostOnly), named(8)).await.unwrap();
    assert!(!client.act(&trader, order(PostOnly), named(7)).await.unwrap().is_repeat);
}

#[tokio::test]
async fn history_shows_a_transfer_that_was_paid_under_an_id_that_only_looks_the_same() {
    let served = Served::start(Manner::Honest).await;
    let trader = Trader::new(fixture::trader_key(0));
    let pay = |id: &str| {
        let options = Options { client_id: id.parse().ok(), ..Options::in_group(GroupId(0)) };
        served.client.act(&trader, Action::Transfer { to: rival().owner, amount: 5 }, options)
    };
    let first = pay("s\u{435}pa 1").await.unwrap();
    served.brokers().ledger.knows_ids_from = 1;
    let again = pay("sepa 1").await.unwrap();
    assert_eq!((again.id, again.is_repeat), (first.id, true));
    assert!(!pay("sepa 2").await.unwrap().is_repeat);
}

#[tokio::test]
async fn a_first_try_that_was_pending_is_not_said_to_have_run_once_its_answer_is_pruned() {
    let served = Served::start(Manner::Honest).await;
    let trader = Trader::new(fixture::trader_key(0));
    let retry = served.client.act(&trader, order(Ioc), Options::default()).await.unwrap();
    let (id, owner, fate) = (retry.id, trader.account(), Fate::Pending { in_doubt: false });
    let first = ActionId::new(id.group, 1, &owner, 1);
    let pending = Duplicate { id, owner, first, same: true, fate, first_action: None };
    let told = served.client.answer_to_retry(&retry, &pending).await;
    assert!(matches!(told, Err(Error::Delayed { delay: Delay::Pruned, .. })), "{told:?}");
}
