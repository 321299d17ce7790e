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
        if self.roster.kinship(lineage) == Kinship::Known {
            return self.reseat(lineage);
        }
        self.roster.set(lineage);
        self.announce_lineage(lineage);
    }

    /// Tells the driver whom to link with in `lineage`'s group. In its own group the replica does.
    fn reseat(&mut self, lineage: &[Handover]) {
        let Some(group) = group_of(lineage) else { return };
        let replica = &mut self.member.replica;
        match replica.verifier().committee(group, self.roster.lineage(group)) {
            Some(mates) if group == self.cx.group() => replica.hear_of(mates),
            others => self.cx.effects.extend(others.map(Effect::Reseat)),
        }
    }

    /// Each member tells its counterparts in the other groups, who tell their own groups.
    fn announce_lineage(&mut self, lineage: &[Handover]) {
        let (me, ours) = (self.cx.id, group_of(lineage) == Some(self.cx.group()));
        self.reseat(lineage);
        group_of(lineage).into_iter().for_each(|group| self.broker.seals.forget(group));
        self.duties.look_again();
        self.news = crate::poll::News::Other;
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

#[cfg(test)]
mod tests {
    use crate::{Peer, Setup, Tuning};
    use harbourline_types::io::{Effect, Event, Now, Recovered};
    use harbourline_types::{GroupId, PeerId, Seat, fixture};

    /// A peer with no disk, and the handovers of its own group and the other.
    fn newly_started() -> (Peer, [fixture::Succession; 2], Now) {
        let ((genesis, opening), id) = (fixture::small_network(2, 1, 1), PeerId(0));
        let groups = [0, 1].map(|group| fixture::Succession::new(&genesis, GroupId(group)));
        let (key, tuning, now) = (fixture::peer_key(id), Tuning::default(), Now::default());
        let setup = Setup { genesis, opening, id, key, tuning, disclosure: Default::default() };
        (Peer::open(setup, Recovered::default(), now).unwrap(), groups, now)
    }

    #[test]
    fn an_outgoing_mate_is_kept_while_its_epoch_may_still_need_it() {
        let (mut peer, mut groups, now) = newly_started();
        let linked_epochs = [(1, 1), (0, 1), (0, 2)].map(|(group, seat)| {
            groups[group].replace(Seat(seat), 1);
            peer.handle(now, Event::Lineage(groups[group].lineage().to_vec()));
            let mut effects = Vec::new();
            peer.poll(now, &mut effects);
            effects.iter().rev().find_map(|effect| match effect {
                Effect::Reseat(committee) => Some(committee.epoch()),
                _ => None,
            })
        });
        assert_eq!(linked_epochs, [Some(1), None, Some(2)]);
    }
}
