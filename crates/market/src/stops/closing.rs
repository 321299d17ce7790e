//! Takes a stop through each of its owner's markets, and tells its end (D13).
//!
//! A book ends the owner's offers in one step, and names none of them. Until then they may trade, and the
//! stop's end lists those trades. From then on they are dead here too (O11), and this group closes them
//! over as many commits as it takes to stall none. No market waits for another.

use crate::accounts::AccountNo;
use crate::bounds::WITHDRAWALS_PER_COMMIT;
use crate::exchange::Exchange;
use crate::offers::{Shelf, Slot};
use crate::stops::{Progress, Purge};
use crate::tables::Mark;
use harbourline_types::{Account, Finished, MarketId, Output, Party, Record};
use std::collections::BTreeSet;

/// Offers that a stop looks at in each of its markets and commits, however many others are under way.
const LEAST_LOOKS: usize = 4;

/// One owner's offers in one market.
type Stock = (AccountNo, MarketId);

impl Exchange {
    /// The stop with this `number` has taken effect in its book. A small one frees its funds now.
    pub(crate) fn finish_stop(&mut self, (owner, market): Stock, number: u64, out: &mut Output) {
        let is_meant =
            |purge: &Purge| purge.markets.get(&market) == Some(&Progress::InBook(number));
        let at = self.purges.of(owner).iter().position(is_meant).expect("a stop awaits its books");
        self.purges.get_mut(owner, at).markets.insert(market, Progress::Withdrawing(None));
        let closes = self.purges.closes_left.max(LEAST_LOOKS);
        self.withdraw_stopped((owner, market), (closes, closes), out);
        self.close_stopped((owner, market), at, LEAST_LOOKS, out);
        self.conclude_stop(owner, at, out);
    }

    /// Shares what is left of the commit's allowance among the owners, and then among their markets.
    pub(crate) fn continue_stops(&mut self, out: &mut Output) {
        for owner in Vec::from_iter(self.purges.deferring()) {
            while let Some(purge) = self.purges.take_deferred(owner) {
                self.finish_cancel_all(owner, purge, out);
            }
        }
        self.follow_through(out);
        let (owners, left_out) = self.purges.take_turns(&self.offers);
        let busy = Vec::from_iter(owners.iter().map(|owner| self.purges.busy_markets(*owner)));
        let sharers = busy.iter().filter(|markets| !markets.is_empty()).count();
        let all = (self.purges.closes_left, WITHDRAWALS_PER_COMMIT);
        for (owner, markets) in owners.into_iter().zip(busy) {
            let share = |all: usize| (all / (sharers * markets.len())).max(LEAST_LOOKS);
            for market in &markets {
                self.withdraw_stopped((owner, *market), (0, share(all.1)), out);
                let mut closes = share(all.0);
                for at in 0..self.purges.of(owner).len() {
                    closes -= self.close_stopped((owner, *market), at, closes, out);
                }
            }
            (0..self.purges.of(owner).len())
                .fold(0, |at, _| at + usize::from(!self.conclude_stop(owner, at, out)));
        }
        self.purges.left_out = self.purges.left_out.or(left_out);
        self.follow_through(out);
    }

    /// Answers the owner's stop `at` if all its orders have ended, and says whether it did.
    pub(super) fn conclude_stop(&mut self, owner: AccountNo, at: usize, out: &mut Output) -> bool {
        let Some(purge) = self.purges.conclude(owner, at, &self.offers) else { return false };
        self.tell_stop_done(*self.accounts.key(owner), purge, out);
        true
    }

    /// Looks at so many of an owner's offers, closes the first few that are stopped, and takes the rest of
    /// those out of the depth. They may lie among a million that are spared, so one pass serves all the
    /// stops that took effect before it began.
    fn withdraw_stopped(
        &mut self,
        (owner, market): Stock,
        (mut closes, mut looks): (usize, usize),
        out: &mut Output,
    ) {
        let Some((after, stops)) = self.purges.furthest_pass(owner, market) else { return };
        let sessions = stops.iter().map(|at| self.purges.of(owner)[*at].only_session());
        let sessions: Option<BTreeSet<_>> = sessions.collect();
        let (mut progress, mut cursor, mut enders) = (Progress::Closing(None), after, Vec::new());
        let next = self.offers.owned(owner, Shelf::only(market, false), after).take(looks + 1);
        for (key, slot) in Vec::from_iter(next) {
            if looks == 0 {
                progress = Progress::Withdrawing(cursor);
                break;
            }
            let offer = &self.offers[slot];
            let may_end = sessions.as_ref().is_none_or(|all| all.contains(&offer.serial.session()));
            let asked = if may_end { &stops[..] } else { &[] };
            enders.clear();
            for at in asked {
                let purge = self.purges.get_mut(owner, *at);
                match purge.covers_offer(offer) {
                    true => enders.push(*at),
                    false => purge.has_spared = true,
                }
            }
            self.end_stopped(slot, &enders, closes > 0, out);
            self.purges.closes_left = self.purges.closes_left.saturating_sub(closes.min(1));
            (closes, looks) = (closes.saturating_sub(1), looks.saturating_sub(asked.len().max(1)));
            cursor = Some(key);
        }
        for at in stops {
            self.purges.get_mut(owner, at).markets.insert(market, progress);
        }
    }

