//! Connections. As with TCP, frames arrive in order, and one is lost only with all that follow it.

use super::{Task, World};
use crate::{MILLISECOND, SECOND};
use harbourline_types::{Bytes, Micros, io::Event};
use rand::Rng as _;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Node {
    Process(usize),
    Client(usize),
}

/// One direction of a connection.
struct Pipe {
    /// The same for both directions, and the broker's name for a client's session.
    link: u64,
    last_arrival: Micros,
    /// Whether a partition has swallowed a frame.
    stalled: bool,
}

#[derive(Default)]
pub(super) struct Links {
    pipes: BTreeMap<(Node, Node), Pipe>,
    /// Dials that have failed. A peer's node tries them again by itself.
    failed: BTreeSet<(Node, Node)>,
}

impl Links {
    fn is_current(&self, from: Node, to: Node, link: u64) -> bool {
        self.pipes.get(&(from, to)).is_some_and(|pipe| pipe.link == link)
    }

    pub fn is_up(&self, from: Node, to: Node) -> bool {
        self.pipes.contains_key(&(from, to))
    }

    /// Who holds `node`'s link with this name.
    pub fn holder(&self, node: Node, link: u64) -> Option<Node> {
        let clients = self.pipes.range((node, Node::Client(0))..=(node, Node::Client(usize::MAX)));
        clients.filter(|(_, pipe)| pipe.link == link).map(|((_, other), _)| *other).next()
    }
}

