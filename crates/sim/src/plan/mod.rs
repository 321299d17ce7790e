//! What a seed decides before its run starts. Each seed switches on its own few kinds of action
//! and fault, so that over many seeds each kind meets each other without a crowd around them.

mod faults;
mod listings;
mod options;
mod outages;
mod reductions;
mod second_thoughts;
pub mod sessions;
mod spending;
mod workload;

#[cfg(test)]
pub use faults::members;
pub use faults::{Cut, DiskFate, Fault, Kind, Stage};
pub use listings::Agendum;
pub use outages::{ALWAYS, Reach};
pub use spending::SPENDER;
pub use workload::{Act, Call, Race, order};

use crate::{MILLISECOND, Rng, SECOND};
use harbourline_audit::Network;
use harbourline_types::{Genesis, GenesisFile, GroupId, Micros, Millis, PeerId, fixture};
use rand::{Rng as _, SeedableRng, seq::IndexedRandom};
use std::{collections::BTreeSet, fmt};

/// The true wall clock when a run starts.
pub const EPOCH: Millis = 1_800_000_000_000;
/// Clients in every run.
pub const CLIENTS: usize = 2;
const TRADERS: u32 = 8;

pub struct Plan {
    pub seed: u64,
    pub network: Network,
    pub conditions: Conditions,
    /// What a frame between two peers takes on top of the latency, for their sites.
    pub distance: fn(PeerId, PeerId) -> Micros,
    /// Whether the two limits of time that are meant for one site are left out.
    pub is_far: bool,
    pub options: options::ClientOptions,
    /// By time.
    pub calls: Vec<(Micros, Call)>,
    pub races: Vec<Race>,
    pub agenda: Vec<Agendum>,
    /// Whether the clients act at once on each certificate that they get.
    pub follows_up: bool,
    /// Each with its start and end.
    pub faults: Vec<(Micros, Micros, Fault)>,
    /// By then every call has been made, and every fault that will end has ended.
    pub healed_at: Micros,
    /// The one member of a group, if any, that lies or loses its past.
    pub faulty: BTreeSet<PeerId>,
    pub outages: Vec<outages::Outage>,
    pub over_faulted: Option<GroupId>,
}

/// The speed of the world.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    pub latency: Micros,
    pub jitter: Micros,
    pub sync_time: Micros,
    pub checkpoint_bytes: u64,
}

impl Plan {
    /// A network with nothing to do.
    pub fn idle(seed: u64, groups: u16, conditions: Conditions) -> Plan {
        let (genesis, opening) = fixture::small_network(groups, TRADERS, 1_000_000);
        let genesis = fixture::with_handover_gap(&genesis, 0);
        Plan {
            seed,
            network: Network { genesis, opening },
            conditions,
            distance: |_, _| 0,
            is_far: false,
            options: Default::default(),
            calls: Vec::new(),
            races: Vec::new(),
            agenda: Vec::new(),
            follows_up: false,
            faults: Vec::new(),
            healed_at: 0,
            faulty: BTreeSet::new(),
            outages: Vec::new(),
            over_faulted: None,
        }
    }

    /// With `only`, its faults are all of those kinds. Unless it is `plain`, it may have options.
    /// If it `lists`, operators may change its markets or add a group.
    pub fn draw(seed: u64, only: &[Kind], plain: bool, lists: bool) -> Plan {
        let rng = &mut Rng::seed_from_u64(seed);
        let conditions = Conditions {
            latency: pick(rng, &[100, 500, 2_000, 10_000]),
            jitter: pick(rng, &[50, 1_000, 5_000, 20_000]),
            sync_time: pick(rng, &[100, 1_000, 8_000]),
            checkpoint_bytes: pick(rng, &[4 << 10, 16 << 10, 64 << 10, 16 << 20]),
        };
        let groups = pick(rng, &[2, 2, 2, 2, 3, 3, 3, 3, 3, 4, 4, 4, 5, 6, 6, 10]);
        let mut plan = Plan::idle(seed, groups, conditions);
        let choices = &mut Rng::seed_from_u64(seed.rotate_left(32) ^ 1);
        if !plain && choices.random_ratio(2, 3) {
            options::draw(&mut plan, choices);
        }
        let traded = groups.min(rng.random_range(2..=4));
        let span = pick(rng, &[50, 300, 1_500, 6_000]) * MILLISECOND;
        workload::draw(&mut plan, rng, traded, SECOND..SECOND + span);
        if plan.races.is_empty() && seed.is_multiple_of(2) {
            second_thoughts::draw(&mut plan, &mut Rng::seed_from_u64(seed.reverse_bits()));
        }
        // A race's result is exact only without faults.
        if only.contains(&Kind::Succession) {
            plan.disturb_all(ALWAYS);
            plan.races.clear();
            // So that appeals are under way through several handovers.
            if seed / 2 % 3 == 2 {
                faults::draw_ambush(&mut plan, choices, traded);
            }
        } else if plan.races.is_empty() || rng.random_bool(0.8) {
            faults::draw(&mut plan, rng, traded, only);
        }
        if rng.random_ratio(1, 6) {
            workload::draw_stale_claims(&mut plan, rng, traded);
        }
        plan.follows_up = rng.random_ratio(1, 3);
        if plan.follows_up {
            spending::draw(&mut plan, rng);
        }
        if !plain && !only.contains(&Kind::Succession) {
            if plan.faults.is_empty() && !plan.races.is_empty() {
                workload::draw_rivals_of_two_homes(&mut plan, choices, traded);
            }
            if !plan.faults.is_empty() {
                workload::draw_latecomers(&mut plan, &mut Rng::seed_from_u64(!seed ^ 1));
            }
            if seed % 5 == 4 && plan.races.is_empty() {
                reductions::draw(&mut plan, &mut Rng::seed_from_u64(!seed ^ 16));
            }
            if lists && seed % 3 == 1 && plan.races.is_empty() && plan.over_faulted.is_none() {
                listings::draw(&mut plan, &mut Rng::seed_from_u64(!seed ^ 2));
            }
            options::draw_privacy(&mut plan, choices);
            if lists && seed % 6 == 5 && plan.races.is_empty() && plan.over_faulted.is_none() {
                listings::draw_newcomer(&mut plan, &mut Rng::seed_from_u64(!seed ^ 2));
            }
        }
        let ends =
            plan.faults.iter().map(|(from, to, _)| if *to == Micros::MAX { from } else { to });
        let sent = plan.calls.iter().map(|(at, call)| match call {
            Call::Act(act) => at + act.held_for,
            _ => *at,
        });
        plan.healed_at = ends.copied().chain(sent).max().unwrap_or(0) + 1;
        plan
    }

