//! D15: sweeps, whether their keepers pay or make. With four groups the markets are 0/1, 0/2, 0/3, 1/2,
//! 1/3 and 2/3.

use crate::harness::Conditions;
use crate::one_book::{script, script_with};
use crate::script::*;
use harbourline_types::*;

const HOP_MS: Millis = 5;
const SIDES: [Side; 2] = [Side::Buy, Side::Sell];

/// An offer for a taker on `side`, so many ticks worse for it than 100.
fn offer(side: Side, market: u16, worse: Ticks, lots: Lots) -> Limit {
    on(market, if side == Side::Buy { sell(100 + worse, lots) } else { buy(100 - worse, lots) })
}

/// A limit that takes such offers.
fn want(side: Side, market: u16, worse: Ticks, lots: Lots) -> Limit {
    Limit { side, ..offer(side, market, worse, lots) }
}

/// A sweep that picks `limit` in market 2, until market 4 has found nothing for it.
fn doomed(s: &mut Script, limit: Limit) -> ActionId {
    s.sweep(1, &[(limit, &[]), (on(4, buy(1, 1)), &[])])
}

fn makers_of(s: &Script, taker: ActionId) -> Vec<ActionId> {
    let trades = s.settled(taker.group).into_iter().filter(|trade| trade.taker().order == taker);
    trades.map(|trade| trade.maker().order).collect()
}

fn claims_on(s: &Script, offer: ActionId) -> Vec<ClaimResult> {
    let result = |record: &Record| match record {
        Record::Claimed(claimed) if claimed.offer == offer => Some(claimed.result),
        _ => None,
    };
    s.records(offer.group).filter_map(result).collect()
}

#[test]
fn all_legs_settle_or_none_whichever_groups_keep_pay_and_make() {
    for (markets, sides) in [[0, 5], [2, 4], [0, 3], [0, 0]].into_iter().flat_map(|markets| {
        SIDES.into_iter().flat_map(move |first| SIDES.map(|second| (markets, [first, second])))
    }) {
        let mut s = script(4, 2);
        let offers = [0, 1].map(|leg| s.rest(0, offer(sides[leg], markets[leg], 1, 2)));
        let [first, second] = [0, 1].map(|leg| want(sides[leg], markets[leg], 1, 2));
        let too_much = s.sweep(1, &[(first, &[]), (Limit { lots: 3, ..second }, &[])]);
        assert_eq!(s.outcome(too_much), Err(Reason::NotEnoughOffered), "{markets:?} {sides:?}");
        s.run_for(50);
        assert!((0..4).all(|group| s.holds(1, GroupId(group)) == (0, 0)));
        let sweep = s.sweep(1, &[(first, &offers[..1]), (second, &[])]);
        assert_eq!(s.outcome(sweep), Ok(4), "{markets:?} {sides:?}");
        s.finish();
        assert!((0..4).all(|group| s.holds(0, GroupId(group)).1 == 0));
    }
}

#[test]
fn twenty_offers_over_eight_groups_take_five_commits_or_six_if_several_pay() {
    for (side, is_one_payer, hops) in
        [(Side::Buy, true, 5), (Side::Sell, true, 5), (Side::Buy, false, 6), (Side::Sell, false, 6)]
    {
        let mut s = script_with(8, 2, Conditions::CALM, 1);
        let is_used = |market: &u16| {
            let pair = s.genesis.pair(MarketId((*market).into()));
            match is_one_payer {
                true => pair.paying_group(side) == GroupId(if side == Side::Buy { 7 } else { 0 }),
                false => pair.base.0 + 1 == pair.quote.0,
            }
        };
        let markets = Vec::from_iter((0..28).filter(is_used));
        let offers =
            (0..20).map(|at| (markets[at % 7], [s.rest(0, offer(side, markets[at % 7], 0, 1))]));
        let offers = Vec::from_iter(offers);
        s.run_for(1_000);
        let legs = Vec::from_iter(
            offers.iter().map(|(market, named)| (want(side, *market, 0, 1), &named[..])),
        );
        let (began, sweep) = (s.now, s.sweep(1, &legs));
        assert_eq!(s.outcome(sweep), Ok(20));
        assert!(s.now - began <= hops * HOP_MS, "{side} {is_one_payer}: {} ms", s.now - began);
        s.finish();
    }
}

