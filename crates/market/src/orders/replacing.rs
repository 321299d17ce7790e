//! A replacement ends its old offer (J7), and is placed once it is known what that has filled (O3).

use crate::accounts::AccountNo;
use crate::actions::{Stage, Verdict};
use crate::book::offer::Activity;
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
    /// What it will need of its owner's free balance. No other action may spend that.
    pub promised: Atoms,
    /// If so it is not placed. The old offer ends all the same.
    is_stopped: bool,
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
        let counts = manner.counts_fills && self.market == order.limit.market;
        if counts { (self.filled, self.escrow) } else { (0, self.unreserved) }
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
        let (market, escrow) = (next.order.limit.market, self.escrow_of(&next.order, 0));
        Ok(Old {
            owner,
            market,
            size: next.order.limit.lots,
            filled: 0,
            escrow,
            unreserved: escrow,
        })
    }

    /// The replacement `order` of `owner`, if it has yet to be placed.
    pub(super) fn successor_of(
        &self,
        owner: &Account,
        order: &ActionId,
    ) -> Option<(AccountNo, &Successor)> {
        let owner = self.accounts.find(owner).filter(|_| order.group == self.cx.group)?;
        Some((owner, self.endings.successor(owner, order.into())?))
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
        let id = Key::from(&party.order);
        let successor = Successor {
            order: order.clone(),
            manner,
            placed: Placed { key: id, receipt: Mark::next(out), serial: manner.serial },
            old: old_id.into(),
            promised,
            is_stopped: false,
            vacated: None,
        };
        self.endings.put_successor(old.owner, id, successor);
        let guard = self.guard(old.market);
        self.endings.begin(old.owner, End::Replacement(id), guard, out);
        self.actions.go_on(&party.order, Stage::Ending);
        if self.claims_at_once(order) {
            let limit = Limit { lots: order.limit.lots - counted, ..order.limit };
            self.desk().keep_place((party.order, old.owner), &limit, out);
        }
        Ok(())
    }

    /// Has the replacements of an offer that was reduced find in the free balance what it has lost.
    pub(super) fn promise_again(&mut self, owner: AccountNo, reduced: Party) {
        for id in self.endings.successors_of(owner, (&reduced.order).into()) {
            let Ok(old) = self.replaceable(reduced, &reduced.order) else { return };
            let successor = self.endings.take_successor(owner, id);
            let (counted, freed) = old.towards(&successor.order, successor.manner);
            let promised = self.escrow_of(&successor.order, counted).saturating_sub(freed);
            self.endings.put_successor(owner, id, Successor { promised, ..successor });
        }
    }

    /// Keeps the replacements that a stop ends from being placed.
    pub(super) fn stop_successors(&mut self, owner: AccountNo, purge: &Purge) {
        for it in self.endings.successors_mut(owner) {
            it.is_stopped |= purge.covers(it.placed, |market| market == it.order.limit.market);
        }
    }

    /// Whether it has yet to learn what fills will take of its old offer, and may still be placed.
    pub(crate) fn awaits_fills(&self, successor: &Successor) -> bool {
        !successor.is_stopped
            && self.offers.find(&successor.old).is_some()
            && !self.in_doubt(&successor.old.id(self.cx.group))
    }

    /// Closes the old offer, and places the new order when it can. Says whether it is done.
    pub(crate) fn go_on_replacing(&mut self, owner: AccountNo, id: Key, out: &mut Output) -> bool {
        let party = Party { order: id.id(self.cx.group), owner: *self.accounts.key(owner) };
        self.fire_if_overdue(&party.owner, out);
        let mut successor = self.endings.take_successor(owner, id);
        let Some(vacated) = successor.vacated.or_else(|| self.vacate(&mut successor, out)) else {
            let reason =
                if successor.is_stopped { Reason::Stopped } else { Reason::NothingToReplace };
            self.refuse(party, reason, out);
            return true;
        };
        let (order, since) = (successor.order.clone(), successor.placed.receipt);
        if self.awaits_fills(&successor) {
            self.desk().expect_replacement(id, &order, Coming { owner, old: successor.old, since });
            self.endings.put_successor(owner, id, successor);
            self.renew_promise(owner, id);
            return false;
        }
        self.actions.resume(&party.order);
        let old = self.as_replaced(&successor.old, vacated);
        if let Err(reason) = self.place_successor(party, &successor, (old, vacated.bond), out) {
            self.complete_unplaced(party, old, reason, out);
        }
        self.desk().leave_place(order.limit.market, party.order, out);
        self.desk().note_replacement(id, order.limit, since);
        true
    }

    /// `None` if something else has ended the old offer, so that the replacement has changed nothing.
    fn vacate(&mut self, successor: &mut Successor, out: &mut Output) -> Option<Vacated> {
        let slot = self.offers.find(&successor.old).filter(|it| self.is_live(&self.offers[*it]))?;
        let offer = &self.offers[slot];
        let Activity { counted, bond, .. } = *offer.activity();
        let counts = successor.manner.counts_fills && offer.market == successor.order.limit.market;
        successor.vacated = Some(Vacated { counted: counts.then_some(counted), bond });
        self.close(slot, CloseCause::Replaced, out);
        successor.vacated
    }

    /// The most that a replacement can need of the free balance, however the fills end that hold its
    /// closing offer. What they give back, and the bond, are still in escrow.
    fn needs_once_vacated(&self, successor: &Successor) -> Option<Atoms> {
        let (vacated, slot) = (successor.vacated?, self.offers.find(&successor.old)?);
        let (offer, activity) = (&self.offers[slot], self.offers[slot].activity());
        let need = |traded: Lots| {
            let less = vacated.counted.map_or(0, |it| it + activity.filled + traded);
            let back = offer.limit(activity.reserved - traded);
            let back = money::escrow(&self.cx.genesis, &back, activity.fee.as_ref());
            self.escrow_of(&successor.order, less).saturating_sub(back)
        };
        Some(need(0).max(need(activity.reserved)))
    }

    /// Keeps a replacement's promise true while the fills that it waits for end one by one.
    pub(crate) fn renew_promise(&mut self, owner: AccountNo, id: Key) {
        let Some(successor) = self.endings.successor(owner, id) else { return };
        let needs = self.needs_once_vacated(successor);
        if let Some(promised) = needs.filter(|it| *it != successor.promised) {
            let successor = self.endings.take_successor(owner, id);
            self.endings.put_successor(owner, id, Successor { promised, ..successor });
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
        Successor { order, manner, is_stopped, .. }: &Successor,
        (old, bond): (Replaced, Atoms),
        out: &mut Output,
    ) -> Verdict {
        let lots = order.limit.lots.saturating_sub(old.counted);
        if *is_stopped {
            return Err(Reason::Stopped);
        } else if old.reserved > 0 {
            return Err(Reason::InDoubt);
        } else if lots == 0 {
            return Err(Reason::AlreadyFilled);
        }
        self.check_expiry(order)?;
        self.cx.check_open(order.limit.market)?;
        let (signer, seen) = ((&party.owner, manner.signer), manner.seen);
        self.accounts.authorise_key(&self.cx, signer, seen, &Action::Place(order.clone()))?;
        let order = Order { limit: Limit { lots, ..order.limit }, ..*order };
        let bond = if order.tif == TimeInForce::Ioc { 0 } else { bond };
        let amount = self.escrow_of(&order, 0);
        let owner = self.accounts.funded(&party.owner, amount.saturating_add(bond))?;
        self.enter((party, owner), (&order, amount, bond), Some(old), manner.serial, out);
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
