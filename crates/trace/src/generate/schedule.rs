//! When things happen: the warm-up, the arrivals with their bursts, and the window of trouble.

use std::ops::Range;

use rand::Rng;

use super::{Random, Spec, Stream, Victims, exponential};
use crate::placement::{RESTING_SEAT, placement};
use crate::{Fault, FaultKind, GROUP_SIZE, Op, Setup, Timed};

pub(super) const SECOND: u64 = 1_000_000;
/// One slot in each second, chosen at random, runs at ten times the mean rate.
pub(super) const BURST_US: u64 = 10_000;
const BURST_FACTOR: f64 = 10.0;
const SURGE_FACTOR: f64 = 3.0;
const RECOVERY_US: u64 = 5 * SECOND;

/// What is added to a line's tag before the window, in it, for 5 s after it, and from then on.
pub(super) const PHASE_SUFFIXES: [&str; 4] = ["", "-during", "-recovering", "-after"];

#[derive(Clone)]
pub(super) struct Timeline {
    pub load: Range<u64>,
    /// When the fault or surge holds.
    window: Option<Range<u64>>,
}

impl Timeline {
    pub fn new(spec: &Spec) -> Self {
        let start = match spec.resting() {
            0 => 0,
            resting => (resting.div_ceil(spec.warmup_rate()) + 1) * SECOND,
        };
        let span = u64::from(spec.seconds) * SECOND;
        let given = |seconds: Option<u32>| seconds.map(|seconds| u64::from(seconds) * SECOND);
        let opens = start + given(spec.window_at).unwrap_or(span / 4 / BURST_US * BURST_US);
        let usual = if spec.surge { 10 * SECOND } else { 30 * SECOND };
        let length = given(spec.window).unwrap_or(usual.min(span / 2));
        let window = (spec.surge || spec.fault.is_some()).then_some(opens..opens + length);
        Timeline { load: start..start + span, window }
    }

    /// The position in [`PHASE_SUFFIXES`] for a line at `at_us`.
    pub fn phase(&self, at_us: u64) -> usize {
        let Some(Range { start, end }) = self.window else { return 0 };
        [start, end, end + RECOVERY_US].partition_point(|&edge| edge <= at_us)
    }

    pub fn fault(&self, spec: &Spec, setup: &Setup, big_traders: &[u32]) -> Option<Timed> {
        let (kind, window) = (spec.fault?, self.window.as_ref()?);
        let how = (kind == FaultKind::Lie).then_some(spec.how);
        let fault = Fault {
            kind,
            peers: victims(spec, setup, big_traders),
            for_ms: (window.end - window.start) / 1000,
            how,
        };
        Some(Timed { at_us: window.start, tag: None, op: Op::Fault(fault) })
    }
}

/// The busiest group always loses a member that is at work, never the resting one.
fn victims(spec: &Spec, setup: &Setup, big_traders: &[u32]) -> Vec<usize> {
    let mut random = Stream::Faults.of(spec);
    let groups = usize::from(spec.assets);
    let busiest = random.random_range(0..RESTING_SEAT);
    let others = match spec.victims {
        Victims::EachGroup => groups - 1,
        Victims::TwoPercent => (groups * GROUP_SIZE).div_ceil(50) - 1,
        Victims::Machine => {
            let machine_of = placement(setup, big_traders, spec.machines.into(), 1);
            let hosted = |&peer: &usize| machine_of[peer] == machine_of[busiest];
            return (0..groups * GROUP_SIZE).filter(hosted).collect();
        }
        Victims::HotMember => 0,
        Victims::HalfGroup => return (0..GROUP_SIZE / 2).collect(),
        Victims::Group => return (0..GROUP_SIZE).collect(),
        Victims::ThirdOfGroups => {
            return (0..groups * GROUP_SIZE).filter(|peer| peer / GROUP_SIZE % 3 == 1).collect();
        }
    };
    let others = rand::seq::index::sample(&mut random, groups - 1, others);
    let member = |other| (other + 1) * GROUP_SIZE + random.random_range(0..GROUP_SIZE);
    let mut peers: Vec<_> = others.iter().map(member).chain([busiest]).collect();
    peers.sort_unstable();
    peers
}

/// The times of the ordinary offers and cancels: a Poisson process whose rate changes by slot.
pub(super) struct Arrivals {
    random: Random,
    timeline: Timeline,
    surge: bool,
    mean_per_us: f64,
    now_us: f64,
    slot_end_us: u64,
    slot_per_us: f64,
    burst_at_us: u64,
}

impl Arrivals {
    pub fn new(spec: &Spec, timeline: &Timeline) -> Self {
        Arrivals {
            random: Stream::Arrivals.of(spec),
            timeline: timeline.clone(),
            surge: spec.surge,
            mean_per_us: f64::from(spec.rate) / SECOND as f64,
            now_us: 0.0,
            slot_end_us: timeline.load.start,
            slot_per_us: 0.0,
            burst_at_us: 0,
        }
    }

    fn open_slot(&mut self) {
        const SLOTS: u64 = SECOND / BURST_US;
        const CALM_FACTOR: f64 = (SLOTS as f64 - BURST_FACTOR) / (SLOTS - 1) as f64;
        let start = self.slot_end_us;
        if start.is_multiple_of(SECOND) {
            self.burst_at_us = start + self.random.random_range(0..SLOTS) * BURST_US;
        }
        let burst = if start == self.burst_at_us { BURST_FACTOR } else { CALM_FACTOR };
        let surge = if self.surge && self.timeline.phase(start) == 1 { SURGE_FACTOR } else { 1.0 };
        self.slot_per_us = self.mean_per_us * burst * surge;
        (self.now_us, self.slot_end_us) = (start as f64, start + BURST_US);
    }
}

impl Iterator for Arrivals {
    type Item = u64;

    fn next(&mut self) -> Option<u64> {
        loop {
            self.now_us += exponential(&mut self.random, 1.0 / self.slot_per_us);
            if self.now_us < self.slot_end_us as f64 {
                return Some(self.now_us as u64);
            }
            if self.slot_end_us >= self.timeline.load.end {
                return None;
            }
            self.open_slot();
        }
    }
}
