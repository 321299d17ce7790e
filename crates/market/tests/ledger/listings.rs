//! Opening, halting and delisting markets (L).

use crate::client_ids::{duplicate, named};
use crate::script::*;
use harbourline_types::MarketChange::{Delist, Halt, Open, Resume};
use harbourline_types::*;
use rand::{Rng, seq::IndexedRandom};

const FOUNDED: MarketId = MarketId(0);

/// A market of the first two assets. With `BASE` as its base, it has the founding market's name.
fn listed(base: GroupId, lot: Atoms, cancel_delay_ms: Millis) -> MarketId {
    let pair = Pair { base, quote: GroupId(1 - base.0), lot, tick: 1 };
    MarketTerms { pair, cancel_delay_ms, series: 0 }.id().unwrap()
}

pub fn within(market: MarketId, limit: Limit) -> Limit {
    Limit { market, ..limit }
}

impl Script {
    fn motion(&self, group: GroupId, seat: u8, measure: &Measure) -> Motion {
        let last =
            self.groups[group.index()].exchange.listings().motions().sequences[seat as usize];
        Motion {
            group,
            by: Seat(seat),
            sequence: last + 1,
            until: self.now + 5_000,
            measure: measure.clone(),
        }
    }

    fn put(&mut self, motion: Motion, signer: u8) {
        let key = fixture::peer_key(PeerId::new(motion.group, Seat(signer)));
        let (group, signed) = (motion.group, motion.sign(self.genesis.id(), &key));
        self.send(group, Input::Membership(Membership::Motion(signed.into())));
    }

    pub fn support(&mut self, group: GroupId, seats: &[u8], measure: &Measure) {
        seats.iter().for_each(|seat| self.put(self.motion(group, *seat, measure), *seat));
        self.run_for(6);
    }

    pub fn decide(&mut self, groups: &[GroupId], market: MarketId, change: MarketChange) {
        groups
            .iter()
            .for_each(|it| self.support(*it, &[0, 1, 2], &Measure::Market(market, change)));
        self.run_for(40);
    }

    /// Whether each side of `market` takes an order, which is then cancelled.
    fn admits(&mut self, market: MarketId) -> [Result<Lots, Reason>; 2] {
        [sell(1_000, 1), buy(1, 1)].map(|limit| {
            let order = self.rest(1, within(market, limit));
            self.cancel(1, order);
            self.run_for(40);
            self.outcome(order)
        })
    }
}

#[test]
fn a_market_opens_once_three_members_of_each_group_have_moved_it() {
    let (mut s, market) = (Script::new(2, 2), listed(QUOTE, 500, 20));
    s.decide(&[BASE], market, Open);
    s.support(QUOTE, &[1, 3], &Measure::Market(market, Open));
    s.support(QUOTE, &[0], &Measure::Market(listed(QUOTE, 50, 20), Open));
    assert_eq!(s.admits(market), [Err(Reason::UnknownMarket); 2]);
    s.support(QUOTE, &[2], &Measure::Market(market, Open));
    s.run_for(20);

    s.rest(0, within(market, sell(7, 3)));
    let taker = s.place(1, within(market, buy(7, 2)), Ioc);
    assert_eq!(s.outcome(taker), Ok(2));
    s.finish();
    assert_eq!([s.holds(1, QUOTE), s.holds(1, BASE)], [(1_000, 0), (-14, 0)]);
    assert_eq!(s.admits(FOUNDED), [Ok(0); 2]);
}

#[test]
fn one_member_cannot_make_up_three_motions() {
    let (mut s, halt) = (Script::new(2, 2), Measure::Market(FOUNDED, Halt));
    let old = [0, 1].map(|seat| s.motion(BASE, seat, &halt));
    s.decide(&[BASE], FOUNDED, Halt);
    s.decide(&[BASE], FOUNDED, Resume);
    old.into_iter().for_each(|motion| s.put(motion.clone(), motion.by.0));
    (0..3).for_each(|seat| s.put(s.motion(BASE, seat, &halt), 3));
    (0..3).for_each(|_| s.support(BASE, &[3], &halt));
    assert_eq!(s.admits(FOUNDED), [Ok(0); 2]);
}

