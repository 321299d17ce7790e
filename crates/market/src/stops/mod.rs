//! Cancel-alls and fired switches (O8). Each ends every order that was signed before it: on its way here,
//! waiting, or in a book. It is kept here, as a [`Purge`], until the last of those has ended.

mod allowance;
mod beginning;
mod closing;
mod due;
mod founders;
mod purge;
mod session_switches;
mod switches;
mod trades;

pub use due::Timing;
pub use purge::{Placed, Progress, Purge};

use crate::accounts::{AccountNo, Accounts};
use crate::bounds::{CLOSES_PER_COMMIT, PURGES_PER_COMMIT};
use crate::context::Context;
use crate::offers::{Offer, Offers, Shelf};
use crate::sweeps::{Staked, Sweep};
use crate::tables::{Key, Mark};
use allowance::Allowance;
use harbourline_types::{ActionId, Finished, Height, Lots, MarketId, Terms};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use trades::{Traded, Trades};

/// The cancel-alls and fired switches that are at work.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Purges {
    by_owner: BTreeMap<AccountNo, Vec<Purge>>,
    /// The cancel-alls for which no commit has yet had room, oldest first. No list is empty (B5).
    deferred: BTreeMap<AccountNo, Vec<Purge>>,
    /// Of both.
    count: usize,
    trades: Trades,
    warned: due::Warned,
    pub roll_call: founders::RollCall,
    /// The sweeps, which have been stopped since the last look at them.
    stopped_sweeps: BTreeSet<ActionId>,
    /// The first owner for which the last commit had no room.
    pub left_out: Option<AccountNo>,
    /// This commit's work on stops that begin, and on those that end.
    #[serde(skip)]
    pub beginning: Allowance,
    #[serde(skip)]
    ending: Allowance,
    /// How many more orders they may close in this commit.
    #[serde(skip)]
    pub closes_left: usize,
}

impl Purges {
    pub fn begin_commit(&mut self) {
        (self.beginning, self.ending) = Default::default();
        self.closes_left = CLOSES_PER_COMMIT;
    }

    pub fn len(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.by_owner.is_empty()
    }

    pub fn all(&self) -> impl Iterator<Item = &Purge> {
        self.by_owner.values().flatten()
    }

    pub fn of(&self, owner: AccountNo) -> &[Purge] {
        self.by_owner.get(&owner).map_or(&[], Vec::as_slice)
    }

    pub fn deferred(&self, owner: AccountNo) -> &[Purge] {
        self.deferred.get(&owner).map_or(&[], Vec::as_slice)
    }

    pub fn deferring(&self) -> impl Iterator<Item = AccountNo> {
        self.deferred.keys().copied()
    }

    pub fn defer(&mut self, owner: AccountNo, purge: Purge) {
        self.count += 1;
        self.deferred.entry(owner).or_default().push(purge);
    }

    /// The owner's oldest deferred one, if this commit has room for it to begin.
    pub fn take_deferred(&mut self, owner: AccountNo) -> Option<Purge> {
        let own = self.deferred.get_mut(&owner).filter(|_| self.beginning.has_room(owner, 0))?;
        let purge = own.remove(0);
        if own.is_empty() {
            self.deferred.remove(&owner);
        }
        self.count -= 1;
        Some(purge)
    }

    pub fn get_mut(&mut self, owner: AccountNo, at: usize) -> &mut Purge {
        &mut self.by_owner.entry(owner).or_default()[at]
    }

    /// The markets in which `owner` has stopped offers to withdraw or close.
    pub fn busy_markets(&self, owner: AccountNo) -> BTreeSet<MarketId> {
        let all = self.of(owner).iter().flat_map(|purge| &purge.markets);
        all.filter(|(_, progress)| !progress.is_in_book()).map(|(market, _)| *market).collect()
    }

    /// How far the owner's stops have come that are furthest in withdrawing a market's offers, and their
    /// places among its stops.
    pub fn furthest_pass(
        &self,
        owner: AccountNo,
        market: MarketId,
    ) -> Option<(Option<Key>, Vec<usize>)> {
        let reached = self.of(owner).iter().enumerate().filter_map(|(at, purge)| {
            let Progress::Withdrawing(cursor) = *purge.markets.get(&market)? else { return None };
            Some((cursor, at))
        });
        let (furthest, _) = reached.clone().max()?;
        Some((
            furthest,
            reached.filter(|(cursor, _)| *cursor == furthest).map(|(_, at)| at).collect(),
        ))
    }

