//! The streams that a group sends (R2).

use crate::{
    summary::{StreamEnd, spot},
    violation::{Check, require},
};
use foldhash::quality::RandomState;
use harbourline_types::{Envelope, GroupId, Message, RecordRef};
use std::{
    collections::{BTreeMap, VecDeque},
    hash::BuildHasher,
};

/// How many of a stream's last messages a repeat is compared with.
const REMEMBERED: usize = 1 << 16;

/// A message as it was first sent.
struct Said {
    hash: u64,
    /// Whether it had a witness with all its handovers, which rules 4 abridge when they resend it (P7).
    is_long: bool,
}

#[derive(Default)]
pub(super) struct Streams {
    to: BTreeMap<GroupId, (StreamEnd, VecDeque<Said>)>,
    hasher: RandomState,
}

impl Streams {
    /// Checks the envelope's place in its stream, and says whether its message is new.
    pub fn push(&mut self, envelope: &Envelope, at: &RecordRef) -> Check<bool> {
        let Envelope { to, sequence, ack, message } = envelope;
        // A group that sits on its own panel signs its votes, but sends them nowhere.
        if *to == at.group {
            return Ok(false);
        }
        let (end, recent) = self.to.entry(*to).or_default();
        require!(*ack >= end.acknowledged, StreamOrder, "its acknowledgement to {to} falls");
        if *ack > end.acknowledged {
            (end.acknowledged, end.at) = (*ack, spot(at));
        }
        if *sequence == 0 {
            require!(*message == Message::Ack, StreamOrder, "a message to {to} has no number");
            return Ok(false);
        }
        let hash = self.hasher.hash_one(message);
        let is_long = !message.witnesses().iter().all(|witness| witness.is_abridged());
        if let Some(age) = end.sent.checked_sub(*sequence) {
            let is_abridged = !is_long && !message.witnesses().is_empty();
            let is_same = |first: &Said| first.hash == hash || first.is_long && is_abridged;
            let same = recent.get(age as usize).is_none_or(is_same);
            require!(same, StreamOrder, "message {sequence} to {to} changed when it was resent");
            return Ok(false);
        }
        end.sent += 1;
        require!(*sequence == end.sent, StreamOrder, "message {} to {to} is missing", end.sent);
        recent.truncate(REMEMBERED - 1);
        recent.push_front(Said { hash, is_long });
        Ok(true)
    }

    pub fn ends(&self) -> BTreeMap<GroupId, StreamEnd> {
        self.to.iter().map(|(to, (end, _))| (*to, *end)).collect()
    }
}
