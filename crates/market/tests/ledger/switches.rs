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
fn no_offer_trades_or_is_listed_once_its_switch_is_due() {
    let mut s = armed();
    until_due(&mut s, 10);
    let ioc = s.place(BUYER, buy(9, 100), Ioc);
    until_due(&mut s, 5);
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

#[test]
fn a_switch_that_is_due_ends_its_accounts_claim_before_the_grant_is_heard() {
    let mut s = armed();
    s.rest(BUYER, buy(5, 1));
    until_due(&mut s, 15);
    let ioc = s.place(LAST, sell(5, 1), Ioc);
    s.finish();
    let outcome = s.outcome(ioc);
    assert_eq!(outcome, Err(Reason::Stopped));
}

/// Each of `strangers` in turn aims a switch at a fill of its own. Then trader 1's switch fires 100 ms
/// into a fill. Gives the refusals, whether a grant could still make that fill 10 ms later, and what
/// became of its order.
fn after_hasty(strangers: [u64; 36]) -> (usize, bool, Result<Lots, Reason>) {
    let mut s = Script::new(2, 40);
    s.rest(0, sell(100, 100));
    s.cut.insert(BASE);
    let mut settings = Vec::new();
    for stranger in strangers {
        s.place(stranger, buy(100, 1), Fok);
        settings.push(s.act(stranger, QUOTE, switch(0)));
        s.run_for(7);
    }
    settings.push(s.act(1, QUOTE, switch(100)));
    s.run_for(7);
    let late = s.place(1, buy(100, 1), Fok);
    s.run_for(110);
    let fill = FillId { home: QUOTE, sequence: 37 };
    let is_open = s.groups[1].exchange.engine().undecided_since(fill).is_some();
    s.finish();
    let refusals = settings.into_iter().filter(|id| s.outcome(*id).is_err()).count();
    (refusals, is_open, s.outcome(late))
}

#[test]
fn a_strangers_switches_get_no_switch_refused_and_make_no_taker_outlive_its_own() {
    assert_eq!(after_hasty([2; 36]), (0, false, Err(Reason::Stopped)));
}

#[test]
fn no_fill_outlives_its_switch_once_many_accounts_have_spent_the_ration() {
    let strangers = std::array::from_fn(|n| 2 + n as u64);
    assert_eq!(after_hasty(strangers), (0, false, Err(Reason::Overloaded)));
}

/// Accounts 2 to 32 each end a fill with a switch. A maker's group is then 50 ms away.
fn spent() -> Script {
    let mut s = Script::new(2, 40);
    s.rest(0, sell(100, 100));
    for stranger in 2..33 {
        s.place(stranger, buy(100, 1), Fok);
        s.act(stranger, QUOTE, switch(0));
        s.run_for(7);
    }
    s.conditions.delay_ms = (50, 50);
    s
}

#[test]
fn past_the_ration_a_short_switch_waits_for_its_owners_last_claim_and_for_no_later_one() {
    let mut s = spent();
    let (sent, first) = (s.now, s.place(1, buy(100, 1), Ioc));
    let setting = s.act(1, QUOTE, switch(0));
    let mut later = Vec::new();
    for tif in [Ioc, Fok, Gtc] {
        s.run_for(60);
        later.push(s.place(1, buy(100, 1), tif));
    }
    assert_eq!([first, setting].map(|id| s.outcome(id)), [Ok(1), Ok(0)]);
    assert_eq!(s.answers[&setting].0, sent + 50 + 250);
    assert!(later.into_iter().all(|id| s.outcome(id) == Err(Reason::Overloaded)));
    s.finish();
}

#[test]
fn past_the_ration_nothing_else_is_held_up() {
    let mut s = spent();
    let sent = s.now;
    let short = s.act(1, QUOTE, switch(100));
    s.run_for(2);
    let quote = s.place(1, buy(50, 1), Gtc);
    let taker = s.place(35, buy(100, 1), Ioc);
    let long = s.act(35, QUOTE, switch(250));
    s.finish();
    assert_eq!([short, quote, long, taker].map(|id| s.outcome(id)), [Ok(0), Ok(0), Ok(0), Ok(1)]);
    assert!([short, quote, long].iter().all(|id| s.answers[id].0 < sent + 55));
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

/// An ioc's grant is lost in a cut, and its owner's switch fires `after_ms` later. Gives its outcome.
fn cut_off_after_the_grant(after_ms: Millis, cut: fn(&mut Script)) -> Result<Lots, Reason> {
    let mut s = Script::new(5, 2);
    s.rest(0, sell(100, 1));
    s.act(1, QUOTE, switch(after_ms));
    let ioc = s.place(1, buy(100, 1), Ioc);
    s.run_for(6);
    cut(&mut s);
    s.run_for(6_000);
    s.finish();
    s.outcome(ioc)
}

#[test]
fn a_group_whose_switch_has_fired_is_the_first_to_ask_the_panel() {
    for after_ms in (800..2_500).step_by(150) {
        let outcome = cut_off_after_the_grant(after_ms, |s| _ = s.apart.insert((BASE, QUOTE)));
        assert_eq!(outcome, Err(Reason::Stopped), "{after_ms} ms");
    }
}

#[test]
#[should_panic(expected = "traded after its switch had fired")]
fn known_issue_a_fill_is_made_after_the_switch_of_a_group_that_is_cut_off() {
    let outcome = cut_off_after_the_grant(800, |s| _ = s.cut.insert(QUOTE));
    assert_ne!(outcome, Ok(1), "the ioc traded after its switch had fired");
}

#[test]
#[should_panic(expected = "traded after its switch had fired")]
fn known_issue_a_fill_is_made_after_a_switch_if_the_other_group_has_already_asked_the_panel() {
    // The groups are apart, and both reach the panel.
    for after_ms in (2_500..3_200).step_by(50) {
        let mut s = Script::new(5, 2);
        s.rest(0, sell(100, 1));
        s.act(1, QUOTE, switch(after_ms));
        s.place(1, buy(100, 1), Ioc);
        s.run_for(6);
        s.apart.insert((BASE, QUOTE));
        s.conditions.delay_ms = (100, 100);
        s.run_for(6_000);
        s.finish();
        let mut later = s.records(QUOTE).skip_while(|it| !matches!(it, Record::Stopped { .. }));
        let has_traded = later.any(|it| matches!(it, Record::Filled(_)));
        assert!(!has_traded, "the ioc traded after its switch had fired, at {after_ms} ms");
    }
}
