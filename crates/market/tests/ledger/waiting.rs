//! What a certificate says holds for whatever the client does next (S).

use crate::harness::Conditions;
use crate::script::*;
use harbourline_types::*;

const SELLER: u64 = 0;
const BUYER: u64 = 1;
const SINK: u64 = 2;

fn empty(s: &mut Script, trader: u64, group: GroupId) {
    let paid = s.act(trader, group, Action::Transfer { to: account(SINK), amount: FUNDS });
    assert_eq!(s.outcome(paid), Ok(0));
}

/// The buyer holds the certificate for 10 lots, its only base. The base group has not heard.
fn bought(groups: u16) -> (Script, ActionId) {
    let mut s = Script::with(groups, 3, Conditions { restores: 0.2, ..Conditions::CALM }, 1);
    empty(&mut s, BUYER, BASE);
    let ask = s.rest(SELLER, sell(100, 10));
    let order = s.place(BUYER, buy(100, 10), Ioc);
    s.run_for(12);
    s.cut.insert(BASE);
    assert_eq!(s.outcome(order), Ok(10));
    assert_eq!(s.holds(BUYER, BASE), (-(FUNDS as i64), 0));
    (s, ask)
}

fn market_of(s: &Script, base_and_quote: [u16; 2]) -> u16 {
    let is_it = |market: &Market| [market.base.0, market.quote.0] == base_and_quote;
    s.genesis.markets.iter().position(is_it).unwrap() as u16
}

fn is_pending(s: &mut Script, id: ActionId) -> bool {
    s.run_for(20);
    !s.answers.contains_key(&id)
}

#[test]
fn proceeds_can_be_spent_on_the_certificate() {
    let spenders: [fn(&mut Script) -> ActionId; 3] = [
        |s| s.place(BUYER, sell(200, 10), Gtc),
        |s| s.place(BUYER, sell(200, 10), Ioc),
        |s| s.act(BUYER, BASE, Action::Transfer { to: account(SINK), amount: 100 }),
    ];
    for spend in spenders {
        let (mut s, _) = bought(2);
        let next = spend(&mut s);
        assert!(is_pending(&mut s, next));
        assert_eq!(s.groups[0].exchange.fate(&next), Fate::Pending { in_doubt: false });
        s.cut.clear();
        assert_eq!(s.outcome(next), Ok(0));
        s.finish();
    }
}

#[test]
fn an_action_that_no_fill_could_fund_is_refused_at_once() {
    let (mut s, _) = bought(2);
    let (began, greedy) = (s.now, s.place(BUYER, sell(200, 11), Gtc));
    assert_eq!(s.outcome(greedy), Err(Reason::InsufficientFunds));
    assert!(s.now - began < 10);
    s.finish();
}

#[test]
fn proceeds_are_spent_once_and_in_the_order_of_the_request() {
    let (mut s, _) = bought(2);
    let offer = |lots| Action::Place(Order::new(sell(200, lots), Gtc));
    let request = s.request(BUYER, BASE, vec![offer(6), offer(6), offer(4)]);
    s.submit(BUYER, &request);
    s.run_for(20);
    s.submit(BUYER, &request);
    s.cut.clear();
    let outcomes: Vec<_> = request.identified().map(|(id, _)| s.outcome(id)).collect();
    assert_eq!(outcomes, [Ok(0), Err(Reason::InsufficientFunds), Ok(0)]);
    s.finish();
}

#[test]
fn a_waiting_order_can_be_replaced() {
    let (mut s, _) = bought(2);
    let old = s.place(BUYER, sell(200, 10), Gtc);
    s.run_for(10);
    let new = s.order(BUYER, Order { replaces: Some(old), ..Order::new(sell(300, 10), Gtc) });
    assert!(is_pending(&mut s, new));
    s.cut.clear();
    assert_eq!(s.outcome(new), Ok(0));
    assert_eq!(s.closed(old), Some((CloseCause::Replaced, 0, 10)));
    s.finish();
}

