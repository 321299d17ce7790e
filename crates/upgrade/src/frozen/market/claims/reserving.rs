//! Reserves offers for a fill, and frees them again.

use crate::frozen::market::book::offer::Slot;
use crate::frozen::market::state::Exchange;
use crate::frozen::market::state::Hold;
use harbourline_types::{FillId, FillKind, GroupId, Leg, Limit, Lots, Open, Output, Reason};
use std::sync::Arc;

impl Exchange {
    /// The hold for `fill`, which is made now if there is none.
    pub fn hold(&mut self, fill: FillId, open: Arc<Open>) -> &mut Hold {
        self.core.holds.entry(fill).or_insert(Hold {
            open,
            reserved: Vec::new(),
            locked: false,
            brimming: false,
            owes_grant: false,
            wait_until: None,
            places: Vec::new(),
            own: Vec::new(),
            noted: Default::default(),
            in_the_way_since: None,
        })
    }

    pub fn hold_mut(&mut self, fill: FillId) -> &mut Hold {
        self.core.holds.get_mut(&fill).expect("a fill is held until it has ended")
    }

    /// The group that holds the escrow for a limit.
    pub fn payer_of(&self, limit: &Limit) -> GroupId {
        self.market(limit.market).paying_group(limit.side)
    }

    /// The group whose offers a leg claims.
    pub fn maker_of(&self, leg: &Leg) -> GroupId {
        self.market(leg.limit.market).paying_group(leg.limit.side.opposite())
    }

    /// The legs that claim this group's offers.
    pub fn made_here<'a>(&'a self, open: &'a Open) -> impl Iterator<Item = &'a Leg> {
        open.legs.iter().filter(|leg| self.maker_of(leg) == self.group)
    }

    /// Whether more than one group grants, so that the fill may wait in one while it holds offers
    /// in another.
    pub fn is_spanning(&self, open: &Open) -> bool {
        open.legs.windows(2).any(|pair| self.maker_of(&pair[0]) != self.maker_of(&pair[1]))
    }

    /// Opens a fill in which this group's own offers claim, with all their unreserved size.
    pub fn claim_for(
        &mut self,
        kind: FillKind,
        slots: &[Slot],
        out: &mut Output,
    ) -> Result<FillId, Reason> {
        let leg = |slot: &Slot| {
            let offer = &self.offers[*slot];
            Leg {
                claimant: self.party(*slot),
                limit: offer.limit(offer.unreserved()),
                offers: Vec::new(),
                escrowed_at: offer.escrowed_at,
                post_only: offer.flags.is_post_only(),
            }
        };
        let open = Arc::new(Open::new(kind, slots.iter().map(leg).collect()));
        let fill = self.engine.open(Open::clone(&open), out)?;
        self.hold(fill, open);
        slots.iter().for_each(|slot| self.reserve(fill, *slot, self.offers[*slot].unreserved()));
        Ok(fill)
    }

    pub fn reserve(&mut self, fill: FillId, slot: Slot, lots: Lots) {
        self.offers.update(slot, |offer| {
            assert!(lots <= offer.unreserved(), "fills never exceed an offer's size");
            let activity = offer.activity_mut();
            activity.reserved += lots;
            activity.holders.insert(fill);
        });
        let hold = self.hold_mut(fill);
        hold.reserved.push((slot, lots));
        hold.locked = true;
    }

    /// Ends the fill's reservations in the markets shared with one other group.
    pub fn unreserve(&mut self, fill: FillId, with: GroupId) {
        let mut reserved = std::mem::take(&mut self.hold_mut(fill).reserved);
        reserved.retain(|&(slot, lots)| {
            if self.half(self.offers[slot].market).1 != with {
                return true;
            }
            self.offers.update(slot, |offer| {
                let activity = offer.activity_mut();
                activity.reserved -= lots;
                activity.holders.remove(&fill);
                activity.obstacles.retain(|obstacle| *obstacle != fill);
            });
            self.scratch.stirred.push_back(slot);
            false
        });
        self.hold_mut(fill).reserved = reserved;
    }
}
