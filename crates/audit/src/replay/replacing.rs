//! A replacement counts what the old order filled, and its answer says so (O3, O10).

use super::{Replay, actions::Signed, orders::Order};
use crate::violation::{Check, fault, require};
use harbourline_types::{Action, ActionId, Effects, MarketId, Replaced, Rule};

/// An order that has just been closed for one whose receipt is to follow.
pub(super) struct Vacated {
    market: MarketId,
    /// With all that a replacement could count.
    old: Replaced,
}

impl Vacated {
    pub fn of(id: ActionId, order: &Order) -> Vacated {
        let part = &order.parts[0];
        let (filled, reserved) = (part.filled, part.reserved);
        let counted = order.replaced.as_ref().map_or(0, |old| old.counted) + filled + reserved;
        Vacated {
            market: part.limit.market,
            old: Replaced { order: id, filled, reserved, counted },
        }
    }
}

impl Replay {
    /// Takes off a new order's size what it must count, and gives the order that it replaced.
    pub(super) fn replace(&mut self, id: ActionId, signed: &mut Signed) -> Check<Option<Replaced>> {
        let (vacated, Action::Place(new)) = (self.vacated.take(), &mut signed.action) else {
            return Ok(None);
        };
        let closed = vacated.as_ref().map(|vacated| vacated.old.order);
        require!(closed == new.replaces, Signed, "{id} does not replace the order that it names");
        let Some(Vacated { market, mut old }) = vacated else { return Ok(None) };
        if signed.stamp.is_none() || signed.full_size || market != new.limit.market {
            old.counted = 0;
        }
        let left = new.limit.lots.checked_sub(old.counted).filter(|left| *left > 0);
        new.limit.lots = left.ok_or_else(|| fault!(NoOverfill, "{id} has no size left"))?;
        Ok(Some(old))
    }

    pub(super) fn effects(&mut self, effects: &Effects) -> Check {
        let id = effects.id;
        self.change(id, |order| {
            let is_true = order.replaced.as_deref() == effects.replaced.as_ref();
            require!(is_true && order.owner == effects.owner, TrueRecords, "{id} did otherwise");
            let adds_up = effects.totals.is_none_or(|said| order.totals.as_deref() == Some(&said));
            require!(adds_up, TrueRecords, "the totals of {id} are not those of its trades");
            order.owes_effects = false;
            Ok(())
        })
    }

    pub(super) fn check_refusal(&self, id: ActionId) -> Check {
        let has_replaced = self.orders.get(&id).is_some_and(|order| order.must_complete);
        let has_vacated = self.vacated.is_some() && self.rules.has(Rule::WholeAnswers);
        let is_clean = !has_replaced && !has_vacated;
        require!(
            is_clean,
            TrueRecords,
            "{id} is refused, but has closed the order that it replaces"
        );
        Ok(())
    }
}
