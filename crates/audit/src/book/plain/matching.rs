//! What an entry does when it takes effect, and which picks follow (D4, D8, D11 to D14, D16).
//!
//! Picks are made one at a time as the keeper states them, since it may spread an order over commits.

use super::offers::{Offer, Offers, Place};
use crate::Map;
use harbourline_types::book::{
    Ending, FOK_SHARE, LARGE_FOK, Pick, Replacing, Ruling, SAVED_AFTER_MS,
};
use harbourline_types::limits::MAX_TRADES;
use harbourline_types::{Account, ActionId, CloseCause, Lots, Millis, Reason, Side, TimeInForce};

#[derive(Default)]
pub struct Matching {
    pub offers: Offers,
    /// Why nothing is picked.
    pub down: Option<Reason>,
    pub now: Millis,
    /// The later of that and the sender's time, by which orders expire.
    latest: Millis,
    /// When the book last ran an entry while it was up. No ask that rests later counts as earlier (D16).
    pub ran_at: Millis,
    /// The same for bids.
    pub last_bid_at: Millis,
    /// When it last picked, or ran a sweep or an order that cannot rest.
    pub traded_at: Millis,
    pub is_sender_alone: bool,
    /// The order that has taken effect, while it has more to take.
    taker: Option<Offer>,
    /// The offer that has just come back from being parked, until it has taken.
    pub in_turn: Option<ActionId>,
    /// What has been ruled, until that is taken away.
    pub rulings: Vec<(Offer, Ruling)>,
    /// The offers that each owner's large foks have met at this time (D24).
    foks: Map<Account, usize>,
}

/// What an order would do now, if it could trade.
#[derive(Default)]
pub struct Plan {
    pub takes: Vec<(ActionId, Lots)>,
    /// Why it would stop with lots left, and offers still within its limit.
    halt: Option<Reason>,
    left: Lots,
}

fn refused(reason: Reason) -> Ending {
    Ending::Refused(reason)
}

impl Matching {
    /// It goes no further than the place `tied`, or than one fill's trades.
    pub fn plan(&self, taker: &Offer, tied: Option<Place>) -> Plan {
        let mut plan = Plan { left: taker.unpicked(), ..Plan::default() };
        for offer in self.offers.within(taker) {
            if plan.left == 0 || tied.is_some_and(|tied| tied < offer.place()) {
                break;
            } else if taker.is_owners(offer) {
                return Plan { halt: Some(Reason::SelfTrade), ..plan };
            } else if plan.takes.len() == MAX_TRADES {
                return Plan { halt: Some(Reason::TooManyOffers), ..plan };
            }
            let lots = plan.left.min(offer.free());
            plan.takes.push((offer.id(), lots));
            plan.left -= lots;
        }
        Plan { halt: tied.filter(|_| plan.left > 0).map(|_| Reason::Contended), ..plan }
    }

    /// A take has no other offer to go on to.
    fn tie_in_way(&self, taker: &Offer) -> Option<Place> {
        self.offers.best_tied(taker).filter(|_| taker.order.named.is_none())
    }

    fn would_take(&self, order: &Offer) -> bool {
        self.down.is_none() && self.offers.within(order).next().is_some()
    }

    pub fn expire(&mut self, now: Millis) {
        if std::mem::replace(&mut self.now, now) != now {
            self.foks.clear();
        }
        self.expire_by(now);
    }

    pub fn expire_by(&mut self, time: Millis) {
        self.latest = time.max(self.latest);
        while let Some(id) = self.offers.first_expired(time) {
            self.end(&id, Ending::Closed(CloseCause::Expired));
        }
        self.go_on();
    }

    pub fn end(&mut self, id: &ActionId, why: Ending) {
        self.rulings.extend(self.offers.remove(id).map(|offer| (offer, Ruling::Ended(why))));
    }

    pub fn has_expired(&self, order: &Offer) -> bool {
        order.expires_by(self.latest)
    }

    /// Why an order can do nothing at all.
    fn bar(&mut self, order: &Offer) -> Option<Reason> {
        match order.order.tif {
            _ if self.has_expired(order) => Some(Reason::Expired),
            _ if self.down.is_some() => self.down.filter(|_| !order.may_rest()),
            TimeInForce::PostOnly if self.would_take(order) => Some(Reason::WouldTake),
            TimeInForce::PostOnly => self.tie_in_way(order).map(|_| Reason::Contended),
            TimeInForce::Fok => self.bar_to_fok(order),
            _ if order.order.named.is_none() || self.would_take(order) => None,
            _ => Some(Reason::NotEnoughOffered),
        }
    }

