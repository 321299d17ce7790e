//! Keeps this peer subscribed, upstream, to what its own subscribers want.

use crate::feeds::following::Interests;
use crate::feeds::topics::{MAX_PER_CLIENT, MAX_PER_GATEWAY, MAX_PER_MATE, RENEW_EVERY};
use crate::outbox::Asker;
use crate::outbox::links::Priority;
use crate::peer::Peer;
use crate::routing::pairing::next_hop;
use crate::wire::PeerMessage;
use harbourline_types::{Feed, GroupId, Micros, PeerId, Reason, Seat, Topic};
use std::collections::{BTreeMap, BTreeSet};

/// The state of a peer's subscriptions upstream.
#[derive(Default)]
pub struct Upstream {
    pub next_renewal: Option<Micros>,
    /// The groups that have not confirmed the last renewal, and the route that it took.
    unconfirmed: BTreeMap<GroupId, Seat>,
    pub interests: Interests,
}

impl Peer {
    /// Adds or renews `asker`'s subscriptions. A client with too many loses its session. A peer
    /// keeps those that fit, and is told that they flow, so that its route is not given up.
    pub(crate) fn subscribe(&mut self, asker: Asker, mut topics: Vec<Topic>) {
        let now = self.now.monotonic;
        let Some(group) = topics.first().map(|topic| topic.group) else { return };
        let own = self.id.group();
        let ours = |group| group == own;
        let most = match asker {
            Asker::Client(_) => MAX_PER_CLIENT,
            Asker::Peer(peer) if ours(peer.group()) => MAX_PER_MATE,
            Asker::Peer(_) if ours(group) => MAX_PER_GATEWAY,
            Asker::Peer(_) => return,
        };
        topics.retain(|topic| topic.group == group && self.exists(topic, asker));
        if topics.is_empty() {
            return;
        }
        let is_new = |topic: &Topic| self.topics.subscribers(topic).all(|other| other != asker);
        let new: BTreeSet<_> = topics.iter().copied().filter(is_new).collect();
        new.iter().for_each(|topic| self.backfill(asker, *topic));
        topics.retain(|topic| self.topics.add(now, *topic, asker, most));
        let greedy = if topics.is_empty() { Some(asker) } else { self.topics.greediest_client() };
        if let Some(Asker::Client(session)) = greedy {
            self.dismiss(session, Reason::TooManyOpen);
        }
        self.upstream.next_renewal.get_or_insert(now + RENEW_EVERY);
        match asker {
            Asker::Client(_) => drop(self.ask_upstream(group, topics, Priority::Urgent)),
            Asker::Peer(_) if !ours(group) => {
                let member = PeerId::new(group, self.id.seat());
                let priority = if new.is_empty() { Priority::Idle } else { Priority::Urgent };
                self.outbox.links.send(now, member, priority, &PeerMessage::Subscribe(topics));
            }
            Asker::Peer(peer) if self.replica.is_caught_up() => {
                self.outbox.links.send(now, peer, Priority::Idle, &PeerMessage::Subscribed(group));
            }
            Asker::Peer(_) => {}
        }
    }

    /// Subscribes for this peer's own use. It is renewed while it is worth following.
    pub(crate) fn follow(&mut self, topic: Topic) {
        self.upstream.next_renewal.get_or_insert(self.now.monotonic + RENEW_EVERY);
        self.ask_upstream(topic.group, vec![topic], Priority::Urgent);
    }

    fn exists(&self, topic @ Topic { group, feed }: &Topic, asker: Asker) -> bool {
        match feed {
            Feed::Account(_) | Feed::Gone => self.genesis.asset(*group).is_some(),
            Feed::GoneInRun => matches!(asker, Asker::Peer(_)) && self.relayed(*group) == *topic,
            Feed::Market(market) => {
                self.genesis.market(*market).is_some_and(|m| [m.base, m.quote].contains(group))
            }
        }
    }

    /// Subscribes on the clients' behalf, and gives the route taken. A member needs none for its
    /// own group.
    fn ask_upstream(
        &mut self,
        group: GroupId,
        topics: Vec<Topic>,
        priority: Priority,
    ) -> Option<Seat> {
        if group == self.id.group() {
            return None;
        }
        let now = self.now.monotonic;
        let seat = self.routes.seat(now, group, &self.health);
        let next = next_hop(self.id, group, seat);
        self.outbox.links.send(now, next, priority, &PeerMessage::Subscribe(topics));
        Some(seat)
    }

    /// Handles the news that `group`'s records flow to `from`.
    pub(crate) fn subscribed(&mut self, from: PeerId, group: GroupId) {
        if self.upstream.unconfirmed.get(&group) == Some(&from.seat()) {
            self.upstream.unconfirmed.remove(&group);
        }
        if from.group() == group && group != self.id.group() {
            self.tell_group(Priority::Idle, &PeerMessage::Subscribed(group));
        }
    }

    /// Renews the clients' subscriptions, by another route where the last went unconfirmed.
    /// Other peers renew their own.
    pub(crate) fn renew_subscriptions(&mut self) {
        let now = self.now.monotonic;
        if self.upstream.next_renewal.is_none_or(|due| due > now) {
            return;
        }
        for (group, seat) in std::mem::take(&mut self.upstream.unconfirmed) {
            self.routes.fail(now, group, seat);
        }
        self.topics.lapse(now);
        let mut wanted = self.topics.of_clients();
        for topic in self.followed() {
            wanted.entry(topic.group).or_default().push(topic);
        }
        let is_idle = wanted.is_empty() && self.topics.is_empty();
        for (group, topics) in wanted {
            if let Some(seat) = self.ask_upstream(group, topics, Priority::Idle) {
                self.upstream.unconfirmed.insert(group, seat);
            }
        }
        self.upstream.next_renewal = (!is_idle).then_some(now + RENEW_EVERY);
    }
}
