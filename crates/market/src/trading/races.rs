//! Tells the losers of a race whether their offer has gone (D4).
//!
//! A book rules `InDoubt` on a take whose offer is all picked, since those lots may come back. The take's own
//! group is party to every fill that has them, and hears of each before that ruling. So it learns their ends as
//! soon as it can tell their winners. It says `OfferGone` once all have settled, and otherwise `Contended`.

use crate::exchange::Exchange;
use crate::offers::Slot;
use crate::trading::holds::Hold;
use harbourline_types::{ActionId, FillId, GroupId, Millis, Output, Reason, Side, Trade};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Races {
    /// By the other group of the market, and the offer. One that is decided stays until its commit ends, so that
    /// a crowd costs one search of the open fills.
    open: BTreeMap<(GroupId, ActionId), Race>,
    /// When picked lots last came back, in any market shared with each group.
    last_failed: BTreeMap<GroupId, Millis>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Race {
    since: Millis,
    /// Those that have lots of the offer, and have yet to settle.
    fills: Vec<FillId>,
    losers: Vec<Slot>,
}

impl Races {
    /// When the first of those who wait gives up. A quiet group would make no commit for that.
    pub fn next_timer(&self, patience: Millis) -> Option<Millis> {
        let awaited = self.open.values().filter(|race| !race.losers.is_empty());
        awaited.map(|race| race.since.saturating_add(patience)).min()
    }
}

/// Whether a claim that ends for `reason` was turned down by its book, and so had no pick.
pub(super) fn is_books_refusal(reason: Reason) -> bool {
    use Reason::*;
    matches!(
        reason,
        NotEnoughOffered
            | OfferGone
            | WrongOffer
            | Contended
            | SelfTrade
            | TooManyOffers
            | TooManyOpen
            | Expired
            | CancelledFirst
    )
}

impl Exchange {
    /// Follows the ruling that all of a take's offer is picked.
    pub(super) fn lose_race(&mut self, slot: Slot, offer: ActionId, out: &mut Output) {
        let (side, with) = self.cx.half(self.offers[slot].market);
        // Its book had heard of any failure from before the take came.
        let failed = self.trading.races.last_failed.get(&with);
        if failed.is_some_and(|time| *time >= self.offers[slot].escrowed_at) {
            return self.end_taking(slot, Some(Reason::Contended), out);
        }
        let mut race = self.trading.races.open.remove(&(with, offer)).unwrap_or_else(|| {
            let fills = match side {
                Side::Sell => self.keeper.fills.with_picks_of(&offer),
                Side::Buy => self.fills_of_ask(&offer),
            };
            Race { since: self.cx.now, fills, losers: Vec::new() }
        });
        let waits = !race.fills.is_empty();
        if let Some(arrival) = self.trading.arrivals.get_mut(slot).filter(|it| !it.is_ruled) {
            arrival.awaits_winner = waits;
            race.losers.extend(waits.then_some(slot));
        }
        self.trading.races.open.insert((with, offer), race);
        let reason = if waits { Reason::Contended } else { Reason::OfferGone };
        self.end_taking(slot, Some(reason), out);
    }

    /// The open fills in which a keeper has put `ask`: as a leg of its own, or in its grant of a claim.
    fn fills_of_ask(&self, ask: &ActionId) -> Vec<FillId> {
        let has_it = |(fill, hold): &(FillId, &Hold)| {
            let is_sold = |trade: &Trade| trade.offer.order == *ask;
            if fill.home == ask.group {
                hold.open.legs.iter().any(|leg| leg.claimant.order == *ask)
            } else {
                // The engine takes a whole extract first. So a claim may have ended there, and its end come next.
                // It knows no sweep's grants at any time, and a sweep's end tells no race.
                let granted = self.cx.engine.granted_by(*fill, ask.group);
                self.cx.half(hold.open.legs[0].limit.market) == (Side::Buy, ask.group)
                    && granted.map_or(!self.sweeps.has(*fill), |trades| trades.iter().any(is_sold))
            }
        };
        self.trading.holds.iter().filter(has_it).map(|(fill, _)| fill).collect()
    }

    /// A fill has ended. If it has left picked lots unsettled, that must be noted first.
    pub(super) fn follow_winner(&mut self, fill: FillId, with: GroupId) {
        let mut losers = Vec::new();
        for (_, race) in self.trading.races.open.iter_mut().filter(|(key, _)| key.0 == with) {
            race.fills.retain(|other| *other != fill);
            if race.fills.is_empty() {
                losers.append(&mut race.losers);
            }
        }
        self.answer_losers(losers, Reason::OfferGone);
    }

    /// Picked lots go back to a book that is shared `with` this group. Whose they are is not always known here.
    pub(crate) fn note_failed_picks(&mut self, with: GroupId) {
        self.trading.races.last_failed.insert(with, self.cx.now);
        let races = self.trading.races.open.extract_if(.., |key, _| key.0 == with);
        let losers = races.flat_map(|(_, race)| race.losers).collect();
        self.answer_losers(losers, Reason::Contended);
    }

    /// After a commit's inputs. A loser's escrow does not wait for a fill that is in doubt (D18).
    pub(crate) fn give_up_races(&mut self, out: &mut Output) {
        let (cx, patience) = (&self.cx, self.cx.genesis.timings.longest_end_ms());
        let races = self.trading.races.open.extract_if(.., |(with, _), race| {
            race.losers.is_empty()
                || cx.now >= race.since.saturating_add(patience)
                || cx.engine.admits(*with, cx.now) == Err(Reason::GroupUnreachable)
        });
        let losers = races.flat_map(|(_, race)| race.losers).collect();
        self.answer_losers(losers, Reason::Contended);
        self.follow_through(out);
    }

    fn answer_losers(&mut self, losers: Vec<Slot>, reason: Reason) {
        for slot in losers {
            let arrival = self.trading.arrivals.get_mut(slot).expect("a loser waits for this");
            (arrival.awaits_winner, arrival.failure) = (false, Some(reason));
            self.offers.stir(slot);
        }
    }
}
