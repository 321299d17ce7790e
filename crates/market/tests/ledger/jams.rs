//! A market between sites keeps serving its takers, and serves them again soon after an overload (D12, D16).

use crate::harness::{Conditions, Player};
use crate::script::*;
use harbourline_trace::generate::Generator;
use harbourline_types::*;
use rand::{Rng, SeedableRng};
use std::ops::Range;

/// Plays a load in a fenced market, whose links take 900 ms in the `slow` seconds, and one of whose groups
/// is `deaf` for some ms. Gives how many takers were sent from the second `from`, other than replacements, and how many of those the market failed.
fn unserved(
    load: &str,
    (link_ms, replaces_every): (Millis, u64),
    (slow, deaf): (Range<u64>, Range<Millis>),
    from: u64,
) -> (usize, usize) {
    let mut generator = Generator::new(&load.parse().unwrap()).unwrap();
    let mut setup = generator.setup().clone();
    setup.markets.iter_mut().for_each(|it| it.cancel_delay_ms = Some(FENCED));
    let conditions = Conditions { commit_ms: 40, seats: 4, history: false, ..Conditions::CALM };
    let (mut player, mut takers) = (Player::new(&setup, conditions, 1), Vec::new());
    player.replaces_every = replaces_every;
    for line in &mut generator {
        let second = line.at_us / 1_000_000;
        let least = if slow.contains(&second) { 900 } else { link_ms };
        player.net.deaf =
            deaf.contains(&(line.at_us / 1_000)).then_some(BASE).into_iter().collect();
        player.net.conditions.delay_ms = (least, least + 40);
        let counts = second >= from && line.tag.as_ref().is_some_and(|it| it.starts_with("taker"));
        takers.extend(player.play(&line).filter(|id| counts && !player.replacements.contains(id)));
    }
    player.net.run_for(10_000);
    let has_failed = |id: &&ActionId| {
        use Reason::{Contended, FillAborted, GroupUnreachable, Overloaded};
        player.net.answers.get(*id).is_none_or(|(_, it)| {
            matches!(
                it,
                Record::Refused {
                    reason: Contended | FillAborted | GroupUnreachable | Overloaded,
                    ..
                }
            )
        })
    };
    (takers.len(), takers.iter().filter(has_failed).count())
}

fn assert_recovers_from_a_surge(link_ms: Millis) {
    let load = "edits=0,assets=2,traders=20000,rate=6000,fills=2400,seconds=28,resting=10000,surge,window-at=3,window=6";
    let (sent, failed) = unserved(load, (link_ms, 0), (5..11, 0..0), 21);
    assert!(sent > 10_000);
    assert!(failed == 0, "{failed} of {sent} takers failed");
}

#[test]
fn takers_are_served_again_within_ten_seconds_of_a_surge() {
    assert_recovers_from_a_surge(230);
}

#[test]
fn so_they_are_on_slower_links() {
    assert_recovers_from_a_surge(350);
}

#[test]
fn and_on_the_slowest() {
    assert_recovers_from_a_surge(550);
}

#[test]
fn replacements_that_cross_have_no_other_takers_refused() {
    let (sent, failed) = unserved(
        "edits=0,assets=2,traders=20000,rate=8000,seconds=10,resting=10000",
        (100, 1),
        (0..0, 0..0),
        0,
    );
    assert!(sent > 5_000 && failed == 0, "{failed} of {sent} takers failed");
}

/// Replaces an offer with an ioc that finds nothing.
fn replace_by_ioc(s: &mut Script, trader: u64, old: ActionId) -> ActionId {
    let limit = if old.group == BASE { sell(500, 1) } else { buy(2, 1) };
    s.act(trader, old.group, crate::endings::replacing(old, limit, Ioc))
}

#[test]
fn a_long_delay_alone_has_no_replacement_refused() {
    let mut s = Script::delaying((2, 2), 900);
    let old = [0, 1].map(|trader| s.rest(trader, sell(500, 1)));
    replace_by_ioc(&mut s, 0, old[0]);
    s.run_for(600);
    let second = replace_by_ioc(&mut s, 1, old[1]);
    assert_eq!(s.outcome(second), Ok(0));
}

/// Whether another's edit is refused while so many `keys` keep replacing offers on both sides with iocs, which
/// find nothing unless they `cross`.
fn is_refused_beside(keys: u64, cross: bool) -> bool {
    let mut s = Script::on(with_delay((2, 8), FENCED), Conditions::CALM, 1);
    let limits = [sell(500, 1), buy(2, 1)];
    let iocs = if cross { [sell(2, 1), buy(500, 1)] } else { limits };
    let own = Vec::from_iter((0..200).map(|n| (n % keys, limits.map(|it| s.rest(n % keys, it)))));
    let others = Vec::from_iter((0..10).map(|_| s.rest(6, sell(500, 1))));
    [sell(400, 500), buy(3, 500)].into_iter().for_each(|it| _ = s.rest(7, it));
    s.conditions.delay_ms = (100, 140);
    let mut edits = Vec::new();
    for (second, other) in own.chunks(20).zip(others) {
        for (key, olds) in second {
            for (old, ioc) in olds.iter().zip(iocs) {
                s.act(*key, old.group, crate::endings::replacing(*old, ioc, Ioc));
            }
            s.run_for(50);
        }
        if edits.last().is_none_or(|last| s.answers.contains_key(last)) {
            edits.push(replace_by_ioc(&mut s, 6, other));
        }
    }
    assert!(edits.len() >= if cross { 4 } else { 10 });
    edits.into_iter().any(|id| s.outcome(id) == Err(Reason::Contended))
}

