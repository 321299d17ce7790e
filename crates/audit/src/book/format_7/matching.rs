//! What an entry does when it takes effect, and which picks follow (D4, D8, D11 to D14, D16).
//!
//! Picks are made one at a time as the keeper states them, since it may spread an order over commits.

use super::offers::{Offer, Offers};
use crate::Map;
use harbourline_types::book::{Ending, FOK_SHARE, LARGE_FOK, Pick, Replacing, Ruling, Stop};
use harbourline_types::limits::MAX_TRADES;
use harbourline_types::{
    Account, ActionId, CloseCause, KeyMark, Lots, Millis, Reason, Side, Ticks, TimeInForce,
};

/// The most offers of its owner's that a fok may end.
const MAX_OWN_OFFERS: usize = 256;

#[derive(Default)]
pub struct Matching {
    pub offers: Offers,
    /// Why nothing is picked.
    pub down: Option<Reason>,
    pub now: Millis,
    /// When a bid last took effect while the book was up (D16).
    pub last_bid_at: Millis,
    /// The order that has taken effect, while it has more to take.
    taker: Option<Offer>,
    /// The offer that has just come back from being parked, until it has taken.
    pub in_turn: Option<ActionId>,
    /// What has been ruled, until that is taken away.
    pub rulings: Vec<(Offer, Ruling)>,
    /// The offers that have been set aside, until their holds are cut.
    pub passed: Vec<ActionId>,
    /// The same, and since when, until the keeper has entered what may put them back.
    pub unrestored: Map<ActionId, Millis>,
    /// The offers that each owner's large foks have met at this time (D24).
    foks: Map<Account, usize>,
}

/// What an order would do now, if it could trade.
#[derive(Default)]
pub struct Plan {
    pub takes: Vec<(ActionId, Lots)>,
    /// The offers of its owner's in its way.
    pub own: Vec<ActionId>,
    /// Whether the last of those is one that it may not end.
    is_blocked: bool,
    /// Whether it would go on in a further fill.
    is_cut_short: bool,
    left: Lots,
}

/// D8.
pub fn may_end(taker: &Offer, own: &Offer) -> bool {
    let signer = taker.order.signer;
    signer == KeyMark::OWNER || signer == own.order.signer && !own.is_disowned
}

fn refused(reason: Reason) -> Ending {
    Ending::Refused(reason)
}

impl Matching {
    pub fn plan(&self, taker: &Offer) -> Plan {
        let mut plan = Plan { left: taker.unpicked(), ..Plan::default() };
        for offer in self.offers.within(taker) {
            if plan.left == 0 || plan.is_blocked {
                break;
            }
            let is_full = match taker.is_owners(offer) {
                true => plan.own.len() == MAX_TRADES && may_end(taker, offer),
                false => plan.takes.len() == MAX_TRADES,
            };
            if is_full {
                return Plan { is_cut_short: true, ..plan };
            } else if taker.is_owners(offer) {
                plan.own.push(offer.id());
                plan.is_blocked = !may_end(taker, offer);
            } else {
                let lots = plan.left.min(offer.free());
                plan.takes.push((offer.id(), lots));
                plan.left -= lots;
            }
        }
        plan
    }

    /// The worst price at which an order would trade or rest now, unless it would come up short.
    pub fn worst_price(&self, order: &Offer) -> Option<Ticks> {
        let plan = self.plan(order);
        let worst = plan.takes.last().filter(|_| plan.left == 0);
        let worst = worst.and_then(|(id, _)| self.offers.get(id)).map(Offer::price);
        worst.or(order.may_rest().then(|| order.price()))
    }

    pub fn expire(&mut self, now: Millis) {
        if std::mem::replace(&mut self.now, now) != now {
            self.foks.clear();
        }
        while let Some(id) = self.offers.first_expired(now) {
            self.end(&id, Ending::Closed(CloseCause::Expired));
        }
        self.go_on();
    }

    pub fn end(&mut self, id: &ActionId, why: Ending) -> Option<Offer> {
        let offer = self.offers.remove(id)?;
        self.rulings.push((offer, Ruling::Ended(why)));
        Some(offer)
    }

