//! An instant exchange that scans a list for everything, and shares no code with the book.
//!
//! It follows the book only in *when* a waiting entry runs or holds anew, and judges each such moment:
//! none runs while it has cause to wait, and none waits without one. All else it works out itself.

use crate::rig::MARKET;
use harbourline_book::{Event, Swept, Wait};
use harbourline_types::book::*;
use harbourline_types::*;
use std::collections::VecDeque;

#[derive(Clone, Copy, Debug)]
struct Offer {
    order: Placing,
    arrival: u64,
    left: Lots,
    picked: Lots,
    counted: Lots,
    open: Lots,
    is_marked: bool,
    since: Millis,
    stays: bool,
    /// Whether it waits for its turn to take.
    is_parked: bool,
    /// `None` until an order of its owner's has passed it.
    is_aside: Option<bool>,
}

#[derive(Clone, Debug)]
struct Waiter {
    ticket: Ticket,
    entry: Entry,
    wait: Wait,
    arrival: u64,
    /// The last arrival while its fence had yet to pass.
    fenced_through: u64,
    holds: Vec<(ActionId, Lots)>,
    /// The offers that it has held, or wanted of sweeps, each with its side and owner.
    uses: Vec<(Side, Party)>,
    /// That of the order which it ends, as it was when it last began to wait.
    owner: Option<Account>,
    /// Whether an earlier end's fence has let it in, so that this may have come to wait for it.
    was_let_in: bool,
}

struct Tie {
    ticket: Ticket,
    /// The last arrival before it.
    after: u64,
    until: Millis,
    picks: Vec<Pick>,
    own: Vec<ActionId>,
}

#[derive(Default)]
struct Walk {
    picks: Vec<Pick>,
    own: Vec<ActionId>,
    left: Lots,
    is_stopped: bool,
    is_too_far: bool,
}

#[derive(Default)]
pub struct Naive {
    /// In the order in which they came to rest.
    offers: Vec<Offer>,
    waiters: Vec<Waiter>,
    ties: Vec<Tie>,
    arrivals: u64,
    last_bid_at: Millis,
    expected: VecDeque<Event>,
    pub now: Millis,
    pub fence: u64,
    pub down: Option<Reason>,
    pub has_delay: bool,
}

fn rests(order: &Placing) -> bool {
    matches!(order.tif, TimeInForce::Gtc | TimeInForce::PostOnly)
}

fn is_better(side: Side, price: Ticks, than: Ticks) -> bool {
    if side == Side::Sell { price < than } else { price > than }
}

/// Whether `price` is over 5% worse for `order` than that of any of the `hidden` offers.
fn is_far(order: &Placing, price: Ticks, hidden: &[Limit]) -> bool {
    hidden.iter().any(|it| {
        it.side != order.limit.side
            && is_better(it.side, it.price, price)
            && 20 * it.price.abs_diff(price) > it.price
    })
}

fn may_end(order: &Placing, offer: &Offer) -> bool {
    order.signer == KeyMark::OWNER || offer.is_marked && offer.order.signer == order.signer
}

fn ended(entry: &Entry) -> Option<ActionId> {
    match entry {
        Entry::End { order, .. } => Some(*order),
        Entry::Replace(replacing) => Some(replacing.old),
        _ => None,
    }
}

fn target(entry: &Entry) -> Option<ActionId> {
    if let Entry::Reduce { order, .. } = entry { Some(*order) } else { ended(entry) }
}

fn creates(waiter: &Waiter, id: ActionId) -> bool {
    waiter.entry.placing().is_some_and(|order| order.party.order == id)
}

impl Naive {
    fn find(&self, id: ActionId) -> Option<usize> {
        self.offers.iter().position(|offer| offer.order.party.order == id)
    }

    fn has_expired(&self, order: &Placing) -> bool {
        rests(order) && order.expires_at.is_some_and(|time| time <= self.now)
    }

    fn live(&self, id: ActionId) -> Option<usize> {
        self.find(id).filter(|at| !self.has_expired(&self.offers[*at].order))
    }

    fn held(&self, id: ActionId) -> Lots {
        let holds = self.waiters.iter().flat_map(|waiter| &waiter.holds);
        holds.filter(|hold| hold.0 == id).map(|hold| hold.1).sum()
    }

    fn free(&self, offer: &Offer) -> Lots {
        if offer.is_parked { 0 } else { offer.left - self.held(offer.order.party.order) }
    }

    /// The live offers that are held, or that sweeps have picked.
    fn hidden(&self) -> Vec<Limit> {
        let tied = self.ties.iter().flat_map(|tie| &tie.picks).map(|pick| pick.maker);
        let ids = self.offers.iter().map(|offer| offer.order.party.order);
        let hidden = ids.filter(|id| self.held(*id) > 0).chain(tied);
        hidden.filter_map(|id| Some(self.offers[self.live(id)?].order.limit)).collect()
    }

    fn seniority(&self, order: &Placing) -> Millis {
        let since =
            order.date.max(if order.limit.side == Side::Buy { self.last_bid_at } else { 0 });
        if self.down.is_some() { since.min(self.now) } else { self.now }
    }

