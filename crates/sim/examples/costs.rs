//! Prints what an action costs the peers, given how many to send and their rate a second.
//! `scripts/count-costs` runs it under valgrind.

use anyhow::{Context, Result};
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use std::alloc::System;

#[global_allocator]
static HEAP: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

fn heap() -> (usize, usize) {
    let stats = HEAP.stats();
    (stats.allocations + stats.reallocations, stats.bytes_allocated)
}

fn main() -> Result<()> {
    let number = |at| std::env::args().nth(at)?.parse().ok().filter(|it| *it > 0);
    let (actions, rate) = number(1).zip(number(2)).context("usage: costs ACTIONS RATE")?;
    for (name, count) in harbourline_sim::costs(actions, rate, heap)? {
        println!("{name}: {count}");
    }
    Ok(())
}
