//! A ledger ends at the time that three members stage, and the next goes on from its rows (V).

use crate::script::*;
use harbourline_market::{Exchange, UpgradePhase, rows::Row};
use harbourline_types::*;

const THREE: &[u8] = &[0, 1, 2];

pub fn upgrade_all(s: &mut Script) {
    for group in s.genesis.groups() {
        s.stage(group, THREE, Some(AT_ONCE));
    }
    await_upgrades(s);
}

fn await_upgrades(s: &mut Script) {
    let deadline = s.now + 10_000;
    while s.groups.iter().any(|group| group.upgraded_at.is_none()) {
        assert!(s.now < deadline, "a group has not upgraded");
        s.run_for(1);
    }
    // A hail and a notice travel each way.
    s.run_for(20);
}

fn is_trading(s: &Script, group: GroupId) -> bool {
    let group = &s.groups[group.index()];
    group.exchange.upgrade().phase == UpgradePhase::Trading && group.upgraded_at.is_none()
}

#[test]
fn it_takes_three_members_and_one_time_and_any_may_withdraw_before() {
    let mut s = Script::new(2, 2);
    let time = s.now + 500;
    // A liar says it again and again, and names other times.
    s.stage(BASE, &[3, 3, 3], Some(AT_ONCE));
    s.stage(BASE, &[0], Some(time));
    s.stage(BASE, &[1], Some(time + 1));
    s.stage(QUOTE, THREE, Some(time));
    s.run_for(100);
    s.stage(QUOTE, &[2], None);
    s.run_for(1_000);
    assert!(is_trading(&s, BASE) && is_trading(&s, QUOTE));

    let time = s.now + 500;
    s.stage(QUOTE, THREE, Some(time));
    s.run_for(499);
    assert!(is_trading(&s, QUOTE));
    s.run_for(2);
    assert!(!is_trading(&s, QUOTE));
    s.stage(QUOTE, THREE, None);
    s.run_for(1_100);
    assert!(s.groups[QUOTE.index()].upgraded_at.is_some(), "no group holds up another");
}

#[test]
fn a_drain_refuses_fills_and_serves_cancels() {
    let mut s = Script::new(2, 2);
    let [_, cancelled] = [100, 101].map(|price| s.rest(0, sell(price, 1)));
    s.stage(BASE, THREE, Some(AT_ONCE));
    s.run_for(5);
    let ioc = s.place(1, buy(100, 1), Ioc);
    assert_eq!(s.outcome(ioc), Err(Reason::GroupUnreachable));
    let cancel = s.cancel(0, cancelled);
    assert!(matches!(s.answer(cancel), Record::Closed(_)));
    s.stage(QUOTE, THREE, Some(AT_ONCE));
    await_upgrades(&mut s);
    let ioc = s.place(1, buy(101, 2), Ioc);
    assert_eq!(s.outcome(ioc), Ok(1));
    s.finish();
}

#[test]
fn offers_keep_their_places_and_a_cross_from_the_drain_trades_after_it() {
    let mut s = Script::new(2, 4);
    // The first to rest has the highest place in the table, which is not its place in the book.
    let gone = s.rest(3, sell(100, 1));
    let first = s.rest(0, sell(100, 1));
    s.cancel(3, gone);
    s.run_for(40);
    s.rest(1, sell(100, 1));
    [BASE, QUOTE].into_iter().for_each(|group| s.stage(group, THREE, Some(AT_ONCE)));
    s.rest(2, buy(100, 1));
    assert_eq!(s.trades, 0);
    await_upgrades(&mut s);
    s.finish();
    assert!(matches!(s.settled(BASE)[..], [only] if only.maker().order == first));
}

/// The home is cut off after its claim has left, so only the maker's group hears of the fill.
fn cut_off_with_a_claim_out(groups: u16) -> (Script, ActionId) {
    let mut s = Script::new(groups, 2);
    s.conditions.repeats = 0.0;
    s.rest(0, sell(100, 2));
    let ioc = s.place(1, buy(100, 1), Ioc);
    s.run_for(7);
    s.cut.insert(QUOTE);
    s.run_for(10);
    (s, ioc)
}

