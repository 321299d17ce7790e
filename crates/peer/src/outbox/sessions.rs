//! Connected clients, and what waits to go to them.

use crate::Map;

use crate::outbox::bundle::Bundle;
use harbourline_flow::RateLimiter;
use harbourline_types::io::{Effect, SessionId};
use harbourline_types::{BrokerMessage, Reason, codec};

#[derive(Default)]
struct Session {
    messages: Vec<BrokerMessage>,
    bundle: Bundle,
    rate: RateLimiter,
    fetch_rate: RateLimiter,
    reserve: RateLimiter,
    closing: bool,
    /// Whether it has asked to be told what its seals held.
    relays: bool,
}

#[derive(Default)]
pub struct Sessions {
    open: Map<SessionId, Session>,
    waiting: Vec<SessionId>,
}

impl Sessions {
    pub fn open(&mut self, id: SessionId) {
        self.open.insert(id, Session::default());
    }

    pub fn closed(&mut self, id: SessionId) {
        self.open.remove(&id);
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn is_open(&self, id: SessionId) -> bool {
        self.open.get(&id).is_some_and(|session| !session.closing)
    }

    pub fn relays(&self, id: SessionId) -> bool {
        self.open.get(&id).is_some_and(|session| session.relays)
    }

    pub fn note_relay(&mut self, id: SessionId) {
        self.open.entry(id).and_modify(|session| session.relays = true);
    }

    /// The session's rate limit; `None` once it is closed.
    pub fn rate(&mut self, id: SessionId) -> Option<&mut RateLimiter> {
        self.open.get_mut(&id).filter(|session| !session.closing).map(|session| &mut session.rate)
    }

    /// Its rate for fetches, which so crowd out no order.
    pub fn fetch_rate(&mut self, id: SessionId) -> Option<&mut RateLimiter> {
        self.open.get_mut(&id).filter(|it| !it.closing).map(|session| &mut session.fetch_rate)
    }

    /// Its further rate for protective requests.
    pub fn reserve(&mut self, id: SessionId) -> Option<&mut RateLimiter> {
        self.open.get_mut(&id).map(|session| &mut session.reserve)
    }

    fn touch(&mut self, id: SessionId) -> Option<&mut Session> {
        let session = self.open.get_mut(&id)?;
        if session.messages.is_empty() && session.bundle.is_empty() {
            self.waiting.push(id);
        }
        Some(session)
    }

    pub fn send(&mut self, id: SessionId, message: BrokerMessage) {
        if let Some(session) = self.touch(id) {
            session.messages.push(message);
        }
    }

    /// Such a message, if one waits to go to the session.
    pub fn queued(
        &self,
        id: SessionId,
        is_it: fn(&BrokerMessage) -> bool,
    ) -> Option<&BrokerMessage> {
        self.open.get(&id)?.messages.iter().find(|message| is_it(message))
    }

    pub fn send_to_all(&mut self, message: &BrokerMessage) {
        let mut ids: Vec<_> = self.open.keys().copied().collect();
        ids.sort_unstable();
        ids.into_iter().for_each(|id| self.send(id, message.clone()));
    }

    /// The records that will go to the session, if it is still open.
    pub fn bundle(&mut self, id: SessionId) -> Option<&mut Bundle> {
        self.touch(id).map(|session| &mut session.bundle)
    }

    /// Tells the client why, and closes its session.
    pub fn dismiss(&mut self, id: SessionId, reason: Reason) {
        if let Some(session) = self.touch(id) {
            session.messages.push(BrokerMessage::Goodbye(reason));
            session.closing = true;
        }
    }

    pub fn flush(&mut self, mut emit: impl FnMut(Effect)) {
        for id in self.waiting.drain(..) {
            let Some(session) = self.open.get_mut(&id) else { continue };
            let messages = &mut session.messages;
            if !session.bundle.is_empty() {
                messages.push(BrokerMessage::Extracts(session.bundle.take()));
            }
            emit(Effect::Reply { session: id, frame: codec::encode_exactly(messages) });
            messages.clear();
            messages.shrink_to(1);
            if session.closing {
                self.open.remove(&id);
                emit(Effect::Close(id));
            }
        }
    }
}
