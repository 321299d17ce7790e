//! O9: cancels, reductions and replacements that go by an order's client id.

use crate::client_ids::{duplicate, named, wait};
use crate::endings::replacing;
use crate::script::*;
use harbourline_types::*;

fn ask() -> ClientId {
    "ask".parse().unwrap()
}

fn cancel() -> Action {
    Action::CancelNamed { order: NamedOrder::new(ask(), None).into() }
}

fn reduce(lots: Lots) -> Action {
    Action::ReduceNamed { order: NamedOrder::new(ask(), Some(MarketId(0))).into(), lots }
}

fn quote() -> Action {
    Action::Place(Order::new(sell(9, 10), Gtc))
}

fn with(s: &mut Script, action: Action, extra: Extra) -> Request {
    Request { extras: vec![(0, extra)], ..s.request(0, BASE, vec![action]) }
}

fn answer_to(s: &mut Script, trader: u64, action: Action) -> Record {
    let id = s.act(trader, BASE, action);
    s.answer(id)
}

fn is_unknown(answer: Record) -> bool {
    matches!(answer, Record::Refused { reason: Reason::UnknownClientId, .. })
}

fn edit(s: &mut Script, old: ActionId, limit: Limit) -> ActionId {
    let request = with(s, replacing(old, limit, Gtc), Extra::Inherits(ask()));
    s.submit(0, &request)
}

/// The order that a read by the client id finds, and the client id that it shows.
fn found(s: &mut Script) -> Option<(ActionId, Option<String>)> {
    let which = Which::Named { signer: None, client_id: ask().into() };
    let Reading::Orders(open) = s.read(BASE, Query::Orders { owner: account(0), which }) else {
        panic!()
    };
    open.first().map(|it| (it.open.id, it.client_id.as_ref().map(|id| id.to_string())))
}

/// Who holds the client id, as an order that has expired is told.
fn holder(s: &mut Script) -> Option<ActionId> {
    let question = Order { expires_at: Some(1), ..Order::new(sell(1, 0), Ioc) };
    let id = named(s, 0, "ask", &Action::Place(question));
    duplicate(s, id).map(|it| it.first)
}

#[test]
fn the_first_try_is_taken_back_though_its_retry_never_arrived() {
    for delay in [0, 200] {
        let mut s = Script::delaying((2, 2), delay);
        let first = named(&mut s, 0, "ask", &quote());
        let lost = with(&mut s, quote(), Extra::ClientId(ask()));
        assert!(is_unknown(answer_to(&mut s, 1, cancel())), "a stranger has names of its own");
        assert!(
            matches!(answer_to(&mut s, 0, reduce(4)), Record::Reduced(it) if it.order == first)
        );
        assert!(matches!(answer_to(&mut s, 0, cancel()), Record::Closed(it) if it.order == first));
        let again = answer_to(&mut s, 0, cancel());
        assert!(matches!(again, Record::NothingToCancel { order, .. } if order == first));
        let late = s.submit(0, &lost);
        assert!(duplicate(&mut s, late).is_some());
        s.finish();
        assert_eq!(s.holds(0, BASE), (0, 0));
    }
}

#[test]
fn a_cancel_in_another_market_bars_no_try() {
    let mut s = Script::new(3, 1);
    let other = s.genesis.founding_markets().find(|it| *it != MarketId(0));
    assert!(other.is_some());
    let held = with(&mut s, quote(), Extra::ClientId(ask()));
    let cancel = Action::CancelNamed { order: NamedOrder::new(ask(), other).into() };
    assert!(is_unknown(answer_to(&mut s, 0, cancel)));
    let late = s.submit(0, &held);
    assert_eq!(s.outcome(late), Ok(0));
    s.finish();
}

#[test]
fn a_try_that_is_on_its_way_is_barred_and_a_later_one_runs() {
    for action in [cancel(), reduce(4)] {
        let mut s = Script::new(2, 1);
        let held = with(&mut s, quote(), Extra::ClientId(ask()));
        assert!(is_unknown(answer_to(&mut s, 0, action)));
        let late = s.submit(0, &held);
        assert_eq!(s.outcome(late), Err(Reason::RefusedMeanwhile));
        let anew = named(&mut s, 0, "ask", &quote());
        assert_eq!(s.outcome(anew), Ok(0));
        s.finish();
    }
}