#[test]
fn the_panel_stays_for_a_fill_whose_home_is_cut_off_and_the_home_settles_it_later() {
    let (mut s, ioc) = cut_off_with_a_claim_out(5);
    upgrade_all(&mut s);
    assert_eq!([BASE, QUOTE].map(|it| s.groups[it.index()].carried), [0, 1]);
    assert_eq!(s.settled(BASE).len(), 1);
    s.run_for(3_000);
    assert!(matches!(
        s.groups[QUOTE.index()].exchange.fate(&ioc),
        Fate::Pending { in_doubt: true }
    ));
    s.finish();
    assert_eq!((s.outcome(ioc), s.settled(QUOTE)), (Ok(1), s.settled(BASE)));
}

#[test]
fn a_fill_that_no_panel_could_end_is_aborted_after_the_upgrade_and_a_stop_waits_for_it() {
    [false, true].into_iter().for_each(abort_after_the_upgrade);
}

fn abort_after_the_upgrade(is_from_format_5: bool) {
    let (mut s, ioc) = cut_off_with_a_claim_out(2);
    is_from_format_5.then(|| s.export_as_format_5());
    s.run_for(100);
    let stop = s.act(0, BASE, Action::CancelAll { market: None });
    upgrade_all(&mut s);
    assert_eq!([BASE, QUOTE].map(|it| s.groups[it.index()].carried), [1, 1]);
    assert!(!s.answers.contains_key(&stop));
    s.finish();
    assert_eq!((s.outcome(ioc), s.outcome(stop)), (Err(Reason::FillAborted), Ok(0)));
    assert_eq!([s.holds(0, BASE), s.holds(1, QUOTE)], [(0, 0); 2]);
}

#[test]
fn an_order_that_was_signed_before_a_stop_does_not_run_after_the_upgrade() {
    let mut s = Script::new(2, 2);
    s.rest(0, sell(100, 1));
    let early = s.request(0, BASE, vec![Action::Place(Order::new(sell(101, 1), Gtc))]);
    let stop = s.act(0, BASE, Action::CancelAll { market: None });
    s.answer(stop);
    upgrade_all(&mut s);
    let early = s.submit(0, &early);
    assert!(s.outcome(early).is_err());
    s.finish();
    assert_eq!(s.holds(0, BASE), (0, 0));
}

#[test]
fn rows_may_be_far_larger_than_any_message() {
    let s = Script::new(2, 2);
    let group = &s.groups[BASE.index()];
    let mut bytes = Vec::from_iter(group.exchange.export()).concat();
    let accounts = limits::MAX_FRAME_FIELDS as u64 / 4;
    for number in 0..accounts {
        let account = PublicKey(Digest::of(&number.to_be_bytes()).0);
        let row = Row::Account { account, balance: Balance::default(), open_orders: 0, tally: 0 };
        bytes = codec::encode_onto(&row, bytes);
    }
    let imported = Exchange::restore(&group.origin, &[bytes.into()]).unwrap();
    assert!(imported.rows_to_export().count() as u64 > accounts);
}

fn upgrade_only(s: &mut Script, groups: &[GroupId]) {
    groups.iter().for_each(|group| s.stage(*group, THREE, Some(AT_ONCE)));
    s.run_for(9_000);
    assert!(groups.iter().all(|group| s.groups[group.index()].upgraded_at.is_some()));
}

#[test]
fn a_halt_that_is_on_its_way_at_the_upgrade_still_arrives() {
    let mut s = Script::new(2, 2);
    s.cut.insert(QUOTE);
    s.decide(&[BASE], MarketId(0), MarketChange::Halt);
    upgrade_all(&mut s);
    s.finish();
    let bid = s.place(1, buy(100, 1), Gtc);
    assert_eq!(s.outcome(bid), Err(Reason::MarketHalted));
}

#[test]
fn a_fill_ends_though_only_one_of_its_two_groups_has_upgraded() {
    for (early, is_from_format_5) in [(BASE, false), (QUOTE, false), (BASE, true), (QUOTE, true)] {
        let (mut s, ioc) = cut_off_with_a_claim_out(2);
        is_from_format_5.then(|| s.export_as_format_5());
        upgrade_only(&mut s, &[early]);
        assert_eq!(s.groups[early.index()].carried, 1);
        s.finish();
        assert_eq!(s.outcome(ioc), Err(Reason::FillAborted));
        assert_eq!(s.holds(1, QUOTE), (0, 0));
    }
}

