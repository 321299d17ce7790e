//! D9, O10 and O14: receipts, answers and cancels, which are the same on both sides of a market.

use super::client::Client;
use super::{script, script_with};
use crate::harness::Conditions;
use crate::script::*;
use harbourline_types::*;
use harbourline_verify::proof::{Detail, Kind};

const SIDES: [Side; 2] = [Side::Buy, Side::Sell];
/// A message's way, with no commit's wait.
const HOP: Millis = Conditions::CALM.delay_ms.0;

fn limit(side: Side, price: Ticks, lots: Lots) -> Limit {
    Limit { side, ..buy(price, lots) }
}

fn quote(s: &mut Script, trader: u64, limit: Limit, tif: TimeInForce) -> ActionId {
    let mut request =
        s.request(trader, s.payer(&limit), vec![Action::Place(Order::new(limit, tif))]);
    request.extras.push((0, Extra::Quote));
    s.submit(trader, &request)
}

/// The answer to an action that has just been sent, and the commits that it took.
fn timed(s: &mut Script, id: ActionId) -> (Record, Millis) {
    let sent = s.now;
    (s.answer(id), (s.now - sent) / HOP)
}

fn completed(s: &mut Script, id: ActionId) -> Completed {
    match s.answer(id) {
        Record::Completed(completed) => completed,
        other => panic!("{other:?}"),
    }
}

fn depth(s: &mut Script, side: Side) -> Vec<(Ticks, Lots)> {
    let query = Query::Book { market: MarketId(0), after: None, levels: 9 };
    let Reading::Book { levels, .. } = s.read(s.payer(&limit(side, 1, 1)), query) else { panic!() };
    levels.iter().map(|level| (level.price, level.lots)).collect()
}

/// A bid with no claim, since its group has yet to hear of the asks that it takes.
fn unclaimed_bid(s: &mut Script, makers: &[u64], (buyer, lots): (u64, Lots)) -> ActionId {
    makers.iter().for_each(|maker| _ = s.place(*maker, sell(100, 2), Gtc));
    s.place(buyer, buy(101, lots), Gtc)
}

#[test]
fn a_taker_on_either_side_has_its_certificate_in_three_commits() {
    for (side, tif) in SIDES.into_iter().flat_map(|side| [Ioc, Fok, Gtc].map(|tif| (side, tif))) {
        let mut s = script(2, 2);
        let offer = s.rest(0, limit(side.opposite(), 100, 10));
        let order = s.place(1, limit(side, 100, 4), tif);
        assert_eq!(timed(&mut s, order).1, 3, "{side} {tif:?}");
        s.finish();
        let answer = Client::of(&s).answer(order);
        assert_eq!((answer.facts.status(), answer.fills.len()), ("filled", 1));
        assert!(answer.trades().map(|trade| (trade.maker().order, trade.lots)).eq([(offer, 4)]));
        let sign = if side == Side::Buy { 1 } else { -1 };
        assert_eq!((s.holds(1, BASE), s.holds(1, QUOTE)), ((40 * sign, 0), (-400 * sign, 0)));
    }
}

#[test]
fn an_ask_or_a_quote_rests_by_its_receipt_and_any_other_bid_by_the_keepers_ruling() {
    let mut s = script(2, 1);
    for tif in [Gtc, PostOnly] {
        let ask = s.place(0, sell(110, 1), tif);
        assert!(matches!(timed(&mut s, ask), (Record::Escrowed(_), 1)));
        let quoted = quote(&mut s, 0, buy(100, 1), tif);
        assert!(matches!(timed(&mut s, quoted), (Record::Escrowed(_), 1)));
        let bid = s.place(0, buy(100, 1), tif);
        assert!(matches!(timed(&mut s, bid), (Record::Completed(Completed { resting: 1, .. }), 3)));
    }
    s.finish();
    let completions = s.records(QUOTE).filter(|record| matches!(record, Record::Completed(_)));
    assert_eq!(completions.count(), 2);
    assert_eq!(
        (depth(&mut s, Side::Buy), depth(&mut s, Side::Sell)),
        (vec![(100, 4)], vec![(110, 2)])
    );
}

#[test]
fn a_quote_that_seems_to_cross_is_answered_with_its_fills() {
    let mut s = script(2, 2);
    s.rest(0, sell(100, 3));
    let crossing = quote(&mut s, 1, buy(100, 5), Gtc);
    let Completed { filled, resting, .. } = completed(&mut s, crossing);
    assert_eq!((filled, resting), (3, 2));
    s.finish();
}

