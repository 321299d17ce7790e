//! Counts what a peer's frames, syncs and commits are for.

use crate::wire::PeerMessage;
use harbourline_types::{Input, Message, Record, Step};
use std::collections::BTreeMap;

/// What made a frame leave when it did, or a commit happen. A commit with several causes is put
/// down to the first in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// Steps of fills that are under way, and the rest of the streams that carry them.
    Streams,
    /// Orders that claim something.
    Takers,
    /// Clients' requests.
    Requests,
    Answers,
    Ordering,
    /// Blocks with inputs in them, and blocks without.
    Inputs,
    Votes,
    #[default]
    Upkeep,
}

impl Cause {
    pub fn of_message(message: &PeerMessage) -> Cause {
        match message {
            PeerMessage::Replica(_) => Cause::Ordering,
            PeerMessage::Input(Input::Stream(_) | Input::Word(_)) => Cause::Streams,
            PeerMessage::Input(_) | PeerMessage::Claim(_) => Cause::Requests,
            PeerMessage::Rejected { .. }
            | PeerMessage::Held(_)
            | PeerMessage::Stale { .. }
            | PeerMessage::Opened { .. } => Cause::Answers,
            _ => Cause::Upkeep,
        }
    }

    pub fn of_commit(records: &[Record]) -> Cause {
        let cause = |record: &Record| match record {
            Record::Claimed(_) | Record::Completed(_) => Cause::Streams,
            Record::Sent(sent) if matches!(sent.message, Message::Fill(_, Step::Open(_))) => {
                Cause::Takers
            }
            Record::Admitted(_) => Cause::Requests,
            _ => Cause::Upkeep,
        };
        records.iter().map(cause).min().unwrap_or_default()
    }
}

/// Totals since the peer started.
#[derive(Default)]
pub struct Tally(BTreeMap<Cause, u64>);

impl Tally {
    pub fn count(&mut self, cause: Cause) {
        *self.0.entry(cause).or_default() += 1;
    }

    /// Each total under a name such as `frames_for_ordering`.
    pub fn counters(&self, kind: &str) -> impl Iterator<Item = (String, u64)> {
        self.0.iter().map(move |(cause, n)| (format!("{kind}_for_{cause:?}").to_lowercase(), *n))
    }
}