#[test]
fn a_stop_ends_a_waiting_order_at_once() {
    let key = fixture::trader_key(9).public();
    let stops: [&dyn Fn(ActionId) -> Action; 4] = [
        &|order| Action::Cancel { order },
        &|_| Action::CancelAll { market: None },
        &|_| Action::CancelAllAfter { after_ms: Some(1) },
        &|_| Action::RevokeKey { key },
    ];
    for stop in stops {
        let (mut s, _) = bought(2);
        s.act(BUYER, BASE, Action::GrantKey { key });
        s.run_for(10);
        let order = vec![Action::Place(Order::new(sell(200, 10), Gtc))];
        let request = Request { signer: Some(key), ..s.request(BUYER, BASE, order) };
        let order = s.submit(9, &request);
        assert!(is_pending(&mut s, order));
        s.act(BUYER, BASE, stop(order));
        assert!(!is_pending(&mut s, order));
        assert!(s.outcome(order).is_err());
        s.finish();
        assert_eq!(s.holds(BUYER, BASE), (100 - FUNDS as i64, 0));
    }
}

#[test]
fn reads_show_the_fill_of_a_certificate() {
    let (mut s, ask) = bought(2);
    let reads = [
        Query::Balances(vec![account(BUYER)]),
        Query::Fate(ask),
        Query::OpenOrders { owner: account(SELLER), after: None, limit: 10 },
        Query::Book { market: MarketId(0), after: None, levels: 10 },
    ];
    let ids = reads.map(|query| s.ask(BASE, query));
    let bystander = s.ask(BASE, Query::Balances(vec![account(SINK)]));
    assert!(!is_pending(&mut s, bystander));
    s.cut.clear();
    let readings = ids.map(|id| match s.answer(id) {
        Record::Reading { reading, .. } => reading,
        other => panic!("{other:?}"),
    });
    assert!(matches!(&readings[0], Reading::Balances(all) if all[0].free == 100));
    assert!(matches!(readings[1], Reading::Fate(Fate::Answered { filled: 10, open: None, .. })));
    assert_eq!(readings[2], Reading::OpenOrders(Vec::new()));
    assert!(matches!(&readings[3], Reading::Book { levels, .. } if levels.is_empty()));
    s.finish();
}

#[test]
fn the_wait_is_bounded_and_then_the_answer_says_what_is_in_doubt() {
    let (mut s, _) = bought(2);
    let began = s.now;
    let order = s.place(BUYER, sell(200, 10), Gtc);
    let read = s.ask(BASE, Query::Balances(vec![account(BUYER)]));
    assert_eq!(s.outcome(order), Err(Reason::InDoubt));
    let fill = FillId { home: QUOTE, sequence: 1 };
    assert_eq!(s.answer(read).reading().unwrap().in_doubt, [fill]);
    assert!(s.now - began <= s.genesis.timings.appeal_after_ms);
    s.finish();
}

#[test]
fn a_maker_that_the_panel_has_paid_is_not_told_that_it_has_nothing() {
    let mut s = Script::with(8, 3, Conditions::CALM, 1);
    empty(&mut s, SELLER, QUOTE);
    s.rest(SELLER, sell(100, 10));
    s.place(BUYER, buy(100, 10), Ioc);
    s.run_for(7);
    s.cut.insert(QUOTE);
    s.run_for(6_000);
    assert_eq!((s.settled(BASE).len(), s.settled(QUOTE).len()), (1, 0));
    let bid = s.place(SELLER, buy(50, 10), Gtc);
    assert_eq!(s.outcome(bid), Err(Reason::InDoubt));
    s.finish();
}

