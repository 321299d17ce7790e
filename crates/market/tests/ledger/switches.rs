//! O8: a switch holds however many others fire, and whatever their owners do.

use crate::script::*;
use harbourline_types::*;

fn switch(after_ms: Millis) -> Action {
    Action::CancelAllAfter { after_ms: Some(after_ms) }
}

/// More accounts than one commit has room to fire for.
const MANY: u64 = 2_300;
const LAST: u64 = MANY - 1;
const BUYER: u64 = MANY;

/// Each of `MANY` accounts has an offer at 9, and a switch that is due a second later.
fn armed() -> Script {
    let mut s = Script::new(2, MANY as u32 + 1);
    (s.conditions.repeats, s.conditions.restores, s.conditions.seats) = (0.0, 0.05, 4);
    for trader in 0..MANY {
        let request = s.request(
            trader,
            BASE,
            vec![Action::Place(Order::new(sell(9, 1), Gtc)), switch(1_000)],
        );
        s.submit(trader, &request);
    }
    s.run_for(100);
    s
}

/// Runs until the inputs that were sent for the millisecond in which the switches are due.
fn until_due(s: &mut Script, less: Millis) {
    s.run_until(crate::harness::START + 1_005 - less);
}

#[test]
fn no_offer_trades_or_is_listed_one_exchange_after_its_switch_is_due() {
    let mut s = armed();
    until_due(&mut s, 0);
    s.run_for(1);
    let ioc = s.place(BUYER, buy(9, 100), Ioc);
    s.run_for(5);
    let book = s.read(BASE, Query::Book { market: MarketId(0), after: None, levels: 1 });
    let Reading::Book { levels, .. } = book else { panic!() };
    let filled = s.outcome(ioc);
    s.finish();
    let outcome = (filled, levels.len());
    assert_eq!(outcome, (Ok(0), 0));
}

#[test]
fn a_switch_that_is_due_fires_before_its_accounts_next_request() {
    let mut s = armed();
    until_due(&mut s, 5);
    s.act(LAST, BASE, switch(60_000));
    let order = s.place(LAST - 1, sell(20, 1), Gtc);
    s.finish();
    let outcome = (s.holds(LAST, BASE).1, s.outcome(order));
    assert_eq!(outcome, (0, Err(Reason::Stopped)));
}

/// The fills that the last stop in `group` has listed, and the lots that its end says they traded.
fn listed_and_traded(s: &Script, group: GroupId, trader: u64) -> (usize, Lots) {
    let mut own = s.records(group).filter(|it| it.concerns(&account(trader)));
    let listed = own.find_map(|record| match record {
        Record::Stopped { under_way, .. } => Some(under_way),
        _ => None,
    });
    let listed = listed.expect("the owner's history has the firing");
    let (mut traded, mut told) = (0, None);
    for record in own {
        match record {
            Record::Filled(it) => {
                assert!(told.is_none() && listed.contains(&it.terms.fill), "a fill is not listed");
                traded += it.terms.trades.iter().map(|trade| trade.lots).sum::<Lots>();
            }
            Record::SwitchDone { finished, .. } => {
                told = Some(finished.iter().map(|it| it.lots).sum())
            }
            _ => {}
        }
    }
    assert_eq!(told, Some(traded), "the switch's end does not say what traded");
    (listed.len(), traded)
}

#[test]
fn a_switch_that_is_overdue_lists_its_accounts_claim_before_the_grant_is_heard() {
    let mut s = armed();
    s.rest(BUYER, buy(5, 1));
    until_due(&mut s, 15);
    let ioc = s.place(LAST, sell(5, 1), Ioc);
    s.finish();
    assert_eq!((s.outcome(ioc), listed_and_traded(&s, BASE, LAST)), (Ok(1), (1, 1)));
}

#[test]
fn a_switch_cannot_back_out_of_a_claim_and_holds_up_nobody() {
    let mut s = Script::new(2, 40);
    s.rest(0, sell(100, 100));
    s.conditions.delay_ms = (50, 50);
    for trader in 1..40 {
        let (sent, fok) = (s.now, s.place(trader, buy(100, 1), Fok));
        let setting = s.act(trader, QUOTE, switch(0));
        assert_eq!([setting, fok].map(|id| s.outcome(id)), [Ok(0), Ok(1)]);
        assert!(s.answers[&setting].0 < sent + 55);
    }
    s.finish();
    (1..40).for_each(|trader| assert_eq!(listed_and_traded(&s, QUOTE, trader), (1, 1)));
}

