//! Turns away callers that speak only the first version of the wire.
//!
//! Such a client ignores a goodbye and dials again, so its user would see only a timeout. It does
//! show a rejection at once, and it quotes a status that it cannot read. So it gets those.

use super::{Id, Network};
use harbourline_types::{ActionId, ClientMessage, NetworkId, PeerId, Reason, codec, version::WIRE};
use serde::Serialize;

/// The most bytes that such a client may send in a frame, or leave unread.
pub const MAX_BYTES: usize = 64 << 10;

/// The first version's messages to a client, as far as they are needed.
#[derive(Serialize)]
enum Reply {
    Welcome { network: NetworkId, peer: PeerId, time: u64, ready: bool },
    _Extracts,
    Rejected { ids: Vec<ActionId>, reason: Reason },
    _Fetched,
    _Lineage,
    _Goodbye,
    Status(String),
}

impl Network {
    pub(super) fn welcome_outdated(&mut self, id: Id) {
        self.answer_outdated(id, &codec::encode(&[ClientMessage::Ping][..]));
    }

    pub(super) fn answer_outdated(&mut self, id: Id, frame: &[u8]) {
        let (network, peer) = (*self.settings.genesis.id(), self.settings.id);
        let reject = |ids| Some(Reply::Rejected { ids, reason: Reason::Malformed });
        let reply = |message| match message {
            ClientMessage::Ping => Some(Reply::Welcome { network, peer, time: 0, ready: true }),
            ClientMessage::Submit(signed) | ClientMessage::Claim(signed) => {
                reject(signed.request.identified().map(|(id, _)| id).collect())
            }
            ClientMessage::Read(read) => reject(vec![read.id]),
            ClientMessage::Match(hint) => reject(vec![hint.id]),
            ClientMessage::Status => Some(Reply::Status(format!(
                "\"upgrade this program: it speaks wire 1, and the peer needs wire {}\"",
                WIRE.start()
            ))),
            _ => None,
        };
        let messages: Vec<ClientMessage> = codec::decode(frame).unwrap_or_default();
        let replies: Vec<_> = messages.into_iter().filter_map(reply).collect();
        let replies = codec::encode(&replies);
        match self.writer(id) {
            Some(stream) if stream.backlog() + replies.len() <= MAX_BYTES => stream.push(&replies),
            _ => self.close(id, &"it does not read"),
        }
    }
}