#[test]
fn of_300_racers_the_first_win_and_no_loser_waits_longer() {
    for (side, size) in SIDES.into_iter().flat_map(|side| [(side, 1), (side, 100)]) {
        let mut s = script_with(2, 301, Conditions::CALM, 1);
        let prize = s.rest(0, offer(side, 0, 0, size));
        let began = s.now;
        let racers =
            Vec::from_iter((1..=300).map(|trader| s.take(trader, want(side, 0, 0, 1), prize)));
        for (place, racer) in (0..).zip(racers) {
            assert_eq!(s.outcome(racer), if place < size { Ok(1) } else { Err(Reason::OfferGone) });
        }
        assert!(s.now - began <= 3 * HOP_MS, "{side}: {} ms", s.now - began);
        s.finish();
    }
}

#[test]
fn of_sweeps_that_sell_in_a_ring_exactly_one_wins_and_none_waits_for_a_timeout() {
    for seed in 0..40 {
        let conditions = Conditions { delay_ms: (1, 25), repeats: 0.3, ..Conditions::CALM };
        let (mut s, markets) = (script_with(4, 4, conditions, seed), [2, 4, 5]);
        let bids = markets.map(|market| [s.rest(0, on(market, buy(100, 1)))]);
        let leg = |at: usize| (on(markets[at % 3], sell(100, 1)), &bids[at % 3][..]);
        let (began, sweeps) =
            (s.now, [0, 1, 2].map(|at| s.sweep(at as u64 + 1, &[leg(at), leg(at + 1)])));
        assert_eq!(
            sweeps.into_iter().filter(|sweep| s.outcome(*sweep).is_ok()).count(),
            1,
            "seed {seed}"
        );
        assert!(s.now - began < s.genesis.timings.claim_wait_ms, "seed {seed}");
        s.finish();
    }
}

#[test]
fn one_of_several_rivals_that_sell_wins_on_any_link_that_a_lone_one_can_use() {
    for (link_ms, rivals) in
        (50..=490).step_by(40).flat_map(|link| [1, 2, 3, 8].map(|rivals| (link, rivals)))
    {
        let mut s = script_with(4, 9, Conditions::CALM, 1);
        let bids = [0, 5].map(|market| [s.rest(0, on(market, buy(100, 1)))]);
        s.conditions.delay_ms = (link_ms, link_ms);
        let legs = [(sell(100, 1), &bids[0][..]), (on(5, sell(100, 1)), &bids[1][..])];
        let sweeps = Vec::from_iter(
            (0..rivals).map(|at| s.sweep(1 + at as u64, &[legs[at % 2], legs[1 - at % 2]])),
        );
        s.finish();
        let winners = sweeps.into_iter().filter(|sweep| s.outcome(*sweep).is_ok()).count();
        assert_eq!(winners, 1, "{link_ms} ms, {rivals}");
    }
}

#[test]
fn a_failing_sweep_neither_keeps_an_offer_from_a_taker_nor_shields_it_from_one() {
    for (side, tif) in SIDES.into_iter().flat_map(|side| [Ioc, Fok, Gtc].map(|tif| (side, tif))) {
        let mut s = script(4, 3);
        let [best, _] = [0, 1].map(|worse| s.rest(0, offer(side, 2, worse, 1)));
        let sweep = doomed(&mut s, want(side, 2, 0, 1));
        let taker = s.place(2, want(side, 2, 1, 1), tif);
        // These markets have no fence, so the cancel must reach the book after both.
        s.run_for(HOP_MS + 1);
        s.cancel(0, best);
        assert_eq!([sweep, taker].map(|id| s.outcome(id)), [Err(Reason::NotEnoughOffered), Ok(1)]);
        assert_eq!(makers_of(&s, taker), [best], "{side} {tif:?}");
        assert_eq!(claims_on(&s, best), [ClaimResult::Reserved(1); 2]);
        s.finish();
    }
}

#[test]
fn a_sweep_that_names_an_offer_which_a_take_has_picked_is_refused_without_queueing() {
    for side in SIDES {
        let mut s = script(4, 3);
        let prize = s.rest(0, offer(side, 2, 0, 1));
        s.rest(0, on(4, sell(100, 1)));
        let take = s.take(2, want(side, 2, 0, 1), prize);
        let sweep = s.sweep(1, &[(want(side, 2, 0, 1), &[prize]), (on(4, buy(100, 1)), &[])]);
        assert_eq!([take, sweep].map(|id| s.outcome(id)), [Ok(1), Err(Reason::OfferGone)]);
        s.finish();
    }
}

