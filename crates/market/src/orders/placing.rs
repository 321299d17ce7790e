//! Limit orders and takes as they arrive (O2, O3).

use crate::accounts::AccountNo;
use crate::accounts::stops::Serial;
use crate::actions::Verdict;
use crate::book::offer::{Flags, NEVER, Offer, Slot};
use crate::claims::yielding::{Bearing, OwnClaim};
use crate::exchange::Exchange;
use crate::money;
use crate::tables::{Key, Mark};
use harbourline_types::{
    ActionId, Atoms, CloseCause, Completed, Escrowed, Fee, FillKind, Height, KeyMark, Limit, Lots,
    Open, Order, Output, Party, PublicKey, Reason, Record, Replaced, TimeInForce,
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
    /// Checks a limit that this group would pay for, and returns its escrow.
    fn escrow_for(&mut self, limit: &Limit, fee: &Option<Fee>) -> Result<Atoms, Reason> {
        money::check(&self.cx.genesis, limit, fee.as_ref())?;
        if self.cx.payer_of(limit) != self.cx.group {
            return Err(Reason::WrongGroup);
        }
        self.cx.check_open(limit.market)?;
        self.check_fee_payee(fee.as_ref())?;
        Ok(money::escrow(&self.cx.genesis, limit, fee.as_ref()))
    }

    pub(super) fn place(
        &mut self,
        party: Party,
        order: &Order,
        manner: Manner,
        out: &mut Output,
    ) -> Verdict {
        let amount = self.escrow_for(&order.limit, &order.fee)?;
        self.check_expiry(order)?;
        if self.cx.genesis.has_one_book() {
            return self.place_in_book(party, (order, None), (amount, manner), out);
        }
        if let Some(old) = &order.replaces {
            return self.replace(party, (order, old), manner, out);
        }
        let owner = self.funded(&party.owner, amount)?;
        let bond = match order.tif {
            TimeInForce::Ioc | TimeInForce::Fok => 0,
            TimeInForce::Gtc | TimeInForce::PostOnly => self.room_for_offer(owner, amount)?,
        };
        self.check_entry(order)?;
        self.enter((party, owner), (order, amount, bond), None, manner, out);
        Ok(())
    }

    pub(crate) fn check_expiry(&self, order: &Order) -> Verdict {
        let has_expired = order.expires_at.is_some_and(|time| time <= self.cx.now);
        if has_expired { Err(Reason::Expired) } else { Ok(()) }
    }

    /// Refuses an order that must claim and cannot, or that must not and would.
    pub(super) fn check_entry(&self, order: &Order) -> Verdict {
        match order.tif {
            TimeInForce::Ioc | TimeInForce::Fok => self.cx.can_claim(&order.limit),
            TimeInForce::PostOnly if self.tops.crosses(&order.limit) => Err(Reason::WouldTake),
            TimeInForce::Gtc if self.would_deepen_jam(&order.limit) => Err(Reason::Contended),
            TimeInForce::Gtc | TimeInForce::PostOnly => Ok(()),
        }
    }

    fn would_deepen_jam(&self, limit: &Limit) -> bool {
        self.claims.is_jammed(&self.cx, limit.market) && self.tops.will_cross(limit)
    }

    /// Escrows an order whose funds have been checked, and lets it claim or rest.
    pub(super) fn enter(
        &mut self,
        (party, owner): (Party, AccountNo),
        (order, amount, bond): (&Order, Atoms, Atoms),
        old: Option<Replaced>,
        manner: Manner,
        out: &mut Output,
    ) {
        let (serial, signer) = (manner.serial, KeyMark::of_signer(&party.owner, manner.signer));
        let kind = match order.tif {
            TimeInForce::Ioc => FillKind::Partial,
            TimeInForce::Fok => FillKind::Whole,
            TimeInForce::Gtc | TimeInForce::PostOnly => {
                self.accounts.lock(owner, amount + bond);
                return self.rest(
                    (party, owner),
                    (order, amount + bond, bond),
                    old,
                    (serial, signer),
                    out,
                );
            }
        };
        let leg = self.cx.leg(party, order.limit, Vec::new());
        self.takers.expect_effects(party.order, old);
        self.stake(owner, Open::new(kind, vec![leg]), order.fee, serial, out).signer = signer;
        self.attempt(party.order, out);
    }

    pub(crate) fn take(
        &mut self,
        party: Party,
        (limit, offer, fee): (&Limit, &ActionId, &Option<Fee>),
        (serial, signer): (Serial, Option<PublicKey>),
        out: &mut Output,
    ) -> Verdict {
        let amount = self.escrow_for(limit, fee)?;
        if offer.group != self.cx.half(limit.market).1 {
            return Err(Reason::WrongOffer);
        }
        if self.cx.genesis.has_one_book() {
            let order = Order { fee: *fee, ..Order::new(*limit, TimeInForce::Ioc) };
            let manner = Manner { serial, signer, ..Manner::default() };
            return self.place_in_book(party, (&order, Some(*offer)), (amount, manner), out);
        }
        let owner = self.funded(&party.owner, amount)?;
        self.cx.can_claim(limit)?;
        let legs = vec![self.cx.leg(party, *limit, vec![*offer])];
        self.takers.expect_effects(party.order, None);
        self.stake(owner, Open::new(FillKind::Partial, legs), *fee, serial, out).signer =
            KeyMark::of_signer(&party.owner, signer);
        self.attempt(party.order, out);
        Ok(())
    }

    /// Gives an escrowed order its place in the book, and lets it take first if it crosses (M3).
    fn rest(
        &mut self,
        (party, account): (Party, AccountNo),
        (order, amount, bond): (&Order, Atoms, Atoms),
        old: Option<Replaced>,
        (serial, signer): (Serial, KeyMark),
        out: &mut Output,
    ) {
        let Limit { market, side, price, lots } = order.limit;
        let now = self.cx.now;
        // M2: it is newer than all that has been heard from the other group, even if that clock is
        // ahead. It may cross an offer there that is reserved, and so in no best price.
        let escrowed_at = self.cx.clocks.date_offer(self.cx.half(market).1, out);
        let crosses = self.tops.will_cross(&order.limit)
            || order.tif == TimeInForce::Gtc && self.tops.reaches_giving_way(&order.limit);
        // Claims would wait for a replacement that asked (M7).
        let may_cross = crosses || old.is_none() && self.desk().must_ask(&order.limit, out);
        let takes = may_cross && self.cx.can_claim(&order.limit).is_ok();
        if takes {
            self.desk().let_resting_go_first(market, out);
        } else {
            self.desk().advance(&order.limit);
        }
        // A receipt cannot say what the replaced order had filled, or a reduction leaves, so a
        // Completed record follows.
        let claiming = takes
            || !self.trading.early.of(((&party.order).into(), party.owner)).is_empty()
            || old.is_some_and(|old| !old.was_untouched());
        let Party { order: id, owner } = party;
        let receipt = Escrowed { id, owner, amount, offer: Some(order.limit), claiming };
        let mut offer = Offer {
            key: (&id).into(),
            owner: account,
            market,
            side,
            flags: Flags::new(order.tif == TimeInForce::PostOnly),
            price,
            lots,
            receipt: out.push(Record::Escrowed(receipt)).into(),
            escrowed_at,
            ahead_ms: (escrowed_at - now) as u32,
            expires_at: order.expires_at.unwrap_or(NEVER),
            activity: None,
            serial,
            signer,
        };
        if order.fee.is_some() || bond > 0 {
            let activity = offer.activity_mut();
            (activity.fee, activity.bond) = (order.fee, bond);
        }
        if claiming {
            let activity = offer.activity_mut();
            (activity.arriving, activity.counted) =
                (Some(Vec::new()), old.map_or(0, |old| old.counted));
            self.takers.expect_effects(id, old);
        }
        self.accounts.count_offer(offer.owner, 1);
        self.actions.rest(&id);
        let slot = self.offers.insert(offer);
        self.reduce_on_arrival(party, order.limit.market, out);
        if takes {
            self.end_before_first_claim((&id).into(), out);
        }
        if claiming && self.offers.get(slot).is_some() {
            self.continue_arrival(slot, takes.then(Bearing::default), out);
        }
    }

    /// Whether `order` is an offer that still claims, in a fill that is not in doubt.
    pub(crate) fn is_about_to_rest(&self, order: &Key) -> bool {
        let arrives = |offer: &Offer| offer.is_arriving() && self.is_live(offer);
        self.offers.find(order).is_some_and(|slot| arrives(&self.offers[slot]))
            && !self.in_doubt(&order.id(self.cx.group))
    }

    /// Goes on with an arriving offer whose claim `own` has ended. An upgrade carries none of that over.
    pub(crate) fn after_claim(
        &mut self,
        (slot, own): (Slot, Option<OwnClaim>),
        aborted: Option<Reason>,
        was_cut_short: bool,
        out: &mut Output,
    ) {
        if aborted == Some(Reason::WouldTake) && self.offers[slot].flags.is_post_only() {
            return self.close(slot, CloseCause::WouldTake, out);
        } else if aborted == Some(Reason::SelfTrade) && self.offers[slot].signer != KeyMark::OWNER {
            return self.close(slot, CloseCause::SelfTrade, out);
        }
        let was_served = matches!(aborted, None | Some(Reason::NotEnoughOffered));
        if !was_served && self.is_live(&self.offers[slot]) {
            let market = self.offers[slot].market;
            self.desk().note_unserved(market);
        }
        let has_missed = was_served
            && !was_cut_short
            && own.is_some_and(|own| !self.desk().may_rest(slot, &own));
        let last = own.map(|own| own.bearing).unwrap_or_default();
        let next = Bearing { misses: last.misses + u8::from(has_missed), ..last };
        let more = (was_cut_short || has_missed).then_some(next);
        if more.is_some() && self.offers[slot].unreserved() > 0 {
            self.reduce_before_claim(self.offers[slot].key, out);
        }
        if self.offers.get(slot).is_some() {
            self.continue_arrival(slot, more, out);
        }
    }

    /// Opens a claim for an arriving offer if there may be `more` to take, or else completes it.
    /// One that is cancelled, stopped or expired does not rest, so it is answered when it ends.
    pub(crate) fn continue_arrival(&mut self, slot: Slot, more: Option<Bearing>, out: &mut Output) {
        let offer = &self.offers[slot];
        if !self.is_live(offer) {
            return self.offers.stir(slot);
        }
        let (limit, more) =
            (offer.limit(offer.unreserved()), more.filter(|_| offer.unreserved() > 0));
        if more
            .is_none_or(|it| self.desk().claim_for(FillKind::Partial, (&[slot], it), out).is_err())
        {
            if limit.lots > 0 {
                self.desk().advance(&limit);
            }
            self.complete_arrival(slot, self.offers[slot].remaining(), None, out);
            self.offers.stir(slot);
        }
    }

    /// Answers an offer that ends before it has come to rest.
    pub(super) fn end_arrival(&mut self, slot: Slot, reason: Option<Reason>, out: &mut Output) {
        if self.offers[slot].activity().arriving.is_some() {
            self.complete_arrival(slot, 0, reason, out);
        }
    }

    fn complete_arrival(
        &mut self,
        slot: Slot,
        resting: Lots,
        reason: Option<Reason>,
        out: &mut Output,
    ) {
        let (group, Party { order: id, owner }) = (self.cx.group, self.party(slot));
        let effects = self.takers.tell_effects(Party { order: id, owner }, out);
        self.offers.update(slot, |offer| {
            let receipt = offer.receipt.record(group);
            let activity = offer.activity_mut();
            let (mut fills, filled) =
                (activity.arriving.take().unwrap_or_default(), activity.filled);
            fills.extend(effects);
            let completed = Completed { id, owner, receipt, fills, filled, resting, reason };
            activity.completed = Some(Mark::from(out.push(Record::Completed(completed))));
        });
    }
}
