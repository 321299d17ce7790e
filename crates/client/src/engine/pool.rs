//! The brokers that the client stays connected to, and the choice among them.

use super::broker::{Broker, Due};
use super::pace::MS;
use crate::{Config, Output};
use harbourline_types::{
    ClientMessage, Committee, Genesis, GroupId, Member, Micros, PeerId, PublicKey, SEATS, Seat,
    codec, limits,
};
use std::cmp::Reverse;

/// One broker in use and one spare.
const WANTED: usize = 2;
/// Brokers kept beyond those that the caller named.
const MOST_EXTRA: usize = 6;
/// For this long after a call has named a broker, it is kept even beyond that.
const VISIT_LASTS: Micros = 2_000 * MS;
/// Further URLs are not used.
pub const MOST_URLS: usize = 16;
const ADD_GAP: Micros = 50 * MS;
const SWAP_GAP: Micros = 500 * MS;
const TIMING_GAP: Micros = 1_000 * MS;

pub struct Pool {
    /// The holder of every seat, as far as is known.
    members: std::collections::BTreeMap<PeerId, Member>,
    /// The founding groups' peers. It roams among those alone.
    founders: usize,
    by_peer: Vec<Option<Box<Broker>>>,
    order: Vec<PeerId>,
    /// When the last visit to each peer ends.
    visited_until: Vec<Micros>,
    /// The broker for calls that prefer none. It changes only when it fails.
    current: Option<PeerId>,
    roam: bool,
    frame_limit: usize,
    /// Walks the network's peers, a different group at each step.
    cursor: usize,
    add_at: Micros,
    time_at: Micros,
    /// Some job has been to every broker here.
    exhausted: bool,
    closing: Vec<PeerId>,
    /// Whether a broker has been added since the last tick, which would dial it.
    pub has_undialled: bool,
    /// Brokers that have just failed, whose jobs should move.
    pub deserted: Vec<PeerId>,
}

impl Pool {
    pub fn new(genesis: &Genesis, config: &Config, cursor: u16) -> Pool {
        let mut pool = Pool {
            by_peer: Vec::new(),
            visited_until: Vec::new(),
            members: Default::default(),
            founders: genesis.assets.len() * SEATS,
            order: Vec::new(),
            current: None,
            roam: config.roams(),
            frame_limit: limits::MAX_CLIENT_FRAME,
            cursor: cursor.into(),
            // A broker that the caller named gets a head start on the spare.
            add_at: if config.brokers.is_empty() { 0 } else { ADD_GAP },
            time_at: 0,
            exhausted: false,
            closing: Vec::new(),
            has_undialled: false,
            deserted: Vec::new(),
        };
        genesis.groups().for_each(|group| pool.add_group(group, &genesis[group].members));
        match &config.by_url {
            Some(by_url) => pool.use_only(genesis, &by_url.urls),
            None => config.brokers.iter().for_each(|peer| pool.add(*peer, true)),
        }
        pool.current = pool.order.first().copied();
        pool
    }

    /// Each URL goes by the number of a seat in a group of its own, which no network can have.
    fn use_only(&mut self, genesis: &Genesis, urls: &[String]) {
        self.frame_limit = limits::MAX_URL_FRAME;
        for (group, url) in (genesis.most_groups() as u16..).map(GroupId).zip(urls).take(MOST_URLS)
        {
            let (firm, key, address) = (String::new(), PublicKey([0; 32]), url.clone());
            let member = Member { firm, key, address };
            self.add_group(group, &std::array::from_fn(|_| member.clone()));
            self.add(PeerId::new(group, Seat(0)), true);
        }
    }

    /// The broker in this `place` of those that the caller named, counting round.
    pub fn named(&self, place: usize) -> Option<PeerId> {
        self.order.get(place % self.order.len().max(1)).copied()
    }

    pub fn member(&self, peer: PeerId) -> Option<&Member> {
        self.members.get(&peer)
    }

    /// The seat that a broker holds. For one that is reached by URL, that is its own word.
    pub fn seat_of(&self, peer: PeerId) -> PeerId {
        self.get(peer).and_then(|broker| broker.claimed_seat).unwrap_or(peer)
    }

