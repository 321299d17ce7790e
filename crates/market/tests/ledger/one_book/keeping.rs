//! The keeper: the fence and the delay (D10), lots that come back (D16), markets that are down (D17),
//! its messages and records (D3, D23), and its bounds (D24).

use super::{script, script_with};
use crate::endings::{DELAY, replacing};
use crate::harness::Conditions;
use crate::script::*;
use harbourline_market::bounds::{CLAIM_WORK_PER_COMMIT, MAX_QUEUED_ORDERS};
use harbourline_types::MarketChange::{Delist, Halt, Resume};
use harbourline_types::book::{Move, PART_BYTES, Replies, Reply};
use harbourline_types::*;

/// As [`script`], with a delay for cancels in market 0.
pub fn delaying(size: (u16, u32), delay: Millis) -> Script {
    let conditions = Conditions { repeats: 1.0, restores: 0.2, ..Conditions::CALM };
    Script::on(with_delay(size, delay), conditions, 1)
}

pub fn on_side(side: Side, limit: Limit) -> Limit {
    Limit { side, ..limit }
}

fn replies(s: &Script) -> impl Iterator<Item = (u64, &Replies)> {
    s.records(BASE).filter_map(|record| match record {
        Record::Sent(Envelope { sequence, message: Message::Replies(replies), .. }) => {
            Some((*sequence, &**replies))
        }
        _ => None,
    })
}

fn moves(s: &Script) -> impl Iterator<Item = &Move> {
    s.records(BASE).flat_map(|record| match record {
        Record::Ran(ran) => &ran.moves[..],
        _ => &[],
    })
}

fn ways_back(order: ActionId) -> [Action; 5] {
    [
        Action::Cancel { order },
        Action::Reduce { order, market: MarketId(0), lots: 1 },
        replacing(order, sell(900, 5), PostOnly),
        Action::CancelAll { market: None },
        replacing(order, sell(1, 1), Ioc),
    ]
}

#[test]
fn no_end_of_an_ask_passes_a_bid_that_is_open_though_its_stream_is_held_back() {
    let cases = [(true, FENCED), (false, FENCED), (true, 0), (false, 0)];
    for (way, (has_claim, delay)) in (0..5).flat_map(|way| cases.map(|case| (way, case))) {
        let mut s = delaying((2, 2), delay);
        let (ask, bid) = (s.rest(0, sell(100, 5)), s.rest(1, buy(90, 5)));
        s.rest(1, buy(95, 1));
        s.deaf.insert(BASE);
        let taker = match has_claim {
            true => s.place(1, buy(100, 5), Ioc),
            false => s.act(1, QUOTE, replacing(bid, buy(100, 5), Ioc)),
        };
        s.run_for(6);
        s.act(0, BASE, ways_back(ask)[way].clone());
        s.run_for(900);
        s.deaf.clear();
        assert_eq!(s.outcome(taker), Ok(5), "way {way}, {has_claim}, {delay}");
        s.finish();
    }
}

/// The bid's group opens its edit, and a member there tips off the ask's owner. The end reaches the book
/// first, and the edit must then wait out the market's delay.
#[test]
fn no_end_of_an_ask_passes_an_edit_that_comes_behind_it_and_before_its_fence() {
    for (way, tif) in (0..5).flat_map(|way| [(way, Gtc), (way, Ioc)]) {
        let mut s = delaying((2, 2), DELAY);
        let (ask, bid) = (s.rest(0, sell(100, 5)), s.rest(1, buy(90, 5)));
        s.rest(1, buy(95, 1));
        let edit = s.act(1, QUOTE, replacing(bid, buy(100, 5), tif));
        s.run_for(2);
        s.act(0, BASE, ways_back(ask)[way].clone());
        assert_eq!(s.outcome(edit), Ok(5), "way {way}, {tif:?}");
        s.finish();
    }
}

