//! Passes groups' locks from their ledgers to every broker (J2).

use crate::outbox::links::Priority;
use crate::peer::Peer;
use crate::routing::pairing::usual_seat;
use crate::wire::PeerMessage;
use harbourline_types::{GroupId, PeerId, SignedLocks};

impl Peer {
    pub(crate) fn seek_locks(&mut self) {
        let replica = &self.member.replica;
        if self.broker.seals.lacks(self.cx.group()) && !replica.is_executing() {
            let own = replica.machine().sealing().locks(replica.committee());
            own.into_iter().for_each(|signed| self.locks_arrived(signed));
        }
        self.broker.seals.ask(&mut self.cx);
    }

    pub(crate) fn tell_locks(&mut self, to: PeerId, group: GroupId) {
        let (ours, seat) = (self.cx.group(), self.cx.id.seat());
        let is_detour = group != ours && usual_seat(ours, group) != seat;
        if let Some(signed) = self.broker.seals.locks(group) {
            self.cx.send(to, Priority::Now, &PeerMessage::Locks(Box::new(signed.clone())));
        } else if self.cx.is_mate(to) && is_detour && self.broker.seals.lacks(group) {
            // This peer's usual route may be the one that withholds them.
            let counterpart = PeerId::new(group, seat);
            self.cx.send(counterpart, Priority::Now, &PeerMessage::WantLocks(group));
        }
    }

    pub(crate) fn locks_arrived(&mut self, signed: SignedLocks) {
        let (group, verifier) = (signed.locks.group, self.member.replica.verifier());
        if self.broker.seals.lacks(group)
            && let Some(committee) = verifier.committee(group, self.roster.lineage(group))
        {
            self.broker.seals.learn(&self.cx, &committee, signed);
            self.broker.send_kept(&mut self.cx, &mut self.shared, group);
        }
    }
}
