//! The replacement of a member, and the keys that each peer expects of the others.

use super::{Task, World, links::Node};
use crate::MILLISECOND;
use anyhow::Result;
use harbourline_store::MemoryDisk;
use harbourline_types::{Committee, Consent, Member, PeerId, Seat, SecretKey, fixture::peer_key};

fn successor(peer: PeerId) -> SecretKey {
    peer_key(PeerId(u16::MAX - peer.0))
}

impl World<'_> {
    /// The other three members approve `peer`'s successor, again and again until the epoch ends.
    pub(super) fn approve(&mut self, peer: PeerId) {
        let (group, seat, genesis) = (peer.group(), peer.seat(), &self.plan.network.genesis);
        let mut members = self.processes.iter().filter(|process| process.id.group() == group);
        if members.any(|process| process.reseated.contains_key(&peer)) {
            return;
        }
        let founder = genesis.assets[group.index()].members[seat.index()].clone();
        let member = Member { key: successor(peer).public(), ..founder };
        for by in Seat::ALL.into_iter().filter(|by| *by != seat) {
            let candidate = Some(member.clone());
            let consent = Consent { group, by, sequence: 1, seat, candidate, is_running: false };
            self.client(0)
                .0
                .approve(&consent.sign(genesis.id(), &peer_key(PeerId::new(group, by))));
        }
        self.schedule(self.now + 400 * MILLISECOND, Task::Approve(peer));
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
    pub(super) fn reseat(&mut self, process: usize, committee: &Committee) {
        for new in committee.lineage().iter().map(|handover| &handover.replacement) {
            self.processes[process]
                .reseated
                .insert(PeerId::new(new.group, new.seat), new.member.key);
        }
        for other in 0..self.processes.len() {
            if !self.recognises(process, other) {
                self.reset(Node::Process(process), Node::Process(other));
            }
        }
        self.mend_links();
    }

    /// Whether each of two peers finds the key that it expects.
    pub(super) fn shake_hands(&self, from: Node, to: Node) -> bool {
        let (Node::Process(from), Node::Process(to)) = (from, to) else { return true };
        self.recognises(from, to) && self.recognises(to, from)
    }

    fn recognises(&self, process: usize, other: usize) -> bool {
        let other = &self.processes[other];
        let founder = self.plan.network.genesis.member(other.id).map(|member| &member.key);
        self.processes[process].reseated.get(&other.id).or(founder) == Some(&other.key.public())
    }
}
