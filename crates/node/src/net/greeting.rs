//! How two peers learn who the other is (T3).
//!
//! Each first sends the handovers of its own group and of the other's, and then its hello. So a
//! seat's new holder can prove itself to a peer that has never heard of it, and a retired one is
//! told.

use super::{Id, Network, Role, links::Stage};
use harbourline_link::tls;
use harbourline_link::wire::{Agreement, Mismatch, Notice};
use harbourline_types::{
    Committee, GroupId, Handover, Kinship, Member, PeerId, Rules, Seat, codec, io::Event, kinship,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Bytes in a frame from someone who is not yet known. The largest handover fits.
pub const MAX_BYTES: usize = 1024;
/// The rules of a mate that does not state its own.
const UNSTATED: Rules = Rules(5);

#[derive(Serialize, Deserialize)]
enum Greeting {
    Handover(Box<Handover>),
    Hello {
        peer: PeerId,
        run: u64,
    },
    /// The hello between members of one group, who must run the same rules (V6).
    Mate {
        peer: PeerId,
        run: u64,
        rules: Rules,
        may_be_twin: bool,
    },
    /// From one who has proved this peer's own key, and wants a client's session.
    Operator,
    /// In place of a mate's hello: it has a link to another process with this peer's key.
    Taken,
}

/// The first frame of an operator's session, for which a peer keeps room beyond its limits.
pub fn operator_greeting() -> Vec<u8> {
    codec::encode(&Greeting::Operator)
}

impl Network {
    /// The holder of a seat of this network.
    pub(super) fn member(&self, peer: PeerId) -> &Member {
        let is_mate = peer.group() == self.mates.group();
        let committee = if is_mate { &self.mates } else { &self.committees[&peer.group()] };
        &committee.members()[peer.seat().index()]
    }

    /// From now on only these members' keys are accepted, unless later ones of another group are known.
    pub fn reseat(&mut self, committee: Arc<Committee>) {
        self.committees.entry(committee.group()).or_insert_with(|| committee.clone());
        let peers = self.links.len().max((committee.group().index() + 1) * Seat::ALL.len());
        self.links.resize_with(peers, || super::Link::new(self.now));
        let changed = self.changing(committee.group(), |net| {
            if committee.group() == net.mates.group() {
                net.mates = committee.clone();
            }
            let known = &net.committees[&committee.group()];
            if kinship(known.lineage(), committee.lineage()) != Kinship::Known {
                net.committees.insert(committee.group(), committee);
            }
        });
        changed.into_iter().for_each(|peer| self.relink(peer));
    }

    /// Makes a change, and returns the seats of `group` that it has given new holders.
    fn changing(&mut self, group: GroupId, change: impl FnOnce(&mut Network)) -> Vec<PeerId> {
        let mut seats = Seat::ALL.map(|seat| PeerId::new(group, seat)).to_vec();
        let before: Vec<_> = seats.iter().map(|peer| self.member(*peer).clone()).collect();
        change(self);
        seats.retain(|peer| *self.member(*peer) != before[peer.seat().index()]);
        for &peer in &seats {
            let Member { firm, key, address } = self.member(peer);
            tracing::info!(%peer, firm, %key, address, "a seat has a new holder");
        }
        seats
    }

    /// Says hello on a connection that we dialled, once TLS is up.
    pub(super) fn greet(&mut self, id: Id, peer: PeerId) {
        let Some(open) = self.connections.get(&id) else { return };
        if open.stream.tls.is_handshaking() {
            return;
        }
        let agreement = Agreement::of(&open.stream.tls);
        if let Some(mismatch) = agreement.mismatch() {
            self.close(id, &mismatch);
            return self.note_mismatch(peer, mismatch);
        }
        self.say_hello(id, peer);
        self.set_role(id, Role::Dialled(peer, Stage::Greeted));
    }

    pub(super) fn say_hello(&mut self, id: Id, to: PeerId) {
        self.say_handovers(id, to);
        let (peer, run, may_be_twin) = (self.settings.id, self.run, self.settings.may_be_twin);
        let hello = match to.group() == peer.group() {
            true => Greeting::Mate { peer, run, rules: Rules::NEWEST, may_be_twin },
            false => Greeting::Hello { peer, run },
        };
        self.say(id, &hello);
    }

    fn say_handovers(&mut self, id: Id, to: PeerId) {
        let mut groups = vec![self.settings.id.group(), to.group()];
        groups.dedup();
        for group in groups {
            let committee = self.committees.get(&group).cloned();
            for handover in committee.iter().flat_map(|committee| committee.lineage()) {
                self.say(id, &Greeting::Handover(Box::new(handover.clone())));
            }
        }
    }

    fn say(&mut self, id: Id, greeting: &Greeting) {
        self.writer(id).into_iter().for_each(|stream| stream.push(&codec::encode(greeting)));
    }

    pub(super) fn take_greeting(&mut self, id: Id, frame: &[u8]) {
        let Some(open) = self.connections.get(&id) else { return };
        let (tls, network) = (&open.stream.tls, self.settings.genesis.id());
        if let (Role::Dialled(peer, _), Agreement::Notice) = (open.role, Agreement::of(tls)) {
            let mismatch = Notice::read(frame, network);
            self.close(id, &mismatch);
            return self.note_mismatch(peer, mismatch);
        }
        let is_accepted = open.role == Role::Accepted;
        let (peer, run, rules, may_be_twin) = match codec::decode(frame) {
            Ok(Greeting::Handover(_) | Greeting::Hello { .. } | Greeting::Mate { .. })
                if self.is_held =>
            {
                return self.close(id, &"this peer has yet to learn its group's members");
            }
            Ok(Greeting::Taken) => return self.take_refusal(id),
            Ok(Greeting::Handover(handover)) => return self.take_handover(id, &handover),
            Ok(Greeting::Hello { peer, run }) => (peer, run, UNSTATED, true),
            Ok(Greeting::Mate { peer, run, rules, may_be_twin }) => (peer, run, rules, may_be_twin),
            Ok(Greeting::Operator)
                if is_accepted && tls::remote_key(tls) == Some(self.settings.key.public()) =>
            {
                return self.open_session(id, open.source, true);
            }
            Ok(Greeting::Operator) | Err(_) => {
                return self.close(id, &"its greeting makes no sense");
            }
        };
        let holds_seat = self.holds_seat(id, peer);
        if holds_seat && (peer.group() != self.mates.group() || rules == Rules::NEWEST) {
            if is_accepted && !may_be_twin && self.probe_other_run(peer, run) {
                self.say(id, &Greeting::Taken);
                return self.end_session(id);
            }
            return self.take_hello(id, peer, run);
        }
        if holds_seat {
            self.note_mismatch(peer, Mismatch::Format(rules));
        }
        if is_accepted {
            self.say_handovers(id, peer);
            self.end_session(id);
        } else {
            self.close(id, &"its key does not hold the seat, or it runs another format");
        }
    }

    fn take_refusal(&mut self, id: Id) {
        if let Some(Role::Dialled(peer, _)) = self.role(id)
            && peer.group() == self.mates.group()
            && self.holds_seat(id, peer)
        {
            self.note_refusal(peer);
        }
        self.close(id, &"it has a link to another peer with this key");
    }

    /// A stranger can make this peer check one bad handover, and then loses its connection.
    fn take_handover(&mut self, id: Id, handover: &Handover) {
        let known = self.committees.get(&handover.replacement.group);
        let Some(known) = known.filter(|known| known.epoch() < handover.replacement.epoch) else {
            return;
        };
        let Some(next) = known.after(self.settings.genesis.id(), handover) else {
            return self.close(id, &"its handovers do not follow from those that are known");
        };
        self.events.push(Event::Lineage(next.lineage().to_vec()));
        let group = next.group();
        for peer in self.changing(group, |net| _ = net.committees.insert(group, Arc::new(next))) {
            // The connection that brings the news may well be to the new holder.
            if self.role(id) != Some(Role::Dialled(peer, Stage::Greeted)) {
                self.relink(peer);
            }
        }
    }

    fn holds_seat(&self, id: Id, peer: PeerId) -> bool {
        self.connections.get(&id).is_some_and(|open| {
            !matches!(open.role, Role::Dialled(dialled, _) if dialled != peer)
                && peer != self.settings.id
                && self.committees.contains_key(&peer.group())
                && tls::remote_key(&open.stream.tls) == Some(self.member(peer).key)
        })
    }
}
