//! Reserves offers for a fill, and frees them again.

use crate::book::offer::Slot;
use crate::claims::hold::Hold;
use crate::claims::line::Wait;
use crate::claims::yielding::Bearing;
use crate::claims::{Claims, Desk};
use harbourline_types::{
    ClaimNews, FillId, FillKind, GroupId, Leg, Limit, Lots, Open, Output, Reason,
};
use std::sync::Arc;

impl Claims {
    /// The hold for `fill`, which is made now if there is none.
    pub(super) fn hold(&mut self, fill: FillId, open: Arc<Open>) -> &mut Hold {
        self.holds.entry(fill).or_insert_with(|| {
            Box::new(Hold {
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
                came: Default::default(),
                is_of_offers: false,
                goes_on: false,
                had_place: false,
                others_cross: false,
                is_last: false,
                awaited: None,
                ahead_ms: Vec::new(),
                weight: 0,
                signers: Vec::new(),
            })
        })
    }

    pub(super) fn hold_mut(&mut self, fill: FillId) -> &mut Hold {
        self.holds.get_mut(&fill).expect("a fill is held until it has ended")
    }
}

impl Desk<'_> {
    /// Opens a fill in which this group's own offers claim, with all their unreserved size.
    pub fn claim_for(
        &mut self,
        kind: FillKind,
        (slots, last): (&[Slot], Bearing),
        out: &mut Output,
    ) -> Result<FillId, Reason> {
        self.cx.check_open(self.offers[slots[0]].market)?;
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
        let (Limit { market, price, .. }, number) =
            (open.legs[0].limit, self.cx.engine.last_opened() + 1);
        let ahead_ms = slots.iter().map(|slot| self.offers[*slot].ahead_ms).collect();
        let bearing = match open.kind {
            FillKind::Match => Bearing { wait: Some(Wait::Match), ..last },
            _ => self.bearing(&open.legs[0].limit, last),
        };
        let weight = bearing.weight;
        self.tops.add_news(market, number, ClaimNews::OfOffers { price, ahead_ms, weight });
        let keys = Vec::from_iter(slots.iter().map(|slot| self.offers[*slot].signer));
        let is_announced = self.announce_signers(&open, &keys);
        self.tell_outlook(market, out);
        let opened = self.cx.engine.open(open.clone(), out);
        if is_announced && opened.is_err() {
            self.retract_signers(&open);
        }
        let fill = opened.inspect_err(|_| self.tops.add_news(market, number, ClaimNews::Ended))?;
        self.claims.hold(fill, open).is_of_offers = true;
        self.claims.note_own(self.cx, fill, bearing, out);
        slots.iter().for_each(|slot| self.reserve(fill, *slot, self.offers[*slot].unreserved()));
        Ok(fill)
    }

    pub fn reserve(&mut self, fill: FillId, slot: Slot, lots: Lots) {
        self.offers.update(slot, |offer| {
            assert!(lots <= offer.unreserved(), "fills never exceed an offer's size");
            let activity = offer.activity_mut();
            activity.reserved += lots;
            if let Err(at) = activity.holders.binary_search(&fill) {
                activity.holders.insert(at, fill);
            }
        });
        let hold = self.claims.hold_mut(fill);
        hold.reserved.push((slot, lots));
        hold.locked = true;
    }

    /// Ends the fill's reservations in the markets shared with one other group.
    pub fn unreserve(&mut self, fill: FillId, with: GroupId) {
        let mut reserved = std::mem::take(&mut self.claims.hold_mut(fill).reserved);
        reserved.retain(|&(slot, lots)| {
            if self.cx.half(self.offers[slot].market).1 != with {
                return true;
            }
            self.offers.update(slot, |offer| {
                let activity = offer.activity_mut();
                activity.reserved -= lots;
                if let Ok(at) = activity.holders.binary_search(&fill) {
                    activity.holders.remove(at);
                }
                activity.obstacles.retain(|obstacle| *obstacle != fill);
            });
            self.offers.stir(slot);
            false
        });
        self.claims.hold_mut(fill).reserved = reserved;
    }
}
