//! The sending end of the stream to one group (R2). All its times are [running times](crate::running).

use crate::limits::{
    BACKLOG_BYTES, CROWDED_BYTES, FAR_BEHIND_MS, MESSAGE_BYTES, PROBE_MESSAGES, REPAIR_MESSAGES,
    RESEND_MS, UNREACHABLE_MS, weight,
};
use crate::round_trips::RoundTrips;
use harbourline_types::{Message, Millis, PanelStep, Step};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Unacked {
    message: Message,
    sent_at: Millis,
    weight: usize,
}

impl Unacked {
    /// Its weight, if it is an answer that the destination can ask for without end.
    fn as_answer(&self) -> usize {
        use PanelStep::{Accepted, Noted};
        let is_answer = matches!(
            (&self.message, self.message.panel_step()),
            (Message::Fill(_, Step::Refused(_)) | Message::FreshTop { .. }, _)
                | (_, Some(Accepted(..) | Noted { lead: None, .. }))
        );
        if is_answer { self.weight } else { 0 }
    }
}

/// A batch that was said again.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Repair {
    last: u64,
    size: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outbox {
    acked: u64,
    /// The messages from `acked + 1` on.
    unacked: VecDeque<Unacked>,
    bytes: usize,
    resend_at: Option<Millis>,
    repair: Option<Repair>,
    /// When the destination last said anything.
    heard_at: Millis,
    /// When it last acknowledged anything new, or was excused.
    moved_at: Millis,
    /// When it was last sent all that it lacked. No wait counts from before that.
    back_at: Millis,
    pub round_trips: RoundTrips,
    /// The part of `bytes` that is short answers, once that has been needed.
    #[serde(skip)]
    answers: Option<usize>,
}

impl Outbox {
    /// One whose messages up to `acked` have been acknowledged.
    pub fn after(acked: u64) -> Outbox {
        Outbox { acked, ..Outbox::default() }
    }

    pub fn acked(&self) -> u64 {
        self.acked
    }

    pub fn unacknowledged(&self) -> impl Iterator<Item = &Message> {
        self.unacked.iter().map(|unacked| &unacked.message)
    }

    /// Keeps `message` until it is acknowledged, and gives its sequence number.
    pub fn push(&mut self, message: Message, now: Millis) -> u64 {
        let weight = weight(&message);
        self.bytes += weight;
        let unacked = Unacked { message, sent_at: now, weight };
        self.answers = self.answers.map(|bytes| bytes + unacked.as_answer());
        self.unacked.push_back(unacked);
        self.resend_at.get_or_insert(now + RESEND_MS);
        self.last()
    }

    /// The sequence number of the last message.
    pub fn last(&self) -> u64 {
        self.acked + self.unacked.len() as u64
    }

    /// Drops the messages up to `ack`, and shows each to `delivered`. This group last stalled at `woke_at`.
    pub fn acknowledge(
        &mut self,
        ack: u64,
        (woke_at, now): (Millis, Millis),
        mut delivered: impl FnMut(Message),
    ) {
        let count = ack.saturating_sub(self.acked).min(self.unacked.len() as u64);
        let silence = now.saturating_sub(std::mem::replace(&mut self.heard_at, now));
        if silence >= UNREACHABLE_MS && self.lag(now) >= UNREACHABLE_MS {
            self.resend_at = Some(now);
        }
        if count == 0 {
            return;
        }
        let sent_at = self.unacked[count as usize - 1].sent_at;
        let took = now.saturating_sub(sent_at.max(self.back_at));
        self.round_trips.note(took, (sent_at > woke_at.max(self.back_at), !self.flows(now)), now);
        self.moved_at = now;
        for unacked in self.unacked.drain(..count as usize) {
            self.bytes -= unacked.weight;
            self.answers = self.answers.map(|bytes| bytes - unacked.as_answer());
            delivered(unacked.message);
        }
        self.acked += count;
        let Some(oldest) = self.unacked.front() else {
            self.unacked.shrink_to(REPAIR_MESSAGES);
            (self.resend_at, self.repair) = (None, None);
            return;
        };
        if now < oldest.sent_at.max(self.back_at) + RESEND_MS {
            self.repair = None;
        }
        // A repair that got through is followed at once by a larger one. An acknowledgement that goes
        // past it is of messages that were only slow, and the next may be too.
        let mut is_needed = self.repair.is_some_and(|repair| repair.last == self.acked);
        let is_late = self.lag(now) >= UNREACHABLE_MS;
        if let Some(repair) = self.repair.as_mut() {
            if !is_needed {
                // If only a probe got through, the batch before it was lost.
                is_needed = self.acked < repair.last && count == PROBE_MESSAGES as u64;
                *repair = Repair { last: self.acked, size: PROBE_MESSAGES };
            } else if is_late {
                repair.size = REPAIR_MESSAGES;
            }
        }
        self.resend_at = Some(if is_needed { now } else { now + RESEND_MS });
    }

    fn repaired(&self) -> Option<Repair> {
        self.repair.filter(|repair| repair.last <= self.acked)
    }

    /// The wait for the next acknowledgement begins anew.
    pub fn excuse(&mut self, now: Millis) {
        self.moved_at = now;
    }

    /// When the destination will count as silent, unless it acknowledges more.
    pub fn silent_at(&self) -> Millis {
        let Some(since) = self.waits_since() else { return self.moved_at + UNREACHABLE_MS };
        let (least, most) = (since + self.round_trips.allowed(), since + FAR_BEHIND_MS);
        (since.max(self.moved_at) + UNREACHABLE_MS).clamp(least, most)
    }

