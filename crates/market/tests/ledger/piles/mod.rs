//! B: whatever one trader piles up, each commit's work and records stay bounded, and so does memory.

mod kinds;
mod shares;

use crate::script::*;
use harbourline_market::steps;
use harbourline_types::*;
use kinds::{BYSTANDER, COMMIT_MS, KINDS, Kind, Kind::*, Piles};
use rand::Rng;

/// The most that any commit took or wrote, and that the base group's state grew to.
#[derive(Debug, Default)]
struct Peak {
    steps: usize,
    bytes: usize,
    memory: usize,
}

impl Peak {
    /// No two groups commit in one millisecond.
    fn watch(&mut self, s: &mut Script, duration: Millis) {
        for _ in 0..duration {
            let before = steps::taken();
            s.run_for(1);
            self.steps = self.steps.max((steps::taken() - before) as usize);
        }
        let state = s.groups[BASE.index()].exchange.snapshot();
        self.memory = self.memory.max(state.map(|chunk| chunk.len()).sum());
    }
}

/// Piles up `size` actions of each kind, so many commits apart, and says what went past its bound.
/// Whatever grows with the product of the two piles does, from a size of 2,048.
fn excess(kinds: [Kind; 2], size: usize, (gap, seed): (u64, u64)) -> Option<String> {
    let (mut piles, mut peak) = (Piles::new(&kinds, size, seed), Peak::default());
    let all = Action::Place(Order::new(sell(900, FUNDS / 10), PostOnly));
    let order = piles.order(BYSTANDER, BASE, vec![all.clone()])[0];
    for (kind, commits) in kinds.into_iter().zip([gap, 2]) {
        piles.pile(kind);
        peak.watch(&mut piles.s, commits * COMMIT_MS);
    }
    let requote = piles.order(BYSTANDER, BASE, vec![Action::Cancel { order }, all]);
    let s = &mut piles.s;
    [200, 200, 400, 4_000].into_iter().for_each(|duration| peak.watch(s, duration));
    let commits = s.groups.iter().flat_map(|group| &group.history);
    peak.bytes = commits.map(|commit| codec::encode(commit).len()).max().unwrap();
    let requote: Vec<_> = requote.into_iter().map(|id| s.outcome(id)).collect();
    assert_eq!(peak.steps > 0, cfg!(debug_assertions));
    let is_bounded =
        peak.steps <= 300 * size && peak.bytes <= 1_500 * size && peak.memory <= 8_000 * size;
    if !is_bounded || requote != [Ok(0); 2] {
        return Some(format!("{kinds:?}, {gap} apart: {peak:?}; another trader got {requote:?}"));
    }
    s.finish();
    None
}

/// `PILE=N` sets the size.
#[test]
fn no_pair_of_piles_takes_a_commit_past_its_bounds() {
    for_each_seed("0..1", |seed| {
        let size = std::env::var("PILE").map_or(2_048, |it| it.parse().expect("PILE=N"));
        let mut random: rand_chacha::ChaCha8Rng = rand::SeedableRng::seed_from_u64(seed);
        let pairs = KINDS.into_iter().flat_map(|first| KINDS.map(|second| [first, second]));
        let mut runs: Vec<_> = pairs.map(|pair| (pair, random.random_range(0..8))).collect();
        // That pair has a test of its own, below.
        runs.retain(|(pair, _)| !matches!(pair, [Sweeps, Sweeps]));
        let runs = std::sync::Mutex::new(runs);
        let work = || {
            let next = std::iter::from_fn(|| runs.lock().unwrap().pop());
            Vec::from_iter(next.filter_map(|(pair, gap)| excess(pair, size, (gap, seed))))
        };
        let found: Vec<_> = std::thread::scope(|scope| {
            let workers = [(); 8].map(|()| scope.spawn(work));
            workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
        });
        assert!(found.is_empty(), "{found:#?}");
    });
}

#[test]
#[should_panic(expected = "memory")]
fn known_issue_two_piles_of_sweeps_make_too_large_a_snapshot() {
    assert_eq!(excess([Sweeps, Sweeps], 2_048, (3, 0)), None);
}

fn assert_bounded(kinds: [Kind; 2], gap: u64) {
    assert_eq!(excess(kinds, 4_000, (gap, 0)), None);
}

#[test]
fn reductions_do_not_each_visit_a_pile_of_replacements() {
    assert_bounded([Reductions, Replacements], 1);
}

#[test]
fn waiting_replacements_do_not_search_each_other() {
    assert_bounded([WaitingChain, Fates], 1);
}

#[test]
fn cancels_do_not_search_all_that_waits() {
    assert_bounded([Unfunded, Cancels], 1);
}

#[test]
fn stops_amid_fills_make_no_large_commit_or_state() {
    assert_bounded([Iocs, CancelAlls], 1);
    assert_bounded([Iocs, Switches], 1);
    assert_bounded([Claims, CancelAlls], 1);
}

#[test]
fn a_chain_of_replacements_across_markets_takes_no_pass_for_each_link() {
    assert_bounded([Chain, Replacements], 0);
}

#[test]
fn cancel_alls_do_not_each_visit_a_pile_of_orders_in_another_market() {
    assert_bounded([Iocs, OtherCancelAlls], 1);
    assert_bounded([Crossing, OtherCancelAlls], 1);
}

#[test]
fn claims_do_not_each_visit_a_pile_of_ties_places_or_arriving_replacements() {
    assert_bounded([Sweeps, Iocs], 2);
    assert_bounded([Places, Iocs], 2);
    assert_bounded([Places, LowClaims], 4);
}