    fn bar_to_fok(&mut self, order: &Offer) -> Option<Reason> {
        let owner = order.order.party.owner;
        if self.foks.get(&owner).is_some_and(|met| *met >= FOK_SHARE) {
            return Some(Reason::Contended);
        }
        let plan = self.plan(order, self.tie_in_way(order));
        if plan.takes.len() >= LARGE_FOK {
            *self.foks.entry(owner).or_default() += plan.takes.len();
        }
        (plan.left > 0).then(|| plan.halt.unwrap_or(Reason::NotEnoughOffered))
    }

    pub fn place(&mut self, order: Offer, refusal: Option<Reason>) {
        match refusal.or_else(|| self.bar(&order)) {
            Some(reason) => self.rulings.push((order, Ruling::Ended(refused(reason)))),
            None => self.start(order),
        }
    }

    fn start(&mut self, order: Offer) {
        self.taker = Some(order);
        self.go_on();
    }

    /// D11.
    pub fn reduce(&mut self, id: &ActionId, size: Lots, number: u64) {
        let Some(&offer) = self.offers.get(id) else { return };
        let lots = size.saturating_sub(offer.counted).min(offer.order.limit.lots);
        let picked = offer.picked.saturating_sub(offer.unsettled);
        if size <= offer.counted.saturating_add(picked) && lots < offer.order.limit.lots {
            self.end(id, Ending::Entry(number));
        } else {
            self.rulings.push((offer, Ruling::Sized { lots, counted: offer.counted }));
            self.offers.change(id, |offer| offer.order.limit.lots = lots);
        }
    }

    /// A replacement as it would be placed now, or why it would not be (D12).
    pub fn sized(&self, edit: &Replacing, mut new: Offer) -> Result<Offer, Reason> {
        let old =
            self.offers.get(&edit.old).filter(|old| old.is_owners(&new) && old.unpicked() > 0);
        let old = old.ok_or(Reason::NothingToReplace)?;
        let chain = old.counted.saturating_add(old.picked);
        new.counted = if edit.counts_picks { chain } else { 0 };
        new.order.limit.lots = new.order.limit.lots.saturating_sub(new.counted);
        match new.order.limit.lots {
            0 => Err(Reason::AlreadyFilled),
            _ if chain > edit.most_picked => Err(Reason::InsufficientFunds),
            _ => Ok(new),
        }
    }

    pub fn replace(
        &mut self,
        edit: &Replacing,
        new: Offer,
        (is_barred, veto): (bool, Option<Reason>),
        has_lapsed: bool,
    ) {
        let old = self.offers.get(&edit.old).filter(|old| old.is_owners(&new)).copied();
        let is_silent = has_lapsed || self.down.is_some();
        let is_unsure = |old: Offer| old.tied > 0 || old.unsettled > 0 && is_silent;
        let is_unsure = edit.counts_picks && old.is_some_and(is_unsure);
        let sized = self.sized(edit, new).and_then(|new| {
            let is_barred = is_barred && self.would_take(&new);
            let reason = veto.or_else(|| self.bar(&new)).or(is_unsure.then_some(Reason::InDoubt));
            reason.or(is_barred.then_some(Reason::Contended)).map_or(Ok(new), Err)
        });
        if old.is_some() && !matches!(sized, Err(Reason::WouldTake)) {
            self.end(&edit.old, Ending::Entry(new.number));
        }
        match sized {
            Err(reason) => self.rulings.push((new, Ruling::Ended(refused(reason)))),
            Ok(new) => {
                let (lots, counted) = (new.order.limit.lots, new.counted);
                self.rulings.push((new, Ruling::Sized { lots, counted }));
                self.start(new);
            }
        }
    }