    pub fn has_expired(&self, order: &Offer) -> bool {
        order.expires_by(self.now)
    }

    pub fn is_aside(&self, id: &ActionId) -> bool {
        self.offers.get(id).is_some_and(|offer| offer.is_aside)
    }

    /// Why an order can do nothing at all.
    fn bar(&mut self, order: &Offer) -> Option<Reason> {
        match order.order.tif {
            _ if self.has_expired(order) => Some(Reason::Expired),
            TimeInForce::PostOnly => match self.offers.within(order).next() {
                Some(_) if self.down.is_none() => Some(Reason::WouldTake),
                _ => self.rests_too_far(order).then_some(Reason::Contended),
            },
            _ if self.down.is_some() => self.down.filter(|_| !order.may_rest()),
            TimeInForce::Fok => self.bar_to_fok(order),
            _ if order.order.named.is_none() => None,
            _ => self.offers.within(order).next().is_none().then_some(Reason::NotEnoughOffered),
        }
    }

    fn rests_too_far(&self, order: &Offer) -> bool {
        let rests = order.may_rest() && order.unpicked() > 0;
        rests && self.down.is_none() && self.offers.is_too_far(order, order.price())
    }

    fn bar_to_fok(&mut self, order: &Offer) -> Option<Reason> {
        let owner = order.order.party.owner;
        if self.foks.get(&owner).is_some_and(|met| *met >= FOK_SHARE) {
            return Some(Reason::Contended);
        }
        let plan = self.plan(order);
        let met = plan.takes.len() + plan.own.len();
        let mut offers = self.offers.within(order).take(met + usize::from(plan.is_cut_short));
        let far = offers.position(|offer| self.offers.is_too_far(order, offer.price()));
        drop(offers);
        let met = far.unwrap_or(met - usize::from(plan.is_blocked));
        if met >= LARGE_FOK {
            *self.foks.entry(owner).or_default() += met;
        }
        far.map(|_| Reason::Contended).or(self.bar_to_whole(&plan))
    }

    pub fn bar_to_whole(&self, plan: &Plan) -> Option<Reason> {
        if plan.is_cut_short || plan.own.len() - usize::from(plan.is_blocked) > MAX_OWN_OFFERS {
            return Some(Reason::TooManyOffers);
        }
        let reason = if plan.is_blocked { Reason::SelfTrade } else { Reason::NotEnoughOffered };
        (plan.left > 0).then_some(reason)
    }

