//! Cancels, reductions and replacements that go by an order's client id (O9).
//!
//! Each is resolved to an order as it runs, and then goes the way of one that gave that order's id.

use crate::actions::Verdict;
use crate::exchange::Exchange;
use crate::trading::{Follower, Manner};
use harbourline_types::{
    Account, Action, ActionId, ClientId, Limit, NamedOrder, Order, Output, Party, Reason, Request,
};

impl Exchange {
    pub(super) fn take_back_named(
        &mut self,
        party: Party,
        (request, position): (&Request, usize),
        named: &NamedOrder,
        out: &mut Output,
    ) -> Verdict {
        let name = self.actions.names.of_order(&request.namer(), &named.client_id);
        let Some(order) = self.actions.names.bearer(name, self.cx.now) else {
            let pair = named.market.and_then(|market| self.cx.genesis.market(market));
            let barred = pair.map_or(name, |pair| name.in_market(pair));
            self.actions.tries.note_refusal_under(&self.cx, barred, out.height());
            return Err(Reason::UnknownClientId);
        };
        // It stands for a retry, which would have found the first order and no heir.
        let order = match request.extras_of(position).same_as() {
            Some(retry) => {
                let first = self.actions.names.first_bearer(name, self.cx.now);
                let same = [retry, retry.under(&named.client_id)];
                first.filter(|(_, held)| same.contains(held)).ok_or(Reason::UnknownClientId)?.0
            }
            None => order,
        };
        let order = order.id(self.cx.group);
        let limits = self.limits_of(&party.owner, &order);
        if !limits.is_empty() && !limits.iter().any(|limit| self.fits(named, limit)) {
            return Err(Reason::UnknownClientId);
        }
        match request.actions[position].1.reduction() {
            Some((market, lots)) => self.reduce(party, (&order, market, lots), request.signer, out),
            None => self.cancel(party, &order, out),
        }?;
        if request.extras_of(position).same_as().is_none() {
            self.trading
                .edits
                .follow(&(&order).into(), ((&party.order).into(), Follower::ByName(name)));
        }
        Ok(())
    }

    fn fits(&self, named: &NamedOrder, limit: &Limit) -> bool {
        let is_meant =
            |market| market == limit.market || self.namesakes(limit.market).contains(&market);
        named.market.is_none_or(is_meant) && named.price.is_none_or(|price| price == limit.price)
    }

    /// Those of an order which a cancel could still end. A sweep has one for each leg, and an edit into another market
    /// also its old offer's.
    pub(super) fn limits_of(&self, owner: &Account, order: &ActionId) -> Vec<Limit> {
        let offer =
            |order: &ActionId| self.offers.slot_of(order).map(|slot| self.offers[slot].limit(0));
        match (offer(order), self.edit_of(owner, order)) {
            (Some(limit), _) => vec![limit],
            (_, Some(edit)) => {
                let old = offer(&edit.old.id(self.cx.group))
                    .filter(|old| old.market != edit.order.limit.market);
                old.into_iter().chain([edit.order.limit]).collect()
            }
            _ => self
                .waiting_action(owner, order)
                .into_iter()
                .flat_map(Action::limits)
                .copied()
                .collect(),
        }
    }

    /// Places a replacement that takes over the client id `text`, unless it is refused.
    pub(super) fn place_as_heir(
        &mut self,
        party: Party,
        (order, manner): (&Order, Manner),
        (namer, text): (Account, &ClientId),
        out: &mut Output,
    ) -> Verdict {
        let old =
            order.replaces.filter(|old| old.group == self.cx.group).ok_or(Reason::WrongGroup)?;
        let (name, new) = (self.actions.names.of_order(&namer, text), (&party.order).into());
        self.actions.names.inherit((name, text), (&old).into(), new)?;
        self.place(party, (order, None), manner, out)
            .inspect_err(|_| _ = self.actions.names.heirs.remove(&new))
    }
}
