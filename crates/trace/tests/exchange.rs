//! The instant exchange, against cases worked by hand.

use harbourline_trace::generate::Generator;
use harbourline_trace::{Exchange, Reader};
use serde_json::{Value, json};

/// Runs a trace, and returns each line's fills and the final balances.
fn run(trace: &str) -> (Vec<u64>, Value) {
    let reader = Reader::new(trace.as_bytes()).unwrap();
    let mut exchange = Exchange::new(reader.setup().clone());
    let fills = reader.map(|line| exchange.apply(&line.unwrap())).collect();
    (fills, json!(exchange.balances()))
}

/// Runs `actions` a millisecond apart, with ids from 1. Three traders each hold 100 A and 100 B.
fn trade(actions: &[Value]) -> (Vec<u64>, Value) {
    let setup = [
        json!({"op": "network", "name": "test", "traders": 3}),
        json!({"op": "asset", "symbol": "A", "decimals": 0}),
        json!({"op": "asset", "symbol": "B", "decimals": 0}),
        json!({"op": "market", "name": "A/B", "base": "A", "quote": "B", "lot": 1, "tick": 1}),
        json!({"op": "fund", "asset": "A", "from": 0, "to": 2, "amount": 100}),
        json!({"op": "fund", "asset": "B", "from": 0, "to": 2, "amount": 100}),
    ];
    let timed = (1..).zip(actions).map(|(id, action)| {
        with(json!({"id": id, "at_us": id * 1000, "market": "A/B"}), action.clone())
    });
    run(&setup.into_iter().chain(timed).map(|line| format!("{line}\n")).collect::<String>())
}

fn with(mut line: Value, mut more: Value) -> Value {
    line.as_object_mut().unwrap().append(more.as_object_mut().unwrap());
    line
}

fn offer(trader: u32, side: &str, size: u64, price: u64) -> Value {
    json!({"op": "offer", "trader": trader, "side": side, "price": price, "size": size})
}

fn sweep(trader: u32, legs: &[Value]) -> Value {
    let legs: Vec<_> = legs.iter().map(|leg| with(json!({"market": "A/B"}), leg.clone())).collect();
    json!({"op": "sweep", "trader": trader, "legs": legs})
}

#[test]
fn the_example_gives_its_stated_balances() {
    let balances =
        json!({"0": {"BTC": 99600000, "EUR": 24000}, "1": {"BTC": 400000, "EUR": 9976000}});
    assert_eq!(run(include_str!("../../../examples/one-fill.jsonl")), (vec![0, 1, 0], balances));
}

#[test]
fn offers_fill_by_price_then_time_at_their_own_price() {
    let asks = [offer(0, "sell", 2, 6), offer(1, "sell", 2, 6), offer(1, "sell", 1, 5)];
    let (fills, balances) = trade(&[&asks[..], &[offer(2, "buy", 4, 9)]].concat());
    assert_eq!(fills, [0, 0, 0, 3]);
    assert_eq!((&balances["0"]["B"], &balances["2"]["B"]), (&json!(112), &json!(77)));
}

#[test]
fn only_a_gtc_remainder_rests_and_fok_is_all_or_none() {
    for (tif, expected) in [("gtc", [0, 1, 1]), ("ioc", [0, 1, 0]), ("fok", [0, 0, 0])] {
        let taker = with(offer(1, "buy", 3, 5), json!({"tif": tif}));
        assert_eq!(trade(&[offer(0, "sell", 2, 5), taker, offer(2, "sell", 1, 5)]).0, expected);
    }
}

#[test]
fn an_order_must_be_funded_at_its_limit_without_overflow() {
    for (price, fills) in [(50, 1), (51, 0), (u64::MAX, 0)] {
        assert_eq!(trade(&[offer(0, "sell", 2, 1), offer(1, "buy", 2, price)]).0, [0, fills]);
    }
}

#[test]
fn escrow_cannot_be_transferred_until_it_is_cancelled() {
    let pay = json!({"op": "transfer", "trader": 0, "to": 1, "asset": "A", "amount": 50});
    let cancel = json!({"op": "cancel", "id": 1});
    assert_eq!(trade(&[offer(0, "sell", 60, 1), pay.clone()]).1["1"]["A"], 100);
    assert_eq!(trade(&[offer(0, "sell", 60, 1), cancel, pay]).1["1"]["A"], 150);
}

#[test]
fn an_offer_expires() {
    let ask = with(offer(0, "sell", 9, 5), json!({"ttl_ms": 2}));
    assert_eq!(trade(&[ask, offer(1, "buy", 1, 5), offer(1, "buy", 1, 5)]).0, [0, 1, 0]);
}

#[test]
fn an_order_ends_at_its_owners_offer_and_that_stays() {
    let lines = [(0, "sell", 5), (1, "sell", 6), (0, "buy", 6), (2, "buy", 6)];
    let (fills, balances) =
        trade(&lines.map(|(trader, side, price)| offer(trader, side, 1, price)));
    assert_eq!((fills, &balances["0"]), (vec![0, 0, 0, 1], &json!({"A": 99, "B": 105})));
}

