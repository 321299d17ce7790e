//! A request names its market by a symbol, which may have passed to a successor that the session has
//! yet to hear of (L5). The ledger then refuses it, and it is signed again for the successor.

use super::{News, Trading};
use crate::message::wall_clock;
use crate::orders::Order;
use crate::state::{Change, Named, State, Step, Task};
use crate::tags::SYMBOL;
use crate::terms;
use crate::wire::Wire;
use anyhow::Result;
use harbourline_types::{MarketId, MarketState};

impl Trading {
    /// The market that now has the symbol under which a new order came, if that is another.
    pub fn successor_for(&self, state: &State, order: &Order) -> Option<MarketId> {
        let old = order.terms.limit.market;
        if !state.by_symbol.contains_key(&order.number)
            || self.genesis.market_state(old) != MarketState::Delisted
        {
            return None;
        }
        let (present, _) = self.genesis.find_market(&self.genesis.market_name(old)?).ok()?;
        Some(present).filter(|it| *it != old)
    }

    /// Takes a step that a delisted market has refused, if that has a successor. Says whether it does.
    pub(super) fn retry_in_successor(&mut self, wire: &mut Wire, number: u64) -> bool {
        let (order, replaces) = match &wire.state.steps[&number].task {
            Task::CancelAll { name, market: Some(old) } => {
                let Some(Named::MassCancel(all)) = wire.state.use_of(name) else { return false };
                let is_gone = self.genesis.market_state(*old) == MarketState::Delisted;
                let present = terms::market(&self.genesis, &all.echo);
                return is_gone && present.is_ok_and(|market| aim(wire, number, market));
            }
            Task::Place { order, replaces, .. } => (wire.state.open_order(*order), *replaces),
            _ => return false,
        };
        let may_move = |it: &&Order| self.successor_for(&wire.state, it).is_some();
        let Some(mut order) = order.filter(may_move).cloned() else { return false };
        let later = || wire.state.steps.range(number..);
        let change = order.replacement.as_ref().and_then(|_| {
            let is_it = |it: &Step| matches!(it.task, Task::Place { order: of, replaces: true, .. } if of == order.number);
            later().find(|it| is_it(it.1)).map(|it| *it.0)
        });
        let cancel_waits = |(at, step): (&u64, &Step)| {
            let is_it = matches!(step.task, Task::Cancel { order: of } if of == order.number);
            is_it && step.sent.is_none() && *at >= self.haste.below
        };
        let stop = wire.state.by_symbol[&order.number].clone();
        let is_overtaken = stop.is_some()
            || order.cancel.is_some() && !later().any(cancel_waits)
            || order.replacement.is_some() && change.is_none();
        let mut refused = Vec::from_iter(order.replacement.as_mut().and_then(|it| it.id.take()));
        if !replaces {
            refused.extend(order.parts.drain(..).map(|part| part.0));
        }
        refused.iter().for_each(|id| _ = self.funds.promised.remove(id));
        if is_overtaken && !replaces {
            wire.change(Change::Step(number, None));
            self.withdraw(wire, order.number, false, stop, wall_clock());
            return true;
        }
        wire.change(Change::Order(order.into()));
        for number in change.into_iter().chain([number]) {
            let again = Step { sent: None, ..wire.state.steps[&number].clone() };
            wire.change(Change::Step(number, Some(again)));
        }
        true
    }

    /// Puts a step that is about to be signed in the terms of its order's market, or of the successor of
    /// that. It is rejected if it does not fit them.
    pub(super) fn move_to_successor(&self, wire: &mut Wire, step: u64) {
        let Task::Place { order, replaces, .. } = wire.state.steps[&step].task else { return };
        let Some(order) = wire.state.open_order(order) else { return };
        let own = order.terms.limit.market;
        let market = match &order.replacement {
            _ if !replaces => self.successor_for(&wire.state, order),
            change => change.as_ref().filter(|it| it.terms.limit.market != own).map(|_| own),
        };
        let Some(market) = market else { return };
        let mut order = order.clone();
        let change = order.replacement.as_mut().filter(|_| replaces);
        let terms = change.map_or(&mut order.terms, |it| &mut it.terms);
        match terms.moved_to(&self.genesis, market).map(|moved| *terms = moved) {
            Ok(()) => wire.change(Change::Order(order.into())),
            Err(refusal) => self.refuse_placing(wire, order, replaces, refusal),
        }
    }

