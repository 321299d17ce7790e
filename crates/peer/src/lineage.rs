//! Follows the replacement of members, in this group and in others.

use crate::outbox::links::Priority;
use crate::peer::Peer;
use crate::wire::PeerMessage;
use harbourline_types::io::Effect;
use harbourline_types::{BrokerMessage, Handover, PeerId};

impl Peer {
    /// Adopts a group's handovers if they are valid and go further than those known.
    pub(crate) fn learn_lineage(&mut self, lineage: &[Handover]) {
        let Some(group) = lineage.first().map(|first| first.replacement.group) else { return };
        let known = self.lineages.get(&group).map_or(0, Vec::len);
        if lineage.len() <= known {
            return;
        }
        let Some(committee) = self.member.replica.verifier().committee(group, lineage) else {
            return;
        };
        self.cx.effects.push(Effect::Reseat(committee));
        self.lineages.insert(group, lineage.to_vec());
        self.cx.outbox.sessions.send_to_all(&BrokerMessage::Lineage(lineage.to_vec()));
        // No peer knows a new member's key, so those who do must introduce it: to their
        // counterparts, who tell their own groups.
        let (me, ours) = (self.cx.id, group == self.cx.id.group());
        let listens = |p: &PeerId| p.group() == me.group() || (ours && p.seat() == me.seat());
        for peer in self.cx.genesis.peers().filter(|peer| *peer != me).filter(listens) {
            let message = PeerMessage::Lineage(lineage.to_vec());
            self.cx.outbox.links.send(self.cx.now.monotonic, peer, Priority::Lazy, &message);
        }
    }

    /// Tells a newly connected peer of every handover, since it may have been away.
    pub(crate) fn share_lineages(&mut self, peer: PeerId) {
        for lineage in self.lineages.values() {
            let message = PeerMessage::Lineage(lineage.clone());
            self.cx.outbox.links.send(self.cx.now.monotonic, peer, Priority::Lazy, &message);
        }
    }
}