    /// Closes or withdraws an order for the owner's `stops`, if there are any. One that a fill holds, or
    /// that has no answer, is never just withdrawn.
    fn end_stopped(&mut self, slot: Slot, stops: &[usize], may_close: bool, out: &mut Output) {
        let (offer, Some(&first)) = (&self.offers[slot], stops.first()) else { return };
        let (owner, key, own) = (offer.owner, offer.key, self.purges.of(offer.owner));
        let (cause, mut is_news) = (own[first].cause(), offer.activity().closing.is_none());
        let is_told = |stop: &Purge| {
            stop.scope().covers(offer.serial) && !stop.unheard.contains(&offer.market)
        };
        if !stops.iter().any(|at| is_told(&own[*at])) && offer.is_closable() {
            // Its book has not heard, or took it for a later order since its session has been numbered anew.
            is_news = self.end_offer(slot, cause, out);
        } else if may_close || offer.is_arriving() || offer.activity().reserved > 0 || !is_news {
            self.close_order(slot, cause, out);
        } else {
            return self.offers.stop(slot);
        }
        self.purges.get_mut(owner, first).closed += u32::from(is_news);
        if self.offers.find(&key).is_some() {
            stops.iter().for_each(|at| self.purges.get_mut(owner, *at).closing.push(key));
        }
    }

    /// Looks at up to `most` withdrawn offers for the owner's stop `at`, and says how many.
    fn close_stopped(&mut self, stock: Stock, at: usize, most: usize, out: &mut Output) -> usize {
        let (owner, market) = stock;
        let progress = self.purges.of(owner)[at].markets.get(&market);
        let Some(&Progress::Closing(after)) = progress else { return 0 };
        let mut next = Vec::from_iter(
            self.offers.owned(owner, Shelf::only(market, true), after).take(most + 1),
        );
        let purge = self.purges.get_mut(owner, at);
        if next.len() > most {
            next.pop();
            purge
                .markets
                .insert(market, Progress::Closing(next.last().map(|last| last.0).or(after)));
        } else {
            purge.markets.remove(&market);
        }
        let (looks, cause) = (next.len(), purge.cause());
        next.retain(|(_, slot)| purge.covers_offer(&self.offers[*slot]));
        purge.closed += next.len() as u32;
        next.into_iter().for_each(|(_, slot)| self.close_order(slot, cause, out));
        self.purges.closes_left = self.purges.closes_left.saturating_sub(looks);
        looks
    }

    /// Catches up with the purges that have begun at `since` or later, after the others had their turn.
    pub(crate) fn follow_late_purges(&mut self, since: Mark, out: &mut Output) {
        if self.purges.all().any(|purge| purge.began >= since) {
            self.continue_stops(out);
            self.cx.waits.wake_by(self.cx.now);
        }
    }

    /// Answers a cancel-all whose orders have all ended. An account's switch has something to add only if
    /// it has listed fills, or if its orders have traded since it fired (D13).
    fn tell_stop_done(&mut self, owner: Account, purge: Purge, out: &mut Output) {
        let list = |((fill, order), lots)| Finished { fill, order, lots };
        let has_traded = purge.is_of_accounts_switch() && !purge.finished.is_empty();
        let (closed, finished) =
            (purge.closed, Vec::from_iter(purge.finished.into_iter().map(list)));
        match purge.id {
            Some(order) if finished.is_empty() => {
                self.acknowledge(Party { order, owner }, closed, out)
            }
            Some(id) => {
                self.actions.answer(&id, Record::StopDone { id, owner, closed, finished }, 0, out);
            }
            None if purge.has_listed || has_traded => {
                let stopped = purge.began.record(self.cx.group);
                out.push(Record::SwitchDone { owner, stopped, closed, finished });
            }
            None => {}
        }
    }
}
