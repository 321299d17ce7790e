//! Acts on what the commit engine reports: moves the asset, or frees what a fill held (F5, F7).

use crate::accounts::AccountNo;
use crate::book::offer::Slot;
use crate::money;
use crate::state::Exchange;
use crate::tables::Mark;
use harbourline_commit::Event;
use harbourline_types::{
    ActionId, Atoms, CloseCause, Fee, FillId, FillKind, FillStage, Filled, GroupId, Limit, Output,
    Party, Reason, Record, RecordRef, Trade, limits::MAX_TRADES, participants,
};
use std::collections::BTreeMap;

impl Exchange {
    pub(crate) fn take_event(&mut self, event: Event, out: &mut Output) {
        match event {
            Event::FundsWanted { fill, open } => self.fund_or_wait(fill, open, out),
            Event::GrantWanted { fill, open } => self.take_claim(fill, open, out),
            Event::Certified(filled) => self.certify(filled, out),
            Event::Settle { with, filled } => self.settle(with, filled, out),
            Event::Release { fill, with, reason } => self.release(fill, with, reason, out),
            Event::Ended { fill, aborted, held_ms } => self.end(fill, aborted, held_ms, out),
            Event::Note { from, fill, note } => self.take_note(from, fill, note, out),
            Event::GiveWay { from, fill, legs } => self.give_way((from, fill), &legs, out),
            Event::Top { from, market, price } => self.take_top(from, market, price),
            Event::TopWanted { market, height } => {
                self.scratch.tops_wanted.insert(market, height);
                self.offers.touched.insert(market);
            }
            Event::TopAnswered { market, height } => {
                self.core.waits.tops.entry(market).or_default().answered = height;
            }
        }
    }

    /// The order whose escrow this group has staked on `fill`, unless it is one that rests.
    pub(crate) fn taker_in(&self, fill: FillId) -> Option<ActionId> {
        let order = self.core.holds.get(&fill)?.first_leg().claimant.order;
        self.core.takers.get(&order).is_some_and(|taker| taker.fill == Some(fill)).then_some(order)
    }

    /// The arriving gtc order for which this group opened `fill`.
    fn arrival_in(&self, fill: FillId) -> Option<Slot> {
        let hold = self.core.holds.get(&fill)?;
        let is_arrival = fill.home == self.group && hold.open.kind == FillKind::Partial;
        is_arrival.then(|| self.slot_of(&hold.first_leg().claimant.order))?
    }

    /// Adds a Filled record to the answer of the order that the fill is for.
    fn credit(&mut self, filled: &Filled, at: RecordRef) {
        let fill = filled.terms.fill;
        self.credit_own_offers(fill);
        self.note_finished(&filled.terms);
        if let Some(order) = self.taker_in(fill) {
            let taker = self.core.takers.get_mut(&order).expect("its fill is open");
            if filled.stage == FillStage::Certified {
                (taker.fills, taker.filled) = (Vec::new(), 0);
            }
            if !taker.answered {
                if order.group == self.group && filled.stage != FillStage::PairSettled {
                    self.scratch.tape.taker_traded(taker, &filled.terms);
                }
                taker.fills.push(at);
                taker.filled += filled.terms.trades.iter().map(|trade| trade.lots).sum::<u64>();
            }
            taker.answered |= filled.stage == FillStage::Certified;
            if taker.open.kind == FillKind::Partial {
                self.add_to_totals(order, &filled.terms.trades);
            }
        } else if let Some(slot) = self.arrival_in(fill) {
            self.offers
                .update(slot, |o| o.activity_mut().arriving.get_or_insert_default().push(at));
        }
    }

    fn certify(&mut self, filled: Filled, out: &mut Output) {
        let fill = filled.terms.fill;
        self.use_up_sizes(&filled);
        self.tally_certified(&filled.terms);
        self.credit(&filled, Mark::next(out).record(self.group));
        out.push(Record::Filled(filled));
        if let Some(order) = self.taker_in(fill).filter(|order| order.group == self.group) {
            self.complete(&order, out);
            self.leave_line(&order, &self.core.takers[&order].open.clone());
        }
    }

