//! The spare (G7): while three members keep pace, the fourth only follows, which halves the messages.
//!
//! None of this touches safety. To the commit rule a resting spare is a slow member without a slot.

use bytes::Bytes;
use harbourline_types::{Micros, QUORUM};

use super::{Downstream, Order};
use crate::block::Block;
use crate::context::Context;
use crate::message::{Broadcast, WakeFlag};
use crate::order::Seats;

/// The seat that rests.
pub(super) const SPARE: usize = 3;
/// How long one call keeps the spare at work, and how often a member that is still stuck repeats it.
const LEASE: Micros = 300_000;
const RECALL: Micros = 200_000;
/// How long a spare that has just woken is not judged for lateness.
const GRACE: Micros = 200_000;
/// A member that has not been polled for this many intervals tells the spare that there is news.
const NUDGE_POLLS: u64 = 4;
/// A spare that ignores a nudge for this long is reported silent.
const UNANSWERED: Micros = 2_000_000;
/// After an answer of this size the spare polls four times as often, to be quick to wake.
pub(super) const LARGE_ANSWER: usize = 256 << 10;
/// A member that wakes the spare sends it the blocks that it may lack, up to this size, which saves
/// it a round trip.
const UNASKED: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Rest {
    /// Until when this member calls for all four, and until when another has.
    calling_until: Micros,
    called_until: Micros,
    called_at: Micros,
    awake_since: Option<Micros>,

    /// At the other three: the last own block that the spare was not sent, and since when there is one.
    held: Option<(Bytes, Micros)>,
    nudged_at: Option<Micros>,

    /// At the spare: its next poll, whom it asked last, and whether that was in vain.
    poll_at: Option<Micros>,
    polled: usize,
    last_poll_was_idle: bool,
    /// After waking it makes no block until this time, or until it has been brought up to date.
    drowsy_until: Micros,
}

impl Context {
    fn is_thrifty(&self) -> bool {
        self.settings.pacing.rest_flush > 0
    }

    pub fn is_spare(&self) -> bool {
        self.me.index() == SPARE && self.is_thrifty()
    }
}

impl Order {
    /// Whether this member takes the spare to be resting.
    pub(super) fn spare_rests(&self, cx: &Context) -> bool {
        cx.is_thrifty()
            && cx.now.monotonic >= self.rest.called_until
            && !self.is_calling(cx)
            && self.position.demoted() == Some(SPARE)
    }

    /// Whether this member only follows, and signs no blocks or headers.
    pub fn is_resting(&self, cx: &Context) -> bool {
        cx.is_spare() && self.spare_rests(cx)
    }

    /// How far behind the others this member may be by design.
    pub fn rest_lag(&self, cx: &Context) -> Micros {
        if self.is_resting(cx) { NUDGE_POLLS * cx.settings.pacing.rest_flush } else { 0 }
    }

    fn doubts_a_regular(&self, cx: &Context) -> bool {
        self.epoch.attendance.accused().without(SPARE).without(cx.me.index()) != Seats::NONE
            || self.slowness.slowest().is_some()
    }

    pub(super) fn has_called_spare(&self, cx: &Context) -> bool {
        cx.now.monotonic < self.rest.calling_until
    }

    fn is_sent_for(&self, cx: &Context) -> bool {
        cx.now.monotonic < self.rest.called_until.max(self.rest.calling_until)
    }

    pub(super) fn has_just_woken(&self, cx: &Context) -> bool {
        let is_recent = |since| cx.now.monotonic < since + self.slot_wait(cx);
        cx.is_spare() && self.rest.awake_since.is_some_and(is_recent)
    }

    fn is_calling(&self, cx: &Context) -> bool {
        let has_inputs = |id| self.epoch.dag.get(id).is_none_or(|block| block.head().has_work());
        let has_own_work = || {
            self.returning
                || !self.queue.is_empty()
                || self.epoch.own_unordered.iter().any(has_inputs)
        };
        self.has_called_spare(cx)
            || if cx.is_spare() { has_own_work() } else { self.doubts_a_regular(cx) }
    }

    /// The complaints for a block. One against the spare is what leaves it without a slot.
    pub(super) fn complaints(&self, cx: &Context) -> Seats {
        let accused: Seats =
            self.epoch.attendance.accused().iter().chain(self.slowness.slowest()).collect();
        let complaints = if cx.is_thrifty() && !self.doubts_a_regular(cx) {
            accused.with(SPARE)
        } else {
            accused
        };
        complaints.without(cx.me.index())
    }