    /// Best first.
    fn on_offer(&self, side: Side) -> Vec<Offer> {
        let mut offers = self.with_free_lots(side);
        offers.retain(|offer| offer.is_aside != Some(true));
        offers
    }

    /// A sweep has no date.
    fn may_meet(&self, order: &Placing, offer: &Offer) -> bool {
        let sees_aside = offer.stays || order.date == Millis::MAX;
        offer.is_aside != Some(true) || sees_aside && offer.order.party.owner != order.party.owner
    }

    fn offers_for(&self, order: &Placing) -> Vec<Offer> {
        let mut offers = self.with_free_lots(order.limit.side.opposite());
        offers.retain(|offer| self.may_meet(order, offer));
        offers
    }

    fn with_free_lots(&self, side: Side) -> Vec<Offer> {
        let mut offers = self.offers.clone();
        offers.retain(|offer| {
            offer.order.limit.side == side
                && self.free(offer) > 0
                && !self.has_expired(&offer.order)
        });
        let sign = if side == Side::Sell { 1 } else { -1 };
        offers.sort_by_key(|offer| sign * i128::from(offer.order.limit.price));
        offers
    }

    pub fn best(&self, side: Side) -> Option<Ticks> {
        self.on_offer(side).first().map(|offer| offer.order.limit.price)
    }

    /// The orders that rest or wait to.
    pub fn orders(&self) -> Vec<Placing> {
        let to_come = self.waiters.iter().filter_map(|waiter| waiter.entry.placing());
        self.offers.iter().map(|offer| &offer.order).chain(to_come).copied().collect()
    }

    pub fn is_empty(&self) -> bool {
        self.offers.is_empty() && self.waiters.is_empty()
    }

    pub fn has_expired_offers(&self) -> bool {
        self.offers.iter().any(|offer| self.has_expired(&offer.order))
    }

    fn walk(&self, order: &Placing, lots: Lots) -> Walk {
        self.walk_near(order, lots, &[])
    }

    /// It stops at a price that is far from those of the `tied` offers.
    fn walk_near(&self, order: &Placing, lots: Lots, tied: &[Limit]) -> Walk {
        let is_far = |price: Ticks| is_far(order, price, tied);
        let mut walk = Walk { left: lots, ..Walk::default() };
        for offer in self.offers_for(order) {
            let (Party { order: maker, owner }, price) =
                (offer.order.party, offer.order.limit.price);
            if walk.left == 0
                || walk.is_stopped
                || !order.limit.side.accepts(order.limit.price, price)
            {
                break;
            } else if order.named.is_some_and(|named| named != maker) {
                continue;
            } else if is_far(price) {
                return Walk { is_too_far: true, ..walk };
            } else if owner != order.party.owner {
                let lots = walk.left.min(self.free(&offer));
                walk.picks.push(Pick { maker, price, lots });
                walk.left -= lots;
            } else if may_end(order, &offer) {
                walk.own.push(maker);
            } else {
                walk.is_stopped = true;
            }
        }
        walk.is_too_far =
            rests(order) && walk.left > 0 && !walk.is_stopped && is_far(order.limit.price);
        walk
    }

    fn rule(&mut self, order: &Placing, ruling: Ruling) {
        self.expected.push_back(Event::Ruled(order.limit.side, order.party.order, ruling));
    }

    fn remove(&mut self, at: usize) -> Offer {
        let offer = self.offers.remove(at);
        for waiter in &mut self.waiters {
            waiter.holds.retain(|hold| hold.0 != offer.order.party.order);
        }
        offer
    }

    fn close(&mut self, id: ActionId, ending: Ending) -> Option<Offer> {
        let offer = self.remove(self.live(id)?);
        self.rule(&offer.order, Ruling::Ended(ending));
        Some(offer)
    }

    fn pick(&mut self, id: ActionId, lots: Lots) {
        let at = self.find(id).unwrap();
        assert!(lots <= self.offers[at].left - self.held(id) && self.live(id).is_some());
        let offer = &mut self.offers[at];
        (offer.left, offer.picked, offer.open) =
            (offer.left - lots, offer.picked + lots, offer.open + lots);
    }

    fn tell_picks(&mut self, taker: &Placing, picks: Vec<Pick>) {
        let (taker, side) = (taker.party.order, taker.limit.side);
        let picks = Picks { market: MARKET, taker, side, picks };
        self.expected.extend((!picks.picks.is_empty()).then_some(Event::Picked(picks)));
    }

    fn displace(&mut self, taker: &Placing, offer: ActionId, stays: bool) {
        let at = self.find(offer).unwrap();
        (self.offers[at].is_aside, self.offers[at].stays) = (Some(true), stays);
        self.waiters
            .iter_mut()
            .for_each(|waiter| waiter.holds.retain(|hold| hold.0 != offer || stays));
        self.rule(&self.offers[at].order.clone(), Ruling::Aside);
        self.rule(taker, Ruling::Passed(offer));
    }

