//! What the makers' word on their offers does to a home's other claims (C8, C9).

use crate::claims::Desk;
use crate::claims::plan::{Decision, Plan};
use harbourline_types::limits::MAX_NAMED_OFFERS;
use harbourline_types::{
    ActionId, FillId, FillKind, Filled, GroupId, MarketId, Note, Output, Reason,
};

/// The later fills among which the home looks for a race's losers. Any others wait for their answer.
const MAX_LOSERS: usize = 4096;

impl Desk<'_> {
    /// Whether a sweep's late attempt must leave what it wants to an older one (C5).
    pub(super) fn cedes(&mut self, fill: FillId, decision: Decision, plan: &Plan) -> bool {
        let open = &self.claims.holds[&fill].open;
        let wanted = plan.offers.iter().map(|(slot, _)| self.offers[*slot].key.id(self.cx.group));
        matches!(decision, Decision::Grant | Decision::Queue)
            && self.cx.is_spanning(open)
            && self.rivals.precedence.cedes(self.cx, (open, MarketId(0)), &Vec::from_iter(wanted))
    }

    /// Takes a maker group's word on its own offers.
    pub(super) fn take_sizes(
        &mut self,
        from: GroupId,
        fill: FillId,
        note: &Note,
        out: &mut Output,
    ) {
        let is_sure = note.counting_from.is_none_or(|first| self.cx.engine.were_in_time(first));
        if !is_sure {
            return;
        }
        let theirs = note.left.iter().take(MAX_NAMED_OFFERS).filter(|(id, _)| id.group == from);
        for &(offer, lots) in theirs {
            let was_gone = self.rivals.sizes.of(&offer) == Some(0);
            let lots = self.rivals.learn_size(self.cx, offer, lots);
            let hold = self.claims.hold_mut(fill);
            if note.counting_from.is_none() {
                let room = hold.noted.left.len() < MAX_NAMED_OFFERS;
                hold.noted.left.extend(room.then_some((offer, lots)));
            } else if lots == 0 && !was_gone && hold.first_leg().offers == [offer] {
                self.end_race(fill, offer, out);
            }
        }
    }

    /// A sweep has its certificate, so what it takes comes off the sizes that it met.
    pub fn use_up_sizes(&mut self, filled: &Filled) {
        let hold = self.claims.holds.get_mut(&filled.terms.fill);
        let met = hold.map(|it| std::mem::take(&mut it.noted.left)).unwrap_or_default();
        self.rivals.use_up_sizes(self.cx, met, &filled.terms.trades);
    }

    /// Refuses the takes from `first` on that name an offer of which nothing can come back (C9).
    fn end_race(&mut self, first: FillId, offer: ActionId, out: &mut Output) {
        let later = self.claims.holds.range(first..).take(MAX_LOSERS);
        let losers = later.filter(|(fill, hold)| {
            let is_take = hold.open.kind == FillKind::Partial && hold.first_leg().offers == [offer];
            fill.home == self.cx.group && is_take
        });
        for fill in losers.map(|(fill, _)| *fill).collect::<Vec<_>>() {
            self.cx.engine.presume_refused(fill, Reason::OfferGone, out);
        }
    }
}
