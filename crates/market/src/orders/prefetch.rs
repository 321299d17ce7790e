//! Reads ahead in a commit. A large ledger spends most of an action's time waiting for memory, one
//! miss after another. The misses of many actions can overlap, so they are taken together first, in
//! passes of which each reads what the one before has brought in. Nothing here changes the state.

use crate::accounts::AccountNo;
use crate::exchange::Exchange;
use crate::tables::{Key, WINDOW, warm};
use harbourline_commit::Event;
use harbourline_types::{Action, ActionId, GroupId, Input, Party, SignedRequest, Trade};

/// One commit's requests to one group, in order.
pub struct Ahead<'a> {
    requests: Vec<&'a SignedRequest>,
    taken: usize,
    warmed: usize,
}

impl<'a> Ahead<'a> {
    pub fn new(group: GroupId, inputs: impl Iterator<Item = &'a Input>) -> Ahead<'a> {
        let mut requests = Vec::with_capacity(inputs.size_hint().0);
        requests.extend(inputs.filter_map(|input| match input {
            Input::Request { request, .. } => Some(&**request),
            _ => None,
        }));
        requests.iter().for_each(|signed| warm(*signed));
        requests.retain(|signed| signed.request.group == group);
        requests.iter().for_each(|signed| warm(&signed.request.actions[..]));
        SignedRequest::identify(requests.iter().copied());
        Ahead { requests, taken: 0, warmed: 0 }
    }

    pub fn actions(&self) -> usize {
        self.requests.iter().map(|signed| signed.request.actions.len()).sum()
    }

    /// Makes ready for the next request.
    pub fn next(&mut self, exchange: &Exchange) {
        let mut actions = 0;
        if self.taken == self.warmed {
            while let Some(next) = self.requests.get(self.warmed).filter(|_| actions < WINDOW) {
                (actions, self.warmed) = (actions + next.request.actions.len(), self.warmed + 1);
            }
            exchange.warm_requests(&self.requests[self.taken..self.warmed]);
        }
        self.taken += 1;
    }
}

/// The order that an action would close.
fn closes((_, action): &(u64, Action)) -> Option<&ActionId> {
    match action {
        Action::Cancel { order } => Some(order),
        Action::Place(order) => order.replaces.as_ref(),
        _ => None,
    }
}

impl Exchange {
    fn warm_requests(&self, window: &[&SignedRequest]) {
        let Exchange { accounts, offers, actions, .. } = self;
        let closed = window.iter().flat_map(|it| &it.request.actions).filter_map(closes);
        closed.clone().for_each(|order| offers.warm_index(&order.into()));
        for key in window.iter().flat_map(|it| it.ids()).map(Key::from) {
            offers.warm_index(&key);
            actions.warm(&key);
        }
        accounts.warm(window.iter().map(|it| &it.request.owner), |it| offers.warm_owner(it));
        closed.for_each(|order| offers.warm_row(&order.into()));
    }

    /// For ends whose turn is about to come, each with its owner, its action and its order.
    pub(crate) fn warm_ends(&self, ends: impl Iterator<Item = (AccountNo, Key, Key)>) {
        let Exchange { accounts, offers, actions, .. } = self;
        for window in Vec::from_iter(ends).chunks(WINDOW) {
            for (owner, id, order) in window {
                offers.warm_index(order);
                accounts.warm_row(*owner);
                offers.warm_owner(*owner);
                [id, order].into_iter().for_each(|key| actions.warm_end(self.cx.now, key));
            }
            for (owner, _, order) in window {
                offers.warm_row(order);
                warm(accounts.key(*owner));
            }
        }
    }

    /// For the fills that a stream has just settled.
    pub(crate) fn warm_settlements(&self) {
        let Exchange { accounts, offers, actions, cx, .. } = self;
        let trades = cx.engine.events().flat_map(|event| match event {
            Event::Settle { filled, .. } => &filled.terms.trades[..],
            _ => &[],
        });
        let parties = trades.flat_map(|Trade { claimant, offer, .. }| [claimant, offer]);
        let own = parties.clone().filter(|it| it.order.group == cx.group);
        for Party { order, .. } in own.clone() {
            offers.warm_index(&order.into());
            actions.warm_end(cx.now, &order.into());
        }
        accounts.warm(parties.map(|it| &it.owner), |_| ());
        own.for_each(|Party { order, .. }| offers.warm_row(&order.into()));
    }
}