#[test]
fn an_end_takes_one_exchange_or_its_delay_and_two_seconds_if_the_sender_is_silent() {
    // A request travels for 5 ms, and so does each message.
    for (side, delay, is_cut, took) in [
        (Side::Sell, 0, false, 15),
        (Side::Sell, 1, false, 15),
        (Side::Sell, FENCED, false, 15),
        (Side::Sell, DELAY, false, 5 + DELAY),
        (Side::Sell, FENCED, true, 2_005),
        (Side::Buy, 0, false, 15),
        (Side::Buy, 1, false, 15),
        (Side::Buy, FENCED, false, 15),
        (Side::Buy, DELAY, false, 15 + DELAY),
    ] {
        let mut s = delaying((2, 1), delay);
        let order = s.rest(0, on_side(side, sell(100, 5)));
        s.cut.extend(is_cut.then_some(QUOTE));
        let (sent, cancel) = (s.now, s.cancel(0, order));
        s.answer(cancel);
        assert_eq!(s.answers[&cancel].0 - sent, took, "{side:?}, {delay}, {is_cut}");
        s.finish();
    }
}

#[test]
fn each_end_has_its_own_two_seconds_and_no_questions_pile_up_for_a_sender_that_is_away() {
    let mut s = delaying((2, 1), FENCED);
    let asks = [(); 12].map(|()| s.rest(0, sell(100, 1)));
    s.cut.insert(QUOTE);
    for ask in asks {
        let (sent, cancel) = (s.now, s.cancel(0, ask));
        s.run_for(2_004);
        assert!(!s.answers.contains_key(&cancel));
        s.run_until(sent + 2_005);
        assert!(s.answers.contains_key(&cancel));
    }
    let asked = replies(&s).filter(|(_, told)| told.question.is_some()).map(|(number, _)| number);
    assert_eq!(std::collections::BTreeSet::from_iter(asked).len(), 1);
    s.finish();
}

#[test]
fn lots_that_come_back_keep_their_rank() {
    let mut s = script(2, 4);
    let bids = [0, 1].map(|trader| s.rest(trader, buy(100, 5)));
    // The sender hears of the pick only after the keeper has given its fill up.
    s.deaf.insert(QUOTE);
    let lost = s.place(2, sell(100, 5), Ioc);
    s.run_for(2_200);
    s.deaf.clear();
    assert!(s.outcome(lost).is_err());
    s.run_for(2_000);
    let next = s.place(3, sell(100, 6), Ioc);
    assert_eq!(s.outcome(next), Ok(6));
    s.finish();
    let trades =
        Vec::from_iter(s.settled(BASE).iter().map(|trade| (trade.offer.order, trade.lots)));
    assert_eq!(trades, [(bids[0], 5), (bids[1], 1)]);
}

#[test]
fn offers_that_cross_while_the_market_is_down_trade_once_the_book_knows_what_was_cancelled() {
    let mut s = delaying((2, 4), FENCED);
    let (gone, stays) = (s.rest(0, buy(103, 5)), s.rest(1, buy(102, 5)));
    let probe = s.rest(2, sell(200, 1));
    s.cut.insert(QUOTE);
    s.cancel(2, probe);
    let cancel = s.cancel(0, gone);
    s.run_for(3_000);
    assert!(matches!(s.answer(cancel), Record::Closed(_)), "the sender has gone alone");
    let (refused, ask) = (s.place(3, sell(100, 1), Ioc), s.rest(2, sell(100, 8)));
    assert_eq!((s.outcome(refused), s.outcome(ask)), (Err(Reason::GroupUnreachable), Ok(0)));
    s.finish();
    let trade = |it: &Trade| (it.taker().order, it.maker().order, it.price, it.lots);
    assert_eq!(Vec::from_iter(s.settled(BASE).iter().map(trade)), [(ask, stays, 102, 5)]);
    assert_eq!(s.claims, 1, "no fill was opened for the bid that had gone");
    let changes = Vec::from_iter(moves(&s).filter(|it| matches!(it, Move::Down(_) | Move::Up)));
    assert_eq!(changes, [&Move::Down(Reason::GroupUnreachable), &Move::Up]);
}

#[test]
fn a_fill_that_comes_back_short_stops_the_picks_for_one_exchange() {
    let mut s = script(2, 3);
    let [gone, _] = [1, 2].map(|_| s.rest(0, buy(100, 5)));
    s.run_for(300);
    // The sender ends a bid alone while the keeper, which has nothing to say, thinks it in reach.
    s.deaf.insert(BASE);
    s.cancel(0, gone);
    s.run_for(2_100);
    let first = s.place(1, sell(100, 5), Gtc);
    s.run_for(5);
    s.deaf.clear();
    s.answer(first);
    s.finish();
    assert!(moves(&s).any(|it| matches!(it, Move::Down(_))));
    assert_eq!((s.closed(gone).map(|it| it.1), s.holds(1, BASE)), (Some(0), (-50, 0)));
    assert_eq!(s.claims, 2, "the lots that came back were picked again only in a true book");
}