    pub fn place(&mut self, order: Offer) {
        match self.bar(&order) {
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
        if size <= offer.counted.saturating_add(offer.picked) && lots < offer.order.limit.lots {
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

    pub fn replace(&mut self, edit: &Replacing, new: Offer) {
        let is_unsure = |old: &Offer| old.tied > 0 || old.unsettled > 0 && self.down.is_some();
        let is_unsure = edit.counts_picks && self.offers.get(&edit.old).is_some_and(is_unsure);
        let sized = self
            .sized(edit, new)
            .and_then(|new| if is_unsure { Err(Reason::InDoubt) } else { Ok(new) });
        if self.offers.get(&edit.old).is_some_and(|old| old.is_owners(&new)) {
            self.end(&edit.old, Ending::Entry(new.number));
        }
        match sized.and_then(|new| self.bar(&new).map_or(Ok(new), Err)) {
            Err(reason) => self.rulings.push((new, Ruling::Ended(refused(reason)))),
            Ok(new) => {
                let (lots, counted) = (new.order.limit.lots, new.counted);
                self.rulings.push((new, Ruling::Sized { lots, counted }));
                self.start(new);
            }
        }
    }

    /// The offers of `owner` that arrived before the entry with this `arrival`, and that `concern` it.
    fn earlier(
        &self,
        (owner, side, arrival): (Account, Side, u64),
        concern: impl Fn(&Offer) -> bool,
    ) -> Vec<ActionId> {
        let own = self.offers.of_owner(owner, side);
        own.filter(|offer| offer.arrival < arrival && concern(offer)).map(Offer::id).collect()
    }

    /// D13. It gives no ruling.
    pub fn stop(&mut self, stop: &Stop, side: Side, arrival: u64) -> Vec<ActionId> {
        let covers = |offer: &Offer| stop.scope.covers(offer.order.serial);
        let stopped = self.earlier((stop.owner, side, arrival), covers);
        stopped.iter().for_each(|id| _ = self.offers.remove(id));
        stopped
    }

    pub fn disown(&mut self, (owner, key): (Account, KeyMark), side: Side, arrival: u64) {
        for id in self.earlier((owner, side, arrival), |offer| offer.order.signer == key) {
            self.offers.change(&id, |offer| offer.is_disowned = true);
        }
    }

    /// Takes the running order as far as its next pick, or to its ruling.
    pub fn go_on(&mut self) {
        while let Some(taker) = self.taker {
            let can_take = self.down.is_none() && taker.unpicked() > 0;
            let next = self.offers.within(&taker).next().filter(|_| can_take).copied();
            let ruling = match next {
                _ if self.has_expired(&taker) => Ruling::Ended(Ending::Closed(CloseCause::Expired)),
                Some(offer) if self.offers.is_too_far(&taker, offer.price()) => {
                    Ruling::Ended(refused(Reason::Contended))
                }
                Some(maker) if !taker.is_owners(&maker) => return,
                Some(own) if may_end(&taker, &own) => {
                    self.pass(&taker, &own, self.offers.has_delay);
                    continue;
                }
                Some(_) => Ruling::Ended(Ending::Closed(CloseCause::SelfTrade)),
                None if self.rests_too_far(&taker) => Ruling::Ended(refused(Reason::Contended)),
                None if taker.may_rest() => Ruling::Rests,
                None => Ruling::Ended(Ending::Ran),
            };
            if ruling == Ruling::Rests {
                let earliest = if taker.side() == Side::Buy { self.last_bid_at } else { 0 };
                let since = taker.order.date.max(earliest);
                let since = self.down.map_or(self.now, |_| since.min(self.now));
                self.offers.rest(Offer { since, ..taker });
                self.offers.change(&taker.id(), |_| ());
            }
            self.rulings.push((taker, ruling));
            self.taker = None;
        }
    }

    /// D8.
    fn pass(&mut self, taker: &Offer, own: &Offer, stays: bool) {
        self.offers.change(&own.id(), |own| {
            (own.is_aside, own.was_passed, own.stays) = (true, true, stays)
        });
        let bid = (taker.side() == Side::Buy && !taker.may_rest()).then_some(taker.number);
        self.offers.change(&own.id(), |own| own.passed_by = bid);
        self.unrestored.insert(own.id(), self.now);
        self.passed.push(own.id());
        self.rulings.extend([(*own, Ruling::Aside), (*taker, Ruling::Passed(own.id()))]);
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
        } else if later.is_owners(&earlier) && may_end(&later, &earlier) {
            self.pass(&later, &earlier, false);
        } else if later.is_owners(&earlier) {
            self.end(&later.id(), Ending::Closed(CloseCause::SelfTrade));
        }
    }

    fn due_cross(&self) -> Option<[Offer; 2]> {
        self.cross().filter(|[later, _]| self.in_turn == Some(later.id()))
    }

    /// Makes the next pick, and gives its taker and its maker with it.
    pub fn pick(&mut self) -> Option<([Offer; 2], Pick)> {
        let [taker, maker] = match self.taker {
            Some(taker) => [taker, *self.offers.within(&taker).next()?],
            None => self.due_cross().filter(|[later, earlier]| {
                let may_take = later.order.tif != TimeInForce::PostOnly;
                self.down.is_none() && may_take && !later.is_owners(earlier)
            })?,
        };
        let lots = taker.free().min(maker.free());
        for id in [taker.id(), maker.id()] {
            self.change(&id, |order| order.pick(lots));
        }
        self.go_on();
        Some(([taker, maker], Pick { maker: maker.id(), price: maker.price(), lots }))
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
