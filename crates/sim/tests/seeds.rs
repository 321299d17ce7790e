//! A quick range of seeds.

use harbourline_sim::{
    Fairness, Kind, Seeds, simulate, simulate_plain, simulate_private, simulate_sessions,
    simulate_sites, simulate_unlisted,
};
use std::collections::BTreeSet;
use std::ops::Range;

/// What `run` gives for each seed, on several threads.  A seed that fails is named.
fn each<T: Send>(seeds: Range<u64>, run: impl Fn(u64) -> anyhow::Result<T> + Sync) -> Vec<T> {
    const THREADS: usize = 8;
    let run = |seed| run(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    let share = |first| Vec::from_iter(seeds.clone().skip(first).step_by(THREADS).map(run));
    std::thread::scope(|scope| {
        let threads: [_; THREADS] = std::array::from_fn(|first| scope.spawn(move || share(first)));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
fn the_first_seeds_keep_every_promise_and_reach_the_rare_paths() {
    let runs = each(0..120, |seed| simulate(seed, &[], false));
    let seen = BTreeSet::from_iter(runs.into_iter().flat_map(|run| run.counts.into_keys()));
    for path in [
        "answer Filled",
        "answer OfferGone",
        "answer Refused Stopped",
        "answer Refused Superseded",
        "answer Duplicate",
        "fills counted",
        "close SelfTrade",
        "book Down",
        "book Swept",
        "panel commits",
        "panel aborts",
        "fault Twins",
    ] {
        assert!(seen.contains(path), "no seed reached: {path}");
    }
}

#[test]
fn a_self_trade_that_is_repeated_after_its_owners_offer_has_gone_is_no_breach() {
    simulate(2325, &[], false).unwrap();
}

#[test]
fn the_first_seeds_keep_every_promise_between_sites() {
    each(0..24, |seed| simulate_sites(seed, &[], false));
}

#[test]
fn members_that_lie_break_no_promise_where_accounts_are_private() {
    let runs = each(0..24, |seed| simulate_private(seed, &[Kind::Liars], false));
    let seen = BTreeSet::from_iter(runs.into_iter().flat_map(|run| run.counts.into_keys()));
    for path in ["fault Lie", "share of a fill"] {
        assert!(seen.contains(path), "no seed reached: {path}");
    }
}

#[test]
fn a_sessions_switch_ends_its_own_orders_under_faults() {
    let runs = each(200..240, |seed| simulate_sessions(seed, &[], false));
    let fired = runs.iter().filter(|run| run.counts.contains_key("close DeadMansSwitch"));
    assert!(fired.count() >= 20, "too few seeds fired a switch");
}

#[test]
fn members_come_back_on_copies_of_their_disks() {
    each(0..12, |seed| simulate(seed, &[Kind::Copies], false));
}

#[test]
fn trust_in_a_group_outlives_all_its_keys() {
    each(0..12, |seed| simulate(seed, &[Kind::Succession], false));
}

/// In format 6 this seed refused a take of the taker's own offer before the offer's group saw it.
#[test]
fn a_take_that_is_refused_early_cancels_no_own_offer() {
    simulate(32_984_535, &[], false).unwrap();
}

/// In the first a switch fires long after it is due. In the second both clients sign one order.
#[test]
fn a_stop_is_judged_by_its_commit_and_by_the_copy_of_an_order_that_ran() {
    for seed in [20_376_138, 41_725_842] {
        simulate_plain(seed, &[], false).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

/// The ledger forgets an order that a key with no grant signed, and history is private. In the second
/// seed the same client also searches for the owner.
#[test]
fn a_key_that_may_not_search_history_is_told_so_and_holds_up_nobody() {
    for seed in [7_001_009, 8_009_830] {
        simulate_unlisted(seed, &[], false)
            .unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

/// An order is sent again after 45 s, and its second answer has the same certificate.
#[test]
fn proceeds_are_spent_once_though_their_certificate_comes_twice() {
    simulate(21_000_072, &[], false).unwrap();
}

/// In the first a market's last fill is refused. In the second a chain of edits counts picks that came back.
#[test]
fn a_successor_opens_at_once_and_an_edit_counts_only_trades() {
    for seed in [23_000_281, 23_003_078] {
        simulate(seed, &[], false).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

#[test]
fn two_sweeps_of_one_owner_do_not_wait_for_each_other() {
    simulate(7_209_697, &[], false).unwrap();
}

/// A void block leaves nothing but parts of seals in a round that a member executes early.
#[test]
fn both_copies_of_a_ledger_pass_over_a_commit_of_parts() {
    simulate_unlisted(9_032_399, &[], false).unwrap();
}

#[test]
fn one_seed_gives_one_run() {
    each(1_000..1_040, |seed| {
        let [first, second] =
            [(); 2].map(|()| simulate(seed, &[], false).map_err(|e| e.to_string()));
        assert_eq!(first, second, "seed {seed}");
        Ok(())
    });
}

#[test]
fn ranges_of_seeds_are_read_as_in_rust() {
    let read = |text: &str| text.parse::<Seeds>().ok().map(|seeds| seeds.0);
    assert_eq!(["3..5", "3..=5", "3"].map(read), [Some(3..5), Some(3..6), Some(3..4)]);
    for bad in ["", "5..3", "..3", "3..", "a..b", "-1..2", "18446744073709551615"] {
        assert_eq!(read(bad), None, "{bad}");
    }
}

#[test]
fn no_member_that_trades_takes_a_fill_from_another_trader() {
    let mut sum = Fairness::default();
    for seed in 0..3 {
        sum.add(
            &Fairness::of(seed, false).unwrap_or_else(|error| panic!("seed {seed}: {error:#}")),
        );
    }
    assert!(sum.unfair().is_empty(), "{sum}");
}

/// In this seed a waking spare needed a second round trip for one large block.
#[test]
fn one_faulty_member_keeps_no_input_waiting_long_on_links_with_much_jitter() {
    simulate_unlisted(32_004_605, &[], false).unwrap();
}

/// The same seed with a newcomer's traffic besides. Its members waited for one that they knew to be dead.
#[test]
fn nor_does_one_while_a_group_joins() {
    simulate(32_004_605, &[], false).unwrap();
}

#[test]
fn a_group_takes_orders_while_its_partner_is_down() {
    simulate(7_100_710, &[], false).unwrap();
}

#[test]
fn a_group_takes_orders_while_it_cannot_hear_its_partner() {
    simulate(7_115_533, &[], false).unwrap();
}

#[test]
fn a_sweep_through_a_forging_group_ends_within_ten_seconds() {
    simulate(7_111_086, &[], false).unwrap();
}

/// These failed in format 6. They run differently now, and their bugs are open.
#[test]
fn the_seeds_of_a_slow_racer_and_of_false_overloads_keep_every_promise() {
    for seed in [9_238_265, 9_244_758, 8_135_273] {
        simulate(seed, &[], false).unwrap();
    }
}

/// These failed before the one book. They too run differently now, and their bugs are open.
#[test]
fn the_seeds_of_a_late_repeat_and_of_a_twins_stall_keep_every_promise() {
    for seed in [9_340_251, 9_130_776] {
        simulate(seed, &[], false).unwrap();
    }
}

#[test]
fn the_audit_follows_a_book_through_false_entries() {
    for seed in [20_000_027, 20_000_035, 20_000_066, 20_000_140, 20_000_993, 23_002_752] {
        simulate(seed, &[], false).unwrap();
    }
}

#[test]
#[should_panic(expected = "is refused as GroupUnreachable")]
fn known_issue_a_take_is_refused_between_sound_groups_that_have_just_started() {
    simulate(9_300_874, &[], false).unwrap();
}
