//! Memory and working disk level off while a member or a group is away. It measures the whole
//! heap, so each case is a program of its own.

use cap::Cap;
use harbourline_sim::{Away, soak};
use std::alloc::System;

#[global_allocator]
static HEAP: Cap<System> = Cap::new(System, usize::MAX);

/// The last quarter of the run may peak no more than a fifth above the second quarter.
pub fn levels_off(away: Away, minutes: u64) {
    let (before, mut samples) = (HEAP.allocated(), Vec::new());
    soak(away, minutes, |size| {
        samples.push([HEAP.allocated() - before, size.ledger_bytes, size.log_share])
    })
    .unwrap();
    for (column, name) in
        ["heap of the whole network", "largest ledger", "longest log"].into_iter().enumerate()
    {
        let peak = |quarter: &[[usize; 3]]| quarter.iter().map(|row| row[column]).max().unwrap();
        let peaks: Vec<_> = samples.chunks(samples.len() / 4).map(peak).collect();
        println!("{away:?} away, {name}, peaks by quarter: {peaks:?}");
        assert!(peaks[3] <= peaks[1] + peaks[1] / 5, "{away:?}: the {name} grows");
    }
}
