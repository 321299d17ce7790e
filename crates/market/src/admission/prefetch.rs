//! Reads ahead in a commit. A large ledger spends most of an action's time waiting for memory, one
//! miss after another. The misses of many actions can overlap, so they are taken together first, in
//! passes of which each reads what the one before has brought in. Nothing here changes the state.

use crate::actions::names::Name;
use crate::exchange::Exchange;
use crate::tables::{Key, WINDOW, warm};
use harbourline_commit::Event;
use harbourline_types::{
    Action, ActionId, ClientId, GroupId, Input, Party, Request, SignedRequest, Trade,
};
use smallvec::SmallVec;
use std::collections::VecDeque;

/// By the position of the action, or empty if the request has no extras.
type ClientIds<'a> = SmallVec<[Option<(Name, &'a ClientId)>; 1]>;

/// One commit's requests to one group, in order.
pub struct Ahead<'a> {
    requests: Vec<&'a SignedRequest>,
    taken: usize,
    /// For each of the next requests that has been read ahead.
    names: VecDeque<ClientIds<'a>>,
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
        for SignedRequest { request, .. } in &requests {
            warm(&request.actions[..]);
            warm(&request.extras[..]);
        }
        SignedRequest::identify(requests.iter().copied());
        Ahead { requests, taken: 0, names: VecDeque::new() }
    }

    pub fn actions(&self) -> usize {
        self.requests.iter().map(|signed| signed.request.actions.len()).sum()
    }

    /// Makes ready for the next request, and gives its client ids.
    pub fn next(&mut self, exchange: &Exchange) -> ClientIds<'a> {
        if self.names.is_empty() {
            let (rest, mut actions) = (&self.requests[self.taken..], 0);
            while let Some(next) = rest.get(self.names.len()).filter(|_| actions < WINDOW) {
                actions += next.request.actions.len();
                self.names.push_back(client_ids(&next.request));
            }
            exchange.actions.names.warm(self.names.iter().flatten().flatten().map(|it| &it.0));
            exchange.warm_requests(&rest[..self.names.len()]);
        }
        self.taken += 1;
        self.names.pop_front().expect("each request is taken once")
    }
}

fn client_ids(request: &Request) -> ClientIds<'_> {
    if request.extras.is_empty() {
        return ClientIds::new();
    }
    let (namer, positions) = (request.namer(), 0..request.actions.len());
    let named = |at| {
        let text = request.extras_of(at).client_id()?;
        Some((Name::new(&namer, text).for_action(&request.actions[at].1), text))
    };
    positions.map(named).collect()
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
        own.clone().for_each(|Party { order, .. }| offers.warm_row(&order.into()));
        actions.names.warm_ends(cx.now, own.map(|it| Key::from(&it.order)));
    }
}
