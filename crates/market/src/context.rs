//! What every part of the ledger works within: its network, the time, the streams to other groups,
//! and the list of what waits.

use crate::accounts::stops::Signing;
use crate::actions::Verdict;
use crate::bounds::Room;
use crate::citations::Citations;
use crate::clocks::Clocks;
use crate::money;
use crate::waiting::Waits;
use harbourline_commit::Engine;
use harbourline_types::{
    Action, ActionId, Atoms, Fee, Form, Genesis, GroupId, Input, Leg, Limit, Lots, MarketId,
    Millis, Open, Output, Pair, Party, Reason, Request, Rules, Side, limits, participants,
};
use std::sync::Arc;

/// The work of a request apart from its actions, or of a hint.
const INPUT_WORK: usize = 2;

#[derive(Clone)]
pub struct Context {
    pub genesis: Arc<Genesis>,
    pub group: GroupId,
    pub room: Room,
    /// The time of the last commit.
    pub now: Millis,
    /// The rules that history last named. A new or imported ledger has yet to name these (V1).
    pub rules: Option<Rules>,
    pub citations: Citations,
    pub clocks: Clocks,
    pub engine: Engine,
    pub listings: crate::Listings,
    pub waits: Waits,
}

impl Context {
    /// A market that has already been checked against the genesis file.
    pub fn market(&self, market: MarketId) -> Pair {
        self.genesis.pair(market)
    }

    /// The side of this group's offers in one of its markets, and the group with the other half.
    pub fn half(&self, market: MarketId) -> (Side, GroupId) {
        let Pair { base, quote, .. } = self.market(market);
        if base == self.group { (Side::Sell, quote) } else { (Side::Buy, base) }
    }

    /// The group that holds the escrow for a limit.
    pub fn payer_of(&self, limit: &Limit) -> GroupId {
        self.market(limit.market).paying_group(limit.side)
    }

    /// The group whose offers a leg claims.
    pub fn maker_of(&self, leg: &Leg) -> GroupId {
        self.market(leg.limit.market).paying_group(leg.limit.side.opposite())
    }

    /// The legs that claim this group's offers.
    pub fn made_here<'a>(&'a self, open: &'a Open) -> impl Iterator<Item = &'a Leg> {
        open.legs.iter().filter(|leg| self.maker_of(leg) == self.group)
    }

    /// Whether more than one group grants, so that the fill may wait in one while it holds offers
    /// in another.
    pub fn is_spanning(&self, open: &Open) -> bool {
        open.legs.windows(2).any(|pair| self.maker_of(&pair[0]) != self.maker_of(&pair[1]))
    }

    /// The lots of each leg that this group pays for.
    pub fn share(&self, legs: &[Leg]) -> Vec<Lots> {
        let pays = |leg: &Leg| self.payer_of(&leg.limit) == self.group;
        legs.iter().map(|leg| if pays(leg) { leg.limit.lots } else { 0 }).collect()
    }

    /// The escrow for so many lots of each checked leg; `None` if the sum overflows.
    pub fn stake_of(&self, legs: &[Leg], lots: &[Lots], fee: &Option<Fee>) -> Option<Atoms> {
        legs.iter().zip(lots).try_fold(0, |sum: Atoms, (leg, &lots)| {
            sum.checked_add(money::escrow(
                &self.genesis,
                &Limit { lots, ..leg.limit },
                fee.as_ref(),
            ))
        })
    }

    /// F6: whether a fill in this limit's market could open now.
    pub fn can_claim(&self, limit: &Limit) -> Verdict {
        self.check_open(limit.market)?;
        self.engine.admits(self.half(limit.market).1, self.now)
    }

    /// Refuses a new taker while a group of its fill is behind. Those that have been let in go on (F6).
    pub fn check_pace(&self, others: &[GroupId]) -> Verdict {
        let is_behind = |other: &GroupId| self.engine.is_behind(*other, others.len() > 1, self.now);
        if others.iter().any(is_behind) { Err(Reason::Overloaded) } else { Ok(()) }
    }

    /// A leg of an order that is escrowed now.
    pub fn leg(&self, claimant: Party, limit: Limit, offers: Vec<ActionId>) -> Leg {
        Leg { claimant, limit, offers, escrowed_at: self.now, post_only: false }
    }

    /// For how much of the group's uptime a citation is recent (O8).
    pub fn citation_life(&self) -> Millis {
        self.genesis.timings.admit_window_ms.saturating_mul(2).max(limits::CITATION_MS)
    }

    pub fn is_in_window(&self, admit_by: u64) -> bool {
        let ahead = admit_by.checked_sub(self.now);
        ahead.is_some_and(|ahead| ahead <= self.genesis.timings.admit_window_ms)
    }

    /// What `request` shows of when it was signed. If the action at `position` must cite a commit, that
    /// has to be one which this group has made.
    pub fn signing(
        &self,
        (request, position): (&Request, usize),
        out: &Output,
    ) -> Result<Signing, Reason> {
        if request.form != Form::Fifth {
            return Err(Reason::Unstamped);
        } else if request.must_cite(position) {
            self.citations.check_made(&request.seen, self.group)?;
        }
        // Any other citation is refused as stale, so these are spared a second look.
        Ok(match request.must_be_fresh(position) {
            true => Signing::of(request, self.group, out.height()),
            false => self.proven_signing(request),
        })
    }

    /// The same, where a citation that cannot be checked counts for nothing.
    pub fn proven_signing(&self, request: &Request) -> Signing {
        let seen = self.citations.proven(&request.seen, self.group);
        Signing { serial: harbourline_types::Serial::of(request.stamp), seen }
    }

    /// The last time at which this group funds an attempt at another group's sweep, unless that
    /// group's clock is behind.
    pub fn fundable_until(&self, sweep: &ActionId) -> Millis {
        sweep.admit_by.saturating_add(self.genesis.timings.retry_for_ms)
    }

    /// An action counts 1. A sweep's legs and named offers go to each of its groups.
    pub fn work_of(&self, input: &Input) -> Option<usize> {
        let of_action = |(_, action): &(u64, Action)| match action {
            Action::Sweep { legs, .. } => {
                let groups = participants(&self.genesis, legs.iter().map(|leg| leg.limit.market));
                let size: usize = legs.iter().map(|leg| 1 + leg.offers.len() / 2).sum();
                size * groups.map_or(1, |groups| groups.len())
            }
            _ => 1,
        };
        match input {
            Input::Request { request, .. } => {
                Some(INPUT_WORK + request.request.actions.iter().map(of_action).sum::<usize>())
            }
            Input::Match(_) => Some(INPUT_WORK),
            _ => None,
        }
    }
}
