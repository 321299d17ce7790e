//! Holds calls that race against an instant exchange. No race is left out, and the audit must pass each.
//! `SEEDS=A..B` runs other races, and `--nocapture` tells the story of one that has no explanation.

mod faults;
mod judge;
mod race;

use crate::script::*;
use judge::is_explained;
use race::{Kind, Race};
use std::sync::Mutex;

/// Whether an edit of this race was answered `contended`, or `None` if nothing explains the race.
fn judge(kind: Kind, seed: u64) -> Option<bool> {
    let mut race = Race::run(kind, seed);
    let (calls, trades) = (race.calls(), race.trades());
    let is_explained = is_explained(&calls, &trades);
    if !is_explained {
        let calls = String::from_iter(calls.iter().enumerate().map(|call| format!("{call:?}\n")));
        println!("nothing explains {trades:?} in race {seed}, from\n{calls}{}", race.story());
        return None;
    }
    Some(calls.iter().any(|call| call.is_dropped))
}

/// An edit that says `contended` needs a rival, and must have been about to take. Even so those must be few.
fn assert_explained(kind: Kind) {
    let verdicts = Mutex::new(Vec::new());
    for_each_seed("0..1000", |seed| {
        let verdict = judge(kind, seed);
        verdicts.lock().unwrap().push((seed, verdict));
    });
    let verdicts = verdicts.into_inner().unwrap();
    let seeds = |of| Vec::from_iter(verdicts.iter().filter(|it| it.1 == of).map(|it| it.0));
    let (races, contended, failed) = (verdicts.len(), seeds(Some(true)).len(), seeds(None));
    println!("Of {races} races {contended} have an edit that is contended");
    assert!(failed.is_empty(), "{} races have no explanation: {failed:?}", failed.len());
    assert!(contended <= races.div_ceil(50));
}

#[test]
fn races_trade_as_in_an_instant_exchange() {
    assert_explained(Kind::Plain);
}

#[test]
fn failing_sweeps_and_short_lives_change_no_trade() {
    assert_explained(Kind::Noisy);
}

#[test]
fn switches_and_quotes_trade_as_in_an_instant_exchange() {
    assert_explained(Kind::Switching);
}

#[test]
fn cuts_and_pauses_cost_no_order_its_price_or_turn() {
    assert_explained(Kind::Troubled);
}

#[test]
fn nor_do_the_slow_trips_of_a_surge() {
    assert_explained(Kind::Slowed);
}

/// Each has shown an order with the wrong turn in a cross, or a fill that went past lots which came back.
#[test]
fn the_hardest_races_with_faults_are_explained() {
    let turns = [1_001_031, 1_006_028, 2_000_817, 2_001_800, 2_005_334, 2_014_472, 2_071_688];
    let fills = [1_006_142, 2_007_326, 2_007_528, 2_014_141, 2_014_394, 2_033_338, 2_094_390];
    for seed in turns.into_iter().chain(fills) {
        assert!(judge(Kind::Troubled, seed).is_some(), "race {seed}");
    }
}

#[test]
fn sweeps_that_fill_trade_as_foks_would() {
    assert_explained(Kind::Sweeping);
}

/// In each, a bid that was escrowed just before its switch's time comes to asks from after that (D13).
#[test]
fn a_bid_that_its_switch_overtakes_hides_no_later_ask() {
    for seed in [2955, 3650, 3751, 7030, 12_410, 24_635] {
        assert!(judge(Kind::Switching, seed).is_some(), "race {seed}");
    }
}

/// The sender grants the sale 2.1 s after it has sent the bid, and saves that bid a moment later (D16).
#[test]
fn known_issue_a_late_bid_is_ahead_of_a_sale_from_just_before_it_was_saved() {
    assert_eq!(judge(Kind::Troubled, 3_022_656), None);
}

/// A judge that explained anything would show nothing.
#[test]
fn few_races_are_explained_once_a_lot_is_taken_from_their_trades() {
    let (mut tried, mut explained) = (0, 0);
    for seed in 0..60 {
        let mut race = Race::run(Kind::Plain, seed);
        let (calls, mut trades) = (race.calls(), race.trades());
        let Some((pair, lots)) = trades.pop_first() else { continue };
        trades.extend((lots > 1).then_some((pair, lots - 1)));
        tried += 1;
        explained += u32::from(is_explained(&calls, &trades));
    }
    assert!(tried > 50 && explained <= 3, "{explained} of {tried}");
}

/// Each of these has shown a fault in a book that held offers for waiting entries.
#[test]
fn the_hardest_races_so_far_are_explained() {
    let mut seeds = vec![
        1_006_605, 1_011_035, 1_014_455, 1_037_150, 1_043_947, 1_054_449, 2_001_396, 2_006_072,
        2_007_386, 3_011_245, 3_016_675, 3_032_667, 3_077_890, 5_008_961, 8_000_205, 9_001_162,
        9_003_131, 9_009_800, 9_010_650, 10_044_570, 10_058_247, 10_060_967,
    ];
    seeds.retain(|seed| judge(Kind::Plain, *seed).is_none());
    assert!(seeds.is_empty(), "{} races have no explanation: {seeds:?}", seeds.len());
}

/// Each race begins with two like offers at the best price. Its histories are then forged to say that the second had
/// come first, so that whoever took the first has passed it.
#[test]
fn the_audit_fails_each_race_in_which_one_offers_picks_are_swapped() {
    use harbourline_types::Record;
    let forged = Mutex::new(0);
    for_each_seed("0..400", |seed| {
        let kinds = [Kind::Plain, Kind::Noisy, Kind::Sweeping, Kind::Troubled, Kind::Switching];
        let mut twins = None;
        let mut race = Race::run_after(kinds[seed as usize % 5], seed, |s, middle| {
            let limit = [buy, sell][seed as usize / 5 % 2](middle, 2);
            twins = Some([(); 2].map(|()| s.rest(11, limit)));
        });
        let twins = twins.unwrap();
        let is_taken = race.s.settled(BASE).iter().any(|trade| trade.maker().order == twins[0]);
        let is_stopped =
            |it: &Record| matches!(it, Record::Stopped { owner, .. } if *owner == account(11));
        if is_taken && !race.s.records(twins[0].group).any(is_stopped) {
            super::doctored::swap(&mut race.s, twins);
            assert_ne!(race.s.audit().verdict(), "ok");
            super::doctored::swap(&mut race.s, twins);
            assert_eq!(race.s.audit().verdict(), "ok");
            *forged.lock().unwrap() += 1;
        }
    });
    println!("{} histories were forged", forged.lock().unwrap());
    assert!(forged.into_inner().unwrap() > 0);
}
