//! No order that was escrowed after a switch was due trades with its offers (D13).
//!
//! A keeper's stop carries the time into its own book. A sender's takes a hop to get there, so it warns of the time
//! ahead, and later sales wait for its word. In case it is stalled for longer, it also refuses their picks.

use crate::accounts::AccountNo;
use crate::context::Context;
use crate::exchange::Exchange;
use harbourline_book::MOST_WARNINGS;
use harbourline_types::book::Entry;
use harbourline_types::{Account, ActionId, MarketId, Millis, Output, Side};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// When a switch's time was last moved, and to what.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Timing {
    pub set_at: Millis,
    pub due: Millis,
}

/// The time that each book has been warned of, for each owner.
pub type Warned = BTreeMap<(AccountNo, MarketId), Millis>;

impl Timing {
    /// `None` if a cancel that was sent with the setting could not have run by then. Such a switch waits as a cancel-all
    /// does, or a member that has read an order could set one of no time, and get out of its way (D10).
    pub fn due_in(self, cx: &Context, market: MarketId) -> Option<Millis> {
        let longest = cx.genesis.timings.longest_fence_ms();
        let trip = cx.engine.round_trip_to(cx.half(market).1).map_or(longest, |it| it.min(longest));
        let wait = trip + cx.genesis.cancel_wait(market).delay;
        Some(self.due).filter(|due| self.set_at.saturating_add(wait) <= *due)
    }
}

impl Exchange {
    /// Whether the switch of the bid `order` was due when an ask with this `date` was escrowed.
    pub(crate) fn was_due_by(&self, order: &ActionId, date: Millis) -> bool {
        let slot = (!self.purges.is_empty()).then(|| self.offers.slot_of(order)).flatten();
        let Some(offer) = slot.map(|slot| &self.offers[slot]) else { return false };
        self.purges.of(offer.owner).iter().any(|purge| {
            let due = purge.timing.and_then(|it| it.due_in(&self.cx, offer.market));
            due.is_some_and(|due| due <= date) && purge.covers_offer(offer)
        })
    }

    /// How long ahead a keeper is warned. No claim lasts longer, and its sender could not refuse that one's picks.
    fn lead_of_warnings(&self) -> Millis {
        self.cx.genesis.timings.longest_hold_ms()
    }

    pub(crate) fn next_warning(&self) -> Option<Millis> {
        let lead = self.lead_of_warnings();
        self.accounts.first_switch_after(self.cx.now + lead).map(|due| due - lead)
    }

    /// Comes before an order of `owner` is sent, which its book could otherwise run before it has any warning. Says
    /// whether the book then knows of all that it must.
    pub(crate) fn warn_ahead_of(
        &mut self,
        owner: Account,
        market: MarketId,
        out: &mut Output,
    ) -> bool {
        let soon = self.cx.now + self.lead_of_warnings();
        let timings = self.accounts.switches_of(&owner, soon);
        let due = timings.filter_map(|it| it.due_in(&self.cx, market)).min();
        let Some((due, account)) = due.and_then(|due| Some((due, self.accounts.find(&owner)?)))
        else {
            return true;
        };
        let has_room = self.purges.warned.len() < MOST_WARNINGS;
        if has_room && self.purges.warned.insert((account, market), due) != Some(due) {
            self.submit(Entry::Warning { market, owner, due: Some(due) }, out);
        }
        has_room
    }

    /// Tells the keepers that are in reach what has changed. It comes behind the stops of the switches that have fired.
    pub(crate) fn warn_keepers(&mut self, out: &mut Output) {
        let (cx, offers, mut wanted) = (&self.cx, &self.offers, Warned::new());
        let soon =
            self.accounts.switches_due_by(cx.now + self.lead_of_warnings()).take(MOST_WARNINGS);
        let each = soon.flat_map(|(owner, timing)| {
            offers.markets_of(owner).into_iter().map(move |market| (owner, market, timing))
        });
        for (owner, market, timing) in each.take(MOST_WARNINGS) {
            if let Some(due) = timing.due_in(cx, market).filter(|_| cx.half(market).0 == Side::Buy)
            {
                wanted
                    .entry((owner, market))
                    .and_modify(|first| *first = due.min(*first))
                    .or_insert(due);
            }
        }
        let told = &self.purges.warned;
        let over = told.keys().filter(|key| !wanted.contains_key(key)).map(|key| (*key, None));
        let new = wanted.iter().filter(|(key, due)| told.get(key) != Some(due));
        for ((account, market), due) in
            Vec::from_iter(over.chain(new.map(|(key, due)| (*key, Some(*due)))))
        {
            if self.reaches(self.cx.half(market).1) {
                self.purges.warned.remove(&(account, market));
                self.purges.warned.extend(due.map(|due| ((account, market), due)));
                self.submit(
                    Entry::Warning { market, owner: *self.accounts.key(account), due },
                    out,
                );
            }
        }
    }
}
