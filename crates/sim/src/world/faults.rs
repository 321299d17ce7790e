//! Begins and ends the plan's faults, and says what the active ones do.

use super::{Process, Task, World, links::Node};
use crate::plan::{Cut, DiskFate, Fault, Stage};
use anyhow::Result;
use harbourline_store::MemoryDisk;
use harbourline_types::io::{DiskReply, Event};
use harbourline_types::{GroupId, Micros, PeerId, SEATS};
use rand::Rng as _;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Active {
    /// By place in the plan.
    faults: BTreeSet<usize>,
    old_disks: BTreeMap<usize, MemoryDisk>,
    /// The fault that started each twin process.
    twins: BTreeMap<usize, usize>,
    /// Pairs of processes, lower first, that twins keep from ever meeting.
    strangers: BTreeMap<(usize, usize), usize>,
}

impl<'a> World<'a> {
    pub(super) fn schedule_faults(&mut self) {
        for (index, (from, until, fault)) in self.plan.faults.iter().enumerate() {
            if let Fault::Crash(_, DiskFate::RolledBack(at)) = fault {
                self.schedule(*at, Task::CopyDisk(index));
            }
            if let (0, Fault::Clock(..)) = (from, fault) {
                self.faults.faults.insert(index);
            }
            self.schedule(*from, Task::Begin(index));
            self.schedule(*until, Task::End(index));
        }
    }

