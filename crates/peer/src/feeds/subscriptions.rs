//! Keeps this peer subscribed, upstream, to what its own subscribers want.

use super::Feeds;
use crate::context::Context;
use crate::feeds::topics::{MAX_PER_CLIENT, MAX_PER_GATEWAY, MAX_PER_MATE, RENEW_EVERY};
use crate::outbox::Asker;
use crate::outbox::links::Priority;
use crate::routing::Routing;
use crate::routing::pairing::serves_from_commits;
use crate::wire::PeerMessage;
use harbourline_types::io::SessionId;
use harbourline_types::{Feed, GroupId, PeerId, Reason, Seat, Topic};
use std::collections::BTreeSet;

/// Whether a topic comes only to [`super::viewers::Viewers`], and by no gateway.
fn is_guarded(cx: &Context, topic: &Topic) -> bool {
    matches!(topic.feed, Feed::Account(_)) && cx.genesis.guards_accounts()
}

impl Feeds {
    /// Adds or renews `asker`'s subscriptions. A client with too many loses its session. A peer
    /// keeps those that fit, and is told that they flow, so that its route is not given up.
    pub fn subscribe(
        &mut self,
        cx: &mut Context,
        routing: &mut Routing,
        asker: Asker,
        mut topics: Vec<Topic>,
        is_caught_up: bool,
    ) {
        let now = cx.now.monotonic;
        let Some(group) = topics.first().map(|topic| topic.group) else { return };
        let own = cx.group();
        let ours = |group| group == own;
        let most = match asker {
            Asker::Client(_) => MAX_PER_CLIENT,
            Asker::Peer(peer) if ours(peer.group()) => MAX_PER_MATE,
            Asker::Peer(_) if ours(group) => MAX_PER_GATEWAY,
            Asker::Peer(_) => return,
        };
        topics.retain(|topic| topic.group == group && self.exists(cx, topic, asker));
        if topics.is_empty() {
            return;
        }
        let is_new = |topic: &Topic| self.topics.subscribers(topic).all(|other| other != asker);
        let new: BTreeSet<_> = topics.iter().copied().filter(is_new).collect();
        new.iter().for_each(|topic| self.backfill(cx, routing, asker, *topic));
        topics.retain(|topic| self.topics.add(now, *topic, asker, most));
        let greedy = if topics.is_empty() { Some(asker) } else { self.topics.greediest_client() };
        if let Some(Asker::Client(session)) = greedy {
            self.dismiss(cx, session, Reason::TooManyOpen);
        }
        self.next_renewal.get_or_insert(now + RENEW_EVERY);
        match asker {
            Asker::Client(_) => {
                Self::ask_upstream(cx, routing, group, topics, Priority::Now);
            }
            Asker::Peer(_) if !ours(group) => {
                let member = routing.health.counterpart(cx.id, group);
                let priority = if new.is_empty() { Priority::Idle } else { Priority::Now };
                cx.send(member, priority, &PeerMessage::Subscribe(topics));
            }
            Asker::Peer(peer) if is_caught_up => {
                cx.send(peer, Priority::Idle, &PeerMessage::Subscribed(group));
            }
            Asker::Peer(_) => {}
        }
    }

    /// Tells a client why, and ends its session.
    pub fn dismiss(&mut self, cx: &mut Context, session: SessionId, reason: Reason) {
        cx.outbox.sessions.dismiss(session, reason);
        self.topics.remove_all(Asker::Client(session));
    }

    /// Subscribes for this peer's own use. It is renewed while it is worth following.
    pub(super) fn follow(&mut self, cx: &mut Context, routing: &mut Routing, topic: Topic) {
        self.next_renewal.get_or_insert(cx.now.monotonic + RENEW_EVERY);
        Self::ask_upstream(cx, routing, topic.group, vec![topic], Priority::Now);
    }

    fn exists(&self, cx: &Context, topic @ Topic { group, feed }: &Topic, asker: Asker) -> bool {
        match feed {
            Feed::Account(_) if matches!(asker, Asker::Peer(_)) && is_guarded(cx, topic) => false,
            Feed::Account(_) | Feed::Gone => cx.exists(*group),
            Feed::GoneInRun => matches!(asker, Asker::Peer(_)) && self.relayed(*group) == *topic,
            Feed::Market(market) => {
                cx.genesis.market(*market).is_some_and(|m| [m.base, m.quote].contains(group))
            }
        }
    }

    /// Subscribes on the clients' behalf, and gives the route taken. A working member needs none
    /// for its own group.
    fn ask_upstream(
        cx: &mut Context,
        routing: &mut Routing,
        group: GroupId,
        mut topics: Vec<Topic>,
        priority: Priority,
    ) -> Option<Seat> {
        let is_own_list = |topic: &Topic| {
            group == cx.group() && matches!(topic.feed, Feed::Gone | Feed::GoneInRun)
        };
        topics.retain(|topic| !is_guarded(cx, topic) && !is_own_list(topic));
        if serves_from_commits(cx.id, group) || topics.is_empty() {
            return None;
        }
        let now = cx.now.monotonic;
        let seat = routing.seat(now, group);
        let next = routing.public_hop(group, seat);
        cx.send(next, priority, &PeerMessage::Subscribe(topics));
        Some(seat)
    }

    /// Handles the news that `group`'s records flow to `from`.
    pub fn subscribed(
        &mut self,
        cx: &mut Context,
        routing: &Routing,
        from: PeerId,
        group: GroupId,
    ) {
        if self.unconfirmed.get(&group) == Some(&routing.health.route_of(from)) {
            self.unconfirmed.remove(&group);
        }
        if from.group() == group && group != cx.group() {
            cx.tell_group(Priority::Idle, &PeerMessage::Subscribed(group));
        }
    }

    /// Renews the clients' subscriptions, by another route where the last went unconfirmed.
    /// Other peers renew their own.
    pub fn renew_subscriptions(&mut self, cx: &mut Context, routing: &mut Routing) {
        let now = cx.now.monotonic;
        if self.next_renewal.is_none_or(|due| due > now) {
            return;
        }
        for (group, seat) in std::mem::take(&mut self.unconfirmed) {
            routing.table.fail(now, group, seat);
        }
        self.topics.lapse(now);
        let mut wanted = self.topics.of_clients();
        for topic in self.followed(now) {
            wanted.entry(topic.group).or_default().push(topic);
        }
        let is_idle = wanted.is_empty() && self.topics.is_empty();
        for (group, topics) in wanted {
            if let Some(seat) = Self::ask_upstream(cx, routing, group, topics, Priority::Idle) {
                self.unconfirmed.insert(group, seat);
            }
        }
        self.next_renewal = (!is_idle).then_some(now + RENEW_EVERY);
    }
}
