//! Which steps may be signed now, so that a session's requests take effect in the order sent.
//!
//! A group runs one request's actions in order, but separate requests can overtake each other. So a
//! group gets its next request only once it has admitted the last, and its next order only once the
//! last has run, since that may wait for funds or a price (S1, S3). Groups share no order, and go
//! side by side, unless an earlier step in one could change what a later order does in another.

use crate::state::{State, Step, Task};
use crate::terms::Terms;
use harbourline_types::{
    ActionId, Atoms, Genesis, GroupId, Limit, MarketId, Side, Ticks, TimeInForce, limits,
};
use std::collections::{BTreeMap, HashMap, HashSet};

/// What the account has free, as far as its history has been read.
#[derive(Default)]
pub struct Funds {
    pub free: HashMap<GroupId, Atoms>,
    /// The costs of the orders that are signed, and that `free` has yet to show.
    pub promised: HashMap<ActionId, Atoms>,
}

/// The most aggressive price in each half of a book, among some orders.
#[derive(Default)]
struct Reach(HashMap<(MarketId, bool), Ticks>);

/// What the steps before this one may still do.
#[derive(Default)]
struct Earlier {
    placed: Reach,
    withdrawn: Reach,
    mass_cancels: HashSet<(GroupId, Option<MarketId>)>,
    /// The assets that their trades would bring in.
    proceeds: HashSet<GroupId>,
    /// The groups in which one is signed, and has yet to run.
    unrun: HashSet<GroupId>,
}

impl Reach {
    fn add(&mut self, limit: &Limit) {
        let best = self.0.entry((limit.market, limit.side == Side::Buy)).or_insert(limit.price);
        if limit.side.accepts(limit.price, *best) {
            *best = limit.price;
        }
    }

    fn crosses(&self, limit: &Limit) -> bool {
        let opposite = self.0.get(&(limit.market, limit.side != Side::Buy));
        opposite.is_some_and(|price| limit.side.accepts(limit.price, *price))
    }
}

pub fn cost(genesis: &Genesis, limit: &Limit) -> Atoms {
    let market = &genesis.markets[limit.market.index()];
    market.cost(limit.side, limit.price, limit.lots).unwrap_or(0)
}

/// The group of the asset that an order receives, which holds the offers that it could take.
fn other_group(genesis: &Genesis, limit: &Limit) -> GroupId {
    genesis.markets[limit.market.index()].paying_group(limit.side.opposite())
}

/// The terms that a step would place, unless its order has ended.
pub fn terms_of<'a>(state: &'a State, step: &Step) -> Option<&'a Terms> {
    let Task::Place { order, replaces, .. } = step.task else { return None };
    let order = state.open_order(order)?;
    Some(order.replacement.as_ref().filter(|_| replaces).map_or(&order.terms, |it| &it.terms))
}

/// Whether a step is an order that is signed, and has neither a receipt nor an answer.
fn awaits_receipt(state: &State, step: &Step) -> bool {
    let (Task::Place { order, .. }, Some((_, id))) = (&step.task, step.sent) else { return false };
    state.open_order(*order).is_some_and(|order| {
        let replacement = order.replacement.as_ref().filter(|it| it.id == Some(id));
        replacement.map_or(!order.is_escrowed, |it| it.escrowed.is_none())
    })
}

impl Earlier {
    fn add(&mut self, genesis: &Genesis, state: &State, step: &Step) {
        self.unrun.extend(awaits_receipt(state, step).then_some(step.group));
        if let Some(terms) = terms_of(state, step) {
            self.placed.add(&terms.limit);
            if terms.tif != TimeInForce::PostOnly {
                self.proceeds.insert(other_group(genesis, &terms.limit));
            }
        }
        match step.task {
            Task::Place { replaces: false, .. } => {}
            Task::Place { order, .. } | Task::Cancel { order } => state
                .open_order(order)
                .into_iter()
                .for_each(|it| self.withdrawn.add(&it.terms.limit)),
            Task::CancelAll { market, .. } => _ = self.mass_cancels.insert((step.group, market)),
        }
    }

    /// An offer of one's own that is on its way out stands only in a post-only order's way (O6).
    fn meet(&self, genesis: &Genesis, Terms { limit, tif, .. }: &Terms) -> bool {
        let is_cleared =
            |market| self.mass_cancels.contains(&(other_group(genesis, limit), market));
        let clears_the_way =
            || self.withdrawn.crosses(limit) || is_cleared(None) || is_cleared(Some(limit.market));
        self.placed.crosses(limit) || (*tif == TimeInForce::PostOnly && clears_the_way())
    }
}

/// For each group that may have a request now, the steps to put in it.
pub fn ready(genesis: &Genesis, state: &State, funds: &Funds) -> BTreeMap<GroupId, Vec<u64>> {
    let on_the_way = state.calls.values().filter(|call| !call.is_admitted);
    let mut closed: HashSet<_> = on_the_way.map(|call| call.request.request.group).collect();
    let mut spent = HashMap::<GroupId, Atoms>::new();
    let mut spend = |group, cost| {
        let spent = spent.entry(group).or_default();
        *spent = spent.saturating_add(cost);
        *spent
    };
    funds.promised.iter().for_each(|(id, cost)| _ = spend(id.group, *cost));
    let (mut batches, mut earlier) = (BTreeMap::<_, Vec<_>>::new(), Earlier::default());
    for (number, step) in &state.steps {
        let group = step.group;
        if step.sent.is_none() && !closed.contains(&group) {
            let must_wait = match step.task {
                // Which order to cancel depends on whether its replacement is refused.
                Task::Cancel { order } => (state.open_order(order))
                    .and_then(|order| order.replacement.as_ref())
                    .is_some_and(|replacement| replacement.escrowed.is_none()),
                _ => terms_of(state, step).is_some_and(|terms| {
                    let needed = spend(group, cost(genesis, &terms.limit));
                    let is_short = funds.free.get(&group).is_some_and(|free| *free < needed);
                    earlier.unrun.contains(&group)
                        || earlier.meet(genesis, terms)
                        || (is_short && earlier.proceeds.contains(&group))
                }),
            };
            let is_full = !must_wait && {
                let batch = batches.entry(group).or_default();
                batch.push(*number);
                batch.len() == limits::MAX_ACTIONS
            };
            // What follows a stop needs a later stamp than it (O8).
            if must_wait || is_full || matches!(step.task, Task::CancelAll { .. }) {
                closed.insert(group);
            }
        }
        earlier.add(genesis, state, step);
    }
    batches
}
