//! Applies a trace's faults to this host's peers.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use harbourline_trace::{self as trace, Fault, FaultKind};
use harbourline_types::{GroupId, PeerId, QUORUM, SEATS, io::Lie};

use super::plan::Plan;
use crate::network::{Conditions, Network, data_dir, disk};

/// A rollback's copy is begun this long before the kill, which leaves it a second to finish.
const COPY_AHEAD: Duration = Duration::from_secs(6);
/// A slow host's peers freeze and run for this long in turn, as under a busy hypervisor.
const SLICE: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    CopyDisks,
    Begin,
    End,
}

/// How long before the trace's start the first of its faults needs something done.
pub fn lead_time(faults: &[(u64, Fault)]) -> Duration {
    let rollback = faults.iter().find(|(_, fault)| fault.kind == FaultKind::Rollback);
    rollback.map_or(Duration::ZERO, |&(at_us, _)| {
        COPY_AHEAD.saturating_sub(Duration::from_micros(at_us))
    })
}

/// The peers that lie at any time.
pub fn liars(faults: &[(u64, Fault)]) -> BTreeSet<PeerId> {
    let lies = faults.iter().filter(|(_, fault)| fault.kind == FaultKind::Lie);
    lies.flat_map(|(_, fault)| &fault.peers).map(|peer| PeerId(*peer as u16)).collect()
}

/// Begins and ends each fault at its time, and returns after the last.
pub fn apply(plan: &Plan, start: Instant, network: &mut Network) -> anyhow::Result<()> {
    let (faults, peers) = (&plan.faults, plan.setup.peers());
    let mut steps = BTreeSet::new();
    for (number, (at_us, fault)) in faults.iter().enumerate() {
        let begins = start + Duration::from_micros(*at_us);
        steps.insert((begins, number, Step::Begin));
        steps.insert((begins + Duration::from_millis(fault.for_ms), number, Step::End));
        if fault.kind == FaultKind::Rollback {
            steps.insert((begins - COPY_AHEAD, number, Step::CopyDisks));
        }
    }
    let scratch = network.dir().join("old-disks");
    let mut saboteur =
        Saboteur { network, peers, scratch, active: BTreeMap::new(), copies: BTreeMap::new() };
    for (at, number, step) in steps {
        saboteur.wait_until(at)?;
        let fault = &faults[number].1;
        saboteur.step(step, number, fault).with_context(|| format!("cannot apply {fault:?}"))?;
    }
    if saboteur.scratch.exists() {
        fs::remove_dir_all(&saboteur.scratch)?;
    }
    Ok(())
}

struct Saboteur<'a> {
    network: &'a mut Network,
    peers: usize,
    scratch: PathBuf,
    active: BTreeMap<usize, &'a Fault>,
    copies: BTreeMap<(usize, PeerId), JoinHandle<io::Result<()>>>,
}

impl<'a> Saboteur<'a> {
    /// Meanwhile it takes half of their time from the peers of a slow host.
    fn wait_until(&mut self, at: Instant) -> anyhow::Result<()> {
        let slow = self.slow_peers();
        while !slow.is_empty() && Instant::now() + 2 * SLICE < at {
            for is_frozen in [true, false] {
                for &peer in &slow {
                    let mut wanted = conditions(self.active.values().copied(), peer, self.peers);
                    wanted.paused |= is_frozen;
                    self.network.impose(peer, wanted)?;
                }
                thread::sleep(SLICE);
            }
        }
        thread::sleep(at.saturating_duration_since(Instant::now()));
        Ok(())
    }

    fn slow_peers(&self) -> Vec<PeerId> {
        let faults = self.active.values().filter(|fault| fault.kind == FaultKind::SlowHost);
        let named = faults.flat_map(|fault| &fault.peers).map(|&peer| PeerId(peer as u16));
        let named: Vec<_> = named.filter(|&peer| self.network.runs(peer)).collect();
        let here = self.network.peers();
        if named.is_empty() || here.len() == self.peers { named } else { here }
    }

    fn step(&mut self, step: Step, number: usize, fault: &'a Fault) -> anyhow::Result<()> {
        let named = fault.peers.iter().map(|&peer| PeerId(peer as u16));
        let peers: Vec<PeerId> = named.filter(|&peer| self.network.runs(peer)).collect();
        match step {
            Step::CopyDisks => peers.iter().for_each(|&peer| self.start_copy(number, peer)),
            Step::Begin => drop(self.active.insert(number, fault)),
            Step::End => drop(self.active.remove(&number)),
        }
        for &peer in &peers {
            if step == Step::End && matches!(fault.kind, FaultKind::Wipe | FaultKind::Rollback) {
                self.swap_disk(number, peer)?;
            }
            self.network
                .impose(peer, conditions(self.active.values().copied(), peer, self.peers))?;
        }
        Ok(())
    }

    fn start_copy(&mut self, number: usize, peer: PeerId) {
        let (from, to) =
            (data_dir(self.network.dir(), peer), self.scratch.join(format!("{number}-{peer}")));
        self.copies.insert((number, peer), thread::spawn(move || disk::copy(&from, &to)));
    }

