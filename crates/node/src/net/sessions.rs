//! Clients' connections, and the limits on them.

use super::{Id, Network, Role, Stream, Timer};
use bytes::Bytes;
use harbourline_types::{BrokerMessage, Reason, codec, io::Event};
use hashbrown::HashMap;
use std::net::IpAddr;
use std::time::Duration;

/// A session that sends no frame for this long is closed. An idle client pings.
const IDLE: Duration = Duration::from_secs(60);
/// How long a session that was ended has to read what is left.
const GOODBYE_TIME: Duration = Duration::from_secs(2);
/// A client with this many bytes unread is too slow to keep.
const MAX_BACKLOG: usize = 32 << 20;
/// Sessions past the limit, for those who hold the peer's own key.
const KEPT_FOR_OPERATOR: usize = 8;

/// Counts sessions.
#[derive(Default)]
pub struct Census {
    total: usize,
    by_source: HashMap<IpAddr, usize>,
    /// Bytes buffered since all buffers were last summed.
    growth: usize,
}

impl Census {
    pub fn grew_by(&mut self, bytes: usize) {
        self.growth += bytes;
    }
}

impl Network {
    pub fn session_count(&self) -> usize {
        self.sessions.total
    }

    /// Queues a frame for a client.
    pub fn reply(&mut self, session: Id, frame: &[u8]) {
        if self.filter.clients || self.role(session) != Some(Role::Session) {
            return;
        }
        self.sessions.grew_by(frame.len());
        match self.writer(session) {
            Some(stream) if stream.backlog() <= MAX_BACKLOG => stream.push(frame),
            _ => self.drop_slow(session),
        }
    }

    /// Closes a session after its queued frames.
    pub fn end_session(&mut self, session: Id) {
        let Some(connection) = self.connections.get_mut(&session) else { return };
        let (was, source) = (connection.role, connection.source);
        if !matches!(was, Role::Session | Role::Accepted) {
            return;
        }
        (connection.role, connection.deadline) = (Role::Ignored, self.now + GOODBYE_TIME);
        self.timers.insert((connection.deadline, Timer::Deadline(session)));
        self.writer(session).into_iter().for_each(Stream::finish);
        if was == Role::Session {
            self.session_ended(session, source);
            self.add_stranger(session, source);
        }
    }

    pub(super) fn open_session(&mut self, id: Id, source: IpAddr, is_operator: bool) {
        if self.filter.clients {
            return self.set_role(id, Role::Ignored);
        }
        let is_spared = is_operator || source.is_loopback() || self.is_from_own_address(id);
        let Census { total, by_source, .. } = &mut self.sessions;
        let from_source = by_source.get(&source).copied().unwrap_or(0);
        let crowding = from_source >= self.settings.limits.sessions_per_address;
        let kept = if is_operator { KEPT_FOR_OPERATOR } else { 0 };
        if *total >= self.settings.limits.sessions.saturating_add(kept) || crowding && !is_spared {
            self.counters.over_limit += 1;
            return self.say_goodbye(id, Reason::Overloaded);
        }
        *total += 1;
        by_source.insert(source, from_source + 1);
        self.set_role(id, Role::Session);
        self.note_regular(source);
        self.keep_alive(id);
        self.events.push(Event::SessionOpened(id));
    }

    /// The HTTP API dials the address that the peer listens on, once for each of its own callers.
    fn is_from_own_address(&self, id: Id) -> bool {
        let socket = self.connections.get(&id).map(|it| &it.stream.socket.tcp);
        let ends = socket.and_then(|it| it.local_addr().ok().zip(it.peer_addr().ok()));
        ends.is_some_and(|(own, other)| own.ip() == other.ip())
    }

    pub(super) fn session_frame(&mut self, session: Id, frame: Bytes) {
        if !self.filter.clients {
            self.keep_alive(session);
            self.events.push(Event::SessionFrame { session, frame });
        }
    }

    pub(super) fn session_ended(&mut self, id: Id, source: IpAddr) {
        self.sessions.total -= 1;
        self.sessions.by_source.entry(source).and_replace_entry_with(|_, n| (n > 1).then(|| n - 1));
        self.events.push(Event::SessionClosed(id));
    }

    pub(super) fn say_goodbye(&mut self, id: Id, reason: Reason) {
        if let Some(stream) = self.writer(id) {
            stream.push(&codec::encode(&[BrokerMessage::Goodbye(reason)][..]));
        }
        self.end_session(id);
    }

    /// Each time the buffers may have grown by a quarter of their limit, sums them, and drops the
    /// clients that hold most until the rest fit. A buffer doubles as it grows.
    pub(super) fn limit_session_buffers(&mut self) {
        let limit = (self.settings.limits.session_buffers_mb as usize) << 20;
        if self.sessions.growth <= limit / 8 {
            return;
        }
        self.sessions.growth = 0;
        let clients = self
            .connections
            .iter()
            .filter(|(_, c)| matches!(c.role, Role::Session | Role::Ignored));
        let mut held: Vec<_> = clients.map(|(id, c)| (c.stream.held(), *id)).collect();
        held.sort_unstable();
        let mut total = 0;
        for (bytes, id) in held {
            total += bytes;
            if total > limit {
                self.drop_slow(id);
            }
        }
    }

    fn drop_slow(&mut self, id: Id) {
        self.counters.over_limit += 1;
        self.close(id, &"its buffers are too large");
    }

    fn keep_alive(&mut self, id: Id) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.deadline = self.now + IDLE;
        }
    }
}
