//! A sweep holds its escrow from its receipt until its last attempt has ended.

use crate::accounts::AccountNo;
use crate::accounts::stops::Serial;
use crate::actions::Stage;
use crate::exchange::Exchange;
use crate::orders::retries::retry_at;
use crate::takers::Taker;
use crate::waiting::exposure::note_stake;
use crate::waits::{ForEnd, Timer};
use harbourline_types::{
    ActionId, Completed, Escrowed, Fee, FillStage, Filled, Millis, Open, Output, Party, Reason,
    Record, RecordRef,
};
use std::collections::BTreeSet;
use std::sync::Arc;

impl Exchange {
    /// Escrows this group's share of an order whose funds have been checked.
    pub(super) fn stake(
        &mut self,
        owner: AccountNo,
        open: impl Into<Arc<Open>>,
        fee: Option<Fee>,
        serial: Serial,
        out: &mut Output,
    ) -> &mut Taker {
        let open = open.into();
        let (staked, party) = (self.cx.share(&open.legs), open.legs[0].claimant);
        let amount = self.cx.stake_of(&open.legs, &staked, &fee).expect("the funds were checked");
        self.accounts.lock(owner, amount);
        let receipt =
            Escrowed { id: party.order, owner: party.owner, amount, offer: None, claiming: true };
        if party.order.group == self.cx.group {
            self.actions.go_on(&party.order, Stage::Claiming);
        }
        let taker = self.takers.insert(
            &self.cx,
            Taker {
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
            },
        );
        self.exposures.iter_mut().for_each(|all| note_stake(&self.cx, all, taker));
        taker
    }

    /// Opens a fill for a taker of this group, unless its owner has asked to end it.
    pub(crate) fn attempt(&mut self, order: ActionId, out: &mut Output) {
        if self.purges.stop(&self.takers, &order) {
            return self.finish(&order, Some(Reason::Stopped), out);
        } else if self.cx.waits.has(ForEnd(order)) {
            return self.finish(&order, Some(Reason::Contended), out);
        }
        let open = self.takers[&order].open.clone();
        if let Some(reason) =
            self.cx.check_all_open(&open).err().or_else(|| self.rivals.doom(&open))
        {
            return self.finish(&order, Some(reason), out);
        } else if !self.rivals.has_turn(&mut self.cx, &open) {
            return;
        }
        if self.takers[&order].attempts == 1 {
            self.unblock_own_sweep(&open, out);
        }
        self.send_entries_ahead_of(&open, out);
        match self.cx.engine.open(open.clone(), out) {
            Ok(fill) => {
                self.pay_for_attempt(fill, &open);
                let taker = self.takers.get_mut(&order);
                taker.fill = Some(fill);
                taker.attempts += 1;
            }
            Err(reason) => self.finish(&order, Some(reason), out),
        }
    }

    /// Adds a Filled record to the answer of the taker that the fill is for.
    pub(crate) fn credit_taker(&mut self, order: ActionId, filled: &Filled, at: RecordRef) {
        let taker = self.takers.get_mut(&order);
        if filled.stage == FillStage::Certified {
            (taker.fills, taker.filled) = (Vec::new(), 0);
        }
        if !taker.answered {
            if order.group == self.cx.group && filled.stage != FillStage::PairSettled {
                self.feeds.tape.taker_traded(taker, &filled.terms);
            }
            taker.fills.push(at);
            taker.filled += filled.terms.trades.iter().map(|trade| trade.lots).sum::<u64>();
        }
        if filled.stage == FillStage::Certified {
            self.purges.note_end_of(taker);
            taker.answered = true;
        }
    }

    /// Ends the takers that have been stopped or cancelled and are in no fill, whatever they wait for.
    /// For any other, the fill that it is in is its last.
    pub(crate) fn end_idle_takers(&mut self, out: &mut Output) {
        let stopped = self.purges.take_stopped_takers();
        let stopped = stopped.iter().filter_map(|order| self.takers.get(order));
        let cancelled = self.cx.waits.causes().filter_map(|ForEnd(order)| self.takers.get(&order));
        let ending = stopped.chain(cancelled).map(|taker| (taker.fill, taker.party().order));
        for (fill, order) in ending.collect::<BTreeSet<_>>() {
            if fill.is_none() {
                self.attempt(order, out);
            }
            self.follow_through(out);
        }
    }

