//! The streams to and from all other groups (R2), and the protocol's view of them in a commit.

use crate::{
    Event,
    bundles::Bundles,
    carried::outlasts_formats,
    enclosures::{self, Worth},
    inbox::Inbox,
    outbox::Outbox,
    patience::Pace,
    running::{Lead, RunningTime},
    world::World,
};
use harbourline_types::{
    Appeal, Case, Envelope, Extract, Genesis, GroupId, Message, Millis, Output, Panel, PanelStep,
    RecordRef, Roster, SignedRequest, Verifier,
};
use serde::{Deserialize, Serialize};
use std::cell::OnceCell;
use std::collections::{BTreeMap, VecDeque};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Link {
    pub outbox: Outbox,
    pub inbox: Inbox,
    pub lead: Lead,
    /// The group is out of reach until it has acknowledged this message (T5).
    pub must_hear: u64,
    /// While the group may run an earlier format, the ledger's messages wait here (V4).
    pub held: Option<Vec<Message>>,
    /// Meanwhile it is out of reach even as a judge, if it may forget its cases or ignore our marks (V7).
    pub is_off_panel: bool,
    /// Empty between commits.
    #[serde(skip)]
    bundles: Bundles,
}

impl Link {
    fn send(&mut self, to: GroupId, message: Message, now: Millis, out: &mut Output) -> RecordRef {
        let sequence = self.outbox.push(message.clone(), now);
        self.say(to, sequence, message, out)
    }

    fn say(&mut self, to: GroupId, sequence: u64, message: Message, out: &mut Output) -> RecordRef {
        out.push_sent(Envelope { to, sequence, ack: self.inbox.acknowledge(), message })
    }