#[test]
fn a_quote_that_crosses_unseen_takes_after_its_answer_unless_it_is_post_only() {
    for (tif, end) in [(Gtc, None), (PostOnly, Some((CloseCause::WouldTake, 0, 2)))] {
        let mut s = script(2, 2);
        s.place(0, sell(100, 2), Gtc);
        let quoted = quote(&mut s, 1, buy(101, 2), tif);
        assert!(matches!(s.answer(quoted), Record::Escrowed(_)));
        s.finish();
        assert_eq!(s.closed(quoted), end);
        assert_eq!(s.holds(1, QUOTE), (if tif == Gtc { -200 } else { 0 }, 0));
    }
}

#[test]
fn a_post_only_order_that_would_take_is_refused_and_its_history_shows_it_closed() {
    for side in SIDES {
        let mut s = script(2, 2);
        s.rest(0, limit(side.opposite(), 100, 1));
        let order = s.place(1, limit(side, 100, 2), PostOnly);
        assert_eq!(s.outcome(order), Err(Reason::WouldTake));
        s.finish();
        assert_eq!(s.closed(order), Some((CloseCause::WouldTake, 0, 2)));
        assert_eq!((s.holds(1, order.group), depth(&mut s, side)), ((0, 0), vec![]));
    }
}

#[test]
fn an_order_that_never_rests_is_in_no_list_and_frees_what_it_cannot_fill() {
    for side in SIDES {
        let mut s = script(2, 2);
        let offer = s.rest(0, limit(side.opposite(), 100, 3));
        let fok = s.place(1, limit(side, 100, 4), Fok);
        let some = s.place(1, limit(side, 100, 5), Ioc);
        let page = Query::OpenOrders { owner: account(1), after: None, limit: 9 };
        assert_eq!(s.read(some.group, page), Reading::OpenOrders(vec![]));
        assert_eq!((s.outcome(fok), s.outcome(some)), (Err(Reason::NotEnoughOffered), Ok(3)));
        let (none, late) =
            (s.place(1, limit(side, 100, 5), Ioc), s.take(1, limit(side, 100, 1), offer));
        assert_eq!(
            (completed(&mut s, none).reason, s.outcome(late)),
            (None, Err(Reason::OfferGone))
        );
        s.finish();
        assert_eq!((s.closed(some), s.holds(1, some.group).1), (None, 0));
        let gone = s.records(some.group).flat_map(|record| record.gone_offers(some.group));
        assert_eq!(gone.count(), 0);
        assert!(Client::of(&s).prove(Kind::Limit, some, None).iter().all(|proof| proof.holds));
    }
}

#[test]
fn a_bid_that_is_the_offer_of_a_match_has_an_answer_and_proofs_that_verify() {
    let mut s = script(2, 4);
    let fee = Some(Fee { to: account(3), ppm: 10_000 });
    let asks = [0, 1].map(|maker| s.place(maker, sell(100, 2), Gtc));
    let bid = s.order(2, Order { fee, ..Order::new(buy(101, 5), Gtc) });
    assert_eq!(timed(&mut s, bid).1, 5);
    s.cancel(2, bid);
    s.finish();
    let client = Client::of(&s);
    let answer = client.answer(bid);
    assert!(answer.trades().all(|trade| trade.offer_is_taker));
    let trades = answer.facts.trades.iter().map(|it| (it.side, it.is_taker, it.paid, it.fee));
    assert!(trades.eq([(Side::Buy, true, 200, Some(2)); 2]));
    assert_eq!((answer.resting(), s.holds(2, QUOTE), s.holds(3, QUOTE)), (1, (-404, 0), (4, 0)));
    for (kind, order) in [(Kind::Limit, bid), (Kind::Claims, bid), (Kind::Limit, asks[1])] {
        assert!(client.prove(kind, order, None).iter().all(|proof| proof.holds));
    }
    let [own, _] = client.prove(Kind::Claims, asks[0], None);
    let Detail::Claims(claims) = own.detail else { panic!() };
    assert!(
        claims.iter().map(|it| (&it.value.claimants[..], it.value.traded)).eq([(&[bid][..], 2)])
    );
}