#[test]
fn a_halted_keeper_picks_nothing_and_crosses_trade_when_it_resumes() {
    let mut s = script(2, 3);
    let ask = s.rest(0, sell(100, 5));
    // The sender has yet to hear of the halt.
    s.deaf.insert(QUOTE);
    s.decide(&[BASE], MarketId(0), Halt);
    let (ioc, gtc) = (s.place(1, buy(100, 1), Ioc), s.place(2, buy(101, 2), Gtc));
    s.run_for(50);
    s.deaf.clear();
    assert_eq!((s.outcome(ioc), s.outcome(gtc)), (Err(Reason::MarketHalted), Ok(0)));
    s.run_for(3_000);
    assert_eq!(s.trades, 0);
    s.decide(&[BASE], MarketId(0), Resume);
    s.finish();
    let trade = |it: &Trade| (it.taker().order, it.maker().order, it.price, it.lots);
    assert_eq!(Vec::from_iter(s.settled(QUOTE).iter().map(trade)), [(gtc, ask, 100, 2)]);
}

#[test]
fn a_delisted_markets_offers_leave_its_book_too() {
    let mut s = script(2, 2);
    let offers = [s.rest(0, sell(101, 5)), s.rest(1, buy(100, 5))];
    s.decide(&[QUOTE], MarketId(0), Delist);
    s.finish();
    assert_eq!(offers.map(|id| s.closed(id)), [Some((CloseCause::Delisted, 0, 5)); 2]);
    let ended = moves(&s).filter_map(|it| match it {
        Move::Entered(_, book::Entry::End { order, .. }) => Some(*order),
        _ => None,
    });
    assert_eq!(std::collections::BTreeSet::from_iter(ended), offers.into());
}

#[test]
fn a_member_hurries_a_gtc_only_if_it_crosses() {
    let mut s = script(2, 2);
    s.rest(0, sell(101, 5));
    s.rest(1, buy(99, 5));
    for (limit, takes) in
        [(sell(99, 1), true), (sell(100, 1), false), (buy(101, 1), true), (buy(100, 1), false)]
    {
        let group = s.payer(&limit);
        let request = s.request(0, group, vec![Action::Place(Order::new(limit, Gtc))]);
        assert_eq!(s.groups[group.index()].exchange.would_claim(&request), takes, "{limit:?}");
    }
}

#[test]
fn a_hint_is_answered_and_opens_nothing() {
    let mut s = script(2, 2);
    let (sell, buy) = (s.rest(0, sell(101, 1)), s.rest(1, buy(100, 1)));
    for market in [0, 7].map(MarketId) {
        let hint = Match { id: ActionId::new(BASE, 0, &account(0), market.0), market, buy, sell };
        s.send(BASE, Input::Match(hint.clone()));
        let answer = s.answer(hint.id);
        assert_eq!(answer.reading().map(|it| it.reading), Some(&Reading::Match { opened: false }));
    }
    s.finish();
    assert_eq!(s.claims, 0);
}

#[test]
fn a_commit_picks_only_its_share_and_no_cancel_passes_the_orders_that_are_left_over() {
    const OFFERS: usize = 3 * CLAIM_WORK_PER_COMMIT;
    let mut s = Script::on(with_delay((2, 4), FENCED), Conditions::CALM, 1);
    s.flood(0, Order::new(sell(1, 1), Gtc), OFFERS);
    let last = s.rest(1, sell(2, 1));
    s.run_for(100);
    let (large, small) = (s.place(2, buy(1, OFFERS as Lots), Ioc), s.place(3, buy(2, 1), Ioc));
    s.cancel(1, last);
    // The answer to the cancel's question comes while the large order still runs.
    s.conditions.commit_ms = 30;
    assert_eq!((s.outcome(large), s.outcome(small)), (Ok(OFFERS as Lots), Ok(1)));
    let picks = |(_, record): &(RecordRef, Record)| match record {
        Record::Claimed(_) => 1,
        _ => 0,
    };
    let commits = s.groups[0].records.chunk_by(|one, other| one.0.height == other.0.height);
    let most = commits.map(|commit| commit.iter().map(picks).sum::<usize>()).max();
    assert!(most <= Some(CLAIM_WORK_PER_COMMIT + 2 * limits::MAX_TRADES), "{most:?}");
    s.finish();
}