#[test]
fn one_keys_replacements_have_no_others_refused() {
    assert!(!is_refused_beside(1, false) && !is_refused_beside(1, true));
}

#[test]
fn nor_have_those_of_several_keys_that_trade() {
    assert!(!is_refused_beside(6, false));
    assert!(!is_refused_beside(6, true), "another's edit is refused");
}

/// How long a partition's cross of so many asks and bids takes to clear, on round trips of 400 ms.
fn time_to_clear(asks: &[(Limit, usize)], bids: usize) -> Millis {
    let mut s = Script::on(with_delay((2, 2), FENCED), Conditions::CALM, 1);
    s.cut.insert(BASE);
    [sell(500, 1), buy(1, 1)].into_iter().for_each(|it| _ = s.rest(0, it));
    s.run_for(3_000);
    asks.iter().for_each(|(ask, count)| s.flood(0, Order::new(*ask, Gtc), *count));
    s.flood(1, Order::new(buy(100, 1), Gtc), bids);
    (s.conditions.delay_ms, s.cut) = ((200, 200), [].into());
    let began = s.now;
    while s.trades < bids as u64 && s.now < began + 30_000 {
        s.run_for(100);
    }
    let took = s.now - began;
    s.finish();
    let Reading::OpenOrders(left) =
        s.read(BASE, Query::OpenOrders { owner: account(0), after: None, limit: 1_000 })
    else {
        unreachable!()
    };
    assert!(
        left.iter().all(|it| it.limit.price >= asks[asks.len() - 1].0.price),
        "a better ask was passed"
    );
    took
}

#[test]
fn a_cross_of_thirty_thousand_trades_clears_within_ten_seconds() {
    let took = time_to_clear(&[(sell(100, 1), 30_000)], 30_000);
    assert!(took < 10_000, "it took {took} ms");
}

#[test]
fn a_wide_cross_takes_no_worse_offer_ahead_of_a_better_one() {
    time_to_clear(&[(sell(98, 1), 1_200), (sell(99, 3_000), 1), (sell(100, 1), 900)], 4_300);
}

fn assert_outlasts_a_cut(rate: u64, cut: Millis) {
    let load = format!("edits=0,assets=2,traders=20000,rate={rate},seconds=8,resting=10000");
    let (sent, failed) = unserved(&load, (60, 0), (0..0, 4_000..4_000 + cut), 0);
    assert!(sent > 1_000 && failed == 0, "{failed} of {sent} takers failed");
}

#[test]
fn a_cut_of_a_second_has_no_taker_refused() {
    assert_outlasts_a_cut(8_000, 1_100);
}

#[test]
#[should_panic(expected = "takers failed")]
fn known_issue_a_cut_of_a_second_and_a_half_has_takers_refused() {
    assert_outlasts_a_cut(2_000, 1_500);
}

/// Makers edit their quotes in thin books, while links and groups are slow by turns, as on starved machines.
fn audit_an_overload(seed: u64) {
    let mut random = rand::rngs::SmallRng::seed_from_u64(seed);
    let assets = random.random_range(2..6);
    let load = format!(
        "seed={seed},assets={assets},traders=200,rate=200,seconds=15,resting=60,edits=0.9,crossing-edits=0.3"
    );
    let mut generator = Generator::new(&load.parse().unwrap()).unwrap();
    let conditions = Conditions { commit_ms: 100, seats: 4, ..Conditions::CALM };
    let (mut player, mut next_us) = (Player::new(generator.setup(), conditions, seed), 0);
    for line in &mut generator {
        if line.at_us >= next_us {
            next_us = line.at_us + random.random_range(500_000..4_000_000);
            let most = [100, 400, 900, 1_500, 3_000][random.random_range(0..5)];
            player.net.conditions.delay_ms = (most / random.random_range(1..5), most);
            let deaf = GroupId(random.random_range(0..3 * assets));
            player.net.deaf = (deaf.0 < assets).then_some(deaf).into_iter().collect();
        }
        player.play(&line);
    }
    (player.net.conditions.delay_ms, player.net.deaf) = ((50, 50), [].into());
    player.net.run_for(10_000);
    player.net.finish();
}

/// `SEEDS=A..B` runs other loads.
#[test]
fn edits_are_answered_truly_in_an_overload() {
    for_each_seed("40..48", audit_an_overload);
}

#[test]
fn the_audit_lets_a_sender_refuse_the_picks_of_an_edit_that_it_has_given_up() {
    [38, 85].into_iter().for_each(audit_an_overload);
}
