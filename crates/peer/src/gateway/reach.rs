//! Keeps a peer that has just started from calling itself ready while fills would be refused (F6).
//!
//! After a group's outage it is the other groups that refuse fills, until what they sent meanwhile
//! is acknowledged. Only they can say when that is so.

use crate::context::Context;
use crate::member::Member;
use crate::outbox::links::Priority;
use crate::routing::pairing::ROUTES;
use crate::wire::PeerMessage;
use harbourline_types::{GroupId, Market, Micros, Millis, PeerId, Reason};
use std::collections::BTreeMap;

/// How long it waits for a counterpart that says nothing. One that starts later does the waiting.
const SILENT_WAIT: Micros = 1_500_000;
/// How long it waits for one that is running.
const LONGEST_WAIT: Micros = 10_000_000;
/// A stream must be this far from its limit, so that it does not fail a moment later.
const MARGIN_MS: Millis = 1_000;
/// The longest wait for a moment at which the ledger is not at work.
const LOOK_EVERY: Micros = 100_000;

#[derive(Clone, Copy)]
struct Awaited {
    /// From the time at which it was first asked.
    patience: Micros,
    reaches_us: bool,
}

#[derive(Default)]
pub struct Reach {
    /// When this member was first of use, and asked its counterparts.
    asked_at: Option<Micros>,
    awaited: BTreeMap<GroupId, Awaited>,
    /// The groups whose counterparts wait for this member's word, and until when.
    askers: BTreeMap<GroupId, Micros>,
    looked_at: Micros,
}

fn tell(cx: &mut Context, group: GroupId, message: &PeerMessage) {
    cx.send(PeerId::new(group, cx.id.seat()), Priority::Now, message);
}

impl Reach {
    /// Whether each group that shares a market takes fills with this one, or has had its time.
    pub fn is_settled(&self, now: Micros) -> bool {
        self.asked_at.is_some_and(|at| self.awaited.values().all(|it| at + it.patience <= now))
    }

    /// The status is as of the last turn, so there must be one when the wait ends.
    pub fn next_wake(&self, now: Micros) -> Option<Micros> {
        let longest = self.awaited.values().map(|it| it.patience).max()?;
        Some(self.asked_at? + longest).filter(|ends| now < *ends)
    }

    /// Takes a counterpart's question. It may have been down when it was asked the same.
    pub fn asked(&mut self, cx: &mut Context, from: PeerId) {
        if from.seat() != cx.id.seat() || cx.is_mate(from) {
            return;
        }
        let until = cx.now.monotonic + LONGEST_WAIT;
        if self.askers.insert(from.group(), until).is_none() && self.asked_at.is_some() {
            tell(cx, from.group(), &PeerMessage::InReach(false));
            if self.awaited.get(&from.group()).is_some_and(|it| !it.reaches_us) {
                tell(cx, from.group(), &PeerMessage::AskReach);
            }
        }
    }

    /// Takes a counterpart's word on whether its group takes fills with this one.
    pub fn told(&mut self, cx: &Context, from: PeerId, reaches_us: bool) {
        let is_heeded = from.seat() == cx.id.seat() && !self.is_settled(cx.now.monotonic);
        if let Some(awaited) = self.awaited.get_mut(&from.group()).filter(|_| is_heeded) {
            awaited.patience = LONGEST_WAIT;
            awaited.reaches_us |= reaches_us;
        }
    }

    /// Asks the counterparts once, and answers those whose groups are in reach.
    pub fn tick(&mut self, cx: &mut Context, member: &Member) {
        let now = cx.now.monotonic;
        if self.is_settled(now) {
            self.awaited.clear();
        }
        let is_idle = self.asked_at.is_some() && self.awaited.is_empty() && self.askers.is_empty();
        let is_busy = member.replica.is_executing() && now < self.looked_at + LOOK_EVERY;
        if is_idle || is_busy || !member.is_ready(now) {
            return;
        }
        self.looked_at = now;
        if self.asked_at.is_none() {
            self.ask(cx);
        }
        let time = member.replica.group_time().max(cx.now.wall) + MARGIN_MS;
        let ledger = member.replica.machine();
        let reaches =
            |group: GroupId| ledger.engine().admits(group, time) != Err(Reason::GroupUnreachable);
        self.awaited.retain(|group, it| !(it.reaches_us && reaches(*group)));
        self.askers.retain(|group, until| {
            let is_reached = reaches(*group);
            if is_reached {
                tell(cx, *group, &PeerMessage::InReach(true));
            }
            !is_reached && now < *until
        });
    }

    /// The spare is on no route, so it leaves this to the other members.
    fn ask(&mut self, cx: &mut Context) {
        self.asked_at = Some(cx.now.monotonic);
        let (ours, is_spare) = (cx.group(), cx.id.seat().index() >= ROUTES);
        let partner = |&Market { base, quote, .. }: &Market| {
            (base == ours).then_some(quote).or((quote == ours).then_some(base))
        };
        let partners = cx.genesis.markets.iter().filter_map(partner).filter(|_| !is_spare);
        let awaited = Awaited { patience: SILENT_WAIT, reaches_us: false };
        self.awaited = partners.map(|group| (group, awaited)).collect();
        self.awaited.keys().for_each(|group| tell(cx, *group, &PeerMessage::AskReach));
    }
}