    /// Takes a group's first members, unless it is known.
    pub fn add_group(&mut self, group: GroupId, members: &[Member; SEATS]) {
        let peers = self.by_peer.len().max((group.index() + 1) * SEATS);
        self.by_peer.resize_with(peers, || None);
        self.visited_until.resize(peers, 0);
        for (seat, member) in Seat::ALL.into_iter().zip(members) {
            self.members.entry(PeerId::new(group, seat)).or_insert_with(|| member.clone());
        }
    }

    fn add(&mut self, peer: PeerId, chosen: bool) {
        match self.by_peer.get_mut(peer.index()) {
            Some(Some(broker)) => broker.chosen |= chosen,
            Some(place) => {
                *place = Some(Box::new(Broker::new(chosen)));
                self.order.push(peer);
                self.has_undialled = true;
            }
            None => {}
        }
    }

    pub fn get(&self, peer: PeerId) -> Option<&Broker> {
        self.by_peer.get(peer.index())?.as_deref()
    }

    pub fn get_mut(&mut self, peer: PeerId) -> Option<&mut Broker> {
        self.by_peer.get_mut(peer.index())?.as_deref_mut()
    }

    pub fn iter(&self) -> impl Iterator<Item = (PeerId, &Broker)> {
        self.order.iter().filter_map(|peer| Some((*peer, self.get(*peer)?)))
    }

    /// Whether `peer` still has the connection on which something was sent.
    pub fn holds(&self, peer: PeerId, session: u32) -> bool {
        self.get(peer).is_some_and(|broker| broker.session == session && broker.is_connected())
    }

    /// Queues a message, and returns the session that it goes on.
    pub fn send(&mut self, peer: PeerId, message: ClientMessage) -> u32 {
        self.get_mut(peer).map_or(0, |broker| {
            broker.outbox.push(message);
            broker.session
        })
    }

    /// The broker for a job's first copy.
    pub fn first_choice(&mut self, preferred: Option<PeerId>, now: Micros) -> Option<PeerId> {
        if let Some(peer) = preferred {
            self.add(peer, true);
            if self.get_mut(peer).is_some_and(|broker| broker.is_well() || broker.begin_trial(now))
            {
                return preferred;
            }
        } else if self.current.and_then(|peer| self.get(peer)).is_some_and(Broker::is_well) {
            return self.current;
        }
        let choice = self.next_choice((preferred, None), &[])?;
        let current = self.current.and_then(|peer| self.get(peer));
        if preferred.is_none() && current.is_none_or(|b| !b.is_promising(now, 500 * MS)) {
            self.current = Some(choice);
        }
        Some(choice)
    }

    /// The best broker for a job that has been to `tried`, oldest first: one that it has not been
    /// to, that is well, and that is of another group. Brokers fail together, so a second copy goes
    /// to the one of those that sent records last. If that fails too, the job's `group` may be cut off,
    /// so every other copy from then on goes to one of its own members.
    pub fn next_choice(
        &mut self,
        (anchor, group): (Option<PeerId>, Option<GroupId>),
        tried: &[PeerId],
    ) -> Option<PeerId> {
        let is_member = |peer: &PeerId| Some(self.seat_of(*peer).group()) == group;
        let wants_member = matches!(tried, [_, .., last] if !is_member(last));
        let anchor = self.order.iter().position(|peer| Some(*peer) == anchor.or(self.current));
        let (before, after) = self.order.split_at(anchor.unwrap_or(0));
        let rank = |peer: &PeerId| {
            let broker = self.get(*peer).filter(|broker| broker.is_ready())?;
            let recency = tried.iter().position(|other| other == peer);
            let same_group = tried.last().is_some_and(|last| last.group() == peer.group());
            let freshness = Reverse(tried.last().map(|_| broker.delivered));
            let is_far = wants_member && !is_member(peer);
            let rank =
                (broker.is_mute(), recency, is_far, !broker.is_well(), same_group, freshness);
            Some((rank, *peer))
        };
        let ((mute, recency, ..), peer) =
            after.iter().chain(before).filter_map(rank).min_by_key(|(rank, _)| *rank)?;
        self.exhausted |= mute || recency.is_some();
        Some(peer)
    }

    /// Asks for a broker beyond those here.
    pub fn want_another(&mut self) {
        self.exhausted = true;
        if self.order.len() < WANTED {
            self.add_at = 0;
        }
    }

