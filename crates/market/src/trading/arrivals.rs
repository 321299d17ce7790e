//! Orders that have their receipts and no answer yet (D9, O10).
//!
//! An order is here exactly while its row is marked as arriving. It is answered once: when its book
//! has ruled and the fills in which it takes have ended, or when it closes before that.

use crate::exchange::Exchange;
use crate::offers::{Offers, Slot};
use crate::tables::Lookup;
use crate::trading::effects::SideEffects;
use crate::trading::rulings::cause_of;
use harbourline_types::{
    ActionId, Closed, Completed, Lots, Millis, Output, Party, Reason, Record, RecordRef,
    TimeInForce, Trade,
};
use serde::{Deserialize, Serialize};

/// What an order's answer will say.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Arrival {
    /// The offer of a take.
    pub named: Option<ActionId>,
    /// The expiry of an order that never rests, which never closes it here (D14).
    pub expires_at: Option<Millis>,
    /// Whether it has taken all that it will on arrival.
    pub is_ruled: bool,
    /// Of an edit that its book has placed, when it came. A switch that was due later does not bar it (D13).
    pub date: Option<Millis>,
    /// The open fills in which it takes.
    pub open_fills: u32,
    /// The records of those that have settled.
    pub fills: Vec<RecordRef>,
    /// The lots that others have taken since it came to rest. They are no part of its answer.
    pub made: Lots,
    pub effects: SideEffects,
    /// Why it has not had all that it might have.
    pub failure: Option<Reason>,
    /// Whether it is an edit that has yet to learn what the orders before it have traded.
    pub awaits_count: bool,
    /// Whether it is a take that has yet to learn if its rivals have had the offer.
    pub awaits_winner: bool,
}