#[test]
fn an_order_in_another_market_at_another_price_or_of_another_key_is_left_alone() {
    let mut s = Script::new(3, 2);
    let order = named(&mut s, 0, "ask", &quote());
    let here = NamedOrder { price: Some(9), ..NamedOrder::new(ask(), Some(MarketId(0))) };
    for other in
        [NamedOrder { market: Some(MarketId(1)), ..here }, NamedOrder { price: Some(8), ..here }]
    {
        assert!(is_unknown(answer_to(&mut s, 0, Action::CancelNamed { order: other.into() })));
    }
    let mut by_key = s.request(0, BASE, vec![cancel()]);
    by_key.signer = Some(account(1));
    answer_to(&mut s, 0, Action::GrantKey { key: account(1) });
    let id = s.submit(1, &by_key);
    assert!(is_unknown(s.answer(id)));
    assert_eq!(s.closed(order), None);
    assert!(matches!(
        answer_to(&mut s, 0, Action::CancelNamed { order: here.into() }),
        Record::Closed(_)
    ));
    s.finish();
}

/// The answer to `action`, if that stands for a lost retry of `order`.
fn as_retry_of(s: &mut Script, action: Action, order: &Action) -> Record {
    let request = with(s, action, Extra::SameAs(Fingerprint::of(order, Extras::default())));
    let id = s.submit(0, &request);
    s.answer(id)
}

#[test]
fn what_stands_for_a_retry_takes_back_the_same_action_alone_even_once_that_is_reduced() {
    let mut s = Script::new(2, 1);
    let first = named(&mut s, 0, "ask", &quote());
    let smaller = Action::Place(Order::new(sell(9, 4), Gtc));
    assert!(is_unknown(as_retry_of(&mut s, reduce(2), &smaller)));
    assert!(matches!(as_retry_of(&mut s, reduce(4), &quote()), Record::Reduced(_)));
    s.groups.iter_mut().for_each(|group| group.import(|row| row));
    assert!(is_unknown(as_retry_of(&mut s, cancel(), &smaller)));
    assert_eq!(s.closed(first), None);
    assert!(matches!(as_retry_of(&mut s, cancel(), &quote()), Record::Closed(_)));
    s.finish();
}

#[test]
fn what_stands_for_a_retry_leaves_an_heir_alone() {
    let mut s = Script::new(2, 1);
    let first = named(&mut s, 0, "ask", &quote());
    let heir = edit(&mut s, first, sell(9, 12));
    assert_eq!(s.outcome(heir), Ok(0));
    let answer = as_retry_of(&mut s, cancel(), &quote());
    assert!(matches!(answer, Record::NothingToCancel { order, .. } if order == first));
    s.finish();
    assert_eq!(s.closed(heir), None);
}

#[test]
fn the_id_follows_replacements_that_inherit_it_for_as_long_as_one_is_open() {
    let mut s = Script::delaying((2, 2), 200);
    let first = named(&mut s, 0, "ask", &quote());
    let mut last = first;
    for price in [10, 11] {
        last = edit(&mut s, last, sell(price, 10));
        assert_eq!(s.outcome(last), Ok(0));
        assert_eq!(found(&mut s), Some((last, Some("ask".into()))));
    }
    let retry = named(&mut s, 0, "ask", &quote());
    assert!(duplicate(&mut s, retry).is_some_and(|it| it.same && it.first == first));
    wait(&mut s, 2 * limits::ORDER_ID_MS);
    let rival = named(&mut s, 0, "ask", &quote());
    assert_eq!(s.outcome(rival), Err(Reason::RetryTooOld));
    s.groups[BASE.index()].import(|row| row);
    assert_eq!(holder(&mut s), Some(last));
    s.groups[QUOTE.index()].import(|row| row);
    assert!(matches!(answer_to(&mut s, 0, cancel()), Record::Closed(it) if it.order == last));
    assert_eq!((found(&mut s), holder(&mut s)), (None, Some(last)));
}

