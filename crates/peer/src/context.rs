//! What every part of a peer works with: who it is, the time, and the ways out.

use crate::misbehaviour::Misbehaviour;
use crate::outbox::Outbox;
use crate::outbox::links::Priority;
use crate::sampling::Sampler;
use crate::tuning::Tuning;
use crate::wire::PeerMessage;
use harbourline_types::io::{DiskOp, Effect, Now};
use harbourline_types::{Genesis, GroupId, PeerId, Seat};
use serde::Serialize;
use std::sync::Arc;

pub struct Context {
    pub id: PeerId,
    pub genesis: Arc<Genesis>,
    pub tuning: Tuning,
    pub now: Now,
    pub outbox: Outbox,
    pub effects: Vec<Effect>,
    pub counters: Counters,
    pub sampler: Sampler,
    pub liar: Option<Box<dyn Misbehaviour>>,
}

#[derive(Default, Serialize)]
pub struct Counters {
    /// Claims refused with proof that their offers are gone.
    pub stale_refused: u64,
    /// Clients' actions and reads taken on.
    pub brokered: u64,
    /// Inputs sent again by another route.
    pub resent: u64,
    /// Inputs whose senders were told to send fewer.
    pub held: u64,
    /// Inputs turned away.
    pub rejected: u64,
    /// Other groups' stream extracts for which the queue had no room. They come again (R2).
    pub streams_dropped: u64,
    /// Extracts from peers that did not verify.
    pub forged: u64,
    /// Frames from peers that made no sense.
    pub malformed: u64,
    /// Times that a peer was found to flood.
    pub peers_shunned: u64,
    /// Times that it was shown handovers which contradict the known ones.
    pub rival_lineages: u64,
    /// Times that this spare has taken over a member's route.
    pub routes_taken_over: u64,
    /// Times that this member has judged another, or itself, to be out. It was the slowest, or else late, silent
    /// or lying.
    pub warnings_for_slowness: u64,
    pub warnings_for_faults: u64,
    pub frames: u64,
    pub bytes: u64,
}

impl Context {
    pub fn group(&self) -> GroupId {
        self.id.group()
    }

    /// Whether `peer` is in this peer's group.
    pub fn is_mate(&self, peer: PeerId) -> bool {
        peer.group() == self.group()
    }

    pub fn exists(&self, group: GroupId) -> bool {
        self.genesis.asset(group).is_some()
    }

    pub fn send(&mut self, to: PeerId, priority: Priority, message: &PeerMessage) {
        self.outbox.links.send(self.now.monotonic, to, priority, message);
    }

    pub fn disk(&mut self, op: DiskOp) {
        self.effects.push(Effect::Disk(op));
    }

    pub fn tell_group(&mut self, priority: Priority, message: &PeerMessage) {
        let (me, members) = (self.id, Seat::ALL.map(|seat| PeerId::new(self.group(), seat)));
        for other in members.into_iter().filter(|member| *member != me) {
            self.send(other, priority, message);
        }
    }
}