#[test]
fn a_home_that_has_upgraded_settles_what_the_panel_of_the_old_format_committed() {
    let (mut s, ioc) = cut_off_with_a_claim_out(5);
    upgrade_only(&mut s, &[QUOTE]);
    s.finish();
    assert_eq!((s.outcome(ioc), s.settled(QUOTE)), (Ok(1), s.settled(BASE)));
}

#[test]
fn groups_of_different_formats_refuse_each_others_fills_and_lock_nothing() {
    let mut s = Script::new(2, 2);
    [sell(100, 1), buy(90, 1)].into_iter().for_each(|limit| _ = s.rest(0, limit));
    s.stage(BASE, THREE, Some(AT_ONCE));
    s.run_for(1_100);
    for limit in [sell(90, 1), buy(100, 1)] {
        let (ioc, asked) = (s.place(1, limit, Ioc), s.now);
        assert_eq!(s.outcome(ioc), Err(Reason::GroupUnreachable));
        assert!(s.now < asked + 100);
    }
    s.finish();
}

/// One group is cut off at each moment of the order's life, and stays so until all have upgraded.
#[test]
fn no_order_ends_an_own_offer_wherever_an_upgrade_parts_its_groups() {
    let sides =
        [(sell(99, 1), sell(100, 1), buy(100, 1)), (buy(101, 1), buy(100, 1), sell(100, 1))];
    let ways = [BASE, QUOTE].map(|cut| [(cut, false), (cut, true)]).concat();
    for ((own, other, taker), (cut, is_sweep)) in
        sides.iter().flat_map(|side| ways.iter().map(move |way| (*side, *way)))
    {
        for after in (2..30).step_by(5) {
            let mut s = Script::new(5, 2);
            s.conditions.repeats = 0.0;
            let own = s.rest(1, own);
            s.rest(0, other);
            if is_sweep {
                s.sweep(1, &[(taker, &[])])
            } else {
                s.place(1, taker, Gtc)
            };
            s.run_for(after);
            s.cut.insert(cut);
            upgrade_all(&mut s);
            s.cut.clear();
            s.finish();
            assert_eq!(
                (s.trades, s.closed(own)),
                (0, None),
                "{taker:?}, {cut} cut after {after} ms"
            );
        }
    }
}

#[test]
fn the_panel_ends_a_fill_that_crosses_an_upgrade() {
    let (mut s, _) = cut_off_with_a_claim_out(5);
    upgrade_all(&mut s);
    s.cut = [BASE].into();
    s.run_for(10_000);
    assert_eq!(s.holds(1, QUOTE).1, 0, "it still holds the taker's funds");
    assert_eq!(s.settled(QUOTE), s.settled(BASE), "the panel must remember what it accepted");
    assert_eq!(s.settled(QUOTE).len(), 1);
    s.finish();
    for group in &s.groups {
        let kept = group.exchange.rows_to_export().filter(|row| matches!(row, Row::Protocol(_)));
        assert_eq!(kept.count(), 4, "all but a row for each other judge must be forgotten");
    }
}

#[test]
#[should_panic(expected = "it still holds the taker's funds")]
fn known_issue_the_panel_cannot_end_a_fill_from_format_5() {
    let (mut s, _) = cut_off_with_a_claim_out(5);
    s.export_as_format_5();
    upgrade_all(&mut s);
    s.cut = [BASE].into();
    s.run_for(10_000);
    assert_eq!(s.holds(1, QUOTE).1, 0, "it still holds the taker's funds");
}

#[test]
fn two_upgraded_groups_trade_at_once_and_the_others_are_their_panel() {
    let mut s = Script::new(5, 2);
    s.rest(0, sell(100, 3));
    upgrade_only(&mut s, &[BASE, QUOTE]);
    let first = s.place(1, buy(100, 1), Ioc);
    assert_eq!(s.outcome(first), Ok(1));
    s.cut = [BASE].into();
    let second = s.place(1, buy(100, 1), Ioc);
    s.run_for(10_000);
    assert_eq!((s.outcome(second), s.holds(1, QUOTE).1), (Err(Reason::FillAborted), 0));
    s.finish();
}

