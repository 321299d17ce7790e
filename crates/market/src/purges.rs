//! How far each cancel-all or fired switch has come, and which orders it is to end (O8).

use crate::accounts::stops::{Serial, Signing};
use crate::accounts::{AccountNo, Accounts};
use crate::book::offer::Offer;
use crate::book::offers::Offers;
use crate::book::owners::Pick;
use crate::context::Context;
use crate::tables::{Key, Mark};
use crate::takers::{Taker, Takers};
use harbourline_types::limits::MAX_FINISHED;
use harbourline_types::{ActionId, CloseCause, FillId, Lots, MarketId, Output, Terms};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A cancel-all, or a dead man's switch that has fired.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Purge {
    /// The cancel-all to answer.
    pub id: Option<ActionId>,
    pub market: Option<MarketId>,
    /// Offers with later receipts are spared.
    pub began: Mark,
    /// The last offer looked at.
    pub cursor: Option<Key>,
    pub scanning: bool,
    pub closed: u32,
    /// Offers that fills still held when their turn came.
    pub closing: Vec<Key>,
    /// Whether a book may still list one of its offers, and the last that was looked at for that.
    pub withdrawing: bool,
    pub withdrawn_through: Option<Key>,
    /// The orders that never rest and have yet to end.
    pub takers: u32,
    /// When the cancel-all was signed.
    pub signed: Signing,
    /// The orders before it in its own request, which share its serial.
    pub earlier: Vec<Key>,
    /// Whether its record has listed fills that were under way.
    pub has_listed: bool,
    /// What its orders have still traded, in fills that were under way.
    pub finished: BTreeMap<(FillId, ActionId), Lots>,
}

/// An escrowed order, as far as a stop needs to know it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Placed {
    pub key: Key,
    pub receipt: Mark,
    pub serial: Serial,
}

impl Purge {
    /// One that begins now, and spares nothing that is here.
    pub fn of_switch(out: &Output) -> Purge {
        Purge {
            id: None,
            market: None,
            began: Mark::next(out),
            cursor: None,
            scanning: true,
            closed: 0,
            closing: Vec::new(),
            withdrawing: true,
            withdrawn_through: None,
            // Until they are counted.
            takers: 1,
            signed: Signing::default(),
            earlier: Vec::new(),
            has_listed: false,
            finished: BTreeMap::new(),
        }
    }

    /// Whether it ends this order of its owner's, which is in the markets that `is_in` picks.
    pub fn covers(&self, order: Placed, is_in: impl Fn(MarketId) -> bool) -> bool {
        order.receipt < self.began && self.market.is_none_or(is_in) && !self.spares(order)
    }

    /// A session's switch has a serial and no id. It ends only what that session had signed (O18).
    fn spares(&self, order: Placed) -> bool {
        match self.id.is_none() && self.signed.serial != Serial::default() {
            true => self.signed.serial.follows(order.serial) != Some(true),
            false => self.is_overtaken_by(order),
        }
    }

    /// Whether the order was signed after the cancel-all, though it came first. One that was escrowed
    /// at a height which the cancel-all cites was not, whatever its stamp says.
    fn is_overtaken_by(&self, order: Placed) -> bool {
        order.serial.follows(self.signed.serial) == Some(true)
            && order.receipt.height() > self.signed.seen
            && !self.earlier.contains(&order.key)
    }

    /// Counts its owner's orders that never rest among those that it ends.
    pub fn count_takers<'a>(&mut self, own: impl Iterator<Item = &'a Taker>) {
        let ends = |it: &&Taker| !it.answered && self.covers(it.placed(), |at| it.is_in(at));
        self.takers = own.filter(ends).count() as u32;
        self.closed += self.takers;
    }

    /// The offers that it visits in order to withdraw them.
    pub fn pick(&self) -> Pick {
        Pick { market: self.market, skips_stopped: true }
    }

    /// None of its offers up to this one is in a book.
    pub fn withdrawn_to(&self) -> Option<Key> {
        self.withdrawn_through.max(self.cursor)
    }

    pub fn cause(&self) -> CloseCause {
        self.id.map_or(CloseCause::DeadMansSwitch, |_| CloseCause::CancelAll)
    }
}

/// The cancel-alls and fired switches that are at work.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Purges {
    by_owner: BTreeMap<AccountNo, Vec<Purge>>,
    /// How many more orders they may close in this commit.
    #[serde(skip)]
    pub closes_left: usize,
}

impl Purges {
    pub fn is_empty(&self) -> bool {
        self.by_owner.is_empty()
    }

    pub fn all(&self) -> impl Iterator<Item = &Purge> {
        self.by_owner.values().flatten()
    }

