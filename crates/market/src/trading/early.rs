//! The reductions that came before their orders could be placed (O17).
//!
//! They end no offer yet, so nothing waits for them, and they wait for no fence.

use crate::actions::{Stage, Verdict};
use crate::bounds::{EARLY, MAX_WAITING};
use crate::exchange::Exchange;
use crate::tables::Key;
use harbourline_types::{
    Account, Action, ActionId, Height, Lots, MarketId, Millis, Output, Party, PublicKey, Reason,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EarlyReduction {
    pub id: Key,
    pub market: MarketId,
    pub lots: Lots,
    /// The granted key that signed it, and where that had last been revoked.
    pub signer: Option<(PublicKey, Height)>,
    /// Whether it has barred its order, or has shrunk it in its book. If that is never placed, it is then
    /// answered as a cancel.
    pub has_cancelled: bool,
}

/// An order, with the account that asks. So nobody can reduce another's.
type Of = (Key, Account);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Early {
    /// Oldest first. No list is empty.
    by_order: BTreeMap<Of, Vec<EarlyReduction>>,
    /// Those of the orders whose admit-by times have yet to pass, soonest first.
    admissible: BTreeSet<Of>,
    by_owner: BTreeMap<Account, usize>,
    all: usize,
}

impl Early {
    pub fn keep(&mut self, order: Of, reduction: EarlyReduction) {
        self.by_order.entry(order).or_default().push(reduction);
        self.admissible.insert(order);
        *self.by_owner.entry(order.1).or_default() += 1;
        self.all += 1;
    }

    pub fn of(&self, order: Of) -> &[EarlyReduction] {
        self.by_order.get(&order).map_or(&[], Vec::as_slice)
    }

    pub fn of_mut(&mut self, order: Of) -> &mut [EarlyReduction] {
        self.by_order.get_mut(&order).map_or(&mut [], Vec::as_mut_slice)
    }

    pub fn take(&mut self, order: Of) -> Vec<EarlyReduction> {
        let Some(taken) = self.by_order.remove(&order) else { return Vec::new() };
        self.admissible.remove(&order);
        match self.held(&order.1).0 - taken.len() {
            0 => self.by_owner.remove(&order.1),
            left => self.by_owner.insert(order.1, left),
        };
        self.all -= taken.len();
        taken
    }

    pub fn ids(&self) -> impl Iterator<Item = Key> {
        self.by_order.values().flatten().map(|it| it.id)
    }

    /// How many `owner` has, and how many all have.
    pub fn held(&self, owner: &Account) -> (usize, usize) {
        (self.by_owner.get(owner).copied().unwrap_or(0), self.all)
    }

    /// From when on the next of the orders cannot be admitted.
    pub fn next_lapse(&self) -> Option<Millis> {
        self.admissible.first().map(|(order, _)| order.admit_by.saturating_add(1))
    }

    /// Gives each order once, when it cannot be admitted at `now`.
    pub fn pop_lapsed(&mut self, now: Millis) -> Option<Of> {
        self.next_lapse().filter(|time| *time <= now).and_then(|_| self.admissible.pop_first())
    }
}

impl Exchange {
    /// Has a reduction wait until `order` is placed, or never can be.
    pub(super) fn keep_reduction(
        &mut self,
        party: Party,
        order: &ActionId,
        it: EarlyReduction,
    ) -> Verdict {
        let (early, order) = (&mut self.trading.early, (order.into(), party.owner));
        let (own, all) = early.held(&party.owner);
        if EARLY.is_used(own, all) || early.of(order).len() >= MAX_WAITING {
            return Err(Reason::Overloaded);
        }
        early.keep(order, it);
        self.actions.go_on(&party.order, Stage::Ending);
        Ok(())
    }

    /// A key that the owner has granted, with where it was last revoked.
    pub(super) fn standing_of(
        &self,
        of: Party,
        key: Option<PublicKey>,
    ) -> Option<(PublicKey, Height)> {
        let held = self.accounts.settings_of(&of.owner)?.trading_key(&key?)?;
        Some((held.key, held.revoked_at))
    }

    /// Refuses those that have waited for `order`, and whose keys were revoked meanwhile (O5).
    pub(crate) fn drop_revoked(&mut self, order: Party, out: &mut Output) {
        for (party, it) in self.take_early(order) {
            if self.standing_of(order, it.signer.map(|(key, _)| key)) == it.signer {
                self.trading.early.keep(((&order.order).into(), order.owner), it);
            } else {
                self.refuse_alone(party, Reason::NotAuthorised, out);
            }
        }
    }

    /// Those that have waited for `order`, each with its own id.
    fn take_early(&mut self, order: Party) -> Vec<(Party, EarlyReduction)> {
        let all = self.trading.early.take(((&order.order).into(), order.owner)).into_iter();
        all.map(|it| (Party { order: it.id.id(self.cx.group), ..order }, it)).collect()
    }

    /// Carries them out on an offer that has just been escrowed in `market`, and has yet to claim.
    pub(crate) fn reduce_on_arrival(&mut self, offer: Party, market: MarketId, out: &mut Output) {
        for (party, it) in self.take_early(offer) {
            match it.market == market {
                true => self.finish_reduction(party, (&offer.order, it.lots), false, out),
                false => self.refuse(party, Reason::WrongMarket, out),
            }
        }
    }

    /// An order that never rests cannot shrink, so it does not run if it has been taken back in part.
    pub(crate) fn check_uncut(
        &mut self,
        party: Party,
        order: &Action,
        out: &mut Output,
    ) -> Verdict {
        self.drop_revoked(party, out);
        if !order.only_takes() {
            return Ok(());
        }
        let key = (&party.order).into();
        let mut is_cut = false;
        for early in self.trading.early.of_mut((key, party.owner)) {
            let legs = order.limits().filter(|it| it.market == early.market);
            early.has_cancelled = early.lots < legs.map(|it| it.lots).fold(0, Lots::saturating_add);
            is_cut |= early.has_cancelled;
        }
        if is_cut { Err(Reason::CancelledFirst) } else { Ok(()) }
    }

    /// Answers those that have waited for `order`, unless that waits here and may yet be placed.
    pub(crate) fn dismiss_reductions(&mut self, order: Party, out: &mut Output) {
        let Party { order: id, owner } = &order;
        let may_be_placed = || match self.actions.stage(&id.into()) {
            Some(Stage::Waiting) => self.waiting_action(owner, id).is_some_and(Action::is_order),
            _ => self.edit_of(owner, id).is_some(),
        };
        if !self.trading.early.of((id.into(), *owner)).is_empty() && !may_be_placed() {
            for (party, it) in self.take_early(order) {
                let reduction = Action::Reduce { order: *id, market: it.market, lots: it.lots };
                if it.has_cancelled {
                    self.nothing_to_cancel(party, id, out);
                } else if !self.refer_to_first_try(party, &reduction, out) {
                    self.refuse_alone(party, Reason::NothingToReplace, out);
                }
            }
        }
    }

    /// The same for the orders that cannot be admitted at `now`, until about so many are answered.
    pub(crate) fn dismiss_lapsed_reductions(&mut self, now: Millis, most: usize, out: &mut Output) {
        let first = out.records().len();
        while out.records().len() - first < most
            && let Some((order, owner)) = self.trading.early.pop_lapsed(now)
        {
            self.dismiss_reductions(Party { order: order.id(self.cx.group), owner }, out);
        }
    }
}
