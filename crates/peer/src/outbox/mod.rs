//! One way to answer whoever asked, be it a client or another peer.

pub mod batching;
pub mod bundle;
pub mod links;
pub mod sessions;

use crate::outbox::bundle::Bundle;
use crate::outbox::links::{Links, Priority};
use crate::outbox::sessions::Sessions;
use crate::wire::PeerMessage;
use harbourline_types::io::SessionId;
use harbourline_types::{ActionId, BrokerMessage, Micros, PeerId, Reason};

/// Someone who has asked this peer for something.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Asker {
    Client(SessionId),
    Peer(PeerId),
}

pub struct Outbox {
    pub links: Links,
    pub sessions: Sessions,
}

impl Outbox {
    /// The records that will go to `asker`, if it is still there.
    pub fn bundle(&mut self, now: Micros, asker: Asker, priority: Priority) -> Option<&mut Bundle> {
        match asker {
            Asker::Client(session) => self.sessions.bundle(session),
            Asker::Peer(peer) => Some(self.links.bundle(now, peer, priority)),
        }
    }

    pub fn reject(&mut self, now: Micros, asker: Asker, ids: Vec<ActionId>, reason: Reason) {
        match asker {
            Asker::Client(id) => self.sessions.send(id, BrokerMessage::Rejected { ids, reason }),
            Asker::Peer(peer) => {
                self.links.send(now, peer, Priority::Lazy, &PeerMessage::Rejected { ids, reason });
            }
        }
    }
}
