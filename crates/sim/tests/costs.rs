//! What an action costs may not grow unseen. A change that is worth its cost raises a figure here.

use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use std::alloc::System;

#[global_allocator]
static HEAP: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

/// Actions a second on a quiet network, and on a busy one, with how many are sent.
const LOADS: [(u64, u64); 2] = [(200, 600), (20_000, 10_000)];
/// For one action under each load, over all 16 peers.
const KNOWN: [(&str, [f64; 2]); 10] = [
    ("allocations", [1147.55, 124.05]),
    ("bytes allocated", [373463.98, 59229.55]),
    ("bytes logged", [10825.26, 1891.92]),
    ("bytes of history", [3346.95, 1503.50]),
    ("bytes sent", [11311.48, 2869.41]),
    ("frames", [25.35, 1.28]),
    ("signatures checked", [45.15, 4.36]),
    ("signatures made", [11.62, 0.49]),
    ("syncs", [7.50, 0.21]),
    ("turns", [46.95, 2.56]),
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