#[test]
fn a_cancel_that_follows_edits_which_are_under_way_leaves_nothing() {
    for edits in 1..4 {
        let mut s = Script::delaying((2, 2), 200);
        let mut last = named(&mut s, 0, "ask", &quote());
        for price in (10..).take(edits) {
            last = edit(&mut s, last, sell(price, 10));
            s.run_for(20);
        }
        answer_to(&mut s, 0, cancel());
        s.finish();
        assert_eq!(s.holds(0, BASE), (0, 0), "after {edits} edits");
    }
}

#[test]
fn an_edit_that_is_refused_or_comes_second_takes_no_id() {
    let mut s = Script::delaying((2, 2), 200);
    let (first, other) = (named(&mut s, 0, "ask", &quote()), s.rest(0, sell(20, 1)));
    let [too_large, stranger] =
        [(first, FUNDS), (other, 1)].map(|(old, lots)| edit(&mut s, old, sell(9, lots)));
    assert_eq!(s.outcome(too_large), Err(Reason::InsufficientFunds));
    assert_eq!(s.outcome(stranger), Err(Reason::NothingToReplace));
    assert_eq!(holder(&mut s), Some(first));
    let winner = edit(&mut s, first, sell(10, 10));
    s.run_for(20);
    let rival = edit(&mut s, first, sell(11, 10));
    assert_eq!(s.outcome(rival), Err(Reason::NothingToReplace));
    assert_eq!(s.outcome(winner), Ok(0));
    assert!(matches!(answer_to(&mut s, 0, reduce(3)), Record::Reduced(it) if it.order == winner));
    s.finish();
}

#[test]
fn the_repeat_of_an_edited_order_gets_its_own_answer_even_once_it_has_expired() {
    let mut s = Script::new(2, 2);
    let expires_at = Some(s.now + 1000);
    let order = Action::Place(Order { expires_at, ..Order::new(sell(100, 10), Gtc) });
    let first = named(&mut s, 0, "ask", &order);
    s.answer(first);
    let heir = edit(&mut s, first, sell(101, 10));
    s.answer(heir);
    wait(&mut s, 2000);
    let again = named(&mut s, 0, "ask", &order);
    assert_eq!(duplicate(&mut s, again).map(|it| (it.first, it.same)), Some((first, true)));
    assert_eq!(holder(&mut s), Some(heir));
    s.finish();
}

#[test]
fn a_sweep_that_waits_for_funds_is_cancelled_by_any_of_its_markets() {
    let mut s = Script::delaying((3, 2), 1000);
    let legs = [buy(100, 1), on(1, buy(100, 1))];
    let home = s.payer(&legs[0]);
    for leg in legs {
        s.rest(1, Limit { side: Side::Sell, ..leg });
    }
    let Reading::Balances(funds) = s.read(home, Query::Balances(vec![account(0)])) else {
        panic!()
    };
    let one = s.genesis.pair(MarketId(0)).cost(Side::Buy, 1, 1).unwrap();
    let bid = s.rest(0, buy(1, funds[0].free / one));
    s.cancel(0, bid);
    let legs = legs.map(|limit| SweepLeg { limit, offers: Vec::new() }).into();
    let mut request = s.request(0, home, vec![Action::Sweep { legs, fee: None }]);
    request.extras = vec![(0, Extra::ClientId(ask()))];
    let sweep = s.submit(0, &request);
    s.run_for(100);
    let order = NamedOrder::new(ask(), Some(MarketId(1))).into();
    let cancel = s.act(0, home, Action::CancelNamed { order });
    assert!(!is_unknown(s.answer(cancel)));
    assert_eq!(s.outcome(sweep), Err(Reason::CancelledFirst));
    s.finish();
}

/// Sends post-only edits of a quote to these prices, each of the one before. One to 5 would take.
fn edited_to(prices: &[Ticks]) -> Script {
    let mut s = Script::delaying((2, 2), 200);
    let mut last = named(&mut s, 0, "ask", &quote());
    s.answer(last);
    s.rest(1, buy(5, 1));
    for price in prices {
        let edit = replacing(last, sell(*price, 10), TimeInForce::PostOnly);
        let edit = with(&mut s, edit, Extra::Inherits(ask()));
        last = s.submit(0, &edit);
        s.run_for(20);
    }
    s
}

