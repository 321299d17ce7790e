//! Closes all of an account's offers, over as many commits as it takes to stall none.

use crate::accounts::AccountNo;
use crate::accounts::stops::Signing;
use crate::actions::{Stage, Verdict};
use crate::exchange::Exchange;
use crate::purges::Purge;
use crate::tables::{Key, Mark};
use harbourline_types::{MarketId, Output, Party, Reason, SignedRequest};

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
        match account.filter(|account| self.must_defer_stop(*account)) {
            Some(account) => {
                self.purges.defer(account, purge);
                self.actions.go_on(&party.order, Stage::Ending);
            }
            None => self.cancel_all_now(party, purge, out),
        }
        Ok(())
    }

    /// Goes on with a cancel-all for which a commit now has room (B5).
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
                self.enter_stop(account, purge, out);
            }
            None => self.acknowledge(party, 0, out),
        }
    }

    /// Catches up with the purges that have begun at `since` or later, after the others had their turn.
    pub(crate) fn follow_late_purges(&mut self, since: Mark, out: &mut Output) {
        if self.purges.all().any(|purge| purge.began >= since) {
            self.continue_stops(out);
            self.cx.waits.wake_by(self.cx.now);
        }
    }
}