    /// Members that are not judged for lateness now.
    pub(super) fn excused(&self, cx: &Context) -> Seats {
        let settled_in =
            self.rest.awake_since.is_some_and(|since| cx.now.monotonic >= since + GRACE);
        if cx.is_thrifty() && (self.spare_rests(cx) || !settled_in) {
            Seats::NONE.with(SPARE)
        } else {
            Seats::NONE
        }
    }

    /// The members that get this one's blocks and signatures as they come.
    pub(super) fn audience(&self, cx: &Context) -> Seats {
        if self.spare_rests(cx) { cx.others().without(SPARE) } else { cx.others() }
    }

    /// Sends this member's new block, or holds it back from a resting spare.
    pub(super) fn publish(&mut self, cx: &Context, block: Bytes) {
        self.audience(cx).iter().for_each(|seat| self.members[seat].outbox.push(block.clone()));
        if self.audience(cx) != cx.others() {
            let since = self.rest.held.take().map_or(cx.now.monotonic, |(_, since)| since);
            self.rest.held = Some((block, since));
        }
    }

    pub(super) fn wake_flag(&self, cx: &Context) -> WakeFlag {
        if self.is_calling(cx) { WakeFlag::Call } else { WakeFlag::Live }
    }

    /// Only the spare passes a call on, so calls end when their cause does.
    pub(super) fn hear_wake_flag(&mut self, cx: &mut Context, from: usize, wake_flag: WakeFlag) {
        let now = cx.now.monotonic;
        if !cx.is_spare() {
            if from == SPARE && wake_flag == WakeFlag::Call {
                self.rest.called_until = now + LEASE;
            }
            return;
        }
        // The others may have let it rest before it had seen that decided.
        if wake_flag == WakeFlag::Call && !self.is_sent_for(cx) {
            self.rest.awake_since = None;
        }
        if wake_flag == WakeFlag::Nudge || self.rest.awake_since.is_none() {
            self.rest.polled = from;
        }
        match wake_flag {
            WakeFlag::Nudge => self.rest.poll_at = Some(now),
            WakeFlag::Live => self.rest.called_until = now + LEASE,
            WakeFlag::Call => {
                self.rest.calling_until = now + LEASE;
                cx.fetcher.hurry(from);
            }
        }
    }

    /// Calls the spare, because the three have not made progress by themselves.
    pub fn call_spare(&mut self, cx: &mut Context) {
        let now = cx.now.monotonic;
        if cx.is_thrifty() && !cx.is_spare() {
            self.rest.calling_until = now + LEASE;
            if self.rest.awake_since.is_some() && cx.is_due(self.rest.called_at + RECALL) {
                self.announce_call(cx);
            }
        }
    }

    fn announce_call(&mut self, cx: &mut Context) {
        self.rest.called_at = cx.now.monotonic;
        cx.wake_at(cx.now.monotonic + RECALL);
        let hearers = if cx.is_spare() { cx.others() } else { Seats::NONE.with(SPARE) };
        hearers.iter().for_each(|seat| self.members[seat].must_hear = true);
    }

    /// Wakes the spare when a round or a certificate is overdue, and keeps it informed otherwise.
    pub fn tend_spare(&mut self, cx: &mut Context, downstream: &Downstream) {
        if !cx.is_thrifty() {
            return;
        }
        let pacing = cx.settings.pacing;
        let round = self.short_of_quorum_since(cx);
        let waiting_since = round
            .into_iter()
            .chain(downstream.uncertified_since)
            .min()
            .filter(|_| !cx.is_spare() && self.is_caught_up(cx));
        let overdue = waiting_since.map(|since| {
            (since + self.slot_wait(cx)).min(self.out_of_step_at(cx)) + pacing.round_gap
        });
        if overdue.is_some_and(|at| cx.is_due(at)) {
            self.call_spare(cx);
        }
        if self.spare_rests(cx) {
            self.rest.awake_since = None;
        } else if self.rest.awake_since.is_none() {
            self.wake_spare(cx);
        }
        if cx.is_spare() { self.poll(cx) } else { self.nudge(cx) }
    }

    /// Whether `seat` is the reason that this member has had to call the spare.
    pub(super) fn is_overdue(&self, cx: &Context, seat: usize) -> bool {
        let waited = |own: &Block| cx.now.monotonic >= own.seen_at + self.slot_wait(cx);
        let unanswered =
            self.epoch.dag.slot(self.epoch.attendance.latest(seat) + 1, cx.me.index()).next();
        seat != SPARE && self.has_called_spare(cx) && unanswered.is_some_and(waited)
    }

