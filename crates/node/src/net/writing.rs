//! Writes to the sockets: to this peer's own group first, and to the rest as time allows.
//!
//! A hub's commit brings frames for dozens of links, and a write can take 100 µs or more. The next
//! commit's votes must not wait for all of them (journal 367).

use super::{Connection, Id, Network, Role, Stream};
use crate::admin::Counters;
use harbourline_flow::crew;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The connections that have something to send, oldest first.
#[derive(Default)]
pub struct Queues {
    mates: VecDeque<Id>,
    others: VecDeque<Id>,
}

impl Queues {
    pub fn is_empty(&self) -> bool {
        self.mates.is_empty() && self.others.is_empty()
    }
}

impl Network {
    /// The stream of an open connection, which a flush will write.
    pub(super) fn writer(&mut self, id: Id) -> Option<&mut Stream> {
        let connection = self.connections.get_mut(&id)?;
        if !std::mem::replace(&mut connection.unwritten, true) {
            match connection.role {
                Role::Peer(peer) if peer.group() == self.settings.id.group() => {
                    self.unwritten.mates.push_back(id)
                }
                _ => self.unwritten.others.push_back(id),
            }
        }
        Some(&mut connection.stream)
    }

    /// Writes to every mate, and to others until that has taken `allowance`. Spare cores write to
    /// the rest. With none, those keep their places for the next flush.
    pub fn flush(&mut self, allowance: Duration) {
        while let Some(id) = self.unwritten.mates.pop_front() {
            self.write(id);
        }
        let started = Instant::now();
        while let Some(id) = self.unwritten.others.pop_front() {
            self.write(id);
            if self.unwritten.others.len() > 1 && started.elapsed() >= allowance {
                break;
            }
        }
        if !self.unwritten.others.is_empty() && crew::hands() > 1 {
            self.write_side_by_side();
        }
        self.limit_session_buffers();
    }

    fn write(&mut self, id: Id) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.unwritten = false;
        if let Err(error) = connection.stream.flush(&mut self.counters) {
            self.close(id, &error);
        }
        self.time_courier(id);
    }

    pub(super) fn write_side_by_side(&mut self) {
        let ids = self.unwritten.others.drain(..);
        let lent = ids.filter_map(|id| self.connections.remove_entry(&id)).collect();
        let write = |(id, mut connection): (Id, Connection)| {
            let mut counters = Counters::default();
            (id, connection.stream.flush(&mut counters), counters, connection)
        };
        for (id, result, counters, connection) in crew::map(lent, write) {
            self.connections.insert(id, Connection { unwritten: false, ..connection });
            self.counters.writes += counters.writes;
            self.counters.bytes_written += counters.bytes_written;
            result.unwrap_or_else(|error| self.close(id, &error));
            self.time_courier(id);
        }
    }
}
