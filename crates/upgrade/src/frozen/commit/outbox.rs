//! The sending end of the stream to one group (R2).

use crate::frozen::commit::limits::{
    BACKLOG_BYTES, MESSAGE_BYTES, PROBE_MESSAGES, REPAIR_MESSAGES, RESEND_MS, UNREACHABLE_MS,
    weight,
};
use harbourline_types::{Message, Millis};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unacked {
    pub message: Message,
    pub sent_at: Millis,
    pub weight: usize,
}

/// A batch that was said again.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Repair {
    pub last: u64,
    pub size: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outbox {
    pub acked: u64,
    /// The messages from `acked + 1` on.
    pub unacked: VecDeque<Unacked>,
    pub bytes: usize,
    pub resend_at: Option<Millis>,
    pub repair: Option<Repair>,
}

impl Outbox {
    /// Keeps `message` until it is acknowledged, and gives its sequence number.
    pub fn push(&mut self, message: Message, now: Millis) -> u64 {
        let weight = weight(&message);
        self.bytes += weight;
        self.unacked.push_back(Unacked { message, sent_at: now, weight });
        self.resend_at.get_or_insert(now + RESEND_MS);
        self.acked + self.unacked.len() as u64
    }

    /// Drops the messages up to `ack`, and shows each to `delivered`.
    pub fn acknowledge(&mut self, ack: u64, now: Millis, mut delivered: impl FnMut(Message)) {
        let count = ack.saturating_sub(self.acked).min(self.unacked.len() as u64);
        if count == 0 {
            return;
        }
        for Unacked { message, weight, .. } in self.unacked.drain(..count as usize) {
            self.bytes -= weight;
            delivered(message);
        }
        self.acked += count;
        let Some(oldest) = self.unacked.front() else {
            self.unacked.shrink_to(REPAIR_MESSAGES);
            (self.resend_at, self.repair) = (None, None);
            return;
        };
        if now < oldest.sent_at + RESEND_MS {
            self.repair = None;
        }
        // A repair that got through is followed at once by a larger one.
        self.resend_at = Some(if self.repaired().is_some() { now } else { now + RESEND_MS });
    }

    fn repaired(&self) -> Option<Repair> {
        self.repair.filter(|repair| repair.last <= self.acked)
    }

    /// Whether no message has waited long for its acknowledgement (F6).
    pub fn flows(&self, now: Millis) -> bool {
        self.unacked.front().is_none_or(|oldest| now < oldest.sent_at + UNREACHABLE_MS)
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= BACKLOG_BYTES
    }

    pub fn next_timer(&self) -> Option<Millis> {
        self.resend_at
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
        self.repair = batch.last().map(|(last, _)| Repair { last: *last, size });
        self.resend_at = Some(now + RESEND_MS);
        batch
    }
}