    /// Ends every taker that waits for its turn or for another try (V2).
    pub(crate) fn end_takers_in_no_fill(&mut self, out: &mut Output) {
        let idle = self.takers.iter().filter(|(_, taker)| taker.fill.is_none());
        for order in idle.map(|(order, _)| *order).collect::<Vec<_>>() {
            self.finish(&order, Some(Reason::GroupUnreachable), out);
        }
        self.follow_through(out);
    }

    /// Goes on with a taker of this group whose fill has ended.
    pub(crate) fn after_attempt(
        &mut self,
        order: ActionId,
        has_outranked: bool,
        (aborted, held_ms): (Option<Reason>, Millis),
        out: &mut Output,
    ) {
        let is_stopped = self.purges.stop(&self.takers, &order);
        let taker = self.takers.get_mut(&order);
        taker.fill = None;
        let again = retry_at(&self.cx, taker, (aborted, held_ms), has_outranked);
        // A rival may have given way to this order, so running out of time is worth a retry too.
        let died = matches!(aborted, Some(Reason::Contended | Reason::FillAborted));
        if died && is_stopped {
            self.finish(&order, Some(Reason::Stopped), out);
        } else if let Some(again) = again.filter(|_| died && !taker.answered) {
            self.cx.waits.set_timer(again, Timer::Retry(order));
        } else {
            self.finish(&order, aborted, out);
        }
    }

    /// Answers a taker, if it has no answer yet, and frees the rest of its escrow.
    fn finish(&mut self, order: &ActionId, failure: Option<Reason>, out: &mut Output) {
        let taker = &self.takers[order];

        let changed_nothing = taker.fills.is_empty() && !self.takers.has_effects(order);
        let refusal = failure.filter(|_| changed_nothing);
        if refusal.is_none() && !taker.answered {
            let is_cancelled =
                failure == Some(Reason::Contended) && self.cx.waits.has(ForEnd(*order));
            let reason = if is_cancelled { Some(Reason::CancelledFirst) } else { failure };
            self.complete(order, reason, out);
        }
        let taker = self.unstake(order, out);
        let kept = self.rivals.leave_line(&mut self.cx, &self.takers, &taker.open);
        if let Some(reason) = refusal {
            let debtor = (self.cx.group, taker.party().owner);
            self.rivals.charge_harm(&self.cx, debtor, kept, reason);
            self.takers.drop_effects(order);
            self.refuse(taker.party(), reason, out);
            self.answer_watchers(order, out);
        }
    }

    pub(crate) fn complete(&mut self, order: &ActionId, reason: Option<Reason>, out: &mut Output) {
        let group = self.cx.group;
        let taker = self.takers.get_mut(order);
        self.purges.note_end_of(taker);
        taker.answered = true;
        if !taker.fills.is_empty() {
            let markets = taker.open.legs.iter().map(|leg| leg.limit.market);
            let others = markets.filter(|market| !self.cx.serves(*market));
            self.actions.names.swept.extend(others.map(|market| (market, self.cx.now)));
        }
        let Party { order: id, owner } = taker.party();
        let (receipt, mut fills, filled) =
            (taker.receipt.record(group), taker.fills.clone(), taker.filled);
        fills.extend(self.takers.tell_effects(Party { order: id, owner }, out));
        let completed = Completed { id, owner, receipt, fills, filled, resting: 0, reason };
        self.actions.answer(order, Record::Completed(completed), filled, out);
        self.answer_watchers(order, out);
    }

    /// Removes a taker and frees its escrow.
    pub(super) fn unstake(&mut self, order: &ActionId, out: &mut Output) -> Box<Taker> {
        let (taker, amount) = self.takers.remove(&self.cx, order);
        self.purges.note_end_of(&taker);
        self.accounts.unlock(taker.owner, amount);
        if amount > 0 {
            out.push(Record::Released { order: *order, owner: taker.party().owner, amount });
        }
        taker
    }
}
