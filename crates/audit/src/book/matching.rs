//! What an entry does when it takes effect, and which picks follow (D4, D8, D11 to D14, D16).
//!
//! Picks are made one at a time as the keeper states them, since it may spread an order over commits.

use super::offers::{Offer, Offers};
use harbourline_types::book::{Ending, Pick, Replacing, Ruling, Stop};
use harbourline_types::limits::MAX_TRADES;
use harbourline_types::{
    Account, ActionId, CloseCause, KeyMark, Lots, Millis, Reason, Side, TimeInForce,
};

/// The most offers of its owner's that a fok may end.
const MAX_OWN_OFFERS: usize = 256;

#[derive(Default)]
pub struct Matching {
    pub offers: Offers,
    /// Why nothing is picked.
    pub down: Option<Reason>,
    pub now: Millis,
    /// The order that has taken effect, while it has more to take.
    taker: Option<Offer>,
    /// What has been ruled, until that is taken away.
    pub rulings: Vec<(Offer, Ruling)>,
    /// The asks that have been set aside, until their holds are cut.
    pub passed: Vec<ActionId>,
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
            } else if plan.takes.len() == MAX_TRADES || plan.own.len() == MAX_TRADES {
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

    pub fn expire(&mut self, now: Millis) {
        self.now = now;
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
    fn bar(&self, order: &Offer) -> Option<Reason> {
        match order.order.tif {
            _ if self.has_expired(order) => Some(Reason::Expired),
            TimeInForce::PostOnly => self.offers.within(order).next().map(|_| Reason::WouldTake),
            _ if self.down.is_some() => self.down.filter(|_| !order.may_rest()),
            TimeInForce::Fok if self.goes_too_far(order) => Some(Reason::Contended),
            TimeInForce::Fok => self.bar_to_whole(&self.plan(order)),
            _ if order.order.named.is_none() => None,
            _ => self.offers.within(order).next().is_none().then_some(Reason::NotEnoughOffered),
        }
    }

    fn goes_too_far(&self, order: &Offer) -> bool {
        let plan = self.plan(order);
        let met = plan.takes.len() + plan.own.len() + usize::from(plan.is_cut_short);
        self.offers.within(order).take(met).any(|offer| self.offers.is_too_far(order, offer))
    }

    pub fn bar_to_whole(&self, plan: &Plan) -> Option<Reason> {
        if plan.is_cut_short || plan.own.len() > MAX_OWN_OFFERS {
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
        if size <= offer.counted.saturating_add(offer.picked) {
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
        let sized = self.sized(edit, new);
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
                Some(offer) if self.offers.is_too_far(&taker, &offer) => {
                    Ruling::Ended(refused(Reason::Contended))
                }
                Some(maker) if !taker.is_owners(&maker) => return,
                Some(own) if may_end(&taker, &own) => {
                    self.displace(&taker, &own);
                    continue;
                }
                Some(_) => Ruling::Ended(Ending::Closed(CloseCause::SelfTrade)),
                None if taker.may_rest() => Ruling::Rests,
                None => Ruling::Ended(Ending::Ran),
            };
            if ruling == Ruling::Rests {
                self.offers.rest(taker);
                self.offers.change(&taker.id(), |_| ());
            }
            self.rulings.push((taker, ruling));
            self.taker = None;
        }
    }

    fn displace(&mut self, taker: &Offer, own: &Offer) {
        if taker.side() == Side::Buy && !taker.may_rest() {
            self.offers.change(&own.id(), |ask| (ask.is_aside, ask.was_passed) = (true, true));
            self.passed.push(own.id());
            return self.rulings.push((*taker, Ruling::Passed(own.id())));
        }
        self.end(&own.id(), Ending::Closed(CloseCause::SelfTrade));
        self.rulings.push((*taker, Ruling::Displaced(own.id())));
    }

    pub fn running(&self) -> Option<ActionId> {
        self.taker.map(|taker| taker.id())
    }

    /// The newer and the older of the best offers, if they cross and must trade. It first ends those
    /// that cannot (D16).
    pub fn cross(&mut self) -> Option<[Offer; 2]> {
        while self.down.is_none() && self.taker.is_none() {
            let (bid, ask) = (*self.offers.best(Side::Buy)?, *self.offers.best(Side::Sell)?);
            let [newer, older] = if bid.rank > ask.rank { [bid, ask] } else { [ask, bid] };
            if !bid.crosses(&ask) {
                break;
            } else if newer.order.tif == TimeInForce::PostOnly {
                self.end(&newer.id(), Ending::Closed(CloseCause::WouldTake));
            } else if !newer.is_owners(&older) {
                return Some([newer, older]);
            } else if may_end(&newer, &older) {
                self.displace(&newer, &older);
            } else {
                self.end(&newer.id(), Ending::Closed(CloseCause::SelfTrade));
            }
        }
        None
    }

    /// Makes the next pick, and gives its taker and its maker with it.
    pub fn pick(&mut self) -> Option<([Offer; 2], Pick)> {
        let [taker, maker] = match self.taker {
            Some(taker) => [taker, *self.offers.within(&taker).next()?],
            None => self.cross()?,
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
