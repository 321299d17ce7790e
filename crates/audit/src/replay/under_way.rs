//! A stop lists each fill that still holds one of its orders, and a switch tells of their end (O8).

use super::Replay;
use super::rule::{Has, Rule};
use crate::Map;
use crate::violation::{Check, fault, require};
use harbourline_types::{
    Account, ActionId, FillId, Finished, MarketId, RecordRef, Rules, limits::MAX_FINISHED,
};

/// The first rules under which a stop lists its fills.
const SINCE: Rules = Rules(5);

/// The switches that have listed fills and not yet told of their end, by their records.
#[derive(Default)]
pub(super) struct UnderWay(Map<RecordRef, Firing>);

struct Firing {
    owner: Account,
    market: Option<MarketId>,
    fills: Vec<FillId>,
    /// The number of the last order that was escrowed before it.
    through: u64,
}

impl Replay {
    /// Follows [`Replay::stopped`].
    pub(super) fn note_under_way(
        &mut self,
        (owner, market): (Account, Option<MarketId>),
        by: Option<ActionId>,
        fills: Vec<FillId>,
    ) {
        let is_checked = !self.has_one_book() || self.rules.has(Rule::OneLine);
        if self.rules >= SINCE && fills.len() < MAX_FINISHED && is_checked {
            self.stops.list(&owner, fills.clone());
        }
        if by.is_none() && (!fills.is_empty() || self.has_one_book()) {
            self.under_way
                .0
                .insert(self.at, Firing { owner, market, fills, through: self.orders.arrivals });
        }
    }

    pub(super) fn switch_done(
        &mut self,
        owner: Account,
        stopped: RecordRef,
        listed: &[Finished],
    ) -> Check {
        let firing = self.under_way.0.remove(&stopped).filter(|it| it.owner == owner);
        let Firing { market, fills, through, .. } = firing
            .ok_or_else(|| fault!(TrueRecords, "no switch of {owner}'s waits at {stopped}"))?;
        if self.has_one_book() {
            self.stops.finish_switch(&owner, (stopped.height, market), listed)?;
        }
        for id in fills {
            let Some(fill) = self.fills.get(id) else { continue };
            let mut held = fill.reservations.iter().filter_map(|it| self.orders.get(&it.order));
            // A sweep has traded once it is certified.
            let goes_on = held.any(|it| {
                it.owner == owner
                    && market.is_none_or(|market| {
                        it.parts.iter().any(|part| part.limit.market == market)
                    })
                    && it.number <= through
                    && !(it.is_sweep && fill.certified.is_some())
            });
            require!(!goes_on, CancelIsFinal, "{owner}'s switch is done, though fill {id} goes on");
        }
        Ok(())
    }
}
