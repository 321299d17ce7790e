//! Carries this group's stream records to other groups (R2).
//!
//! Every member holds every extract, but only the first open route sends it. The others stand by in
//! turn: one that sees no acknowledgement in time sends all that is unacknowledged to its own
//! counterpart, and then carries that stream until an earlier seat is seen to work again.

use crate::outbox::bundle::Source;
use crate::outbox::links::{Links, Priority};
use crate::priority::{is_rescue, on_a_fills_path};
use crate::routing::pairing::{ROUTES, SPARE, route_after, usual_seat};
use crate::routing::route_health::RouteHealth;
use crate::wire::PeerMessage;
use harbourline_flow::Due;
use harbourline_flow::TimeoutEstimator;
use harbourline_replica::Timer;
use harbourline_types::{Envelope, GroupId, Height, Input, Message, Micros, PeerId, Seat};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// How long an extract is kept. If it is still missing then, the other ledger asks for its messages.
const KEEP_FOR: Micros = 4_000_000;
/// The extra wait for a message that gets no prompt reply, and so is acknowledged on a timer.
const ACK_TIMER_WAIT: Micros = 400_000;
/// The turn before any reply has been timed.
const FIRST_TURN: Micros = 300_000;
/// However slow replies have been, a backup sender must act well inside a fill's deadline.
const LONGEST_TURN: Micros = 600_000;
/// How long a backup sender carries a stream at least. It doubles each time that it is needed
/// again.
const FIRST_DUTY: Micros = 500_000;
const LONGEST_DUTY: Micros = 60_000_000;

/// A reply takes four round trips, and seven from a hub at its peak. After this many, its group is late.
const LATE_ROUND_TRIPS: u64 = 15;

/// An extract ends with the record that takes it to this size, since it must fit in a block.
const EXTRACT_BYTES: usize = 2 << 20;

/// One commit's records for one group.
struct Segment {
    source: Arc<Source>,
    indices: Vec<u32>,
    last_sequence: u64,
    /// Whether the other group will reply at once.
    expects_reply: bool,
    /// Whether it has an order that may take. The second route then carries it too, so that no one
    /// member can hold that back while it cancels (J6).
    has_claim: bool,
    /// Whether every route carries it at once.
    is_rescue: bool,
    priority: Priority,
    /// How long it may wait instead, since words have gone ahead.
    ride_wait: Option<Micros>,
    certified: Micros,
    sent: bool,
}

#[derive(Default)]
struct Stream {
    unacknowledged: VecDeque<Segment>,
    estimator: TimeoutEstimator,
    /// When more of it was last acknowledged.
    progressed: Micros,
    /// While this member stands in: the earliest that it may stop.
    duty_until: Option<Micros>,
    last_duty: Micros,
    stood_down: Micros,
    /// The last commit for which this member gave a word that is likely to be enough.
    worded: Height,
    /// How much of the other group's stream this one has last acknowledged.
    said_ack: u64,
}

pub struct StreamSender {
    me: PeerId,
    streams: BTreeMap<GroupId, Stream>,
    overall: TimeoutEstimator,
    least_wait: Micros,
    /// Between distant sites a timeout costs far more than a frame, so grants go by two routes too.
    pub is_spread: bool,
    /// How long a certificate that follows its words may wait for a frame that goes anyway (R7).
    pub ride_wait: Micros,
    due: Due,
    pub backups: u64,
    /// From a record being certified to the other group's reply being certified here.
    pub reply_time: Timer,
}

impl StreamSender {
    pub fn new(me: PeerId, least_wait: Micros) -> StreamSender {
        let (streams, overall, reply_time) = Default::default();
        StreamSender {
            me,
            is_spread: false,
            ride_wait: 0,
            streams,
            overall,
            least_wait,
            due: Due::default(),
            backups: 0,
            reply_time,
        }
    }

    /// The median time that a fill takes. A reply is two of its three commits.
    pub fn usual_wait(&self) -> Option<Micros> {
        self.overall.median().map(|reply| reply * 3 / 2)
    }

    pub fn set_least_wait(&mut self, least_wait: Micros) {
        self.least_wait = least_wait;
    }

    fn has_route(&self, health: &RouteHealth) -> bool {
        health.route_of(self.me) != SPARE
    }

    /// The routes whose turn toward `group` comes before this member's.
    fn ahead(&self, group: GroupId, health: &RouteHealth) -> impl Iterator<Item = Seat> + use<> {
        let (first, mine) = (usual_seat(self.me.group(), group), health.route_of(self.me));
        let pair = (self.me.group(), group);
        (0..ROUTES).map(move |step| route_after(pair, first, step)).take_while(move |s| *s != mine)
    }

    /// How many open routes to `group` come before this member's. A closed one comes last.
    pub fn turn(&self, now: Micros, group: GroupId, health: &RouteHealth) -> u64 {
        let closed = health.closed(now, group);
        if closed[health.route_of(self.me).index()] {
            return closed[..ROUTES].iter().filter(|closed| !**closed).count() as u64;
        }
        self.ahead(group, health).filter(|seat| !closed[seat.index()]).count() as u64
    }

