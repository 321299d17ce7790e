//! Which steps may be signed now, so that a session's requests take effect in the order sent.
//!
//! A group runs one request's actions in order, but separate requests can overtake each other. So a
//! group gets its next order only once all that came before has run, since that may wait for funds or a
//! price (S1, S3). Groups share no order, and go side by side, unless an earlier step in one could change
//! what a later order does in another, or be changed by it.
//!
//! An order that waits for a group which has stalled is passed by those in other markets, if the funds
//! are enough for all. Otherwise one asset's outage would close every market of the other.
//!
//! Cancels have requests of their own, which members serve when they refuse orders. They pass every
//! order but those that they cancel, and wait for those only until they are in haste. A cancel or a
//! reduction only frees funds and clears its own book, so funded orders in other books pass it.

use crate::levels::{self, Book, Level, Reach};
use crate::state::{Call, State, Step, Task};
use crate::terms::Terms;
use harbourline_types::{
    ActionId, Atoms, Genesis, GroupId, Limit, MarketState, Millis, Reason, Side, TimeInForce,
    limits,
};
use std::cell::OnceCell;
use std::collections::{BTreeMap, HashMap, HashSet};

/// Requests of cancels that may be on their way to one group. Later cancels share the next.
const CANCELS_AT_ONCE: usize = 8;

/// What the account has free, as far as its history has been read.
#[derive(Default)]
pub struct Funds {
    pub free: HashMap<GroupId, Atoms>,
    /// The [costs](cost) of the orders that are signed, and that `free` has yet to show.
    pub promised: HashMap<ActionId, Atoms>,
    /// The groups that have refused an order for want of funds since anything could have brought some.
    /// Elsewhere an order that looks short may not be, since answers come before history.
    pub lacking: HashSet<GroupId>,
}

/// What the steps before this one may still do.
#[derive(Default)]
struct Earlier {
    placed: Reach,
    /// Those of them that replace no order.
    new: Reach,
    withdrawn: Reach,
    /// The old prices of replacements, which fail if their offers are cancelled as self-trades.
    replaced: Reach,
    /// Their new prices. A replacement gets its place there only when its old offer has closed (O3).
    moved_to: HashSet<Level>,
    /// The orders that can take, and those of them that never rest.
    taking: Reach,
    immediate: Reach,
    /// All the session's signed orders. It is worked out only if it is needed, since they may be many.
    open: OnceCell<Reach>,
    mass_cancels: HashSet<(GroupId, Option<Book>)>,
    /// The assets that they may bring in, or give back from escrow.
    proceeds: HashSet<GroupId>,
    /// The groups in which one has yet to run, and seems to lack the funds or is not known to have them.
    short: HashSet<GroupId>,
    /// The groups in which one has yet to run, and cannot share a request with a later order.
    unrun: HashSet<GroupId>,
    /// The halves of books in which an end has yet to run, and their groups.
    ending: HashSet<(GroupId, Book)>,
    ending_in: HashSet<GroupId>,
    /// The orders that their groups are not known to have, and the halves of books that those are for.
    unadmitted: HashSet<u64>,
    unadmitted_in: HashSet<(GroupId, Option<Book>)>,
}

impl Funds {
    /// Takes the outcome of a step, with its reason if it was `refused`.
    pub fn note(&mut self, genesis: &Genesis, state: &State, step: &Step, refused: Option<Reason>) {
        if refused == Some(Reason::InsufficientFunds) {
            self.lacking.insert(step.group);
            return;
        }
        self.lacking.remove(&step.group);
        if let Task::Place { order, .. } = step.task
            && let Some(order) = state.orders.get(&order)
        {
            self.lacking.remove(&other_group(genesis, &order.terms.limit));
        }
    }
}