#[test]
fn a_motion_that_has_lapsed_or_been_taken_back_does_not_count() {
    let (mut s, halt) = (Script::new(2, 2), Measure::Market(FOUNDED, Halt));
    s.support(BASE, &[0], &halt);
    s.run_for(5_000);
    s.support(BASE, &[1], &halt);
    s.support(BASE, &[1], &Measure::Market(FOUNDED, Resume));
    s.support(BASE, &[2, 3], &halt);
    assert_eq!(s.admits(FOUNDED), [Ok(0); 2]);
    s.support(BASE, &[0], &halt);
    assert_eq!(s.admits(FOUNDED), [Err(Reason::MarketHalted); 2]);
}

#[test]
fn a_halt_keeps_the_book_serves_cancels_and_ends_only_where_it_was_made() {
    let mut s = Script::new(2, 2);
    let [kept, cancelled] = [100, 101].map(|price| s.rest(0, sell(price, 1)));
    s.decide(&[QUOTE], FOUNDED, Halt);
    s.decide(&[BASE], FOUNDED, Resume);
    s.decide(&[QUOTE], FOUNDED, Open);
    assert_eq!(s.admits(FOUNDED), [Err(Reason::MarketHalted); 2]);
    let sweep = s.sweep(1, &[(buy(100, 1), &[kept])]);
    assert_eq!(s.outcome(sweep), Err(Reason::MarketHalted));
    let cancel = s.cancel(0, cancelled);
    assert!(matches!(s.answer(cancel), Record::Closed(_)));

    s.decide(&[QUOTE], FOUNDED, Resume);
    let taker = s.take(1, buy(100, 1), kept);
    assert_eq!(s.outcome(taker), Ok(1));
    s.finish();
}

#[test]
fn a_group_that_halts_refuses_the_claims_of_one_that_has_not_heard() {
    let mut s = Script::new(2, 2);
    s.rest(0, sell(100, 1));
    let taker = s.place(1, buy(100, 1), Ioc);
    s.decide(&[BASE], FOUNDED, Halt);
    assert_eq!((s.outcome(taker), s.claims), (Err(Reason::MarketHalted), 1));
    s.finish();
}

#[test]
fn offers_that_cross_during_a_halt_trade_when_it_ends() {
    for halting in [BASE, QUOTE] {
        let mut s = Script::new(2, 2);
        s.cut.insert(QUOTE);
        s.rest(0, sell(100, 1));
        s.rest(1, buy(100, 1));
        s.decide(&[halting], FOUNDED, Halt);
        s.finish();
        assert_eq!(s.trades, 0);
        s.decide(&[halting], FOUNDED, Resume);
        s.run_for(100);
        assert_eq!(s.trades, 1);
    }
}

#[test]
fn delisting_returns_all_escrow_in_both_groups_though_they_were_cut_apart() {
    let mut s = Script::new(2, 2);
    s.conditions.restores = 0.01;
    s.flood(0, Order::new(sell(100, 1), Gtc), 3_000);
    s.cut.insert(QUOTE);
    s.decide(&[BASE], FOUNDED, Delist);
    let bid = s.rest(1, buy(100, 1));
    assert_eq!([s.holds(0, BASE), s.holds(1, QUOTE)], [(0, 0), (-100, 100)]);
    s.finish();
    assert_eq!((s.closed(bid), s.holds(1, QUOTE)), (Some((CloseCause::Delisted, 0, 1)), (0, 0)));
    for change in [Open, Resume] {
        s.decide(&[BASE, QUOTE], FOUNDED, change);
    }
    assert_eq!(s.admits(FOUNDED), [Err(Reason::MarketDelisted); 2]);
}

#[test]
fn a_replacement_that_waits_is_not_placed_once_its_market_is_delisted() {
    let (mut s, market) = (Script::delaying((2, 2), 200), listed(QUOTE, 1, 0));
    s.decide(&[BASE, QUOTE], market, Open);
    let replaces = Some(s.rest(0, sell(100, 1)));
    s.order(0, Order { replaces, ..Order::new(within(market, buy(1, 1)), Gtc) });
    s.run_for(20);
    s.decide(&[BASE], market, Delist);
    s.finish();
    assert_eq!(s.holds(0, BASE), (0, 0));
}

