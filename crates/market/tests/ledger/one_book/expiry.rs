//! D14: the earlier clock ends an offer, and a pick from before that stands.

use super::client::Client;
use super::doctored::sign_anew;
use crate::one_book::script;
use crate::script::*;
use harbourline_types::*;
use harbourline_verify::proof::{Finding, Kind, Question};

fn expiring(s: &mut Script, limit: Limit, expiry: Millis) -> ActionId {
    s.order(0, Order { expires_at: Some(expiry), ..Order::new(limit, Gtc) })
}

#[test]
fn an_offer_trades_up_to_its_last_moment_and_its_certificate_is_dated_before_that() {
    // A buyer's order takes one more hop to the book.
    for (maker, taker, trip) in [(buy(100, 2), sell(100, 1), 5), (sell(100, 2), buy(100, 1), 10)] {
        let mut s = script(2, 2);
        let expiry = s.now + 100;
        let offer = expiring(&mut s, maker, expiry);
        let takers = [1, 0].map(|early| {
            s.run_until(expiry - trip - early);
            s.place(1, taker, Ioc)
        });
        assert_eq!(takers.map(|ioc| s.outcome(ioc)), [Ok(1), Ok(0)]);
        s.finish();
        assert_eq!(s.closed(offer), Some((CloseCause::Expired, 1, 1)));
        assert_eq!(s.settled(QUOTE)[0].time, Some(expiry - 1));
    }
}

#[test]
fn no_watermark_passes_a_trade_that_is_dated_back_to_its_pick() {
    for asked in 0..16 {
        let mut s = script(2, 2);
        let expiry = s.now + 100;
        expiring(&mut s, buy(100, 2), expiry);
        s.run_until(expiry - 6);
        s.place(1, sell(100, 1), Ioc);
        s.run_for(asked);
        let Reading::Watermark(mark) = s.read(QUOTE, Query::Watermark(None)) else { panic!() };
        assert!(mark.before < expiry || !s.settled(QUOTE).is_empty(), "asked after {asked} ms");
        s.run_for(40);
        let Reading::Watermark(mark) = s.read(QUOTE, Query::Watermark(None)) else { panic!() };
        assert_eq!(mark.before, s.now);
    }
}

#[test]
fn the_earlier_clock_ends_a_bid() {
    for ahead in [BASE, QUOTE] {
        let mut s = script(2, 2);
        let expiry = s.now + 5_000;
        s.groups[ahead.index()].ahead = 4_000;
        let bid = expiring(&mut s, buy(100, 1), expiry);
        s.run_for(990);
        assert_eq!(s.closed(bid), None);
        s.run_for(30);
        assert_eq!(s.closed(bid), Some((CloseCause::Expired, 0, 1)));
        let ioc = s.place(1, sell(100, 1), Ioc);
        assert!(matches!(
            s.answer(ioc),
            Record::Completed(Completed { filled: 0, reason: None, .. })
        ));
        s.finish();
    }
}

#[test]
fn a_cancel_and_an_expiry_that_cross_close_an_offer_once() {
    for (limit, early) in (0..20).flat_map(|early| [(buy(100, 1), early), (sell(100, 1), early)]) {
        let mut s = script(2, 1);
        let expiry = s.now + 100;
        let offer = expiring(&mut s, limit, expiry);
        s.run_until(expiry - early);
        let cancel = s.cancel(0, offer);
        let is_cancelled = matches!(s.answer(cancel), Record::Closed(_));
        let cause = if is_cancelled { CloseCause::Cancel(cancel) } else { CloseCause::Expired };
        assert_eq!((s.closed(offer), s.holds(0, offer.group)), (Some((cause, 0, 1)), (0, 0)));
        s.finish();
    }
}