/// What a step takes from the free balance. A replacement has its old order's escrow to begin with,
/// and counts what that has filled.
pub fn cost(genesis: &Genesis, state: &State, step: &Step) -> Atoms {
    let Task::Place { order, replaces, .. } = step.task else { return 0 };
    let Some(order) = state.open_order(order) else { return 0 };
    let escrow = |Terms { limit, .. }: &Terms| {
        let (market, lots) = (genesis.pair(limit.market), limit.lots);
        market.cost(limit.side, limit.price, lots.saturating_sub(order.filled)).unwrap_or(0)
    };
    let old = if replaces { escrow(&order.terms) } else { 0 };
    terms_of(state, step).map_or(0, escrow).saturating_sub(old)
}

/// The group of the asset that an order receives, which holds the offers that it could take.
fn other_group(genesis: &Genesis, limit: &Limit) -> GroupId {
    genesis.pair(limit.market).paying_group(limit.side.opposite())
}

/// The terms that a step would place, unless its order has ended.
pub fn terms_of<'a>(state: &'a State, step: &Step) -> Option<&'a Terms> {
    let Task::Place { order, replaces, .. } = step.task else { return None };
    let order = state.open_order(order)?;
    Some(order.replacement.as_ref().filter(|_| replaces).map_or(&order.terms, |it| &it.terms))
}

/// Whether a step is an order that is signed, and has neither a receipt nor an answer.
pub fn awaits_receipt(state: &State, step: &Step) -> bool {
    let (Task::Place { order, .. }, Some((_, id))) = (&step.task, step.sent) else { return false };
    state.open_order(*order).is_some_and(|order| {
        let replacement = order.replacement.as_ref().filter(|it| it.id == Some(id));
        replacement.map_or(!order.is_escrowed, |it| it.awaits_receipt())
    })
}

pub fn is_admitted(state: &State, step: &Step) -> bool {
    step.sent.and_then(|(key, _)| state.calls.get(&key)).is_some_and(|call| call.is_admitted)
}

/// Whether a step may be signed again for a successor, though its request is admitted.
fn may_move(genesis: &Genesis, state: &State, step: &Step) -> bool {
    let market = match step.task {
        Task::CancelAll { market, .. } => market,
        Task::Place { order, .. } if state.by_symbol.contains_key(&order) => {
            terms_of(state, step).map(|terms| terms.limit.market)
        }
        _ => None,
    };
    market.is_some_and(|market| genesis.market_state(market) == MarketState::Delisted)
}

/// The one book from which a step takes something back, if it does nothing else.
fn ended_book(genesis: &Genesis, state: &State, step: &Step) -> Option<Book> {
    let market = match step.task {
        Task::Place { order, replaces, .. } => {
            let reduced = state.open_order(order).filter(|it| replaces && it.reduction().is_some());
            reduced?.terms.limit.market
        }
        Task::Cancel { order }
        | Task::CancelReplaced { order }
        | Task::CancelUnreduced { order } => state.orders.get(&order)?.terms.limit.market,
        Task::CancelAll { market, .. } => market?,
    };
    Some(levels::book(genesis, market))
}

