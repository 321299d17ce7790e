//! Holds a few calls that race against an instant exchange. No race is left out: one that it does not
//! explain must be explained by known issues, each of which is an expected failure here.

mod judge;
mod race;

use crate::script::*;
use harbourline_types::*;
use judge::{Call, Deed, is_explained};
use race::{Mix, Race};
use std::collections::BTreeSet;
use std::sync::Mutex;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Known {
    /// A gtc that has missed another takes at one moment, and rests at a later one (M9).
    GtcInParts,
    /// An order falls between an offer and its replacement (M7).
    ReplacementInParts,
    /// An order that rests unasked, across one that is unheard of, counts as an offer until its match (M9).
    RestsAcross,
}
use Known::*;

/// The fewest known issues that explain a race.
fn issues_in(mix: Mix, seed: u64) -> &'static [Known] {
    let mut race = Race::run(mix, seed);
    if mix == Mix::Orders {
        crate::passing::assert_none_passed(&race.s);
    }
    let (calls, trades) = (race.calls(), race.trades());
    let claims = |id| race.s.claims_of.get(&id).map_or(0, BTreeSet::len);
    let has_miss = race.ids().any(|id| claims(id) > 1);
    let explains = |known: &&[Known]| {
        let loosen = |(id, call): (ActionId, &Call)| {
            let Deed::Place { tif, old, .. } = call.deed else { return *call };
            let is_in_parts = known.contains(&GtcInParts) && has_miss && tif == Gtc;
            let is_unasked = known.contains(&RestsAcross) && claims(id) == 0;
            Call {
                moments: 1 + if is_in_parts { claims(id) } else { 0 },
                has_gap: known.contains(&ReplacementInParts) && old.is_some(),
                may_cross: is_unasked && matches!(tif, Gtc | PostOnly),
                ..*call
            }
        };
        is_explained(&Vec::from_iter(race.ids().zip(&calls).map(loosen)), &trades)
    };
    let choices: [&[Known]; 8] = [
        &[],
        &[GtcInParts],
        &[ReplacementInParts],
        &[RestsAcross],
        &[GtcInParts, ReplacementInParts],
        &[GtcInParts, RestsAcross],
        &[ReplacementInParts, RestsAcross],
        &[GtcInParts, ReplacementInParts, RestsAcross],
    ];
    let known = choices.into_iter().find(explains);
    known.unwrap_or_else(|| panic!("nothing explains {trades:?} from {calls:#?}"))
}

/// Names each race that needs a known issue. None may excuse more of them than it is known to.
fn judge_races(mix: Mix, seeds: &str) {
    let all = Mutex::new(Vec::new());
    for_each_seed(seeds, |seed| {
        let known = issues_in(mix, seed);
        if !known.is_empty() {
            println!("{mix:?}, seed {seed}: {known:?}");
        }
        all.lock().unwrap().push(known);
    });
    let all = all.into_inner().unwrap();
    for (known, one_in) in [(GtcInParts, 80), (ReplacementInParts, 1_000), (RestsAcross, 1_000)] {
        let excused = all.iter().filter(|it| it.contains(&known)).count();
        assert!(excused <= all.len().div_ceil(one_in), "{known:?} excuses {excused} races");
    }
}

#[test]
fn orders_that_race_trade_as_in_an_instant_exchange_but_for_known_issues() {
    judge_races(Mix::Orders, "0..2000");
}

#[test]
fn so_do_orders_that_race_with_edits_and_cancels() {
    judge_races(Mix::Edits, "0..600");
}

#[test]
fn so_do_those_that_race_through_a_short_partition() {
    judge_races(Mix::Cuts, "0..600");
}

#[test]
fn a_reduction_leaves_its_size_of_an_offer_that_a_match_gives_back() {
    assert_eq!(issues_in(Mix::Edits, 101_697), []);
}

#[test]
fn no_claim_passes_a_tied_offer_for_a_newer_one_at_its_price() {
    assert_eq!(issues_in(Mix::Cuts, 121_544), []);
}

#[test]
fn no_line_is_refused_because_a_claim_in_a_kept_place_waits_for_a_later_order() {
    [103_142, 106_288, 111_339]
        .into_iter()
        .for_each(|seed| assert_eq!(issues_in(Mix::Cuts, seed), []));
}

#[test]
fn no_claim_is_refused_for_an_offer_that_a_match_has_left_to_it() {
    assert_eq!(issues_in(Mix::Orders, 231_675), []);
}

fn assert_never(known: Known, mix: Mix, seeds: std::ops::Range<u64>) {
    for seed in seeds {
        assert!(!issues_in(mix, seed).contains(&known), "seed {seed} needs {known:?}");
    }
}

#[test]
#[should_panic(expected = "needs GtcInParts")]
fn known_issue_a_gtc_that_misses_another_takes_effect_in_parts() {
    assert_never(GtcInParts, Mix::Orders, 0..2_000);
}

#[test]
fn no_replacement_takes_an_order_that_came_after_its_old_offer_had_closed() {
    let seeds = [963, 977, 1_018, 1_105, 1_274, 1_608, 1_877, 2_159, 2_298];
    seeds.into_iter().for_each(|it| assert_never(ReplacementInParts, Mix::Edits, it..it + 1));
}

#[test]
#[should_panic(expected = "needs ReplacementInParts")]
fn known_issue_an_order_falls_between_an_offer_and_its_replacement() {
    assert_never(ReplacementInParts, Mix::Edits, 3_600..12_000);
}

#[test]
#[should_panic(expected = "needs RestsAcross")]
fn known_issue_a_claim_takes_an_order_that_has_rested_across_an_unheard_one() {
    assert_never(RestsAcross, Mix::Orders, 5_200..12_000);
}

#[test]
fn no_post_only_order_is_refused_for_an_offer_that_older_orders_will_take() {
    assert_eq!(issues_in(Mix::Cuts, 207_093), []);
}

#[test]
fn no_gtc_rests_across_a_later_offer_that_a_match_held_when_it_was_served() {
    [309_540, 213_491].into_iter().for_each(|seed| assert_eq!(issues_in(Mix::Edits, seed), []));
}

#[test]
fn no_replacement_is_placed_ahead_of_an_earlier_one_that_it_would_meet() {
    [31, 58, 211, 270, 400]
        .into_iter()
        .for_each(|seed| assert_eq!(issues_in(Mix::Edits, seed), []));
}

fn assert_no_stall(seed: u64) {
    for Call { deed, sent, answered, .. } in Race::run(Mix::Edits, seed).calls() {
        let is_order = matches!(deed, Deed::Place { .. });
        assert!(!is_order || answered - sent < 900, "seed {seed} stalls until a timer ends");
    }
}

#[test]
fn no_claim_stalls_behind_a_fence_that_has_its_answer() {
    assert_no_stall(186);
}

/// A place would wait for an end, that for a line, the line for a match, and the match heed the place (M2).
#[test]
fn no_new_order_rests_unasked_beside_a_place_and_so_closes_a_ring() {
    (0..1_000).for_each(assert_no_stall);
}