    pub fn of(&self, owner: AccountNo) -> &[Purge] {
        self.by_owner.get(&owner).map_or(&[], Vec::as_slice)
    }

    pub fn owners(&self) -> Vec<AccountNo> {
        self.by_owner.keys().copied().collect()
    }

    /// For each of the [`Purges::owners`], how much of `all` goes to each of its purges that `wants` any.
    pub fn shares(&self, all: usize, wants: fn(&Purge) -> bool) -> impl Iterator<Item = usize> {
        let counts =
            self.by_owner.values().map(move |own| own.iter().filter(|it| wants(it)).count());
        let owners = counts.clone().filter(|count| *count > 0).count();
        counts.map(move |count| all / (owners * count).max(1))
    }

    /// Gives its place among the owner's.
    pub fn start(&mut self, owner: AccountNo, purge: Purge) -> usize {
        let purges = self.by_owner.entry(owner).or_default();
        purges.push(purge);
        purges.len() - 1
    }

    /// Takes the progress of a copy of the owner's purge `at`, and gives it back if it is done.
    pub fn advance(&mut self, owner: AccountNo, at: usize, mut purge: Purge) -> Option<Purge> {
        let purges = self.by_owner.entry(owner).or_default();
        purge.finished = std::mem::take(&mut purges[at].finished);
        if purge.scanning || !purge.closing.is_empty() || purge.takers > 0 {
            purges[at] = purge;
            return None;
        }
        purges.remove(at);
        if purges.is_empty() {
            self.by_owner.remove(&owner);
        }
        Some(purge)
    }

    pub fn of_taker<'a>(&'a self, taker: Option<&'a Taker>) -> impl Iterator<Item = &'a Purge> {
        taker
            .into_iter()
            .flat_map(|it| self.purges_of((it.owner, it.placed()), |market| it.is_in(market)))
    }

    pub fn stop(&self, takers: &Takers, order: &ActionId) -> bool {
        !self.is_empty() && self.of_taker(takers.get(order)).next().is_some()
    }

    /// Whether a market's book may still list an offer that has expired or been stopped.
    pub fn leave_dead_offers_in(
        &self,
        cx: &Context,
        accounts: &Accounts,
        offers: &Offers,
        market: MarketId,
    ) -> bool {
        let pick = Pick { market: Some(market), skips_stopped: true };
        let has_more = |(owner, own): (&AccountNo, &Vec<Purge>)| {
            let its =
                own.iter().filter(|it| it.withdrawing && it.market.is_none_or(|it| it == market));
            let after = its.map(Purge::withdrawn_to).min();
            after.is_some_and(|after| offers.owned(*owner, pick, after).next().is_some())
        };
        offers.expired(cx.now).next().is_some()
            || accounts.has_overdue_switches(cx)
            || self.by_owner.iter().any(has_more)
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

    /// Whether an offer may still trade. It may be some commits until one that may not is closed.
    pub fn is_live(&self, cx: &Context, accounts: &Accounts, offer: &Offer) -> bool {
        let mut purges = self.purges_of((offer.owner, offer.placed()), |it| it == offer.market);
        offer.is_live(cx.now) && purges.next().is_none() && !accounts.is_overdue(cx, offer.owner)
    }

    /// Lists what stopped orders trade in a fill, for the stops that wait for it.
    pub fn note_finished(
        &mut self,
        cx: &Context,
        (offers, takers): (&Offers, &Takers),
        terms: &Terms,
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
            let taker = takers.get(&order).filter(|taker| !taker.answered);
            let (owner, placed) = match (offer, taker) {
                (Some(offer), _) => (offer.owner, offer.placed()),
                (None, Some(taker)) => (taker.owner, taker.placed()),
                (None, None) => continue,
            };
            let is_in = |market| {
                offer.is_some_and(|it| it.market == market)
                    || taker.is_some_and(|it| it.is_in(market))
            };
            for purge in self.by_owner.get_mut(&owner).into_iter().flatten() {
                if purge.finished.len() < MAX_FINISHED && purge.covers(placed, is_in) {
                    purge.finished.entry((terms.fill, order)).or_insert(lots);
                }
            }
        }
    }

    /// Notes which purges must wait for an order that never rests.
    pub fn note_stopped_takers(&mut self, takers: &Takers) {
        if self.is_empty() {
            return;
        }

        self.by_owner.values_mut().flatten().for_each(|purge| purge.takers = 0);
        for taker in takers.iter().map(|(_, taker)| taker).filter(|taker| !taker.answered) {
            let purges = self.by_owner.get_mut(&taker.owner).into_iter().flatten();
            for purge in purges.filter(|it| it.covers(taker.placed(), |market| taker.is_in(market)))
            {
                purge.takers += 1;
            }
        }
    }
}