    fn refusal(&self, order: &Placing) -> Option<Reason> {
        let Limit { side, price, .. } = order.limit;
        let would_take = self
            .offers_for(order)
            .first()
            .is_some_and(|best| side.accepts(price, best.order.limit.price) && self.down.is_none());
        match order.tif {
            _ if self.has_expired(order) => Some(Reason::Expired),
            TimeInForce::PostOnly if would_take => Some(Reason::WouldTake),
            TimeInForce::PostOnly
                if self.down.is_none() && is_far(order, price, &self.hidden()) =>
            {
                Some(Reason::Contended)
            }
            TimeInForce::Gtc | TimeInForce::PostOnly => None,
            TimeInForce::Ioc | TimeInForce::Fok => self.down,
        }
    }

    fn run(&mut self, order: &Placing, arrival: u64, (lots, counted): (Lots, Lots)) {
        let takes = order.tif != TimeInForce::PostOnly && self.down.is_none();
        let tied = if order.named.is_none() { self.hidden() } else { Vec::new() };
        let walk = if takes {
            self.walk_near(order, lots, &tied)
        } else {
            Walk { left: lots, ..Walk::default() }
        };
        let is_offered =
            |id| self.offers_for(order).iter().any(|offer| offer.order.party.order == id);
        let meets_none = walk.picks.is_empty() && walk.own.is_empty();
        let is_short =
            order.tif == TimeInForce::Fok && walk.left > 0 || order.named.is_some() && meets_none;
        let refusal = self.refusal(order).or(is_short.then(|| match order.named {
            _ if walk.is_too_far => Reason::Contended,
            _ if walk.is_stopped => Reason::SelfTrade,
            Some(named) if is_offered(named) => Reason::NotEnoughOffered,
            Some(named) => match self
                .live(named)
                .filter(|at| self.may_meet(order, &self.offers[*at]))
                .map(|at| self.offers[at].order.limit.side)
            {
                Some(side)
                    if side != order.limit.side
                        && (self.held(named) > 0
                            || self
                                .ties
                                .iter()
                                .flat_map(|tie| &tie.picks)
                                .any(|it| it.maker == named)) =>
                {
                    Reason::Contended
                }
                Some(side)
                    if side != order.limit.side
                        && self.live(named).is_some_and(|at| self.offers[at].open > 0) =>
                {
                    Reason::InDoubt
                }
                _ if self
                    .find(named)
                    .is_some_and(|at| self.offers[at].order.limit.side != order.limit.side) =>
                {
                    Reason::OfferGone
                }
                _ => Reason::WrongOffer,
            },
            _ => Reason::NotEnoughOffered,
        }));
        if let Some(reason) = refusal {
            let expired =
                (reason == Reason::Expired).then_some(Ending::Closed(CloseCause::Expired));
            return self.rule(order, Ruling::Ended(expired.unwrap_or(Ending::Refused(reason))));
        }
        walk.picks.iter().for_each(|pick| self.pick(pick.maker, pick.lots));
        self.tell_picks(order, walk.picks);
        walk.own.into_iter().for_each(|own| self.displace(order, own, self.has_delay));
        if walk.is_stopped {
            self.rule(order, Ruling::Ended(Ending::Closed(CloseCause::SelfTrade)));
        } else if walk.is_too_far {
            self.rule(order, Ruling::Ended(Ending::Refused(Reason::Contended)));
        } else if rests(order) {
            let (left, open, order) = (walk.left, lots - walk.left, *order);
            self.offers.push(Offer {
                order,
                arrival,
                left,
                picked: counted + open,
                counted,
                open,
                is_marked: true,
                stays: false,
                is_parked: false,
                since: self.seniority(&order),
                is_aside: None,
            });
            self.rule(&order, Ruling::Rests);
        } else {
            self.rule(order, Ruling::Ended(Ending::Ran));
        }
    }

    /// The lots of a replacement, and what it counts.
    fn size(old: Option<Offer>, new: &Replacing) -> Result<(Lots, Lots), Reason> {
        let old = old.filter(|old| old.left > 0).ok_or(Reason::NothingToReplace)?;
        let counted = if new.counts_picks { old.picked } else { 0 };
        match new.order.limit.lots.saturating_sub(counted) {
            0 => Err(Reason::AlreadyFilled),
            _ if old.picked > new.most_picked => Err(Reason::InsufficientFunds),
            lots => Ok((lots, counted)),
        }
    }

    fn reduce(&mut self, at: usize, lots: Lots) {
        let offer = &mut self.offers[at];
        offer.left = offer.left.min(lots - offer.picked);
        let (offer, mut room) = (*offer, offer.left);
        let holds = self.waiters.iter_mut().flat_map(|waiter| &mut waiter.holds);
        for hold in holds.filter(|hold| hold.0 == offer.order.party.order) {
            hold.1 = hold.1.min(room);
            room -= hold.1;
        }
        let Offer { left, picked, counted, .. } = offer;
        self.rule(&offer.order, Ruling::Sized { lots: left + picked - counted, counted });
    }

