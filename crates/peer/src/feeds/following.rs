//! Which groups' `Gone` records a peer follows, and how they reach it (M5).
//!
//! A paying group's member follows the offers' group itself, with which it has a busy link. If
//! brokers did so too, every pair of groups would need one. So groups form runs of about the square
//! root of their number, and brokers follow the last group of a run, which relays for all of it.

use super::Feeds;
use crate::context::Context;
use crate::outbox::Asker;
use crate::outbox::bundle::Source;
use crate::outbox::links::Priority;
use crate::routing::Routing;
use crate::routing::watches::Askers;
use harbourline_types::{Feed, GroupId, Micros, PeerId, Record, RecordRef, Request, Topic};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

const SECOND: Micros = 1_000_000;
/// Following is paid for by the claims that it could spare, in credit of one for each offer heard
/// of. A claim that goes to the ledgers costs about as much CPU as hearing of this many.
const CLAIM_EARNS: i64 = 2_000;
/// What a second costs, for the renewals and frames.
const SECOND_COSTS: i64 = 500;
/// Following starts at this credit, so a claim now and then starts nothing.
const TO_START: i64 = 2 * CLAIM_EARNS + 1;
const MOST_CREDIT: i64 = 20 * SECOND_COSTS;
/// As long as tombstones are kept.
const SHOWN_FOR: Micros = 8 * SECOND;
/// A network of up to this many groups has no relays.
const FEW_GROUPS: usize = 8;

#[derive(Default)]
struct Interest {
    credit: i64,
    charged_at: Micros,
    is_following: bool,
    /// Until when it may hold proofs that another broker of its group has passed on.
    shown_until: Micros,
}

/// The topics that this peer's own work makes worth following.
#[derive(Default)]
pub struct Interests(BTreeMap<Topic, Interest>);

impl Interest {
    fn spend(&mut self, now: Micros, offers: usize) {
        let time = (now - self.charged_at).min(60 * SECOND) as i64 * SECOND_COSTS / SECOND as i64;
        if time > 0 {
            self.charged_at = now;
        }
        // A debt is run up by what arrives, and time pays it off.
        self.credit -= self.credit.clamp(-time, time) + offers as i64;
        self.is_following &= self.credit > 0;
    }
}

impl Interests {
    /// Counts a claim that `topic` might have spared.
    fn earn(&mut self, now: Micros, topic: Topic) {
        let interest = self.0.entry(topic).or_default();
        interest.spend(now, 0);
        interest.credit = (interest.credit + CLAIM_EARNS).min(MOST_CREDIT);
    }

    /// Begins to follow `topic` if claims have paid for that; true if it did.
    fn start(&mut self, topic: &Topic) -> bool {
        let is_due =
            |interest: &&mut Interest| !interest.is_following && interest.credit >= TO_START;
        self.0.get_mut(topic).filter(is_due).map(|interest| interest.is_following = true).is_some()
    }

    fn spend(&mut self, now: Micros, topic: &Topic, offers: usize) {
        if let Some(interest) = self.0.get_mut(topic).filter(|interest| interest.is_following) {
            interest.spend(now, offers);
        }
    }

    fn follows(&self, topic: &Topic) -> bool {
        self.0.get(topic).is_some_and(|interest| interest.is_following)
    }
}

fn direct(group: GroupId) -> Topic {
    Topic { group, feed: Feed::Gone }
}

impl Feeds {
    /// The run that `group` belongs to. A newcomer has one of its own.
    fn run_of(&self, group: GroupId) -> RangeInclusive<u16> {
        let groups = self.groups;
        if group.index() >= groups {
            return group.0..=group.0;
        }
        let length = if groups <= FEW_GROUPS { 1 } else { groups.isqrt() as u16 + 1 };
        let first = group.0 - group.0 % length;
        first..=first.saturating_add(length - 1).min(groups as u16 - 1)
    }

    /// What a broker follows for `group`'s gone offers.
    pub fn relayed(&self, group: GroupId) -> Topic {
        Topic { group: GroupId(*self.run_of(group).end()), feed: Feed::GoneInRun }
    }

    /// The groups whose gone offers `topic` carries.
    fn sources(&self, topic: Topic) -> Option<RangeInclusive<u16>> {
        match topic.feed {
            Feed::Gone => Some(topic.group.0..=topic.group.0),
            Feed::GoneInRun => Some(self.run_of(topic.group)),
            Feed::Market(_) | Feed::Account(_) => None,
        }
    }

    fn is_wanted(&self, topic: &Topic) -> bool {
        self.interests.follows(topic) || self.topics.subscribers(topic).next().is_some()
    }

    /// Whether this peer follows `group`'s gone offers, for itself or for others.
    pub fn hears_of_gone(&self, group: GroupId) -> bool {
        self.is_wanted(&direct(group)) || self.is_wanted(&self.relayed(group))
    }

    /// Whether it may hold `Gone` records of `group`.
    pub fn may_know_gone(&self, now: Micros, group: GroupId) -> bool {
        let is_shown = |interest: &Interest| now < interest.shown_until;
        self.hears_of_gone(group) || self.interests.0.get(&direct(group)).is_some_and(is_shown)
    }