#[test]
fn where_accounts_are_private_a_match_is_whole_only_for_its_taker() {
    let (genesis, opening) = fixture::small_network(2, 3, FUNDS);
    let name = genesis.name.clone() + fixture::AS_FOUNDED;
    let genesis = Genesis::new(GenesisFile { name, ..GenesisFile::clone(&genesis) }).unwrap();
    let mut s = Script::on((genesis.into(), opening), Conditions::CALM, 1);
    let ask = s.place(0, sell(200, 1), Gtc);
    assert!(matches!(s.answer(ask), Record::Escrowed(_)));
    let bid = unclaimed_bid(&mut s, &[0, 1], (2, 4));
    s.run_for(100);
    assert_eq!(s.audit().violations.len(), 0);
    assert_eq!(Client::of(&s).answer(bid).facts.trades.len(), 2);
    for group in [BASE, QUOTE] {
        let shares = s.records(group).filter(|record| matches!(record, Record::Filled(_)));
        let mut owners = Vec::from_iter(shares.filter_map(Record::share).map(|share| share.owner));
        owners.sort_by_key(|owner| *owner != account(0));
        assert_eq!(owners, [account(0), account(1)]);
    }
}

#[test]
fn a_large_order_has_its_fills_side_by_side_and_an_ioc_of_many_is_answered_by_totals() {
    for side in SIDES {
        let mut s = script_with(2, 3, Conditions::CALM, 1);
        let most = limits::MAX_TRADES as u64;
        s.flood(0, Order::new(limit(side.opposite(), 100, 1), Gtc), 9 * most as usize + 2);
        let fee = Some(Fee { to: account(2), ppm: 50_000 });
        let [two, eight] = [most + 1, 7 * most + 1].map(|lots| {
            let order = s.order(1, Order { fee, ..Order::new(limit(side, 100, lots), Ioc) });
            assert!(timed(&mut s, order).1 <= 5);
            order
        });
        s.finish();
        let client = Client::of(&s);
        assert_eq!(client.answer(two).facts.trades.len() as u64, most + 1);
        let (trades, fee) = (7 * most + 1, if side == Side::Buy { 5 } else { 0 });
        let totals = Totals { trades, cost: 100 * trades, fee: fee * trades };
        assert_eq!(client.answer(eight).facts.totals, Some(totals));
        assert!(client.prove(Kind::Limit, eight, None).iter().all(|proof| proof.holds));
    }
}

#[test]
fn a_gone_offer_never_excludes_a_take_that_had_it() {
    for side in SIDES {
        let mut s = script(2, 2);
        let offer = s.rest(0, limit(side.opposite(), 100, 1));
        let take = s.take(1, limit(side, 100, 1), offer);
        assert_eq!(s.outcome(take), Ok(1));
        s.finish();
        let mut gone = s.records(offer.group).flat_map(|record| record.gone_offers(offer.group));
        assert!(gone.any(|gone| gone.offer == offer && !gone.excludes(take.admit_by)));
    }
}

#[test]
fn a_cancel_loses_to_an_order_that_came_with_it_and_frees_the_rest() {
    for side in SIDES {
        let mut s = Script::on(with_delay((2, 2), 1), Conditions::CALM, 1);
        let offer = s.rest(0, limit(side, 100, 10));
        let taker = s.place(1, limit(side.opposite(), 100, 4), Ioc);
        let [first, second] = [(); 2].map(|()| s.cancel(0, offer));
        assert_eq!((s.outcome(taker), s.outcome(first)), (Ok(4), Ok(0)));
        assert!(matches!(s.answer(second), Record::NothingToCancel { .. }));
        s.finish();
        assert_eq!(s.closed(offer), Some((CloseCause::Cancel(first), 4, 6)));
        assert_eq!(s.holds(0, offer.group).1, 0);
    }
}

#[test]
fn a_cancel_right_behind_its_order_ends_an_offer_and_waits_for_an_ioc() {
    for side in SIDES {
        let mut s = script(2, 2);
        s.rest(0, limit(side.opposite(), 100, 2));
        let ioc = s.place(1, limit(side, 100, 1), Ioc);
        let gtc = s.place(1, limit(side, 100, 3), Gtc);
        let [of_ioc, of_gtc, strangers] =
            [(1, ioc), (1, gtc), (0, gtc)].map(|it| s.cancel(it.0, it.1));
        assert_eq!((s.outcome(ioc), s.outcome(gtc)), (Ok(1), Ok(1)));
        assert!(matches!(s.answer(of_ioc), Record::NothingToCancel { .. }));
        assert_eq!(s.outcome(strangers), Err(Reason::NotAuthorised));
        s.finish();
        assert_eq!(s.closed(gtc), Some((CloseCause::Cancel(of_gtc), 1, 2)));
    }
}