    fn apply(&mut self, Waiter { ticket, entry, arrival, .. }: Waiter) {
        let by_entry = Ending::Entry(ticket.number);
        if ticket.side == Side::Buy && entry.placing().is_some() && self.down.is_none() {
            self.last_bid_at = self.now;
        }
        let is_earlier = |offer: &Offer, owner| {
            (offer.order.limit.side, offer.order.party.owner) == (ticket.side, owner)
                && offer.arrival < arrival
        };
        match entry {
            Entry::Place { order, .. } => {
                self.run(&order, arrival, (order.limit.lots, order.counted))
            }
            Entry::End { order, .. } => _ = self.close(order, by_entry),
            Entry::Reduce { order, lots, .. } => match self.live(order) {
                Some(at) if self.offers[at].picked + self.offers[at].left.min(1) <= lots => {
                    self.reduce(at, lots)
                }
                _ => _ = self.close(order, by_entry),
            },
            Entry::Replace(new) => {
                let old = self.close(new.old, by_entry);
                let is_tied =
                    self.ties.iter().flat_map(|tie| &tie.picks).any(|it| it.maker == new.old);
                let is_unsure =
                    is_tied || self.down.is_some() && old.is_some_and(|old| old.open > 0);
                let size = Naive::size(old, &new).and_then(|size| {
                    if new.counts_picks && is_unsure { Err(Reason::InDoubt) } else { Ok(size) }
                });
                match size.and_then(|size| self.refusal(&new.order).map_or(Ok(size), Err)) {
                    Ok((lots, counted)) => {
                        self.rule(&new.order, Ruling::Sized { lots, counted });
                        self.run(&new.order, arrival, (lots, counted));
                    }
                    Err(reason) => self.rule(&new.order, Ruling::Ended(Ending::Refused(reason))),
                }
            }
            Entry::Stop(stop) => {
                let is_covered = |offer: &Offer| {
                    is_earlier(offer, stop.owner) && stop.scope.covers(offer.order.serial)
                };
                while let Some(at) = self.offers.iter().position(is_covered) {
                    self.remove(at);
                }
            }
            Entry::Revoked { owner, key, .. } => {
                for offer in &mut self.offers {
                    offer.is_marked &= !(is_earlier(offer, owner) && offer.order.signer == key);
                }
            }
            Entry::Displace { offer, .. } => {
                if self.live(offer).is_some_and(|at| self.offers[at].is_aside.is_some()) {
                    self.close(offer, Ending::Closed(CloseCause::SelfTrade));
                }
            }
            Entry::Restore { offer, .. }
                if self.waiters.iter().any(
                    |it| matches!(it.entry, Entry::Displace { offer: its, .. } if its == offer),
                ) =>
            {
                self.close(offer, Ending::Closed(CloseCause::SelfTrade));
            }
            Entry::Restore { offer, .. } => {
                let at = self.find(offer);
                at.into_iter().for_each(|at| {
                    self.offers[at].is_aside = self.offers[at].is_aside.map(|_| false)
                });
            }
            Entry::Sweep(_) => unreachable!(),
        }
        self.expected.push_back(Event::Done(ticket));
    }

    /// The newer and the older of the best bid and ask, if they cross.
    fn cross(&self) -> Option<(Offer, Offer)> {
        let (bid, ask) = (*self.on_offer(Side::Buy).first()?, *self.on_offer(Side::Sell).first()?);
        let turn = |offer: &Offer| (offer.since, self.find(offer.order.party.order));
        let is_newer = turn(&bid) > turn(&ask);
        let crosses = bid.order.limit.price >= ask.order.limit.price && self.down.is_none();
        crosses.then_some(if is_newer { (bid, ask) } else { (ask, bid) })
    }

    /// The earliest offer that crosses an earlier one, and the best of those, whichever are parked.
    fn first_cross(&self) -> Option<(ActionId, ActionId)> {
        let is_open = |it: &&Offer| {
            it.left > self.held(it.order.party.order)
                && it.is_aside != Some(true)
                && !self.has_expired(&it.order)
        };
        let mut open = Vec::from_iter(self.offers.iter().filter(is_open));
        open.sort_by_key(|offer| offer.since);
        open.iter().enumerate().find_map(|(at, newer)| {
            let Limit { side, price, .. } = newer.order.limit;
            let crosses = |it: &Limit| it.side != side && side.accepts(price, it.price);
            let older = open[..at].iter().map(|it| it.order).filter(|it| crosses(&it.limit));
            let place = |it: &Placing| {
                (std::cmp::Reverse(it.limit.price.abs_diff(price)), self.find(it.party.order))
            };
            Some((newer.order.party.order, older.min_by_key(place)?.party.order))
        })
    }

