//! Gathers what an arriving order does to its owner's other orders, for its answer (O10).

use crate::bounds::MAX_OWN_OFFERS;
use crate::money;
use crate::state::{Exchange, SideEffects};
use harbourline_types::{
    ActionId, Effects, FillId, FillKind, GroupId, Note, Output, Party, Record, RecordRef, Replaced,
    Side, Totals, Trade, limits,
};

impl Exchange {
    /// Starts the list for an order that a Completed or Refused record will answer.
    pub(crate) fn expect_effects(&mut self, order: ActionId, replaced: Option<Replaced>) {
        let (own_offers, totals) = (Vec::new(), Some(Totals::default()));
        let effects = SideEffects { replaced, own_offers, fills: 0, totals };
        self.core.effects.insert(order, effects);
    }

    /// Whether the order has changed something, so that it can no longer be refused.
    pub(crate) fn has_effects(&self, order: &ActionId) -> bool {
        self.core.effects.get(order).is_some_and(SideEffects::is_change)
    }

    /// Records the order's effects, if it had any that its request does not imply.
    pub(crate) fn tell_effects(&mut self, party: Party, out: &mut Output) -> Option<RecordRef> {
        self.core.effects.remove(&party.order)?.tell(party, out)
    }

    /// Adds a fill's trades to the totals of the taker `order` (O14).
    pub(crate) fn add_to_totals(&mut self, order: ActionId, trades: &[Trade]) {
        let fee = self.core.takers[&order].fee;
        let Some(effects) = self.core.effects.get_mut(&order) else { return };
        let add = |totals: Totals, trade: &Trade| {
            let cost =
                |side| self.genesis.market(trade.market)?.cost(side, trade.price, trade.lots);
            totals.with(cost(Side::Buy)?, money::fee_on(cost(trade.side)?, fee.as_ref()))
        };
        effects.totals = effects.totals.and_then(|totals| trades.iter().try_fold(totals, add));
        effects.fills += 1;
    }

    /// Tells a claim's home what its trades will not show.
    pub(crate) fn send_note(&mut self, fill: FillId, note: Note, out: &mut Output) {
        let is_match = self.core.holds[&fill].open.kind == FillKind::Match;
        if note == Note::default() || is_match {
        } else if fill.home == self.group {
            self.take_note(self.group, fill, note, out);
        } else {
            self.engine.send_note(fill, note, out);
        }
    }

    /// A group may speak only of its own offers, and only if it makes a leg of the fill.
    pub(crate) fn take_note(&mut self, from: GroupId, fill: FillId, note: Note, out: &mut Output) {
        let hold = self.core.holds.get(&fill).filter(|_| fill.home == self.group);
        if hold.is_some_and(|hold| hold.open.legs.iter().any(|leg| self.maker_of(leg) == from)) {
            self.take_sizes(from, fill, &note, out);
            let noted = &mut self.hold_mut(fill).noted;
            noted.more |= note.more;
            add(&mut noted.own_offers, note.own_offers.into_iter().filter(|id| id.group == from));
        }
    }

    /// Counts the own offers that gave way to `fill` among its order's effects.
    pub(crate) fn credit_own_offers(&mut self, fill: FillId) {
        let Some(hold) = self.core.holds.get_mut(&fill) else { return };
        let own_offers = std::mem::take(&mut hold.noted.own_offers);
        if !own_offers.is_empty()
            && let Some(effects) = self.core.effects.get_mut(&hold.first_leg().claimant.order)
        {
            add(&mut effects.own_offers, own_offers.into_iter());
        }
    }
}

impl SideEffects {
    pub(crate) fn is_change(&self) -> bool {
        self.replaced.is_some() || !self.own_offers.is_empty()
    }

    pub(crate) fn tell(self, party: Party, out: &mut Output) -> Option<RecordRef> {
        let Party { order: id, owner } = party;
        let SideEffects { replaced, own_offers, fills, totals } = self;
        let totals = totals.filter(|_| fills >= limits::MAX_CARRIED as u64);
        let is_news = replaced.is_some_and(|old| !old.was_untouched()) || !own_offers.is_empty();
        let effects =
            || Record::Effects(Effects { id, owner, replaced, own_offers, totals }.into());
        (is_news || totals.is_some()).then(|| out.push(effects()))
    }
}

fn add(list: &mut Vec<ActionId>, more: impl Iterator<Item = ActionId>) {
    list.extend(more.take(MAX_OWN_OFFERS - list.len()));
}
