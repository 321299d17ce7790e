//! Leaves a certificate out of this member's blocks if words have brought the same records (R7).
//!
//! A certificate comes while its words are being voted on. It misses one block if they look complete.
//! It is dropped only once they have been joined, since a liar's block may never count.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use harbourline_types::{Bytes, Extract, GroupId, Header, Input, QUORUM, Seat, SignedHeader, Word};

use super::{Order, Round, Seats};
use crate::Urgency;
use crate::context::Context;

/// The extracts of each group's words that are remembered.
const REMEMBERED: usize = 8;
/// Past so many certificates, or so many bytes of their records, the next is queued at once.
const MAX_WAITING: (usize, usize) = (512, 4 << 20);

/// The header and the indices of an extract that words have made.
type Joined = (Arc<SignedHeader>, Vec<u32>);

struct Waiting {
    extract: Extract,
    urgency: Urgency,
    /// The round of the block that it misses.
    misses: Option<Round>,
}

#[derive(Default)]
pub struct Standby {
    joined: HashMap<GroupId, VecDeque<Joined>>,
    waiting: Vec<Waiting>,
    bytes: usize,
}

fn indices(records: &[(u32, Bytes)]) -> impl Iterator<Item = &u32> {
    records.iter().map(|(index, _)| index)
}

fn size(extract: &Extract) -> usize {
    extract.records.iter().map(|(_, record)| record.len()).sum()
}

impl Standby {
    pub fn note_joined(&mut self, inputs: &[(Seat, Input)]) {
        for (_, input) in inputs {
            let Input::Stream(Extract { header, records, .. }) = input else { continue };
            let joined = self.joined.entry(header.header.group).or_default();
            joined.truncate(REMEMBERED - 1);
            joined.push_front((header.clone(), indices(records).copied().collect()));
        }
    }

    /// Keeps a certificate of a group that gives words, and gives back any other input.
    pub fn keep(&mut self, input: Input, urgency: Urgency) -> Option<Input> {
        let has_room = self.waiting.len() < MAX_WAITING.0 && self.bytes < MAX_WAITING.1;
        match input {
            Input::Stream(extract)
                if has_room && self.joined.contains_key(&extract.header.header.group) =>
            {
                self.bytes += size(&extract);
                self.waiting.push(Waiting { extract, urgency, misses: None });
                None
            }
            other => Some(other),
        }
    }

    fn is_joined(&self, Extract { header, records, .. }: &Extract) -> bool {
        self.joined[&header.header.group].iter().any(|(its, held)| {
            (its.header, &its.lineage) == (header.header, &header.lineage)
                && indices(records).eq(held)
        })
    }
}

fn would_make(words: &[&Word], extract: &Extract) -> bool {
    let mut bodies = words.iter().filter_map(|word| word.body.as_ref());
    Seats::from_iter(words.iter().map(|word| Seat::wrapping(word.by.index()).index())).count()
        >= QUORUM
        && bodies.any(|body| indices(&body.records).eq(indices(&extract.records)))
}

impl Order {
    /// Queues the certificates that this member's next block is to hold, once it could make that.
    pub fn review_standby(&mut self, cx: &Context) {
        let Some(round) = self.standby.waiting.first().and_then(|_| self.next_round()) else {
            return;
        };
        let standby = &mut self.standby;
        let due = Vec::from_iter(standby.waiting.extract_if(.., |it| it.misses != Some(round)));
        if due.is_empty() {
            return;
        }
        let mut unordered = HashMap::<Header, Vec<&Word>>::new();
        for input in self.epoch.dag.since(self.position.frontier.decided).flat_map(|it| &it.inputs)
        {
            if let Input::Word(word) = input {
                unordered.entry(word.header).or_default().push(word);
            }
        }
        for Waiting { extract, urgency, misses } in due {
            let words = unordered.get(&extract.header.header);
            if misses.is_none() && words.is_some_and(|words| would_make(words, &extract)) {
                standby.waiting.push(Waiting { extract, urgency, misses: Some(round) });
                continue;
            }
            standby.bytes -= size(&extract);
            if !standby.is_joined(&extract) {
                // One that a full queue drops is sent again (R2).
                _ = self.queue.push(
                    Input::Stream(extract),
                    urgency,
                    &cx.settings,
                    cx.now.monotonic,
                );
            }
        }
    }
}
