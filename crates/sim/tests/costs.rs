//! What an action costs may not grow unseen. A change that is worth its cost raises a figure here.

use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use std::alloc::System;

#[global_allocator]
static HEAP: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

/// Actions a second on a quiet network, and on a busy one, with how many are sent.
const LOADS: [(u64, u64); 2] = [(200, 600), (20_000, 10_000)];
/// For one action under each load, over all 16 peers.
const KNOWN: [(&str, [f64; 2]); 10] = [
    ("allocations", [1409.00, 133.63]),
    ("bytes allocated", [426842.19, 71703.61]),
    ("bytes logged", [17753.74, 3371.09]),
    ("bytes of history", [4553.97, 2210.05]),
    ("bytes sent", [17575.04, 4415.91]),
    ("frames", [37.43, 2.09]),
    ("signatures checked", [60.06, 3.56]),
    ("signatures made", [15.42, 0.34]),
    ("syncs", [5.16, 0.11]),
    ("turns", [59.22, 2.92]),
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