#[test]
fn nor_if_the_panel_was_asked_early_by_this_groups_clock() {
    let mut s = Script::new(8, 3);
    empty(&mut s, SELLER, QUOTE);
    s.rest(SELLER, sell(100, 10));
    s.place(BUYER, buy(100, 10), Ioc);
    s.run_for(7);
    s.cut.insert(QUOTE);
    s.run_for(50);
    // In steps, since one leap would count as its own stall (F6).
    for _ in 0..19 {
        s.groups[BASE.index()].ahead += 100;
        s.run_for(1);
    }
    s.run_for(1_481);
    assert_eq!((s.settled(BASE).len(), s.settled(QUOTE).len()), (1, 0));
    let read = s.ask(QUOTE, Query::Balances(vec![account(SELLER)]));
    let bid = s.place(SELLER, buy(50, 10), Gtc);
    let now = (s.outcome(bid), s.answer(read).reading().unwrap().in_doubt.len());
    assert_eq!(now, (Err(Reason::InDoubt), 1));
}

#[test]
fn orders_that_only_an_unheard_grant_could_fund_leave_room_for_others_to_wait() {
    let mut s = Script::with(3, 3, Conditions::CALM, 1);
    let sound = market_of(&s, [1, 2]);
    s.rest(SELLER, sell(100, 10));
    s.run_for(100);
    s.cut.insert(BASE);
    s.place(BUYER, buy(100, 10), Ioc);
    s.run_for(20);
    for stranger in 50..58 {
        s.flood(stranger, Order::new(buy(1, 1), Gtc), 2_048);
    }
    s.run_for(100);
    // This ask must wait for the other group's price, which it is about to hear.
    let bid = s.rest(SINK, on(sound, buy(100, 1)));
    s.run_for(200);
    let cancel = s.cancel(SINK, bid);
    s.answer(cancel);
    let ask = s.place(SELLER, on(sound, sell(100, 1)), PostOnly);
    assert_eq!(s.outcome(ask), Ok(0));
}

#[test]
fn a_sweep_finds_its_funds_in_a_group_that_is_not_its_home() {
    let (mut s, _) = bought(3);
    s.cut.clear();
    // The lost Ready holds up its stream, so the sweep's Open must come from a third group.
    let first = on(market_of(&s, [1, 2]), buy(100, 1));
    s.place(SINK, Limit { side: Side::Sell, ..first }, Gtc);
    s.rest(SINK, buy(90, 10));
    let sweep = s.sweep(BUYER, &[(first, &[]), (sell(90, 10), &[])]);
    assert_eq!(s.outcome(sweep), Ok(11));
    s.finish();
}

#[test]
fn a_post_only_order_is_refused_only_by_a_price_that_is_still_there() {
    let mut s = Script::new(2, 3);
    let ask = s.rest(SELLER, sell(100, 10));
    let crossing = s.place(BUYER, buy(100, 10), PostOnly);
    assert_eq!(s.outcome(crossing), Err(Reason::WouldTake));
    let cancel = s.cancel(SELLER, ask);
    s.answer(cancel);
    let bid = s.place(SELLER, buy(100, 10), PostOnly);
    assert_eq!(s.outcome(bid), Ok(0));
    s.finish();
    assert_eq!(s.closed(bid), None);
}

/// The outcome of a post-only ask whose funds are held up for over `ms`. Meanwhile a bid at its price comes,
/// in a group that is in reach throughout.
fn post_only_after_waiting(ms: Millis) -> Result<Lots, Reason> {
    let (mut s, _) = bought(3);
    s.cut = [QUOTE].into();
    let market = market_of(&s, [0, 2]);
    let ask = s.place(BUYER, on(market, sell(100, 1)), PostOnly);
    s.rest(SINK, on(market, buy(100, 1)));
    s.run_for(ms);
    assert!(!s.answers.contains_key(&ask));
    s.cut.clear();
    s.outcome(ask)
}

#[test]
fn a_post_only_order_that_has_waited_for_funds_asks_for_the_price() {
    assert_eq!(post_only_after_waiting(1_000), Err(Reason::WouldTake));
}

#[test]
fn so_does_one_that_has_waited_two_seconds() {
    // With the wait for a resend, its funds come after 2 s, and before their fill is in doubt.
    let outcome = post_only_after_waiting(1_750);
    assert_eq!(outcome, Err(Reason::WouldTake), "a group in reach was called unreachable");
}