#[test]
fn groups_that_come_from_format_5_trade_only_once_they_have_a_panel() {
    let mut s = Script::new(5, 3);
    s.export_as_format_5();
    s.rest(0, sell(100, 3));
    upgrade_only(&mut s, &[BASE, QUOTE, GroupId(2)]);
    s.run_for(3_000);
    s.cut = [BASE].into();
    let early = s.place(1, buy(100, 1), Ioc);
    s.run_for(10_000);
    assert_eq!(s.holds(1, QUOTE).1, 0, "it still holds the taker's funds");
    assert_eq!(s.outcome(early), Err(Reason::GroupUnreachable));
    s.cut.clear();
    s.rest(2, buy(100, 1));
    upgrade_only(&mut s, &[GroupId(3)]);
    assert_eq!(s.trades, 1, "what has crossed meanwhile is matched");
    upgrade_only(&mut s, &[GroupId(4)]);
    let first = s.place(1, buy(100, 1), Ioc);
    assert_eq!(s.outcome(first), Ok(1));
    s.cut = [BASE].into();
    s.place(1, buy(100, 1), Ioc);
    s.run_for(10_000);
    assert_eq!(s.holds(1, QUOTE).1, 0, "it still holds the taker's funds");
}

#[test]
fn the_last_groups_of_the_old_format_keep_their_panel() {
    let mut s = Script::new(4, 2);
    s.rest(0, sell(100, 2));
    upgrade_only(&mut s, &[GroupId(2), GroupId(3)]);
    s.cut = [BASE].into();
    s.place(1, buy(100, 1), Ioc);
    s.run_for(10_000);
    assert_eq!(s.holds(1, QUOTE).1, 0, "it still holds the taker's funds");
}

/// A sweep of three groups that are cut apart so many milliseconds into it, until the `early` have upgraded.
/// Gives whether the fill has ended once they reach each other.
fn sweep_ends_before_all_upgrade(
    (groups, is_from_format_5): (u16, bool),
    early: &[GroupId],
    cut_after: Millis,
) -> bool {
    let mut s = Script::new(groups, 2);
    is_from_format_5.then(|| s.export_as_format_5());
    s.conditions.repeats = 0.0;
    [sell(100, 1), on(1, sell(100, 1))].into_iter().for_each(|limit| _ = s.rest(0, limit));
    s.sweep(1, &[(buy(100, 1), &[]), (on(1, buy(100, 1)), &[])]);
    s.run_for(cut_after);
    s.cut = s.genesis.groups().collect();
    upgrade_only(&mut s, early);
    s.cut.clear();
    s.run_for(10_000);
    let has_ended = s.groups.iter().all(|it| it.exchange.counts().open_fills == 0);
    let late = Vec::from_iter(s.genesis.groups().filter(|it| !early.contains(it)));
    upgrade_only(&mut s, &late);
    s.finish();
    assert!([0, 2].contains(&s.trades));
    has_ended
}

#[test]
fn a_sweep_that_crosses_an_upgrade_ends_while_the_old_format_has_a_quorum() {
    for (early, cut_after) in (0..3).flat_map(|it| (7..40).step_by(5).map(move |ms| (it, ms))) {
        for network in [(3, false), (3, true)] {
            let has_ended = sweep_ends_before_all_upgrade(network, &[GroupId(early)], cut_after);
            assert!(has_ended, "{network:?} {early} {cut_after}");
        }
    }
}

#[test]
fn a_sweep_that_crosses_an_upgrade_ends_without_waiting_for_its_last_group() {
    for (late, cut_after) in (0..3).flat_map(|it| (7..40).step_by(5).map(move |ms| (it, ms))) {
        let early = Vec::from_iter((0..3).filter(|it| *it != late).map(GroupId));
        for network in [(3, false), (3, true)] {
            let has_ended = sweep_ends_before_all_upgrade(network, &early, cut_after);
            assert!(has_ended, "{network:?} {late} {cut_after}");
        }
    }
}

#[test]
fn a_sweep_that_crosses_an_upgrade_ends_while_half_of_the_groups_have_upgraded() {
    let early = [QUOTE, GroupId(3)];
    let ends = (7..40).step_by(5).map(|ms| sweep_ends_before_all_upgrade((4, false), &early, ms));
    assert!(!Vec::from_iter(ends).contains(&false), "it waits for a second group");
}

/// The file has each kind of such row, as format 6 encodes it. It must never be made again.
#[test]
fn open_fills_and_cases_keep_the_encoding_of_format_6() {
    let stored = include_bytes!("format-6-fills.rows");
    let rows: Vec<Row> = codec::decode(stored).unwrap();
    assert!(rows.iter().all(|row| matches!(row, Row::Protocol(_))));
    assert!(codec::encode(&rows) == stored);
}