#[test]
fn a_switch_lists_the_fills_that_hold_its_offers_however_many_it_has() {
    for offers in [1, 9] {
        let mut s = Script::new(2, 4);
        s.flood(0, Order::new(sell(100, 9 / offers as u64), Gtc), offers);
        s.rest(3, sell(101, 1));
        s.act(0, BASE, switch(12));
        [1, 1, 2].into_iter().for_each(|trader| _ = s.place(trader, buy(100, 1), Ioc));
        s.finish();
        assert_eq!(listed_and_traded(&s, BASE, 0), (3, 3));
    }
}

#[test]
fn a_switch_that_finds_no_fill_adds_only_its_arming_to_its_owners_history() {
    let mut s = Script::new(2, 1);
    s.rest(0, sell(100, 1));
    s.act(0, BASE, switch(0));
    s.finish();
    let own = s.records(BASE).filter(|it| it.concerns(&account(0)));
    let own = Vec::from_iter(own.filter(|it| !matches!(it, Record::Account(_))));
    assert!(matches!(own[..], [Record::Escrowed(_), Record::Noted { .. }, Record::Closed(_)]));
}

/// Drops what history need not keep, and counts the records of `owner`'s switch that are left.
fn thin(s: &mut Script, owner: Account) -> usize {
    let mut kept = 0;
    for commit in &mut s.groups[0].history {
        let thinned = Thinned::new(codec::encode(commit).into(), Millis::MAX);
        *commit = codec::decode(&thinned.commit).unwrap();
        let is_its = |(_, record): &(_, Record)| matches!(record, Record::Acknowledged { owner: it, .. } | Record::Stopped { owner: it, .. } if *it == owner);
        kept += commit.clone().into_whole().decoded().filter(is_its).count();
    }
    kept
}

#[test]
fn history_keeps_only_the_first_setting_of_a_switch_that_guards_no_funds() {
    let mut s = Script::new(2, 2);
    for after_ms in [60_000, 0, 1, 60_000, 1] {
        s.act(9, BASE, switch(after_ms));
        s.run_for(20);
    }
    let kept = thin(&mut s, account(9));
    s.finish();

    assert_eq!(kept, 1);
}

#[test]
fn a_switch_that_was_last_set_with_no_funds_holds_and_audits_once_there_are_some() {
    for (lasting, passing, fills) in [(60_000, 300, 0), (300, 60_000, 1)] {
        let mut s = Script::new(2, 2);
        let pay = |s: &mut Script, from, to| {
            s.act(from, BASE, Action::Transfer { to: account(to), amount: 10 });
            s.run_for(20);
        };
        pay(&mut s, 0, 9);
        s.act(9, BASE, switch(lasting));
        s.run_for(20);
        pay(&mut s, 9, 0);
        s.act(9, BASE, switch(passing));
        s.run_for(20);
        pay(&mut s, 0, 9);
        s.rest(9, sell(9, 1));
        s.run_for(500);
        let ioc = s.place(1, buy(9, 1), Ioc);
        assert_eq!(s.outcome(ioc), Ok(fills));
        assert_eq!(thin(&mut s, account(9)), 2 - fills as usize);
        s.finish();
    }
}

/// An ioc's grant is lost in a cut, and its owner's switch fires `after_ms` later. Gives what it trades.
fn cut_off_after_the_grant(after_ms: Millis, cut: fn(&mut Script)) -> Option<Lots> {
    let mut s = Script::new(5, 2);
    s.rest(0, sell(100, 1));
    s.act(1, QUOTE, switch(after_ms));
    let ioc = s.place(1, buy(100, 1), Ioc);
    s.run_for(6);
    cut(&mut s);
    s.run_for(6_000);
    s.finish();
    let outcome = s.outcome(ioc);
    let mut later = s.records(QUOTE).skip_while(|it| !matches!(it, Record::Stopped { .. }));
    later.find(|it| it.is_answer() && it.subject() == Some(ioc))?;
    let (listed, traded) = listed_and_traded(&s, QUOTE, 1);
    assert_eq!((listed, traded), (1, outcome.unwrap_or(0)), "{after_ms} ms");
    Some(traded)
}

#[test]
fn a_fill_that_is_made_after_the_switch_of_a_group_that_is_cut_off_is_listed() {
    assert_eq!(cut_off_after_the_grant(800, |s| _ = s.cut.insert(QUOTE)), Some(1));
}

#[test]
fn so_is_one_that_the_panel_decides_whenever_the_switch_fires() {
    let part = |s: &mut Script| {
        s.apart.insert((BASE, QUOTE));
        s.conditions.delay_ms = (100, 100);
    };
    let times = (800..2_500).step_by(150).chain((2_500..3_200).step_by(50));
    assert!(
        times.filter_map(|after_ms| cut_off_after_the_grant(after_ms, part)).sum::<Lots>() > 20
    );
}