#[test]
fn a_sweep_of_both_sides_and_a_replacement_that_takes_do_not_hold_each_other_up() {
    for (side, after) in SIDES.into_iter().flat_map(|side| [0, 3, 8].map(|after| (side, after))) {
        let (mut s, other) = (script(2, 3), side.opposite());
        s.rest(0, offer(side, 0, 1, 10));
        s.rest(0, offer(other, 0, 1, 6));
        let old = s.rest(2, offer(other, 0, 5, 20));
        let began = s.now;
        let sweep = s.sweep(1, &[(want(side, 0, 1, 1), &[]), (want(other, 0, 1, 1), &[])]);
        s.run_for(after);
        let new = s.act(2, old.group, crate::endings::replacing(old, want(side, 0, 1, 20), Gtc));
        let lots = [sweep, new].map(|id| s.outcome(id).unwrap_or(0));
        assert!(
            [[2, 9], [0, 10]].contains(&lots) && s.now - began < 100,
            "{side} {after} {lots:?}"
        );
        s.finish();
    }
}

#[test]
fn a_sweep_must_cite_a_recent_commit_of_each_group_that_pays() {
    let mut s = script(3, 2);
    s.rest(0, sell(100, 1));
    s.rest(0, on(1, buy(100, 1)));
    let legs = [buy(100, 1), on(1, sell(100, 1))].map(|limit| SweepLeg { limit, offers: vec![] });
    let held = s.request(1, QUOTE, vec![Action::Sweep { legs: legs.into(), fee: None }]);
    s.session = Some(2);
    s.act(1, BASE, Action::CancelAll { market: None });
    // So that the leaps in time find no message unacknowledged (F6).
    s.run_for(500);
    crate::clocks::outlast_memory(&mut s, BASE);
    let sweep = s.submit(1, &Request { admit_by: s.now + 10_000, ..held });
    assert_eq!(s.outcome(sweep), Err(Reason::StaleCitation));
    s.finish();
}

#[test]
fn no_sweep_passes_an_order_that_its_payer_ran_before_it() {
    let mut s = script(4, 4);
    s.rest(0, on(2, sell(100, 1)));
    s.rest(0, on(4, sell(100, 1)));
    let first = s.place(2, on(2, buy(100, 1)), Ioc);
    let sweep = s.sweep(3, &[(on(2, buy(100, 1)), &[]), (on(4, buy(100, 1)), &[])]);
    assert_eq!([first, sweep].map(|id| s.outcome(id)), [Ok(1), Err(Reason::NotEnoughOffered)]);
    s.finish();
}

#[test]
fn legs_that_share_a_market_get_the_best_offers_after_a_wait_too() {
    for side in SIDES {
        let mut s = script(4, 3);
        let [best, next] =
            [(0, 5), (3, 8)].map(|(worse, lots)| s.rest(0, offer(side, 2, worse, lots)));
        doomed(&mut s, want(side, 2, 0, 5));
        let sweep = s.sweep(2, &[(want(side, 2, 4, 2), &[]), (want(side, 2, 0, 4), &[best])]);
        assert_eq!(s.outcome(sweep), Ok(6));
        s.finish();
        assert_eq!(
            claims_on(&s, best),
            [ClaimResult::Reserved(5); 2],
            "it waited, and did not die"
        );
        assert_eq!(claims_on(&s, next), [ClaimResult::Reserved(1)]);
    }
}

/// Group 2 picks a bid of group 3's for a sweep whose Open cannot reach that group.
fn picked_ahead_of_its_open(bid: Order) -> (Script, ActionId, ActionId) {
    let mut s = script(4, 3);
    s.rest(0, buy(100, 1));
    let bid = s.order(0, Order { expires_at: bid.expires_at.map(|after| s.now + after), ..bid });
    s.answer(bid);
    s.apart.insert((BASE, GroupId(3)));
    let sweep = s.sweep(1, &[(sell(100, 1), &[]), (on(5, sell(100, 1)), &[])]);
    s.run_for(50);
    assert_eq!(claims_on(&s, bid), [ClaimResult::Reserved(1)]);
    (s, bid, sweep)
}

#[test]
fn a_bid_that_was_picked_before_its_cancel_is_granted_though_the_open_comes_after() {
    let (mut s, bid, sweep) = picked_ahead_of_its_open(Order::new(on(5, buy(100, 3)), Gtc));
    s.cancel(0, bid);
    s.run_for(50);
    s.apart.clear();
    assert_eq!(s.outcome(sweep), Ok(2));
    s.finish();
    assert_eq!(s.closed(bid).map(|(_, filled, released)| (filled, released)), Some((1, 2)));
}

