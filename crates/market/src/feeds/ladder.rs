//! The sizes near its best price that a group tells ahead of its claims (M3).

use crate::book::offer::rank;
use harbourline_types::limits::MAX_RUNGS;
use harbourline_types::{Lots, Side, Ticks};

/// A group tells its sizes less this part, and tells them anew once one has grown this many times.
const MARGIN: Lots = 8;
const MOST_UNTOLD: Lots = 2;

/// Prices, best first, each with the lots that are free at that price or a better one.
pub type Rungs = Vec<(Ticks, Lots)>;

/// Sums the first of `levels`, which are ranks with their free lots.
pub fn rungs(side: Side, levels: impl Iterator<Item = (u64, Lots)>) -> Rungs {
    let sum = |total: &mut Lots, (at, lots): (u64, Lots)| {
        *total = total.saturating_add(lots);
        Some((rank(side, at), *total))
    };
    levels.take(MAX_RUNGS).scan(0, sum).collect()
}

/// A word that leaves a margin stays true for longer.
pub fn understate(rungs: &mut Rungs) {
    rungs.iter_mut().for_each(|(_, lots)| *lots -= *lots / MARGIN);
}

/// Whether `told` promises no more than `real` has, and is not far short of it.
pub fn still_holds(side: Side, told: &Rungs, real: &Rungs) -> bool {
    let within = |rungs: &Rungs, limit: Ticks| {
        let rungs = rungs.iter().take_while(|(price, _)| rank(side, *price) <= rank(side, limit));
        rungs.last().map_or(0, |(_, lots)| *lots)
    };
    told.iter().all(|(price, lots)| *lots <= within(real, *price))
        && real.iter().all(|(price, lots)| *lots / MOST_UNTOLD <= within(told, *price))
}
