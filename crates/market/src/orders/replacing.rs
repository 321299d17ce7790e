//! A replacement ends its old offer (J7), and is placed once it is known what that has filled (O3).

use crate::accounts::AccountNo;
use crate::actions::{Stage, Verdict};
use crate::book::offer::Activity;
use crate::bounds::MAX_REPLACEMENTS;
use crate::claims::coming::Coming;
use crate::endings::End;
use crate::exchange::Exchange;
use crate::money;
use crate::orders::placing::Manner;
use crate::purges::{Placed, Purge};
use crate::tables::{Key, Mark};
use harbourline_types::{
    Account, Action, ActionId, Atoms, CloseCause, Completed, Escrowed, Limit, Lots, MarketId,
    Order, Output, Party, Reason, Record, Replaced, TimeInForce,
};
use serde::{Deserialize, Serialize};

/// A replacement that has yet to be placed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Successor {
    pub order: Order,
    manner: Manner,
    /// As a stop sees it.
    placed: Placed,
    pub old: Key,
    /// The first of the unplaced replacements through which it counts fills; it may be that itself.
    pub chain: Key,
    /// What it will need of its owner's free balance. No other action may spend that.
    pub promised: Atoms,
    /// If so it is not placed. The old offer ends all the same.
    is_stopped: bool,
    /// Whether it has lost its place in line (J9). If so it is not placed either.
    is_placeless: bool,
    vacated: Option<Vacated>,
}

/// What is left to know of the old offer, once that is closing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Vacated {
    /// What the orders before it had filled; `None` if no fills come off the new size.
    counted: Option<Lots>,
    bond: Atoms,
}

/// The order that a replacement names, as it stands when that arrives.
pub(super) struct Old {
    pub owner: AccountNo,
    pub market: MarketId,
    /// Its size, and the part that has filled. Both count the orders that it replaced.
    size: Lots,
    filled: Lots,
    /// Its escrow, and the part of that which no fill holds.
    escrow: Atoms,
    unreserved: Atoms,
}

impl Old {
    /// What it takes off the size of the `order` that replaces it, and the escrow that it passes on.
    fn towards(&self, order: &Order, manner: Manner) -> (Lots, Atoms) {
        if self.counts_for(order, manner) {
            (self.filled, self.escrow)
        } else {
            (0, self.unreserved)
        }
    }

    fn counts_for(&self, order: &Order, manner: Manner) -> bool {
        manner.counts_fills && self.market == order.limit.market
    }
}

impl Successor {
    pub fn has_vacated(&self) -> bool {
        self.vacated.is_some()
    }

    pub fn keeps_size(&self) -> bool {
        self.manner.keeps_size
    }
}

impl Exchange {
    fn escrow_of(&self, order: &Order, less: Lots) -> Atoms {
        let limit = Limit { lots: order.limit.lots.saturating_sub(less), ..order.limit };
        money::escrow(&self.cx.genesis, &limit, order.fee.as_ref())
    }

    /// A live offer of the same owner, or a replacement that has yet to become one.
    pub(super) fn replaceable(&self, party: Party, old: &ActionId) -> Result<Old, Reason> {
        if let Some(slot) = self.offers.slot_of(old) {
            let offer = &self.offers[slot];
            if *self.accounts.key(offer.owner) != party.owner {
                return Err(Reason::NotAuthorised);
            }
            let Activity { filled, counted, bond, .. } = *offer.activity();
            let old = Old {
                owner: offer.owner,
                market: offer.market,
                size: counted + offer.lots,
                filled: counted + filled,
                escrow: offer.escrow(&self.cx.genesis) - bond,
                unreserved: self.escrow_above_reserved(slot),
            };
            return if self.is_live(offer) { Ok(old) } else { Err(Reason::NothingToReplace) };
        }
        let (owner, next) = self.successor_of(&party.owner, old).ok_or(Reason::NothingToReplace)?;
        let base = self.endings.successors.base_of(next).and_then(|it| self.offers.find(&it));
        let base = base.map(|slot| self.offers[slot].activity());
        let (filled, reserved) = base.map_or((0, 0), |it| (it.counted + it.filled, it.reserved));
        Ok(Old {
            owner,
            market: next.order.limit.market,
            size: next.order.limit.lots,
            filled,
            escrow: self.escrow_of(&next.order, filled),
            unreserved: self.escrow_of(&next.order, filled + reserved),
        })
    }

