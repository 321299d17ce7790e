//! Reads the sockets that are ready, fairly, and cuts what comes into frames.

use super::{Connection, HANDSHAKE_TIME, Id, Network, Role, Timer, greeting, links, outdated};
use harbourline_link::frame;
use harbourline_types::{io::Event, limits};
use std::io;

/// The most that one read takes from a peer, and from anyone else.
pub const PEER_READ: usize = 1 << 20;
const STRANGER_READ: usize = 128 << 10;
/// All who are not peers share this many bytes in one turn, so they cannot starve the peers.
const STRANGERS_TURN: usize = 1 << 20;
/// What a read counts for at least, and what one that may cost a key exchange counts for.
const READ_COST: usize = 1 << 10;
const HANDSHAKE_COST: usize = 32 << 10;

impl Network {
    pub(super) fn note_ready(&mut self, event: &mio::event::Event) {
        let id = event.token().0 as Id;
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.ending |= event.is_read_closed() || event.is_error();
        if (event.is_readable() || connection.ending) && !connection.unread {
            connection.unread = true;
            self.unread.push_back(id);
        }
        if event.is_writable() && !connection.ending && connection.stream.blocked {
            connection.stream.blocked = false;
            if let Role::Dialled(peer, links::Stage::Connecting) = connection.role {
                connection.role = Role::Dialled(peer, links::Stage::Securing);
                connection.deadline = self.now + HANDSHAKE_TIME;
            }
            self.writer(id);
        }
    }

    /// Reads each waiting connection once. Strangers past their share keep their places.
    pub(super) fn read_some(&mut self) {
        let (mut budget, mut again) = (STRANGERS_TURN, Vec::new());
        for _ in 0..self.unread.len() {
            let Some(id) = self.unread.pop_front() else { break };
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            let (size, least) = match connection.role {
                Role::Peer(peer) if self.now < self.links[peer.index()].rested_at => {
                    self.timers.insert((self.links[peer.index()].rested_at, Timer::Read(id)));
                    continue;
                }
                Role::Peer(_) | Role::Dialled(..) => (PEER_READ, None),
                _ if budget == 0 => {
                    self.unread.push_back(id);
                    continue;
                }
                Role::Accepted => (STRANGER_READ, Some(HANDSHAKE_COST)),
                Role::Session | Role::Ignored | Role::Outdated => (STRANGER_READ, Some(READ_COST)),
            };
            let read = connection.stream.read(&mut self.scratch[..size], &mut self.counters);
            // A short read has emptied the socket, so new data will bring a new event.
            connection.unread =
                read.as_ref().is_ok_and(|&n| n == size || n > 0 && connection.ending);
            again.extend(connection.unread.then_some(id));
            let length = *read.as_ref().unwrap_or(&0);
            budget = budget.saturating_sub(least.map_or(0, |least| length.max(least)));
            if connection.stream.tls.wants_write() {
                self.writer(id);
            }
            match read {
                Ok(length) => self.take_frames(id, length),
                Err(error) => self.fail(id, &error),
            }
        }
        self.unread.extend(again);
    }

    /// Closes a connection, first sending the TLS alert that says why, if there is one.
    fn fail(&mut self, id: Id, error: &io::Error) {
        if let Some(Connection { stream, .. }) = self.connections.get_mut(&id) {
            drop(stream.tls.write_tls(&mut stream.socket));
        }
        self.close(id, error);
    }

    fn take_frames(&mut self, id: Id, bytes_read: usize) {
        match self.role(id) {
            Some(Role::Accepted) => self.identify(id),
            Some(Role::Dialled(peer, links::Stage::Securing)) => self.greet(id, peer),
            Some(Role::Session) => self.sessions.grew_by(bytes_read),
            _ => {}
        }
        while let Some(Connection { stream, role, .. }) = self.connections.get_mut(&id) {
            let limit = match *role {
                Role::Peer(_) => limits::MAX_PEER_FRAME,
                Role::Session => limits::MAX_CLIENT_FRAME,
                Role::Accepted | Role::Dialled(..) => greeting::MAX_BYTES,
                Role::Outdated => outdated::MAX_BYTES,
                Role::Ignored => return stream.incoming.clear(),
            };
            match (frame::take(&mut stream.incoming, limit), *role) {
                (Ok(None), _) => return,
                (Ok(Some(_)), Role::Peer(from)) if self.filter.deaf_to.contains(&from) => {}
                (Ok(Some(frame)), Role::Peer(from)) => {
                    self.events.push(Event::Frame { from, frame })
                }
                (Ok(Some(frame)), Role::Session) => self.session_frame(id, frame),
                (Ok(Some(frame)), Role::Outdated) => self.answer_outdated(id, &frame),
                (Ok(Some(frame)), _) => self.take_greeting(id, &frame),
                (Err(_), Role::Session) => {
                    self.say_goodbye(id, harbourline_types::Reason::Malformed)
                }
                (Err(error), _) => self.close(id, &error),
            }
        }
    }
}