    /// Has each stop that covers an order from before an upgrade wait for its end.
    pub fn await_order(&mut self, offer: &Offer) {
        for purge in self.by_owner.get_mut(&offer.owner).into_iter().flatten() {
            if purge.covers_offer(offer) && purge.late.insert(offer.key) {
                purge.closing.push(offer.key);
            }
        }
    }

    /// Whether a stop that is behind a replacement in its book will end it.
    pub fn will_end(&self, (owner, market): (AccountNo, MarketId), order: Placed) -> bool {
        let is_behind =
            |purge: &&Purge| purge.markets.get(&market).is_some_and(Progress::is_in_book);
        self.of(owner).iter().filter(is_behind).any(|purge| purge.covers(order, |_| true))
    }

    /// Whether a stop has ended an order in its book. It may be some commits until that is closed (O11).
    pub fn have_ended(&self, offer: &Offer) -> bool {
        let is_done =
            |purge: &&Purge| !purge.markets.get(&offer.market).is_some_and(Progress::is_in_book);
        let mut done = self.of(offer.owner).iter().filter(is_done);
        done.any(|purge| purge.covers_offer(offer) && purge.scope().covers(offer.serial))
    }

    pub fn owners(&self) -> Vec<AccountNo> {
        self.by_owner.keys().copied().collect()
    }

    /// The owners whose purges get a turn in this commit, from the first that the last one left out,
    /// and the first that this one leaves out.
    pub fn take_turns(&mut self, offers: &Offers) -> (Vec<AccountNo>, Option<AccountNo>) {
        let (first, mut owners, mut turns) =
            (self.left_out.take().unwrap_or(AccountNo(0)), Vec::new(), 0);
        for (owner, own) in self.by_owner.range(first..).chain(self.by_owner.range(..first)) {
            if turns >= PURGES_PER_COMMIT {
                return (owners, Some(*owner));
            }
            let working = own.iter().filter(|it| it.has_work(offers)).count();
            owners.extend((working > 0).then_some(*owner));
            turns += working;
        }
        (owners, None)
    }

    /// Gives its place among the owner's.
    pub fn start(&mut self, owner: AccountNo, mut purge: Purge) -> usize {
        // An earlier format's are in the request's order.
        purge.earlier.sort_unstable();
        self.count += 1;
        let purges = self.by_owner.entry(owner).or_default();
        purges.push(purge);
        purges.len() - 1
    }

    /// Takes out the owner's purge `at` if its orders have all ended, and this commit has room to say so.
    pub fn conclude(&mut self, owner: AccountNo, at: usize, offers: &Offers) -> Option<Purge> {
        let purges = self.by_owner.get_mut(&owner)?;
        let purge = purges.get_mut(at).filter(|it| it.markets.is_empty() && it.has_work(offers))?;
        let (trades, closing) = (self.trades.since(owner, purge).len(), purge.closing.len());
        if !self.ending.has_room(owner, trades + closing) {
            // One that has had some of the room goes last.
            self.left_out
                .get_or_insert(AccountNo(owner.0 + u32::from(self.ending.has_spent(owner))));
            return None;
        }
        while purge.closing.pop_if(|key| offers.find(key).is_none()).is_some() {}
        self.ending.spend(owner, closing - purge.closing.len());
        let purge = purge.closing.is_empty().then(|| purges.remove(at))?;
        if purges.is_empty() {
            self.by_owner.remove(&owner);
        }
        self.count -= 1;
        self.ending.spend(owner, trades);
        let purge = self.with_trades(owner, purge);
        self.trades.release(owner, &purge, self.by_owner.get(&owner).map_or(&[], Vec::as_slice));
        Some(purge)
    }

    /// `purge` with all that its orders have traded so far.
    pub fn with_trades(&self, owner: AccountNo, mut purge: Purge) -> Purge {
        self.trades.list(owner, &mut purge);
        purge
    }

    pub fn of_sweep<'a>(&'a self, sweep: Option<&'a Sweep>) -> impl Iterator<Item = &'a Purge> {
        sweep
            .into_iter()
            .flat_map(|it| self.purges_of((it.owner, it.placed()), |market| it.is_in(market)))
    }

    pub fn stop(&self, sweeps: &Staked, order: &ActionId) -> bool {
        !self.is_empty() && self.of_sweep(sweeps.get(order)).next().is_some()
    }