fn edit(old: u64, offer: Value) -> Value {
    with(offer, json!({"replaces": old}))
}

#[test]
fn an_edit_goes_to_the_back_and_may_take() {
    let ask = |trader| offer(trader, "sell", 1, 5);
    let (_, balances) = trade(&[ask(0), ask(1), edit(1, ask(0)), offer(2, "buy", 1, 5)]);
    assert_eq!((&balances["0"]["A"], &balances["1"]["A"]), (&json!(100), &json!(99)));
    let crossing = edit(1, offer(0, "sell", 1, 4));
    assert_eq!(
        trade(&[ask(0), offer(1, "buy", 1, 4), crossing, offer(2, "buy", 1, 5)]).0,
        [0, 0, 1, 0]
    );
}

#[test]
fn what_a_chain_of_edits_has_traded_counts_against_the_next() {
    let (_, balances) = trade(&[
        offer(1, "buy", 1, 5),
        offer(0, "sell", 5, 5),
        offer(1, "buy", 2, 5),
        edit(2, offer(0, "sell", 6, 6)),
        offer(1, "buy", 1, 6),
        edit(4, offer(0, "sell", 7, 7)),
        offer(2, "buy", 10, 7),
    ]);
    assert_eq!((&balances["0"]["A"], &balances["2"]["A"]), (&json!(93), &json!(103)));
}

#[test]
fn an_edit_has_its_old_offers_funds_and_changes_nothing_if_it_is_refused() {
    let bought_after = |new: Value| {
        let (ask, bid) = (offer(0, "sell", 60, 2), offer(2, "buy", 50, 2));
        trade(&[ask, offer(1, "buy", 20, 2), edit(1, new), bid]).1["2"]["A"].as_u64().unwrap() - 100
    };
    assert_eq!(bought_after(offer(0, "sell", 100, 1)), 50);
    assert_eq!(bought_after(offer(0, "sell", 21, 1)), 1);
    for (size, price) in [(101, 1), (20, 1), (30, 0), (30, u64::MAX)] {
        assert_eq!(bought_after(offer(0, "sell", size, price)), 40, "{size} at {price}");
    }
    assert_eq!(bought_after(with(offer(0, "sell", 30, 1), json!({"tif": "fok"}))), 40);
    assert_eq!(bought_after(with(offer(0, "sell", 30, 1), json!({"tif": "ioc"}))), 0);
}

#[test]
fn an_edit_of_an_offer_that_has_ended_places_nothing() {
    let ask = offer(0, "sell", 1, 5);
    for end in
        [json!({"op": "cancel", "id": 1}), offer(1, "buy", 1, 5), edit(1, offer(0, "sell", 1, 9))]
    {
        let lines = [ask.clone(), end, edit(1, offer(0, "sell", 5, 5)), offer(2, "buy", 1, 5)];
        assert_eq!(trade(&lines).0[3], 0);
    }
}

#[test]
fn a_take_fills_from_its_own_offer_alone() {
    let take = json!({"op": "take", "trader": 2, "offer": 2, "size": 5});
    let (fills, balances) =
        trade(&[offer(0, "sell", 9, 5), offer(1, "sell", 2, 7), take.clone(), take]);
    assert_eq!((fills, &balances["2"]), (vec![0, 0, 1, 0], &json!({"A": 102, "B": 86})));
}

#[test]
fn a_sweep_is_all_or_none_and_proceeds_fund_no_leg() {
    let book = [offer(0, "sell", 20, 10), offer(1, "buy", 10, 9)];
    let fills = |legs: &[Value]| trade(&[&book[..], &[sweep(2, legs)]].concat()).0[2];
    assert_eq!(fills(&[offer(2, "sell", 10, 9), offer(2, "buy", 10, 10)]), 2);
    assert_eq!(fills(&[offer(2, "sell", 10, 9), offer(2, "buy", 11, 10)]), 0);
    assert_eq!(fills(&[offer(2, "sell", 6, 9), offer(2, "sell", 6, 9)]), 0);
    assert_eq!(fills(&[with(offer(2, "buy", 1, 10), json!({"offers": [2]}))]), 0);
}

#[test]
fn random_trading_conserves_every_asset() {
    for seed in 0..20 {
        let spec = format!("spaced=400,assets=3,seed={seed}").parse().unwrap();
        let generator = Generator::new(&spec).unwrap();
        let mut exchange = Exchange::new(generator.setup().clone());
        let supply = |exchange: &Exchange, symbol: &str| -> u128 {
            exchange.balances().values().filter_map(|held| held.get(symbol)).sum()
        };
        let symbols = ["USD", "BTC", "EUR"];
        let before = symbols.map(|symbol| supply(&exchange, symbol));
        assert!(generator.map(|line| exchange.apply(&line)).sum::<u64>() > 50);
        assert_eq!(symbols.map(|symbol| supply(&exchange, symbol)), before);
    }
}
