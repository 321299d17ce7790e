//! The sweeps in one book, from their arrival to their end (D15).
//!
//! Several legs can share the same offers in many ways, so the keeper states its picks. They are checked:
//! each leg is whole, and passes no offer that it could have had.

use super::matching::{Matching, may_end};
use super::offers::Offer;
use crate::violation::{Check, fault, require};
use harbourline_types::book::{Ending, Pick, Placing, Sweeping, SweepingLeg, Ticket};
use harbourline_types::{ActionId, CloseCause, FillId, Limit, Millis, Serial, TimeInForce};
use std::collections::{BTreeMap, BTreeSet};

pub struct Attempt {
    pub sweep: Sweeping,
    is_waiting: bool,
    /// Each with its leg's position.
    pub picks: Vec<(u16, Pick)>,
    own_offers: Vec<ActionId>,
    /// Until when an order may wait for those picks.
    awaited_until: Millis,
    /// Before this it may pass no offer of its owner's (D8).
    delayed_until: Millis,
}

#[derive(Default)]
pub struct Sweeps(BTreeMap<Ticket, Attempt>);

/// One leg, as an order that takes `named` or any offer.
fn as_order(sweep: &Sweeping, leg: &SweepingLeg, named: Option<ActionId>) -> Offer {
    let &Sweeping { market, side, party, signer, .. } = sweep;
    let (limit, tif) = (Limit { market, side, price: leg.price, lots: leg.lots }, TimeInForce::Fok);
    let serial = Serial::default();
    Offer::new(
        Placing { party, signer, serial, limit, tif, named, counted: 0, expires_at: None, date: 0 },
        0,
        0,
    )
}

impl Sweeps {
    pub fn push(&mut self, ticket: Ticket, sweep: Sweeping, delayed_until: Millis) {
        let (picks, own_offers) = Default::default();
        self.0.insert(
            ticket,
            Attempt { sweep, is_waiting: true, picks, own_offers, awaited_until: 0, delayed_until },
        );
    }

    /// Whether `ticket` is that of a sweep that has waited until now.
    pub fn release(&mut self, ticket: Ticket) -> bool {
        self.0.get_mut(&ticket).is_some_and(|attempt| std::mem::take(&mut attempt.is_waiting))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, fill: FillId) -> bool {
        self.0.values().any(|attempt| attempt.sweep.fill == fill)
    }

    /// Whether a sweep has picked an offer that `order` could take, and may be waited for at `time`.
    pub fn are_in_the_way(&self, order: &Offer, time: Millis) -> bool {
        let is_awaited = |it: &&Attempt| time < it.awaited_until && it.sweep.side == order.side();
        let mut picked = self.0.values().filter(is_awaited).flat_map(|attempt| &attempt.picks);
        picked.any(|(_, pick)| order.side().accepts(order.price(), pick.price))
    }

    pub fn pick(
        &mut self,
        ticket: Ticket,
        (picks, own_offers): (Vec<(u16, Pick)>, Vec<ActionId>),
        book: &mut Matching,
    ) -> Check {
        let is_fresh = |attempt: &&Attempt| !attempt.is_waiting && attempt.picks.is_empty();
        let attempt = self.0.get(&ticket).filter(is_fresh).filter(|_| book.down.is_none());
        let Attempt { sweep, delayed_until, .. } =
            attempt.ok_or_else(|| fault!(Priority, "no sweep may pick now"))?;
        let worst = Vec::from_iter(sweep.legs.iter().map(|leg| take_leg(sweep, leg, &picks, book)));
        let is_for_a_leg = |(at, _): &(u16, _)| sweep.legs.iter().any(|leg| leg.position == *at);
        require!(picks.iter().all(is_for_a_leg), Priority, "{} picks for no leg", sweep.fill);
        // What an older one waits for is kept from it (C5).
        let yields =
            self.0.values().any(|other| other.is_waiting && other.sweep.age() < sweep.age());
        let mut passed = BTreeSet::new();
        for (leg, worst) in sweep.legs.iter().zip(worst) {
            passed.extend(passed_by((sweep, leg), &worst?, book, yields)?);
        }
        let are_its_own = passed == own_offers.iter().copied().collect();
        require!(are_its_own, Priority, "{} has passed {passed:?} of its owner's", sweep.fill);
        let is_early = !passed.is_empty() && book.now < *delayed_until;
        require!(!is_early, Priority, "{} ends offers before its delay is over", sweep.fill);
        let awaited_until = book.now.saturating_add(sweep.awaited_ms);
        let attempt = self.0.get_mut(&ticket).expect("it was just there");
        (attempt.picks, attempt.own_offers, attempt.awaited_until) =
            (picks, own_offers, awaited_until);
        Ok(())
    }

    pub fn end(
        &mut self,
        ticket: Ticket,
        has_settled: bool,
        book: &mut Matching,
    ) -> Check<Attempt> {
        let attempt = self.0.remove(&ticket);
        let attempt = attempt.ok_or_else(|| fault!(Priority, "{ticket:?} is no open sweep"))?;
        for (_, Pick { maker, lots, .. }) in &attempt.picks {
            book.offers.change(maker, |offer| offer.tied -= lots);
            book.end_pick(maker, *lots, if has_settled { *lots } else { 0 });
        }
        for own in attempt.own_offers.iter().filter(|_| has_settled) {
            book.end(own, Ending::Closed(CloseCause::SelfTrade));
        }
        Ok(attempt)
    }
}

/// Makes the picks of one leg, and gives its worst offer.
fn take_leg(
    sweep: &Sweeping,
    leg: &SweepingLeg,
    picks: &[(u16, Pick)],
    book: &mut Matching,
) -> Check<Offer> {
    let (order, fill) = (as_order(sweep, leg, None), sweep.fill);
    let (mut left, mut worst) = (leg.lots, None::<Offer>);
    for (_, Pick { maker, price, lots }) in picks.iter().filter(|(at, _)| *at == leg.position) {
        let may_take = |offer: &&Offer| {
            (1..=left.min(offer.free())).contains(lots)
                && offer.price() == *price
                && order.crosses(offer)
                && !order.is_owners(offer)
                && (leg.named.is_empty() || leg.named.contains(maker))
        };
        let offer = book.offers.get(maker).filter(may_take).copied();
        let offer =
            offer.ok_or_else(|| fault!(Priority, "{fill} may not pick {lots} of {maker}"))?;
        worst = worst.into_iter().chain([offer]).max_by_key(Offer::place);
        left -= lots;
        book.offers.change(maker, |offer| {
            offer.pick(*lots);
            offer.tied += lots;
        });
    }
    worst.filter(|_| left == 0).ok_or_else(|| fault!(AllOrNone, "{fill} picks a leg in part"))
}

/// The offers of its owner's that a leg has passed on its way to `worst`. It may pass no other.
fn passed_by(
    (sweep, leg): (&Sweeping, &SweepingLeg),
    worst: &Offer,
    book: &Matching,
    yields: bool,
) -> Check<Vec<ActionId>> {
    let named = leg.named.iter().copied().map(Some).chain(leg.named.is_empty().then_some(None));
    let mut own = Vec::new();
    for order in named.map(|named| as_order(sweep, leg, named)) {
        for offer in book.offers.within(&order).take_while(|offer| offer.place() < worst.place()) {
            let may_pass = if order.is_owners(offer) { may_end(&order, offer) } else { yields };
            require!(
                may_pass,
                Priority,
                "{} picks {} ahead of {}",
                sweep.fill,
                worst.id(),
                offer.id()
            );
            own.extend(order.is_owners(offer).then_some(offer.id()));
        }
    }
    Ok(own)
}