    /// No order that a mass cancel is meant for is signed after it, for the first time or again.
    pub(super) fn overtake_orders(&self, wire: &mut Wire, stop: u64) {
        let Step { group, task: Task::CancelAll { name, .. }, .. } = &wire.state.steps[&stop]
        else {
            return;
        };
        let Some(Named::MassCancel(all)) = wire.state.use_of(name) else { return };
        let earlier = wire.state.steps.range(..stop).filter(|(_, step)| step.group == *group);
        let meant = earlier.filter_map(|(number, step)| {
            let Task::Place { order, replaces, .. } = step.task else { return None };
            let market = wire.state.open_order(order)?.terms.limit.market;
            all.covers(&self.genesis, market).then_some((*number, order, replaces, step.sent))
        });
        let (name, meant) = (name.clone(), Vec::from_iter(meant));
        for (number, order, replaces, sent) in meant {
            if sent.is_none() {
                wire.change(Change::Step(number, None));
                self.withdraw(wire, order, replaces, Some(name.clone()), wall_clock());
            } else if wire.state.by_symbol.get(&order) == Some(&None) {
                wire.change(Change::BySymbol(order, Some(name.clone())));
            }
        }
    }

    /// With no lease, a refusal cannot be believed either. So the market of a mass cancel that has no
    /// answer is looked for by what its groups say, unconfirmed.
    pub fn seek_markets(&mut self, state: &State) -> Result<()> {
        for (_, symbol) in self.unanswered_stops(state) {
            if self.sought.insert(symbol.clone()) {
                let line = self.line()?;
                tokio::spawn(async move {
                    let look = line.client.find_market(&symbol);
                    let gap = crate::calls::RETRY_GAP;
                    _ = tokio::join!(tokio::time::timeout(gap, look), tokio::time::sleep(gap));
                    let market = line.client.rumoured_market(&symbol).await;
                    line.tell(News::Rumoured(symbol, market)).await
                });
            }
        }
        Ok(())
    }

    pub(super) fn take_rumour(&mut self, wire: &mut Wire, symbol: &str, market: Option<MarketId>) {
        self.sought.remove(symbol);
        let Some(market) = market else { return };
        for (number, _) in self.unanswered_stops(&wire.state).iter().filter(|it| it.1 == symbol) {
            aim(wire, *number, market);
        }
    }

    /// The steps of mass cancels that are signed and overdue, each with its symbol.
    fn unanswered_stops(&self, state: &State) -> Vec<(u64, String)> {
        let overdue = state.steps.range(..self.haste.below).filter(|it| it.1.sent.is_some());
        let stops = overdue.filter_map(|(number, step)| {
            let Task::CancelAll { name, .. } = &step.task else { return None };
            let Named::MassCancel(all) = state.use_of(name)? else { return None };
            Some((*number, all.echo.get(SYMBOL)?.to_owned()))
        });
        stops.collect()
    }
}

/// Has a mass cancel's step signed again for `market`, unless it is for that. Says whether it does.
fn aim(wire: &mut Wire, number: u64, market: MarketId) -> bool {
    let (Step { group, task, .. }, market) = (wire.state.steps[&number].clone(), Some(market));
    let Task::CancelAll { name, market: old } = task else { return false };
    if old != market {
        let task = Task::CancelAll { name, market };
        wire.change(Change::Step(number, Some(Step { group, task, sent: None })));
    }
    old != market
}
