//! A request names its market by a symbol, which may have passed to a successor that the session has
//! yet to hear of (L5). The ledger then refuses it, and it is signed again for the successor.

use super::Trading;
use crate::message::wall_clock;
use crate::orders::Order;
use crate::state::{Change, Named, Step, Task};
use crate::terms;
use crate::wire::Wire;
use harbourline_types::MarketId;

impl Trading {
    /// The market that now has the symbol under which a new order came, if that is another.
    fn successor_for(&self, order: &Order) -> Option<MarketId> {
        let old = order.terms.limit.market;
        let is_gone = self.genesis.market_state(old) == harbourline_types::MarketState::Delisted;
        let is_untouched = order.cancel.is_none() && order.replacement.is_none();
        if !(is_gone && is_untouched && self.by_symbol.contains(&order.number)) {
            return None;
        }
        let (present, _) = self.genesis.find_market(&self.genesis.market_name(old)?).ok()?;
        Some(present).filter(|it| *it != old)
    }

    /// Gives a step that was refused as delisted its turn again, if its market has a successor.
    pub(super) fn retry_in_successor(&mut self, wire: &mut Wire, step: &Step) -> Option<Step> {
        let task = match &step.task {
            Task::CancelAll { name, market: Some(old) } => {
                let Named::MassCancel(mut all) = wire.state.use_of(name)?.clone() else {
                    return None;
                };
                let market =
                    Some(terms::market(&self.genesis, &all.echo).ok().filter(|it| it != old)?);
                all.market = market;
                wire.change(Change::Name(name.clone(), Named::MassCancel(all), wall_clock()));
                Task::CancelAll { name: name.clone(), market }
            }
            Task::Place { order, replaces: false, .. } => {
                let order = wire.state.open_order(*order)?.clone();
                self.successor_for(&order)?;
                self.funds.promised.remove(&step.sent?.1);
                wire.change(Change::Order(Order { parts: Vec::new(), ..order }.into()));
                step.task.clone()
            }
            _ => return None,
        };
        Some(Step { group: step.group, task, sent: None })
    }

    /// Puts the order of a step that is about to be signed in its successor's terms, or rejects it.
    pub(super) fn move_to_successor(&self, wire: &mut Wire, step: u64) {
        let Task::Place { order, replaces: false, .. } = wire.state.steps[&step].task else {
            return;
        };
        let Some(order) = wire.state.open_order(order) else { return };
        let Some(market) = self.successor_for(order) else { return };
        let order = order.clone();
        match order.terms.moved_to(&self.genesis, market) {
            Ok(terms) => wire.change(Change::Order(Order { terms, ..order }.into())),
            Err(refusal) => self.refuse_placing(wire, order, false, refusal),
        }
    }

    /// Keeps the orders that a mass cancel of `market` is meant for from being signed again after it.
    pub fn stop_moving(&mut self, wire: &Wire, market: Option<MarketId>) {
        let name = |market| self.genesis.market_name(market);
        self.by_symbol.retain(|number| {
            let both = wire.state.open_order(*number).zip(market);
            both.is_some_and(|(order, market)| name(order.terms.limit.market) != name(market))
        });
    }
}
