//! Closes all of an account's offers, over as many commits as it takes to stall none.

use crate::accounts::AccountNo;
use crate::accounts::stops::Signing;
use crate::actions::{Stage, Verdict};
use crate::book::owners::Pick;
use crate::endings::End;
use crate::exchange::Exchange;
use crate::purges::Purge;
use crate::tables::{Key, Mark};
use harbourline_types::{MarketId, Output, Party, Reason, SignedRequest};

/// Steps that a purge gets in each commit however many others are under way.
const LEAST_STEPS: usize = 4;

impl Exchange {
    pub(super) fn cancel_all(
        &mut self,
        party: Party,
        market: Option<MarketId>,
        (signed, position): (&SignedRequest, usize),
        out: &mut Output,
    ) -> Verdict {
        let exists = |it| self.cx.genesis.founding_market(it).is_some() || self.cx.serves(it);
        if market.is_some_and(|market| !exists(market)) {
            return Err(Reason::UnknownMarket);
        } else if market.is_some_and(|market| self.has_successor(market)) {
            return Err(Reason::MarketDelisted);
        }
        let account = self.accounts.find(&party.owner);
        if !self.has_room_for_cancel_all(&party.owner, market) {
            return Err(Reason::Overloaded);
        }
        let before = signed.ids().iter().zip(&signed.request.actions).take(position);
        let mut earlier: Vec<Key> =
            before.filter(|(_, it)| it.1.is_order()).map(|it| it.0.into()).collect();
        earlier.sort_unstable();
        let signed = Signing::of(&signed.request, self.cx.group, out.height());
        let purge =
            Purge { id: Some(party.order), market, signed, earlier, ..Purge::of_switch(out) };
        match account.and_then(|it| Some((it, self.guard_of_stop(it, market)?))) {
            Some((account, guard)) => {
                self.endings.begin(account, End::CancelAll(purge.into()), guard, out);
                self.actions.go_on(&party.order, Stage::Ending);
            }
            None => match account.filter(|account| self.must_defer_stop(*account)) {
                Some(account) => {
                    self.purges.defer(account, purge);
                    self.actions.go_on(&party.order, Stage::Ending);
                }
                None => self.cancel_all_now(party, purge, out),
            },
        }
        Ok(())
    }

    /// Goes on with a cancel-all whose turn has come (J7).
    pub(crate) fn finish_cancel_all(&mut self, owner: AccountNo, purge: Purge, out: &mut Output) {
        let purge = Purge { began: Mark::next(out), ..purge };
        let Some(order) = purge.id else { return };
        self.actions.resume(&order);
        let party = Party { order, owner: *self.accounts.key(owner) };
        self.cancel_all_now(party, purge, out);
    }

    fn cancel_all_now(&mut self, party: Party, mut purge: Purge, out: &mut Output) {
        self.stop(party.owner, &mut purge, out);
        match self.accounts.find(&party.owner).filter(|_| self.accounts.has_funds(&party.owner)) {
            Some(account) => {
                self.actions.go_on(&party.order, Stage::Stopping);
                self.start_purge(account, purge, out);
            }
            None => self.acknowledge(party, 0, out),
        }
    }

    pub(crate) fn start_purge(&mut self, owner: AccountNo, mut purge: Purge, out: &mut Output) {
        if self.cx.genesis.has_one_book() {
            return self.enter_stop(owner, purge, out);
        }
        self.stop_successors(owner, &purge);
        self.purges.count_takers(owner, &mut purge, &self.takers);
        let at = self.purges.start(owner, purge);
        self.advance_purge(owner, at, (self.purges.closes_left, 0), out);
    }

    /// Shares what is left of the commit's allowance among the accounts, and then among their purges.
    pub(crate) fn continue_purges(&mut self, out: &mut Output) {
        if self.cx.genesis.has_one_book() {
            return self.continue_stops(out);
        }
        let (owners, left_out) = self.purges.take_turns(&self.offers);
        let (closes, withdrawals) = (self.purges.closes_left, self.withdrawals());
        let closes = self.purges.shares(&owners, closes, |purge| purge.scanning);
        let shares: Vec<_> = closes
            .zip(self.purges.shares(&owners, withdrawals, |purge| purge.withdrawing))
            .collect();
        for (owner, (closes, withdrawals)) in owners.into_iter().zip(shares) {
            let shares = (closes, withdrawals.max(LEAST_STEPS));
            self.withdraw_lapsed(owner, shares.1, out);
            (0..self.purges.of(owner).len())
                .fold(0, |at, _| at + usize::from(self.advance_purge(owner, at, shares, out)));
        }
        self.purges.left_out = self.purges.left_out.or(left_out);
    }

    /// Catches up with the purges that have begun at `since` or later, after the others had their turn.
    pub(crate) fn follow_late_purges(&mut self, since: Mark, out: &mut Output) {
        if self.purges.all().any(|purge| purge.began >= since) {
            self.continue_purges(out);
            self.cx.waits.wake_by(self.cx.now);
        }
    }

    /// Closes and withdraws so many offers for the owner's purge `at`, and says whether it goes on.
    fn advance_purge(
        &mut self,
        owner: AccountNo,
        at: usize,
        (closes, withdrawals): (usize, usize),
        out: &mut Output,
    ) -> bool {
        let mut purge = self.purges.borrow(owner, at);
        for _ in 0..closes.max(LEAST_STEPS) {
            if !purge.scanning {
                break;
            }
            self.purges.closes_left = self.purges.closes_left.saturating_sub(1);
            self.purge_next(owner, &mut purge, out);
        }
        self.withdraw_purged(owner, &mut purge, withdrawals, out);
        self.follow_through(out);
        self.purges.give_back(owner, at, purge);
        let Some(purge) = self.purges.conclude(owner, at, &self.offers) else { return true };
        self.tell_stop_done(*self.accounts.key(owner), purge, out);
        false
    }

    fn purge_next(&mut self, owner: AccountNo, purge: &mut Purge, out: &mut Output) {
        let pick = Pick { skips_stopped: false, ..purge.pick() };
        let found = self.offers.owned(owner, pick, purge.cursor).next();
        purge.scanning = found.is_some();
        purge.cursor = found.map(|it| it.0).or(purge.cursor);
        let Some((key, slot, _)) =
            found.filter(|f| purge.covers(self.offers[f.1].placed(), |_| true))
        else {
            purge.has_spared |= found.is_some();
            return;
        };
        purge.closed += u32::from(self.offers[slot].activity().closing.is_none());
        self.close(slot, purge.cause(), out);
        if self.offers.get(slot).is_some() {
            purge.closing.push(key);
        }
    }

    /// Withdraws up to `count` of the offers that a purge has yet to reach.
    fn withdraw_purged(
        &mut self,
        owner: AccountNo,
        purge: &mut Purge,
        count: usize,
        out: &mut Output,
    ) {
        purge.withdrawing &= purge.scanning;
        if !purge.withdrawing || purge.is_of_session() {
            return;
        }
        let after = purge.withdrawn_to();
        let next: Vec<_> = self.offers.owned(owner, purge.pick(), after).take(count).collect();
        purge.withdrawing = next.len() == count;
        for (key, slot, market) in next {
            purge.withdrawn_through = Some(key);
            let offer = &self.offers[slot];
            if purge.covers(offer.placed(), |it| it == market) {
                purge.closed += u32::from(offer.standing().held);
                self.withdraw_offer(slot, purge.cause(), out);
            } else {
                purge.has_spared = true;
            }
        }
    }
}
