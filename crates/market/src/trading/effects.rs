//! What an arriving order does to its owner's other orders. Its answer tells all of that, and an order
//! that has done any of it is never refused (O10).

use crate::context::Context;
use crate::money;
use harbourline_types::limits::MAX_OWN_OFFERS;
use harbourline_types::{
    ActionId, Effects, Fee, Output, Party, Record, RecordRef, Replaced, Side, Totals, Trade, limits,
};
use serde::{Deserialize, Serialize};

/// What an arriving order has done so far to its owner's other orders (O10).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SideEffects {
    pub replaced: Option<Replaced>,
    /// Whether that order has traded less than this one was sized by (D12).
    pub is_short: bool,
    pub own_offers: Vec<ActionId>,
    /// How many fills an ioc has had so far.
    pub fills: u64,
    /// Of those fills' trades. `None` if a sum has overflowed.
    pub totals: Option<Totals>,
}

impl Default for SideEffects {
    fn default() -> SideEffects {
        let (replaced, is_short, own_offers, fills) = Default::default();
        SideEffects { replaced, is_short, own_offers, fills, totals: Some(Totals::default()) }
    }
}

impl SideEffects {
    /// Adds the trades of one fill, in which the order pays `fee`, to its totals (O14).
    pub fn add_fill(&mut self, cx: &Context, fee: Option<Fee>, trades: &[Trade]) {
        let add = |totals: Totals, trade: &Trade| {
            let cost = |side| cx.genesis.market(trade.market)?.cost(side, trade.price, trade.lots);
            let paid = cost(cx.half(trade.market).0)?;
            totals.with(cost(Side::Buy)?, money::fee_on(paid, fee.as_ref()))
        };
        self.totals = self.totals.and_then(|totals| trades.iter().try_fold(totals, add));
        self.fills += 1;
    }

    /// Whether there is more to say of the order than its request and receipt do.
    pub fn is_news(&self) -> bool {
        self.is_short
            || self.replaced.is_some_and(|old| !old.was_untouched())
            || !self.own_offers.is_empty()
    }

    pub fn is_change(&self) -> bool {
        self.replaced.is_some() || !self.own_offers.is_empty()
    }

    /// The fees of the `fills` that its answer lists cannot be told without `waived_ppm` (O2).
    pub fn tell(
        self,
        party: Party,
        (fills, waived_ppm): (&[RecordRef], u32),
        out: &mut Output,
    ) -> Option<RecordRef> {
        let (Party { order: id, owner }, is_news) =
            (party, self.is_news() || waived_ppm > 0 && !fills.is_empty());
        let SideEffects { replaced, own_offers, fills, totals, .. } = self;
        let totals = totals.filter(|_| fills >= limits::MAX_CARRIED as u64);
        let effects = || {
            Record::Effects(Effects { id, owner, replaced, own_offers, totals, waived_ppm }.into())
        };
        (is_news || totals.is_some()).then(|| out.push(effects()))
    }
}

pub fn list_own_offers(list: &mut Vec<ActionId>, more: impl Iterator<Item = ActionId>) {
    list.extend(more.take(MAX_OWN_OFFERS - list.len()));
}