    fn uncross(&mut self) {
        if let Some((newer, _)) = self.cross() {
            let at = self.find(newer.order.party.order).unwrap();
            return self.offers[at].is_parked = true;
        }
        let parked = self.offers.iter_mut().filter(|offer| offer.is_parked);
        let first = parked.min_by_key(|offer| offer.since).expect("it has no cause");
        first.is_parked = false;
        let taker = first.order;
        let Some((_, older)) = self.cross().filter(|(newer, _)| newer.order == taker) else {
            return;
        };
        assert_eq!(self.first_cross(), Some((taker.party.order, older.order.party.order)));
        let is_own = taker.party.owner == older.order.party.owner;
        if taker.tif == TimeInForce::PostOnly {
            self.close(taker.party.order, Ending::Closed(CloseCause::WouldTake));
        } else if is_own && may_end(&taker, &older) {
            self.displace(&taker, older.order.party.order, false);
        } else if is_own {
            self.close(taker.party.order, Ending::Closed(CloseCause::SelfTrade));
        } else {
            let mut picks = Vec::new();
            while let Some((newer, older)) = self.cross()
                && newer.order == taker
                && older.order.party.owner != taker.party.owner
            {
                let (lots, maker) =
                    (self.free(&newer).min(self.free(&older)), older.order.party.order);
                assert_eq!(self.first_cross(), Some((taker.party.order, maker)));
                [taker.party.order, maker].into_iter().for_each(|id| self.pick(id, lots));
                picks.push(Pick { maker, price: older.order.limit.price, lots });
            }
            self.tell_picks(&taker, picks);
        }
    }

    pub fn end_pick(&mut self, id: ActionId, lots: Lots, back: Lots) {
        let Some(at) = self.find(id) else { return };
        let offer = &mut self.offers[at];
        (offer.left, offer.picked, offer.open) =
            (offer.left + back, offer.picked - back, offer.open - lots);
        if offer.left + offer.open == 0 {
            self.remove(at);
        }
    }

    pub fn end_sweep(&mut self, ticket: Ticket, has_settled: bool) {
        self.waiters.retain(|waiter| waiter.ticket != ticket);
        let Some(tie) = self.ties.extract_if(.., |tie| tie.ticket == ticket).next() else { return };
        for pick in tie.picks {
            self.end_pick(pick.maker, pick.lots, if has_settled { 0 } else { pick.lots });
        }
        for own in tie.own.into_iter().filter(|_| has_settled) {
            self.close(own, Ending::Closed(CloseCause::SelfTrade));
        }
    }

    pub fn arrive(&mut self, ticket: Ticket, entry: Entry, wait: Wait) {
        self.arrivals += 1;
        let (arrival, holds, uses, owner) =
            (self.arrivals, Vec::new(), Vec::new(), self.owner_in(&entry));
        self.waiters.push(Waiter {
            ticket,
            entry,
            wait,
            arrival,
            fenced_through: 0,
            holds,
            uses,
            owner,
            was_let_in: false,
        });
        for waiter in self.waiters.iter_mut().filter(|waiter| waiter.wait.fence > self.fence) {
            waiter.fenced_through = arrival;
        }
    }

    fn owner_in(&self, entry: &Entry) -> Option<Account> {
        match entry {
            Entry::Stop(stop) => Some(stop.owner),
            Entry::Revoked { owner, .. } => Some(*owner),
            Entry::Place { order, .. } => Some(order.party.owner),
            Entry::Replace(new) => Some(new.order.party.owner),
            _ => {
                let to_come = self.waiters.iter().filter_map(|waiter| waiter.entry.placing());
                let mut orders = self.offers.iter().map(|offer| &offer.order).chain(to_come);
                orders
                    .find(|order| Some(order.party.order) == target(entry))
                    .map(|order| order.party.owner)
            }
        }
    }

    /// What the waiter at `at` would do if it ran now, with no holds of its own, and the offers for which
    /// it should wait since sweeps have picked them.
    fn outlook(&self, at: usize) -> (Walk, Vec<ActionId>) {
        let (waiter, earlier) = (&self.waiters[at], &self.waiters[..at]);
        let Some(order) = waiter.entry.placing() else { return Default::default() };
        let lots = match &waiter.entry {
            Entry::Replace(new)
                if earlier.iter().any(|other| ended(&other.entry) == Some(new.old)) =>
            {
                0
            }
            Entry::Replace(new) if !earlier.iter().any(|other| creates(other, new.old)) => {
                Naive::size(
                    self.live(new.old)
                        .map(|at| self.offers[at])
                        .filter(|old| old.is_aside != Some(true)),
                    new,
                )
                .map_or(0, |size| size.0)
            }
            _ => order.limit.lots,
        };
        let mut walk = self.walk(order, if self.has_expired(order) { 0 } else { lots });
        if order.tif == TimeInForce::PostOnly
            || self.down.is_some()
            || walk.picks.is_empty() && walk.left == 0
        {
            walk.left += walk.picks.drain(..).map(|pick| pick.lots).sum::<Lots>();
            return (walk, Vec::new());
        }
        let helps = |pick: &&Pick| {
            let offer = self.live(pick.maker).map(|at| self.offers[at].order);
            let side = order.limit.side.opposite();
            offer.is_some_and(|offer| {
                offer.limit.side == side && offer.party.owner != order.party.owner
            }) && order.named.is_none_or(|named| named == pick.maker)
                && match walk.picks.last().filter(|_| walk.left == 0) {
                    Some(worst) => is_better(side, pick.price, worst.price),
                    None => order.limit.side.accepts(order.limit.price, pick.price),
                }
        };
        let ties =
            self.ties.iter().filter(|tie| tie.after < waiter.arrival && self.now < tie.until);
        let mut tied = Vec::from_iter(ties.flat_map(|tie| &tie.picks).filter(helps));
        if order.tif == TimeInForce::Fok
            && tied.iter().map(|pick| pick.lots).sum::<Lots>() < walk.left
        {
            tied.clear();
        }
        (walk, tied.iter().map(|pick| pick.maker).collect())
    }