    /// While rounds roll, the third block is due with the second, and not a round trip after the first.
    fn out_of_step_at(&self, cx: &Context) -> Micros {
        let (round, second_came) = self.epoch.opened;
        if round <= self.epoch.quorum || !self.keeps_rolling(cx) {
            return Micros::MAX;
        }
        second_came + self.tolerated_lateness(cx).0 + self.distance(cx) / 2
    }

    fn short_of_quorum_since(&self, cx: &Context) -> Option<Micros> {
        let unanswered = self.epoch.dag.slot(self.epoch.quorum + 1, cx.me.index()).next()?;
        Some(unanswered.seen_at)
    }

    fn wake_spare(&mut self, cx: &mut Context) {
        let now = cx.now.monotonic;
        self.rest.awake_since = Some(now);
        if cx.is_spare() {
            self.rest.drowsy_until = now + self.slot_wait(cx);
            cx.fetcher.hurry(self.rest.polled);
            cx.fetcher.want(self.rest.polled, now);
        } else if let Some((block, since)) = self.rest.held.take() {
            let missed = self.few_blocks_since(cx, since).unwrap_or_default();
            let missed: Vec<_> = missed.into_iter().filter(|other| *other != block).collect();
            self.members[SPARE].outbox.splice(..0, missed.into_iter().chain([block]));
        }
        if self.is_calling(cx) {
            self.announce_call(cx);
        }
    }

    /// The blocks that have come since about `time`, unless they are too many to send unasked.
    fn few_blocks_since(&self, cx: &Context, time: Micros) -> Option<Vec<Bytes>> {
        let dag = &self.epoch.dag;
        let first = dag
            .since(0)
            .rev()
            .take_while(|block| block.seen_at + self.slot_wait(cx) >= time)
            .last()?;
        let heard = || dag.since(first.id().round).filter(|block| !self.is_unacknowledged(block));
        let blocks = || heard().map(|block| &block.bytes);
        (blocks().map(Bytes::len).sum::<usize>() <= UNASKED).then(|| blocks().cloned().collect())
    }

    /// Whether this member must not make a block now, because it rests or has only just woken.
    pub(super) fn is_off_duty(&self, cx: &mut Context, downstream: &Downstream) -> bool {
        let has_all = self.is_sent_for(cx)
            && downstream.executing.is_none()
            && self.epoch.waiting.iter().next().is_none();
        self.is_resting(cx) || !(has_all || cx.is_due(self.rest.drowsy_until))
    }

    fn nudge(&mut self, cx: &mut Context) {
        let due = self
            .rest
            .held
            .as_ref()
            .map(|(_, since)| since + NUDGE_POLLS * cx.settings.pacing.rest_flush);
        if due.is_some_and(|at| cx.is_due(at))
            && let Some((block, _)) = self.rest.held.take()
        {
            self.rest.nudged_at.get_or_insert(cx.now.monotonic);
            self.send_to(
                cx,
                SPARE,
                Broadcast {
                    entries: vec![block],
                    wake_flag: WakeFlag::Nudge,
                    ..Broadcast::default()
                },
            );
        }
    }

    /// The spare has asked for what it lacks.
    pub(super) fn spare_has_polled(&mut self) {
        (self.rest.held, self.rest.nudged_at) = (None, None);
    }

    pub(super) fn spare_ignores_nudges(&self, cx: &Context) -> bool {
        self.rest.nudged_at.is_some_and(|at| cx.now.monotonic > at + UNANSWERED)
    }

    /// Asks the other three in turn, so that none can keep the spare behind. Two idle polls end it.
    fn poll(&mut self, cx: &mut Context) {
        let now = cx.now.monotonic;
        if self.rest.poll_at.is_some_and(|at| cx.is_due(at)) {
            cx.fetcher.want(self.rest.polled, now);
            self.rest.polled = (self.rest.polled + 1) % QUORUM;
            let again = !std::mem::replace(&mut self.rest.last_poll_was_idle, true);
            self.rest.poll_at = again.then_some(now + cx.settings.pacing.rest_flush);
            self.rest.poll_at.into_iter().for_each(|at| cx.wake_at(at));
        }
    }

    /// New blocks have come to the spare, in a message of `bytes`. More may follow.
    pub(super) fn poll_later(&mut self, cx: &Context, bytes: usize) {
        if cx.is_spare() && self.position.demoted() == Some(SPARE) {
            let interval =
                cx.settings.pacing.rest_flush / if bytes >= LARGE_ANSWER { 4 } else { 1 };
            self.rest.poll_at = Some(cx.now.monotonic + interval);
            self.rest.last_poll_was_idle = false;
        }
    }

    pub fn brought_up_to_date(&mut self) {
        self.rest.drowsy_until = 0;
    }
}
