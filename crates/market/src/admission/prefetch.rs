//! Reads ahead in a commit. A large ledger spends most of an action's time waiting for memory, one
//! miss after another. The misses of many actions can overlap, so they are taken together first, in
//! passes of which each reads what the one before has brought in. Nothing here changes the state.

use crate::actions::names::Name;
use crate::exchange::Exchange;
use crate::tables::{Key, WINDOW, warm};
use crate::trading::Trading;
use harbourline_commit::Event;
use harbourline_types::book::{Ending, Reply, Ruling};
use harbourline_types::{
    Account, Action, ActionId, ClientId, GroupId, Input, Party, Request, Side, SignedRequest,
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
        closed.for_each(|order| _ = offers.warm_row(&order.into()));
    }

    /// For what a stream has just brought: the fills that it settles, and a keeper's replies.
    pub(crate) fn warm_stream(&self) {
        let Exchange { accounts, offers, actions, cx, trading, .. } = self;
        let (orders, endings, payees) = Default::default();
        let mut reach = Reach { group: cx.group, orders, endings, payees };
        cx.engine.events().for_each(|event| reach.add(event, trading));
        let Reach { orders, endings, payees, .. } = reach;
        orders.iter().for_each(|order| offers.warm_index(order));
        endings.iter().for_each(|key| actions.warm_end(cx.now, key));
        accounts.warm(payees.into_iter(), |_| ());
        let slots = Vec::from_iter(orders.iter().filter_map(|order| offers.warm_row(order)));
        for (slot, offer) in slots.into_iter().filter_map(|slot| Some((slot, offers.get(slot)?))) {
            accounts.warm_row(offer.owner);
            warm(accounts.key(offer.owner));
            offers.warm_owner(offer.owner);
            offer.activity.as_deref().map(warm);
            offer.is_arriving().then(|| trading.arrivals.get(slot).map(warm));
        }
        actions.names.warm_ends(cx.now, endings.into_iter());
    }
}

/// What the events of one stream will look up.
struct Reach<'a> {
    group: GroupId,
    orders: Vec<Key>,
    /// The actions that may end.
    endings: Vec<Key>,
    payees: Vec<&'a Account>,
}

impl<'a> Reach<'a> {
    fn add(&mut self, event: &'a Event, trading: &Trading) {
        match event {
            Event::Settle { filled, .. } => {
                let trades = filled.terms.trades.iter();
                for Party { order, owner } in trades.flat_map(|it| [&it.claimant, &it.offer]) {
                    if order.group == self.group {
                        self.orders.push(order.into());
                        self.endings.push(order.into());
                    } else {
                        self.payees.push(owner);
                    }
                }
            }
            Event::Replies { from, replies } => {
                replies.replies.iter().for_each(|reply| self.add_reply(*from, reply, trading))
            }
            _ => {}
        }
    }

    fn add_reply(&mut self, keeper: GroupId, reply: &Reply, trading: &Trading) {
        match reply {
            Reply::Picked(_, picks) if picks.side == Side::Buy => {
                self.orders.push((&picks.taker).into())
            }
            Reply::Picked(_, picks) => {
                self.orders.extend(picks.picks.iter().map(|pick| Key::from(&pick.maker)))
            }
            Reply::Ruled(order, ruling) => {
                self.orders.push(order.into());
                self.endings.extend(matches!(ruling, Ruling::Ended(_)).then(|| Key::from(order)));
                if let Ruling::Ended(Ending::Entry(number)) = ruling {
                    let errand = trading.errands.get((keeper, *number));
                    self.endings.extend(errand.and_then(|errand| errand.purpose.action()));
                }
            }
            _ => {}
        }
    }
}
