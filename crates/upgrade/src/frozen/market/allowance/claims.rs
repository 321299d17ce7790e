//! A claim's work is the offers that it visits. No trader may use up a commit, and claims still
//! have their answers in the order in which they came (B2).

use crate::frozen::market::accounts::AccountNo;
use crate::frozen::market::bounds::{
    CLAIM_WORK_PER_COMMIT, LEAST_OFFERS, LONG_CLAIM_WORK_PER_COMMIT, SPENT_OFFERS,
};
use crate::frozen::market::claims::plan::{Decision, Reach};
use crate::frozen::market::state::{Exchange, Hold, Timer};
use harbourline_types::{Account, ActionId, MarketId, Output, Reason, Rule, limits::MAX_TRADES};

impl Exchange {
    /// How many offers a claim may use now, and what becomes of it if it needs more.
    pub fn reach(&self, hold: &Hold) -> Reach {
        let whole = Reach { offers: MAX_TRADES, past_it: Decision::Refuse(Reason::TooManyOffers) };
        let work = &self.scratch.claim_work;
        if work.all == 0 || !self.core.rules.has(Rule::CommitBudget) {
            return whole;
        }
        let market = self.made_here(&hold.open).next().unwrap_or(hold.first_leg()).limit.market;
        let own = work.by_owner.get(&hold.first_leg().claimant.owner).copied().unwrap_or(0);
        let (waits, dies) = (Decision::Defer(market), Decision::Refuse(Reason::Contended));
        if work.all >= CLAIM_WORK_PER_COMMIT {
            Reach { offers: 0, past_it: waits }
        } else if own > 0 && work.long < LONG_CLAIM_WORK_PER_COMMIT || own >= MAX_TRADES {
            Reach { offers: MAX_TRADES.saturating_sub(own).max(SPENT_OFFERS), past_it: dies }
        } else if work.long >= LONG_CLAIM_WORK_PER_COMMIT {
            Reach { offers: LEAST_OFFERS, past_it: waits }
        } else {
            whole
        }
    }

    pub fn charge_claim(&mut self, owner: Account, offers: usize) {
        let (work, offers) = (&mut self.scratch.claim_work, offers.max(1));
        work.all += offers;
        work.long += offers.saturating_sub(LEAST_OFFERS);
        *work.by_owner.entry(owner).or_default() += offers;
    }

    fn line_of(&self, taker: &ActionId) -> (AccountNo, MarketId) {
        let taker = &self.core.takers[taker];
        (taker.owner, taker.open.legs[0].limit.market)
    }

    /// Opens an ioc's next fill once its trader's earlier ones have ended. Side by side they would
    /// only share one allowance, in far more fills.
    pub fn continue_in_turn(&mut self, order: ActionId, out: &mut Output) {
        if out.rules().has(Rule::CommitBudget) {
            let line = self.core.continuing.entry(self.line_of(&order)).or_default();
            if line.front() != Some(&order) {
                line.push_back(order);
            }
            if line.front() != Some(&order) {
                return;
            }
        }
        self.attempt(order, out);
    }

    /// Lets the next in line go on, if it was this taker's turn.
    pub fn pass_turn(&mut self, order: &ActionId) {
        let key = self.line_of(order);
        let Some(line) = self.core.continuing.get_mut(&key) else { return };
        if line.pop_front_if(|first| first == order).is_some() {
            match line.front() {
                Some(next) => _ = self.core.timers.insert((self.core.now, Timer::Retry(*next))),
                None => _ = self.core.continuing.remove(&key),
            }
        }
    }
}