    /// Whether an entry must wait for its fence, its delay or an earlier entry. An earlier sweep's wants
    /// are not known here.
    fn is_held_back(&self, at: usize) -> bool {
        let (Waiter { ticket, entry, wait, .. }, earlier) =
            (&self.waiters[at], &self.waiters[..at]);
        let owner = self.owner_in(entry);
        let concerns = |other: &Waiter| match (entry, target(entry)) {
            (_, Some(id)) => {
                let is_stop =
                    matches!(other.entry, Entry::Stop(_)) && other.ticket.side == ticket.side;
                let owner = self.find(id).map(|at| self.offers[at].order.party.owner);
                target(&other.entry) == Some(id)
                    || creates(other, id)
                    || other.uses.iter().any(|(_, party)| party.order == id)
                    || is_stop && other.owner == owner
            }
            (Entry::Stop(_) | Entry::Revoked { .. }, _) => {
                (other.ticket.side, other.owner) == (ticket.side, owner)
                    || other
                        .uses
                        .iter()
                        .any(|(side, party)| (*side, Some(party.owner)) == (ticket.side, owner))
            }
            _ => false,
        };
        entry.is_end() && (wait.fence > self.fence || wait.until > self.now)
            || earlier.iter().any(concerns)
            || target(entry)
                .or(if let Entry::Displace { offer, .. } = entry { Some(*offer) } else { None })
                .and_then(|id| self.live(id))
                .is_some_and(|at| self.offers[at].is_aside == Some(true))
    }

    /// The orders that came before an end's fence had passed, and hold or want what it would end.
    fn let_in(&self, at: usize) -> impl Iterator<Item = &Waiter> {
        let end = &self.waiters[at];
        let is_ended = |(side, party): &(Side, Party)| match &end.entry {
            Entry::Stop(stop) => (*side, party.owner) == (end.ticket.side, stop.owner),
            entry => target(entry) == Some(party.order),
        };
        let later =
            self.waiters[at + 1..].iter().filter(|later| later.arrival <= end.fenced_through);
        later.filter(move |later| {
            later.uses.iter().any(is_ended) || matches!(later.entry, Entry::Sweep(_))
        })
    }

    /// The held offer that a take names, or the best one if an order would go far past it.
    fn held_before(&self, at: usize, walk: &Walk) -> Option<ActionId> {
        let order = self.waiters[at].entry.placing().filter(|_| self.down.is_none())?;
        let side = order.limit.side.opposite();
        let is_held = |it: &&Placing| {
            it.limit.side == side && !self.has_expired(it) && self.held(it.party.order) > 0
        };
        let mut held = self.offers.iter().map(|offer| &offer.order).filter(is_held);
        if walk.left == 0 && walk.picks.is_empty() {
            return None;
        } else if let Some(named) = order.named {
            return held
                .any(|it| it.party.order == named && walk.picks.is_empty())
                .then_some(named);
        }
        let best =
            held.reduce(
                |best, it| {
                    if is_better(side, it.limit.price, best.limit.price) { it } else { best }
                },
            )?;
        if !rests(order) && walk.picks.is_empty() && walk.own.is_empty() {
            return order
                .limit
                .side
                .accepts(order.limit.price, best.limit.price)
                .then_some(best.party.order);
        }
        let worst = if rests(order) && walk.left > 0 {
            order.limit.price
        } else {
            walk.picks.last()?.price
        };
        is_far(order, worst, &[best.limit]).then_some(best.party.order)
    }

    /// The earlier waiters whose held lots would give an order a better price or more lots, and the plain
    /// orders whose held lots are as good as its worst.
    fn better_holders(&self, at: usize, walk: &Walk) -> Vec<&Waiter> {
        let Some(order) = self.waiters[at].entry.placing() else { return Vec::new() };
        let takes = order.tif != TimeInForce::PostOnly;
        if self.down.is_some()
            || rests(order) && order.expires_at.is_some_and(|time| time < self.now + 4_500)
            || walk.left == 0 && walk.picks.is_empty()
            || !takes && !self.walk(order, 1).picks.is_empty()
        {
            return Vec::new();
        }
        let worst = walk.picks.last().filter(|_| walk.left == 0).map(|pick| pick.price);
        let (last, is_short) =
            (worst.unwrap_or(order.limit.price), worst.is_none() && !rests(order));
        let helps = |holder: &Waiter, (id, lots): (ActionId, Lots)| {
            let Some(offer) = self.live(id).filter(|_| lots > 0) else { return false };
            let Limit { side, price, .. } = self.offers[offer].order.limit;
            side != order.limit.side
                && order.named.is_none_or(|named| named == id)
                && order.limit.side.accepts(last, price)
                && (!holder.entry.is_end() || takes && (is_short || price != last))
        };
        let earlier = self.waiters[..at].iter();
        earlier.filter(|it| it.holds.iter().any(|hold| helps(it, *hold))).collect()
    }