    fn active(&self) -> impl Iterator<Item = &'a Fault> {
        self.faults.faults.iter().map(|index| &self.plan.faults[*index].2)
    }

    pub(super) fn copy_disk(&mut self, index: usize) {
        if let Fault::Crash(peers, _) = &self.plan.faults[index].2 {
            self.faults.old_disks.insert(index, self.processes[peers[0].index()].disk.clone());
        }
    }

    pub(super) fn begin(&mut self, index: usize) -> Result<()> {
        let fault = &self.plan.faults[index].2;
        self.log(format_args!("begins: {fault:?}"));
        self.faults.faults.insert(index);
        match fault {
            Fault::Crash(peers, fate) => {
                peers.iter().for_each(|peer| self.crash(index, *peer, *fate))
            }
            Fault::Lie(peer, _) => self.set_lie(peer.index()),
            Fault::Rot(peer) => self.rot(*peer),
            Fault::Replace(peer) => self.approve(*peer),
            Fault::Twins(peers) => self.start_twins(index, peers)?,
            _ => {}
        }
        Ok(())
    }

    pub(super) fn end(&mut self, index: usize) -> Result<()> {
        let fault = &self.plan.faults[index].2;
        self.log(format_args!("ends: {fault:?}"));
        self.faults.faults.remove(&index);
        match fault {
            Fault::Crash(peers, _) => {
                for peer in peers {
                    if !self
                        .active()
                        .any(|f| matches!(f, Fault::Crash(down, _) if down.contains(peer)))
                    {
                        self.start(peer.index())?;
                    }
                }
            }
            Fault::Lie(peer, _) => self.set_lie(peer.index()),
            Fault::Replace(peer) => {
                let crashes = &self.plan.faults;
                self.faults.old_disks.retain(|fault, _| !matches!(&crashes[*fault].2, Fault::Crash(down, _) if down.contains(peer)));
                self.hand_over(*peer)?;
            }
            Fault::Twins(_) => {
                self.faults.strangers.retain(|_, cause| *cause != index);
                let twins =
                    self.faults.twins.clone().into_iter().filter(|(_, cause)| *cause == index);
                twins.for_each(|(twin, _)| self.kill(twin));
            }
            _ => {}
        }
        (0..self.processes.len()).for_each(|process| self.wake(Node::Process(process), self.now));
        self.mend_links();
        Ok(())
    }

    fn crash(&mut self, index: usize, peer: PeerId, fate: DiskFate) {
        self.kill(peer.index());
        let disk = &mut self.processes[peer.index()].disk;
        match fate {
            DiskFate::Kept => {}
            DiskFate::Wiped => *disk = MemoryDisk::default(),
            DiskFate::Corrupted => disk.corrupt(&mut self.rng),
            DiskFate::RolledBack(_) => {
                *disk = self.faults.old_disks.remove(&index).unwrap_or_default();
                disk.crash(&mut self.rng);
            }
        }
    }

    /// Spoils some of the commits that two sound members also have.
    fn rot(&mut self, peer: PeerId) {
        let mut history = std::mem::take(&mut self.processes[peer.index()].disk.history);
        let is_sound = |id: PeerId| id.group() == peer.group() && !self.plan.faulty.contains(&id);
        let sound: Vec<_> = self.processes.iter().filter(|other| is_sound(other.id)).collect();
        let (newest, share) = (history.keys().next_back().copied(), self.rng.random());
        history.retain(|height, _| {
            let copies = sound.iter().filter(|other| other.disk.history.contains_key(height));
            Some(*height) == newest || copies.count() < 2 || !self.rng.random_bool(share)
        });
        self.processes[peer.index()].disk.history = history;
        self.tell(peer.index(), Event::Disk(DiskReply::HistoryLost));
    }

    /// Starts a running peer again on an empty disk.
    pub fn wipe(&mut self, peer: PeerId) -> Result<()> {
        self.log(format_args!("wipes {peer}"));
        self.kill(peer.index());
        self.processes[peer.index()].disk = MemoryDisk::default();
        self.start(peer.index()).map(|()| self.mend_links())
    }

    fn start_twins(&mut self, index: usize, peers: &[PeerId]) -> Result<()> {
        let (first, is_fork) = (self.processes.len(), peers.len() == SEATS);
        // A fork shows each other group one side. A lone twin is heard by whoever happens to.
        let sides: Vec<bool> =
            self.plan.network.genesis.groups().map(|_| self.rng.random()).collect();
        for (twin, peer) in (first..).zip(peers) {
            let mut process = Process::new(*peer, self.processes[peer.index()].key.clone());
            process.disk = self.processes[peer.index()].disk.clone();
            process.disk.crash(&mut self.rng);
            self.processes.push(process);
            self.faults.twins.insert(twin, index);
            for other in 0..first {
                let id = self.processes[other].id;
                let unheard = match (is_fork, self.rng.random_range(0..3)) {
                    _ if peers.contains(&id) => twin,
                    (true, _) if sides[id.group().index()] => twin,
                    (false, 0) => twin,
                    (true, _) | (false, 1) => peer.index(),
                    _ => continue,
                };
                self.faults.strangers.insert((unheard.min(other), unheard.max(other)), index);
            }
        }
        (first..self.processes.len()).try_for_each(|twin| self.start(twin))
    }

    pub(super) fn set_lie(&mut self, process: usize) {
        let id = self.processes[process].id;
        let lie = self.active().find_map(|fault| match fault {
            Fault::Lie(liar, lie) if *liar == id => Some(*lie),
            _ => None,
        });
        if let Some(peer) = &mut self.processes[process].peer {
            peer.simulate_lie(lie);
            self.wake(Node::Process(process), self.now);
        }
    }

    fn peer_of(&self, node: Node) -> Option<PeerId> {
        if let Node::Process(process) = node { Some(self.processes[process].id) } else { None }
    }

    pub(super) fn are_strangers(&self, one: usize, other: usize) -> bool {
        self.faults.strangers.contains_key(&(one.min(other), one.max(other)))
    }

    pub(super) fn is_blocked(&self, from: Node, to: Node) -> bool {
        if let (Node::Process(from), Node::Process(to)) = (from, to)
            && self.are_strangers(from, to)
        {
            return true;
        }
        let (from, to) = (self.peer_of(from), self.peer_of(to));
        self.active().any(|fault| {
            let Fault::Cut(Cut { inside, outside, blocks_in, blocks_out }) = fault else {
                return false;
            };
            let among = |peers: &Vec<_>, peer: Option<_>| peer.is_some_and(|p| peers.contains(&p));
            let beyond =
                |peer| outside.as_ref().map_or(!among(inside, peer), |out| among(out, peer));
            (*blocks_out && among(inside, from) && beyond(to))
                || (*blocks_in && among(inside, to) && beyond(from))
        })
    }

    pub(super) fn is_paused(&self, peer: PeerId) -> bool {
        self.active().any(|fault| matches!(fault, Fault::Pause(peers) if peers.contains(&peer)))
    }

    pub(super) fn is_forging(&self, group: GroupId) -> bool {
        self.active().any(|fault| matches!(fault, Fault::Forge(forger) if *forger == group))
    }

    pub(super) fn ambushed(&self) -> Option<&'a [Stage]> {
        self.active().find_map(|fault| {
            if let Fault::Ambush(stages) = fault { Some(&stages[..]) } else { None }
        })
    }

    pub(super) fn loss(&self) -> f64 {
        let share = |fault: &Fault| if let Fault::Loss(share) = fault { *share } else { 0.0 };
        self.active().map(share).fold(0.0, f64::max)
    }

    pub(super) fn slowness(&self, node: Node) -> Micros {
        let extra = |fault: &Fault| match (fault, self.peer_of(node)) {
            (Fault::Slow(peers, extra), Some(peer)) if peers.contains(&peer) => *extra,
            _ => 0,
        };
        self.active().map(extra).max().unwrap_or(0)
    }

    pub(super) fn sync_delay(&self, peer: PeerId) -> Micros {
        let extra = |fault: &Fault| match fault {
            Fault::SlowDisk(slow, extra) if *slow == peer => *extra,
            _ => 0,
        };
        self.active().map(extra).max().unwrap_or(0)
    }

    pub(super) fn clock_error(&self, peer: PeerId) -> i64 {
        let error = |fault: &Fault| match fault {
            Fault::Clock(peers, error) if peers.contains(&peer) => *error,
            _ => 0,
        };
        self.active().map(error).sum()
    }

    pub(super) fn client_clock_error(&self, client: usize) -> i64 {
        let error = |fault: &Fault| match fault {
            Fault::ClientClock(wrong, error) if *wrong == client => *error,
            _ => 0,
        };
        self.active().map(error).sum()
    }
}