/// An ask with its expiry, after each way in which the bid's group or its clock dates a trade past that.
fn late_asks() -> [(Script, ActionId, Millis); 3] {
    let meet = |life, before: fn(&mut Script), after: fn(&mut Script)| {
        let mut s = Script::new(2, 3);
        before(&mut s);
        let expiry = s.now + life;
        let ask = expiring(&mut s, sell(100, 1), expiry);
        after(&mut s);
        s.run_for(100);
        s.finish();
        assert!(s.settled(BASE)[0].time >= Some(expiry), "the trade is dated in time");
        (s, ask, expiry)
    };
    let run_ahead = |s: &mut Script| s.groups[QUOTE.index()].ahead = 1_000;
    [
        meet(12, |_| (), |s| _ = s.place(2, buy(100, 1), Gtc)),
        meet(7, |s| _ = s.rest(2, buy(100, 1)), |_| ()),
        meet(500, run_ahead, |s| _ = s.place(2, buy(100, 1), Ioc)),
    ]
}

/// What the owner's proof of its limit says, if it has only the records that `keep` picks.
fn prove(s: &Script, order: ActionId, keep: impl Fn(RecordRef) -> bool) -> Finding {
    Client::of(s).saved(Question { kind: Kind::Limit, order, claimant: None }, keep)
}

#[test]
fn a_proof_shows_that_an_ask_was_picked_before_its_expiry() {
    for (s, ask, expiry) in late_asks() {
        let found = prove(&s, ask, |_| true);
        let picks = Vec::from_iter(found.picks.values().flatten());
        assert!(found.holds && matches!(picks[..], [pick] if pick.time < expiry), "{found:?}");
        let short = prove(&s, ask, |at| at != picks[0].at);
        assert!(short.lacks_a_pick() && !found.lacks_a_pick());
    }
}

#[test]
fn a_proof_shows_a_broken_promise_if_an_ask_was_picked_at_its_expiry() {
    for (mut s, ask, expiry) in late_asks() {
        sign_anew(&mut s, BASE, |time, record| {
            let is_open = matches!(record.step(), Some((_, Step::Open(_))));
            if is_open || matches!(record, Record::Claimed(_)) {
                *time = expiry.max(*time);
            }
            if let Record::Filled(filled) = record {
                filled.held_ms = 0;
            }
        });
        assert!(!prove(&s, ask, |_| true).holds);
    }
}

#[test]
fn no_sweep_dates_a_trade_after_its_bid_has_expired_though_another_payers_clock_is_ahead() {
    for (life, filled) in [(1_000, None), (5_000, Some(2))] {
        let mut s = Script::new(3, 2);
        s.groups[1].ahead = 1_500;
        let expires_at = Some(s.now + life);
        s.order(0, Order { expires_at, ..Order::new(on(1, buy(100, 1)), Gtc) });
        s.rest(0, on(2, buy(100, 1)));
        let sweep = s.sweep(1, &[(on(1, sell(100, 1)), &[]), (on(2, sell(100, 1)), &[])]);
        assert_eq!(s.outcome(sweep).ok(), filled, "{life} ms");
        s.finish();
    }
}

#[test]
fn no_sweep_dates_a_trade_after_its_ask_has_expired() {
    let mut s = Script::new(2, 3);
    s.groups[QUOTE.index()].ahead = 1_000;
    let expiry = s.now + 500;
    expiring(&mut s, sell(100, 1), expiry);
    let sweep = s.sweep(2, &[(buy(100, 1), &[])]);
    assert!(s.outcome(sweep).is_err());
    s.finish();
}

#[test]
fn an_edit_that_has_expired_on_its_way_back_is_in_no_read() {
    let mut s = Script::delaying((2, 2), 200);
    let (old, expiry) = (s.rest(0, buy(90, 1)), s.now + 300);
    // This one has left the depth by then, and expires later.
    expiring(&mut s, buy(80, 1), expiry + 1);
    s.order(
        0,
        Order { replaces: Some(old), expires_at: Some(expiry), ..Order::new(buy(100, 1), Gtc) },
    );
    s.run_for(150);
    s.paused.insert(QUOTE);
    s.run_until(expiry + 10);
    let read = s.ask(QUOTE, Query::Book { market: MarketId(0), after: None, levels: 9 });
    s.run_for(10);
    s.paused.clear();
    let book = s.answer(read).reading().unwrap().reading.clone();
    assert!(matches!(&book, Reading::Book { levels, .. } if levels.is_empty()), "{book:?}");
    s.finish();
}