    /// One for which an end may wait need only wait for the holders' fences and delays.
    fn must_await_holder(&self, at: usize, walk: &Walk) -> bool {
        self.better_holders(at, walk).iter().any(|Waiter { entry, wait, .. }| {
            !self.waiters[at].was_let_in
                || entry.is_end() && (wait.fence > self.fence || wait.until > self.now)
        })
    }

    fn has_cause_to_wait(&self, at: usize) -> bool {
        if self.down.is_some() && matches!(self.waiters[at].entry, Entry::Place { .. }) {
            return false;
        }
        let (walk, tied) = self.outlook(at);
        let concerns = |other: &Waiter, own: &ActionId| {
            if !self.waiters[at].entry.is_end() && !walk.picks.is_empty() {
                return !self.has_delay
                    && other.holds.iter().any(|hold| hold.0 == *own && hold.1 > 0);
            }
            target(&other.entry) == Some(*own)
                || other.uses.iter().any(|(_, party)| party.order == *own)
        };
        self.is_held_back(at)
            || self.held_before(at, &walk).is_some_and(|held| {
                let holds = self.waiters[..at].iter().flat_map(|earlier| &earlier.holds);
                holds.filter(|hold| hold.1 > 0).any(|hold| hold.0 == held)
            })
            || self.let_in(at).any(|later| {
                later.entry.is_end()
                    && (later.wait.fence > self.fence || later.wait.until > self.now)
            })
            || !tied.is_empty()
            || self.must_await_holder(at, &walk)
            || self.waiters[..at]
                .iter()
                .any(|other| walk.own.iter().any(|own| concerns(other, own)))
    }

    /// Whether a sweep has picked the order that this waiter edits.
    fn edits_a_tie(&self, at: usize) -> bool {
        let entry = &self.waiters[at].entry;
        let mut picks = self.ties.iter().flat_map(|tie| &tie.picks);
        !matches!(entry, Entry::End { .. }) && picks.any(|pick| Some(pick.maker) == target(entry))
    }

    fn follows_a_sweep(&self, at: usize) -> bool {
        self.waiters[..at].iter().any(|waiter| matches!(waiter.entry, Entry::Sweep(_)))
    }

    fn hold(&mut self, at: usize, holds: bool) {
        let has_held = !std::mem::take(&mut self.waiters[at].holds).is_empty();
        let follows_order = self.waiters[..at].iter().any(|it| it.entry.placing().is_some());
        if has_held && !holds && !self.waiters[at].entry.is_end() && follows_order {
            // It gives way to that.
            return self.waiters[at].uses.clear();
        }
        assert!(
            self.has_cause_to_wait(at)
                || self.follows_a_sweep(at)
                || self.let_in(at).next().is_some()
                || self.edits_a_tie(at)
                || !self.better_holders(at, &self.outlook(at).0).is_empty()
                || self.held_before(at, &self.outlook(at).0).is_some(),
            "it waits for nothing"
        );
        let (mut walk, tied) = self.outlook(at);
        let Waiter { ticket, entry, .. } = &self.waiters[at];
        let order = entry.placing().expect("only orders hold");
        if entry.is_end() || !tied.is_empty() || self.must_await_holder(at, &walk) {
            assert!(holds, "the last holds nothing: {:?}", &self.waiters[..=at]);
        } else {
            assert!(!holds || !self.better_holders(at, &walk).is_empty(), "it holds for nothing");
        }
        let is_its_stop = |other: &Waiter| {
            matches!(other.entry, Entry::Stop(_))
                && (other.ticket.side, other.owner) == (ticket.side, Some(order.party.owner))
        };
        if rests(order) && order.expires_at.is_some_and(|time| time < self.now + 4_500)
            || entry.is_end() && self.waiters[..at].iter().any(is_its_stop)
        {
            walk.picks.clear();
        }
        let used = walk.picks.iter().map(|pick| pick.maker).chain(tied);
        let used = used.map(|id| self.offers[self.find(id).unwrap()].order);
        self.waiters[at].uses = used.map(|order| (order.limit.side, order.party)).collect();
        self.waiters[at].holds =
            walk.picks.iter().filter(|_| holds).map(|pick| (pick.maker, pick.lots)).collect();
        let arrival = self.waiters[at].arrival;
        let is_let_in = (0..at).any(|end| self.let_in(end).any(|it| it.arrival == arrival));
        self.waiters[at].was_let_in |= is_let_in;
    }