    /// Whether this member is to send to `group` at once. A detour may end at the other faulty member,
    /// so both carry the stream.
    fn is_on_duty(&self, now: Micros, group: GroupId, health: &RouteHealth) -> bool {
        let (usual, closed) = (usual_seat(self.me.group(), group), health.closed(now, group));
        let mine = health.route_of(self.me);
        !closed[mine.index()] && (usual == mine || closed[usual.index()])
    }

    /// Whether this member is the one to send its group's records to `group`.
    pub fn carries(&self, now: Micros, group: GroupId, health: &RouteHealth) -> bool {
        let stands_in = self.streams.get(&group).is_some_and(|it| it.duty_until.is_some());
        self.has_route(health) && (stands_in || self.is_on_duty(now, group, health))
    }

    /// Whether `group` is so far behind that a word would only add to its work (R7).
    pub fn is_late(&self, now: Micros, group: GroupId, round_trip: Micros) -> bool {
        let mut open = self.streams.get(&group).into_iter().flat_map(|it| &it.unacknowledged);
        let patience = (LATE_ROUND_TRIPS * round_trip).max(LONGEST_TURN);
        open.find(|it| it.expects_reply).is_some_and(|it| now > it.certified + patience)
    }

    pub fn gave_word(&mut self, to: GroupId, height: Height) {
        self.streams.entry(to).or_default().worded = height;
    }

    /// Whether `from` sent its stream by way of `author`, though this member should be its way.
    pub fn was_passed_over(
        &self,
        now: Micros,
        from: GroupId,
        author: Seat,
        health: &RouteHealth,
    ) -> bool {
        let mine = health.route_of(self.me);
        author != mine && mine != SPARE && self.turn(now, from, health) == 0
    }

    /// Has the next tick look at every stream, since routes have closed or opened.
    pub fn reconsider(&mut self, now: Micros) {
        self.due.by(now);
    }

    /// Takes on the envelopes of a newly certified commit, each with its index.
    pub fn certified<'a>(
        &mut self,
        now: Micros,
        source: &Arc<Source>,
        envelopes: impl Iterator<Item = (u32, &'a Envelope)>,
        health: &RouteHealth,
        links: &mut Links,
    ) {
        let mut segments = BTreeMap::<GroupId, Segment>::new();
        for (index, envelope) in envelopes {
            let segment = segments.entry(envelope.to).or_insert_with(|| Segment {
                source: source.clone(),
                indices: Vec::new(),
                last_sequence: 0,
                expects_reply: false,
                has_claim: false,
                is_rescue: false,
                priority: Priority::Lazy,
                ride_wait: None,
                certified: now,
                sent: false,
            });
            segment.indices.push(index);
            segment.last_sequence = segment.last_sequence.max(envelope.sequence);
            segment.expects_reply |= envelope.message.expects_reply();
            segment.has_claim |= envelope.message.taker().is_some();
            // Nothing acknowledges a bare acknowledgement, so only its repeat shows that its route has lost it.
            let said = &mut self.streams.entry(envelope.to).or_default().said_ack;
            let is_repeat = std::mem::replace(said, envelope.ack) == envelope.ack
                && envelope.sequence == 0
                && envelope.message == Message::Ack;
            segment.is_rescue |= is_repeat || is_rescue(&envelope.message);
            if on_a_fills_path(self.me.group(), &envelope.message) {
                segment.priority = Priority::Now;
            }
        }
        for (to, mut segment) in segments {
            let carries = self.carries(now, to, health);
            let (has_route, counterpart) =
                (self.has_route(health), health.counterpart(self.me, to));
            let is_backed = segment.has_claim || (self.is_spread && segment.expects_reply);
            let backs_claim = has_route && is_backed && self.turn(now, to, health) == 1;
            let stream = self.streams.entry(to).or_default();
            let is_calm = stream.duty_until.is_none() && !health.closed(now, to).contains(&true);
            if is_calm && !segment.is_rescue && stream.worded >= source.header().height {
                segment.ride_wait = Some(self.ride_wait);
            }
            if backs_claim {
                // A claim waits for all that is before it in the stream.
                stream.send_unsent(now, counterpart, links);
            }
            if carries || backs_claim || has_route && segment.is_rescue {
                segment.send(now, counterpart, links);
            }
            if segment.last_sequence > 0 {
                stream.unacknowledged.push_back(segment);
                let check = now + self.least_wait;
                self.due.by(check);
            }
        }
    }

    /// Backs up because `counterpart` has. A route that failed one way has most likely failed both
    /// ways, and a fill cannot afford to find that out twice.
    pub fn follow(
        &mut self,
        now: Micros,
        counterpart: PeerId,
        health: &RouteHealth,
        links: &mut Links,
    ) {
        let stands_by = self.has_route(health) && self.turn(now, counterpart.group(), health) > 0;
        let stream = self.streams.entry(counterpart.group()).or_default();
        if stands_by && stream.duty_until.is_none() {
            stream.back_up(now, counterpart, links);
        }
    }

