//! The streams that a group sends (R2).

use crate::{
    summary::{StreamEnd, spot},
    violation::{Check, require},
};
use foldhash::quality::RandomState;
use harbourline_types::{Envelope, Extract, GroupId, Message, PanelStep, RecordRef, Report, Step};
use std::{
    collections::{BTreeMap, VecDeque},
    hash::BuildHasher,
    sync::Arc,
};

/// How many of a stream's last messages a repeat is compared with.
const REMEMBERED: usize = 1 << 16;

/// A message as it was first sent.
struct Said {
    hash: u64,
    /// If it has witnesses, which rules 4 abridge when they resend it (P7).
    outline: Option<Box<Outline>>,
}

/// Hashes of a message without its witnesses, and of the header and the records of each of those.
struct Outline {
    rest: u64,
    witnesses: Vec<(u64, u64)>,
}

impl Outline {
    fn of(message: &Message, hasher: &RandomState) -> Option<Box<Outline>> {
        let hash = |it: &Extract| (hasher.hash_one(it.header.header), hasher.hash_one(&it.records));
        let witnesses: Vec<_> = message.witnesses().iter().map(hash).collect();
        let rest = (!witnesses.is_empty()).then(|| hasher.hash_one(without_witnesses(message)))?;
        Some(Box::new(Outline { rest, witnesses }))
    }

    /// Whether `message` is this one abridged. A witness that has no room keeps only its header.
    fn is_abridged_as(&self, message: &Message, hasher: &RandomState) -> bool {
        let Some(later) = Outline::of(message, hasher) else { return false };
        let mut firsts = self.witnesses.iter();
        let is_among = |(witness, (header, records)): (&Extract, &(u64, u64))| {
            let is_its = |first: &(u64, u64)| {
                first.0 == *header && (first.1 == *records || witness.records.is_empty())
            };
            witness.is_abridged() && firsts.any(is_its)
        };
        later.rest == self.rest && message.witnesses().iter().zip(&later.witnesses).all(is_among)
    }
}

fn without_witnesses(message: &Message) -> Message {
    let mut message = message.clone();
    match &mut message {
        Message::Fill(_, step) | Message::Pair(_, step) => match step {
            Step::Decided(decision) => decision.pledges.clear(),
            Step::Gathered(all) => Arc::make_mut(all).witnesses.clear(),
            _ => {}
        },
        Message::Panel(appeal) => match &mut appeal.step {
            PanelStep::Promise(_, Some(Report::Own(_, Some(commitment))))
            | PanelStep::Propose(_, Some(commitment)) => Arc::make_mut(commitment).pledges.clear(),
            PanelStep::Promise(_, report) => *report = None,
            _ => {}
        },
        _ => {}
    }
    message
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
            use Message::{Ack, Lacking, Pins, SentUpTo};
            let needs_none = matches!(message, Ack | Pins(_) | SentUpTo(_) | Lacking(_));
            require!(needs_none, StreamOrder, "a message to {to} has no number");
            return Ok(false);
        }
        let hash = self.hasher.hash_one(message);
        if let Some(age) = end.sent.checked_sub(*sequence) {
            let is_same = |first: &Said| {
                first.hash == hash
                    || first
                        .outline
                        .as_ref()
                        .is_some_and(|it| it.is_abridged_as(message, &self.hasher))
            };
            let same = recent.get(age as usize).is_none_or(is_same);
            require!(same, StreamOrder, "message {sequence} to {to} changed when it was resent");
            return Ok(false);
        }
        end.sent += 1;
        require!(*sequence == end.sent, StreamOrder, "message {} to {to} is missing", end.sent);
        recent.truncate(REMEMBERED - 1);
        recent.push_front(Said { hash, outline: Outline::of(message, &self.hasher) });
        Ok(true)
    }

    pub fn ends(&self) -> BTreeMap<GroupId, StreamEnd> {
        self.to.iter().map(|(to, (end, _))| (*to, *end)).collect()
    }
}
