//! O11 and M2: however many offers one trader ends, the others read and trade in time.

use crate::script::*;
use harbourline_types::*;

const MANY: usize = 150_000;

/// Trader 0 has `count` asks at 9 in market 0, and trader 1 one at 10 there and one in market 1.
fn crowded(expires_at: impl Fn(Millis) -> Option<Millis>, count: usize) -> Script {
    let mut s = Script::new(3, 3);
    (s.conditions.repeats, s.conditions.restores, s.conditions.history) = (0.0, 0.0, false);
    let order = Order { expires_at: expires_at(s.now), ..Order::new(sell(9, 1), Gtc) };
    (0..count / 50_000).for_each(|_| s.flood(0, order.clone(), 50_000));
    [0, 1].into_iter().for_each(|market| _ = s.rest(1, on(market, sell(10, 1))));
    s
}

/// How many commits a read of a book takes, which must then list only trader 1's ask.
fn commits_to_read(s: &mut Script, market: u16) -> Millis {
    let (began, market) = (s.now, MarketId(market.into()));
    let book = s.read(BASE, Query::Book { market, after: None, levels: 9 });
    assert!(
        matches!(book, Reading::Book { levels, .. } if levels == [Level { price: 10, lots: 1 }])
    );
    s.now - began - 4
}

fn stop(s: &mut Script, markets: &[Option<u16>]) {
    let stops = markets
        .iter()
        .map(|market| Action::CancelAll { market: market.map(|it| MarketId(it.into())) });
    let request = s.request(0, BASE, stops.collect());
    s.submit(0, &request);
    // The read that follows comes just as the books have had their fences.
    s.run_for(11);
}

#[test]
fn stops_in_one_market_do_not_visit_the_offers_of_another() {
    let mut s = crowded(|_| None, MANY);
    stop(&mut s, &[Some(1); 8]);
    let now = commits_to_read(&mut s, 1);
    assert_eq!(now, 1);
}

#[test]
fn a_read_waits_only_for_dead_offers_in_its_own_book() {
    for market in [None, Some(0)] {
        let mut s = crowded(|_| None, MANY);
        stop(&mut s, &[market]);
        assert_eq!(commits_to_read(&mut s, 1), 1);
        s.groups[0].renew_twin();
        assert_eq!(commits_to_read(&mut s, 0), 1);
    }
}

#[test]
fn many_stops_withdraw_the_same_offers_once() {
    let mut s = crowded(|_| None, MANY);
    stop(&mut s, &[None, Some(0)].repeat(10));
    let first = commits_to_read(&mut s, 0);
    s.groups[0].renew_twin();
    stop(&mut s, &[None]);
    let commits = [first, commits_to_read(&mut s, 0)];
    s.groups[0].renew_twin();
    let now = commits;
    assert_eq!(now, [2, 1]);
}

#[test]
fn a_claim_behind_a_mass_of_expired_offers_is_served_in_time_though_commits_are_slow() {
    let mut s = crowded(|now| Some(now + 2_000), 400_000);
    s.run_until(crate::harness::START + 1_900);
    s.conditions.commit_ms = 600;
    let ioc = s.place(2, buy(10, 1), Ioc);
    let outcome = s.outcome(ioc);
    assert_eq!(outcome, Ok(1));
}

#[test]
#[ignore = "takes most of a minute, and gigabytes"]
fn so_is_one_behind_a_full_group_of_them() {
    let mut s = crowded(|now| Some(now + 60_000), 11_900_000);
    s.run_until(crate::harness::START + 59_900);
    s.conditions.commit_ms = 600;
    let ioc = s.place(2, buy(10, 1), Ioc);
    assert_eq!(s.outcome(ioc), Ok(1));
}

/// C10. A commit has room for three of the foks, so the ioc stands in line for 2.2 s.
#[test]
fn a_wait_for_room_in_slow_commits_does_not_use_up_a_fills_time() {
    const FOKS: u64 = 33;
    let mut s = Script::new(2, FOKS as u32 + 2);
    s.flood(0, Order::new(sell(1, 1), Gtc), 900 * FOKS as usize + 1);
    s.run_for(1_000);
    (s.conditions.commit_ms, s.conditions.restores) = (200, 0.2);
    (1..=FOKS).for_each(|trader| _ = s.place(trader, buy(1, 900), Fok));
    let ioc = s.place(FOKS + 1, buy(1, 1), Ioc);
    let outcome = s.outcome(ioc);
    assert_eq!(outcome, Ok(1));
}

#[test]
fn a_cross_behind_many_offers_that_give_way_is_matched_at_once() {
    let mut s = Script::new(2, 3);
    s.conditions.restores = 0.02;
    s.cut.insert(QUOTE);
    s.rest(2, buy(101, 1));
    s.flood(0, Order::new(sell(99, 1), PostOnly), 1_024);
    s.rest(1, sell(100, 1));
    s.cut.clear();
    let healed = s.now;
    while s.trades == 0 {
        s.run_for(10);
    }
    let took = s.now - healed;
    s.finish();
    let now = took;
    assert!(now < 1_500, "{now}");
}

#[test]
#[should_panic(expected = "past a commit's budget")]
fn known_issue_one_commit_applies_all_the_messages_that_it_is_given() {
    let mut s = Script::new(2, 3);
    (s.conditions.repeats, s.conditions.restores) = (0.0, 0.0);
    // The maker group is given in one commit what its partner has sent in twenty.
    let mut late = Vec::new();
    s.apart.insert((BASE, QUOTE));
    for _ in 0..20 {
        s.flood(1, Order::new(buy(100, 1), Ioc), 512);
    }
    for commit in &s.groups[QUOTE.index()].history {
        late.push(Input::Stream(commit.clone().into_whole()));
    }
    s.order_block(BASE, Seat(0), late);
    s.run_for(1);
    let is_refusal = |it: &&Record| {
        matches!(it, Record::Sent(Envelope { message: Message::Fill(_, Step::Refused(_)), .. }))
    };
    let answered = s.records(BASE).filter(is_refusal).count();
    let budget = harbourline_market::bounds::REQUEST_WORK_PER_COMMIT;
    assert!(answered <= budget, "{answered} claims are past a commit's budget");
}

#[test]
fn expiry_keeps_up_with_large_commits() {
    let mut s = crowded(|_| None, 0);
    for _ in 0..20 {
        let quote = Order { expires_at: Some(s.now + 9), ..Order::new(sell(9, 1), Gtc) };
        for _ in 0..10 {
            let request = s.request(0, BASE, vec![Action::Place(quote.clone()); 250]);
            s.submit(0, &request);
        }
        s.run_for(1);
    }
    let open = s.groups[BASE.index()].exchange.counts().open_orders;
    assert!((2_500..=5 * 2_500).contains(&open), "{open}");
}
