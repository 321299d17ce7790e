//! F2, S5: a trade has one time, and a watermark says up to when all have settled.

use crate::harness::Conditions;
use crate::script::*;
use harbourline_types::*;
use std::collections::BTreeSet;

/// Each trade that `group` has settled, with the place and time of its commit.
fn settlements(s: &Script, group: GroupId) -> Vec<(Height, Millis, Trade)> {
    let group = &s.groups[group.index()];
    let time = |at: &RecordRef| group.history[at.height as usize - 1].header.header.time;
    let trades = |(at, record): &(RecordRef, Record)| match record {
        Record::Filled(it) if it.stage != FillStage::Certified => {
            Vec::from_iter(it.terms.trades.iter().map(|trade| (at.height, time(at), *trade)))
        }
        _ => Vec::new(),
    };
    group.records.iter().flat_map(trades).collect()
}

/// The times that `group` has told the public, in its prints and on its tape.
fn public_times(s: &Script, group: GroupId) -> Vec<Option<Millis>> {
    let times = |record: &Record| match record {
        Record::Depth(depth) => depth.trades.iter().map(|it| it.time).collect(),
        Record::Tape(tape) => {
            tape.iter().filter(|it| it.trade.is_some()).map(|it| it.time).collect()
        }
        _ => Vec::new(),
    };
    s.records(group).flat_map(times).collect()
}

#[test]
fn a_trade_has_one_time_in_both_groups_and_in_public() {
    let mut s = Script::new(2, 2);
    s.rest(0, sell(100, 1));
    let (sent, ioc) = (s.now, s.place(1, buy(100, 1), Ioc));
    assert_eq!(s.outcome(ioc), Ok(1));
    s.finish();
    let granted = Some(sent + 2 * s.conditions.delay_ms.0);
    for (group, public) in [(BASE, 2), (QUOTE, 1)] {
        assert_eq!(s.settled(group)[0].time, granted);
        assert_eq!(public_times(&s, group), vec![granted; public]);
    }
}

#[test]
fn a_sweeps_trades_keep_their_times_though_its_home_passes_them_on() {
    let mut s = Script::new(4, 2);
    let pays = |it: &Market| it.quote == GroupId(3) || it.base == GroupId(3);
    let markets = (0..).zip(&s.genesis.markets).filter(|(_, it)| pays(it));
    let side = |it: &Market| if it.quote == GroupId(3) { buy(9, 1) } else { sell(9, 1) };
    let legs: Vec<_> = markets.map(|(id, it)| (on(id, side(it)), &[][..])).collect();
    for (at, (limit, _)) in legs.iter().enumerate() {
        let maker = s.payer(&Limit { side: limit.side.opposite(), ..*limit });
        s.groups[maker.index()].ahead = 100 * at as u64;
        s.rest(0, Limit { side: limit.side.opposite(), ..*limit });
    }
    let sweep = s.sweep(1, &legs);
    assert_eq!(s.outcome(sweep), Ok(legs.len() as u64));
    s.finish();
    let times = |group| BTreeSet::from_iter(s.settled(GroupId(group)).iter().map(|it| it.time));
    assert!(legs.len() > 1 && times(3).len() == legs.len());
    assert_eq!(times(3), (0..3).flat_map(times).collect());
}

/// Both sides take over uneven links, with a cut, while both groups are asked for their watermarks.
fn trade_and_ask(seed: u64) {
    let conditions = Conditions { delay_ms: (2, 60), ..Conditions::CALM };
    let mut s = Script::with(5, 3, conditions, seed);
    s.groups[seed as usize % 2].ahead = [0, 7, 900][seed as usize % 3];
    s.rest(0, sell(101, 1_000));
    s.rest(0, buy(99, 1_000));
    for turn in 0..240 {
        s.place(1 + turn % 2, if turn % 2 == 0 { buy(101, 1) } else { sell(99, 1) }, Ioc);
        let market = (turn % 4 < 2).then_some(MarketId(0));
        [BASE, QUOTE].into_iter().for_each(|group| _ = s.ask(group, Query::Watermark(market)));
        s.apart = (100..200).contains(&turn).then_some((BASE, QUOTE)).into_iter().collect();
        s.run_for(30);
    }
    s.finish();
    let is_in_order = |group| settlements(&s, group).is_sorted_by_key(|it| it.2.time);
    assert!(!is_in_order(BASE) || !is_in_order(QUOTE), "they settle in the order of their times");
    for group in [BASE, QUOTE] {
        let trades = settlements(&s, group);
        for (at, record) in &s.groups[group.index()].records {
            let Some(Reading::Watermark(mark)) = record.reading().map(|it| it.reading) else {
                continue;
            };
            for (height, settled, trade) in &trades {
                let time = trade.time.unwrap();
                match *height <= at.height {
                    true => assert!(mark.settled_from(time) <= *settled && time <= mark.latest()),
                    false => assert!(time >= mark.before, "{time} settles after {mark:?}"),
                }
            }
        }
        let (last, now) = (s.read(group, Query::Watermark(None)), s.now);
        assert!(matches!(last, Reading::Watermark(mark) if mark.before >= now));
    }
}

#[test]
fn no_trade_settles_behind_a_watermark_whichever_clock_is_ahead() {
    for_each_seed("0..12", trade_and_ask);
}

#[test]
fn an_open_order_keeps_the_time_of_its_receipt_though_the_other_clock_is_ahead() {
    let mut s = Script::new(2, 2);
    s.groups[QUOTE.index()].ahead = 5_000;
    s.rest(1, buy(90, 1));
    let offer = s.rest(0, sell(100, 1));
    let query = Query::Orders { owner: account(0), which: Which::Id(offer) };
    for _ in 0..2 {
        let Reading::Orders(open) = s.read(BASE, query.clone()) else { panic!() };
        assert_eq!(open[0].placed_at, s.answers[&offer].0);
        s.run_for(6_000);
    }
    s.finish();
}

#[test]
fn a_group_whose_time_is_too_far_ahead_for_a_trades_date_takes_only_once_it_is_not() {
    for (ahead, is_datable) in [(590_000, true), (700_000, false)] {
        let mut s = Script::new(2, 2);
        s.rest(0, sell(100, 1));
        s.groups[QUOTE.index()].ahead = ahead;
        let Reading::Watermark(mark) = s.read(QUOTE, Query::Watermark(None)) else { panic!() };
        let take = |s: &mut Script| {
            let request = s.request(1, QUOTE, vec![Action::Place(Order::new(buy(100, 1), Ioc))]);
            let ioc = s.submit(1, &Request { admit_by: s.now + ahead + 5_000, ..request });
            s.outcome(ioc)
        };
        if !is_datable {
            assert_eq!(take(&mut s), Err(Reason::GroupUnreachable));
            s.groups[BASE.index()].ahead = ahead;
            // Its book is down until a question has been answered (D17).
            s.run_for(1_000);
        }
        assert_eq!(take(&mut s), Ok(1));
        assert!(s.settled(QUOTE)[0].time >= Some(mark.before), "it settles behind the watermark");
    }
}