    /// How many different brokers could ever be asked.
    pub fn most_brokers(&self) -> usize {
        if self.roam { self.founders } else { self.order.len() }
    }

    /// Holds against `peer` its failure of a job that was sent at `sent`.
    pub fn strike(&mut self, peer: PeerId, sent: Micros, now: Micros) {
        if self.get_mut(peer).is_some_and(|broker| broker.strike(sent, now)) {
            tracing::debug!(%peer, "avoiding a broker that failed");
            self.deserted.push(peer);
        }
    }

    /// The same for a broker that was only slower than another. If that is true of a third of
    /// them, the trouble is general.
    pub fn blame(&mut self, peer: PeerId, sent: Micros, now: Micros) {
        let is_blamed = |broker: &Broker| broker.is_on_trial() && broker.is_ready();
        let blamed = self.iter().filter(|(other, broker)| *other != peer && is_blamed(broker));
        if blamed.count() < self.order.len().div_ceil(3) {
            self.strike(peer, sent, now);
        }
    }

    /// Times the brokers against each other. One that delays everything a little still beats any
    /// second copy, so nothing else would show it up.
    pub fn begin_timing(&mut self, now: Micros) {
        if now >= self.time_at {
            self.time_at = now + TIMING_GAP;
            for peer in self.order.clone() {
                self.get_mut(peer).into_iter().for_each(|broker| broker.begin_timing(now));
            }
        }
    }

    pub fn end_timing(&mut self, peer: PeerId, now: Micros) {
        let Some(own) = self.get_mut(peer).and_then(|b| b.end_timing(now)) else { return };
        if self.iter().filter_map(|(_, broker)| broker.timing).any(|other| own.lost_to(other)) {
            self.blame(peer, own.sent, now);
        }
    }

    pub fn closed(&mut self, peer: PeerId, now: Micros) {
        if let Some(broker) = self.get_mut(peer).filter(|broker| broker.is_connected()) {
            let had_work = broker.is_ready();
            broker.closed(now);
            self.deserted.extend(had_work.then_some(peer));
        }
    }

    pub fn hang_up(&mut self, peer: PeerId, now: Micros) {
        if self.get(peer).is_some_and(Broker::is_connected) {
            self.closed(peer, now);
            self.closing.push(peer);
        }
    }

    /// Does not dial a forger again while it is avoided, if another broker is sound.
    pub fn shun(&mut self, peer: PeerId) {
        if self.iter().any(|(_, broker)| broker.is_sound()) {
            self.get_mut(peer).into_iter().for_each(Broker::stay_down_until_trial);
        }
    }

    /// Follows a group to a later epoch.
    pub fn reseat(&mut self, committee: &Committee, now: Micros) {
        for (seat, member) in Seat::ALL.into_iter().zip(committee.members()) {
            let peer = PeerId::new(committee.group(), seat);
            if self.members.insert(peer, member.clone()).is_some_and(|old| old != *member) {
                self.hang_up(peer, now);
            }
        }
    }

    fn wants_more(&self, now: Micros, patience: Micros) -> bool {
        let promising = self.iter().filter(|(_, broker)| broker.is_promising(now, patience));
        self.roam
            && self.order.len() < self.founders
            && (self.exhausted || promising.take(WANTED).count() < WANTED)
    }

    /// Connects to `peer`, if the client may go beyond the brokers that the caller named.
    pub fn visit(&mut self, peer: PeerId, now: Micros) {
        if self.roam && self.get(peer).is_none() {
            self.keep_extras(MOST_EXTRA - 1, now);
            self.add(peer, false);
        }
        if let Some(until) = self.visited_until.get_mut(peer.index()) {
            *until = now + VISIT_LASTS;
        }
    }

    /// Whether `peer` is being dialled for the first time, and may soon be ready.
    pub fn is_coming(&self, peer: PeerId, now: Micros) -> bool {
        self.get(peer).is_some_and(|it| !it.is_ready() && it.is_promising(now, 500 * MS))
    }

    /// Whether `peer` answers, or is not known not to.
    pub fn may_reach(&self, peer: PeerId, now: Micros) -> bool {
        let answers = |broker: &Broker| broker.is_ready() && !broker.is_mute();
        self.get(peer).map_or(self.roam, answers) || self.is_coming(peer, now)
    }

