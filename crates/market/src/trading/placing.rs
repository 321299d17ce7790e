//! Checks an arriving order, escrows it, writes its receipt, and gives it to its book (O2, D9).
//! Nothing is locked until every check has passed.

use crate::accounts::AccountNo;
use crate::accounts::stops::Serial;
use crate::actions::Verdict;
use crate::exchange::Exchange;
use crate::money;
use crate::offers::{Flags, NEVER, Offer, Slot};
use crate::waiting::exposure::note_take;
use harbourline_types::book::{Entry, Placing};
use harbourline_types::{
    Account, ActionId, Atoms, Escrowed, Fee, Height, KeyMark, Limit, Millis, Order, Output, Party,
    PublicKey, Reason, Record, Side,
};
use serde::{Deserialize, Serialize};

/// What the request says of how to place an order.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Manner {
    pub serial: Serial,
    /// The trading key that signed it, if any.
    pub signer: Option<PublicKey>,
    /// The height that it cites.
    pub seen: Height,
    /// Whether its size includes what the order that it replaces has filled (O3).
    pub counts_fills: bool,
    /// Whether its size was read from that order, so that it may undo no reduction (O17).
    pub keeps_size: bool,
    /// Whether its receipt may answer it (D9).
    pub is_quote: bool,
}

impl Exchange {
    /// A take is an ioc with a `named` offer.
    pub(crate) fn place(
        &mut self,
        party: Party,
        (order, named): (&Order, Option<ActionId>),
        manner: Manner,
        out: &mut Output,
    ) -> Verdict {
        let Order { limit, fee, .. } = order;
        money::check(&self.cx.genesis, limit, fee.as_ref())?;
        if self.cx.payer_of(limit) != self.cx.group {
            return Err(Reason::WrongGroup);
        }
        self.cx.check_open(limit.market)?;
        self.check_fee_payee(fee.as_ref())?;
        self.check_expiry(order, self.least_life(limit))?;
        self.check_keepers_space(limit, order.tif)?;
        if named.is_some_and(|offer| offer.group != self.cx.half(limit.market).1) {
            return Err(Reason::WrongOffer);
        } else if let Some(old) = &order.replaces {
            return self.replace(party, (order, old), manner, out);
        }
        let whole = money::escrow(&self.cx.genesis, limit, fee.as_ref());
        let least = money::least_funds(&self.cx.genesis, limit, fee.as_ref());
        let rests = !Flags::arriving(order.tif).never_rests();
        let owner = self.funded(&party.owner, least)?;
        let bond = if rests { self.room_for_offer(owner, whole)? } else { 0 };
        self.book_admits(&order.limit, rests)?;
        self.escrow_order((party, owner), (order, named), bond, manner, out);
        if rests {
            self.reduce_on_arrival(party, order.limit.market, out);
        }
        self.enter_order(&party.order, manner.is_quote, out);
        Ok(())
    }

    /// A sender must hear of an ask's expiry before that comes, or it could not date a trade in time (D14).
    fn least_life(&self, limit: &Limit) -> Millis {
        let (side, other) = self.cx.half(limit.market);
        let trip = self.cx.engine.distance_to(other, self.cx.now).filter(|_| side == Side::Sell);
        trip.unwrap_or(0).min(self.cx.genesis.timings.longest_fence_ms())
    }

    pub(super) fn check_expiry(&self, order: &Order, least_life: Millis) -> Verdict {
        let has_expired = order.expires_at.is_some_and(|time| time <= self.cx.now + least_life);
        if has_expired { Err(Reason::Expired) } else { Ok(()) }
    }

    /// Gives its book an order that has just been escrowed, unless a reduction has ended it (O17).
    pub(super) fn enter_order(&mut self, order: &ActionId, is_quote: bool, out: &mut Output) {
        let Some(slot) = self.offers.slot_of(order) else { return };
        let (order, rests) = (self.placing(slot), !self.offers[slot].flags.never_rests());
        let is_sent = order.limit.side == Side::Buy;
        if is_quote && rests && is_sent && !self.sender.seems_to_cross(&order.limit) {
            self.complete_order(slot, order.limit.lots, None, out);
        }
        self.submit(Entry::Place { order, claim: None }, out);
    }

