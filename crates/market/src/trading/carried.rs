//! The fills that an upgrade has carried over (D25). An order of format 6, or a sweep of format 7, may have passed its
//! owner's offers. Those *give way*: they end if it settles, and its answer lists them (O6, O10).

use crate::exchange::Exchange;
use crate::trading::effects::list_own_offers;
use harbourline_commit::Event;
use harbourline_types::{ActionId, CloseCause, FillId, GroupId, Lots, Note, Open, Output, Record};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Carried {
    /// This group's offers.
    pub giving_way: Vec<ActionId>,
    /// The other group's, as that has told the home. A sweep's attempt keeps its own.
    pub noted: Note,
}

impl Exchange {
    pub(crate) fn carry_fill(
        &mut self,
        (fill, open): (FillId, &Arc<Open>),
        giving_way: Vec<ActionId>,
        mut noted: Note,
    ) {
        if open.kind.sweep().is_some() {
            self.enter_attempt(fill, open).noted = std::mem::take(&mut noted);
        }
        // Format 6 left them out of the depth that it published.
        for slot in Vec::from_iter(giving_way.iter().filter_map(|own| self.offers.slot_of(own))) {
            let (market, rank) = (self.offers[slot].market, self.offers[slot].rank());
            self.offers.depth_mut(market).published.insert(rank, Lots::MAX);
        }
        self.trading.carried.insert(fill, Carried { giving_way, noted });
    }

    /// Comes before all else that is done for `event`.
    pub(crate) fn follow_carried(&mut self, event: &Event, out: &mut Output) {
        match event {
            Event::Note { from, fill, note } if self.is_maker_of(*fill, *from) => {
                let Some(Carried { noted, .. }) = self.trading.carried.get_mut(fill) else {
                    return;
                };
                let named = note.own_offers.iter().filter(|own| own.group == *from);
                list_own_offers(&mut noted.own_offers, named.copied());
            }
            Event::Settle { with, filled } => {
                self.credit_noted(filled.terms.fill);
                for own in self.take_giving_way(filled.terms.fill, *with) {
                    self.offers
                        .slot_of(&own)
                        .map(|slot| self.end_offer(slot, CloseCause::SelfTrade, out));
                }
            }
            Event::Release { fill, with, .. } => {
                for own in self.take_giving_way(*fill, *with) {
                    out.push(Record::Restored(own));
                }
            }
            Event::Ended { fill, .. } => _ = self.trading.carried.remove(fill),
            _ => {}
        }
    }

    /// Ends offers that an answer may list as ending, since their book is gone. Another group speaks only
    /// of the markets that it shares.
    pub(crate) fn end_passed(
        &mut self,
        from: Option<GroupId>,
        offers: Vec<ActionId>,
        out: &mut Output,
    ) {
        for slot in Vec::from_iter(offers.iter().filter_map(|own| self.offers.slot_of(own))) {
            let offer = &self.offers[slot];
            let is_shared = from.is_none_or(|from| self.cx.half(offer.market).1 == from);
            if is_shared && !offer.flags.never_rests() {
                self.end_offer(slot, CloseCause::SelfTrade, out);
            }
        }
    }

    fn is_maker_of(&self, fill: FillId, group: GroupId) -> bool {
        let hold = self.trading.holds.get(fill).filter(|hold| hold.arrival.is_some());
        hold.is_some_and(|hold| self.cx.maker_of(&hold.open.legs[0]) == group)
    }

    fn credit_noted(&mut self, fill: FillId) {
        let slot = self.trading.holds.get(fill).and_then(|hold| hold.arrival);
        let arrival = slot.and_then(|slot| self.trading.arrivals.get_mut(slot));
        if let Some((arrival, carried)) = arrival.zip(self.trading.carried.get_mut(&fill)) {
            list_own_offers(&mut arrival.effects.own_offers, carried.noted.own_offers.drain(..));
        }
    }

    /// Those that are still open, in the markets shared `with` one group.
    fn take_giving_way(&mut self, fill: FillId, with: GroupId) -> Vec<ActionId> {
        let is_shared = |own: &mut ActionId| {
            let slot = self.offers.slot_of(own);
            slot.is_some_and(|slot| self.cx.half(self.offers[slot].market).1 == with)
        };
        let carried = self.trading.carried.get_mut(&fill);
        carried.map_or(Vec::new(), |carried| carried.giving_way.extract_if(.., is_shared).collect())
    }
}