    fn waits_since(&self) -> Option<Millis> {
        self.oldest_sent_at().map(|at| at.max(self.back_at))
    }

    pub fn oldest_sent_at(&self) -> Option<Millis> {
        self.unacked.front().map(|oldest| oldest.sent_at)
    }

    /// Whether the destination is in reach, however slow (F6).
    pub fn flows(&self, now: Millis) -> bool {
        self.unacked.is_empty() || now < self.silent_at()
    }

    /// How long the oldest message has waited.
    pub fn lag(&self, now: Millis) -> Millis {
        now.saturating_sub(self.waits_since().unwrap_or(now))
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_crowded(&self) -> bool {
        self.bytes >= CROWDED_BYTES
    }

    /// Whether the destination may ask for no more until it takes our answers. All else that we
    /// send is bounded by our open fills. Were that counted, two groups could wait for each other.
    pub fn is_full(&mut self) -> bool {
        let count = || self.unacked.iter().map(Unacked::as_answer).sum();
        self.bytes >= BACKLOG_BYTES && *self.answers.get_or_insert_with(count) >= BACKLOG_BYTES
    }

    pub fn next_timer(&self) -> Option<Millis> {
        self.resend_at
    }

    /// The oldest messages that await their acknowledgement, as many as one batch takes.
    pub fn under_way(&self) -> Vec<(u64, Message)> {
        let mut bytes = 0;
        let fits = |it: &&Unacked| {
            let before = bytes;
            bytes += it.weight;
            before < MESSAGE_BYTES
        };
        let batch = self.unacked.iter().take(REPAIR_MESSAGES).take_while(fits);
        (self.acked + 1..).zip(batch.map(|it| it.message.clone())).collect()
    }

    /// The messages to say again now, with their sequence numbers.
    pub fn overdue(&mut self, now: Millis) -> Vec<(u64, Message)> {
        if self.resend_at.is_none_or(|at| now < at) {
            return Vec::new();
        }
        let size = self.repaired().map_or(PROBE_MESSAGES, |r| (r.size * 8).min(REPAIR_MESSAGES));
        let (mut batch, mut bytes) = (Vec::new(), 0);
        for (sequence, unacked) in (self.acked + 1..).zip(self.unacked.iter().take(size)) {
            if bytes >= MESSAGE_BYTES || now < unacked.sent_at + RESEND_MS {
                break;
            }
            bytes += unacked.weight;
            batch.push((sequence, unacked.message.clone()));
        }
        // A group that has just ended a silence, and now gets all that it lacks, is behind no longer (F6).
        let is_back = self.repaired().is_some_and(|repair| repair.size == REPAIR_MESSAGES);
        if is_back
            && self.round_trips.ended_silence()
            && batch.len() < size
            && bytes < MESSAGE_BYTES
        {
            self.back_at = now;
        }
        // The answer to a batch may take longer than a probe waits, and still counts when it comes.
        let is_awaited = self.repair.is_some_and(|repair| repair.last > self.acked);
        if !is_awaited {
            self.repair = batch.last().map(|(last, _)| Repair { last: *last, size });
        }
        self.resend_at = Some(now + RESEND_MS);
        batch
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PROBE: u64 = PROBE_MESSAGES as u64;

    /// A backlog from time 0, whose probe has just gone.
    fn probing(now: Millis) -> Outbox {
        let mut outbox = Outbox::default();
        (0..4 * REPAIR_MESSAGES).for_each(|_| _ = outbox.push(Message::Ack, 0));
        assert_eq!(outbox.overdue(now).len(), PROBE_MESSAGES);
        outbox
    }

    /// How many messages are said again at once after `ack`.
    fn said_after(outbox: &mut Outbox, ack: u64, now: Millis) -> usize {
        outbox.acknowledge(ack, (0, now), drop);
        outbox.overdue(now).len()
    }

    #[test]
    fn a_group_that_was_only_slow_gets_no_more_copies() {
        let said = |ack, now| said_after(&mut probing(now), ack, now + 100);
        assert_eq!(said(PROBE, RESEND_MS), 8 * PROBE_MESSAGES);
        assert_eq!((said(100, RESEND_MS), said(100, UNREACHABLE_MS)), (0, 0));
    }

    #[test]
    fn a_group_is_back_in_reach_at_its_first_answer_and_behind_unless_one_batch_holds_the_rest() {
        let mut small = Outbox::default();
        (0..100).for_each(|_| _ = small.push(Message::Ack, 0));
        small.overdue(5_000);
        for (mut outbox, is_back) in [(small, true), (probing(5_000), false)] {
            assert!(!outbox.flows(5_100));
            said_after(&mut outbox, PROBE, 5_100);
            assert_eq!((outbox.flows(5_100), outbox.lag(5_100) > 0), (true, !is_back));
            assert!(!outbox.flows(5_100 + UNREACHABLE_MS));
        }
    }

    #[test]
    fn a_batch_that_is_answered_late_counts_and_one_that_is_lost_is_followed_by_a_small_one() {
        for (more, next) in [(REPAIR_MESSAGES as u64, REPAIR_MESSAGES), (PROBE, 8 * PROBE_MESSAGES)]
        {
            let mut outbox = probing(5_000);
            assert_eq!(said_after(&mut outbox, PROBE, 5_100), REPAIR_MESSAGES);
            assert_eq!(outbox.overdue(5_600).len(), PROBE_MESSAGES);
            assert_eq!(said_after(&mut outbox, PROBE + more, 6_000), next);
        }
    }
}
