//! Which orders keep a place while they wait for an end, and for how long (J9).

use crate::actions::Stage;
use crate::claims::places::OwnPlace;
use crate::exchange::Exchange;
use crate::money;
use crate::tables::Key;
use harbourline_types::{Action, Limit, MarketId, Order, Output, Party, Reason, TimeInForce};
use std::collections::BTreeMap;

impl Exchange {
    /// Whether `order` would claim if it ran now.
    pub(crate) fn claims_at_once(&self, order: &Order) -> bool {
        match order.tif {
            TimeInForce::Ioc | TimeInForce::Fok => true,
            TimeInForce::Gtc => {
                self.tops.crosses(&order.limit) || self.tops.reaches_giving_way(&order.limit)
            }
            TimeInForce::PostOnly => false,
        }
    }

    /// Keeps a place for an order that has begun to wait, if its owner's ending offers may pay for it.
    /// It is refused if there is none to be had.
    pub(crate) fn keep_place_if_due(&mut self, party: Party, action: &Action, out: &mut Output) {
        let owner = self.accounts.find(&party.owner);
        let Some(owner) = owner.filter(|it| self.endings.has_any(*it, out.height())) else {
            return;
        };
        if matches!(action, Action::Place(order) if !self.claims_at_once(order)) {
            return;
        }
        let (genesis, balance) = (&self.cx.genesis, self.accounts.balance(&party.owner));
        if action.limits().any(|limit| money::check(genesis, limit, None).is_err()) {
            return;
        }
        let (mut cost, mut wanted) = (0, BTreeMap::<MarketId, Limit>::new());
        for limit in action.limits().filter(|limit| self.cx.payer_of(limit) == self.cx.group) {
            cost = money::escrow(genesis, limit, None).saturating_add(cost);
            let sum = wanted.entry(limit.market).or_insert(Limit { lots: 0, ..*limit });
            sum.lots = sum.lots.saturating_add(limit.lots);
            if limit.side.accepts(limit.price, sum.price) {
                sum.price = limit.price;
            }
        }
        wanted.retain(|_, _| cost <= balance.free + balance.escrowed);
        if wanted.keys().any(|market| self.desk().lacks_place(*market, (party.order, owner))) {
            return self.refuse_waiting(party, Reason::Contended, out);
        }
        for limit in wanted.values() {
            self.desk().keep_place((party.order, owner), (limit, true), out);
        }
    }

    /// Whether a replacement waits for a claim of its old offer that stands behind its own place.
    fn is_in_its_own_way(&self, place: &OwnPlace) -> bool {
        let successor = self.endings.successors.get(place.owner, Key::from(&place.order));
        let old = successor.filter(|it| it.has_vacated()).and_then(|it| self.offers.find(&it.old));
        let mut holders = old.into_iter().flat_map(|slot| &self.offers[slot].activity().holders);
        holders.any(|fill| self.claims.is_behind(*fill, place))
    }

    /// An order that cannot keep its place waits no longer, since a later one would pass it.
    pub(crate) fn turn_away_placeless(&mut self, out: &mut Output) {
        let lacking = self.desk().wake_places();
        for OwnPlace { order, owner, limit, .. } in
            lacking.into_iter().chain(self.desk().overdue_places())
        {
            self.turn_away_successor(owner, Key::from(&order));
            let party = Party { order, owner: *self.accounts.key(owner) };
            self.refuse_waiting(party, Reason::Contended, out);
            self.desk().leave_place(limit.market, order, out);
        }
    }

    /// Gives up the places of the orders that no longer wait for an end.
    pub(crate) fn leave_places(&mut self, out: &mut Output) {
        let waits = |place: &OwnPlace| match self.actions.stage(&Key::from(&place.order)) {
            Some(Stage::Waiting) => self.endings.has_any(place.owner, place.height),
            stage => stage == Some(Stage::Ending) && !self.is_in_its_own_way(place),
        };
        let over = self.claims.own_places().filter(|(_, place)| !waits(place));
        for (market, order) in over.map(|(market, it)| (market, it.order)).collect::<Vec<_>>() {
            self.desk().leave_place(market, order, out);
        }
        // A place may fall overdue with no input.
        let wait = self.cx.genesis.timings.longest_wait_ms() / 2;
        if let Some(oldest) = self.claims.own_places().map(|(_, it)| it.time).min() {
            self.cx.waits.wake_by((oldest + wait).max(self.cx.now + wait.div_ceil(8)));
        }
    }
}
