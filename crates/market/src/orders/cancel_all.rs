//! Closes all of an account's offers, over as many commits as it takes to stall none.

use crate::accounts::AccountNo;
use crate::bounds::MAX_WAITING;
use crate::orders::admission::Verdict;
use crate::state::Exchange;
use crate::state::Purge;
use crate::tables::Mark;
use harbourline_types::{ActionId, CloseCause, MarketId, Output, Party, Reason};

/// Steps that a purge gets in each commit however many others are under way.
const LEAST_STEPS: usize = 4;
/// Offers in other markets that a purge may pass over for the price of one step.
const SKIPS_PER_STEP: usize = 64;

impl Exchange {
    pub(crate) fn cancel_all(
        &mut self,
        party: Party,
        market: Option<MarketId>,
        out: &mut Output,
    ) -> Verdict {
        if market.is_some_and(|market| self.genesis.market(market).is_none()) {
            return Err(Reason::UnknownMarket);
        }
        let Some(account) = self.accounts.find(&party.owner) else {
            self.stop_waiting_orders(&party.owner, market, out);
            self.acknowledge(party, 0, out);
            return Ok(());
        };
        if self.core.purges.get(&account).is_some_and(|purges| purges.len() >= MAX_WAITING) {
            return Err(Reason::Overloaded);
        }
        self.core.waiting.insert(party.order, None);
        self.start_purge(account, Some(party.order), market, out);
        Ok(())
    }

    pub(crate) fn start_purge(
        &mut self,
        account: AccountNo,
        id: Option<ActionId>,
        market: Option<MarketId>,
        out: &mut Output,
    ) {
        let owner = *self.accounts.key(account);
        self.stop_waiting_orders(&owner, market, out);
        let (began, closing) = (Mark::next(out), Vec::new());
        let purge = Purge { id, market, began, cursor: None, scanning: true, closed: 0, closing };
        self.advance_purge(account, purge, self.scratch.closes_left, out);
    }

    /// Shares what is left of the commit's allowance among the purges under way.
    pub(crate) fn continue_purges(&mut self, out: &mut Output) {
        let scanning = self.core.purges.values().flatten().filter(|purge| purge.scanning).count();
        let share = self.scratch.closes_left / scanning.max(1);
        for (account, purges) in std::mem::take(&mut self.core.purges) {
            purges.into_iter().for_each(|purge| self.advance_purge(account, purge, share, out));
        }
    }

    /// Whether a purge has work that an empty commit could do.
    pub(crate) fn is_purging(&self) -> bool {
        self.core.purges.values().flatten().any(|purge| purge.scanning)
    }

    fn advance_purge(
        &mut self,
        owner: AccountNo,
        mut purge: Purge,
        steps: usize,
        out: &mut Output,
    ) {
        for _ in 0..steps.max(LEAST_STEPS) {
            if !purge.scanning {
                break;
            }
            self.scratch.closes_left = self.scratch.closes_left.saturating_sub(1);
            self.purge_next(owner, &mut purge, out);
        }
        self.follow_through(out);
        while purge.closing.pop_if(|key| self.offers.find(key).is_none()).is_some() {}
        if purge.scanning || !purge.closing.is_empty() {
            self.core.purges.entry(owner).or_default().push(purge);
        } else if let Some(order) = purge.id {
            self.core.waiting.remove(&order);
            let party = Party { order, owner: *self.accounts.key(owner) };
            self.acknowledge(party, purge.closed, out);
        }
    }

    fn purge_next(&mut self, owner: AccountNo, purge: &mut Purge, out: &mut Output) {
        purge.scanning = false;
        let found = self.offers.owned(owner, purge.cursor).take(SKIPS_PER_STEP).find(|next| {
            (purge.scanning, purge.cursor) = (true, Some(next.0));
            purge.market.is_none_or(|market| market == next.2)
        });
        let Some((key, slot, _)) = found.filter(|f| self.offers[f.1].receipt < purge.began) else {
            return;
        };
        purge.closed += u32::from(self.offers[slot].activity().closing.is_none());
        let cause = purge.id.map_or(CloseCause::DeadMansSwitch, |_| CloseCause::CancelAll);
        self.close(slot, cause, out);
        if purge.id.is_some() && self.offers.get(slot).is_some() {
            purge.closing.push(key);
        }
    }
}
