//! A replacement counts what the old order filled, and its answer says so (O3, O10).

use super::rule::{Has, Rule};
use super::{Replay, actions::Signed, orders::Order};
use crate::violation::{Check, fault, require};
use harbourline_types::{Action, ActionId, Effects, Escrowed, Lots, MarketId, Replaced, Rules};

/// From these rules on, an offer's end waits for earlier claims (J7). A replacement waits for the
/// fills that hold its old offer, and counts only what has traded.
pub(super) const ENDINGS: Rules = Rules(5);

/// An order that is closed for one whose receipt is to follow.
pub(super) struct Vacated {
    market: MarketId,
    /// What the orders before it had taken off its size.
    earlier: Lots,
    /// What its answer said that they might yet trade.
    in_doubt: Lots,
    filled: Lots,
    reserved: Lots,
}

impl Vacated {
    pub fn of(order: &Order) -> Vacated {
        let (part, earlier) = (&order.parts[0], order.replaced.as_ref().map_or(0, |it| it.counted));
        let in_doubt =
            order.replaced.as_ref().filter(|_| order.is_short).map_or(0, |it| it.reserved);
        let (market, filled, reserved) = (part.limit.market, part.filled, part.reserved);
        Vacated { market, earlier, in_doubt, filled, reserved }
    }
}

impl Replay {
    /// Takes off a new order's size what it must count, and gives the order that it replaced. One
    /// that is not placed, and so escrows nothing, has no size left. On one book it also gives what the
    /// answer must count, if that is known by now.
    pub(super) fn replace(
        &mut self,
        receipt: &Escrowed,
        signed: &mut Signed,
    ) -> Check<Option<(Replaced, Option<Replaced>)>> {
        let (id, waits) = (receipt.id, self.rules >= ENDINGS);
        let Action::Place(new @ harbourline_types::Order { replaces: Some(_), .. }) =
            &mut signed.action
        else {
            require!(waits || self.vacated.is_empty(), Signed, "{id} replaces no order");
            return Ok(None);
        };
        let vacated = new.replaces.and_then(|old| self.vacated.remove_entry(&old));
        let (order, vacated) = vacated
            .ok_or_else(|| fault!(Signed, "{id} does not replace the order that it names"))?;
        let Vacated { market, earlier, in_doubt, filled, reserved } =
            self.orders.get(&order).map_or(vacated, Vacated::of);
        let counts = signed.stamp.is_some() && !signed.full_size && market == new.limit.market;
        let reserved =
            reserved + if counts && self.rules.has(Rule::OneLine) { in_doubt } else { 0 };
        let counts_picks = !waits || self.has_one_book() && receipt.amount > 0;
        let mut counted =
            if counts { earlier + filled + reserved * Lots::from(counts_picks) } else { 0 };
        if let Some(offer) = receipt.offer.filter(|_| counts && self.has_one_book()) {
            // D12: its book also counts the picks of a fill that has since failed.
            counted = counted.max(new.limit.lots.saturating_sub(offer.lots));
        }
        if waits && receipt.amount == 0 {
            new.limit.lots = 0;
        } else {
            require!(
                counts_picks || reserved == 0,
                NoOverfill,
                "{id} is placed while {order} may fill"
            );
            let left = new.limit.lots.checked_sub(counted).filter(|left| *left > 0);
            new.limit.lots = left.ok_or_else(|| fault!(NoOverfill, "{id} has no size left"))?;
        }
        let told = Replaced { order, filled, reserved, counted };
        if !self.has_one_book() || counted == 0 {
            return Ok(Some((told, None)));
        } else if self.orders.get(&order).is_some_and(|old| !old.is_over()) {
            self.orders.heirs.insert(order, id);
            return Ok(Some((told, None)));
        }
        Ok(Some((told, Some(Replaced { counted: earlier + filled, ..told }))))
    }

    /// What an order that is closing has traded, with those before it.
    fn count_of(&self, order: ActionId) -> Option<Replaced> {
        let Vacated { earlier, in_doubt, filled, reserved, .. } =
            Vacated::of(self.orders.get(&order)?);
        let reserved = reserved + if self.rules.has(Rule::OneLine) { in_doubt } else { 0 };
        Some(Replaced { order, filled, reserved, counted: earlier + filled })
    }

    pub(super) fn pass_count(&mut self, old: ActionId) {
        if let Some(heir) = self.orders.heirs.remove(&old) {
            let count = self.count_of(old).map(Box::new);
            self.orders.note(&heir, |heir| heir.final_count = count);
        }
    }

    /// Whether an edit has been placed by a count of picks that have not all traded (D12).
    pub(super) fn may_be_short(&self, edit: &Order) -> bool {
        edit.replaced.as_deref().is_some_and(|old| match &edit.final_count {
            Some(count) => count.counted < old.counted || edit.is_short,
            None => self.orders.heirs.contains_key(&old.order),
        })
    }

    pub(super) fn effects(&mut self, effects: &Effects) -> Check {
        let id = effects.id;
        self.note_listed(&id, &effects.own_offers);
        // An edit that gives up on a fill in doubt counts what had traded when it did.
        let old = effects.replaced.filter(|old| old.reserved > 0 && self.has_one_book());
        let in_doubt = old.filter(|old| {
            let most = self
                .count_of(old.order)
                .or(self.orders.get(&id).and_then(|it| it.final_count.as_deref().copied()));
            most.is_some_and(|most| old.filled <= most.filled && old.counted <= most.counted)
        });
        self.change(id, |order| {
            if let Some(count) =
                in_doubt.or(order.final_count.as_deref().copied()).filter(|_| order.counted() > 0)
            {
                order.is_short = count.counted < order.counted();
                order.replaced = Some(count.into());
                order.final_count = order.replaced.clone();
            }
            let is_true = order.replaced.as_deref() == effects.replaced.as_ref();
            require!(is_true && order.owner == effects.owner, TrueRecords, "{id} did otherwise");
            let adds_up = effects.totals.is_none_or(|said| order.totals.as_deref() == Some(&said));
            require!(adds_up, TrueRecords, "the totals of {id} are not those of its trades");
            require!(effects.waived_ppm == order.untold_ppm, TrueRecords, "{id} pays another fee");
            (order.owes_effects, order.untold_ppm) = (false, 0);
            Ok(())
        })
    }

    pub(super) fn check_refusal(&self, id: ActionId) -> Check {
        let has_replaced = self.orders.get(&id).is_some_and(|order| order.must_complete);
        let has_vacated = self.rules.has(Rule::WholeAnswers)
            && self.actions.alone_replaces(id).is_some_and(|old| self.vacated.contains_key(&old));
        let is_clean = !has_replaced && !has_vacated;
        require!(
            is_clean,
            TrueRecords,
            "{id} is refused, but has closed the order that it replaces"
        );
        Ok(())
    }
}
