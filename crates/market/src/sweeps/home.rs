//! A sweep at its home: one attempt at a time, until it has its one answer (C5, F7).

use crate::exchange::Exchange;
use crate::sweeps::retries::retry_at;
use crate::waiting::Timer;
use harbourline_types::{ActionId, Completed, Millis, Output, Party, Reason, Record};
use std::collections::BTreeSet;

impl Exchange {
    /// Opens a fill for a sweep of this group, unless its owner has asked to end it.
    pub(crate) fn attempt(&mut self, order: ActionId, out: &mut Output) {
        if self.purges.stop(&self.sweeps.staked, &order) {
            return self.finish(&order, Some(Reason::Stopped), out);
        } else if self.cx.waits.cancels.contains_key(&order) {
            return self.finish(&order, Some(Reason::Contended), out);
        }
        let open = self.sweeps.staked[&order].open.clone();
        if let Some(reason) =
            self.cx.check_all_open(&open).err().or_else(|| self.sweeps.rivals.doom(&open))
        {
            return self.finish(&order, Some(reason), out);
        } else if !self.sweeps.rivals.has_turn(&mut self.cx, &open) {
            return;
        }
        if self.sweeps.staked[&order].attempts == 1 {
            self.unblock_own_sweep(&open, out);
        }
        self.send_entries_ahead_of(&open, out);
        match self.cx.engine.open(open.clone(), out) {
            Ok(fill) => {
                self.pay_for_attempt(fill, &open);
                let sweep = self.sweeps.staked.get_mut(&order);
                sweep.fill = Some(fill);
                sweep.attempts += 1;
            }
            Err(reason) => self.finish(&order, Some(reason), out),
        }
    }

    /// Ends the sweeps that have been stopped or cancelled and are in no fill, whatever they wait for.
    /// For any other, the fill that it is in is its last.
    pub(crate) fn end_idle_sweeps(&mut self, out: &mut Output) {
        let stopped = self.purges.take_stopped_sweeps();
        let stopped = stopped.iter().filter_map(|order| self.sweeps.staked.get(order));
        let cancelled =
            self.cx.waits.cancels.keys().filter_map(|order| self.sweeps.staked.get(order));
        let ending = stopped.chain(cancelled).map(|sweep| (sweep.fill, sweep.party().order));
        for (fill, order) in ending.collect::<BTreeSet<_>>() {
            if fill.is_none() {
                self.attempt(order, out);
            }
            self.follow_through(out);
        }
    }

    /// Ends every sweep that waits for its turn or for another try (V2).
    pub(crate) fn end_sweeps_in_no_fill(&mut self, out: &mut Output) {
        let idle = self.sweeps.staked.iter().filter(|(_, sweep)| sweep.fill.is_none());
        for order in idle.map(|(order, _)| *order).collect::<Vec<_>>() {
            self.finish(&order, Some(Reason::GroupUnreachable), out);
        }
        self.follow_through(out);
    }

    /// Goes on with a sweep of this group whose fill has ended.
    pub(crate) fn after_attempt(
        &mut self,
        order: ActionId,
        has_outranked: bool,
        (aborted, held_ms): (Option<Reason>, Millis),
        out: &mut Output,
    ) {
        let is_stopped = self.purges.stop(&self.sweeps.staked, &order);
        let sweep = self.sweeps.staked.get_mut(&order);
        sweep.fill = None;
        let again = retry_at(&self.cx, sweep, (aborted, held_ms), has_outranked);
        // A rival may have given way to this order, so running out of time is worth a retry too.
        let died = matches!(aborted, Some(Reason::Contended | Reason::FillAborted));
        if died && is_stopped {
            self.finish(&order, Some(Reason::Stopped), out);
        } else if let Some(again) = again.filter(|_| died && !sweep.answered) {
            self.cx.waits.set_timer(again, Timer::Retry(order));
        } else {
            self.finish(&order, aborted, out);
        }
    }

    /// Answers a sweep, if it has no answer yet, and frees the rest of its escrow.
    fn finish(&mut self, order: &ActionId, failure: Option<Reason>, out: &mut Output) {
        let sweep = &self.sweeps.staked[order];

        let changed_nothing = sweep.fills.is_empty() && sweep.own_offers.is_empty();
        let refusal = failure.filter(|_| changed_nothing);
        if refusal.is_none() && !sweep.answered {
            let is_cancelled =
                failure == Some(Reason::Contended) && self.cx.waits.cancels.contains_key(order);
            let reason = if is_cancelled { Some(Reason::CancelledFirst) } else { failure };
            self.complete(order, reason, out);
        }
        let sweep = self.unstake(order, out);
        let kept = self.sweeps.rivals.leave_line(&mut self.cx, &self.sweeps.staked, &sweep.open);
        if let Some(reason) = refusal {
            let debtor = (self.cx.group, sweep.party().owner);
            self.sweeps.rivals.charge_harm(&self.cx, debtor, kept, reason);
            self.refuse(sweep.party(), reason, out);
            self.answer_watchers(order, out);
        }
    }

    pub(crate) fn complete(&mut self, order: &ActionId, reason: Option<Reason>, out: &mut Output) {
        let group = self.cx.group;
        let sweep = self.sweeps.staked.get_mut(order);
        self.purges.note_end_of(sweep);
        sweep.answered = true;
        if !sweep.fills.is_empty() {
            let markets = sweep.open.legs.iter().map(|leg| leg.limit.market);
            let others = markets.filter(|market| !self.cx.serves(*market));
            self.actions.names.limits.swept.extend(others.map(|market| (market, self.cx.now)));
        }
        let Party { order: id, owner } = sweep.party();
        let (receipt, mut fills, filled) =
            (sweep.receipt.record(group), sweep.fills.clone(), sweep.filled);
        fills.extend(sweep.effects().tell(sweep.party(), (&fills, 0), out));
        let completed = Completed { id, owner, receipt, fills, filled, resting: 0, reason };
        self.actions.answer(order, Record::Completed(completed), filled, out);
        self.answer_watchers(order, out);
    }
}