#[test]
fn a_successor_takes_the_name_once_both_groups_have_opened_it() {
    let (mut s, next) = (Script::new(2, 2), listed(BASE, 1, 100));
    let old = s.rest(0, sell(100, 1));
    s.decide(&[BASE], next, Open);
    assert_eq!(s.admits(FOUNDED), [Ok(0); 2]);
    s.decide(&[QUOTE], next, Open);
    assert_eq!(s.closed(old), Some((CloseCause::Delisted, 0, 1)));
    for group in [BASE, QUOTE] {
        let (client, Reading::Listings(all)) =
            (s.genesis.as_founded(), s.read(group, Query::Listings))
        else {
            panic!()
        };
        all.into_iter().for_each(|listing| client.learn_listing(group, listing));
        assert_eq!(client.find_market("a0/a1").unwrap().0, next);
    }

    let offer = s.rest(0, within(next, sell(100, 1)));
    s.act(0, BASE, Action::CancelAll { market: None });
    s.run_for(50);
    let taker = s.take(1, within(next, buy(100, 1)), offer);
    assert_eq!(s.outcome(taker), Ok(1), "a cancel-all waits for the new market's delay");
    s.finish();
}

#[test]
fn a_successor_ends_no_halt_whenever_it_was_opened() {
    let next = listed(BASE, 1, 100);
    for steps in [[(next, Open), (FOUNDED, Halt)], [(FOUNDED, Halt), (next, Open)]] {
        let mut s = Script::new(2, 2);
        steps.into_iter().for_each(|(market, change)| s.decide(&[BASE], market, change));
        s.decide(&[QUOTE], next, Open);
        assert_eq!(s.admits(next), [Err(Reason::MarketHalted); 2]);
        s.decide(&[BASE], next, Resume);
        assert_eq!(s.admits(next), [Ok(0); 2]);
    }
}

#[test]
fn a_successor_that_waits_is_resumed_and_delisted_with_its_name() {
    let next = listed(BASE, 1, 100);
    for (last, outcome) in [(Resume, Ok(0)), (Delist, Err(Reason::MarketDelisted))] {
        let mut s = Script::new(2, 2);
        s.decide(&[BASE], next, Open);
        [Halt, last].into_iter().for_each(|change| s.decide(&[BASE], FOUNDED, change));
        s.decide(&[QUOTE], next, Open);
        assert_eq!(s.admits(next), [outcome; 2]);
    }
}

#[test]
fn the_same_order_in_another_market_of_its_name_is_a_retry() {
    let mut s = Script::new(2, 2);
    let next = listed(BASE, 10 * s.genesis.pair(FOUNDED).lot, 0);
    let place = |market, limit| Action::Place(Order::new(within(market, limit), Gtc));
    let price = 70 * s.genesis.pair(FOUNDED).tick;
    let (old, new) = (place(FOUNDED, sell(7, 20)), place(next, sell(price, 2)));
    named(&mut s, 0, "old", &old);
    s.decide(&[BASE, QUOTE], next, Open);
    named(&mut s, 0, "new", &new);
    for (name, action, first) in [
        ("old", &new, Some(&old)),
        ("new", &old, Some(&new)),
        ("old", &place(next, sell(7, 20)), None),
        ("new", &place(FOUNDED, sell(7, 21)), None),
    ] {
        let again = named(&mut s, 0, name, action);
        let Duplicate { same, first_action, .. } = duplicate(&mut s, again).unwrap();
        assert_eq!((same, first_action.as_ref()), (first.is_some(), first));
    }
}

#[test]
fn a_reduction_that_is_repeated_in_a_successor_is_a_retry() {
    let mut s = Script::new(2, 2);
    let (order, next) = (s.rest(0, sell(7, 50)), listed(BASE, 10 * s.genesis.pair(FOUNDED).lot, 0));
    let reduce = |market, lots| Action::Reduce { order, market, lots };
    let first = named(&mut s, 0, "less", &reduce(FOUNDED, 20));
    s.answer(first);
    s.decide(&[BASE, QUOTE], next, Open);
    for (lots, is_same) in [(2, true), (20, false)] {
        let again = named(&mut s, 0, "less", &reduce(next, lots));
        assert_eq!(duplicate(&mut s, again).unwrap().same, is_same);
    }
}

