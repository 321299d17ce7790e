//! The markets whose quote is this group's asset. It sends their entries to their keepers, and grants
//! the picks that its own escrow allows.
#![allow(unused_variables, dead_code)]

use crate::exchange::Exchange;
use harbourline_types::book::{Entry, Replies};
use harbourline_types::{FillId, GroupId, Millis, Open, Output};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sender {}

impl Sender {
    pub fn next_timer(&self) -> Option<Millis> {
        None
    }
}

impl Exchange {
    /// Queues an entry for its keeper, opens its claim if it should have one, and gives its number.
    pub(crate) fn send_entry(&mut self, entry: Entry, out: &mut Output) -> u64 {
        unimplemented!()
    }

    pub(crate) fn take_replies(&mut self, from: GroupId, replies: Replies, out: &mut Output) {
        unimplemented!()
    }

    /// The keeper has opened a fill whose picks follow.
    pub(crate) fn expect_picks(&mut self, fill: FillId, open: Arc<Open>, out: &mut Output) {
        unimplemented!()
    }

    /// After a commit's inputs: gives up on silent keepers, and sends what was unsent.
    pub(crate) fn tend_entries(&mut self, out: &mut Output) {}

    /// At its end: one message for each keeper.
    pub(crate) fn send_entries(&mut self, out: &mut Output) {}
}
