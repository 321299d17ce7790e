//! The sending end of the stream to one group (R2). All its times are [running times](crate::running).

use crate::limits::{
    BACKLOG_BYTES, CROWDED_BYTES, FAR_BEHIND_MS, LACKED_RUNS, MESSAGE_BYTES, PROBE_BYTES,
    REPAIR_MESSAGES, RESEND_MS, UNREACHABLE_MS, weight,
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

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outbox {
    acked: u64,
    /// The messages from `acked + 1` on.
    unacked: VecDeque<Unacked>,
    bytes: usize,
    resend_at: Option<Millis>,
    /// The runs of messages that the destination has asked for.
    #[serde(skip)]
    asked: Option<Vec<(u64, u64)>>,
    /// What it had at the last repair, and when that repair counts as lost.
    repaired: (u64, Millis),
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
        if self.unacked.is_empty() {
            self.unacked.shrink_to(REPAIR_MESSAGES);
        }
        self.resend_at = self.unacked.front().map(|_| now + RESEND_MS);
        self.asked = None;
    }

    /// The destination lacks messages. If it has no more than at the last repair, that may still be on its way.
    pub fn ask_for_repair(&mut self, mut runs: Vec<(u64, u64)>, now: Millis) {
        runs.truncate(LACKED_RUNS);
        self.asked = Some(runs).filter(|_| self.acked > self.repaired.0 || now >= self.repaired.1);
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

    fn numbered(&self) -> impl Iterator<Item = (u64, &Unacked)> {
        (self.acked + 1..).zip(&self.unacked)
    }

    /// The oldest messages that await their acknowledgement, as many as one repair takes.
    pub fn under_way(&self) -> Vec<(u64, Message)> {
        first_of(self.numbered(), MESSAGE_BYTES, 1).0
    }

    /// The messages to say again now, with their sequence numbers. Only the destination can tell lost from late,
    /// so a timer sends no more than a probe. That has a message however large, unless the destination `can_ask`.
    pub fn overdue(&mut self, can_ask: bool, now: Millis) -> Vec<(u64, Message)> {
        let asked = self.asked.take();
        if self.resend_at.is_none_or(|at| now < at && asked.is_none()) {
            return Vec::new();
        }
        self.resend_at = Some(now + RESEND_MS);
        let late = self.unacked.partition_point(|it| it.sent_at + RESEND_MS <= now);
        let (mut batch, is_all) = match asked {
            Some(runs) => self.repair(&runs, now),
            None => first_of(self.numbered().take(late), PROBE_BYTES, usize::from(!can_ask)),
        };
        if can_ask && !is_all {
            batch.push((0, Message::SentUpTo(self.acked + late as u64)));
        }
        batch
    }

    fn repair(&mut self, runs: &[(u64, u64)], now: Millis) -> (Vec<(u64, Message)>, bool) {
        let is_lacked = |(at, _): &(u64, _)| runs.iter().any(|run| (run.0..=run.1).contains(at));
        let (batch, is_all) = first_of(self.numbered().filter(is_lacked), MESSAGE_BYTES, 1);
        self.repaired = (self.acked, now + self.lag(now).min(UNREACHABLE_MS));
        // A group that has just ended a silence, and now gets all that it lacks, is behind no longer (F6).
        if is_all && self.round_trips.ended_silence() {
            self.back_at = now;
        }
        (batch, is_all)
    }
}

/// As many of `messages` as `bytes` hold, or the `least`, and whether those are all.
fn first_of<'a>(
    messages: impl Iterator<Item = (u64, &'a Unacked)>,
    bytes: usize,
    least: usize,
) -> (Vec<(u64, Message)>, bool) {
    let (mut batch, mut sum) = (Vec::new(), 0);
    for (sequence, it) in messages {
        sum += it.weight;
        if batch.len() == REPAIR_MESSAGES || sum > bytes && batch.len() >= least {
            return (batch, false);
        }
        batch.push((sequence, it.message.clone()));
    }
    (batch, true)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A backlog of so many messages from time 0, whose probe has gone at 5 s, and the size of that.
    fn probing(messages: usize) -> (Outbox, u64) {
        let mut outbox = Outbox::default();
        (0..messages).for_each(|_| _ = outbox.push(Message::Ack, 0));
        let probe = outbox.overdue(false, 5_000).len();
        assert_eq!(probe, PROBE_BYTES / weight(&Message::Ack));
        (outbox, probe as u64)
    }

    /// How many messages are said again at once after `ack`.
    fn said_after(outbox: &mut Outbox, (ack, asks): (u64, bool), now: Millis) -> usize {
        outbox.acknowledge(ack, (0, now), drop);
        if asks {
            outbox.ask_for_repair(vec![(0, u64::MAX)], now);
        }
        outbox.overdue(false, now).len()
    }

    #[test]
    fn a_group_that_does_not_ask_gets_no_repair_whatever_it_acknowledges() {
        for ack in 1..100 {
            let (mut outbox, probe) = probing(1_000);
            assert_eq!(said_after(&mut outbox, (ack, false), 5_100), 0);
            assert_eq!(outbox.overdue(false, 5_100 + RESEND_MS).len() as u64, probe);
        }
    }

    #[test]
    fn a_group_is_back_in_reach_at_its_first_answer_and_behind_unless_one_batch_holds_the_rest() {
        for (messages, is_back) in [(100, true), (4 * REPAIR_MESSAGES, false)] {
            let (mut outbox, probe) = probing(messages);
            assert!(!outbox.flows(5_100));
            said_after(&mut outbox, (probe, true), 5_100);
            assert_eq!((outbox.flows(5_100), outbox.lag(5_100) > 0), (true, !is_back));
            assert!(!outbox.flows(5_100 + UNREACHABLE_MS));
        }
    }

    #[test]
    fn answers_to_earlier_probes_bring_no_second_repair_but_one_that_is_lost_is_made_again() {
        let (mut outbox, probe) = probing(4 * REPAIR_MESSAGES);
        assert_eq!(said_after(&mut outbox, (probe, true), 5_100), REPAIR_MESSAGES);
        assert_eq!(said_after(&mut outbox, (probe, true), 5_200), 0);
        assert_eq!(outbox.overdue(false, 5_600).len() as u64, probe);
        assert_eq!(said_after(&mut outbox, (2 * probe, true), 6_000), REPAIR_MESSAGES);
    }
}
