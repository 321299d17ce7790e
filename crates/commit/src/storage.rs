//! The room for marks on the panel. A panel group bounds what it stores for each participant, and a
//! participant takes on only the fills whose marks would fit (P8).

use crate::{
    limits::{MESSAGE_BYTES, PANEL_BYTES, PANEL_SHARE_BYTES, PLEDGE_BYTES, SURE_SHARE_BYTES},
    pledges::Pledges,
    round::Scope,
};
use harbourline_types::{Genesis, GroupId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::BTreeMap;

/// A participant's cases with one partner, or all those of three or more groups.
pub(crate) type Share = Option<GroupId>;

/// The bytes of one participant's marks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Shares {
    each: BTreeMap<Share, usize>,
    /// What all take beyond the room that each is sure of.
    excess: usize,
}

fn excess(bytes: usize) -> usize {
    bytes.saturating_sub(SURE_SHARE_BYTES)
}

impl Shares {
    fn of(&self, share: Share) -> usize {
        self.each.get(&share).copied().unwrap_or(0)
    }

    pub fn has_room(&self, share: Share, more: usize) -> bool {
        let bytes = self.of(share);
        let grows_by = excess(bytes + more) - excess(bytes);
        bytes + more <= PANEL_SHARE_BYTES
            && (grows_by == 0 || self.excess + grows_by <= PANEL_BYTES)
    }

    /// Counts `new` bytes in place of `old` ones.
    pub fn replace(&mut self, share: Share, old: usize, new: usize) {
        if old != new {
            let bytes = self.each.entry(share).or_default();
            self.excess -= excess(*bytes);
            *bytes = *bytes - old + new;
            self.excess += excess(*bytes);
            if *bytes == 0 {
                self.each.remove(&share);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.each.is_empty()
    }
}

/// The most that a panel group could charge this one for its marks in one fill.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Booking {
    /// The other participants, and whether each may be in a case of two with this group.
    others: SmallVec<[(GroupId, bool); 2]>,
    /// The bytes for each such case, and for the one among three or more.
    bytes: (usize, usize),
}

impl Booking {
    pub fn new(genesis: &Genesis, me: GroupId, pledges: &Pledges) -> Booking {
        let others = pledges.groups().filter(|group| *group != me);
        let others = others.map(|it| (it, pledges.are_neighbours(genesis, me, it))).collect();
        Booking { others, bytes: (0, 0) }
    }
}

/// The sum of this group's bookings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Bookings {
    shares: Shares,
    /// By each other participant. One that never lets its cases close can take only half of the wide share.
    wide: Shares,
}

impl Bookings {
    pub fn resize(&mut self, booking: &mut Booking, (pair, wide): (usize, usize)) {
        let old = std::mem::replace(&mut booking.bytes, (pair, wide));
        if old == booking.bytes {
            return;
        }
        self.shares.replace(None, old.1, wide);
        for &(other, is_paired) in &booking.others {
            self.wide.replace(Some(other), old.1, wide);
            if is_paired {
                self.shares.replace(Some(other), old.0, pair);
            }
        }
    }

    /// Counts a booking that another format made, unless no fill could have had it.
    pub fn add(&mut self, mut booking: Booking) -> Option<Booking> {
        let (pair, wide) = std::mem::take(&mut booking.bytes);
        (pair.max(wide) <= PANEL_BYTES).then(|| self.resize(&mut booking, (pair, wide)))?;
        Some(booking)
    }

    /// Gives what is left of a booking for the groups that have yet to hear an outcome, and frees the rest.
    pub fn retain(
        &mut self,
        mut booking: Booking,
        is_untold: impl Fn(Scope, GroupId) -> bool,
    ) -> Option<Booking> {
        let (pair, wide) = booking.bytes;
        self.resize(&mut booking, (0, 0));
        booking.others.retain(|(other, is_paired)| {
            let lacks_first = is_untold(Scope::All, *other);
            *is_paired = is_untold(Scope::Pair(*other), *other) || wide == 0 && lacks_first;
            *is_paired || lacks_first
        });
        let is_first_kept = booking.others.iter().any(|it| is_untold(Scope::All, it.0));
        self.resize(&mut booking, (pair, if is_first_kept { wide } else { 0 }));
        (!booking.others.is_empty()).then_some(booking)
    }

    /// Whether the fill's marks would fit, however its pledges turn out.
    pub fn have_room(&self, booking: &Booking) -> bool {
        let fits = |&(other, is_paired): &(GroupId, bool)| {
            !is_paired || self.shares.has_room(Some(other), PLEDGE_BYTES)
        };
        booking.others.iter().all(fits) && self.have_wide_room(booking)
    }

    /// The same for its marks among three or more groups.
    pub fn have_wide_room(&self, Booking { others, .. }: &Booking) -> bool {
        others.len() < 2
            || self.shares.has_room(None, MESSAGE_BYTES)
                && others.iter().all(|(it, _)| self.wide.of(Some(*it)) < PANEL_SHARE_BYTES / 2)
    }
}
