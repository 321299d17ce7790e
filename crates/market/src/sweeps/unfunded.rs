//! Another home's sweep waits for its funds (S1), or for its last attempt to free them (C5). It may
//! hold offers meanwhile, so it waits no longer than a claim may queue, and then dies.

use crate::exchange::Exchange;
use crate::waiting::{Arrival, Ruling, arrival};
use harbourline_types::{FillId, Leg, Note, Open, Output, Reason};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unfunded {
    pub fill: FillId,
    pub open: Arc<Open>,
    pub arrival: Arrival,
}

fn share_a_half(one: &Open, other: &Open) -> bool {
    let half = |leg: &Leg| (leg.limit.market, leg.limit.side);
    one.legs.iter().any(|ours| other.legs.iter().any(|theirs| half(ours) == half(theirs)))
}

impl Exchange {
    /// Funds this group's legs of another home's sweep, now or after its wait.
    pub(crate) fn fund_or_wait(&mut self, fill: FillId, open: Arc<Open>, out: &mut Output) {
        let sweep = Unfunded { fill, open, arrival: arrival(out) };
        // Its owner's younger sweeps will give way, though maybe too late for this attempt.
        if self.try_funding(sweep.clone(), out) == Some(Reason::InDoubt)
            && self.exposure_of_balance(&sweep.open.legs[0].claimant.owner).eldest.is_some()
            && !self.gives_way(&sweep)
        {
            self.cx.engine.send_note(fill, Note { more: true, ..Note::default() }, out);
        }
    }

    /// Gives the cause for which it waits, if it does.
    fn try_funding(&mut self, sweep: Unfunded, out: &mut Output) -> Option<Reason> {
        let cause = self.fund(sweep.fill, sweep.open.clone(), out).err()?;
        let (leg, now, timings) = (&sweep.open.legs[0], self.cx.now, &self.cx.genesis.timings);
        let until = sweep.arrival.time.saturating_add(timings.claim_wait_ms);
        // On slow links a refusal after the wait misses the deadline, so a retry has no second wait.
        let has_waited =
            until <= now || now.saturating_sub(leg.escrowed_at) >= timings.fill_deadline_ms;
        let ruling = match cause {
            Reason::InDoubt => match self.rule_on_funds(&leg.claimant.owner, sweep.arrival) {
                Ruling::Wait if has_waited && self.gives_way(&sweep) => {
                    Ruling::Refuse(Reason::InsufficientFunds)
                }
                Ruling::Wait if self.may_hold_up_elder(&sweep) => Ruling::Refuse(Reason::Contended),
                ruling => ruling,
            },
            Reason::Contended => Ruling::Wait,
            _ => Ruling::Refuse(cause),
        };
        match ruling {
            Ruling::Refuse(reason) => self.cx.engine.refuse(sweep.fill, reason, out),
            Ruling::Wait if until <= now => {
                self.cx.engine.refuse(sweep.fill, Reason::Contended, out)
            }
            Ruling::Wait => {
                self.cx.waits.wake_by(until);
                self.sweeps.unfunded.push(sweep);
                return Some(cause);
            }
        }
        None
    }

    /// An owner's sweeps may each hold at home what another waits for, and would do so through every
    /// retry. So the younger is refused for good, unless a fill may yet bring it the funds.
    fn gives_way(&mut self, sweep: &Unfunded) -> bool {
        let leg = &sweep.open.legs[0];
        let exposure = self.exposure_of_balance(&leg.claimant.owner);
        exposure.eldest.is_some_and(|it| it < (leg.escrowed_at, leg.claimant.order))
            && exposure.pledged_at.is_none_or(|height| height >= sweep.arrival.height)
            && !exposure.is_in_doubt
    }

    /// Whether the older sweep that has its funds may queue for an offer that it holds, in any group. Each would then
    /// wait for the other, so this one dies (C5).
    fn may_hold_up_elder(&mut self, sweep: &Unfunded) -> bool {
        let eldest = self.exposure_of_balance(&sweep.open.legs[0].claimant.owner).eldest;
        let elder =
            eldest.filter(|_| self.gives_way(sweep)).and_then(|it| self.sweeps.staked.get(&it.1));
        elder.is_some_and(|it| share_a_half(&it.open, &sweep.open))
    }

    /// This home's sweep `open` has died once, and keeps its funds. An older sweep of its owner that waits
    /// here for those may hold the offer that it died on, and would for its whole wait. So that one dies too.
    pub(crate) fn unblock_own_sweep(&mut self, open: &Open, out: &mut Output) {
        let age = |it: &Open| (it.legs[0].escrowed_at, it.legs[0].claimant.order);
        let elders = self.sweeps.unfunded.iter().filter(|it| {
            it.open.legs[0].claimant.owner == open.legs[0].claimant.owner
                && age(&it.open) < age(open)
                && self.cx.engine.wants_funds(it.fill)
                && share_a_half(&it.open, open)
        });
        for fill in Vec::from_iter(elders.map(|it| it.fill)) {
            self.cx.engine.refuse(fill, Reason::Contended, out);
        }
    }

    pub(crate) fn resume_sweeps(&mut self, out: &mut Output) {
        for sweep in std::mem::take(&mut self.sweeps.unfunded) {
            if self.cx.engine.wants_funds(sweep.fill) {
                self.try_funding(sweep, out);
                self.follow_through(out);
            }
        }
    }
}