#[test]
fn an_order_waits_for_the_funds_that_an_earlier_cancel_frees() {
    for side in SIDES {
        let mut s = script(2, 1);
        let all = limit(side, 10, FUNDS / 10);
        let old = s.rest(0, all);
        let actions = vec![Action::Cancel { order: old }, Action::Place(Order::new(all, Gtc))];
        let request = s.request(0, old.group, actions);
        s.submit(0, &request);
        assert_eq!(s.outcome(request.id_at(1)), Ok(0));
        let greedy = s.place(0, all, Gtc);
        assert_eq!(s.outcome(greedy), Err(Reason::InsufficientFunds));
        s.finish();
    }
}

#[test]
fn the_other_group_waits_for_a_fill_whose_certificate_a_taker_holds() {
    for side in SIDES {
        let mut s = script(2, 3);
        let other = s.payer(&limit(side.opposite(), 1, 1));
        let offer = s.rest(0, limit(side.opposite(), 10, 5));
        let order = s.place(1, limit(side, 10, 5), Ioc);
        s.run_for(2 * HOP + 2);
        s.deaf.insert(other);
        assert_eq!(s.outcome(order), Ok(5));
        let spend = s.act(1, other, Action::Transfer { to: account(2), amount: FUNDS + 50 });
        let book = Query::Book { market: MarketId(0), after: None, levels: 9 };
        let reads = [Query::Fate(offer), book].map(|query| s.ask(other, query));
        s.run_for(100);
        assert!([spend, reads[0], reads[1]].iter().all(|id| !s.answers.contains_key(id)));
        s.deaf.clear();
        assert_eq!((s.outcome(spend), depth(&mut s, side.opposite())), (Ok(0), vec![]));
        s.finish();
    }
}

#[test]
fn a_taker_whose_fill_is_aborted_is_refused_and_a_gtc_rests() {
    for side in SIDES {
        let mut s = script(4, 2);
        s.rest(0, limit(side.opposite(), 100, 5));
        s.cut.insert(if side == Side::Buy { BASE } else { QUOTE });
        let [ioc, gtc] = [Ioc, Gtc].map(|tif| s.place(1, limit(side, 100, 2), tif));
        assert!(matches!(s.outcome(ioc), Err(Reason::FillAborted | Reason::GroupUnreachable)));
        assert_eq!(completed(&mut s, gtc).resting, 2);
        s.finish();
        assert_eq!(s.trades, 1);
        assert_eq!(s.holds(1, gtc.group).1, 0);
    }
}

#[test]
fn a_refused_ioc_does_not_end_a_later_offer_of_its_owners_when_a_partition_heals() {
    let mut s = script(5, 1);
    s.apart.insert((BASE, QUOTE));
    let ioc = s.place(0, buy(100, 1), Ioc);
    assert!(s.outcome(ioc).is_err());
    let ask = s.rest(0, sell(100, 1));
    s.finish();
    assert_eq!(s.closed(ask), None);
}

#[test]
fn an_answer_counts_only_the_trades_that_it_lists() {
    for (side, lead) in
        SIDES.into_iter().flat_map(|side| (0..4 * HOP).map(move |lead| (side, lead)))
    {
        let mut s = script(2, 3);
        s.place(0, limit(side.opposite(), 100, 2), Gtc);
        s.run_for(if side == Side::Buy { 0 } else { 4 * HOP });
        let order = s.place(1, limit(side, 100, 4), Gtc);
        s.run_for(lead);
        s.place(2, limit(side.opposite(), 100, 2), Ioc);
        s.finish();
        let Record::Completed(done) = s.answer(order) else { panic!("{side} {lead}") };
        let answer = Client::of(&s).answer(order);
        let listed: Lots = answer.facts.trades.iter().map(|listed| listed.lots).sum();
        assert_eq!((done.filled, done.resting), (listed, 4 - listed), "{side} {lead}");
    }
}

#[test]
fn a_take_of_an_ask_of_another_market_is_not_told_that_it_is_gone() {
    let mut s = script(3, 2);
    let ask = s.rest(0, on(1, sell(100, 1)));
    let take = s.take(1, buy(100, 1), ask);
    assert_eq!(s.outcome(take), Err(Reason::WrongOffer));
    s.finish();
}

#[test]
fn a_take_of_a_bid_of_another_market_is_told_so() {
    let mut s = script(3, 2);
    let bid = s.rest(0, on(1, buy(100, 1)));
    let take = s.take(1, on(2, sell(100, 1)), bid);
    assert_eq!(s.outcome(take), Err(Reason::WrongOffer), "it is still there");
}
