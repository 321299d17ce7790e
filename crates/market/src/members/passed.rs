//! The bids that their owners' orders had passed when a ledger of format 7 ended (D25).
//!
//! Such a bid ended behind a fence, which a sender that drains does not answer. Its keeper could end its ledger before
//! that lapsed, and neither group's rows then say a word of it. The sender's history does, so its members read that.

use harbourline_types::book::Entry;
use harbourline_types::{ActionId, Message, Millis, Record, SEATS, Seat, StoredCommit, codec};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The most in one word.
const MOST_PASSED: usize = 4_096;
/// From the start of a drain to the ledger's end, which is 8 s and one wait for a silent keeper, with some slack.
const LONGEST_ENDING_MS: Millis = 15_000;

/// Each member's word, less the offers that are no longer open.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Passed([Option<BTreeSet<ActionId>>; SEATS]);

impl Passed {
    pub fn has_heard(&self, seat: Seat) -> bool {
        self.0[seat.index()].is_some()
    }

    /// Takes a member's word, and gives the bids that another has named too. One of the two is honest.
    pub(crate) fn hear(
        &mut self,
        seat: Seat,
        bids: &[ActionId],
        is_open: impl Fn(&ActionId) -> bool,
    ) -> Vec<ActionId> {
        let own = BTreeSet::from_iter(bids.iter().take(MOST_PASSED).copied().filter(is_open));
        self.0[seat.index()] = None;
        let is_seconded = |bid: &ActionId| self.0.iter().flatten().any(|other| other.contains(bid));
        let agreed = own.iter().copied().filter(is_seconded).collect();
        self.0[seat.index()] = Some(own);
        agreed
    }
}

/// A member's word, from the last `commits` of a ledger that has ended. They come newest first.
pub fn passed_bids(commits: impl Iterator<Item = StoredCommit>) -> Vec<ActionId> {
    let (mut end, mut bids) = (None, Vec::new());
    for StoredCommit { header, records } in commits {
        let header = header.header;
        if header.time + LONGEST_ENDING_MS < *end.get_or_insert(header.time) {
            break;
        }
        for record in records.iter().filter_map(|record| codec::decode(record).ok()) {
            let Record::Sent(sent) = record else { continue };
            let Message::Entries(said) = &sent.message else { continue };
            for entry in &said.entries {
                if let Entry::Displace { offer, .. } = entry
                    && offer.group == header.group
                    && !bids.contains(offer)
                {
                    bids.push(*offer);
                }
            }
        }
        if bids.len() >= MOST_PASSED {
            break;
        }
    }
    bids.truncate(MOST_PASSED);
    bids
}