#[test]
fn own_orders_past_a_full_queue_are_refused_but_a_cancel_is_not() {
    let mut s = script_with(2, 5, Conditions { seats: 4, ..Conditions::CALM }, 1);
    let first = s.rest(4, sell(100, 1));
    s.conditions.commit_ms = 100;
    for trader in 0..4 {
        let order = Action::Place(Order::new(sell(100, 1), Gtc));
        for _ in 0..4 * MAX_QUEUED_ORDERS / 4 / 256 {
            let request = s.request(trader, BASE, vec![order.clone(); 256]);
            s.submit(trader, &request);
        }
    }
    s.run_for(150);
    let cancel = s.cancel(4, first);
    assert!(matches!(s.answer(cancel), Record::Closed(_)));
    s.finish();
    let is_refusal =
        |it: &&Record| matches!(it, Record::Refused { reason: Reason::Overloaded, .. });
    let refused = s.records(BASE).filter(is_refusal).count();
    assert!((1..MAX_QUEUED_ORDERS * 2).contains(&refused), "{refused}");
}

#[test]
fn replies_and_moves_are_cut_into_parts_and_a_question_goes_with_the_last() {
    let mut s = Script::on(with_delay((2, 3), FENCED), Conditions::CALM, 1);
    let ask = s.rest(2, sell(1_000, 1));
    s.conditions.seats = 4;
    s.conditions.commit_ms = 100;
    for trader in [0, 1] {
        for _ in 0..30 {
            let bid = Action::Place(Order::new(buy(1, 1), Gtc));
            let request = s.request(trader, QUOTE, vec![bid; 256]);
            s.submit(trader, &request);
        }
    }
    s.cancel(2, ask);
    s.finish();
    let is_part = |record: &&Record| matches!(record, Record::Ran(_) | Record::Sent(_));
    let largest = s.records(BASE).filter(is_part).map(codec::size).max().unwrap();
    assert!((PART_BYTES / 2..PART_BYTES + 100).contains(&largest), "{largest}");
    let done = replies(&s).flat_map(|(_, told)| &told.replies).filter_map(|reply| match reply {
        Reply::Done(number) => Some(*number),
        _ => None,
    });
    assert!(done.eq(1..=2 * 30 * 256));
}

#[test]
fn a_checkpoint_has_a_books_orders_in_chunks_of_their_own() {
    let mut s = script_with(2, 2, Conditions::CALM, 1);
    let head = |s: &Script| s.groups[0].exchange.snapshot().next().unwrap().len();
    s.rest(1, buy(1, 1));
    s.run_for(1_000);
    let before = head(&s);
    for _ in 0..4 {
        s.flood(1, Order::new(buy(1, 1), Gtc), 5_000);
    }
    s.run_for(1_000);
    assert!(head(&s) < before + 1_000, "{before}, then {}", head(&s));
    assert!(s.groups[0].exchange.snapshot().all(|chunk| chunk.len() <= 1 << 20));
    s.groups[0].renew_twin();
    let taker = s.place(0, sell(1, 30_000), Ioc);
    assert_eq!(s.outcome(taker), Ok(20_001));
    s.finish();
}

/// The audit objects to any reservation in a market that its group has halted (L2).
#[test]
fn a_sender_that_has_halted_a_market_reserves_nothing_there_for_a_sweep() {
    let (mut s, home) = (script(4, 2), GroupId(3));
    let far = s.genesis.find_market("A2/A3").unwrap().0;
    let bid = s.rest(0, buy(100, 1));
    s.apart.extend([(BASE, QUOTE), (QUOTE, home)]);
    s.sweep(1, &[(Limit { market: far, ..buy(100, 1) }, &[]), (sell(100, 1), &[])]);
    s.deaf.insert(GroupId(2));
    s.decide(&[QUOTE], MarketId(0), Halt);
    s.apart.remove(&(BASE, QUOTE));
    s.run_for(1_000);
    s.deaf.clear();
    s.finish();
    assert!(
        !s.records(QUOTE)
            .any(|record| matches!(record, Record::Claimed(claim) if claim.offer == bid))
    );
}