#[test]
fn a_switch_tells_when_the_fill_that_it_listed_has_been_aborted() {
    let mut s = Script::new(5, 2);
    s.rest(0, sell(100, 1));
    s.cut.insert(BASE);
    s.act(1, QUOTE, switch(800));
    let ioc = s.place(1, buy(100, 1), Ioc);
    assert_eq!(s.outcome(ioc), Err(Reason::Stopped));
    s.finish();
    assert_eq!(listed_and_traded(&s, QUOTE, 1), (1, 0));
}

fn dated_switch(s: &mut Script, after_ms: Millis) -> Request {
    let mut request = s.request(0, BASE, vec![switch(after_ms)]);
    request.extras = vec![(0, Extra::FirstTried(s.now))];
    request
}

fn fires_at(s: &mut Script, offer: ActionId) -> Millis {
    while !s.records(BASE).any(|record| matches!(record, Record::Stopped { .. })) {
        s.run_for(1);
    }
    let fired = s.now;
    s.finish();
    assert!(s.closed(offer).is_some());
    fired
}

#[test]
fn a_dated_renewal_that_is_held_back_puts_off_no_switch() {
    for held in [0, 8_000] {
        let mut s = Script::new(2, 1);
        let offer = s.rest(0, sell(9, 1));
        s.act(0, BASE, switch(10_000));
        s.run_for(1_000);
        let (due, renewal) = (s.now + 10_000, dated_switch(&mut s, 10_000));
        s.run_for(held);
        s.submit(0, &renewal);
        assert_eq!(fires_at(&mut s, offer), due);
    }
}

#[test]
fn nor_does_one_with_a_client_id_and_one_with_no_date_is_refused() {
    for is_dated in [true, false] {
        let mut s = Script::new(2, 1);
        let (offer, armed) = (s.rest(0, sell(9, 1)), s.act(0, BASE, switch(10_000)));
        assert_eq!(s.outcome(armed), Ok(0));
        let (due, mut renewal) = (s.now + 10_000, dated_switch(&mut s, 10_000));
        renewal.extras.insert(0, (0, Extra::ClientId(7.into())));
        renewal.extras.truncate(if is_dated { 2 } else { 0 });
        s.run_for(8_000);
        let id = s.submit(0, &renewal);
        assert_eq!(s.outcome(id), if is_dated { Ok(0) } else { Err(Reason::Unstamped) });
        assert!(fires_at(&mut s, offer) <= due);
    }
}

#[test]
fn nor_does_it_undo_another_programs_later_renewal() {
    let mut s = Script::new(2, 1);
    let offer = s.rest(0, sell(9, 1));
    let held = dated_switch(&mut s, 5_000);
    s.run_for(3_000);
    s.session = Some(2);
    s.act(0, BASE, switch(5_000));
    s.run_for(3_000);
    let (due, timely) = (s.now + 5_000, dated_switch(&mut s, 5_000));
    for renewal in [timely, held] {
        let id = s.submit(0, &renewal);
        assert_eq!(s.outcome(id), Ok(0));
    }
    assert_eq!(fires_at(&mut s, offer), due);
}

#[test]
fn a_dated_arming_that_finds_no_switch_armed_has_its_whole_span() {
    let mut s = Script::new(2, 1);
    let held = dated_switch(&mut s, 5_000);
    s.run_for(6_000);
    let id = s.submit(0, &held);
    assert_eq!(s.outcome(id), Ok(0));
    let offer = s.rest(0, sell(9, 1));
    s.run_for(4_900);
    assert_eq!(s.closed(offer), None);
    s.finish();
    assert!(s.closed(offer).is_some(), "the quote has no switch");
}

/// A switch of 10 ms guards offers in two markets, and its group then stalls for 8 s.
fn short_switch_in_a_stall() -> Script {
    let mut s = Script::delaying((3, 1), 1_000);
    let offers = [0, 1].map(|market| s.rest(0, on(market, sell(100, 1))));
    s.act(0, BASE, Action::CancelAllAfter { after_ms: Some(10) });
    s.run_for(100);
    s.now += 8_000;
    s.run_for(100);
    assert!(offers.iter().all(|offer| s.closed(*offer).is_some()));
    s
}

#[test]
fn a_switch_that_fires_after_a_stall_stops_no_market_again() {
    let mut s = short_switch_in_a_stall();
    s.finish();
    let is_stop = |(_, record): &&(_, Record)| matches!(record, Record::Stopped { .. });
    assert_eq!(s.groups[BASE.index()].records.iter().filter(is_stop).count(), 1);
}