impl Earlier {
    fn add(&mut self, genesis: &Genesis, state: &State, step: &Step, is_funded: bool) {
        let group = step.group;
        let is_admitted = is_admitted(state, step) && !may_move(genesis, state, step);
        let price_of =
            |order| state.open_order(order).map(|it| Level::of(genesis, &it.terms.limit));
        match step.task {
            Task::Place { order, replaces, .. } => {
                let Some(terms @ Terms { limit, tif, .. }) = terms_of(state, step) else { return };
                if awaits_receipt(state, step) {
                    self.await_run(group, ended_book(genesis, state, step));
                }
                let level = Level::of(genesis, limit);
                self.placed.add(level);
                if !replaces {
                    self.new.add(level);
                }
                self.moved_to.extend((replaces && step.sent.is_none()).then_some(level));
                price_of(order)
                    .filter(|_| replaces)
                    .into_iter()
                    .for_each(|it| self.replaced.add(it));
                if *tif != TimeInForce::PostOnly {
                    self.taking.add(level);
                    if terms.is_immediate() {
                        self.immediate.add(level);
                    }
                    self.proceeds.insert(other_group(genesis, limit));
                    // What does not fill comes back, and so does what a better price saves a buyer.
                    let gives_back = terms.is_immediate() || limit.side == Side::Buy;
                    self.proceeds.extend((gives_back && is_funded).then_some(group));
                }
                if !is_admitted {
                    self.unadmitted.insert(order);
                    self.unadmitted_in.extend([(group, None), (group, Some(level.book))]);
                }
                return;
            }
            Task::Cancel { order }
            | Task::CancelReplaced { order }
            | Task::CancelUnreduced { order } => {
                price_of(order).into_iter().for_each(|it| self.withdrawn.add(it));
            }
            // It frees funds for as long as it closes orders, which may take many commits.
            Task::CancelAll { market, .. } => {
                self.mass_cancels.insert((group, market.map(|it| levels::book(genesis, it))));
                self.proceeds.insert(group);
            }
        }
        if !is_admitted {
            self.await_run(group, ended_book(genesis, state, step));
        }
    }

    fn await_run(&mut self, group: GroupId, ended_book: Option<Book>) {
        match ended_book {
            Some(book) => {
                self.ending.insert((group, book));
                self.ending_in.insert(group);
            }
            None => _ = self.unrun.insert(group),
        }
    }

    /// An offer of one's own stands in an order's way until its cancel has run (O6).
    fn meet(&self, genesis: &Genesis, state: &State, Terms { limit, tif, .. }: &Terms) -> bool {
        let is_cleared =
            |market| self.mass_cancels.contains(&(other_group(genesis, limit), market));
        let level = Level::of(genesis, limit);
        let clears_the_way =
            || self.withdrawn.crosses(level) || is_cleared(None) || is_cleared(Some(level.book));
        self.placed.crosses(level)
            || self.replaced.crosses(level)
            || clears_the_way()
            || (*tif == TimeInForce::PostOnly && self.may_clear(genesis, state, level))
    }

    fn would_be_passed_by(&self, genesis: &Genesis, terms: &Terms) -> bool {
        !terms.is_immediate() && self.moved_to.contains(&Level::of(genesis, &terms.limit))
    }

    /// Whether an order could change what they do: by funding one, or by moving an offer out of its way.
    /// That is what the second of two replacements is for, and the book has the first wait for it (D8).
    fn could_be_changed_by(
        &self,
        genesis: &Genesis,
        state: &State,
        step: &Step,
        terms: &Terms,
    ) -> bool {
        let old = match step.task {
            Task::Place { order, replaces: true, .. } => state.open_order(order),
            _ => None,
        };
        let may_take = terms.tif != TimeInForce::PostOnly;
        old.is_some_and(|old| self.new.crosses(Level::of(genesis, &old.terms.limit)))
            || may_take && self.short.contains(&other_group(genesis, &terms.limit))
    }

    /// Whether a taker may cancel an offer of one's own that `limit` crosses (O6).
    /// Another program's are not known here, so it also waits for an ioc that it goes as far as.
    fn may_clear(&self, genesis: &Genesis, state: &State, level: Level) -> bool {
        let open = || {
            let mut open = Reach::default();
            state
                .signed_orders()
                .for_each(|order| open.add(Level::of(genesis, &order.terms.limit)));
            open
        };
        self.immediate.is_matched_by(level)
            || self.taking.has_any_beside(level) && self.open.get_or_init(open).crosses(level)
    }

    /// Whether a cancel would overtake something that it cancels.
    fn precede(&self, genesis: &Genesis, state: &State, step: &Step) -> bool {
        match step.task {
            Task::CancelAll { market, .. } => self
                .unadmitted_in
                .contains(&(step.group, market.map(|it| levels::book(genesis, it)))),
            // Which order to cancel depends on whether its replacement is refused.
            Task::Cancel { order } => {
                let replacement = state.open_order(order).and_then(|it| it.replacement.as_ref());
                self.unadmitted.contains(&order)
                    || replacement.is_some_and(|it| it.awaits_receipt())
            }
            Task::Place { .. } | Task::CancelReplaced { .. } | Task::CancelUnreduced { .. } => {
                false
            }
        }
    }
}