#[test]
fn one_that_has_expired_by_then_is_not() {
    let bid = Order { expires_at: Some(200), ..Order::new(on(5, buy(100, 1)), Gtc) };
    let (mut s, bid, sweep) = picked_ahead_of_its_open(bid);
    s.run_for(200);
    s.apart.clear();
    assert_eq!(s.outcome(sweep), Err(Reason::NotEnoughOffered));
    s.finish();
    assert_eq!(s.closed(bid), Some((CloseCause::Expired, 0, 1)));
}

#[test]
fn picks_whose_open_never_comes_are_freed_though_their_keeper_is_cut_off() {
    let (mut s, bid, _) = picked_ahead_of_its_open(Order::new(on(5, buy(100, 1)), Gtc));
    s.cut.insert(GroupId(2));
    s.cancel(0, bid);
    s.run_for(2_100);
    assert_eq!(s.holds(0, GroupId(3)), (0, 0));
    s.finish();
}

#[test]
fn picks_that_come_back_before_their_open_go_to_the_next_taker_with_no_short_fill() {
    let mut s = script(4, 3);
    let bid = s.rest(0, on(5, buy(100, 1)));
    s.apart.insert((BASE, GroupId(3)));
    let sweep = s.sweep(1, &[(sell(100, 1), &[]), (on(5, sell(100, 1)), &[])]);
    s.run_for(HOP_MS + 1);
    let taker = s.place(2, on(5, sell(100, 1)), Ioc);
    assert_eq!([sweep, taker].map(|id| s.outcome(id)), [Err(Reason::NotEnoughOffered), Ok(1)]);
    assert_eq!(claims_on(&s, bid), [ClaimResult::Reserved(1); 2]);
    s.finish();
}

#[test]
fn a_sweep_fills_though_a_group_that_pays_is_minutes_ahead_of_its_home() {
    for (ahead, outcome) in [(300_000, Ok(2)), (700_000, Err(Reason::TooLate))] {
        let mut s = script(3, 2);
        s.rest(0, sell(100, 1));
        s.rest(0, on(1, buy(100, 1)));
        // A message that its clock's jump finds unacknowledged would seem to be minutes old (F6).
        s.run_for(500);
        s.groups[BASE.index()].ahead = ahead;
        let sweep = s.sweep(1, &[(buy(100, 1), &[]), (on(1, sell(100, 1)), &[])]);
        s.finish();
        assert_eq!(s.outcome(sweep), outcome);
    }
}

/// What a sweep of a third home gets of an offer that is cancelled as it is sent. Its Open is the last input of
/// the keeper's commit that comes `late` ms after the one which lets the cancel take effect.
fn race_a_cancel(offer: Limit, late: Millis) -> Result<Lots, Reason> {
    let (mut s, home) =
        (Script::on(with_delay((3, 3), FENCED), crate::harness::Conditions::CALM, 1), GroupId(2));
    let market = s.genesis.find_market("A1/A2").unwrap().0;
    s.rest(2, Limit { market, ..sell(100, 1) });
    let id = s.rest(0, offer);
    s.run_for(100);
    s.apart.insert((BASE, home));
    let taker = Limit { side: offer.side.opposite(), ..offer };
    let sweep = s.sweep(1, &[(Limit { market, ..buy(100, 1) }, &[]), (taker, &[])]);
    s.cancel(0, id);
    s.run_for(if offer.side == Side::Buy { 5 } else { 10 } + late);
    let is_open = |record: &Record| {
        matches!(record, Record::Sent(it) if it.to == BASE)
            && matches!(record.step(), Some((_, Step::Open(_))))
    };
    let group = &s.groups[home.index()];
    let (at, _) = group.records.iter().find(|(_, record)| is_open(record)).unwrap();
    let commit = CertifiedCommit::from(group.history[at.height as usize - 1].clone());
    let open = commit.extract(&[at.index]);
    s.send(BASE, Input::Stream(open));
    s.apart.clear();
    let outcome = s.outcome(sweep);
    s.finish();
    outcome
}

#[test]
fn no_end_passes_a_third_homes_sweep_that_reaches_the_keeper_in_the_same_commit() {
    assert_eq!([buy(100, 1), sell(100, 1)].map(|offer| race_a_cancel(offer, 0)), [Ok(2); 2]);
}

#[test]
#[should_panic(expected = "the cancel has passed it")]
fn known_issue_with_no_delay_an_end_passes_a_third_homes_sweep_that_comes_a_commit_later() {
    let outcomes = [buy(100, 1), sell(100, 1)].map(|offer| race_a_cancel(offer, 1));
    assert!(outcomes.contains(&Ok(2)), "the cancel has passed it");
}