    /// Refuses an order for which its book has no room, or which must trade now and cannot (F6, D24).
    pub(crate) fn book_admits(&self, limit: &Limit, rests: bool) -> Verdict {
        if !rests {
            self.cx.can_claim(limit)?;
        }
        let half = self.cx.half(limit.market);
        if self.holds_back(half) {
            return self.check_unsent(half, rests);
        } else if !rests || self.seems_to_take(limit) {
            self.cx.check_pace(&[half.1])?;
        }
        self.book_has_room(limit)
    }

    pub(crate) fn book_has_room(&self, limit: &Limit) -> Verdict {
        match limit.side {
            Side::Sell => self.keeper_admits(limit),
            Side::Buy => self.sender_admits(limit),
        }
    }

    /// The fee that `order` pays. The sale that empties an account pays only what is left (O2).
    fn fee_within_funds(
        &self,
        (owner, account): (&Account, AccountNo),
        order: &Order,
    ) -> Option<Fee> {
        let fee = order.fee?;
        let funds =
            self.accounts.balance(owner).free.saturating_sub(self.trading.edits.promised(account));
        Some(fee.within(money::escrow(&self.cx.genesis, &order.limit, None), funds))
    }

    /// Locks funds that have been checked, writes the receipt, and ends the running action. The order
    /// then awaits its ruling.
    pub(crate) fn escrow_order(
        &mut self,
        (party, account): (Party, AccountNo),
        (order, named): (&Order, Option<ActionId>),
        bond: Atoms,
        manner: Manner,
        out: &mut Output,
    ) -> Slot {
        let (Limit { market, side, price, lots }, flags) =
            (order.limit, Flags::arriving(order.tif));
        let (Party { order: id, owner }, rests) = (party, !flags.never_rests());
        let fee = self.fee_within_funds((&owner, account), order);
        let cost = money::escrow(&self.cx.genesis, &order.limit, fee.as_ref());
        let (amount, listed) = (cost + bond, rests.then_some(order.limit));
        let receipt = Escrowed { id, owner, amount, offer: listed, claiming: true };
        let date = self.date_of(&order.limit);
        let mut offer = Offer {
            key: (&id).into(),
            owner: account,
            market,
            side,
            flags,
            price,
            lots,
            receipt: out.push(Record::Escrowed(receipt)).into(),
            escrowed_at: date,
            ahead_ms: (date - self.cx.now) as u32,
            expires_at: order.expires_at.filter(|_| rests).unwrap_or(NEVER),
            activity: None,
            serial: manner.serial,
            signer: KeyMark::of_signer(&owner, manner.signer),
        };
        if order.fee.is_some() || bond > 0 {
            let activity = offer.activity_mut();
            (activity.fee, activity.bond) = (fee, bond);
            activity.waived_ppm = order.fee.zip(fee).map_or(0, |(signed, it)| signed.ppm - it.ppm);
        }
        self.accounts.lock(account, amount);
        self.accounts.count_offer(account, rests.into());
        self.actions.rest(&id);
        if let Some(all) = self.exposures.as_mut().filter(|_| named.is_some()) {
            note_take(&self.cx, all, (&owner, &offer));
        }
        let slot = self.offers.insert(offer);
        self.trading.arrivals.begin(slot, named, order.expires_at.filter(|_| !rests));
        slot
    }

    /// A bid is dated after all that its keeper has said, whose clock may be minutes ahead (D16).
    pub(super) fn date_of(&self, limit: &Limit) -> Millis {
        match self.cx.half(limit.market) {
            (Side::Buy, keeper) => self.cx.clocks.after(keeper, self.cx.now),
            (Side::Sell, _) => self.cx.now,
        }
    }

    /// What its book must know of an order.
    pub(crate) fn placing(&self, slot: Slot) -> Placing {
        let (offer, arrival) = (&self.offers[slot], self.trading.arrivals.get(slot));
        let expires_at = arrival.and_then(|it| it.expires_at).unwrap_or(offer.expires_at);
        Placing {
            party: self.party(slot),
            signer: offer.signer,
            serial: offer.serial,
            limit: offer.limit(offer.remaining()),
            counted: offer.activity().counted + offer.activity().filled,
            tif: offer.flags.tif(),
            expires_at: Some(expires_at).filter(|time| *time != NEVER),
            named: arrival.and_then(|arrival| arrival.named),
            date: offer.escrowed_at,
        }
    }
}