const EDITS: [&[Ticks]; 5] = [&[8], &[5], &[5, 8], &[8, 5], &[8, 5, 5]];

#[test]
fn a_cancel_follows_its_client_id_past_edits_that_the_book_refuses() {
    for (prices, count) in EDITS.into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
        let mut s = edited_to(prices);
        let cancels = Vec::from_iter((0..count).map(|_| s.act(0, BASE, cancel())));
        let mut closes = 0;
        for id in cancels {
            closes += usize::from(matches!(s.answer(id), Record::Closed(_)));
            assert_eq!(s.holds(0, BASE).1, 0, "{prices:?}: the old quote stays");
        }
        assert_eq!(closes, 1, "{prices:?}");
        s.finish();
    }
}

#[test]
fn a_reduction_follows_its_client_id_past_edits_that_the_book_refuses() {
    for prices in EDITS {
        let mut s = edited_to(prices);
        let id = s.act(0, BASE, reduce(1));
        assert!(matches!(s.answer(id), Record::Reduced(_)), "{prices:?}");
        let sale = s.place(1, buy(100, 10), TimeInForce::Ioc);
        assert_eq!(s.outcome(sale), Ok(1), "{prices:?}");
        s.finish();
    }
}

#[test]
fn a_cancel_or_reduction_by_a_refused_edits_own_id_is_sent_on_to_the_old_offer() {
    let ways: [fn(ActionId) -> Action; 2] = [
        |order| Action::Cancel { order },
        |order| Action::Reduce { order, market: MarketId(0), lots: 1 },
    ];
    // Sent while the edits wait, and after their refusals.
    for (way, pause, edits) in (0..8).map(|it| (it & 1, [20, 400][it >> 1 & 1], 1 + (it >> 2))) {
        let mut s = edited_to(&[]);
        let (old, _) = found(&mut s).unwrap();
        let post = |old, price| replacing(old, sell(price, 10), TimeInForce::PostOnly);
        let edit = (0..edits).fold(old, |last, nth| s.act(0, BASE, post(last, [5, 8][nth])));
        s.run_for(pause);
        for id in [(); 2].map(|()| s.act(0, BASE, ways[way](edit))) {
            let Record::Duplicate(answer) = s.answer(id) else { panic!("the old quote stays") };
            assert_eq!(answer.instead(), Some(&ways[way](old)));
        }
        answer_to(&mut s, 0, ways[way](old));
        assert_eq!(s.holds(0, BASE).1, [0, 10][way]);
        s.finish();
    }
}

#[test]
fn a_second_edit_inherits_the_client_id_if_the_first_leaves_the_old_offer() {
    for (first, outcome) in [(5, Ok(0)), (8, Err(Reason::NothingToReplace))] {
        let mut s = edited_to(&[]);
        let (old, _) = found(&mut s).unwrap();
        let edits = [first, 20, 30].map(|price| {
            let edit = replacing(old, sell(price, 10), TimeInForce::PostOnly);
            let edit = with(&mut s, edit, Extra::Inherits(ask()));
            let id = s.submit(0, &edit);
            s.run_for(20);
            id
        });
        assert_eq!(
            [1, 2].map(|nth| s.outcome(edits[nth])),
            [outcome, Err(Reason::NothingToReplace)]
        );
        assert_eq!(holder(&mut s), Some(edits[usize::from(outcome.is_ok())]));
        s.finish();
    }
}

#[test]
fn a_cancel_by_client_id_finds_an_offer_in_the_market_that_an_edit_is_leaving() {
    let mut s = Script::delaying((3, 2), 200);
    let old = named(&mut s, 0, "ask", &quote());
    s.answer(old);
    let edit =
        with(&mut s, replacing(old, on(1, sell(9, 1)), TimeInForce::Gtc), Extra::Inherits(ask()));
    s.submit(0, &edit);
    s.run_for(20);
    let order = NamedOrder::new(ask(), Some(MarketId(0))).into();
    let cancel = s.act(0, BASE, Action::CancelNamed { order });
    assert!(!is_unknown(s.answer(cancel)));
    assert_eq!(s.holds(0, BASE).1, 0);
    s.finish();
}