#[test]
fn tallies_cancel_out_only_once_every_leg_of_a_sweep_has_settled() {
    for seed in 0..20 {
        let mut s = Script::with(4, 3, Conditions { delay_ms: (1, 40), ..Conditions::CALM }, seed);
        let legs = [[0, 1], [2, 3]].map(|ends| on(market_of(&s, ends), buy(100, 1)));
        legs.iter().for_each(|leg| _ = s.rest(SELLER, Limit { side: Side::Sell, ..*leg }));
        s.sweep(BUYER, &legs.map(|leg| (leg, &[][..])));
        for _ in 0..400 {
            s.run_for(1);
            let of = |trader| s.groups.iter().map(move |it| it.exchange.holding(&account(trader)));
            let sold =
                of(SELLER).filter(|it| it.balance.free + it.balance.escrowed != FUNDS).count();
            let cancels_out = of(SELLER).fold(0, |sum: u64, it| sum.wrapping_add(it.tally)) == 0;
            assert!(!cancels_out || sold % 4 == 0, "seed {seed}: the maker sees {sold} groups");
            assert!(cancels_out || sold < 4, "seed {seed}");
            let all = of(BUYER);
            let (tally, moved) =
                all.fold((0u64, 0), |(tally, moved), Holding { balance, tally: t }| {
                    (
                        tally.wrapping_add(t),
                        moved + u32::from(balance.free + balance.escrowed != FUNDS),
                    )
                });
            assert_eq!(tally == 0, moved % 4 == 0, "seed {seed}: {moved} groups have settled");
        }
        assert_eq!(s.trades, 2);
    }
}

#[test]
fn a_later_action_does_not_take_the_proceeds_that_an_earlier_one_waits_for() {
    let mut s = Script::with(2, 3, Conditions::CALM, 1);
    empty(&mut s, BUYER, BASE);
    s.rest(SELLER, sell(100, 10));
    s.place(BUYER, buy(100, 10), Ioc);
    let pay =
        |s: &mut Script| s.act(BUYER, BASE, Action::Transfer { to: account(SINK), amount: 100 });
    s.run_for(12);
    let first = pay(&mut s);
    // This one arrives just behind the home's Ready, in the commit that settles.
    s.run_for(3);
    let second = pay(&mut s);
    assert_eq!([first, second].map(|id| s.outcome(id)), [Ok(0), Err(Reason::InsufficientFunds)]);
    s.finish();
}

#[test]
fn a_provisional_reading_names_every_fill_that_it_leaves_out() {
    let mut s = Script::with(2, 3, Conditions::CALM, 1);
    s.rest(SELLER, sell(100, 40));
    let orders: Vec<_> = (0..40).map(|_| s.place(BUYER, buy(100, 1), Ioc)).collect();
    s.run_for(12);
    s.cut.insert(BASE);
    assert!(orders.iter().all(|order| s.outcome(*order) == Ok(1)));
    let read = s.ask(BASE, Query::Balances(vec![account(BUYER), account(SELLER)]));
    let Record::Provisional { in_doubt, .. } = s.answer(read) else { panic!() };
    assert!(in_doubt.len() == 40 && in_doubt.is_sorted_by(|a, b| a < b), "{in_doubt:?}");
    s.finish();
}

#[test]
fn history_keeps_the_request_of_an_order_that_waits_for_its_owners_first_funds() {
    let (mut s, _) = bought(2);
    let quote = |price| Action::Place(Order::new(sell(price, 10), Gtc));
    let first = s.act(BUYER, BASE, quote(200));
    assert!(is_pending(&mut s, first));
    // The first order's refusal is not the answer of the second.
    let again = s.request(BUYER, BASE, vec![Action::CancelAll { market: None }, quote(201)]);
    s.submit(BUYER, &again);
    assert_eq!(s.outcome(first), Err(Reason::Stopped));
    s.cut.clear();
    assert_eq!(s.outcome(again.id_at(1)), Ok(0));
    for commit in &mut s.groups[0].history {
        let thinned = Thinned::new(codec::encode(commit).into(), Millis::MAX);
        *commit = codec::decode(&thinned.commit).unwrap();
    }
    s.finish();
}
