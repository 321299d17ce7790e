//! Keeps the subscriptions with one sound broker (M4).

use super::Core;
use super::jobs::{Job, Work};
use crate::{Event, Proven, Ticket};
use harbourline_types::{
    ClientMessage, Feed, GroupId, Millis, PeerId, PublicKey, Record, Topic, io::Now,
};
use std::collections::BTreeMap;
use std::sync::Arc;

/// How many keys' expiries are kept for one account, which has at most 16 such keys at a time.
const MAX_EXPIRIES: usize = 64;

#[derive(Default)]
pub struct Feeds {
    /// How many subscribers each topic has.
    topics: BTreeMap<Topic, u32>,
    /// The broker and session that have them all.
    source: Option<(PeerId, u32)>,
    /// How many of the reads that open a private account's stream have gone to that broker.
    openings: BTreeMap<Topic, u8>,
    /// When the keys that follow each private account expire, in the order that this was heard.
    expiries: BTreeMap<Topic, Vec<(PublicKey, Millis)>>,
}

impl Core {
    /// Asks for a topic's records as [`Event::Feed`]. The subscriber must look for gaps.
    pub fn subscribe(&mut self, topic: Topic) {
        let count = self.feeds.topics.entry(topic).or_default();
        *count += 1;
        if *count == 1 {
            self.tell_source(ClientMessage::Subscribe(topic));
        }
    }

    /// Undoes one [`Core::subscribe`].
    pub fn unsubscribe(&mut self, topic: Topic) {
        match self.feeds.topics.get_mut(&topic) {
            Some(count @ 2..) => *count -= 1,
            Some(_) => {
                self.feeds.topics.remove(&topic);
                self.feeds.openings.remove(&topic);
                self.feeds.expiries.remove(&topic);
                self.tell_source(ClientMessage::Unsubscribe(topic));
            }
            None => {}
        }
    }

    fn is_subscribed(&self, topic: &Topic) -> bool {
        self.feeds.topics.contains_key(topic)
    }

    /// The broker that serves the subscriptions.
    pub fn feed_source(&self) -> Option<PeerId> {
        self.feeds.source.map(|(peer, _)| peer)
    }

    /// The private account's subscription that `job` opens or renews, if it is such a read (A3).
    pub(super) fn followed_by(&self, job: &Job) -> Option<Topic> {
        let Work::Read(read, _) = &job.work else { return None };
        let [account] = read.query.accounts() else { return None };
        let topic = Topic { group: job.group, feed: Feed::Account(*account) };
        (self.genesis.guards_accounts() && self.is_subscribed(&topic)).then_some(topic)
    }

    pub(super) fn note_opening(&mut self, topic: Topic, via: PeerId) {
        if self.feed_source() == Some(via) {
            let count = self.feeds.openings.entry(topic).or_default();
            *count = count.saturating_add(1);
        }
    }

    pub(super) fn note_expiry(&mut self, from: PeerId, topic: Topic, key: PublicKey, ends: Millis) {
        if self.feed_source() == Some(from) && self.is_subscribed(&topic) {
            let known = self.feeds.expiries.entry(topic).or_default();
            known.retain(|(other, _)| *other != key);
            known.extend((ends < Millis::MAX).then_some((key, ends)));
            known.drain(..known.len().saturating_sub(MAX_EXPIRIES));
        }
    }

    /// Whether `key` may not see `topic`'s commit of this `time`, which came for another key (A3).
    pub fn has_expired(&self, topic: &Topic, key: &PublicKey, time: Millis) -> bool {
        let mut known = self.feeds.expiries.get(topic).into_iter().flatten();
        known.any(|(other, ends)| other == key && *ends <= time)
    }

    /// Reports that a check has found `topic` behind. A broker cannot serve a private account until a
    /// read has opened it there, so the first check through it is not held against it.
    pub fn report_behind(&mut self, now: Now, topic: Topic) {
        let is_private = self.genesis.guards_accounts() && matches!(topic.feed, Feed::Account(_));
        let was_open =
            !is_private || self.feeds.openings.get(&topic).is_some_and(|count| *count > 1);
        if let Some(peer) = self.feed_source().filter(|_| was_open) {
            self.report_stale(now, peer);
        }
    }

    /// Reports that `peer` has left a subscription behind what its group certifies.
    pub fn report_stale(&mut self, now: Now, peer: PeerId) {
        if self.pool.most_brokers() > 1 {
            self.pool.strike(peer, now.monotonic, now.monotonic);
        }
    }

    /// Reports that a fetch holds a subscription back, so that its broker is left.
    pub fn report_slow(&mut self, now: Now, ticket: Ticket) {
        let job = self.jobs.table.get(&ticket.0);
        if let Some(peer) = job.and_then(|job| job.attempts.last()).map(|attempt| attempt.peer) {
            self.report_stale(now, peer);
            self.ask_another(now, ticket);
        }
    }

    /// Sends a read or a fetch through one more broker, however long recent answers have taken.
    pub fn ask_another(&mut self, now: Now, ticket: Ticket) {
        self.now = now;
        if self.pool.most_brokers() > 1 {
            self.resend(ticket.0);
        }
    }

    fn tell_source(&mut self, message: ClientMessage) {
        if let Some((peer, _)) = self.feeds.source.filter(|(peer, at)| self.pool.holds(*peer, *at))
        {
            self.pool.send(peer, message);
        }
    }

    pub(super) fn place_feeds(&mut self) {
        let held = self.feeds.source.filter(|(peer, session)| self.pool.holds(*peer, *session));
        let is_sound = |peer| self.pool.get(peer).is_some_and(|broker| broker.is_sound());
        if self.feeds.topics.is_empty()
            || held.is_some_and(|(peer, _)| is_sound(peer) || self.sound_brokers().next().is_none())
        {
            return;
        }
        let Some(peer) = self.pool.first_choice(None, self.now.monotonic) else { return };
        if held.is_some_and(|(source, _)| source == peer) {
            return;
        }
        let mut session = 0;
        for topic in self.feeds.topics.keys().copied().collect::<Vec<_>>() {
            self.tell_source(ClientMessage::Unsubscribe(topic));
            session = self.pool.send(peer, ClientMessage::Subscribe(topic));
        }
        self.feeds.source = Some((peer, session));
        self.feeds.openings.clear();
    }

    pub(super) fn feed(&mut self, group: GroupId, record: &Record, proven: &Arc<Proven>) {
        let feed = match record {
            Record::Depth(depth) => Feed::Market(depth.market),
            Record::Account(change) => Feed::Account(change.account),
            Record::Gone(_) => Feed::Gone,
            _ => return,
        };
        let topic = Topic { group, feed };
        if self.feeds.topics.contains_key(&topic) {
            self.events.push(Event::Feed { topic, records: proven.clone() });
        }
    }
}
