//! O6 and D8: a granted key's order of any kind ends no offer but the key's own.

use crate::script::*;
use harbourline_types::*;

const OWNER: u64 = 0;
const KEY: u64 = 1;
const OTHER: u64 = 2;

fn granted_in(groups: &[GroupId]) -> Script {
    let mut s = Script::new(2, 3);
    for group in [BASE, QUOTE] {
        let rights =
            Rights { trade: groups.contains(&group), name_offers: true, ..Rights::default() };
        for (key, rights) in [(KEY, rights), (OTHER, Rights::default())] {
            let id = s.act(OWNER, group, Action::grant(account(key), rights));
            assert_eq!(s.outcome(id), Ok(0));
        }
    }
    s
}

fn by_key(s: &mut Script, action: Action) -> ActionId {
    let group = s.payer(action.limits().next().unwrap());
    let request = Request { signer: Some(account(KEY)), ..s.request(OWNER, group, vec![action]) };
    s.submit(KEY, &request)
}

fn sweep(legs: Vec<(Limit, Vec<ActionId>)>) -> Action {
    let legs = legs.into_iter().map(|(limit, offers)| SweepLeg { limit, offers });
    Action::Sweep { legs: legs.collect(), fee: None }
}

#[test]
fn a_keys_order_stops_at_an_offer_that_its_owner_signed() {
    for (way, groups) in (0..7).flat_map(|way| [(way, &[BASE][..]), (way, &[BASE, QUOTE])]) {
        let mut s = granted_in(groups);
        let far = s.rest(OWNER, sell(200, 2));
        let [best, _] = [101, 99].map(|price| s.rest(OTHER, buy(price, 1)));
        let own = Order::new(buy(100, 1), Gtc);
        let bid = if groups.contains(&QUOTE) {
            by_key(&mut s, Action::Place(own))
        } else {
            s.order(OWNER, own)
        };
        s.run_for(40);
        let sale = |tif| Order::new(sell(99, 2), tif);
        let (action, if_stopped, if_free) = match way {
            0 => (Action::Place(sale(Ioc)), Ok(1), 2),
            1 => (Action::Place(sale(Gtc)), Ok(1), 2),
            2 => (Action::Place(Order { replaces: Some(far), ..sale(Gtc) }), Ok(1), 2),
            3 => (Action::Place(sale(Fok)), Err(Reason::SelfTrade), 2),
            4 => (
                Action::Take { limit: sell(99, 1), offer: bid, fee: None },
                Err(Reason::SelfTrade),
                0,
            ),
            5 => (sweep(vec![(sell(99, 2), vec![])]), Err(Reason::SelfTrade), 2),
            _ => {
                let legs = vec![(sell(99, 1), vec![]), (sell(101, 1), vec![best])];
                (sweep(legs), Err(Reason::SelfTrade), 2)
            }
        };
        let (order, may_cancel) = (by_key(&mut s, action), groups.contains(&QUOTE));
        let outcome = s.outcome(order);
        assert!(!matches!(s.answer(order), Record::Completed(it) if it.resting > 0), "way {way}");
        s.finish();
        assert_eq!(s.closed(bid).is_some(), may_cancel, "way {way}");
        assert_eq!(outcome, if may_cancel { Ok(if_free) } else { if_stopped }, "way {way}");
    }
}

#[test]
fn the_owners_order_is_not_taken_for_that_of_a_key_which_claimed_just_before() {
    let mut s = granted_in(&[BASE]);
    let bid = s.rest(OWNER, buy(100, 1));
    let keys = by_key(&mut s, Action::Place(Order::new(sell(99, 1), Ioc)));
    let own = s.place(OWNER, sell(99, 1), Ioc);
    s.finish();
    assert_eq!([keys, own].map(|it| s.outcome(it)), [Err(Reason::SelfTrade), Ok(0)]);
    assert!(s.closed(bid).is_some());
}