    /// Puts the fault's copy, or else nothing, in the place of a dead peer's data. The data is only
    /// moved aside for now, since deleting it could make the next step late.
    fn swap_disk(&mut self, number: usize, peer: PeerId) -> anyhow::Result<()> {
        let replacement = self.scratch.join(format!("{number}-{peer}"));
        if let Some(copying) = self.copies.remove(&(number, peer)) {
            copying.join().map_err(|_| anyhow!("copying peer {peer}'s disk failed"))??;
        }
        fs::create_dir_all(&replacement)?;
        let data = data_dir(self.network.dir(), peer);
        fs::rename(&data, replacement.with_extension("lost"))?;
        Ok(fs::rename(&replacement, &data)?)
    }
}

/// What all the `active` faults together mean for `peer`, one of `peers`, so that faults may overlap.
fn conditions<'a>(
    active: impl Iterator<Item = &'a Fault>,
    peer: PeerId,
    peers: usize,
) -> Conditions {
    let mut conditions = Conditions::default();
    for fault in active.filter(|fault| fault.peers.contains(&peer.index())) {
        match fault.kind {
            FaultKind::Pause => conditions.paused = true,
            FaultKind::Kill | FaultKind::Wipe | FaultKind::Rollback => conditions.dead = true,
            FaultKind::SlowDisk => conditions.slow_disk = true,
            FaultKind::SlowHost => {}
            FaultKind::Lie => conditions.lie = fault.how.map(lie),
            FaultKind::Partition => {
                let others = (0..peers).filter(|other| !fault.peers.contains(other));
                conditions
                    .cut_off_from
                    .get_or_insert_default()
                    .extend(others.map(|other| PeerId(other as u16)));
            }
        }
    }
    conditions
}

/// The spans of the trace, in microseconds, in which faults leave `group` without a quorum.
pub fn outages(faults: &[(u64, Fault)], group: GroupId) -> Vec<Range<u64>> {
    let span = |(at_us, fault): &(u64, Fault)| *at_us..at_us + fault.for_ms * 1000;
    let keeps_on = [FaultKind::Lie, FaultKind::SlowDisk, FaultKind::SlowHost];
    let silencing = || faults.iter().filter(|(_, fault)| !keeps_on.contains(&fault.kind));
    let is_out = |at_us: u64| {
        let active = silencing().filter(|fault| span(fault).contains(&at_us));
        let silent = active
            .flat_map(|(_, fault)| &fault.peers)
            .filter(|&peer| peer / SEATS == group.index());
        silent.collect::<BTreeSet<_>>().len() > SEATS - QUORUM
    };
    let edges: BTreeSet<u64> =
        silencing().map(span).flat_map(|span| [span.start, span.end]).collect();
    let spans = edges.iter().zip(edges.iter().skip(1)).map(|(&from, &until)| from..until);
    spans.filter(|span| is_out(span.start)).collect()
}

fn lie(how: trace::Lie) -> Lie {
    match how {
        trace::Lie::Equivocate => Lie::Equivocate,
        trace::Lie::Censor => Lie::Censor,
        trace::Lie::Delay => Lie::Delay,
        trace::Lie::Forge => Lie::Forge,
        trace::Lie::Replay => Lie::Replay,
        trace::Lie::Bloat => Lie::Bloat,
        trace::Lie::StaleBook => Lie::StaleBook,
        trace::Lie::Flood => Lie::Flood,
        trace::Lie::Jump => Lie::Jump,
        trace::Lie::JumpLate => Lie::JumpLate,
        trace::Lie::JumpPadding => Lie::JumpPadding,
        trace::Lie::JumpTwice => Lie::JumpTwice,
        trace::Lie::JumpVoiding => Lie::JumpVoiding,
        trace::Lie::JumpBaiting => Lie::JumpBaiting,
        trace::Lie::JumpBurying => Lie::JumpBurying,
        trace::Lie::DropSeals => Lie::DropSeals,
        trace::Lie::FalseParts => Lie::FalseParts,
        trace::Lie::NoParts => Lie::NoParts,
        trace::Lie::BadSeals => Lie::BadSeals,
        trace::Lie::BadDeals => Lie::BadDeals,
        trace::Lie::LastLook => Lie::LastLook,
        trace::Lie::HoldClaims => Lie::HoldClaims,
        trace::Lie::TipOff => Lie::TipOff,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_is_out_only_while_two_of_its_members_are() {
        let kill = |peer| Fault { kind: FaultKind::Kill, peers: vec![peer], for_ms: 5, how: None };
        let faults = [(0, kill(4)), (1000, kill(0)), (3000, kill(5))];
        assert_eq!(outages(&faults, GroupId(0)), []);
        assert_eq!(outages(&faults, GroupId(1)), [Range { start: 3000, end: 5000 }]);
    }

    #[test]
    fn overlapping_faults_add_up() {
        let fault =
            |kind, peers: &[usize]| Fault { kind, peers: peers.to_vec(), for_ms: 1, how: None };
        let faults = [
            fault(FaultKind::Partition, &[0, 1, 2]),
            fault(FaultKind::Partition, &[1, 2, 3]),
            fault(FaultKind::Wipe, &[1]),
        ];
        let cut_off_from = Some([0, 3, 4].map(PeerId).into());
        let expected = Conditions { dead: true, cut_off_from, ..Conditions::default() };
        assert_eq!(conditions(faults.iter(), PeerId(1), 5), expected);
        assert_eq!(conditions(faults.iter(), PeerId(4), 5), Conditions::default());
    }
}
