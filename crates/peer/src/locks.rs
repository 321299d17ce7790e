//! Passes groups' locks from their ledgers to every broker (J2).

use crate::outbox::links::Priority;
use crate::peer::Peer;
use crate::routing::pairing::{usual_counterparts, usual_seat};
use crate::wire::PeerMessage;
use harbourline_types::{GroupId, PeerId, Rules, SignedLocks};

impl Peer {
    pub(crate) fn seek_locks(&mut self) {
        let replica = &self.member.replica;
        if self.broker.seals.earlier.is_none() && !replica.is_executing() {
            self.broker.seals.earlier =
                replica.machine().sealing().earlier_locks(replica.committee());
        }
        if self.broker.seals.wants(self.cx.group(), Rules::NEWEST) && !replica.is_executing() {
            let own = replica.machine().sealing().locks(replica.committee());
            own.into_iter().for_each(|signed| self.locks_arrived(self.cx.id, signed));
        }
        self.broker.seals.ask(&mut self.cx);
    }

    pub(crate) fn tell_locks(&mut self, to: PeerId, group: GroupId) {
        let (ours, seat) = (self.cx.group(), self.cx.id.seat());
        let is_detour = group != ours && usual_seat(ours, group) != seat;
        self.send_locks(to, group);
        if self.cx.is_mate(to) && is_detour && self.broker.seals.wants(group, Rules::NEWEST) {
            // This peer's usual route may be the one that withholds them.
            let counterpart = PeerId::new(group, seat);
            self.cx.send(counterpart, Priority::Now, &PeerMessage::WantLocks(group));
        }
    }

    /// A newly connected peer may have just started. A mate is told all locks, and others this group's.
    pub(crate) fn share_locks(&mut self, peer: PeerId) {
        let (ours, genesis) = (self.cx.group(), self.cx.genesis.clone());
        let groups = genesis.groups().filter(|group| [*group, peer.group()].contains(&ours));
        groups.for_each(|group| self.send_locks(peer, group));
    }

    /// Another group's peer may run the format before, and so can check only those from before the upgrade.
    fn send_locks(&mut self, to: PeerId, group: GroupId) {
        let is_ours_abroad = group == self.cx.group() && !self.cx.is_mate(to);
        let earlier = self.broker.seals.earlier.iter().filter(|_| is_ours_abroad);
        for signed in self.broker.seals.locks(group).into_iter().chain(earlier) {
            self.cx.send(to, Priority::Now, &PeerMessage::Locks(Box::new(signed.clone())));
        }
    }

    /// New locks spread along the usual routes. That also connects those, so that no order waits
    /// for a handshake.
    pub(crate) fn locks_arrived(&mut self, from: PeerId, signed: SignedLocks) {
        let (group, verifier) = (signed.locks.group, self.member.replica.verifier());
        let mut is_news = |rules: &Rules| {
            self.broker.seals.wants(group, *rules)
                && (*rules == Rules::NEWEST || group != self.cx.group())
                && (verifier.committee(group, self.roster.lineage(group)))
                    .is_some_and(|it| signed.verify_under((self.cx.genesis.id(), *rules), &it))
        };
        let Some(rules) = [Rules::NEWEST, Rules::PREVIOUS].into_iter().find(&mut is_news) else {
            return;
        };
        let message = PeerMessage::Locks(Box::new(signed.clone()));
        if group == self.cx.group() {
            for counterpart in usual_counterparts(self.cx.id, &self.cx.genesis) {
                self.cx.send(counterpart, Priority::Now, &message);
            }
        } else if !self.cx.is_mate(from) {
            self.cx.tell_group(Priority::Lazy, &message);
        }
        self.broker.seals.learn(signed, rules);
        self.broker.send_kept(&mut self.cx, &mut self.shared, group);
    }
}
