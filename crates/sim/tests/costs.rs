//! What an action costs may not grow unseen. A change that is worth its cost raises a figure here.

use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use std::alloc::System;

#[global_allocator]
static HEAP: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

/// Actions a second on a quiet network, and on a busy one, with how many are sent.
const LOADS: [(u64, u64); 2] = [(200, 600), (20_000, 10_000)];
/// For one action under each load, over all 16 peers.
const KNOWN: [(&str, [f64; 2]); 10] = [
    ("allocations", [1039.83, 138.37]),
    ("bytes allocated", [363795.65, 65436.04]),
    ("bytes logged", [9440.49, 1666.08]),
    ("bytes of history", [3125.47, 1501.04]),
    ("bytes sent", [10170.82, 2949.65]),
    ("frames", [22.73, 1.30]),
    ("signatures checked", [40.65, 4.36]),
    ("signatures made", [10.18, 0.49]),
    ("syncs", [6.58, 0.21]),
    ("turns", [42.59, 2.56]),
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
