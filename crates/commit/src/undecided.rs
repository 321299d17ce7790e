//! What the ledger may know of a fill that it has pledged for, and that has yet to end (S1).

use crate::{fill::Fill, pledges::Pledges};
use harbourline_types::{FillId, Genesis, GroupId, Height, Millis, Trade};

pub struct Undecided<'a> {
    pub fill: FillId,
    /// The commit in which this group locked the last of what it owes.
    pub pledged_at: Height,
    /// From this time on it is in doubt (P1).
    pub doubt_at: Millis,

    pledges: &'a Pledges,
}

impl<'a> Undecided<'a> {
    pub(crate) fn of(genesis: &Genesis, me: GroupId, fill: &'a Fill) -> Option<Undecided<'a>> {
        let pledges = &fill.pledges;
        let own = pledges.of(me).filter(|own| !own.owes())?;
        Some(Undecided {
            fill: pledges.fill,
            pledged_at: own.record()?.height,
            doubt_at: fill.opened_at.saturating_add(genesis.timings.appeal_after_ms),

            pledges,
        })
    }

    /// The trades that `maker` has granted, if this group has heard.
    pub fn granted_by(&self, maker: GroupId) -> Option<&'a [Trade]> {
        self.pledges.of(maker)?.trades()
    }
}