/// The `series`th successor of a founding market, with its steps.
fn relisted(s: &Script, founded: MarketId, series: u8) -> MarketId {
    MarketTerms { pair: s.genesis.pair(founded), cancel_delay_ms: 0, series }.id().unwrap()
}

/// Sweeps two founding markets, and asks after each relisting of both whether a repeat is a retry.
fn repeat_a_sweep_in_successors(mut s: Script, founded: [MarketId; 2]) {
    let limit = |market, side| Limit { market, side, price: 7, lots: 1 };
    let sweep = |markets: [MarketId; 2]| Action::Sweep {
        legs: markets
            .map(|it| SweepLeg { limit: limit(it, Side::Sell), offers: Vec::new() })
            .into(),
        fee: None,
    };
    let mut markets = founded;
    for series in 0..8 {
        markets.iter().for_each(|it| _ = s.rest(1, limit(*it, Side::Buy)));
        let first = named(&mut s, 0, &format!("sweep-{series}"), &sweep(markets));
        assert!(s.outcome(first).is_ok());
        markets = founded.map(|it| relisted(&s, it, series));
        for market in markets {
            let Pair { base, quote, .. } = s.genesis.pair(market);
            s.decide(&[base, quote], market, Open);
        }
        for earlier in 0..=series {
            let again = named(&mut s, 0, &format!("sweep-{earlier}"), &sweep(markets));
            assert!(duplicate(&mut s, again).unwrap().same, "a repeat is called another action");
        }
    }
}

/// Two founding markets of four assets, of which the second `is_wanted` beside the first.
fn two_markets(is_wanted: fn(Pair, Pair) -> bool) -> (Script, [MarketId; 2]) {
    let s = Script::new(4, 2);
    let fits = |it: &MarketId| is_wanted(s.genesis.pair(FOUNDED), s.genesis.pair(*it));
    let second = s.genesis.founding_markets().skip(1).find(fits).unwrap();
    (s, [FOUNDED, second])
}

#[test]
fn a_sweep_is_a_retry_however_often_its_markets_have_been_listed_anew() {
    let (s, markets) = two_markets(|first, second| first.base == second.base);
    repeat_a_sweep_in_successors(s, markets);
}

#[test]
fn a_sweep_is_a_retry_though_a_market_between_two_other_groups_was_listed_anew() {
    let (s, markets) = two_markets(|first, second| second.partner_of(first.base).is_none());
    repeat_a_sweep_in_successors(s, markets);
}

#[test]
fn markets_of_one_name_share_no_number_of_a_delta() {
    let mut s = Script::new(2, 2);
    for span in [1, 2] {
        let market = listed(BASE, span, 0);
        s.decide(&[BASE, QUOTE], market, Open);
        s.rest(0, within(market, sell(100, 1)));
        let read = s.read(BASE, Query::Book { market, after: None, levels: 1 });
        let first = span * limits::DELTAS_OF_A_MARKET + 1;
        assert!(matches!(read, Reading::Book { sequence, .. } if sequence == first), "{read:?}");
    }
}

#[test]
fn listings_and_motions_outlast_an_upgrade() {
    let (mut s, market) = (Script::new(2, 2), listed(QUOTE, 1, 0));
    s.decide(&[BASE, QUOTE], market, Open);
    let offer = s.rest(0, within(market, sell(5, 1)));
    s.decide(&[BASE], FOUNDED, Halt);
    s.support(BASE, &[0, 1], &Measure::Market(market, Halt));
    for group in [BASE, QUOTE] {
        let now = s.now;
        s.stage(group, &[0, 1, 2], Some(now));
    }
    s.run_for(20_000);
    assert!(s.groups.iter().all(|group| group.upgraded_at.is_some()));
    assert_eq!(s.groups[0].exchange.listings().motions().standing.len(), 2);
    assert_eq!(s.admits(FOUNDED), [Err(Reason::MarketHalted); 2]);
    let taker = s.take(1, within(market, buy(5, 1)), offer);
    assert_eq!(s.outcome(taker), Ok(1));
}