    /// No action's id changes.
    pub fn make_private(&mut self) {
        let file = GenesisFile { test_network: false, ..GenesisFile::clone(&self.network.genesis) };
        let private = Genesis::new(file).expect("it was in range");
        self.network.genesis.newcomers().for_each(|it| _ = private.learn_newcomer(it));
        self.network.genesis = private.into();
    }

    /// Has every market delay cancels. This makes another network, so it comes before any call.
    pub fn delay_cancels(&mut self, delay: Millis) {
        let mut file = GenesisFile::clone(&self.network.genesis);
        file.cancel_delays =
            file.markets.iter().filter(|_| delay > 0).map(|it| (it.name.clone(), delay)).collect();
        self.network.genesis = Genesis::new(file).expect("the delay is in range").into();
    }

    /// Whether `peer` keeps the rules with one key, in one process. It may still lose its disk.
    pub fn is_honest(&self, peer: PeerId) -> bool {
        !self.faults.iter().any(|(_, _, fault)| match fault {
            Fault::Lie(other, _) | Fault::Replace(other) => *other == peer,
            Fault::Twins(peers) => peers.contains(&peer),
            _ => false,
        })
    }

    /// Whether all of `group`'s clocks may be wrong.
    pub fn has_wrong_time(&self, group: GroupId) -> bool {
        self.clock_errors(group).next().is_some()
    }

    /// Whether all of them may be ahead.
    pub fn has_fast_time(&self, group: GroupId) -> bool {
        self.clock_errors(group).any(|error| error > 0)
    }

    fn clock_errors(&self, group: GroupId) -> impl Iterator<Item = i64> {
        self.faults.iter().filter_map(move |(_, _, fault)| match fault {
            Fault::Clock(peers, error) if peers.len() > 1 && peers[0].group() == group => {
                Some(*error)
            }
            _ => None,
        })
    }

    pub fn replaces(&self, peer: PeerId) -> bool {
        self.faults
            .iter()
            .any(|(_, _, fault)| matches!(fault, Fault::Replace(seat) if *seat == peer))
    }

    pub fn groups(&self) -> u16 {
        self.network.genesis.assets.len() as u16
    }
}

pub fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is a choice")
}

/// About `share` of `all`, and at least one.
fn some_of<T: Copy>(rng: &mut Rng, all: &[T], share: f64) -> Vec<T> {
    let mut chosen: Vec<T> = all.iter().copied().filter(|_| rng.random_bool(share)).collect();
    if chosen.is_empty() {
        chosen.push(pick(rng, all));
    }
    chosen
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "seed {}: {} groups, {:?}", self.seed, self.groups(), self.conditions)?;
        let GenesisFile { markets, cancel_delays, timings, .. } = &**self.network.genesis;
        writeln!(f, "{:?}, {timings:?}, delays {cancel_delays:?}, {markets:?}", self.options)?;
        writeln!(f, "faulty {:?}, {:?}", self.faulty, self.outages)?;
        for (from, until, fault) in &self.faults {
            writeln!(f, "fault {from}..{until} {fault:?}")?;
        }
        self.agenda.iter().try_for_each(|it| writeln!(f, "{it:?}"))?;
        self.calls.iter().try_for_each(|(at, call)| writeln!(f, "call {at} {call:?}"))
    }
}