    /// Every leg must be whole and keep to its terms. One leg with no rival gets what a fok would.
    fn judge_sweep(&mut self, at: usize, swept: &Swept) {
        let Waiter { ticket, entry: Entry::Sweep(sweep), wait, .. } = self.waiters.remove(at)
        else {
            panic!()
        };
        let has_rival = self.follows_a_sweep(self.waiters.len());
        let as_order = |leg: &SweepingLeg| Placing {
            signer: sweep.signer,
            named: leg.named.first().copied(),
            party: sweep.party,
            ..crate::rig::order(0, 0, (sweep.side, leg.price, leg.lots))
        };
        let hidden = if sweep.legs[0].named.is_empty() { self.hidden() } else { Vec::new() };
        let walk = self.walk_near(&as_order(&sweep.legs[0]), sweep.legs[0].lots, &hidden);
        let is_plain = sweep.legs.len() == 1 && !has_rival && self.down.is_none();
        let Swept::Picked(picks, own) = swept else {
            return assert!(!is_plain || walk.left > 0, "it could have filled");
        };
        for leg in &sweep.legs {
            let picks = Vec::from_iter(
                picks.iter().filter(|pick| pick.0 == leg.position).map(|pick| pick.1),
            );
            assert_eq!(picks.iter().map(|pick| pick.lots).sum::<Lots>(), leg.lots);
            for pick in &picks {
                let offer = self.offers[self.find(pick.maker).unwrap()].order;
                assert_eq!(
                    (offer.limit.side, offer.limit.price),
                    (sweep.side.opposite(), pick.price)
                );
                assert!(
                    sweep.side.accepts(leg.price, pick.price)
                        && offer.party.owner != sweep.party.owner
                );
                assert!(
                    self.down.is_none()
                        && (leg.named.is_empty() || leg.named.contains(&pick.maker))
                );
            }
            assert!(!is_plain || !self.ties.is_empty() || picks == walk.picks);
        }
        assert!(own.is_empty() || wait.until <= self.now);
        picks.iter().for_each(|(_, pick)| self.pick(pick.maker, pick.lots));
        let (picks, until) =
            (picks.iter().map(|pick| pick.1).collect(), self.now + sweep.awaited_ms);
        self.ties.push(Tie { ticket, after: self.arrivals, until, picks, own: own.clone() });
    }

    /// Judges all that a book has done in one call.
    pub fn follow(&mut self, events: &[Event]) {
        for event in events {
            let of = |ticket: &Ticket| {
                self.waiters.iter().position(|waiter| waiter.ticket == *ticket).unwrap()
            };
            match event {
                _ if self.expected.front() == Some(event) => _ = self.expected.pop_front(),
                Event::Ruled(_, id, Ruling::Ended(Ending::Closed(CloseCause::Expired))) => {
                    let offer = self.remove(self.find(*id).unwrap());
                    assert!(self.has_expired(&offer.order));
                }
                _ if !self.expected.is_empty() => panic!("{event:?}, and not {:?}", self.expected),
                Event::Hinders(_) | Event::Swept(_, Swept::Waits(_)) => {}
                Event::Waits { ticket, holds, .. } => self.hold(of(ticket), *holds),
                Event::Swept(ticket, swept) => self.judge_sweep(of(ticket), swept),
                Event::Released(ticket)
                    if matches!(self.waiters[of(ticket)].entry, Entry::Sweep(_)) => {}
                Event::Released(ticket) => {
                    let at = of(ticket);
                    self.waiters[at].holds.clear();
                    assert!(
                        !self.has_cause_to_wait(at),
                        "the last has run too soon: {:?}",
                        &self.waiters[..=at]
                    );
                    let waiter = self.waiters.remove(at);
                    self.apply(waiter);
                }
                Event::Uncrosses => self.uncross(),
                _ => panic!("{event:?} has no cause"),
            }
        }
        assert!(
            self.expected.is_empty()
                && self.cross().is_none()
                && !self.offers.iter().any(|it| it.is_parked),
            "{:?} is missing",
            self.expected
        );
        for (at, waiter) in self.waiters.iter().enumerate() {
            let is_order =
                waiter.entry.placing().is_some() || matches!(waiter.entry, Entry::Sweep(_));
            // An offer that expires while it is aside is closed at the caller's pace.
            let (named, is_restore) = match waiter.entry {
                Entry::Displace { offer, .. } => (Some(offer), false),
                Entry::Restore { offer, .. } => (Some(offer), true),
                ref entry => (target(entry), false),
            };
            let is_aside =
                |id| self.find(id).is_some_and(|at| self.offers[at].is_aside == Some(true));
            assert!(
                is_order
                    || named.is_some_and(|id| if is_restore {
                        self.held(id) > 0
                    } else {
                        is_aside(id)
                    })
                    || self.is_held_back(at)
                    || at > 0
                    || self.let_in(at).next().is_some()
                    || self.edits_a_tie(at)
                    || matches!(waiter.entry, Entry::Stop(_))
                        && self.offers.iter().any(|ask| ask.is_aside == Some(true)
                            && Some(ask.order.party.owner) == waiter.owner),
                "{waiter:?} waits for nothing"
            );
        }
    }
}
