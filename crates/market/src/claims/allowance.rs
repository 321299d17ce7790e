//! A claim's work is the offers that it visits. No trader may use up a commit, and claims still
//! have their answers in the order in which they came (B2).

use crate::bounds::{
    CLAIM_LOOKS_PER_COMMIT, CLAIM_WORK_PER_COMMIT, LEAST_OFFERS, LONG_CLAIM_WORK_PER_COMMIT,
    SPENT_OFFERS,
};
use crate::claims::Desk;
use crate::claims::hold::Hold;
use crate::claims::plan::{Decision, Reach};
use crate::claims::shelter::Wanted;
use crate::tables::Lookup;
use harbourline_types::limits::MAX_TRADES;
use harbourline_types::{Account, FillKind, MarketId, Reason};
use std::cell::Cell;

/// The offers that this commit's claims have visited.
#[derive(Clone, Debug, Default)]
pub struct ClaimWork {
    pub all: usize,
    /// Those past each claim's first few.
    pub long: usize,
    pub by_owner: Lookup<Account, usize>,
    /// The offers that they have looked at only so as not to pass them (M7).
    pub looks: Cell<usize>,
    /// In a market with many waiters, what they could take (C7).
    pub wanted: Lookup<MarketId, Wanted>,
}

impl Desk<'_> {
    /// How many offers a claim may use now, and what becomes of it if it needs more.
    pub(super) fn reach(&self, hold: &Hold) -> Reach {
        let whole = Reach { offers: MAX_TRADES, past_it: Decision::Refuse(Reason::TooManyOffers) };
        let work = &self.claims.work;
        if work.all == 0 {
            return whole;
        }
        let market = self.cx.made_here(&hold.open).next().unwrap_or(hold.first_leg()).limit.market;
        let own = work.by_owner.get(&hold.first_leg().claimant.owner).copied().unwrap_or(0);
        let (waits, dies) = (Decision::Defer(market), Decision::Refuse(Reason::Contended));
        let has_share = own > 0 && work.long < LONG_CLAIM_WORK_PER_COMMIT || own >= MAX_TRADES;
        let is_match = hold.open.kind == FillKind::Match;
        if work.all >= CLAIM_WORK_PER_COMMIT {
            Reach { offers: if is_match { LEAST_OFFERS } else { 0 }, past_it: waits }
        } else if has_share && hold.is_all_or_none() {
            Reach { offers: MAX_TRADES.saturating_sub(own).max(SPENT_OFFERS), past_it: dies }
        } else if work.long >= LONG_CLAIM_WORK_PER_COMMIT && !is_match {
            Reach { offers: LEAST_OFFERS, past_it: waits }
        } else {
            whole
        }
    }

    pub(super) fn charge_look(&self) {
        self.claims.work.looks.update(|looks| looks + 1);
    }

    /// Whether a claim may look at the offers that are briefly out of a market's book. It always may at a few.
    pub(super) fn may_look(&self, market: MarketId) -> bool {
        self.claims.work.looks.get() < CLAIM_LOOKS_PER_COMMIT
            || self.barriers(market).nth(LEAST_OFFERS).is_none()
                && self.coming_in(market).nth(LEAST_OFFERS).is_none()
    }

    pub(super) fn charge_claim(&mut self, owner: Account, offers: usize) {
        let (work, offers) = (&mut self.claims.work, offers.max(1));
        work.all += offers;
        work.long += offers.saturating_sub(LEAST_OFFERS);
        *work.by_owner.enter(owner) += offers;
    }
}
