//! Orders that never rest: ioc, fok, take and sweep. Each holds escrow until its fills end.

use crate::accounts::AccountNo;
use crate::money;
use crate::state::Exchange;
use crate::state::Serial;
use crate::state::Taker;
use crate::state::Timer;
use harbourline_types::{
    ActionId, Atoms, Completed, Escrowed, Fee, FillKind, Leg, Limit, Lots, Millis, Open, Output,
    Party, Reason, Record,
};
use std::sync::Arc;

/// The pause before an order that died tries again: this, times the attempts so far.
const RETRY_STEP_MS: Millis = 10;

impl Exchange {
    /// The lots of each leg that this group pays for.
    pub(crate) fn share(&self, legs: &[Leg]) -> Vec<Lots> {
        let pays = |leg: &Leg| self.payer_of(&leg.limit) == self.group;
        legs.iter().map(|leg| if pays(leg) { leg.limit.lots } else { 0 }).collect()
    }

    /// The escrow for so many lots of each checked leg; `None` if the sum overflows.
    pub(crate) fn stake_of(&self, legs: &[Leg], lots: &[Lots], fee: &Option<Fee>) -> Option<Atoms> {
        legs.iter().zip(lots).try_fold(0, |sum: Atoms, (leg, &lots)| {
            sum.checked_add(money::escrow(
                &self.genesis,
                &Limit { lots, ..leg.limit },
                fee.as_ref(),
            ))
        })
    }

    /// Escrows this group's share of an order whose funds have been checked.
    pub(crate) fn stake(
        &mut self,
        owner: AccountNo,
        open: impl Into<Arc<Open>>,
        fee: Option<Fee>,
        serial: Serial,
        out: &mut Output,
    ) -> &mut Taker {
        let open = open.into();
        let (staked, party) = (self.share(&open.legs), open.legs[0].claimant);
        let amount = self.stake_of(&open.legs, &staked, &fee).expect("the funds were checked");
        self.accounts.lock(owner, amount);
        let receipt =
            Escrowed { id: party.order, owner: party.owner, amount, offer: None, claiming: true };
        self.core.takers.entry(party.order).or_insert(Box::new(Taker {
            owner,
            open,
            staked,
            fee,
            receipt: out.push(Record::Escrowed(receipt)).into(),
            fill: None,
            attempts: 0,
            fills: Vec::new(),
            filled: 0,
            answered: false,
            serial,
        }))
    }

    pub(crate) fn taker_mut(&mut self, order: &ActionId) -> &mut Taker {
        self.core.takers.get_mut(order).expect("a taker stays until its last fill has ended")
    }

    /// Opens a fill for a taker of this group, unless its owner has asked to end it.
    pub(crate) fn attempt(&mut self, order: ActionId, out: &mut Output) {
        if self.is_stopped(&order) {
            return self.finish(&order, Some(Reason::Stopped), out);
        } else if self.core.watchers.contains_key(&order) {
            return self.finish(&order, Some(Reason::Contended), out);
        }
        let open = self.core.takers[&order].open.clone();
        if let Some(reason) = self.doom(&open) {
            return self.finish(&order, Some(reason), out);
        } else if !self.has_turn(order, &open) {
            return;
        }
        // M3: resting offers that cross are older, so they claim first.
        for leg in open.legs.iter().filter(|leg| leg.offers.is_empty()) {
            if self.payer_of(&leg.limit) == self.group {
                self.match_if_due(leg.limit.market, out);
            }
        }
        match self.engine.open(Open::clone(&open), out) {
            Ok(fill) => {
                self.hold(fill, open).locked = true;
                let taker = self.taker_mut(&order);
                taker.fill = Some(fill);
                taker.attempts += 1;
            }
            Err(reason) => self.finish(&order, Some(reason), out),
        }
    }

    /// Goes on with a taker of this group whose fill has ended.
    pub(crate) fn after_attempt(
        &mut self,
        order: ActionId,
        aborted: Option<Reason>,
        brimming: bool,
        out: &mut Output,
    ) {
        let retry_for = self.genesis.timings.retry_for_ms;
        let is_stopped = self.is_stopped(&order);
        let taker = self.taker_mut(&order);
        taker.fill = None;
        let is_partial = taker.open.kind == FillKind::Partial;
        let again = out.time() + RETRY_STEP_MS * taker.attempts;
        let in_time = again - taker.open.legs[0].escrowed_at <= retry_for;
        // A rival may have given way to this order, so running out of time is worth a retry too.
        let died = matches!(aborted, Some(Reason::Contended | Reason::FillAborted));
        if died && is_stopped {
            self.finish(&order, Some(Reason::Stopped), out);
        } else if is_partial && brimming && taker.staked[0] > 0 {
            Arc::make_mut(&mut taker.open).legs[0].limit.lots = taker.staked[0];
            self.continue_in_turn(order, out);
        } else if !is_partial && died && in_time && !taker.answered {
            self.core.timers.insert((again, Timer::Retry(order)));
        } else {
            self.finish(&order, aborted, out);
        }
    }

    /// Answers a taker, if it has no answer yet, and frees the rest of its escrow.
    fn finish(&mut self, order: &ActionId, failure: Option<Reason>, out: &mut Output) {
        self.pass_turn(order);
        let taker = &self.core.takers[order];
        let is_partial = taker.open.kind == FillKind::Partial;
        let is_ioc = is_partial && taker.open.legs[0].offers.is_empty();
        let found_nothing = is_ioc && failure == Some(Reason::NotEnoughOffered);
        let changed_nothing = taker.fills.is_empty() && !self.has_effects(order);
        let refusal = failure.filter(|_| changed_nothing && !found_nothing);
        if refusal.is_none() && !taker.answered {
            self.scratch.tape.taker_ended(taker);
            self.complete(order, out);
        }
        // A Completed record stands for the release too, except a sweep's.
        let taker = self.unstake(order, refusal.is_some() || !is_partial, out);
        let kept = self.leave_line(order, &taker.open);
        if let Some(reason) = refusal {
            self.charge_harm((self.group, taker.party().owner), kept, reason);
            self.core.effects.remove(order);
            self.refuse(taker.party(), reason, out);
            self.answer_watchers(order, out);
        }
    }

    pub(crate) fn complete(&mut self, order: &ActionId, out: &mut Output) {
        let group = self.group;
        let taker = self.taker_mut(order);
        taker.answered = true;
        let Party { order: id, owner } = taker.party();
        let (receipt, mut fills, filled) =
            (taker.receipt.record(group), taker.fills.clone(), taker.filled);
        fills.extend(self.tell_effects(Party { order: id, owner }, out));
        let completed = Completed { id, owner, receipt, fills, filled, resting: 0 };
        self.answer(order, Record::Completed(completed), filled, out);
        self.answer_watchers(order, out);
    }

    /// Removes a taker and frees its escrow, with a record of that if asked.
    pub(crate) fn unstake(
        &mut self,
        order: &ActionId,
        record: bool,
        out: &mut Output,
    ) -> Box<Taker> {
        let taker = self.core.takers.remove(order).expect("the taker has escrow");
        let amount = self.stake_of(&taker.open.legs, &taker.staked, &taker.fee);
        let amount = amount.expect("no more is left than was escrowed");
        self.accounts.unlock(taker.owner, amount);
        if record && amount > 0 {
            out.push(Record::Released { order: *order, owner: taker.party().owner, amount });
        }
        taker
    }
}