/// The next requests of one kind, orders or cancels.
#[derive(Default)]
struct Lane {
    batches: BTreeMap<GroupId, Vec<u64>>,
    closed: HashSet<GroupId>,
}

impl Lane {
    fn add(&mut self, number: u64, Step { group, task, .. }: &Step) {
        let batch = self.batches.entry(*group).or_default();
        batch.push(number);
        // What follows a stop needs a later stamp than it (O8).
        if batch.len() == limits::MAX_ACTIONS || matches!(task, Task::CancelAll { .. }) {
            self.closed.insert(*group);
        }
    }
}

enum Turn {
    Now,
    IsPassed,
    /// So is that of every later order.
    Later,
}

/// The orders that are set aside until a stalled group answers.
#[derive(Default)]
struct Aside {
    /// The groups that have yet to admit an old step, and have got no orders lately.
    stalled: HashSet<GroupId>,
    /// The paying groups of those orders, and their markets.
    groups: HashSet<GroupId>,
    markets: HashSet<(GroupId, Book)>,
}

impl Aside {
    /// The turn of an order, unless it is free to go. It `is_held` by an earlier one in its market.
    fn turn(
        &mut self,
        genesis: &Genesis,
        (group, limit): (GroupId, &Limit),
        is_held: bool,
        is_funded: bool,
    ) -> Option<Turn> {
        let half = (group, levels::book(genesis, limit.market));
        if !is_held && !self.markets.contains(&half) {
            return (!is_funded && self.groups.contains(&group)).then_some(Turn::Later);
        }
        if !is_funded || !self.stalled.contains(&other_group(genesis, limit)) {
            return Some(Turn::Later);
        }
        self.groups.insert(group);
        self.markets.insert(half);
        Some(Turn::IsPassed)
    }
}

/// The lanes of orders and of cancels, closed to the groups that have enough on their way.
fn lanes(state: &State, now: Millis) -> (Lane, Lane) {
    let (mut orders, mut cancels, mut counts) = (Lane::default(), Lane::default(), HashMap::new());
    for Call { request, .. } in state.calls.values().filter(|call| !call.is_admitted) {
        let request = &request.request;
        if !request.is_protective() {
            orders.closed.insert(request.group);
        } else if request.admit_by >= now {
            let count: &mut usize = counts.entry(request.group).or_default();
            *count += 1;
            cancels.closed.extend((*count >= CANCELS_AT_ONCE).then_some(request.group));
        }
    }
    (orders, cancels)
}

/// The last unsent steps: of cancels, and of each group's orders.
fn last_unsent(genesis: &Genesis, state: &State) -> (Option<u64>, Vec<(GroupId, u64)>) {
    let (mut cancel, mut orders) = (None, vec![None; genesis.group_span()]);
    for (&number, step) in state.steps.iter().filter(|(_, step)| step.sent.is_none()) {
        match step.task {
            Task::Place { .. } => orders[step.group.index()] = Some((step.group, number)),
            _ => cancel = Some(number),
        }
    }
    (cancel, orders.into_iter().flatten().collect())
}

/// For each group that may have a request of either kind now, the steps to put in it.
pub struct Ready {
    orders: BTreeMap<GroupId, Vec<u64>>,
    pub cancels: BTreeMap<GroupId, Vec<u64>>,
}

impl Ready {
    /// Each group's older request. The other gets the next stamp.
    pub fn first(mut self) -> BTreeMap<GroupId, Vec<u64>> {
        for (group, batch) in self.cancels {
            let first = self.orders.entry(group).or_default();
            if first.first().is_none_or(|order| batch[0] < *order) {
                *first = batch;
            }
        }
        self.orders
    }
}