    fn settle(&mut self, with: GroupId, filled: Filled, out: &mut Output) {
        let (fill, at) = (filled.terms.fill, Mark::next(out).record(self.group));
        self.unreserve(fill, with);
        self.untie(fill, with, false);
        self.use_up_sizes(&filled);
        let hold = self.hold_mut(fill);
        hold.brimming = filled.terms.trades.len() >= MAX_TRADES || hold.noted.more;
        let mut fees = BTreeMap::new();
        for trade in &filled.terms.trades {
            if let Some((payer, fee, amount)) = self.pay_for(fill, trade) {
                fees.entry(payer.order).or_insert((payer.owner, fee.to, 0)).2 += amount;
            }
            self.print(fill, at, trade);
        }
        self.tally(with, &filled);
        self.credit(&filled, at);
        out.push(Record::Filled(filled));
        for (order, (from, to, amount)) in fees {
            out.push(Record::FeePaid { fill, order, from, to, amount });
        }
        for key in self.core.holds[&fill].own.clone() {
            let slot = self.offers.find(&key);
            if let Some(slot) = slot.filter(|slot| self.half(self.offers[*slot].market).1 == with) {
                self.close(slot, CloseCause::SelfTrade, out);
            }
        }
    }

    /// Moves this group's asset for one trade. Returns the fee that was paid, if any.
    fn pay_for(&mut self, fill: FillId, trade: &Trade) -> Option<(Party, Fee, Atoms)> {
        let (payer, payee, side) = match self.half(trade.market).0 {
            side if side == trade.side => (trade.claimant, trade.offer, side),
            side => (trade.offer, trade.claimant, side),
        };
        let (owner, before, fee) = self.use_up(&payer.order, (fill, trade));
        let escrow = |lots| money::escrow(&self.genesis, &Limit { lots, ..before }, fee.as_ref());
        self.accounts.unlock(owner, escrow(before.lots) - escrow(before.lots - trade.lots));
        let paid = self.market(trade.market).cost(side, trade.price, trade.lots);
        let paid = paid.expect("a trade costs no more than its escrow");
        let payee = self.accounts.enter(&payee.owner);
        self.accounts.pay(owner, payee, paid);
        let amount = money::fee_on(paid, fee.as_ref());
        let fee = fee.filter(|_| amount > 0)?;
        let broker = self.accounts.enter(&fee.to);
        self.accounts.pay(owner, broker, amount);
        Some((payer, fee, amount))
    }

    /// Takes a trade's lots off the order that pays. Returns what its escrow stood for before.
    fn use_up(
        &mut self,
        order: &ActionId,
        (fill, trade): (FillId, &Trade),
    ) -> (AccountNo, Limit, Option<Fee>) {
        if let Some(slot) = self.slot_of(order) {
            self.scratch.tape.offer_traded(*order, &self.offers[slot], fill, trade);
            return self.offers.update(slot, |offer| {
                assert!(trade.lots <= offer.unreserved(), "fills never exceed an offer's size");
                let before = offer.limit(offer.remaining());
                offer.activity_mut().filled += trade.lots;
                (offer.owner, before, offer.activity().fee)
            });
        }
        let (taker, leg) = (self.taker_mut(order), usize::from(trade.leg));
        let before = Limit { lots: taker.staked[leg], ..taker.open.legs[leg].limit };
        taker.staked[leg] = before.lots.checked_sub(trade.lots).expect("the terms were checked");
        (taker.owner, before, taker.fee)
    }

    fn release(&mut self, fill: FillId, with: GroupId, reason: Reason, out: &mut Output) {
        let Some(hold) = self.core.holds.get(&fill) else { return };
        let groups = || participants(&self.genesis, hold.open.legs.iter().map(|l| l.limit.market));
        if hold.locked && hold.open.legs.len() > 1 && groups().is_some_and(|all| all.len() > 2) {
            out.push(Record::PairAborted { fill, with });
        }
        if hold.owes_grant {
            self.withdraw(fill, reason, out);
        }
        self.unreserve(fill, with);
        self.untie(fill, with, true);
        self.charge_hold(fill, reason);
    }

    fn end(&mut self, fill: FillId, aborted: Option<Reason>, held_ms: u64, out: &mut Output) {
        let (taker, arrival) = (self.taker_in(fill), self.arrival_in(fill));
        if self.core.holds.get(&fill).is_some_and(|hold| !hold.is_all_or_none()) {
            self.credit_own_offers(fill);
        }
        let Some(hold) = self.core.holds.remove(&fill) else { return };
        assert!(hold.reserved.is_empty(), "each pair is settled or released before the end");
        if aborted.is_some() && hold.locked {
            out.push(Record::Aborted { fill, held_ms });
        }
        match (taker, arrival) {
            (Some(order), _) if order.group == self.group => {
                self.after_attempt(order, aborted, hold.brimming, out);
            }
            (Some(_), _) => self.after_funding(hold.first_leg().claimant, out),
            (None, Some(slot)) => self.continue_arrival(slot, hold.brimming, out),
            (None, None) if fill.home == self.group => self.after_match(fill, &hold, aborted),
            (None, None) => {}
        }
    }
}
