//! An end whose fence has passed still waits behind the claims that came by then (J7).

use crate::accounts::AccountNo;
use crate::book::owners::Pick;
use crate::bounds::ENDS_PER_COMMIT;
use crate::endings::{End, Ending};
use crate::exchange::Exchange;
use crate::tables::Key;
use crate::waits::ForTies;
use harbourline_types::{CloseCause, FillId, MarketId, Millis, Output, Party};
use std::collections::BTreeMap;

/// For each owner and market, when the first claim came that queues on one of those offers.
type Queued = BTreeMap<(AccountNo, MarketId), Millis>;

impl Exchange {
    /// Carries out the ends whose turn it is. One may be what another waits for.
    pub(crate) fn run_ends(&mut self, out: &mut Output) {
        self.endings.pass_fences(self.cx.now);
        let mut room = ENDS_PER_COMMIT;
        while !self.endings.due.is_empty() && room > 0 {
            let (room_before, mut queued) = (room, None);
            for _ in 0..self.endings.due.len() {
                let Some(ending) = self.endings.due.pop_front() else { break };
                if room == 0 || self.must_wait(&ending, &mut queued) {
                    self.endings.due.push_back(ending);
                } else {
                    room -= 1;
                    self.take_turn(ending, out);
                    self.follow_through(out);
                }
            }
            if room == room_before {
                break;
            }
        }
    }

    /// Asks for another commit if this one has left an end that has nothing to wait for.
    pub(crate) fn note_free_ends(&mut self) {
        let mut queued = None;
        self.endings.is_behind = self.endings.due.iter().any(|it| !self.must_wait(it, &mut queued));
    }

    /// The time at which an empty commit would next let an end go on.
    pub(crate) fn next_end(&self) -> Option<Millis> {
        let (endings, hold) = (&self.endings, self.cx.genesis.timings.longest_hold_ms());
        let held = endings.due.iter().map(|it| it.fence.time + hold).filter(|at| *at > self.cx.now);
        let behind = endings.is_behind.then_some(self.cx.now);
        held.take(1).chain(behind).chain(endings.next_fence()).min()
    }

    fn take_turn(&mut self, ending: Ending, out: &mut Output) {
        let (group, owner) = (self.cx.group, ending.owner);
        if let End::Replacement(id) = ending.end
            && !self.go_on_replacing(owner, id, out)
        {
            return self.endings.due.push_back(ending);
        }
        self.endings.count(&ending, (1, 0));
        match ending.end {
            End::Cancel { id, order } => {
                let party = Party { order: id.id(group), owner: *self.accounts.key(owner) };
                self.finish_cancel(party, &order.id(group), out);
            }
            End::Replacement(_) => {}
            End::CancelAll(purge) => self.finish_cancel_all(owner, *purge, out),
            End::SelfTrade(order) => {
                if let Some(slot) = self.offers.find(&order) {
                    self.close(slot, CloseCause::SelfTrade, out);
                }
            }
            End::Setting(number) => {
                if let Some(due) = self.endings.take_setting(owner, number) {
                    self.finish_setting(owner, due, out);
                }
            }
        }
    }

    fn must_wait(&self, ending: &Ending, queued: &mut Option<Queued>) -> bool {
        let (owner, due) = (ending.owner, ending.fence.time);
        let order = match &ending.end {
            End::Replacement(id) => match self.endings.successor(owner, *id) {
                Some(successor) if successor.has_vacated() => return self.awaits_fills(successor),
                successor => successor.map(|it| it.old),
            },
            End::Cancel { order, .. } | End::SelfTrade(order) => Some(*order),
            End::CancelAll(_) | End::Setting(_) => None,
        };
        if order.is_some_and(|order| self.endings.successor(owner, order).is_some()) {
            return true;
        }
        let first_claim = match (order, &ending.end) {
            (Some(order), _) => self.first_claim_on(&order),
            (None, End::CancelAll(purge)) => self.first_claim_of(owner, purge.market, queued),
            (None, _) => self.first_claim_of(owner, None, queued),
        };
        // An order that goes on in fill after fill must not keep offers from their owners for good.
        first_claim.is_some_and(|since| since <= due)
            && self.cx.now < due + self.cx.genesis.timings.longest_hold_ms()
    }

    /// When the first of these claims came that has yet to be answered.
    fn first_of(&self, mut claims: impl Iterator<Item = FillId>) -> Option<Millis> {
        let is_open = |fill: &FillId| self.claims.holds().get(fill).is_some_and(|it| it.owes_grant);
        claims.find_map(|fill| self.cx.engine.undecided_since(fill).filter(|_| is_open(&fill)))
    }

    /// The same, of the claims that wait in `market` and have no place on an offer yet.
    fn first_claim_in(&self, market: MarketId) -> Option<Millis> {
        let in_line = self.claims.line_since(market);
        let sheltered = self.first_of(self.cx.waits.waiters(ForTies(market)).map(|it| it.fill));
        in_line.into_iter().chain(sheltered).min()
    }

    /// The same, of the claims that may yet take the offer `order`.
    fn first_claim_on(&self, order: &Key) -> Option<Millis> {
        let offer = &self.offers[self.offers.find(order)?];
        let queued = self.first_of(offer.activity().queue.iter().copied());
        queued.into_iter().chain(self.first_claim_in(offer.market)).min()
    }

    /// The same, for any offer of `owner` in one market or in all.
    fn first_claim_of(
        &self,
        owner: AccountNo,
        only: Option<MarketId>,
        queued: &mut Option<Queued>,
    ) -> Option<Millis> {
        let is_meant = |market: MarketId| only.is_none_or(|only| only == market);
        let has_offers = |market: &MarketId| {
            let pick = Pick { market: Some(*market), skips_stopped: true };
            is_meant(*market) && self.offers.owned(owner, pick, None).next().is_some()
        };
        let lines = self.claims.lines.markets().into_iter();
        let markets = lines.chain(self.cx.waits.causes().map(|ForTies(market)| market));
        let waiting = markets.filter(has_offers).filter_map(|market| self.first_claim_in(market));
        let queued = queued.get_or_insert_with(|| self.queued_claims());
        let own = queued.range((owner, MarketId(0))..=(owner, MarketId(u16::MAX)));
        waiting.chain(own.filter(|((_, it), _)| is_meant(*it)).map(|(_, since)| *since)).min()
    }

    fn queued_claims(&self) -> Queued {
        let mut queued = Queued::new();
        for (fill, hold) in self.claims.holds().iter().filter(|(_, it)| !it.places.is_empty()) {
            let Some(since) = self.cx.engine.undecided_since(*fill) else { continue };
            for offer in hold.places.iter().map(|(slot, _)| &self.offers[*slot]) {
                let first = queued.entry((offer.owner, offer.market)).or_insert(since);
                *first = since.min(*first);
            }
        }
        queued
    }
}
