//! A paying group's side of the one book, which is the same for a keeper and a sender: it escrows
//! orders, gives them to their books, reserves them for fills, and turns rulings into records.
#![allow(unused_variables, dead_code)]

use crate::exchange::Exchange;
use harbourline_commit::Event;
use harbourline_types::book::{Entry, Ruling};
use harbourline_types::{
    ActionId, FillId, GroupId, Limit, Lots, Millis, Open, Output, Party, Side, TimeInForce,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Trading {}

/// An order of this group that may take on another fill.
#[derive(Clone, Copy, Debug)]
pub struct Escrow {
    pub party: Party,
    /// With the lots that no fill holds.
    pub limit: Limit,
    pub tif: TimeInForce,
    pub escrowed_at: Millis,
}

/// An order's part in a fill.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Taker,
    Maker,
}

impl Exchange {
    /// Gives an entry to its book, and returns its number. The rulings come after this has returned.
    pub(crate) fn submit(&mut self, entry: Entry, out: &mut Output) -> u64 {
        match self.cx.half(entry.market()).0 {
            Side::Sell => self.keep_entry(entry),
            Side::Buy => self.send_entry(entry, out),
        }
    }

    /// Follows what a book of `keeper` has decided. A ruling that names no open order of this group in
    /// one of those books changes nothing.
    pub(crate) fn take_ruling(
        &mut self,
        keeper: GroupId,
        order: ActionId,
        ruling: Ruling,
        out: &mut Output,
    ) {
        unimplemented!()
    }

    /// This group's entry with this number, among those for `keeper`, has taken effect. A keeper numbers
    /// its own entries too.
    pub(crate) fn finish_entry(&mut self, keeper: GroupId, number: u64, out: &mut Output) {
        unimplemented!()
    }

    /// `None` unless `order` is this group's, is open, and has not been ended.
    pub(crate) fn escrow_of_order(&self, order: &ActionId) -> Option<Escrow> {
        unimplemented!()
    }

    /// Holds lots that [`Exchange::escrow_of_order`] has shown to be free, until `fill` ends. A maker
    /// gets its `Claimed` record, and a taker that has no answer yet counts the fill as its own.
    pub(crate) fn reserve_order(
        &mut self,
        (fill, open): (FillId, &Arc<Open>),
        (order, role): (&ActionId, Role),
        lots: Lots,
        out: &mut Output,
    ) {
        unimplemented!()
    }

    /// Acts on what the commit engine reports.
    pub(crate) fn take_fill_event(&mut self, event: Event, out: &mut Output) {
        match event {
            Event::Entries { from, entries } => self.take_entries(from, *entries, out),
            Event::Replies { from, replies } => self.take_replies(from, *replies, out),
            Event::GrantWanted { fill, open } => match self.cx.half(open.legs[0].limit.market).0 {
                Side::Sell => self.expect_claim(fill, open, out),
                Side::Buy => self.expect_picks(fill, open, out),
            },
            _ => unimplemented!(),
        }
    }
}
