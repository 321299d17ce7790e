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

/// Asks the sender for its watermarks at each moment, and holds them against what it settles.
fn poll_to_the_end(s: &mut Script) {
    for turn in 0..200 {
        s.ask(QUOTE, Query::Watermark((turn % 2 == 0).then_some(MarketId(0))));
        s.run_for(1);
    }
    s.run_for(6_000);
    let mut latest = 0;
    for record in s.records(QUOTE) {
        if let Some(Reading::Watermark(mark)) = record.reading().map(|it| it.reading) {
            latest = mark.before.max(latest);
        } else if let Record::Filled(it) = record {
            assert!(it.terms.trades[0].time >= Some(latest), "it settles behind a watermark");
        }
    }
}

/// An ask with its expiry, after each way in which the sender hears of its pick too late: a bid with no claim takes
/// it, or it has waited behind an edit and takes a bid.
fn late_asks(tamper: fn(&mut Record)) -> [(Script, ActionId, Millis); 3] {
    [None, Some(Gtc), Some(Ioc)].map(|takes| {
        let mut s = Script::delaying((2, 4), 30);
        (s.tamper, s.conditions.repeats) = (tamper, 0.0);
        // The groups learn their round trip.
        s.rest(2, buy(150, 1));
        s.rest(3, sell(150, 1));
        let old = s.rest(3, sell(200, 1));
        s.rest(2, buy(if takes.is_some() { 100 } else { 1 }, 2));
        takes.map(|_| s.order(3, Order { replaces: Some(old), ..Order::new(sell(100, 1), Gtc) }));
        let expiry = s.now + 37;
        let order = Order::new(sell(100, 1), takes.unwrap_or(Gtc));
        let ask = s.order(0, Order { expires_at: Some(expiry), ..order });
        s.run_for(25);
        // It has no claim, since it expires too.
        let bid = Order { expires_at: Some(s.now + 1_000), ..Order::new(buy(100, 1), Gtc) };
        takes.is_none().then(|| s.order(1, bid));
        poll_to_the_end(&mut s);
        (s, ask, expiry)
    })
}

fn date_of(s: &Script, ask: ActionId) -> Option<Millis> {
    s.settled(BASE).iter().find(|it| it.claimant.order == ask || it.offer.order == ask)?.time
}

#[test]
fn an_ask_that_is_picked_in_time_trades_and_is_dated_at_its_last_moment() {
    for (mut s, ask, expiry) in late_asks(|_| ()) {
        assert_eq!(date_of(&s, ask), Some(expiry - 1));
        s.finish();
        let Reading::Watermark(mark) = s.read(QUOTE, Query::Watermark(None)) else { panic!() };
        assert_eq!(mark.before, s.now);
    }
}

#[test]
fn the_earlier_clock_ends_an_ask() {
    for (life, filled) in [(500, 0), (1_500, 1)] {
        let mut s = Script::new(2, 2);
        s.groups[QUOTE.index()].ahead = 1_000;
        let expiry = s.now + life;
        let ask = expiring(&mut s, sell(100, 1), expiry);
        s.rest(0, sell(101, 1));
        let ioc = s.place(1, buy(101, 1), Ioc);
        assert_eq!(s.outcome(ioc), Ok(1));
        s.finish();
        assert_eq!(s.settled(BASE)[0].price, 101 - filled);
        assert!(date_of(&s, ask) < Some(expiry));
    }
}

#[test]
fn a_pick_that_a_stall_has_held_up_is_dated_in_time_or_refused() {
    for (is_told, filled) in [(true, 1), (false, 0)] {
        let mut s = Script::delaying((2, 3), 0);
        s.rest(1, buy(100, 1));
        // The sender hears nothing from before the ask comes, or from just after it has heard of that expiry.
        let expires_at = Some(s.now + 100);
        is_told.then(|| s.order(2, Order { expires_at, ..Order::new(sell(200, 1), Gtc) }));
        s.run_for(20);
        s.deaf.insert(QUOTE);
        let ask = s.order(0, Order { expires_at, ..Order::new(sell(100, 1), Ioc) });
        s.run_for(150);
        s.read(QUOTE, Query::Watermark(None));
        s.deaf.clear();
        poll_to_the_end(&mut s);
        assert_eq!(s.outcome(ask).unwrap_or(0), filled);
        assert!(date_of(&s, ask) < expires_at);
        s.finish();
    }
}

#[test]
fn an_ask_must_last_until_its_sender_can_have_heard_of_it() {
    for (life, outcome) in [(3, Err(Reason::Expired)), (30, Ok(1))] {
        let mut s = Script::new(2, 2);
        s.rest(1, buy(100, 2));
        s.rest(0, sell(100, 1));
        let expires_at = Some(s.now + s.conditions.delay_ms.0 + life);
        let ask = s.order(0, Order { expires_at, ..Order::new(sell(100, 1), Ioc) });
        assert_eq!(s.outcome(ask), outcome);
    }
}

/// In format 7 a keeper did not tell its asks' expiries.
fn misdated_asks() -> [(Script, ActionId, Millis); 3] {
    late_asks(|record| {
        if let Record::Sent(Envelope { message: Message::Replies(said), .. }) = record {
            said.replies.retain(|reply| !matches!(reply, book::Reply::Expiry(..)));
        }
    })
}

#[test]
fn the_audit_fails_a_trade_that_is_dated_after_its_ask_had_expired() {
    for (s, ..) in misdated_asks() {
        assert!(s.audit().verdict().contains("trades after its expiry"), "{}", s.audit().verdict());
    }
}

/// What the owner's proof of its limit says, if it has only the records that `keep` picks.
fn prove(s: &Script, order: ActionId, keep: impl Fn(RecordRef) -> bool) -> Finding {
    Client::of(s).saved(Question { kind: Kind::Limit, order, claimant: None }, keep)
}

#[test]
fn a_proof_shows_that_an_ask_was_picked_before_its_expiry() {
    for (s, ask, expiry) in misdated_asks().into_iter().take(2) {
        let found = prove(&s, ask, |_| true);
        let picks = Vec::from_iter(found.picks.values().flatten());
        assert!(found.holds && matches!(picks[..], [pick] if pick.time < expiry), "{found:?}");
        let short = prove(&s, ask, |at| at != picks[0].at);
        assert!(short.lacks_a_pick() && !found.lacks_a_pick());
    }
}

#[test]
fn a_proof_shows_a_broken_promise_if_an_ask_was_picked_at_its_expiry() {
    for (mut s, ask, expiry) in misdated_asks().into_iter().take(2) {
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

#[test]
fn a_fast_senders_bid_expires_with_no_delay() {
    let mut s = Script::delaying((2, 2), 1_000);
    s.groups[QUOTE.index()].ahead = 900;
    let expiry = s.now + 1_500;
    expiring(&mut s, buy(100, 1), expiry);
    s.run_for(620);
    let sale = s.place(1, sell(100, 1), Ioc);
    assert_eq!(s.outcome(sale), Ok(0));
    s.finish();
}
