//! D8: a granted key's order ends only the offers that it signed, and only while it could cancel them.

use crate::one_book::script;
use crate::script::*;
use harbourline_types::*;

const OWNER: u64 = 0;
const KEY: u64 = 1;
const OTHER: u64 = 2;

fn granted() -> Script {
    let mut s = script(2, 3);
    for group in [BASE, QUOTE] {
        for key in [KEY, OTHER] {
            s.act(
                OWNER,
                group,
                Action::grant(account(key), Rights { name_offers: true, ..Rights::default() }),
            );
        }
    }
    s.run_for(10);
    s
}

fn by(s: &mut Script, signer: u64, action: Action) -> ActionId {
    let group = s.payer(action.limits().next().unwrap());
    let key = Some(account(signer)).filter(|_| signer != OWNER);
    let request = Request { signer: key, ..s.request(OWNER, group, vec![action]) };
    let id = s.submit(signer, &request);
    s.run_for(40);
    id
}

fn place(limit: Limit, tif: TimeInForce) -> Action {
    Action::Place(Order::new(limit, tif))
}

/// Who signed the own offer in the way, what has become of `KEY` in its group since, and whether an order
/// of `KEY` may end it.
fn cases() -> [(u64, Option<Action>, bool); 6] {
    let key = account(KEY);
    [
        (KEY, None, true),
        (KEY, Some(Action::RevokeKey { key: account(OTHER) }), true),
        (OWNER, None, false),
        (OTHER, None, false),
        (KEY, Some(Action::RevokeKey { key }), false),
        (KEY, Some(Action::grant(key, Rights { withdraw: true, ..Rights::none() })), false),
    ]
}

#[test]
fn a_keys_order_stops_at_an_own_offer_that_is_not_its_to_end() {
    for (side, way) in (0..4).flat_map(|way| [(Side::Buy, way), (Side::Sell, way)]) {
        for (case, (signer, change, may_end)) in cases().into_iter().enumerate() {
            let mut s = granted();
            let [best, middle, worst] =
                if side == Side::Buy { [101, 100, 99] } else { [99, 100, 101] };
            let offer = |price| Limit { side, ..buy(price, 1) };
            [best, worst].into_iter().for_each(|price| _ = s.rest(OTHER, offer(price)));
            let own = by(&mut s, signer, place(offer(middle), Gtc));
            change.into_iter().for_each(|change| _ = s.act(OWNER, own.group, change));
            s.run_for(20);
            let limit = Limit { side: side.opposite(), ..buy(worst, 2) };
            let (action, if_stopped, if_free) = match way {
                0 => (place(limit, Ioc), Ok(1), 2),
                1 => (place(limit, Gtc), Ok(1), 2),
                2 => (place(limit, Fok), Err(Reason::SelfTrade), 2),
                _ => (Action::Take { limit, offer: own, fee: None }, Err(Reason::SelfTrade), 0),
            };
            let order = by(&mut s, KEY, action);
            assert!(!matches!(s.answer(order), Record::Completed(done) if done.resting > 0));
            let expected = (may_end, if may_end { Ok(if_free) } else { if_stopped });
            assert_eq!(
                (s.closed(own).is_some(), s.outcome(order)),
                expected,
                "{side:?} {way} {case}"
            );
            s.finish();
        }
    }
}

#[test]
fn the_same_holds_of_a_bid_that_was_unsent_when_its_key_changed() {
    for (case, (signer, change, may_end)) in cases().into_iter().enumerate() {
        let mut s = granted();
        s.cut.insert(QUOTE);
        let probe = s.place(OTHER, buy(1, 1), Gtc);
        s.answer(probe);
        let bid = by(&mut s, signer, place(buy(100, 1), Gtc));
        change.into_iter().for_each(|change| _ = s.act(OWNER, QUOTE, change));
        s.run_for(20);
        s.cut.clear();
        s.run_for(2_000);
        let ask = by(&mut s, KEY, place(sell(100, 1), Gtc));
        s.finish();
        assert_eq!(
            [bid, ask].map(|order| s.closed(order).is_some()),
            [may_end, !may_end],
            "{case}"
        );
    }
}
