//! The replacement of a member, and the keys that each peer expects of the others.

use super::{Task, World, links::Node};
use crate::MILLISECOND;
use anyhow::Result;
use harbourline_store::MemoryDisk;
use harbourline_types::{
    Candidates, Committee, Consent, Member, PeerId, Seat, SecretKey, fixture, io::Event,
};
use std::sync::Arc;

fn successor(peer: PeerId) -> SecretKey {
    fixture::successor_key(peer, 1)
}

impl World<'_> {
    /// The other three members approve `peer`'s successor, again and again until the epoch ends.
    pub(super) fn approve(&mut self, peer: PeerId) {
        if self.is_handed_over(peer) {
            return;
        }
        let (group, seat, genesis) = (peer.group(), peer.seat(), &self.plan.network.genesis);
        let founder = genesis[group].members[seat.index()].clone();
        let member = Member { key: successor(peer).public(), ..founder };
        for by in Seat::ALL.into_iter().filter(|by| *by != seat) {
            let process = &self.processes[PeerId::new(group, by).index()];
            let Some(Candidates { sequences, all }) =
                process.peer.as_ref().map(|own| own.status().candidates)
            else {
                continue;
            };
            if all.iter().any(|each| each.seat == seat && each.approved_by.contains(&by)) {
                continue;
            }
            let (sequence, candidate) = (sequences[by.index()] + 1, Some(member.clone()));
            let consent = Consent { group, by, sequence, seat, candidate, is_running: false };
            let signed = consent.sign(genesis.id(), &process.key);
            self.client(0).0.approve(&signed);
        }
        self.schedule(self.now + 400 * MILLISECOND, Task::Approve(peer));
    }

    /// Whether any member knows that `peer`'s successor holds the seat.
    pub(super) fn is_handed_over(&self, peer: PeerId) -> bool {
        let mut members =
            self.processes.iter().filter(|process| process.id.group() == peer.group());
        members.any(|process| process.expected(peer) == Some(successor(peer).public()))
    }

    /// The successor takes the place of `peer`'s process.
    pub(super) fn hand_over(&mut self, peer: PeerId) -> Result<()> {
        let was_up = self.is_alive(Node::Process(peer.index()));
        self.kill(peer.index());
        let process = &mut self.processes[peer.index()];
        (process.key, process.disk) = (successor(peer), MemoryDisk::default());
        if was_up { self.start(peer.index()) } else { Ok(()) }
    }

    /// `process` now expects these members' keys, and drops any link with another.
    pub(super) fn reseat(&mut self, process: usize, committee: Arc<Committee>) {
        self.processes[process].committees.insert(committee.group(), committee);
        for other in 0..self.processes.len() {
            if !self.recognises(process, other) {
                self.reset(Node::Process(process), Node::Process(other));
            }
        }
        self.mend_links();
    }

    /// Whether each of two peers finds the key that it expects. If not, each is shown the other's
    /// handovers of both groups, as in a greeting.
    pub(super) fn shake_hands(&mut self, from: Node, to: Node) -> bool {
        let (Node::Process(from), Node::Process(to)) = (from, to) else { return true };
        if self.recognises(from, to) && self.recognises(to, from) {
            return true;
        }
        let groups = [from, to].map(|process| self.processes[process].id.group());
        for (teller, hearer) in [(from, to), (to, from)] {
            let known = groups.map(|group| self.processes[teller].committees.get(&group).cloned());
            for committee in known.into_iter().flatten() {
                self.tell(hearer, Event::Lineage(committee.lineage().to_vec()));
            }
        }
        false
    }

    fn recognises(&self, process: usize, other: usize) -> bool {
        let other = &self.processes[other];
        let (genesis, group) = (&self.plan.network.genesis, other.id.group());
        let is_known = genesis.is_founder(group) || self.processes[process].id.group() == group;
        let founder = genesis.member(other.id).filter(|_| is_known).map(|member| member.key);
        self.processes[process].expected(other.id).or(founder) == Some(other.key.public())
    }
}