    fn flush(&mut self, to: GroupId, now: Millis, out: &mut Output) {
        if !self.bundles.is_empty() {
            for message in std::mem::take(&mut self.bundles).into_messages() {
                self.send(to, message, now, out);
            }
        }
        for (sequence, message) in self.outbox.overdue(self.held.is_none(), now) {
            self.say(to, sequence, message, out);
        }
        if let Some(runs) = self.inbox.take_lack(now) {
            self.say(to, 0, Message::Lacking(runs), out);
        }
        if self.inbox.owes_ack(now) {
            self.say(to, 0, Message::Ack, out);
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Links {
    each: BTreeMap<GroupId, Link>,
    /// Each link goes by this clock. The methods here take and give group times.
    pub running: RunningTime,
    /// Groups whose streams will soon not be believed. The ledger names them in each commit (T8).
    #[serde(skip)]
    pub doubted: Vec<GroupId>,
    /// Groups for whose messages the ledger has no room. It names them in each commit too.
    #[serde(skip)]
    pub deferred: Vec<GroupId>,
    /// The earliest timer, unless a link may have changed since the last flush. Each turn asks for it.
    #[serde(skip)]
    next_timer: Option<Option<Millis>>,
}

impl Links {
    pub fn with(&mut self, group: GroupId) -> &mut Link {
        self.next_timer = None;
        self.each.entry(group).or_default()
    }

    pub fn all(&self) -> impl Iterator<Item = (&GroupId, &Link)> {
        self.each.iter()
    }

    pub fn reach(&self, to: GroupId, now: Millis) -> bool {
        self.flow(to, now) && !self.doubted.contains(&to)
    }

    pub fn flow(&self, to: GroupId, now: Millis) -> bool {
        let now = self.running.at(now);
        let is_open = |link: &Link| {
            link.outbox.flows(now) && link.outbox.acked() >= link.must_hear && !link.is_off_panel
        };
        self.each.get(&to).is_none_or(is_open)
    }

    pub fn is_behind(&self, to: GroupId, time: (Millis, u64), now: Millis) -> bool {
        let (outbox, now) = (self.each.get(&to).map(|link| &link.outbox), self.running.at(now));
        outbox.is_some_and(|it| it.round_trips.is_queue(it.lag(now), time, now))
    }

    pub fn acked(&self, to: GroupId) -> u64 {
        self.each.get(&to).map_or(0, |link| link.outbox.acked())
    }

    pub fn unacknowledged_bytes(&self, to: GroupId) -> usize {
        self.each.get(&to).map_or(0, |link| link.outbox.bytes())
    }

    pub fn round_trip(&self, to: GroupId) -> Option<Millis> {
        self.each.get(&to)?.outbox.round_trips.quickest()
    }

    pub fn distance(&self, to: GroupId, now: Millis) -> Option<Millis> {
        self.each.get(&to)?.outbox.round_trips.distance(self.running.at(now))
    }

    pub fn applied(&self, from: GroupId) -> u64 {
        self.each.get(&from).map_or(0, |link| link.inbox.reached().1)
    }

    pub fn send(&mut self, to: GroupId, message: Message, out: &mut Output) {
        let (now, link) = (self.running.at(out.time()), self.with(to));
        match &mut link.held {
            Some(held) if !outlasts_formats(&message) => held.push(message),
            _ => _ = link.send(to, message, now, out),
        }
    }

    /// Sends `message`, and gives its sequence number.
    pub fn send_numbered(&mut self, to: GroupId, message: Message, out: &mut Output) -> u64 {
        self.send(to, message, out);
        self.with(to).outbox.last()
    }

    /// Says `message` once, outside the stream's order.
    pub fn say_aside(&mut self, to: GroupId, message: Message, out: &mut Output) {
        self.with(to).say(to, 0, message, out);
    }

    /// Says again what is on its way to each group in reach.
    pub fn say_again(&mut self, out: &mut Output) {
        let now = self.running.at(out.time());
        for (to, link) in self.each.iter_mut().filter(|(_, link)| link.outbox.flows(now)) {
            for (sequence, message) in link.outbox.under_way() {
                link.say(*to, sequence, message, out);
            }
        }
        self.next_timer = None;
    }

    pub fn flush(&mut self, out: &mut Output) {
        let now = self.running.at(out.time());
        self.each.iter_mut().for_each(|(to, link)| link.flush(*to, now, out));
        let next = self.earliest_timer();
        self.running.end_commit(out.time(), next);
        self.next_timer = Some(next);
    }

    pub fn next_timer(&self) -> Option<Millis> {
        let next = self.next_timer.unwrap_or_else(|| self.earliest_timer());
        next.map(|next| self.running.group_time(next))
    }

    fn earliest_timer(&self) -> Option<Millis> {
        let timers = |link: &Link| [link.outbox.next_timer(), link.inbox.next_timer()];
        self.each.values().flat_map(timers).flatten().min()
    }
}

/// The protocol's surroundings while a commit is applied.
pub(crate) struct Live<'a> {
    pub me: GroupId,
    pub verifier: &'a mut Verifier,
    pub pins: &'a Roster,
    pub confirmed: &'a [Millis],
    pub is_draining: bool,
    pub links: &'a mut Links,
    pub events: &'a mut VecDeque<Event>,
    pub out: &'a mut Output,
    /// What this group has sent itself.
    pub looped: VecDeque<(RecordRef, Message)>,
    pub trip: OnceCell<Millis>,
}

impl World for Live<'_> {
    fn me(&self) -> GroupId {
        self.me
    }

    fn now(&self) -> Millis {
        self.out.time()
    }

    fn genesis(&self) -> &Genesis {
        self.verifier.genesis()
    }

    fn panel(&self) -> Panel {
        Panel::full(self.genesis())
    }

    fn appeal(&mut self, to: GroupId, case: &Case, step: PanelStep) {
        let appeal = Appeal { case: case.clone(), step };
        if to != self.me && appeal.step.is_bare() {
            self.links.with(to).bundles.add(appeal);
        } else {
            self.send(to, Message::Panel(Box::new(appeal)));
        }
    }

    fn send(&mut self, to: GroupId, message: Message) -> RecordRef {
        if to != self.me {
            let now = self.running_time();
            return self.links.with(to).send(to, message, now, self.out);
        }
        let envelope = Envelope { to, sequence: 0, ack: 0, message: message.clone() };
        let at = self.out.push_sent(envelope);
        self.looped.push_back((at, message));
        at
    }

    fn reaches(&self, to: GroupId) -> bool {
        self.links.reach(to, self.now())
    }

    fn pace(&self, of: GroupId) -> Option<Pace> {
        let Link { outbox, inbox, .. } = self.links.each.get(&of)?;
        let left = outbox.silent_at().checked_sub(self.running_time()).filter(|left| *left > 0)?;
        // An acknowledgement may come by one route before the answer that went by another.
        let owes_from = if inbox.has_gap() { Some(0) } else { outbox.oldest_sent_at() };
        let pace = Pace { silent_at: self.now() + left, owes_from };
        self.reaches(of).then_some(pace)
    }

    fn running_time(&self) -> Millis {
        self.links.running.at(self.now())
    }

    fn trip(&self) -> Millis {
        *self.trip.get_or_init(|| {
            let now = self.running_time();
            let all =
                self.links.each.values().filter_map(|link| link.outbox.round_trips.distance(now));
            let mut all = Vec::from_iter(all);
            all.sort_unstable();
            all.get(all.len() / 2).copied().unwrap_or(0)
        })
    }

    fn is_crowded(&self, to: GroupId) -> bool {
        let link = self.links.each.get(&to);
        link.is_some_and(|link| link.outbox.is_crowded())
    }

    fn is_draining(&self) -> bool {
        self.is_draining
    }

    fn resume(&mut self, with: GroupId) {
        let link = self.links.with(with);
        link.is_off_panel = false;
        for message in link.held.take().unwrap_or_default() {
            self.send(with, message);
        }
        self.emit(Event::Upgraded(with));
    }

    fn emit(&mut self, event: Event) {
        self.events.push_back(event);
    }

    fn judge(&mut self, witness: &Extract) -> Worth {
        let lease_from = self.now().checked_sub(self.genesis().roster_lease());
        if lease_from.is_some_and(|time| !self.had_pins(witness.header.header.group, time)) {
            return Worth::Unknown;
        }
        enclosures::judge(self.verifier, self.pins, witness)
    }

    fn had_pins(&self, group: GroupId, time: Millis) -> bool {
        group == self.me || self.confirmed.get(group.index()).is_none_or(|asked| *asked > time)
    }

    fn signed(&mut self, request: &SignedRequest) -> bool {
        self.verifier.all_valid([request])
    }
}
