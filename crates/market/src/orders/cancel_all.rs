//! Closes all of an account's offers, over as many commits as it takes to stall none.

use crate::accounts::AccountNo;
use crate::bounds::{MAX_WAITING, WITHDRAWALS_PER_COMMIT};
use crate::orders::admission::Verdict;
use crate::state::Exchange;
use crate::state::{Purge, Signing};
use harbourline_types::{Finished, MarketId, Output, Party, Reason, Record, Request};

/// Steps that a purge gets in each commit however many others are under way.
const LEAST_STEPS: usize = 4;
/// Offers in other markets that a purge may pass over for the price of one step.
const SKIPS_PER_STEP: usize = 64;

impl Exchange {
    pub(crate) fn cancel_all(
        &mut self,
        party: Party,
        market: Option<MarketId>,
        (request, position): (&Request, usize),
        out: &mut Output,
    ) -> Verdict {
        if market.is_some_and(|market| self.genesis.market(market).is_none()) {
            return Err(Reason::UnknownMarket);
        }
        let account = self.accounts.find(&party.owner);
        let purges = account.and_then(|account| self.core.purges.get(&account));
        if purges.is_some_and(|purges| purges.len() >= MAX_WAITING) {
            return Err(Reason::Overloaded);
        }
        let earlier = request.identified().take(position).map(|(id, _)| (&id).into()).collect();
        let signed = Signing::of(request, self.group, out.height());
        let purge =
            Purge { id: Some(party.order), market, signed, earlier, ..Purge::of_switch(out) };
        self.stop(party.owner, &purge, out);
        let Some(account) = account.filter(|_| self.has_funds(&party.owner)) else {
            self.acknowledge(party, 0, out);
            return Ok(());
        };
        self.core.waiting.insert(party.order, None);
        self.start_purge(account, purge, out);
        Ok(())
    }

    pub(crate) fn start_purge(&mut self, owner: AccountNo, purge: Purge, out: &mut Output) {
        let purges = self.core.purges.entry(owner).or_default();
        let at = purges.len();
        purges.push(purge);
        self.advance_purge(owner, at, (self.scratch.closes_left, 0), out);
    }

    /// Shares what is left of the commit's allowance among the purges under way.
    pub(crate) fn continue_purges(&mut self, out: &mut Output) {
        self.give_up_stopped_fills(out);
        self.note_stopped_takers(out);
        let scanning = self.core.purges.values().flatten().filter(|purge| purge.scanning).count();
        let share = |all: usize| (all / scanning.max(1)).max(LEAST_STEPS);
        let shares = (share(self.scratch.closes_left), share(WITHDRAWALS_PER_COMMIT));
        let counts = self.core.purges.iter().map(|(owner, purges)| (*owner, purges.len()));
        for (owner, count) in counts.collect::<Vec<_>>() {
            (0..count)
                .fold(0, |at, _| at + usize::from(self.advance_purge(owner, at, shares, out)));
        }
    }

    /// Whether a purge has work that an empty commit could do.
    pub(crate) fn is_purging(&self) -> bool {
        self.core.purges.values().flatten().any(|purge| purge.scanning)
    }

    /// Closes and withdraws so many offers for the owner's purge `at`, and says whether it goes on.
    fn advance_purge(
        &mut self,
        owner: AccountNo,
        at: usize,
        (closes, withdrawals): (usize, usize),
        out: &mut Output,
    ) -> bool {
        // The original stays in place meanwhile, so that the claims which this wakes see the stop.
        let mut purge = self.core.purges[&owner][at].clone();
        for _ in 0..closes.max(LEAST_STEPS) {
            if !purge.scanning {
                break;
            }
            self.scratch.closes_left = self.scratch.closes_left.saturating_sub(1);
            self.purge_next(owner, &mut purge, out);
        }
        self.withdraw_purged(owner, &mut purge, withdrawals, out);
        self.follow_through(out);
        while purge.closing.pop_if(|key| self.offers.find(key).is_none()).is_some() {}
        let purges = self.core.purges.entry(owner).or_default();
        purge.finished = std::mem::take(&mut purges[at].finished);
        if purge.scanning || !purge.closing.is_empty() || purge.takers > 0 {
            purges[at] = purge;
            return true;
        }
        purges.remove(at);
        if purges.is_empty() {
            self.core.purges.remove(&owner);
        }
        if let Some(order) = purge.id {
            self.core.waiting.remove(&order);
            let party = Party { order, owner: *self.accounts.key(owner) };
            self.answer_stop(party, purge, out);
        }
        false
    }

    fn answer_stop(&mut self, party: Party, purge: Purge, out: &mut Output) {
        let (Party { order: id, owner }, closed) = (party, purge.closed);
        let list = |((fill, order), lots)| Finished { fill, order, lots };
        let finished: Vec<_> = purge.finished.into_iter().map(list).collect();
        if finished.is_empty() {
            self.acknowledge(party, closed, out);
        } else {
            self.answer(&id, Record::StopDone { id, owner, closed, finished }, 0, out);
        }
    }

    fn purge_next(&mut self, owner: AccountNo, purge: &mut Purge, out: &mut Output) {
        purge.scanning = false;
        let found = self.offers.owned(owner, purge.cursor).take(SKIPS_PER_STEP).find(|next| {
            (purge.scanning, purge.cursor) = (true, Some(next.0));
            purge.market.is_none_or(|market| market == next.2)
        });
        let Some((key, slot, _)) =
            found.filter(|f| purge.covers(self.offers[f.1].placed(), |_| true))
        else {
            return;
        };
        purge.closed += u32::from(self.offers[slot].activity().closing.is_none());
        self.close(slot, purge.cause(), out);
        if self.offers.get(slot).is_some() {
            purge.closing.push(key);
        }
    }
}
