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