    /// Notes that `author` has ordered an extract from `from`, and that our ledger now knows our
    /// own stream to be acknowledged up to `acked`.
    pub fn ordered(
        &mut self,
        now: Micros,
        (from, author): (GroupId, Seat),
        acked: u64,
        health: &RouteHealth,
    ) {
        let earlier_seat_works = self.ahead(from, health).any(|seat| seat == author);
        let stream = self.streams.entry(from).or_default();
        while let Some(segment) = stream.unacknowledged.pop_front_if(|p| p.last_sequence <= acked) {
            stream.progressed = now;
            if segment.expects_reply {
                stream.estimator.observe(now - segment.certified);
                self.overall.observe(now - segment.certified);
                self.reply_time.record(segment.certified, now);
            }
        }
        if earlier_seat_works && stream.duty_until.is_some_and(|until| now >= until) {
            (stream.duty_until, stream.stood_down) = (None, now);
        }
    }

    pub fn next_wake(&self) -> Option<Micros> {
        self.due.at()
    }

    /// Backs up for each stream whose acknowledgement is overdue.
    pub fn tick(&mut self, now: Micros, health: &RouteHealth, links: &mut Links) {
        if !self.due.take(now) {
            return;
        }
        let (groups, has_route) =
            (Vec::from_iter(self.streams.keys().copied()), self.has_route(health));
        for to in groups {
            let (turn, is_on_duty) = (self.turn(now, to, health), self.is_on_duty(now, to, health));
            let stream = self.streams.get_mut(&to).expect("listed above");
            while stream.unacknowledged.pop_front_if(|p| p.certified + KEEP_FOR < now).is_some() {}
            if !has_route {
                continue;
            }
            let counterpart = health.counterpart(self.me, to);
            if is_on_duty {
                stream.send_unsent(now, counterpart, links);
            }
            let wait = stream.estimator.wait(&self.overall, self.least_wait);
            let wait = wait.unwrap_or(FIRST_TURN).min(LONGEST_TURN);
            let unsent = stream.unacknowledged.iter().filter(|segment| !segment.sent);
            let ack_wait = |p: &Segment| if p.expects_reply { 0 } else { ACK_TIMER_WAIT };
            let deadline = unsent
                .map(|p| p.certified.max(stream.progressed) + turn * (wait + ack_wait(p)))
                .min();
            match deadline {
                Some(deadline) if deadline <= now => {
                    stream.back_up(now, counterpart, links);
                    links.send(now, counterpart, Priority::Now, &PeerMessage::BackingUp);
                    self.backups += 1;
                }
                Some(deadline) => self.due.by(deadline),
                None => {}
            }
        }
    }

    /// Sends again what a broken connection to `peer` may have lost.
    pub fn link_up(&mut self, now: Micros, peer: PeerId, health: &RouteHealth, links: &mut Links) {
        if peer == health.counterpart(self.me, peer.group())
            && let Some(stream) = self.streams.get_mut(&peer.group())
        {
            let sent = stream.unacknowledged.iter_mut().filter(|segment| segment.sent);
            sent.for_each(|segment| segment.send(now, peer, links));
        }
    }
}

impl Stream {
    fn back_up(&mut self, now: Micros, counterpart: PeerId, links: &mut Links) {
        let relapse = now < self.stood_down + 4 * self.last_duty;
        self.last_duty = if relapse { (self.last_duty * 4).min(LONGEST_DUTY) } else { FIRST_DUTY };
        self.duty_until = Some(now + self.last_duty);
        self.send_unsent(now, counterpart, links);
    }

    fn send_unsent(&mut self, now: Micros, counterpart: PeerId, links: &mut Links) {
        let unsent = self.unacknowledged.iter_mut().filter(|segment| !segment.sent);
        unsent.for_each(|segment| segment.send(now, counterpart, links));
    }
}

impl Segment {
    fn send(&mut self, now: Micros, to: PeerId, links: &mut Links) {
        self.sent = true;
        let rides_until = self.ride_wait.map(|wait| Priority::By(self.certified + wait));
        let priority = rides_until.unwrap_or(self.priority);
        let size = |index: u32| self.source.get(index).map_or(0, |record| record.len());
        for extract in parts(&self.indices, size).filter_map(|part| self.source.cut(part)) {
            links.send(now, to, priority, &PeerMessage::Input(Input::Stream(extract)));
            if self.priority == Priority::Now {
                links.expect_answer(to);
            }
        }
    }
}

/// Cuts a commit's records for one group into those of each extract.
fn parts(indices: &[u32], size: impl Fn(u32) -> usize) -> impl Iterator<Item = &[u32]> {
    let mut bytes = 0;
    indices.split_inclusive(move |index| {
        bytes += size(*index);
        let is_last = bytes >= EXTRACT_BYTES;
        bytes = if is_last { 0 } else { bytes };
        is_last
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_commit_goes_in_extracts_that_each_fit_in_a_block() {
        let indices: Vec<u32> = (0..2_500).collect();
        let lengths = |size| parts(&indices, |_| size).map(<[_]>::len).collect::<Vec<_>>();
        assert_eq!(lengths(100), [2_500]);
        assert_eq!(lengths(4_096), [512, 512, 512, 512, 452]);
    }
}