    /// If a market's book may still list an offer that has expired or been stopped: the height from which
    /// reads must wait for that. They wait for no later firing of a session's switch, nor for a later
    /// stop that spares offers, since one may follow another for good and end nothing.
    pub fn leave_dead_offers_in(
        &self,
        cx: &Context,
        accounts: &Accounts,
        offers: &Offers,
        market: MarketId,
    ) -> Option<Height> {
        if offers.expired(cx.now).next().is_some() || accounts.has_overdue_switches(cx) {
            return Some(0);
        }
        let since = |(owner, own): (&AccountNo, &Vec<Purge>)| {
            let its = own.iter().filter_map(|purge| Some((purge.withdraws_after(market)?, purge)));
            let after = its.clone().map(|(after, _)| after).min()?;
            offers.owned(*owner, Shelf::only(market, false), after).next()?;
            let spares = |purge: &Purge| purge.is_of_session() || purge.has_spared;
            its.map(|(_, purge)| if spares(purge) { purge.began.height() } else { 0 }).min()
        };
        self.by_owner.iter().filter_map(since).min()
    }

    /// The purges that are to end this order, which is in the markets that `is_in` picks.
    pub fn purges_of(
        &self,
        (owner, order): (AccountNo, Placed),
        is_in: impl Fn(MarketId) -> bool,
    ) -> impl Iterator<Item = &Purge> {
        let purges = self.by_owner.get(&owner).into_iter().flatten();
        purges.filter(move |purge| purge.covers(order, &is_in))
    }

    /// Lists what stopped orders trade in a fill, for the stops that wait for it.
    pub fn note_finished(
        &mut self,
        cx: &Context,
        (offers, sweeps): (&Offers, &Staked),
        (terms, at): (&Terms, Mark),
    ) {
        if self.is_empty() {
            return;
        }
        let mut traded = BTreeMap::<_, Lots>::new();
        for trade in &terms.trades {
            let pays = cx.serves(trade.market).then(|| cx.half(trade.market).0 == trade.side);
            let order =
                pays.map(|pays| if pays { trade.claimant.order } else { trade.offer.order });
            order.into_iter().for_each(|order| *traded.entry(order).or_default() += trade.lots);
        }
        for (order, lots) in traded {
            let offer = offers.slot_of(&order).map(|slot| &offers[slot]);
            let sweep = sweeps.get(&order).filter(|sweep| !sweep.answered);
            let (owner, placed) = match (offer, sweep) {
                (Some(offer), _) => (offer.owner, offer.placed()),
                (None, Some(sweep)) => (sweep.owner, sweep.placed()),
                (None, None) => continue,
            };
            let legs = sweep.into_iter().flat_map(|it| &it.open.legs).map(|leg| leg.limit.market);
            let markets = legs.chain(offer.map(|it| it.market)).collect();
            let finished = Finished { fill: terms.fill, order, lots };
            let traded = Traded { finished, at, placed, markets };
            if self.of(owner).iter().any(|purge| traded.is_for(purge)) {
                self.trades.push(owner, traded);
            }
        }
    }

    /// Counts the owner's sweeps among those that a new `purge` ends.
    pub fn count_sweeps(&mut self, owner: AccountNo, purge: &mut Purge, sweeps: &Staked) {
        let mut work = 0;
        purge.sweeps = 0;
        for sweep in sweeps.of_owner(owner).inspect(|_| work += 1) {
            if purge.awaits(sweep) {
                purge.sweeps += 1;
                self.stopped_sweeps.insert(sweep.party().order);
            }
        }
        purge.closed += purge.sweeps;
        self.beginning.spend(owner, work);
    }

    /// Counts them anew for every purge, since an earlier format's counts may be a commit old.
    pub fn count_all_sweeps(&mut self, sweeps: &Staked) {
        for (owner, own) in &mut self.by_owner {
            for purge in own {
                purge.sweeps = sweeps.of_owner(*owner).filter(|it| purge.awaits(it)).count() as u32;
            }
        }
    }

    /// Comes just before `sweep` is answered, or leaves with no answer here.
    pub fn note_end_of(&mut self, sweep: &Sweep) {
        let own = self.by_owner.get_mut(&sweep.owner).filter(|_| !sweep.answered);
        let Some(own) = own else { return };
        let placed = sweep.placed();
        for purge in own.iter_mut().filter(|it| it.covers(placed, |market| sweep.is_in(market))) {
            purge.sweeps -= 1;
        }
    }

    pub fn take_stopped_sweeps(&mut self) -> BTreeSet<ActionId> {
        take(&mut self.stopped_sweeps)
    }
}