    /// Takes the running order as far as its next pick, or to its ruling.
    pub fn go_on(&mut self) {
        if let Some(taker) = self.taker {
            let can_take = self.down.is_none() && taker.unpicked() > 0;
            let next = self.offers.within(&taker).next().filter(|_| can_take);
            let tied = self.tie_in_way(&taker).filter(|_| can_take);
            let ruling = match (next, self.down) {
                _ if self.has_expired(&taker) => Ruling::Ended(Ending::Closed(CloseCause::Expired)),
                _ if tied.is_some_and(|tied| next.is_none_or(|next| tied < next.place())) => {
                    Ruling::Ended(refused(Reason::Contended))
                }
                (Some(maker), _) if !taker.is_owners(maker) => return,
                (Some(_), _) => Ruling::Ended(Ending::Closed(CloseCause::SelfTrade)),
                _ if taker.may_rest() => Ruling::Rests,
                (_, Some(reason)) => Ruling::Ended(refused(reason)),
                _ => Ruling::Ended(Ending::Ran),
            };
            if ruling == Ruling::Rests {
                let since = self.down.map_or(self.now, |_| self.turn_in_outage(&taker));
                self.offers.rest(Offer { since, ..taker });
                self.offers.change(&taker.id(), |_| ());
            }
            self.rulings.push((taker, ruling));
            self.taker = None;
        }
    }

    /// A bid that was on its way goes behind the last trade, but no further than it can have been answered (D16).
    fn turn_in_outage(&mut self, order: &Offer) -> Millis {
        if order.side() == Side::Buy && !self.is_sender_alone {
            let saved_at = order.since.saturating_add(SAVED_AFTER_MS);
            self.last_bid_at = self.last_bid_at.max(self.traded_at.min(saved_at));
        }
        let earliest = if order.side() == Side::Buy { self.last_bid_at } else { self.ran_at };
        order.since.max(earliest).min(self.now)
    }

    pub fn running(&self) -> Option<ActionId> {
        self.taker.map(|taker| taker.id())
    }

    /// The later and the earlier of the best offers, if they cross (D16).
    fn cross(&self) -> Option<[Offer; 2]> {
        let (bid, ask) = (*self.offers.best(Side::Buy)?, *self.offers.best(Side::Sell)?);
        let pair =
            if (bid.since, bid.rank) > (ask.since, ask.rank) { [bid, ask] } else { [ask, bid] };
        bid.crosses(&ask).then_some(pair)
    }

    pub fn must_uncross(&self) -> bool {
        self.down.is_none() && (self.cross().is_some() || self.offers.has_parked())
    }

    /// Parks the later of a cross. With none, the earliest that is parked comes back, and may end an offer.
    pub fn uncross(&mut self) {
        self.in_turn = None;
        if let Some([later, _]) = self.cross() {
            return self.offers.park(&later);
        }
        self.in_turn = self.offers.unpark();
        let Some([later, earlier]) = self.due_cross() else { return };
        if later.order.tif == TimeInForce::PostOnly {
            self.end(&later.id(), Ending::Closed(CloseCause::WouldTake));
        } else if later.is_owners(&earlier) {
            self.end(&later.id(), Ending::Closed(CloseCause::SelfTrade));
        }
    }

    fn due_cross(&self) -> Option<[Offer; 2]> {
        self.cross().filter(|[later, _]| self.in_turn == Some(later.id()))
    }

    /// The next pick, with its taker and its maker.
    pub fn next_pick(&self) -> Option<([Offer; 2], Pick)> {
        let [taker, maker] = match self.taker {
            Some(taker) => [taker, *self.offers.within(&taker).next()?],
            None => self.due_cross().filter(|[later, earlier]| {
                let may_take = later.order.tif != TimeInForce::PostOnly;
                self.down.is_none() && may_take && !later.is_owners(earlier)
            })?,
        };
        let lots = taker.free().min(maker.free());
        Some(([taker, maker], Pick { maker: maker.id(), price: maker.price(), lots }))
    }

    pub fn make(&mut self, taker: ActionId, Pick { maker, lots, .. }: Pick) {
        self.traded_at = self.now;
        [taker, maker].iter().for_each(|id| self.change(id, |order| order.pick(lots)));
        self.go_on();
    }

    /// The fill of a pick has ended, with `settled` of its `lots`. The rest come back (D16).
    pub fn end_pick(&mut self, id: &ActionId, lots: Lots, settled: Lots) {
        self.in_turn = None;
        self.change(id, |order| {
            order.unsettled = order.unsettled.saturating_sub(lots);
            if order.may_rest() {
                order.picked = order.picked.saturating_sub(lots - settled);
            }
        });
    }

    fn change(&mut self, id: &ActionId, change: impl FnOnce(&mut Offer)) {
        match self.taker.as_mut().filter(|taker| taker.id() == *id) {
            Some(taker) => change(taker),
            None => self.offers.change(id, change),
        }
    }
}
