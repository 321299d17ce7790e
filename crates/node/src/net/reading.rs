//! Reads the sockets that are ready, fairly, and cuts what comes into frames.

use super::{Connection, HANDSHAKE_TIME, Id, Network, Role, Timer, greeting, links, lossy};
use harbourline_link::frame;
use harbourline_types::{codec, io::Event, limits};
use std::io;

/// The most that one read takes from a peer, and from anyone else.
pub const PEER_READ: usize = 1 << 20;
const STRANGER_READ: usize = 128 << 10;
/// All who are not peers share this many bytes in one turn, so they cannot starve the peers.
const STRANGERS_TURN: usize = 1 << 20;
/// Other groups share as many, so that a burst from all of them holds up no vote for long.
const OTHER_GROUPS_TURN: usize = 1 << 20;
/// What a read counts for at least, and what one that may cost a key exchange counts for.
const READ_COST: usize = 1 << 10;
const HANDSHAKE_COST: usize = 32 << 10;
/// What each message of a client counts for at least. The shortest take one byte.
const MESSAGE_COST: usize = 256;

/// What it counts for to hand a client's frame to the core, however long ago its bytes were read.
fn cost_of(frame: &[u8]) -> usize {
    let messages: usize = codec::Frame::new(frame).take().unwrap_or(0);
    frame.len().max(messages.saturating_mul(MESSAGE_COST)).max(MESSAGE_COST)
}

impl Network {
    pub(super) fn note_ready(&mut self, event: &mio::event::Event) {
        let id = event.token().0 as Id;
        if let Some(id) = id.checked_sub(lossy::UDP as Id) {
            return self.note_udp_ready(id, event);
        }
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.ending |= event.is_read_closed() || event.is_error();
        connection.stream.is_readable |= event.is_readable() || connection.ending;
        if connection.stream.is_readable && !connection.unread {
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

    /// Reads each waiting connection once. Those past their share keep their places.
    pub(super) fn read_some(&mut self) {
        let (mut budget, mut again) = (STRANGERS_TURN, Vec::new());
        let (ours, mut from_other_groups) = (self.settings.id.group(), 0);
        for _ in 0..self.unread.len() {
            let Some(id) = self.unread.pop_front() else { break };
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            let is_of_other_group = matches!(connection.role, Role::Peer(it) if it.group() != ours);
            let (size, least) = match connection.role {
                Role::Peer(peer) if self.now < self.links[peer.index()].rested_at => {
                    self.timers.insert((self.links[peer.index()].rested_at, Timer::Read(id)));
                    continue;
                }
                _ if is_of_other_group && from_other_groups >= OTHER_GROUPS_TURN => {
                    self.unread.push_back(id);
                    continue;
                }
                Role::Peer(_) | Role::Dialled(..) => (PEER_READ, None),
                _ if budget == 0 => {
                    self.unread.push_back(id);
                    continue;
                }
                Role::Accepted => (STRANGER_READ, Some(HANDSHAKE_COST)),
                Role::Session | Role::Ignored => (STRANGER_READ, Some(READ_COST)),
            };
            // A session's frames from an earlier turn go first, and hold back what follows them.
            let is_behind =
                connection.role == Role::Session && frame::is_whole(&connection.stream.incoming);
            let (scratch, is_ending) = (&mut self.scratch[..size], connection.ending);
            let read = match is_behind {
                true => Ok(0),
                false => connection.stream.read(scratch, is_ending, &mut self.counters),
            };
            if connection.stream.tls.wants_write() {
                self.writer(id);
            }
            let length = match read {
                Ok(length) => length,
                Err(error) => {
                    budget = budget.saturating_sub(least.unwrap_or(0));
                    self.fail(id, &error);
                    continue;
                }
            };
            from_other_groups += if is_of_other_group { length } else { 0 };
            let handed_on = self.take_frames(id, length, budget.max(1));
            budget =
                budget.saturating_sub(least.map_or(0, |least| length.max(least).max(handed_on)));
            if let Some(Connection { stream, unread, .. }) = self.connections.get_mut(&id) {
                *unread = stream.has_more() || frame::is_whole(&stream.incoming);
                again.extend(unread.then_some(id));
                if handed_on > 0 {
                    stream.shrink_incoming();
                }
            }
            self.tend_courier(id);
        }
        self.unread.extend(again);
    }

    /// Closes a connection, first sending the TLS alert that says why, if there is one.
    fn fail(&mut self, id: Id, error: &io::Error) {
        if let Some(Connection { stream, .. }) = self.connections.get_mut(&id) {
            drop(stream.tls.write_tls(&mut stream.socket.tcp));
        }
        self.close(id, error);
    }

    /// Stops once a session's frames have cost `budget`, and gives what they cost.
    fn take_frames(&mut self, id: Id, bytes_read: usize, budget: usize) -> usize {
        let mut cost = 0usize;
        match self.role(id) {
            Some(Role::Accepted) => self.identify(id),
            Some(Role::Dialled(peer, links::Stage::Securing)) => self.greet(id, peer),
            Some(Role::Session) => self.sessions.grew_by(bytes_read),
            _ => {}
        }
        while let Some(Connection { stream, role, .. }) = self.connections.get_mut(&id)
            && cost < budget
        {
            let limit = match *role {
                Role::Peer(_) => limits::MAX_PEER_FRAME,
                Role::Session => limits::MAX_CLIENT_FRAME,
                Role::Accepted | Role::Dialled(..) => greeting::MAX_BYTES,
                Role::Ignored => {
                    stream.incoming = Default::default();
                    break;
                }
            };
            match (frame::take(&mut stream.incoming, limit), *role) {
                (Ok(None), _) => break,
                (Ok(Some(_)), Role::Peer(from)) if self.filter.deaf_to.contains(&from) => {}
                (Ok(Some(frame)), Role::Peer(from)) => {
                    self.events.push(Event::Frame { from, frame })
                }
                (Ok(Some(frame)), Role::Session) => {
                    cost = cost.saturating_add(cost_of(&frame));
                    self.session_frame(id, frame)
                }
                (Ok(Some(frame)), _) => self.take_greeting(id, &frame),
                (Err(_), Role::Session) => {
                    self.say_goodbye(id, harbourline_types::Reason::Malformed)
                }
                (Err(_), Role::Peer(_)) if self.take_mark(id) => {}
                (Err(error), _) => self.close(id, &error),
            }
        }
        cost
    }
}
