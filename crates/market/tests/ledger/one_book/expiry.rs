//! D14: the earlier clock ends an offer, and a pick from before that stands.

use crate::one_book::script;
use crate::script::*;
use harbourline_types::*;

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
