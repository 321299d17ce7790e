//! A6: the tape alone tells each order's signed limit, all of its trades, and its end.

use crate::harness::Conditions;
use crate::script::*;
use harbourline_types::*;
use rand::prelude::*;
use std::collections::BTreeMap;

/// Holds the tape against the `signed` limits and the private records, once every order has ended.
fn check(s: &mut Script, signed: &BTreeMap<ActionId, Limit>) {
    s.finish();
    let (mut listed, mut filled) = (BTreeMap::<_, Vec<TapeEntry>>::new(), BTreeMap::new());
    for (_, record) in s.groups.iter().flat_map(|group| &group.records) {
        match record {
            Record::Tape(tape) => {
                tape.iter().for_each(|it| listed.entry(it.order).or_default().push(*it))
            }
            Record::Completed(it) if it.resting == 0 => _ = filled.insert(it.id, it.filled),
            Record::Closed(it) => _ = filled.insert(it.order, it.filled),
            _ => {}
        }
    }
    assert!(!listed.is_empty());
    for (order, limit) in signed {
        let (entries, mut sum) = (listed.remove(order).unwrap_or_default(), 0);
        for entry in &entries {
            assert_eq!((entry.limit, entry.filled), (*limit, sum), "{entries:?}");
            sum += entry.trade.map_or(0, |trade| trade.lots);
        }
        assert!(filled.get(order).is_none_or(|filled| *filled == sum), "{entries:?}");
        let ends = entries.iter().map(|entry| entry.trade.is_none());
        let is_due = (1..=entries.len()).map(|n| n == entries.len() && sum < limit.lots);
        assert!(ends.eq(is_due), "{entries:?}");
    }
}

#[test]
fn the_tape_is_whole_for_random_orders_that_race() {
    for seed in 0..8 {
        let mut s = Script::with(2, 6, Conditions { restores: 0.02, ..Conditions::CALM }, seed);
        let (mut random, mut signed) = (StdRng::seed_from_u64(seed), BTreeMap::new());
        for _ in 0..300 {
            let (price, lots) = (random.random_range(98..103), random.random_range(1..9));
            let limit = if random.random() { buy(price, lots) } else { sell(price, lots) };
            let tif = *[Gtc, Gtc, Ioc, Fok, PostOnly].choose(&mut random).unwrap();
            signed.insert(s.place(random.random_range(0..6), limit, tif), limit);
            s.run_for(random.random_range(0..4));
        }
        s.run_for(1_000);
        for (trader, group) in (0..6).flat_map(|trader| [(trader, BASE), (trader, QUOTE)]) {
            s.act(trader, group, Action::CancelAll { market: None });
        }
        check(&mut s, &signed);
    }
}

#[test]
fn the_tape_is_whole_for_an_ioc_of_several_fills() {
    let mut s = Script::new(2, 2);
    s.flood(0, Order::new(sell(100, 1), Gtc), 2_000);
    let ioc = s.place(1, buy(100, 2_500), Ioc);
    assert!(matches!(s.answer(ioc), Record::Completed(it) if it.fills.len() > 1));
    check(&mut s, &BTreeMap::from([(ioc, buy(100, 2_500))]));
}
