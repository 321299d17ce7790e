//! B4 and B5: a pile costs only its owner, and keeps out nothing that takes an order back.

use super::kinds::{BYSTANDER, COMMIT_MS, Kind::*, PILER, Piles};
use crate::script::*;
use harbourline_market::bounds::{MAX_OWN_WAITING_ACTIONS, MAX_WAITING_ACTIONS, STOPS};
use harbourline_types::*;

fn overloaded(s: &Script) -> usize {
    let is_it = |it: &&Record| matches!(it, Record::Refused { reason: Reason::Overloaded, .. });
    s.records(BASE).filter(is_it).count()
}

#[test]
fn a_requote_finds_room_to_wait_however_many_accounts_fill_it() {
    for (accounts, each) in [(1, MAX_WAITING_ACTIONS), (64, MAX_WAITING_ACTIONS / 64)] {
        let mut s = Script::delaying((2, accounts + 2), 500);
        (s.conditions.repeats, s.conditions.restores) = (0.0, 0.02);
        let all = Order::new(sell(100, FUNDS / 10), Gtc);
        let order = s.rest(0, all.limit);
        let funds =
            Vec::from_iter((2..u64::from(accounts) + 2).map(|it| (it, s.rest(it, all.limit))));
        // These wait for the funds that a cancel frees.
        let unfunded = vec![Action::Place(Order::new(sell(50, 1), PostOnly)); each];
        for (trader, offer) in funds {
            s.cancel(trader, offer);
            for batch in unfunded.chunks(limits::MAX_ACTIONS) {
                let request = s.request(trader, BASE, batch.to_vec());
                s.submit(trader, &request);
            }
        }
        s.run_for(20);
        let own = each.min(MAX_OWN_WAITING_ACTIONS);
        let refused = overloaded(&s);
        let requote = s.request(0, BASE, vec![Action::Cancel { order }, Action::Place(all)]);
        s.submit(0, &requote);
        assert_eq!(s.outcome(requote.id_at(1)), Ok(0), "{accounts} accounts");
        let gave_way = if accounts == 1 { 0 } else { limits::MAX_ACTIONS };
        assert_eq!((refused, overloaded(&s) - refused), (each - own, gave_way));
        s.finish();
    }
}

#[test]
fn a_cancel_all_runs_behind_a_pile_of_them_for_another_market() {
    let mut piles = Piles::new(&[Cancels], 1_024, 0);
    piles.pile(OtherCancelAlls);
    let stop = piles.order(PILER, BASE, vec![Action::CancelAll { market: None }])[0];
    assert!(matches!(piles.s.answer(stop), Record::Acknowledged { closed: 1, .. }));
    piles.s.finish();
}

#[test]
fn stops_that_wait_for_room_list_all_their_fills_and_hold_up_no_other_owner() {
    const FILLS: usize = 1_024;
    let mut piles = Piles::new(&[Iocs], FILLS, 0);
    piles.s.conditions.restores = 1.0;
    piles.pile(Iocs);
    let stops = piles.order(PILER, BASE, vec![Action::CancelAll { market: None }; 100]);
    let other = piles.order(BYSTANDER, BASE, vec![Action::CancelAll { market: None }])[0];
    let s = &mut piles.s;
    s.run_for(COMMIT_MS);
    assert!(s.answers.contains_key(&other));
    for stop in &stops {
        assert_eq!(s.answer(*stop).finished().len(), FILLS);
    }
    assert!(s.answers[&stops[0]].0 < s.answers[&stops[99]].0, "one commit has all the answers");
    s.finish();
}

#[test]
fn a_switch_that_keeps_firing_amid_a_stuck_fill_is_no_longer_armed() {
    let mut s = Script::new(2, 2);
    (s.conditions.repeats, s.conditions.restores) = (0.0, 0.02);
    s.rest(1, buy(50, 1));
    s.cut.insert(QUOTE);
    s.place(0, sell(50, 1), Ioc);
    for _ in 0..STOPS.own + 10 {
        s.act(0, BASE, Action::CancelAllAfter { after_ms: Some(1) });
        s.run_for(2);
    }
    let stop = s.act(0, BASE, Action::CancelAll { market: None });
    s.run_for(20);
    s.finish();
    assert_eq!((overloaded(&s), s.outcome(stop)), (10, Ok(0)));
}

#[test]
fn the_stops_of_thousands_of_accounts_take_turns() {
    const ACCOUNTS: u64 = 10_000;
    let mut s = Script::new(2, ACCOUNTS as u32);
    (s.conditions.repeats, s.conditions.restores, s.conditions.seats) = (0.0, 0.05, 4);
    let quotes = vec![Action::Place(Order::new(sell(9, 1), PostOnly)); 16];
    for actions in [quotes, vec![Action::CancelAll { market: None }]] {
        for trader in 0..ACCOUNTS {
            let request = s.request(trader, BASE, actions.clone());
            s.submit(trader, &request);
            // The quotes must not fill their book's queue (D24).
            s.run_for(u64::from(actions.len() > 1 && trader % 500 == 0));
        }
        s.run_for(30);
    }
    s.run_for(200);
    let closes = s.groups[0].records.iter().filter(|it| matches!(it.1, Record::Closed(_)));
    let heights: Vec<_> = closes.map(|(at, _)| at.height).collect();
    let later = heights.chunk_by(PartialEq::eq).skip(1).map(<[_]>::len).max();
    assert!(heights.len() == 16 * ACCOUNTS as usize && later < Some(20_000), "{later:?}");
}
