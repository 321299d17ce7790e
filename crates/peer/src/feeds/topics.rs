//! Subscriptions to certified records (M4). They follow the routes of requests, so a member sends
//! a book's delta once to each group that wants it, on a frame that goes anyway.
//!
//! The genesis file bounds the topics of markets. Those of accounts have limits that nest: all that
//! a broker's clients may have fits what its gateway allows it, and so on to the member.

use crate::Map;
use crate::outbox::Asker;
use harbourline_types::{Feed, GroupId, Micros, SEATS, Topic};
use smallvec::SmallVec;
use std::collections::BTreeMap;

/// How often a peer renews its subscriptions upstream.
pub const RENEW_EVERY: Micros = 1_000_000;
/// How long a peer's subscription lasts without renewal. A client's lasts as long as its session.
const LAPSE_AFTER: Micros = 5_000_000;
/// Accounts that one client may follow, and that all of a broker's clients may.
pub const MAX_PER_CLIENT: usize = 10_000;
const MAX_PER_BROKER: usize = 2 * MAX_PER_CLIENT;
/// Accounts that a broker may follow at its gateway, with room for those that have yet to lapse.
pub const MAX_PER_MATE: usize = 2 * MAX_PER_BROKER;
/// Accounts that a gateway may follow at a member.
pub const MAX_PER_GATEWAY: usize = SEATS * MAX_PER_MATE;

#[derive(Default)]
struct Subscriber {
    /// Each with the time of its last renewal.
    topics: Map<Topic, Micros>,
    accounts: usize,
}

#[derive(Default)]
pub struct Topics {
    by_topic: Map<Topic, SmallVec<[Asker; 1]>>,
    by_asker: BTreeMap<Asker, Subscriber>,
    /// Subscriptions to accounts: those of clients, and those of peers.
    accounts: [usize; 2],
}

fn is_account(topic: &Topic) -> bool {
    matches!(topic.feed, Feed::Account(_))
}

fn kind(asker: Asker) -> usize {
    usize::from(matches!(asker, Asker::Peer(_)))
}

impl Topics {
    /// Subscribes or renews; false if the asker would follow more than `most` accounts.
    pub fn add(&mut self, now: Micros, topic: Topic, asker: Asker, most: usize) -> bool {
        let subscriber = self.by_asker.entry(asker).or_default();
        if let Some(renewed) = subscriber.topics.get_mut(&topic) {
            *renewed = now;
            return true;
        }
        if is_account(&topic) {
            if subscriber.accounts >= most {
                return false;
            }
            subscriber.accounts += 1;
            self.accounts[kind(asker)] += 1;
        }
        subscriber.topics.insert(topic, now);
        let askers = self.by_topic.entry(topic).or_default();
        askers.insert(askers.partition_point(|other| *other < asker), asker);
        true
    }

    /// The client that must go if clients follow too many accounts in all: the one with most.
    pub fn greediest_client(&self) -> Option<Asker> {
        let clients = self.by_asker.iter().filter(|(asker, _)| matches!(asker, Asker::Client(_)));
        let most = || clients.max_by_key(|(_, subscriber)| subscriber.accounts);
        (self.accounts[0] > MAX_PER_BROKER).then(most)?.map(|(asker, _)| *asker)
    }

    pub fn remove(&mut self, topic: &Topic, asker: Asker) {
        let Some(subscriber) = self.by_asker.get_mut(&asker) else { return };
        if subscriber.topics.remove(topic).is_none() {
            return;
        }
        subscriber.accounts -= usize::from(is_account(topic));
        self.accounts[kind(asker)] -= usize::from(is_account(topic));
        if subscriber.topics.is_empty() {
            self.by_asker.remove(&asker);
        }
        self.by_topic.entry(*topic).and_replace_entry_with(|_, mut askers| {
            askers.retain(|other| *other != asker);
            (!askers.is_empty()).then_some(askers)
        });
    }

    pub fn remove_all(&mut self, asker: Asker) {
        let topics = self.by_asker.get(&asker).into_iter().flat_map(|s| s.topics.keys().copied());
        topics.collect::<Vec<_>>().iter().for_each(|topic| self.remove(topic, asker));
    }

    /// Drops the subscriptions of peers that have stopped renewing.
    pub fn lapse(&mut self, now: Micros) {
        let mut lapsed = Vec::new();
        for (asker, subscriber) in self.by_asker.iter().filter(|(asker, _)| kind(**asker) == 1) {
            let old = subscriber.topics.iter().filter(|(_, at)| **at + LAPSE_AFTER < now);
            lapsed.extend(old.map(|(topic, _)| (*topic, *asker)));
        }
        lapsed.into_iter().for_each(|(topic, asker)| self.remove(&topic, asker));
    }

    pub fn is_empty(&self) -> bool {
        self.by_topic.is_empty()
    }

    /// Whether anyone follows an account, without which records need not be searched for them.
    pub fn has_accounts(&self) -> bool {
        self.accounts != [0, 0]
    }

    pub fn subscribers(&self, topic: &Topic) -> impl Iterator<Item = Asker> {
        self.by_topic.get(topic).into_iter().flatten().copied()
    }

    /// The topics that clients have, by group and in a fixed order.
    pub fn of_clients(&self) -> BTreeMap<GroupId, Vec<Topic>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        // Clients sort before peers.
        for (topic, _) in self.by_topic.iter().filter(|(_, askers)| kind(askers[0]) == 0) {
            groups.entry(topic.group).or_default().push(*topic);
        }
        groups.values_mut().for_each(|topics| topics.sort_unstable());
        groups
    }
}
