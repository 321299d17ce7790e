//! M8: the base's group keeps a market's candles.

use crate::script::*;
use harbourline_types::*;

#[test]
fn they_outlast_an_upgrade() {
    let mut s = Script::new(2, 2);
    for (maker, taker) in [(sell(100, 2), buy(100, 2)), (buy(90, 1), sell(90, 1))] {
        s.rest(0, maker);
        s.place(1, taker, Ioc);
        s.run_for(200);
    }
    let (market, since, before) = (MarketId(0), None, None);
    let query = CandlesQuery { market, interval: 60_000 << 40, since, before, limit: 9 };
    let read = |s: &mut Script, group| match s.read(group, Query::Candles(query)) {
        Reading::Candles(it) => (it.kept_from == 0, it.candles),
        other => panic!("{other:?}"),
    };
    let all = Candle::of_trade(0, 100, 2).followed_by(Candle::of_trade(0, 90, 1));
    assert_eq!((all.open, all.close, all.value), (100, 90, 290));
    assert_eq!(read(&mut s, QUOTE), (false, vec![]));
    s.run_for(60_000);
    s.groups[BASE.index()].import(|row| row);
    assert_eq!(read(&mut s, BASE), (true, vec![all]));
}
