//! Begins a cancel-all or a fired switch (O8, D13).
//!
//! From its record on, no order that was signed before it is escrowed. It leaves alone a fill that has
//! opened, and lists it.

use crate::accounts::AccountNo;
use crate::accounts::stops::{Serial, Signing};
use crate::actions::{Stage, Verdict};
use crate::bounds::{LEAST_STOPS, STOPS};
use crate::exchange::Exchange;
use crate::offers::Slot;
use crate::sender::KEPT_BACK;
use crate::stops::{Progress, Purge};
use crate::tables::{Key, Mark};
use crate::trading::errands::Purpose;
use harbourline_types::book::{Entry, Stop};
use harbourline_types::limits::MAX_FINISHED;
use harbourline_types::{
    Account, Action, ActionId, FillId, KeyMark, MarketId, Output, Party, Reason, Record, Request,
    SignedRequest,
};
use std::collections::BTreeSet;

impl Exchange {
    pub(crate) fn cancel_all(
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
        let signer = KeyMark::of_signer(&party.owner, signed.request.signer);
        let signed = Signing::of(&signed.request, self.cx.group, out.height());
        let purge = Purge {
            id: Some(party.order),
            market,
            signed,
            signer,
            earlier,
            ..Purge::of_switch(out)
        };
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

    /// Bars the owner's earlier orders that have yet to be escrowed.
    pub(crate) fn stop(&mut self, owner: Account, purge: &mut Purge, out: &mut Output) {
        let Purge { id: by, market, signed, signer, .. } = *purge;
        let account = self.accounts.find(&owner);
        let under_way = account.map(|it| self.fills_under_way(it, purge)).unwrap_or_default();
        purge.has_listed = !under_way.is_empty();
        out.push(Record::Stopped { owner, market, by, under_way });
        self.accounts.note_stop(&self.cx, out.height(), owner, market, (signed.serial, signer));
        let is_meant = |id: ActionId, request: &Request, action: &Action| {
            let is_later = Serial::of(request.stamp).follows(signed.serial) == Some(true);
            action.limits().any(|limit| market.is_none_or(|market| market == limit.market))
                && (!is_later || purge.follows_in_request((&id).into()))
        };
        if let Some(account) = account {
            self.purges.beginning.spend(account, self.cx.waits.requests.held_by(&owner));
        }
        self.end_waiting(&owner, is_meant, Reason::Stopped, out);
    }

    /// Refuses an order that a stop has ended, or whose owner's switch is overdue.
    pub(crate) fn check_stops(
        &mut self,
        owner: &Account,
        order: &Action,
        signed: Signing,
    ) -> Verdict {
        self.accounts.check_stops(&self.cx, owner, order, signed)?;
        self.check_session(owner, signed)?;
        self.accounts.find_overdue(&self.cx, owner).map_or(Ok(()), |_| Err(Reason::Stopped))
    }

    /// The fills that hold an order which `purge` ends. A sweep that has its certificate has traded already.
    fn fills_under_way(&mut self, owner: AccountNo, purge: &Purge) -> Vec<FillId> {
        let sweeps = self.sweeps.staked.of_owner(owner).filter(|it| purge.awaits(it));
        let mut fills: BTreeSet<_> = sweeps.filter_map(|sweep| sweep.fill).collect();
        for offer in self.offers.in_fills(owner, purge.market) {
            let holders = &offer.activity().holders;
            self.purges.beginning.spend(owner, holders.len());
            if purge.covers(offer.placed(), |market| market == offer.market) {
                fills.extend(holders);
            }
        }
        fills.into_iter().take(MAX_FINISHED).collect()
    }

    /// Gives a stop to each book in which its owner has orders.
    pub(crate) fn enter_stop(&mut self, owner: AccountNo, mut purge: Purge, out: &mut Output) {
        // They share its serial with the orders behind it in its request, so no book can tell them apart.
        for key in &purge.earlier {
            self.trading.edits.stop(key, purge.market);
            let is_covered = |slot: &Slot| purge.covers_offer(&self.offers[*slot]);
            if let Some(slot) = self.offers.find(key).filter(is_covered) {
                purge.closed += u32::from(self.end_offer(slot, purge.cause(), out));
            }
        }
        if purge.timing.is_some() {
            // Its stop may pass them in their books.
            self.veto_edits(owner, |key, edit| purge.covers_edit(key, edit), Reason::Stopped, out);
        }
        let account = *self.accounts.key(owner);
        for market in self.offers.markets_of(owner) {
            if purge.market.is_none_or(|only| only == market) {
                let scope = purge.scope_in(&self.cx, market);
                let entry = Entry::Stop(Box::new(Stop { market, owner: account, scope }));
                let (_, number) = self.submit_for(entry, (owner, Purpose::Stop(market)), out);
                purge.markets.insert(market, Progress::InBook(number));
                purge.unheard.extend((number >= KEPT_BACK).then_some(market));
            }
        }
        self.purges.beginning.spend(owner, 1 + purge.markets.len());
        self.purges.count_sweeps(owner, &mut purge, &self.sweeps.staked);
        let at = self.purges.start(owner, purge);
        self.conclude_stop(owner, at, out);
    }

    /// Whether a stop of `owner` must wait for a later commit to begin. Its first never does (B5).
    pub(crate) fn must_defer_stop(&self, owner: AccountNo) -> bool {
        !(self.purges.beginning.has_room(owner, 0) && self.purges.deferred(owner).is_empty())
    }

    /// Whether `owner` has all the stops under way that it may have (B4).
    pub(super) fn has_share_of_stops(&self, owner: AccountNo) -> bool {
        STOPS.is_used(
            self.purges.of(owner).len() + self.purges.deferred(owner).len(),
            self.purges.len(),
        )
    }

    /// No pile of stops keeps out one for other markets of this group.
    pub(super) fn has_room_for_cancel_all(
        &self,
        owner: &Account,
        market: Option<MarketId>,
    ) -> bool {
        let Some(owner) = self.accounts.find(owner).filter(|it| self.has_share_of_stops(*it))
        else {
            return true;
        };
        let own = self.purges.of(owner).iter().chain(self.purges.deferred(owner));
        let alike = own.filter(|it| it.id.is_some() && it.market == market);
        market.is_none_or(|it| self.cx.serves(it)) && alike.take(LEAST_STOPS).count() < LEAST_STOPS
    }
}