    /// Drops the least useful brokers if there are over `most`, and says whether there were. Calls that
    /// visit many at once would otherwise hang up on each other's dials, and a client that is far from
    /// all brokers on its own.
    fn keep_extras(&mut self, most: usize, now: Micros) -> bool {
        let excess = self.iter().filter(|(_, broker)| !broker.chosen).count().saturating_sub(most);
        for _ in 0..excess {
            let spare = self.iter().filter(|(peer, broker)| {
                !broker.chosen
                    && !broker.is_on_first_dial()
                    && Some(*peer) != self.current
                    && self.visited_until[peer.index()] <= now
            });
            let Some((peer, _)) = spare.min_by_key(|(_, broker)| broker.is_sound()) else { break };
            self.hang_up(peer, now);
            self.by_peer[peer.index()] = None;
            self.order.retain(|other| *other != peer);
        }
        excess > 0
    }

    /// The next of the network's peers, of another group than the last.
    pub fn next_peer(&mut self) -> PeerId {
        self.cursor += 1;
        let groups = self.founders / SEATS;
        let group = self.cursor % groups;
        PeerId::new(GroupId(group as u16), Seat::wrapping(self.cursor / groups + group))
    }

    /// Adds a broker from the network at large.
    fn roam(&mut self, now: Micros) {
        let is_full = self.keep_extras(MOST_EXTRA - 1, now);
        let peer = loop {
            let peer = self.next_peer();
            if self.get(peer).is_none() {
                break peer;
            }
        };
        self.add(peer, false);
        self.exhausted = false;
        if self.order.len() >= WANTED {
            self.add_at = now + if is_full { SWAP_GAP } else { ADD_GAP };
        }
    }

    fn any_heard(&self) -> Micros {
        self.iter().map(|(_, broker)| broker.last_heard()).max().unwrap_or(0)
    }

    /// Runs the connections' timers.
    pub fn tick(&mut self, now: Micros, patience: Micros, out: &mut Vec<Output>) {
        while now >= self.add_at && self.wants_more(now, patience) {
            self.roam(now);
        }
        self.keep_extras(MOST_EXTRA, now);
        out.extend(self.closing.drain(..).map(Output::Close));
        self.has_undialled = false;
        let any_heard = self.any_heard();
        for position in 0..self.order.len() {
            let peer = self.order[position];
            match self.get_mut(peer).map(|broker| broker.tick(now, patience, any_heard)) {
                Some(Due::Dial) => {
                    out.push(Output::Connect { peer, member: self.members[&peer].clone() });
                }
                Some(Due::HangUp) => self.hang_up(peer, now),
                Some(Due::Desert) => {
                    self.deserted.push(peer);
                    self.begin_timing(now);
                }
                Some(Due::Nothing) | None => {}
            }
        }
    }

    /// One frame for each broker with messages, or more if they do not fit one.
    pub fn flush(&mut self, now: Micros, out: &mut Vec<Output>) {
        out.extend(self.closing.drain(..).map(Output::Close));
        for peer in &self.order {
            if let Some(broker) = &mut self.by_peer[peer.index()] {
                frames((*peer, self.frame_limit), &broker.outbox, out);
                broker.flushed(now);
            }
        }
    }

    pub fn next_wake(&self, now: Micros, patience: Micros) -> Option<Micros> {
        let is_short =
            self.iter().filter(|(_, broker)| broker.is_sound()).take(WANTED).count() < WANTED;
        let may_add = self.roam && self.order.len() < self.members.len();
        let add = (may_add && (is_short || self.exhausted)).then(|| self.add_at.max(now + ADD_GAP));
        let any_heard = self.any_heard();
        self.iter().map(|(_, broker)| broker.wake(patience, any_heard)).chain(add).min()
    }
}

fn frames((peer, limit): (PeerId, usize), messages: &[ClientMessage], out: &mut Vec<Output>) {
    const MOST_MESSAGES: usize = 1024;
    for messages in messages.chunks(MOST_MESSAGES) {
        let frame = codec::encode(messages);
        if frame.len() <= limit || messages.len() == 1 {
            out.push(Output::Send { peer, frame: frame.into() });
        } else {
            messages
                .chunks(messages.len().div_ceil(4))
                .for_each(|part| frames((peer, limit), part, out));
        }
    }
}
