//! The receiving end of the stream from one group (R2).

use crate::{
    limits::{ACK_DELAY_MS, LACKED_RUNS, REORDER_BYTES, UNREACHABLE_MS, weight},
    world::Origin,
};
use harbourline_types::{Extract, Millis};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Inbox {
    epoch: u32,
    applied: u64,
    /// Records that came before their turn, each as an extract of its own.
    ahead: BTreeMap<u64, Extract>,
    bytes: usize,
    ack_at: Option<Millis>,
    /// The last message that a probe has told of, and when all up to it count as lost.
    awaited: Option<(u64, Millis)>,
}

impl Inbox {
    /// One that has come as far as [`Inbox::reached`] says.
    pub fn after(epoch: u32, applied: u64) -> Inbox {
        Inbox { epoch, applied, ..Inbox::default() }
    }

    /// Whether `epoch` is the latest seen. The source says again, under its new committee, whatever
    /// an earlier one signed and we refuse here.
    pub fn accepts_epoch(&mut self, epoch: u32) -> bool {
        self.epoch = self.epoch.max(epoch);
        self.epoch == epoch
    }

    /// The latest epoch, and the last message that has been applied.
    pub fn reached(&self) -> (u32, u64) {
        (self.epoch, self.applied)
    }

    /// Whether a message has come ahead of one that is still missing.
    pub fn has_gap(&self) -> bool {
        !self.ahead.is_empty()
    }

    pub fn has_applied(&self, sequence: u64) -> bool {
        (1..=self.applied).contains(&sequence)
    }

    /// Whether the message is next, and so counts as applied. A later one is kept if there is room.
    pub fn admit(&mut self, sequence: u64, origin: Origin<'_>, now: Millis) -> bool {
        let next = self.applied + 1;
        if sequence <= next {
            // A repeat may mean that our acknowledgement was lost.
            self.ack_at.get_or_insert(now + ACK_DELAY_MS);
        }
        if sequence == next {
            self.applied = next;
            self.take(next);
        } else if sequence > next
            && self.bytes < REORDER_BYTES
            && !self.ahead.contains_key(&sequence)
            && let Some(witness) = origin.witness()
        {
            self.bytes += weight(&witness);
            self.ahead.insert(sequence, witness);
        }
        sequence == next
    }

    /// A probe that came `late` may have passed the messages before it, since each member has its own queue. They
    /// get as long again.
    pub fn note_sent(&mut self, last: u64, late: Millis, now: Millis) {
        // It may only be our acknowledgement that was lost.
        self.ack_at.get_or_insert(now + ACK_DELAY_MS);
        let due = now + late.min(UNREACHABLE_MS);
        if self.awaited.is_none_or(|it| it.0 <= self.applied || due < it.1) {
            self.awaited = Some((last, due));
        }
    }

    /// The runs of lost messages, if it is time to ask for any.
    pub fn take_lack(&mut self, now: Millis) -> Option<Vec<(u64, u64)>> {
        let (last, _) = self.awaited.take_if(|(last, due)| *last <= self.applied || *due <= now)?;
        let (mut runs, mut first) = (Vec::new(), self.applied + 1);
        for &kept in self.ahead.keys().take_while(|kept| **kept <= last) {
            if runs.len() + 1 == LACKED_RUNS {
                break;
            }
            runs.extend((first < kept).then_some((first, kept - 1)));
            first = first.max(kept + 1);
        }
        runs.extend((first <= last).then_some((first, last)));
        Some(runs).filter(|runs| !runs.is_empty())
    }

    /// Takes the kept record whose turn has come.
    pub fn take_next(&mut self) -> Option<Extract> {
        self.take(self.applied + 1)
    }

    fn take(&mut self, sequence: u64) -> Option<Extract> {
        self.ahead.remove(&sequence).inspect(|witness| self.bytes -= weight(witness))
    }

    /// The acknowledgement for an envelope that is about to go.
    pub fn acknowledge(&mut self) -> u64 {
        self.ack_at = None;
        self.applied
    }

    pub fn owes_ack(&self, now: Millis) -> bool {
        self.ack_at.is_some_and(|at| at <= now)
    }

    pub fn next_timer(&self) -> Option<Millis> {
        self.ack_at.into_iter().chain(self.awaited.map(|(_, due)| due)).min()
    }
}
