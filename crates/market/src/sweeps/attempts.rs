//! One attempt at a sweep in one of its groups, from its funds to its answer or its retry (F7, C5).

use crate::exchange::Exchange;
use crate::tables::Mark;
use crate::trading::effects::list_own_offers;
use harbourline_types::limits::MAX_NAMED_OFFERS;
use harbourline_types::{
    ActionId, FillId, FillStage, Filled, GroupId, Leg, Millis, Note, Open, Output, Reason, Record,
    Side, participants,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub open: Arc<Open>,
    /// Whether the engine has asked for this group's grant.
    pub is_asked: bool,
    /// In the home, what the other groups have said of it.
    pub noted: Note,
}

impl Exchange {
    pub(crate) fn enter_attempt(&mut self, fill: FillId, open: &Arc<Open>) -> &mut Attempt {
        let new = || Attempt { open: open.clone(), is_asked: false, noted: Note::default() };
        self.sweeps.attempts.entry(fill).or_insert_with(new)
    }

    /// This group has locked the funds for its legs. It picks for those that it also keeps.
    pub(crate) fn pay_for_attempt(&mut self, fill: FillId, open: &Arc<Open>) {
        self.enter_attempt(fill, open);
        self.trading.holds.enter(fill, open);
        self.pick_for_sweep(fill, open, Side::Sell);
    }

    /// Tells the home what a sweep has met here, which its trades will not show.
    pub(crate) fn send_sweep_note(&mut self, fill: FillId, note: Note, out: &mut Output) {
        if fill.home == self.cx.group {
            self.take_sweep_note(fill.home, fill, note);
        } else if note != Note::default() {
            self.cx.engine.send_note(fill, note, out);
        }
    }

    /// A group may speak only of its own offers, and only if it makes a leg. One that pays may also say
    /// that no older rival is in the sweep's way.
    pub(crate) fn take_sweep_note(&mut self, from: GroupId, fill: FillId, note: Note) {
        let attempt = self.sweeps.attempts.get_mut(&fill).filter(|_| fill.home == self.cx.group);
        let Some(Attempt { open, noted, .. }) = attempt else { return };
        let makes = open.legs.iter().any(|leg| self.cx.maker_of(leg) == from);
        let pays = |leg: &Leg| self.cx.payer_of(&leg.limit) == from;
        noted.more |= note.more && (makes || open.legs.iter().any(pays));
        let is_its_own = |offer: &ActionId| makes && offer.group == from;
        list_own_offers(&mut noted.own_offers, note.own_offers.into_iter().filter(is_its_own));
        let left = note.left.into_iter().filter(|(offer, _)| is_its_own(offer));
        for (offer, lots) in left.take(MAX_NAMED_OFFERS - noted.left.len()) {
            noted.left.push((offer, self.sweeps.rivals.learn_size(&mut self.cx, offer, lots)));
        }
    }

    /// The sweep whose escrow this group has staked on `fill`.
    fn sweep_in(&self, fill: FillId) -> Option<ActionId> {
        let order = self.sweeps.attempts.get(&fill)?.open.legs[0].claimant.order;
        self.sweeps
            .staked
            .get(&order)
            .is_some_and(|sweep| sweep.fill == Some(fill))
            .then_some(order)
    }

    /// Counts the Filled record that comes next toward its sweep's answer, and the sizes that it met.
    fn credit_sweep(&mut self, filled: &Filled, out: &Output) {
        let (fill, at) = (filled.terms.fill, Mark::next(out));
        let order = self.sweep_in(fill);
        let Some((order, attempt)) = order.zip(self.sweeps.attempts.get_mut(&fill)) else { return };
        let Note { own_offers, left, .. } = std::mem::take(&mut attempt.noted);
        self.sweeps.rivals.use_up_sizes(&mut self.cx, left, &filled.terms.trades);
        let sweep = self.sweeps.staked.get_mut(&order);
        if filled.stage == FillStage::Certified {
            (sweep.fills, sweep.filled) = (Vec::new(), 0);
        }
        if !sweep.answered {
            if order.group == self.cx.group && filled.stage != FillStage::PairSettled {
                self.feeds.tape.sweep_traded(sweep, &filled.terms);
            }
            list_own_offers(&mut sweep.own_offers, own_offers.into_iter());
            sweep.fills.push(at.record(self.cx.group));
            sweep.filled += filled.terms.trades.iter().map(|trade| trade.lots).sum::<u64>();
        }
        if filled.stage == FillStage::Certified {
            self.purges.note_end_of(sweep);
            sweep.answered = true;
        }
    }

    /// A sweep of three or more groups is answered by its certificate, before it settles (F7).
    pub(crate) fn certify_sweep(&mut self, filled: Filled, out: &mut Output) {
        let order = self.sweep_in(filled.terms.fill).filter(|order| order.group == self.cx.group);
        self.settlement().tally_certified(&filled.terms);
        let terms = (&filled.terms, Mark::next(out));
        self.purges.note_finished(&self.cx, (&self.offers, &self.sweeps.staked), terms);
        self.credit_sweep(&filled, out);
        let claimant = filled.terms.trades.first().map(|trade| trade.claimant.owner);
        out.push_filled(filled, claimant);
        if let Some(order) = order {
            self.complete(&order, None, out);
            self.sweeps.rivals.leave_line(
                &mut self.cx,
                &self.sweeps.staked,
                &self.sweeps.staked[&order].open,
            );
        }
    }

    pub(crate) fn settle_sweep(&mut self, with: GroupId, filled: Filled, out: &mut Output) {
        self.end_sweeping(filled.terms.fill, with, Ok(()));
        if !filled.terms.trades.is_empty() {
            self.credit_sweep(&filled, out);
        }
        self.settle_fill(with, filled, out);
    }

    pub(crate) fn release_sweep(
        &mut self,
        fill: FillId,
        with: GroupId,
        reason: Reason,
        out: &mut Output,
    ) {
        let markets = self.sweeps.attempts[&fill].open.legs.iter().map(|leg| leg.limit.market);
        let is_wide = participants(&self.cx.genesis, markets).is_some_and(|all| all.len() > 2);
        if self.drop_batch(fill, with) || is_wide && self.trading.holds.get(fill).is_some() {
            out.push(Record::PairAborted { fill, with });
        }
        self.unreserve_orders(fill, with);
        self.end_sweeping(fill, with, Err(reason));
    }

    pub(crate) fn end_attempt(
        &mut self,
        fill: FillId,
        outcome: (Option<Reason>, Millis),
        out: &mut Output,
    ) {
        let order = self.sweep_in(fill);
        let Some(Attempt { open, noted, .. }) = self.sweeps.attempts.remove(&fill) else { return };
        self.sweeps.rivals.precedence.end(&open, outcome.0);
        match order {
            Some(order) if order.group == self.cx.group => {
                self.after_attempt(order, noted.more, outcome, out);
            }
            Some(_) => self.after_funding(open.legs[0].claimant, out),
            None => {}
        }
    }
}
