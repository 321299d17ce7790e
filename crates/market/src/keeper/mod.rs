//! The books of the markets whose base is this group's asset. It feeds them both groups' entries,
//! opens fills for their picks, and tells each paying group what they have ruled.
#![allow(unused_variables, dead_code)]

use crate::exchange::Exchange;
use harbourline_types::book::{Entries, Entry};
use harbourline_types::{FillId, GroupId, Millis, Open, Output, Trade};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Keeper {}

impl Keeper {
    pub fn next_timer(&self) -> Option<Millis> {
        None
    }
}

impl Exchange {
    /// Queues an entry of this group's own, and gives its number. Nothing runs before
    /// [`Exchange::follow_books`].
    pub(crate) fn keep_entry(&mut self, entry: Entry) -> u64 {
        unimplemented!()
    }

    pub(crate) fn take_entries(&mut self, from: GroupId, entries: Entries, out: &mut Output) {
        unimplemented!()
    }

    /// The sender has opened a fill for an order whose entry follows.
    pub(crate) fn expect_claim(&mut self, fill: FillId, open: Arc<Open>, out: &mut Output) {
        unimplemented!()
    }

    /// A fill's legs `with` one group have settled as `trades`, or have been released with none.
    /// This group's escrow has followed that already.
    pub(crate) fn end_picks(&mut self, fill: FillId, with: GroupId, trades: &[Trade]) {}

    /// Takes one queued entry or one event of a book, and says whether there was any.
    pub(crate) fn follow_books(&mut self, out: &mut Output) -> bool {
        false
    }

    /// Before a commit's inputs: expiry, and the markets that have gone down.
    pub(crate) fn begin_keeping(&mut self, out: &mut Output) {}

    /// After its inputs: the entries whose wait is over.
    pub(crate) fn tend_books(&mut self, out: &mut Output) {}

    /// At its end: the replies to each sender, and the record of what ran.
    pub(crate) fn send_replies(&mut self, out: &mut Output) {}
}