impl Arrival {
    pub fn is_over(&self) -> bool {
        self.is_ruled && self.open_fills == 0 && !self.awaits_count && !self.awaits_winner
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Arrivals(Lookup<Slot, Box<Arrival>>);

impl Arrivals {
    pub(super) fn begin(
        &mut self,
        slot: Slot,
        named: Option<ActionId>,
        expires_at: Option<Millis>,
    ) {
        let new = Arrival { named, expires_at, ..Arrival::default() };
        assert!(self.0.insert(slot, new.into()).is_none(), "an order arrives once");
    }

    /// Takes one from before an upgrade, which waits only for its fills.
    pub fn resume(&mut self, slot: Slot, fills: Vec<RecordRef>) {
        self.0.insert(slot, Arrival { is_ruled: true, fills, ..Arrival::default() }.into());
    }

    pub fn iter(&self) -> impl Iterator<Item = (Slot, &Arrival)> {
        self.0.in_order().map(|(slot, arrival)| (*slot, &**arrival))
    }

    pub fn get(&self, slot: Slot) -> Option<&Arrival> {
        self.0.get(&slot).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, slot: Slot) -> Option<&mut Arrival> {
        self.0.get_mut(&slot).map(Box::as_mut)
    }

    pub fn takes(&self) -> impl Iterator<Item = Slot> {
        self.0.in_order_if(|arrival| arrival.named.is_some()).map(|(slot, _)| *slot)
    }

    pub fn assert_sound(&self, offers: &Offers) {
        let arriving = offers.iter().filter(|(_, offer)| offer.is_arriving()).map(|(slot, _)| slot);
        assert!(
            arriving.eq(self.iter().map(|(slot, _)| slot)),
            "each order with no answer is an arrival"
        );
    }
}

impl Exchange {
    /// Has an order's answer say why lots that were picked for it did not trade. A fill's own end says more
    /// than that its partner is out of reach.
    pub(crate) fn note_failure(&mut self, order: &ActionId, reason: Reason) {
        let arrival =
            self.offers.slot_of(order).and_then(|slot| self.trading.arrivals.get_mut(slot));
        if let Some(arrival) = arrival {
            let earlier = arrival.failure.filter(|earlier| *earlier != Reason::GroupUnreachable);
            arrival.failure = earlier.or(Some(reason));
        }
    }

    /// Lists a fill that has settled, with its record `at`, in the answer of the order that took in it.
    pub(super) fn credit_arrivals(&mut self, taker: Option<Slot>, at: RecordRef, trades: &[Trade]) {
        if self.trading.arrivals.0.is_empty() {
            return;
        }
        let taker = taker.or_else(|| self.offers.slot_of(&trades[0].taker().order));
        for trade in trades {
            let slot =
                self.offers.slot_of(&trade.maker().order).filter(|slot| Some(*slot) != taker);
            if let Some(arrival) = slot.and_then(|slot| self.trading.arrivals.get_mut(slot)) {
                arrival.made += trade.lots;
            }
        }
        let Some(slot) = taker else { return };
        let (offer, arrival) = (&self.offers[slot], self.trading.arrivals.get_mut(slot));
        let Some(arrival) = arrival else { return };
        arrival.fills.push(at);
        if offer.flags.tif() == TimeInForce::Ioc {
            arrival.effects.add_fill(&self.cx, offer.activity().fee, trades);
        }
    }

    /// Whether an arriving order has changed nothing, so that it may still be refused (O10).
    pub(super) fn is_refusable(&self, slot: Slot) -> bool {
        let (offer, activity) = (&self.offers[slot], self.offers[slot].activity());
        self.trading.arrivals.get(slot).is_some_and(|arrival| !arrival.effects.is_change())
            && (activity.filled, activity.reserved, activity.closing) == (0, 0, None)
            // Only a close counts an offer's claims.
            && (offer.flags.never_rests() || activity.places == 0)
    }

    /// Answers an order, unless it has its answer. If it rests untouched and its receipt is of this
    /// commit, that receipt says all there is to say. One that others have taken, or an edit that has
    /// waited for its count, is answered as of when it came to rest, even if it has closed since.
    /// But one that was placed too small is answered as it ends, with all that it has traded (D12).
    pub(crate) fn complete_order(
        &mut self,
        slot: Slot,
        resting: Lots,
        reason: Option<Reason>,
        out: &mut Output,
    ) {
        let count = self.count_before(&self.offers[slot]);
        let Some(Arrival { mut fills, made, effects, is_ruled, failure, .. }) =
            self.trading.arrivals.0.remove(&slot).map(|arrival| *arrival)
        else {
            return;
        };
        let (party @ Party { order: id, owner }, offer) = (self.party(slot), &self.offers[slot]);
        let (receipt, filled) = (offer.receipt.record(self.cx.group), offer.activity().filled);
        let (made, reason) =
            if effects.is_short { (0, reason.or(failure)) } else { (made, reason) };
        let (filled, is_short) = (filled - made, effects.is_short);
        let has_rested = made > 0
            || is_ruled
                && !is_short
                && failure.is_none_or(|failure| reason != Some(failure))
                && !offer.flags.never_rests()
                && offer.activity().counted > 0;
        let (resting, reason) =
            if has_rested { (offer.lots - filled, None) } else { (resting, reason) };
        let completed = match out.record_mut(receipt) {
            Some(Record::Escrowed(written))
                if written.offer == Some(offer.limit(resting)) && !effects.is_news() =>
            {
                written.claiming = false;
                None
            }
            _ => {
                fills.extend(effects.tell(party, (&fills, offer.activity().waived_ppm), out));
                let completed = Completed { id, owner, receipt, fills, filled, resting, reason };
                Some(out.push(Record::Completed(completed)).into())
            }
        };
        if is_short {
            self.trading.edits.recount(&(&id).into(), count);
        }
        self.offers.update(slot, |offer| {
            offer.flags.answer();
            if completed.is_some() {
                let activity = offer.activity_mut();
                activity.completed = completed;
                (activity.counted, activity.count_in_doubt) = (count.traded, count.in_doubt);
            }
        });
    }

    /// Frees all the escrow of an order that [`Exchange::is_refusable`], and refuses it. A refusal is
    /// in no account's history, so a record that is goes first. Only a close ends an offer there.
    pub(super) fn refuse_order(&mut self, slot: Slot, reason: Reason, out: &mut Output) {
        let (party @ Party { order, owner }, offer) = (self.party(slot), &self.offers[slot]);
        self.trading.arrivals.0.remove(&slot);
        self.accounts.unlock(offer.owner, self.escrow_above_reserved(slot));
        let (filled, released, claims) = (0, offer.lots, Some(0));
        out.push(match cause_of(reason).filter(|_| !offer.flags.never_rests()) {
            Some(cause) => Record::Closed(Closed { order, owner, cause, filled, released, claims }),
            None => Record::Released { order, owner, amount: offer.escrow(&self.cx.genesis) },
        });
        self.remove_offer(slot);
        self.actions.admit(&order);
        self.refuse(party, reason, out);
        self.answer_watchers(&order, out);
    }
}