    /// What the owner's replacements will need of its free balance.
    pub(crate) fn promised_by(&self, owner: &Account) -> Atoms {
        let successors = &self.endings.successors;
        let promiser = successors.have_promises().then(|| self.accounts.find(owner)).flatten();
        promiser.map_or(0, |it| successors.promised(it)) + self.promised_to_edits(owner)
    }

    fn promise(&mut self, owner: AccountNo, id: Key, needs: Atoms) {
        let free = self.balance(self.accounts.key(owner)).free;
        self.endings.successors.promise(owner, id, needs, free);
    }

    /// The replacement `order` of `owner`, if it has yet to be placed.
    pub(super) fn successor_of(
        &self,
        owner: &Account,
        order: &ActionId,
    ) -> Option<(AccountNo, &Successor)> {
        let owner = self.accounts.find(owner).filter(|_| order.group == self.cx.group)?;
        Some((owner, self.endings.successors.get(owner, order.into())?))
    }

    /// Refuses a replacement, or else ends its old offer for good. A fok may be refused later, so it
    /// cannot replace.
    pub(super) fn replace(
        &mut self,
        party: Party,
        (order, old_id): (&Order, &ActionId),
        manner: Manner,
        out: &mut Output,
    ) -> Verdict {
        if order.tif == TimeInForce::Fok {
            return Err(Reason::Malformed);
        }
        let old = self.replaceable(party, old_id)?;
        if manner.keeps_size
            && (old.size < order.limit.lots
                || !self.trading.early.of((old_id.into(), party.owner)).is_empty()
                || self.endings.is_reducing(old_id.into(), out.height()))
        {
            return Err(Reason::Superseded);
        }
        let (counted, freed) = old.towards(order, manner);
        if order.limit.lots <= counted {
            return Err(Reason::AlreadyFilled);
        }
        let promised = self.escrow_of(order, counted).saturating_sub(freed);
        if promised > 0 {
            self.funded(&party.owner, promised)?;
        }
        self.check_entry(order)?;
        if self.claims_at_once(order)
            && self.desk().lacks_place(order.limit.market, (party.order, old.owner))
        {
            return Err(Reason::Contended);
        }
        let (id, successors) = (Key::from(&party.order), &self.endings.successors);
        if successors.of(old_id.into()).len() >= MAX_REPLACEMENTS
            || self.has_share_of_ends(old.owner)
        {
            return Err(Reason::Overloaded);
        }
        let base = old.counts_for(order, manner).then(|| Key::from(old_id));
        let chain = base.and_then(|it| successors.get(old.owner, it)).map_or(id, |it| it.chain);
        let successor = Successor {
            order: order.clone(),
            manner,
            placed: Placed {
                entered: None,
                key: id,
                receipt: Mark::next(out),
                serial: manner.serial,
            },
            old: old_id.into(),
            chain,
            promised,
            is_stopped: false,
            is_placeless: false,
            vacated: None,
        };
        self.endings.successors.put(old.owner, id, successor, base);
        let guard = self.guard(old.market);
        self.endings.begin(old.owner, End::Replacement(id), guard, out);
        self.actions.go_on(&party.order, Stage::Ending);
        let (limit, claims) =
            (Limit { lots: order.limit.lots - counted, ..order.limit }, self.claims_at_once(order));
        if order.tif != TimeInForce::PostOnly {
            self.desk().keep_place((party.order, old.owner), (&limit, claims), out);
        }
        Ok(())
    }

