//! The deterministic simulator. A seed draws a plan of traders' actions and faults. The real peer
//! and client code runs it on a made-up network, disks and clocks. Then everything is healed, and
//! the promises are checked.

mod check;
mod command;
mod costs;
#[cfg(test)]
mod drill;
mod fairness;
mod forger;
mod plan;
mod soak;
#[cfg(test)]
mod surge;
mod world;

pub use command::{Args, Seeds, run};
pub use costs::costs;
pub use fairness::Fairness;
pub use plan::Kind;
pub use soak::{Away, Footprint, soak};

use harbourline_console::println;
use harbourline_types::{Micros, PeerId};
use std::collections::BTreeMap;

type Rng = rand_chacha::ChaCha8Rng;

const MILLISECOND: Micros = 1_000;
const SECOND: Micros = 1_000_000;

/// What happened in a run that kept every promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    /// A hash of every frame and the time at which it was sent.
    pub fingerprint: u64,
    /// How often each fault, answer and rare path came up.
    pub counts: BTreeMap<String, u64>,
}

/// Runs one seed, with `only` these kinds of fault if any are named. With `verbose`, prints its
/// plan, its answers and its history.
pub fn simulate(seed: u64, only: &[Kind], verbose: bool) -> anyhow::Result<Run> {
    play(plan::Plan::draw(seed, only, false, true), only, verbose)
}

/// The same, but no market or group is listed. Seeds that were pinned without those keep their plans.
pub fn simulate_unlisted(seed: u64, only: &[Kind], verbose: bool) -> anyhow::Result<Run> {
    play(plan::Plan::draw(seed, only, false, false), only, verbose)
}

/// The same on a network and clients with no options, and with no requests sent again by others.
pub fn simulate_plain(seed: u64, only: &[Kind], verbose: bool) -> anyhow::Result<Run> {
    play(plan::Plan::draw(seed, only, true, false), only, verbose)
}

/// As [`simulate`], but accounts are always private, also where members lie.
pub fn simulate_private(seed: u64, only: &[Kind], verbose: bool) -> anyhow::Result<Run> {
    let mut plan = plan::Plan::draw(seed, only, false, true);
    plan.make_private();
    play(plan, only, verbose)
}

/// As [`simulate`], but clients also set their sessions' switches.
pub fn simulate_sessions(seed: u64, only: &[Kind], verbose: bool) -> anyhow::Result<Run> {
    let mut plan = plan::Plan::draw(seed, only, false, true);
    plan::sessions::draw(&mut plan);
    play(plan, only, verbose)
}

/// As [`simulate`], but each group's members are at three sites, 40 ms apart.
pub fn simulate_sites(seed: u64, only: &[Kind], verbose: bool) -> anyhow::Result<Run> {
    let distance = |a: PeerId, b: PeerId| {
        u64::from(a.seat().index() % 3 != b.seat().index() % 3) * 40 * MILLISECOND
    };
    play(
        plan::Plan { distance, is_far: true, ..plan::Plan::draw(seed, only, false, true) },
        only,
        verbose,
    )
}

fn play(plan: plan::Plan, only: &[Kind], verbose: bool) -> anyhow::Result<Run> {
    harbourline_types::seed_tables(plan.seed);
    if verbose {
        println!("{plan}");
    }
    harbourline_types::remembering_signatures(|| {
        let mut world = world::World::new(&plan, verbose)?;
        let ended = match only.contains(&Kind::Succession) {
            true => world.tell_of_succession(),
            false => world.run_until(plan.healed_at).and_then(|()| check::settle(&mut world)),
        };
        if verbose {
            check::print_state(&world);
        }
        // A broken promise explains more than the hang that may follow from it.
        let counts = check::safety(&world, ended.is_ok())?;
        ended?;
        Ok(Run { fingerprint: world.fingerprint, counts })
    })
}