impl World<'_> {
    fn delay(&mut self, from: Node, to: Node) -> Micros {
        let conditions = self.plan.conditions;
        let spread = conditions.jitter + self.slowness(from) + self.slowness(to);
        let distance = match (from, to) {
            (Node::Process(from), Node::Process(to)) => {
                (self.plan.distance)(self.processes[from].id, self.processes[to].id)
            }
            _ => 0,
        };
        distance + conditions.latency + self.rng.random_range(0..=spread)
    }

    /// Connects the two, unless they are connected already or cannot be.
    pub(super) fn dial(&mut self, from: Node, to: Node) {
        if self.links.pipes.contains_key(&(from, to)) {
            return;
        }
        let done = self.now + self.delay(from, to) + self.delay(to, from);
        if !self.is_alive(to)
            || (self.is_blocked(from, to) && self.is_blocked(to, from))
            || !self.shake_hands(from, to)
        {
            if matches!(from, Node::Client(_)) || self.links.failed.insert((from, to)) {
                let timeout = if self.is_alive(to) { SECOND } else { 0 };
                self.schedule(done + timeout, Task::Disconnected(from, to));
            }
            return;
        }
        let link = self.fresh();
        for ends in [(from, to), (to, from)] {
            self.links.failed.remove(&ends);
            self.links.pipes.insert(ends, Pipe { link, last_arrival: done, stalled: false });
        }
        self.schedule(done, Task::Connected(from, to, link));
    }

    pub(super) fn redial(&mut self, from: Node, to: Node) {
        if self.is_alive(from) {
            self.dial(from, to);
        }
    }

    /// After a heal or a restart, resets the links that lost frames and retries the failed dials.
    pub(super) fn mend_links(&mut self) {
        let stalled = self.links.pipes.iter().filter(|(_, pipe)| pipe.stalled);
        for (from, to) in stalled.map(|(ends, _)| *ends).collect::<Vec<_>>() {
            if !self.is_blocked(from, to) {
                self.reset(from, to);
            }
        }
        for (from, to) in self.links.failed.clone() {
            let at = self.now + self.rng.random_range(0..300 * MILLISECOND);
            self.schedule(at, Task::Redial(from, to));
        }
    }

    pub(super) fn connected(&mut self, from: Node, to: Node, link: u64) {
        if !self.links.is_current(from, to, link) {
            return;
        }
        for ends in [(from, to), (to, from)] {
            match ends {
                (Node::Process(own), Node::Process(other)) => {
                    self.tell(own, Event::LinkUp(self.processes[other].id));
                }
                (Node::Process(own), Node::Client(_)) => self.tell(own, Event::SessionOpened(link)),
                (Node::Client(_), _) => {}
            }
        }
    }

    pub(super) fn disconnected(&mut self, node: Node, other: Node) {
        let Node::Process(other_process) = other else { return };
        if self.links.pipes.contains_key(&(node, other)) {
            return;
        }
        let peer = self.processes[other_process].id;
        match node {
            Node::Process(process) => self.tell(process, Event::LinkDown(peer)),
            Node::Client(client) => self.lose_broker(client, peer),
        }
    }

    pub(super) fn send(&mut self, from: Node, to: Node, frame: Bytes) {
        self.note(&frame);
        let (blocked, loss, delay) = (self.is_blocked(from, to), self.loss(), self.delay(from, to));
        let Some(pipe) = self.links.pipes.get_mut(&(from, to)) else { return };
        let link = pipe.link;
        if blocked || pipe.stalled {
            if !std::mem::replace(&mut pipe.stalled, true) {
                let at = self.now + self.rng.random_range(0..8 * SECOND);
                self.schedule(at, Task::TimeOut(from, to, link));
            }
        } else if self.rng.random_bool(loss) {
            self.reset(from, to);
        } else {
            pipe.last_arrival = pipe.last_arrival.max(self.now + delay);
            let at = pipe.last_arrival;
            self.schedule(at, Task::Frame { from, to, link, frame });
        }
    }

    pub(super) fn time_out(&mut self, from: Node, to: Node, link: u64) {
        if self.links.is_current(from, to, link) {
            self.reset(from, to);
        }
    }

    /// Closes a link once the frames that `from` has sent on it have arrived.
    pub(super) fn close(&mut self, from: Node, to: Node) {
        if let Some(&Pipe { link, last_arrival, .. }) = self.links.pipes.get(&(from, to)) {
            self.schedule(last_arrival, Task::TimeOut(from, to, link));
        }
    }

    pub(super) fn arrive(&mut self, from: Node, to: Node, link: u64, frame: Bytes) {
        if !self.links.is_current(from, to, link) {
            return;
        }
        match (from, to) {
            (Node::Process(from), Node::Process(to)) => {
                self.tell(to, Event::Frame { from: self.processes[from].id, frame });
            }
            (Node::Client(_), Node::Process(to)) => {
                self.tell(to, Event::SessionFrame { session: link, frame });
            }
            (Node::Process(from), Node::Client(client)) => {
                self.hear_broker(client, self.processes[from].id, &frame);
            }
            (Node::Client(_), Node::Client(_)) => {}
        }
    }

    /// Drops a link and the frames on it. `node` knows; the other end is told.
    pub(super) fn hang_up(&mut self, node: Node, other: Node) {
        self.links.pipes.remove(&(other, node));
        if let Some(pipe) = self.links.pipes.remove(&(node, other)) {
            self.report_break(other, node, pipe.link);
        }
    }

    pub(super) fn reset(&mut self, node: Node, other: Node) {
        if let Some(link) = self.links.pipes.get(&(node, other)).map(|pipe| pipe.link) {
            self.hang_up(node, other);
            self.report_break(node, other, link);
        }
    }

    fn report_break(&mut self, node: Node, other: Node, link: u64) {
        if let (Node::Process(process), Node::Client(_)) = (node, other) {
            return self.tell(process, Event::SessionClosed(link));
        }
        self.schedule(self.now, Task::Disconnected(node, other));
        if let Node::Process(_) = node {
            let at = self.now + self.rng.random_range(10..100) * MILLISECOND;
            self.schedule(at, Task::Redial(node, other));
        }
    }

    /// Drops all the links of a process that has died.
    pub(super) fn unplug(&mut self, node: Node) {
        self.links.failed.retain(|(from, _)| *from != node);
        let ends = self.links.pipes.keys().filter(|(from, _)| *from == node);
        for (_, other) in ends.copied().collect::<Vec<_>>() {
            self.hang_up(node, other);
        }
    }
}
