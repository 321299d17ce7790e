//! What the ledger may know of a fill that it has pledged for, and that has yet to end (S1).

use crate::{carried::CarriedFill, fill::Fill, pledges::Pledges};
use harbourline_types::{FillId, Genesis, GroupId, Height, Millis, Trade};

pub struct Undecided<'a> {
    pub fill: FillId,
    /// The commit in which this group locked the last of what it owes.
    pub pledged_at: Height,
    /// From this time on it is in doubt (P1).
    pub doubt_at: Millis,
    grants: Grants<'a>,
}

enum Grants<'a> {
    Pledged(&'a Pledges),
    Carried(&'a CarriedFill),
}

impl<'a> Undecided<'a> {
    pub(crate) fn of(genesis: &Genesis, me: GroupId, fill: &'a Fill) -> Option<Undecided<'a>> {
        let pledges = &fill.pledges;
        let own = pledges.of(me).filter(|own| !own.owes())?;
        Some(Undecided {
            fill: pledges.fill,
            pledged_at: own.record()?.height,
            doubt_at: fill.opened_at.saturating_add(genesis.timings.appeal_after_ms),
            grants: Grants::Pledged(pledges),
        })
    }

    /// A fill from format 4 or 5 is in doubt until it ends (V7).
    pub(crate) fn carried(fill: &'a CarriedFill) -> Undecided<'a> {
        Undecided { fill: fill.fill, pledged_at: 0, doubt_at: 0, grants: Grants::Carried(fill) }
    }

    /// The trades that `maker` has granted, if this group has heard.
    pub fn granted_by(&self, maker: GroupId) -> Option<&'a [Trade]> {
        match self.grants {
            Grants::Pledged(pledges) => pledges.of(maker)?.trades(),
            Grants::Carried(fill) => fill.granted_by(maker),
        }
    }
}
