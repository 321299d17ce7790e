//! R3 and M4: reads and depth. Also handovers and damaged snapshots.

use crate::script::*;
use harbourline_market::Exchange;
use harbourline_types::*;
use std::collections::BTreeMap;

fn deltas(s: &Script, group: GroupId) -> Vec<Depth> {
    let delta = |record: &Record| {
        if let Record::Depth(depth) = record { Some(depth.clone()) } else { None }
    };
    s.records(group).filter_map(delta).collect()
}

fn book(s: &mut Script, group: GroupId, after: Option<Ticks>, levels: u32) -> Vec<(Ticks, Lots)> {
    let Reading::Book { levels, .. } =
        s.read(group, Query::Book { market: MarketId(0), after, levels })
    else {
        panic!()
    };
    levels.iter().map(|level| (level.price, level.lots)).collect()
}

#[test]
fn deltas_are_conflated_and_add_up_to_the_book() {
    let mut s = Script::new(2, 2);
    for step in 0..100 {
        s.place(0, buy(100 + step % 5, 1), Gtc);
        s.run_for(2);
    }
    s.run_for(5);
    s.place(1, sell(104, 25), Ioc);
    s.run_for(300);
    let published = deltas(&s, QUOTE);
    assert!(published.iter().map(|delta| delta.sequence).eq(1..=4));
    let levels = published.iter().flat_map(|delta| &delta.levels);
    let view: BTreeMap<_, _> = levels.map(|level| (level.price, level.lots)).collect();
    let view: Vec<_> = view.into_iter().rev().filter(|level| level.1 > 0).collect();
    assert_eq!(book(&mut s, QUOTE, None, 10), view);
    assert_eq!(book(&mut s, QUOTE, Some(103), 2), [(102, 20), (101, 20)]);
    let prints: Vec<_> = deltas(&s, BASE).into_iter().flat_map(|delta| delta.trades).collect();
    assert_eq!(prints.len(), 20);
    assert!(prints.iter().all(|print| (print.taker_side, print.price) == (Side::Sell, 104)));
}

#[test]
fn a_quote_that_comes_and_goes_between_deltas_is_never_published() {
    let mut s = Script::new(2, 1);
    s.rest(0, sell(100, 1));
    let fleeting = s.place(0, sell(105, 1), Gtc);
    s.cancel(0, fleeting);
    s.finish();
    assert_eq!(deltas(&s, BASE).len(), 1);
}

#[test]
fn open_orders_come_in_pages_by_id() {
    let mut s = Script::new(2, 2);
    s.rest(1, sell(100, 1));
    let mut ids = [(); 5].map(|()| s.place(0, sell(100, 1), Gtc));
    ids.sort();
    let mut page =
        |after| match s.read(BASE, Query::OpenOrders { owner: account(0), after, limit: 3 }) {
            Reading::OpenOrders(orders) => orders.iter().map(|order| order.id).collect::<Vec<_>>(),
            other => panic!("{other:?}"),
        };
    assert_eq!([page(None), page(Some(ids[2]))].concat(), ids);
}

#[test]
fn a_snapshot_is_frozen_and_damage_to_it_never_panics() {
    let mut s = Script::new(2, 2);
    let offer = s.rest(0, sell(100, 5));
    s.take(1, buy(100, 2), offer);
    s.run_for(12);
    let (early, frozen) = (s.groups[0].exchange.snapshot(), s.groups[0].exchange.snapshot());
    let chunks: Vec<_> = early.collect();
    s.finish();
    assert!(frozen.eq(chunks.iter().cloned()));
    let origin = &s.groups[0].origin;
    assert!(Exchange::restore(origin, &chunks[1..]).is_err());
    for (number, chunk) in chunks.iter().enumerate() {
        for (at, flip) in (0..chunk.len()).flat_map(|at| [(at, 0x01), (at, 0x80)]) {
            let (mut damaged, mut bytes) = (chunks.clone(), chunk.to_vec());
            bytes[at] ^= flip;
            damaged[number] = bytes.into();
            drop(Exchange::restore(origin, &damaged));
        }
    }
}

#[test]
fn a_balance_read_in_a_commit_that_changes_it_matches_its_sequence() {
    let mut s = Script::new(2, 2);
    s.act(0, BASE, Action::Transfer { to: account(1), amount: 3 });
    let Reading::Balances(read) = s.read(BASE, Query::Balances(vec![account(0)])) else { panic!() };
    assert_eq!((read[0].free, read[0].sequence), (FUNDS - 3, 1));
    let heights: Vec<_> = s.groups[0].records.iter().map(|(at, _)| at.height).collect();
    assert_eq!(heights.first(), heights.last(), "the transfer and the read share a commit");
}

/// The size that each way of reading gives the first trader's asks.
fn sizes_read(s: &mut Script, order: ActionId) -> [Lots; 3] {
    let (owner, after, limit) = (account(0), None, 5);
    let queries = [
        Query::OpenOrders { owner, after, limit },
        Query::Orders { owner, which: Which::Page { after, limit } },
        Query::Orders { owner, which: Which::Id(order) },
    ];
    queries.map(|query| s.ask(BASE, query)).map(|id| {
        match &s.answer(id).reading().unwrap().reading {
            Reading::OpenOrders(all) => all.iter().map(|it| it.limit.lots).sum(),
            Reading::Orders(all) => all.iter().map(|it| it.open.limit.lots).sum(),
            other => panic!("{other:?}"),
        }
    })
}

#[test]
fn an_ended_offer_is_in_no_list_and_its_fate_has_only_the_size_that_is_in_doubt() {
    let mut s = Script::new(2, 2);
    let offer = s.rest(0, sell(100, 10));
    s.place(1, buy(100, 1), Ioc);
    s.run_for(7);
    s.cut.insert(QUOTE);
    s.run_for(20);
    s.cancel(0, offer);
    s.run_for(4_000);
    assert_eq!(s.holds(0, BASE).1, 10, "one lot is in escrow");
    assert_eq!(sizes_read(&mut s, offer), [0; 3]);
    let list = s.ask(BASE, Query::Orders { owner: account(0), which: Which::Id(offer) });
    assert_eq!(s.answer(list).reading().unwrap().in_doubt.len(), 1);
    let fate = s.read(BASE, Query::Fate(offer));
    let Reading::Fate(Fate::Answered { open: Some(open), .. }) = fate else { panic!("{fate:?}") };
    assert_eq!((open.limit.lots, open.reserved), (1, 1));
    s.finish();
}

#[test]
fn no_read_lists_expired_offers_that_have_yet_to_be_closed() {
    for count in [3_000, 20_000] {
        let mut s = Script::with(2, 1, crate::harness::Conditions::CALM, 1);
        let expiry = s.now + 2_000;
        let order = Order { expires_at: Some(expiry), ..Order::new(sell(100, 1), PostOnly) };
        s.flood(0, order.clone(), count);
        let last = s.order(0, order);
        s.rest(0, sell(101, 70));
        s.run_until(expiry - 5);
        assert_eq!(sizes_read(&mut s, last), [70, 70, 0], "of {count}");
    }
}