    /// Has the replacements of an offer that was reduced find in the free balance what it has lost.
    pub(super) fn promise_again(&mut self, owner: AccountNo, reduced: Party) {
        for id in self.endings.successors.of((&reduced.order).into()).to_vec() {
            let Ok(old) = self.replaceable(reduced, &reduced.order) else { return };
            let Some(Successor { order, manner, .. }) = self.endings.successors.get(owner, id)
            else {
                return;
            };
            let (counted, freed) = old.towards(order, *manner);
            self.promise(owner, id, self.escrow_of(order, counted).saturating_sub(freed));
        }
    }

    /// Keeps the replacements that a stop ends from being placed.
    pub(super) fn stop_successors(&mut self, owner: AccountNo, purge: &Purge) {
        for it in self.endings.successors.of_owner(owner) {
            self.purges.beginning.spend(owner, 1);
            it.is_stopped |= purge.covers(it.placed, |market| market == it.order.limit.market);
        }
    }

    pub(crate) fn turn_away_successor(&mut self, owner: AccountNo, id: Key) {
        if self.endings.successors.get(owner, id).is_some_and(|it| !it.is_stopped) {
            self.endings.successors.get_mut(owner, id).is_placeless = true;
        }
    }

    /// Whether it has yet to learn what fills will take of its old offer, and may still be placed.
    pub(crate) fn awaits_fills(&self, successor: &Successor) -> bool {
        !successor.is_stopped
            && !successor.is_placeless
            && self.offers.find(&successor.old).is_some()
            && !self.in_doubt(&successor.old.id(self.cx.group))
    }

    /// Closes the old offer, and places the new order when it can. Says whether it is done.
    pub(crate) fn go_on_replacing(&mut self, owner: AccountNo, id: Key, out: &mut Output) -> bool {
        let party = Party { order: id.id(self.cx.group), owner: *self.accounts.key(owner) };
        self.fire_if_overdue(&party.owner, out);
        self.vacate(owner, id, out);
        let successor = self.endings.successors.get(owner, id);
        if let Some(waiting) = successor.filter(|it| it.has_vacated() && self.awaits_fills(it)) {
            let (order, old, since) = (waiting.order.clone(), waiting.old, waiting.placed.receipt);
            let rests = order.tif != TimeInForce::Ioc;
            self.desk().expect_replacement(id, &order, Coming { owner, old, since, rests });
            self.renew_promise(owner, old);
            return false;
        }
        let successor = self.endings.successors.take(owner, id);
        let Some(vacated) = successor.vacated else {
            let reason =
                if successor.is_stopped { Reason::Stopped } else { Reason::NothingToReplace };
            self.desk().leave_place(successor.order.limit.market, party.order, out);
            self.refuse(party, reason, out);
            return true;
        };
        let (order, since) = (&successor.order, successor.placed.receipt);
        self.actions.resume(&party.order);
        let old = self.as_replaced(&successor.old, vacated);
        if let Err(reason) = self.place_successor(party, &successor, (old, vacated.bond), out) {
            self.complete_unplaced(party, old, reason, out);
        }
        self.dismiss_reductions(party, out);
        self.desk().leave_place(order.limit.market, party.order, out);
        self.desk().note_replacement(id, order.limit, since);
        true
    }

    /// Closes the old offer, unless something has ended it already.
    pub(crate) fn vacate(&mut self, owner: AccountNo, id: Key, out: &mut Output) {
        let old = self.endings.successors.get(owner, id).and_then(|it| self.offers.find(&it.old));
        let Some(slot) = old.filter(|it| self.is_live(&self.offers[*it])) else { return };
        let (offer, successor) = (&self.offers[slot], self.endings.successors.get_mut(owner, id));
        let Activity { counted, bond, .. } = *offer.activity();
        let counts = successor.manner.counts_fills && offer.market == successor.order.limit.market;
        successor.vacated = Some(Vacated { counted: counts.then_some(counted), bond });
        self.close(slot, CloseCause::Replaced, out);
    }

