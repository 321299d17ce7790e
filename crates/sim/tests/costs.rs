//! What an action costs may not grow unseen. A change that is worth its cost raises a figure here.

use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use std::alloc::System;

#[global_allocator]
static HEAP: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

/// Actions a second on a quiet network, and on a busy one, with how many are sent.
const LOADS: [(u64, u64); 2] = [(200, 600), (20_000, 10_000)];
/// For one action under each load, over all 16 peers.
const KNOWN: [(&str, [f64; 2]); 10] = [
    ("allocations", [1286.97, 149.55]),
    ("bytes allocated", [395263.10, 71386.23]),
    ("bytes logged", [12760.77, 3013.01]),
    ("bytes of history", [3617.50, 1584.03]),
    ("bytes sent", [13446.42, 4081.36]),
    ("frames", [28.06, 1.51]),
    ("signatures checked", [46.63, 3.41]),
    ("signatures made", [12.26, 0.30]),
    ("syncs", [8.06, 0.20]),
    ("turns", [50.10, 2.69]),
];
/// Any change to timing moves the counts a little.
const SLACK: f64 = 1.1;

fn heap() -> (usize, usize) {
    let stats = HEAP.stats();
    (stats.allocations + stats.reallocations, stats.bytes_allocated)
}

#[test]
fn an_action_costs_no_more_than_it_did() {
    let costs = LOADS.map(|(rate, actions)| harbourline_sim::costs(actions, rate, heap).unwrap());
    let mut grown = Vec::new();
    for (name, known) in KNOWN {
        let found = costs.each_ref().map(|costs| costs[name]);
        println!("    ({name:?}, {found:.2?}),");
        grown.extend((0..2).any(|load| found[load] > known[load] * SLACK).then_some(name));
    }
    assert!(grown.is_empty(), "these have grown: {grown:?}");
}