    /// What would spare the claims in `request`. A gateway leaves that to its brokers.
    fn topics_for(&self, cx: &Context, from: Asker, request: &Request) -> Vec<Topic> {
        let is_member = matches!(from, Asker::Peer(_));
        if is_member && request.group != self.me.group() {
            return Vec::new();
        }
        let lists = request.actions.iter().flat_map(|(_, action)| action.named_offers());
        let groups = lists.map(|offers| offers[0].group).filter(|g| cx.exists(*g));
        let topic = |group| {
            let has_it = group == self.me.group() || self.interests.follows(&direct(group));
            if is_member || has_it { direct(group) } else { self.relayed(group) }
        };
        groups.map(topic).collect()
    }

    /// Credits the groups whose offers are being named. Only the paying group follows them on that
    /// alone: a race reaches every broker, and its losers cannot be refused early.
    pub fn count_claims(
        &mut self,
        cx: &mut Context,
        routing: &mut Routing,
        from: Asker,
        request: &Request,
    ) {
        for topic in self.topics_for(cx, from, request) {
            self.interests.earn(cx.now.monotonic, topic);
        }
        if request.group == self.me.group() {
            self.follow_for(cx, routing, from, request);
        }
    }

    /// Starts to follow what would spare such requests, if enough of them have come.
    pub fn follow_for(
        &mut self,
        cx: &mut Context,
        routing: &mut Routing,
        from: Asker,
        request: &Request,
    ) {
        for topic in self.topics_for(cx, from, request) {
            if self.interests.start(&topic) {
                self.follow(cx, routing, topic);
                self.start_relaying(cx, routing, topic);
            }
        }
    }

    /// What this peer must follow in order to serve `topic`, if that is its own group's relay.
    fn relay_sources(&self, topic: Topic) -> impl Iterator<Item = Topic> + use<> {
        let run = self.sources(topic).filter(|_| topic.group == self.me.group());
        run.into_iter().flatten().map(|group| direct(GroupId(group)))
    }

    fn start_relaying(&mut self, cx: &mut Context, routing: &mut Routing, topic: Topic) {
        self.relay_sources(topic).for_each(|source| self.follow(cx, routing, source));
    }

    /// The topics to renew for this peer's own use, and as a relay.
    pub(super) fn followed(&mut self, now: Micros) -> Vec<Topic> {
        let interests = &mut self.interests.0;
        interests.values_mut().for_each(|interest| interest.spend(now, 0));
        let followed = interests.iter().filter(|(_, interest)| interest.is_following);
        let mut topics: Vec<_> = followed.map(|(topic, _)| *topic).collect();
        let relay = self.relayed(self.me.group());
        topics.extend(self.relay_sources(relay).filter(|_| self.is_wanted(&relay)));
        topics
    }

    /// Sends a peer that is about to subscribe to `topic` the offers that went lately. A client
    /// gets none, since it could subscribe anew thousands of times a second.
    pub(super) fn backfill(
        &mut self,
        cx: &mut Context,
        routing: &mut Routing,
        to: Asker,
        topic: Topic,
    ) {
        let (Asker::Peer(_), Some(groups)) = (to, self.sources(topic)) else { return };
        if !self.is_wanted(&topic) {
            self.start_relaying(cx, routing, topic);
        }
        let mut kept = self.tombstones.of(groups).peekable();
        if kept.peek().is_some()
            && let Some(bundle) = cx.outbox.bundle(cx.now.monotonic, to, Priority::Lazy)
        {
            kept.for_each(|(source, index)| bundle.add(source, index));
        }
    }

    /// Keeps the `Gone` records of another group that `from` has passed on, if they are wanted, or
    /// if they have refused a claim that came through another broker of this group.
    pub fn heard_of_gone(
        &mut self,
        now: Micros,
        from: PeerId,
        source: &Arc<Source>,
        records: &[(RecordRef, Record)],
    ) {
        let group = source.header().group;
        let lists = records.iter().any(|(_, record)| matches!(record, Record::Gone(_)));
        let is_shown = lists && from.group() == self.me.group() && group.index() < self.groups;
        if group != self.me.group() && (is_shown || self.hears_of_gone(group)) {
            if is_shown {
                self.interests.0.entry(direct(group)).or_default().shown_until = now + SHOWN_FOR;
            }
            let records = records.iter().map(|(at, record)| (at.index, record));
            let offers = self.tombstones.keep(now, Some(from), source, records);
            for topic in [direct(group), self.relayed(group)] {
                self.interests.spend(now, &topic, offers);
            }
        }
    }

    /// Those to whom a `Gone` record of `group` goes on, once it has come from `from`.
    pub fn followers_of_gone(&self, group: GroupId, from: PeerId) -> Askers {
        let (own, topic, relay) = (self.me.group(), direct(group), self.relayed(group));
        let is_direct = from == self.me || (from.group() == group && group != own);
        let is_relayed = relay.group == own || relay.group == from.group();
        let direct = self.topics.subscribers(&topic);
        let direct = direct.filter(|asker| is_direct || matches!(asker, Asker::Client(_)));
        let is_onward = |asker: &Asker| match asker {
            Asker::Peer(peer) => is_relayed && (peer.group() == own) != (relay.group == own),
            Asker::Client(_) => false,
        };
        direct.chain(self.topics.subscribers(&relay).filter(is_onward)).collect()
    }
}