/// Cancels are in haste if their numbers are below `hasty`. A group `is_moving` if it has got orders lately.
pub fn ready(
    genesis: &Genesis,
    state: &State,
    funds: &Funds,
    (hasty, now): (u64, Millis),
    is_moving: impl Fn(GroupId) -> bool,
) -> Ready {
    let (mut left, mut overdrawn) = (funds.free.clone(), HashSet::new());
    for (id, cost) in &funds.promised {
        let Some(left) = left.get_mut(&id.group) else { continue };
        overdrawn.extend((*left < *cost).then_some(id.group));
        *left = left.saturating_sub(*cost);
    }
    let ((mut orders, mut cancels), mut earlier) = (lanes(state, now), Earlier::default());
    let mut aside = Aside::default();
    let (last_cancel, mut last_orders) = last_unsent(genesis, state);
    for (&number, step) in &state.steps {
        // Weighing the rest of a long backlog would take the time that is needed to clear it.
        let is_over = |(group, last): &mut _| number > *last || orders.closed.contains(group);
        while last_orders.pop_if(is_over).is_some() {}
        if last_orders.is_empty() && last_cancel < Some(number) {
            break;
        }
        let (group, mut is_short) = (step.group, false);
        match step.task {
            _ if step.sent.is_some() => {
                let may_lack = (overdrawn.contains(&group) || !left.contains_key(&group))
                    && awaits_receipt(state, step);
                earlier.short.extend(may_lack.then_some(group));
            }
            Task::Place { .. } if orders.closed.contains(&group) => {
                if let Some(left) = left.get_mut(&group) {
                    let cost = cost(genesis, state, step);
                    earlier.short.extend((*left < cost).then_some(group));
                    *left = left.saturating_sub(cost);
                } else {
                    earlier.short.insert(group);
                }
            }
            Task::Place { replaces, .. } => {
                let after = left.get(&group).map(|it| it.checked_sub(cost(genesis, state, step)));
                left.extend(after.flatten().map(|after| (group, after)));
                let may_get_funds = earlier.proceeds.contains(&group);
                let turn = terms_of(state, step).map_or(Turn::Now, |terms| {
                    let is_funded = after.flatten().is_some();
                    if earlier.unrun.contains(&group)
                        || (after == Some(None) && may_get_funds)
                        || (!is_funded && earlier.ending_in.contains(&group))
                    {
                        return Turn::Later;
                    }
                    let half = (group, levels::book(genesis, terms.limit.market));
                    let is_held = earlier.ending.contains(&half)
                        || earlier.meet(genesis, state, terms)
                        || !replaces && earlier.would_be_passed_by(genesis, terms)
                        || earlier.could_be_changed_by(genesis, state, step, terms);
                    (aside.turn(genesis, (group, &terms.limit), is_held, is_funded))
                        .unwrap_or(Turn::Now)
                });
                earlier.short.extend(after.flatten().is_none().then_some(group));
                // One that goes now though it is short will be refused, and give nothing back.
                is_short = after == Some(None)
                    && matches!(turn, Turn::Now)
                    && funds.lacking.contains(&group);
                match turn {
                    Turn::Now => orders.add(number, step),
                    Turn::IsPassed => {}
                    Turn::Later => _ = orders.closed.insert(group),
                }
            }
            _ if cancels.closed.contains(&group) => {}
            _ if number >= hasty && earlier.precede(genesis, state, step) => {}
            _ => cancels.add(number, step),
        }
        earlier.add(genesis, state, step, !is_short);
        if number < hasty && !is_admitted(state, step) {
            // An end that takes this long waits for its market's other group.
            let ended = step.sent.and_then(|_| ended_book(genesis, state, step));
            let groups = ended.into_iter().flat_map(<[_; 2]>::from).chain([group]);
            aside.stalled.extend(groups.filter(|group| !is_moving(*group)));
        }
    }
    Ready { orders: orders.batches, cancels: cancels.batches }
}
