//! Tells a claim's home what the offers that it names have left, so that the home can answer their
//! other claims itself (C8, C9).

use crate::book::offer::Slot;
use crate::claims::Desk;
use harbourline_types::{ActionId, FillId, FillKind, Lots, Note, Output};

/// The holders that are looked through for a race. With more, its losers wait for their answers.
const MAX_WINNERS: usize = 1024;

impl Desk<'_> {
    /// The note for a sweep that is about to have its answer here.
    pub(super) fn sizes_named(&self, fill: FillId) -> Note {
        let open = &self.claims.holds[&fill].open;
        if !matches!(open.kind, FillKind::Star(_)) || !self.cx.is_spanning(open) {
            return Note::default();
        }
        let named = self.cx.made_here(open).flat_map(|leg| &leg.offers);
        let left = named.filter_map(|offer| Some((*offer, self.most_left(offer)?))).collect();
        Note { left, ..Note::default() }
    }

    /// `None` if the offer may be yet to come, or is another group's.
    fn most_left(&self, offer: &ActionId) -> Option<Lots> {
        if let Some(slot) = self.offers.slot_of(offer) {
            return Some(self.offers[slot].remaining());
        }
        let may_come = self.actions.may_come(self.cx.now, &offer.into());
        (offer.group == self.cx.group && !may_come).then_some(0)
    }

    /// A take is the first to queue on its offer. If all of that is granted to fills whose outcome
    /// its home has by now, the home need not wait for us to hear it (C9).
    pub(super) fn tell_if_spoken_for(&mut self, fill: FillId, slot: Slot, out: &mut Output) {
        let offer = &self.offers[slot];
        let (holders, queue) = (&offer.activity().holders, &offer.activity().queue);
        let is_decided_at_home = |holder: &FillId| {
            let hold = &self.claims.holds[holder];
            holder.home == fill.home
                && hold.open.kind.sweep().is_none()
                && hold.own.is_empty()
                && self.cx.engine.has_pledged(*holder)
        };
        if self.claims.holds[&fill].open.kind == FillKind::Partial
            && (queue.len(), offer.unreserved()) == (1, 0)
            && holders.len() <= MAX_WINNERS
            && holders.iter().all(is_decided_at_home)
            && let Some(first) = holders.front()
        {
            let (left, counting_from) =
                (vec![(offer.key.id(self.cx.group), 0)], Some(first.sequence));
            self.send_note(fill, Note { left, counting_from, ..Note::default() }, out);
        }
    }
}
