//! The open fills and the panel's cases, as one format hands them to the next (V4).
//!
//! An import holds all that any rule reads, so fills and appeals go on as if nothing had happened.
//! Later releases read these bytes, so the encoding of every type in them lasts. A new field is
//! skipped, and gets a row of its own at the end.

use super::{Entry, Protocol, windows};
use crate::round::{Closing, Scope};
use crate::{
    carried::CarriedFill, dockets::Docket, fill::Fill, patience::Patience, shape, storage::Booking,
};
use harbourline_types::{Case, FillId, Genesis, GroupId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProtocolRow(Part);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Part {
    /// This group and that one answer each other's marks, whichever formats they run.
    Judge(GroupId),
    Fill(Box<Fill>),
    Closing(FillId, Scope, Closing),
    StillBooked(FillId, Booking),
    Case(Case, Docket),
}

impl Protocol {
    /// Steps that came before their Open are left out, since that Open will be refused.
    pub fn rows(&self, others: impl Iterator<Item = GroupId>) -> Vec<ProtocolRow> {
        let judges = others.filter(|group| self.crossing.shares_panel(*group)).map(Part::Judge);
        let fills = self.fills().cloned().map(|mut fill| {
            fill.has_waited = false;
            fill
        });
        let closings = (self.closings.clone().into_iter())
            .map(|((fill, scope), closing)| Part::Closing(fill, scope, closing));
        let booked = (self.still_booked.clone().into_iter())
            .map(|(fill, booking)| Part::StillBooked(fill, booking));
        let cases = self.dockets.all().map(|(case, docket)| Part::Case(case, docket));
        let fills = fills.map(|fill| Part::Fill(fill.into()));
        judges.chain(fills).chain(closings).chain(booked).chain(cases).map(ProtocolRow).collect()
    }

    /// `None` if the row makes no sense for the group `me`.
    pub fn import(&mut self, genesis: &Genesis, me: GroupId, row: ProtocolRow) -> Option<()> {
        match row.0 {
            Part::Judge(group) => self.crossing.keep_judge(group),
            Part::Fill(fill) => self.import_fill(genesis, me, *fill)?,
            Part::Closing(fill, scope, closing) => _ = self.closings.insert((fill, scope), closing),
            Part::StillBooked(fill, booking) => {
                self.still_booked.insert(fill, self.bookings.add(booking)?);
            }
            Part::Case(case, docket) => self.dockets.import(case, docket)?,
        }
        Some(())
    }

    /// Its timers are looked at in the first commit.
    fn import_fill(&mut self, genesis: &Genesis, me: GroupId, fill: Fill) -> Option<()> {
        let (id, pledges) = (fill.pledges.fill, &fill.pledges);
        shape::check_open(genesis, id.home, &pledges.open).ok()?;
        pledges.of(me).filter(|_| !self.fills.contains_key(&id))?;
        let mut booking = Booking::new(genesis, me, pledges);
        self.bookings.resize(&mut booking, pledges.mark_bytes(me));
        windows(pledges, me).for_each(|window| *self.windows.entry(window).or_default() += 1);
        self.in_doubt.extend(fill.is_in_doubt().then_some(id));
        self.timers.insert((0, id));
        let patience = Patience::new(fill.opened_at, fill.opened_at);
        self.fills.insert(
            id,
            Box::new(Entry {
                fill,
                wake_at: Some(0),
                booking,
                patience,
                has_no_picks: false,
                follows: 0,
            }),
        );
        Some(())
    }
}

impl ProtocolRow {
    /// All that format 5 wrote in its place. Tests make that format's rows so.
    pub fn as_in_format_5(&self) -> Option<CarriedFill> {
        if let Part::Fill(fill) = &self.0 { Some(fill.carried()) } else { None }
    }
}