    /// The most that a replacement can need of the free balance, however the fills end that hold its
    /// closing offer. What they give back, and the bond, are in escrow until that has closed.
    fn needs_once_vacated(&self, successor: &Successor) -> Option<Atoms> {
        let vacated = successor.vacated?;
        let Some(slot) = self.offers.find(&successor.old) else {
            let counted = self.as_replaced(&successor.old, vacated).counted;
            return Some(self.escrow_of(&successor.order, counted).saturating_add(vacated.bond));
        };
        let (offer, activity) = (&self.offers[slot], self.offers[slot].activity());
        let need = |traded: Lots| {
            let less = vacated.counted.map_or(0, |it| it + activity.filled + traded);
            let back = offer.limit(activity.reserved - traded);
            let back = money::escrow(&self.cx.genesis, &back, activity.fee.as_ref());
            self.escrow_of(&successor.order, less).saturating_sub(back)
        };
        Some(need(0).max(need(activity.reserved)))
    }

    /// Promises what the closing offer `old` has just given back to its replacement.
    pub(crate) fn renew_promise(&mut self, owner: AccountNo, old: Key) {
        let successors = &self.endings.successors;
        let needs = |id: &Key| Some((*id, self.needs_once_vacated(successors.get(owner, *id)?)?));
        if let Some((id, needs)) = successors.of(old).iter().find_map(needs) {
            self.promise(owner, id, needs);
        }
    }

    fn as_replaced(&self, old: &Key, vacated: Vacated) -> Replaced {
        let (filled, reserved) = match self.offers.find(old).map(|it| self.offers[it].activity()) {
            Some(activity) => (activity.filled, activity.reserved),
            None => (self.actions.recall(self.cx.now, old).expect("it has just ended").filled, 0),
        };
        let counted = vacated.counted.map_or(0, |earlier| earlier + filled);
        Replaced { order: old.id(self.cx.group), filled, reserved, counted }
    }

    fn place_successor(
        &mut self,
        party: Party,
        Successor { order, manner, is_stopped, is_placeless, .. }: &Successor,
        (old, bond): (Replaced, Atoms),
        out: &mut Output,
    ) -> Verdict {
        let lots = order.limit.lots.saturating_sub(old.counted);
        if *is_stopped {
            return Err(Reason::Stopped);
        } else if *is_placeless {
            return Err(Reason::Contended);
        } else if old.reserved > 0 {
            return Err(Reason::InDoubt);
        } else if lots == 0 {
            return Err(Reason::AlreadyFilled);
        }
        self.check_uncut(party, &Action::Place(order.clone()), out)?;
        self.check_expiry(order)?;
        self.cx.check_open(order.limit.market)?;
        let (signer, seen) = ((&party.owner, manner.signer), manner.seen);
        self.accounts.authorise_key(&self.cx, signer, seen, &Action::Place(order.clone()))?;
        let order = Order { limit: Limit { lots, ..order.limit }, ..*order };
        let bond = if order.tif == TimeInForce::Ioc { 0 } else { bond };
        let amount = self.escrow_of(&order, 0);
        let kept = self.promised_by(&party.owner).saturating_add(bond);
        let owner = self.accounts.funded(&party.owner, amount.saturating_add(kept))?;
        self.enter((party, owner), (&order, amount, bond), Some(old), *manner, out);
        Ok(())
    }

    /// Answers a replacement that has closed its old offer, and so cannot be refused (O10).
    fn complete_unplaced(&mut self, party: Party, old: Replaced, reason: Reason, out: &mut Output) {
        let Party { order: id, owner } = party;
        let receipt = Escrowed { id, owner, amount: 0, offer: None, claiming: true };
        let receipt = out.push(Record::Escrowed(receipt));
        self.takers.expect_effects(id, Some(old));
        let fills = self.takers.tell_effects(party, out).into_iter().collect();
        let completed =
            Completed { id, owner, receipt, fills, filled: 0, resting: 0, reason: Some(reason) };
        self.actions.answer(&id, Record::Completed(completed), 0, out);
    }
}
