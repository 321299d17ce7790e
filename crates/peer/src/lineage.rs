//! Follows the replacement of members, in this group and in others (T1).

use crate::outbox::links::Priority;
use crate::peer::Peer;
use crate::wire::PeerMessage;
use harbourline_types::io::Effect;
use harbourline_types::{BrokerMessage, Handover, Kinship, PeerId, group_of};

impl Peer {
    /// Adopts a group's handovers if they are valid and extend those known.
    pub(crate) fn learn_lineage(&mut self, lineage: &[Handover]) {
        match self.roster.learn(self.member.replica.verifier(), lineage) {
            Some(Kinship::Later) => self.announce_lineage(lineage),
            Some(Kinship::Rival) => {
                self.cx.counters.rival_lineages += 1;
                if self.cx.counters.rival_lineages.is_power_of_two() {
                    tracing::error!(?lineage, "retired or faulty keys have signed rival handovers");
                }
            }
            Some(Kinship::Known) | None => {}
        }
    }

    /// Adopts handovers that this peer's own group has ordered, whatever it had heard before.
    pub(crate) fn obey_lineage(&mut self, lineage: &[Handover]) {
        if self.roster.kinship(lineage) != Kinship::Known {
            self.roster.set(lineage);
            self.announce_lineage(lineage);
        }
    }

    /// Each member tells its counterparts in the other groups, who tell their own groups.
    fn announce_lineage(&mut self, lineage: &[Handover]) {
        let committee =
            group_of(lineage).and_then(|g| self.member.replica.verifier().committee(g, lineage));
        let Some(committee) = committee else { return };
        let (me, ours) = (self.cx.id, committee.group() == self.cx.id.group());
        self.cx.effects.push(Effect::Reseat(committee));
        self.duties.look_again();
        self.cx.outbox.sessions.send_to_all(&BrokerMessage::Lineage(lineage.to_vec()));
        let listens = |p: &PeerId| p.group() == me.group() || (ours && p.seat() == me.seat());
        for peer in self.cx.genesis.peers().filter(|peer| *peer != me).filter(listens) {
            let message = PeerMessage::Lineage(lineage.to_vec());
            self.cx.outbox.links.send(self.cx.now.monotonic, peer, Priority::Lazy, &message);
        }
    }

    /// Tells a newly connected peer of every handover, since it may have been away.
    pub(crate) fn share_lineages(&mut self, peer: PeerId) {
        for lineage in self.roster.lineages() {
            let message = PeerMessage::Lineage(lineage.to_vec());
            self.cx.outbox.links.send(self.cx.now.monotonic, peer, Priority::Lazy, &message);
        }
    }
}
