//! D18 and D19: a sender that cannot reach its keeper still saves, answers and releases.

use crate::harness::Conditions;
use crate::one_book::{script, script_with};
use crate::script::*;
use harbourline_market::bounds::MAX_UNSENT;
use harbourline_types::*;

/// Cuts the sender off from every group, and lets it find that out.
fn cut_off(s: &mut Script) {
    s.cut.insert(QUOTE);
    let probe = s.place(2, buy(1, 1), Gtc);
    s.answer(probe);
}

fn entries_sent(s: &Script) -> u64 {
    let last = s.records(QUOTE).filter_map(|record| match record {
        Record::Sent(Envelope { message: Message::Entries(sent), .. }) => {
            Some(sent.first + sent.entries.len() as u64 - 1)
        }
        _ => None,
    });
    last.max().unwrap_or(0)
}

#[test]
fn a_group_that_is_cut_off_releases_every_offer_that_no_open_fill_holds() {
    let ends: [fn(ActionId) -> Action; 5] = [
        |order| Action::Cancel { order },
        |_| Action::CancelAll { market: None },
        |_| Action::CancelAllAfter { after_ms: Some(0) },
        |order| Action::Reduce { order, market: MarketId(0), lots: 2 },
        |old| Action::Place(Order { replaces: Some(old), ..Order::new(buy(99, 10), Gtc) }),
    ];
    for (way, end) in ends.into_iter().enumerate() {
        let mut s = script(5, 3);
        let bid = s.rest(0, buy(100, 10));
        s.place(1, sell(100, 3), Ioc);
        s.run_for(9);
        s.cut.insert(QUOTE);
        s.act(0, QUOTE, end(bid));
        s.run_for(2_600);
        assert_eq!(s.holds(0, QUOTE), (-300, 300), "way {way}");
        s.cut.clear();
        s.run_for(3_000);
        let after = s.place(1, sell(99, 10), Ioc);
        // The fill has failed, so the reduction leaves its two lots.
        assert_eq!(s.outcome(after), Ok(if way == 3 { 2 } else { 0 }), "way {way}");
        s.finish();
        assert_eq!(s.holds(0, QUOTE).1, 0, "way {way}");
    }
}

#[test]
fn so_does_it_when_they_expire() {
    let mut s = script(5, 3);
    let bid = s.order(0, Order { expires_at: Some(s.now + 100), ..Order::new(buy(100, 1), Gtc) });
    s.answer(bid);
    s.cut.insert(QUOTE);
    s.run_for(2_700);
    assert_eq!(s.closed(bid), Some((CloseCause::Expired, 0, 1)));
    s.finish();
}

#[test]
fn going_alone_is_no_quicker_than_the_markets_delay() {
    let mut s = Script::on(with_delay((2, 3), 900), Conditions::CALM, 1);
    let bid = s.rest(0, buy(100, 1));
    cut_off(&mut s);
    let (sent, cancel) = (s.now + 5, s.cancel(0, bid));
    s.answer(cancel);
    assert_eq!(s.now, sent + 900);
    s.finish();
}

#[test]
fn a_new_offer_that_gets_no_word_stays_and_takes_when_its_keeper_is_back() {
    let mut s = script(5, 3);
    s.rest(1, sell(100, 1));
    s.apart.insert((BASE, QUOTE));
    let [gtc, ioc] = [Gtc, Ioc].map(|tif| s.place(0, buy(100, 2), tif));
    assert!(matches!(s.answer(gtc), Record::Completed(Completed { resting: 2, .. })));
    assert!(s.outcome(ioc).is_err());
    s.finish();
    assert_eq!((s.trades, s.holds(0, QUOTE)), (1, (-200, 100)));
}

#[test]
fn unsent_offers_are_saved_at_once_and_keep_their_order() {
    let mut s = script(2, 3);
    cut_off(&mut s);
    let sent = entries_sent(&s);
    let bids = [Gtc, PostOnly, Gtc, Gtc].map(|tif| {
        let (at, bid) = (s.now + 5, s.place(0, buy(100, 1), tif));
        assert!(matches!(s.answer(bid), Record::Escrowed(_)) && s.now == at);
        bid
    });
    let (ioc, cancel) = (s.place(0, buy(100, 1), Ioc), s.cancel(0, bids[2]));
    s.run_for(5);
    assert_eq!(s.closed(bids[2]), Some((CloseCause::Cancel(cancel), 0, 1)));
    assert_eq!((s.outcome(ioc), entries_sent(&s)), (Err(Reason::GroupUnreachable), sent));
    s.cut.clear();
    s.run_for(2_000);
    s.place(1, sell(100, 9), Ioc);
    s.finish();
    assert!(s.settled(BASE).iter().map(|trade| trade.maker().order).eq([0, 1, 3].map(|n| bids[n])));
}

#[test]
fn an_unsent_offer_that_is_stopped_never_reaches_the_book() {
    let mut s = Script::on(with_delay((2, 3), 900), Conditions::CALM, 1);
    cut_off(&mut s);
    s.rest(0, buy(100, 1));
    s.act(0, QUOTE, Action::CancelAll { market: None });
    s.run_for(10);
    s.cut.clear();
    s.run_for(3_000);
    let ioc = s.place(1, sell(100, 1), Ioc);
    assert!(matches!(s.answer(ioc), Record::Completed(Completed { filled: 0, reason: None, .. })));
    s.finish();
}

#[test]
fn no_taker_passes_a_long_line_of_unsent_offers() {
    let mut s = script_with(2, 3, Conditions { restores: 0.01, seats: 4, ..Conditions::CALM }, 1);
    cut_off(&mut s);
    s.flood(0, Order::new(buy(2, 1), Gtc), MAX_UNSENT - 2);
    let [gone, best, over] = [3, 100, 101].map(|price| s.rest(0, buy(price, 1)));
    assert_eq!(s.outcome(over), Err(Reason::GroupUnreachable));
    s.cancel(0, gone);
    let next = s.rest(0, buy(3, 1));
    assert_eq!(s.outcome(next), Ok(0));
    s.cut.clear();
    while s.trades == 0 {
        let ioc = s.place(1, sell(1, 1), Ioc);
        s.answer(ioc);
    }
    assert_eq!(s.settled(BASE)[0].maker().order, best);
    s.finish();
}