fn act_at_random(s: &mut Script, markets: &[MarketId], orders: &mut Vec<(u64, ActionId)>) {
    let limit = |s: &mut Script| {
        let (side, market) =
            ([buy, sell][s.rng.random_range(0..2)], *markets.choose(&mut s.rng).unwrap());
        within(market, side(s.rng.random_range(98..103), s.rng.random_range(1..9)))
    };
    let (one, other, trader) = (limit(s), limit(s), s.rng.random_range(0..4));
    let (tif, earlier) = (
        *[Gtc, Gtc, Ioc, Fok, PostOnly].choose(&mut s.rng).unwrap(),
        orders.choose(&mut s.rng).copied(),
    );
    let id = match (s.rng.random_range(0..10), earlier) {
        (0, Some((owner, order))) => s.cancel(owner, order),
        (1, Some((owner, old))) => {
            s.order(owner, Order { replaces: Some(old), ..Order::new(one, Gtc) })
        }
        (2, Some((_, offer))) => s.take(trader, one, offer),
        (3, _) => s.sweep(trader, &[(one, &[]), (other, &[])]),
        _ => s.place(trader, one, tif),
    };
    orders.push((trader, id));
}

#[test]
fn groups_agree_and_all_escrow_comes_back_whatever_is_decided_amid_trades_and_cuts() {
    for_each_seed("0..12", |seed| {
        let conditions = crate::harness::Conditions {
            delay_ms: (1, 30),
            losses: 0.02,
            restores: 0.02,
            ..crate::harness::Conditions::CALM
        };
        let (mut s, mut orders) = (Script::with(3, 4, conditions, seed), Vec::new());
        let markets =
            [FOUNDED, MarketId(1), listed(BASE, 10, 50), listed(BASE, 20, 0), listed(QUOTE, 1, 20)];
        for _ in 0..600 {
            let (market, group) =
                (*markets.choose(&mut s.rng).unwrap(), GroupId(s.rng.random_range(0..3)));
            let change = *[Open, Open, Open, Open, Halt, Halt, Resume, Resume, Resume, Delist]
                .choose(&mut s.rng)
                .unwrap();
            match s.rng.random_range(0..100) {
                0 => s.cut = [group].into(),
                1..6 => s.cut.clear(),
                6..22 => s.support(group, &[0, 1, 2], &Measure::Market(market, change)),
                _ => act_at_random(&mut s, &markets, &mut orders),
            }
            s.run_for(4);
        }
        s.finish();
        let states = |group: usize| {
            let all = s.groups[group].exchange.listings().changed();
            let live =
                all.filter(|it| it.market != MarketId(1) && it.state() <= MarketState::Halted);
            Vec::from_iter(live.map(|it| (it.market, it.base, it.quote)))
        };
        assert_eq!(states(0), states(1));
        assert!(states(0).iter().filter(|it| s.genesis.pair(it.0).base == BASE).count() <= 1);
        markets.into_iter().for_each(|market| s.decide(&[BASE], market, Delist));
        s.finish();
        assert!((0..4).all(|trader| s.genesis.groups().all(|group| s.holds(trader, group).1 == 0)));
    });
}

#[test]
fn the_last_fill_of_a_market_does_not_put_its_successor_down() {
    let (mut s, next) = (Script::new(2, 2), listed(BASE, 500, 0));
    s.rest(0, buy(100, 1));
    s.run_for(40);
    s.decide(&[QUOTE], next, Open);
    for seat in 0..3 {
        s.put(s.motion(BASE, seat, &Measure::Market(next, Open)), seat);
    }
    let last = s.place(1, sell(100, 1), Ioc);
    let sales = [(); 9].map(|()| {
        s.run_for(3);
        s.place(1, within(next, sell(100, 1)), Ioc)
    });
    assert_eq!(s.outcome(last), Err(Reason::MarketDelisted));
    let outcomes = sales.map(|sale| s.outcome(sale));
    let is_true = |it: &Result<_, _>| matches!(it, Ok(0) | Err(Reason::UnknownMarket));
    assert!(outcomes.iter().all(is_true) && outcomes[8] == Ok(0), "{outcomes:?}");
    s.finish();
}
