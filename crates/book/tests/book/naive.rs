//! An instant exchange that scans a list for everything, and shares no code with the book.
//!
//! It runs each entry whole when the book says that it took effect, and checks the line's one rule: no entry runs
//! before one ahead of it whose offers it takes or ends.

use crate::rig::MARKET;
use harbourline_book::{Event, Swept, Wait};
use harbourline_types::book::*;
use harbourline_types::*;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

#[derive(Clone, Copy, Debug)]
struct Offer {
    order: Placing,
    arrival: u64,
    /// Counts with the arrivals.
    rank: u64,
    left: Lots,
    /// The picked lots that a reduction has left no room for.
    excess: Lots,
    picked: Lots,
    counted: Lots,
    open: Lots,
    since: Millis,
    /// Whether it waits for its turn to take.
    is_parked: bool,
}

#[derive(Clone, Debug)]
struct Waiter {
    ticket: Ticket,
    entry: Entry,
    wait: Wait,
    arrival: u64,
    came_at: Millis,
    is_from_outage: bool,
    /// Its place in the line as an order, and as an end.
    turn: Option<u64>,
    placed: Option<u64>,
    /// What an edit would have taken on arrival.
    wanted: Option<Vec<ActionId>>,
    is_confirmed: bool,
    is_barred: bool,
}

#[derive(Default)]
struct Walk {
    picks: Vec<Pick>,
    left: Lots,
    is_stopped: bool,
    is_tied: bool,
}

#[derive(Default)]
pub struct Naive {
    /// By rank.
    offers: Vec<Offer>,
    waiters: Vec<Waiter>,
    ties: Vec<(Ticket, Pick)>,
    /// Counts arrivals, and the ends that join the line.
    arrivals: u64,
    last_bid_at: Millis,
    ran_at: Millis,
    traded_at: Millis,
    pub is_sender_alone: bool,
    expected: VecDeque<Event>,
    pub now: Millis,
    pub fence: u64,
    pub heard: u64,
    pub vetoed: Vec<ActionId>,
    /// The orders that a switch's stop has found waiting.
    passed: Vec<ActionId>,
    /// For each owner of bids, when its switch is due and when sales cease to wait for that.
    warnings: BTreeMap<Account, (Millis, Millis)>,
    pub down: Option<Reason>,
}

fn rests(order: &Placing) -> bool {
    matches!(order.tif, TimeInForce::Gtc | TimeInForce::PostOnly)
}

impl Naive {
    fn find(&self, id: ActionId) -> Option<usize> {
        self.offers.iter().position(|offer| offer.order.party.order == id)
    }

    fn has_expired(&self, order: &Placing) -> bool {
        order.expires_at.is_some_and(|time| time <= self.now)
    }

    fn live(&self, id: ActionId) -> Option<usize> {
        self.find(id).filter(|at| !self.has_expired(&self.offers[*at].order))
    }

    fn free(&self, offer: &Offer) -> Lots {
        if offer.is_parked { 0 } else { offer.left }
    }

    fn seniority(&mut self, order: &Placing) -> Millis {
        let date = order.date;
        if self.down.is_none() {
            return self.now;
        } else if order.limit.side == Side::Sell {
            return date.max(self.ran_at).min(self.now);
        } else if !self.is_sender_alone {
            self.last_bid_at = self.last_bid_at.max(self.traded_at.min(date + SAVED_AFTER_MS));
        }
        date.max(self.last_bid_at).min(self.now)
    }

    fn on_offer(&self, side: Side) -> Vec<Offer> {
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

    fn is_tied(&self, id: ActionId) -> bool {
        self.ties.iter().any(|(_, pick)| pick.maker == id)
    }

    /// It stops at an offer of its owner's, and if it `heeds_ties` at lots that a sweep has picked.
    fn walk(&self, order: &Placing, lots: Lots, heeds_ties: bool) -> Walk {
        let Limit { side, price: limit, .. } = order.limit;
        let mut offers = self.offers.clone();
        offers.retain(|Offer { order: it, .. }| {
            it.limit.side != side
                && side.accepts(limit, it.limit.price)
                && !self.has_expired(it)
                && order.named.is_none_or(|named| named == it.party.order)
        });
        offers.sort_by_key(|offer| std::cmp::Reverse(offer.order.limit.price.abs_diff(limit)));
        let mut walk = Walk { left: lots, ..Walk::default() };
        for offer in offers {
            let (Party { order: maker, owner }, price) =
                (offer.order.party, offer.order.limit.price);
            let lots = walk.left.min(self.free(&offer));
            if lots > 0 && owner == order.party.owner {
                return Walk { is_stopped: true, ..walk };
            }
            walk.picks.extend((lots > 0).then_some(Pick { maker, price, lots }));
            walk.left -= lots;
            if walk.left > 0 && heeds_ties && order.named.is_none() && self.is_tied(maker) {
                return Walk { is_tied: true, ..walk };
            }
        }
        walk
    }

    fn would_take(&self, order: &Placing) -> bool {
        let walk = self.walk(order, 1, false);
        self.down.is_none() && (walk.left == 0 || walk.is_stopped)
    }

    fn rule(&mut self, order: &Placing, ruling: Ruling) {
        self.expected.push_back(Event::Ruled(order.limit.side, order.party.order, ruling));
    }

    fn close(&mut self, id: ActionId, ending: Ending) -> Option<Offer> {
        let offer = self.offers.remove(self.live(id)?);
        self.rule(&offer.order, Ruling::Ended(ending));
        Some(offer)
    }

    fn pick(&mut self, id: ActionId, lots: Lots) {
        let at = self.find(id).unwrap();
        assert!(lots <= self.offers[at].left && self.live(id).is_some());
        let offer = &mut self.offers[at];
        (offer.left, offer.picked, offer.open) =
            (offer.left - lots, offer.picked + lots, offer.open + lots);
    }

    fn tell_picks(&mut self, taker: &Placing, picks: Vec<Pick>) {
        let (taker, side) = (taker.party.order, taker.limit.side);
        let picks = Picks { market: MARKET, taker, side, picks };
        self.expected.extend((!picks.picks.is_empty()).then_some(Event::Picked(picks)));
    }

    fn refusal(&self, order: &Placing) -> Option<Reason> {
        match order.tif {
            _ if self.has_expired(order) => Some(Reason::Expired),
            TimeInForce::PostOnly if self.would_take(order) => Some(Reason::WouldTake),
            TimeInForce::PostOnly if self.down.is_none() && self.walk(order, 1, true).is_tied => {
                Some(Reason::Contended)
            }
            TimeInForce::Gtc | TimeInForce::PostOnly => None,
            TimeInForce::Ioc | TimeInForce::Fok => self.down,
        }
    }

    fn run(&mut self, order: &Placing, arrival: u64, (lots, counted): (Lots, Lots)) {
        let takes = order.tif != TimeInForce::PostOnly && self.down.is_none();
        let walk = if takes {
            self.walk(order, lots, true)
        } else {
            Walk { left: lots, ..Walk::default() }
        };
        let is_short = order.tif == TimeInForce::Fok && walk.left > 0
            || order.named.is_some() && walk.picks.is_empty();
        let refusal = self.refusal(order).or(is_short.then(|| self.why_short(order, &walk)));
        if let Some(reason) = refusal {
            let expired =
                (reason == Reason::Expired).then_some(Ending::Closed(CloseCause::Expired));
            return self.rule(order, Ruling::Ended(expired.unwrap_or(Ending::Refused(reason))));
        }
        walk.picks.iter().for_each(|pick| self.pick(pick.maker, pick.lots));
        self.tell_picks(order, walk.picks);
        if walk.is_stopped {
            self.rule(order, Ruling::Ended(Ending::Closed(CloseCause::SelfTrade)));
        } else if walk.is_tied {
            self.rule(order, Ruling::Ended(Ending::Refused(Reason::Contended)));
        } else if rests(order) {
            let (left, open, order) = (walk.left, lots - walk.left, *order);
            self.arrivals += 1;
            let since = self.seniority(&order);
            self.offers.push(Offer {
                order,
                arrival,
                rank: self.arrivals,
                left,
                excess: 0,
                picked: counted + open,
                counted,
                open,
                is_parked: false,
                since,
            });
            self.rule(&order, Ruling::Rests);
        } else {
            self.rule(order, Ruling::Ended(Ending::Ran));
        }
    }

    fn why_short(&self, order: &Placing, walk: &Walk) -> Reason {
        let is_other = |at: &usize| self.offers[*at].order.limit.side != order.limit.side;
        let live = order.named.and_then(|named| self.live(named)).filter(is_other);
        match (order.named, live.map(|at| self.offers[at])) {
            _ if walk.is_tied => Reason::Contended,
            _ if walk.is_stopped => Reason::SelfTrade,
            (None, _) => Reason::NotEnoughOffered,
            (_, Some(offer)) if offer.left > 0 => Reason::NotEnoughOffered,
            (Some(named), Some(_)) if self.is_tied(named) => Reason::Contended,
            (_, Some(offer)) if offer.open > 0 => Reason::InDoubt,
            (Some(named), _) if self.find(named).filter(is_other).is_some() => Reason::OfferGone,
            _ => Reason::WrongOffer,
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

    /// While the book is down, a bid's open picks may not count.
    fn outlasts(&self, offer: &Offer, lots: Lots) -> bool {
        offer.picked - offer.open < lots || offer.left + offer.picked - offer.excess <= lots
    }

    fn reduce(&mut self, at: usize, lots: Lots) {
        let offer = &mut self.offers[at];
        let size = lots.min(offer.left + offer.picked - offer.excess);
        (offer.left, offer.excess) =
            (size.saturating_sub(offer.picked), offer.picked.saturating_sub(size));
        let offer = *offer;
        let counted = offer.counted;
        self.rule(&offer.order, Ruling::Sized { lots: size - counted, counted });
    }

    fn apply(
        &mut self,
        Waiter { ticket, entry, wait, arrival, came_at, is_barred, is_from_outage, .. }: Waiter,
    ) {
        let by_entry = Ending::Entry(ticket.number);
        if ticket.side == Side::Buy && entry.placing().is_some_and(rests) && self.down.is_none() {
            self.last_bid_at = self.last_bid_at.max(came_at);
        }
        let is_earlier = |offer: &Offer, owner| {
            (offer.order.limit.side, offer.order.party.owner) == (ticket.side, owner)
                && offer.arrival < arrival
        };
        match entry {
            Entry::Place { order, .. } if self.vetoed.contains(&order.party.order) => {
                self.rule(&order, Ruling::Ended(Ending::Refused(Reason::Stopped)))
            }
            Entry::Warning { owner, due, .. } => {
                self.warnings.remove(&owner);
                self.warnings.extend(due.map(|due| (owner, (due, wait.until))));
            }
            Entry::Place { order, .. } => {
                self.run(&order, arrival, (order.limit.lots, order.counted))
            }
            Entry::End { order, .. } => _ = self.close(order, by_entry),
            Entry::Reduce { order, lots, .. } => match self.live(order) {
                Some(at) if self.outlasts(&self.offers[at], lots) => self.reduce(at, lots),
                _ => _ = self.close(order, by_entry),
            },
            Entry::Replace(new) => {
                let old = self.live(new.old).map(|at| self.offers[at]);
                let is_unsure = self.is_tied(new.old)
                    || (self.down.is_some() || self.heard < wait.fence)
                        && old.is_some_and(|old| old.open > 0);
                let veto = self.vetoed.contains(&new.order.party.order).then_some(Reason::Stopped);
                let refusal = veto
                    .or(self.refusal(&new.order))
                    .or((new.counts_picks && is_unsure).then_some(Reason::InDoubt))
                    .or((is_barred && self.would_take(&new.order)).then_some(Reason::Contended));
                let size = Naive::size(old, &new).and_then(|size| refusal.map_or(Ok(size), Err));
                if size != Err(Reason::WouldTake) {
                    self.close(new.old, by_entry);
                }
                match size {
                    Ok((lots, counted)) => {
                        self.rule(&new.order, Ruling::Sized { lots, counted });
                        let is_dated = is_from_outage && self.down.is_some();
                        let date = if is_dated { new.order.date } else { self.now };
                        self.run(&Placing { date, ..new.order }, arrival, (lots, counted));
                        if let Some(at) = self.find(new.order.party.order).filter(|_| is_dated) {
                            self.offers[at].rank = arrival;
                            self.offers.sort_by_key(|offer| offer.rank);
                        }
                    }
                    Err(reason) => self.rule(&new.order, Ruling::Ended(Ending::Refused(reason))),
                }
            }
            Entry::Stop(stop) => {
                let is_covered = |offer: &Offer| {
                    is_earlier(offer, stop.owner) && stop.scope.covers(offer.order.serial)
                };
                while let Some(at) = self.offers.iter().position(is_covered) {
                    self.offers.remove(at);
                }
            }
            _ => unreachable!(),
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
        let is_open = |it: &&Offer| it.left > 0 && !self.has_expired(&it.order);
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
        let cut = back.min(offer.excess);
        offer.excess -= cut;
        (offer.left, offer.picked, offer.open) =
            (offer.left + back - cut, offer.picked - back, offer.open - lots);
        if offer.left + offer.open == 0 {
            self.offers.remove(at);
        }
    }

    pub fn end_sweep(&mut self, ticket: Ticket, has_settled: bool) {
        self.waiters.retain(|waiter| waiter.ticket != ticket);
        for (_, pick) in Vec::from_iter(self.ties.extract_if(.., |tie| tie.0 == ticket)) {
            self.end_pick(pick.maker, pick.lots, if has_settled { 0 } else { pick.lots });
        }
    }

    /// The edits that wait, and that a stop would end if they rested.
    pub fn edits_under(&self, side: Side, stop: &Stop) -> Vec<ActionId> {
        let edits = self.waiters.iter().filter(|it| it.entry.is_end() && it.ticket.side == side);
        let new = edits.filter_map(|it| it.entry.placing());
        let covered = new.filter(|it| it.party.owner == stop.owner && stop.scope.covers(it.serial));
        covered.map(|it| it.party.order).collect()
    }

    pub fn arrive(&mut self, ticket: Ticket, entry: Entry, wait: Wait) {
        let date = entry.buyers_date().map(|date| date.min(self.now));
        for stop in self.waiters.iter_mut().filter(|it| it.ticket.side == Side::Sell) {
            if stop.entry.due().is_some_and(|due| Some(due) <= date) {
                stop.wait = Wait::default();
            }
        }
        self.place_ends();
        if let (Entry::Stop(stop), Some(_)) = (&entry, entry.due()) {
            let side = self.waiters.iter().filter(|it| it.ticket.side == ticket.side);
            let own =
                side.filter_map(|it| it.entry.placing()).filter(|it| it.party.owner == stop.owner);
            self.passed
                .extend(own.filter(|it| stop.scope.covers(it.serial)).map(|it| it.party.order));
        }
        self.arrivals += 1;
        let (arrival, (placed, wanted, is_confirmed, is_barred)) =
            (self.arrivals, Default::default());
        let turn = (!entry.is_end()).then_some(arrival);
        let new = Waiter {
            ticket,
            entry,
            wait,
            arrival,
            came_at: self.now,
            is_from_outage: self.down.is_some(),
            turn,
            placed,
            wanted,
            is_confirmed,
            is_barred,
        };
        self.waiters.push(new);
        self.place_ends();
    }

    pub fn place_ends(&mut self) {
        for Waiter { entry, wait, placed, .. } in &mut self.waiters {
            if entry.is_end()
                && placed.is_none()
                && wait.fence <= self.fence
                && wait.until <= self.now
            {
                self.arrivals += 1;
                *placed = Some(self.arrivals);
            }
        }
    }

    /// What a waiter would take if it ran now, and no sweep had picked anything in its way.
    fn takes(&self, waiter: &Waiter) -> Vec<Pick> {
        let may_take =
            |order: &&Placing| order.tif != TimeInForce::PostOnly && self.refusal(order).is_none();
        let Some(order) = waiter.entry.placing().filter(may_take).filter(|_| self.down.is_none())
        else {
            return Vec::new();
        };
        let lots = match &waiter.entry {
            Entry::Replace(new) => Naive::size(self.live(new.old).map(|at| self.offers[at]), new)
                .map_or(0, |size| size.0),
            _ => order.limit.lots,
        };
        self.walk(order, lots, false).picks
    }

    fn ends(waiter: &Waiter, offer: &Offer) -> bool {
        let Placing { party, limit, serial, .. } = offer.order;
        match &waiter.entry {
            Entry::Stop(stop) => {
                (waiter.ticket.side, stop.owner) == (limit.side, party.owner)
                    && offer.arrival < waiter.arrival
                    && stop.scope.covers(serial)
            }
            entry => entry.target() == Some(party.order),
        }
    }

    /// No order in these `places` would take more of an offer than is `left`.
    fn assert_spared(&self, offer: ActionId, left: Lots, places: Range<u64>) {
        for other in
            self.waiters.iter().filter(|it| it.turn.is_some_and(|turn| places.contains(&turn)))
        {
            let is_wanted = other.wanted.as_ref().is_none_or(|wanted| wanted.contains(&offer));
            let loses =
                self.takes(other).iter().any(|pick| pick.maker == offer && pick.lots > left);
            assert!(!(is_wanted && loses), "{other:?} has lost {offer}");
        }
    }

    fn assert_may_take(&self, taker: &Waiter, pick: &Pick) {
        let offer = &self.offers[self.find(pick.maker).unwrap()];
        self.assert_spared(pick.maker, offer.left - pick.lots, 0..taker.arrival);
        let is_ahead = |end: &&Waiter| end.placed.is_some_and(|placed| placed < taker.arrival);
        let end = self.waiters.iter().filter(is_ahead).find(|end| Naive::ends(end, offer));
        assert!(end.is_none(), "{taker:?} has passed {end:?}");
        assert!(!self.is_warned(taker, offer), "{taker:?} has not waited for a switch");
    }

    fn is_warned(&self, taker: &Waiter, offer: &Offer) -> bool {
        let Some(new) = taker.entry.placing().filter(|it| it.limit.side != offer.order.limit.side)
        else {
            return false;
        };
        let (bid, date, came_at) = match new.limit.side {
            Side::Sell => (&offer.order, new.date, 0),
            Side::Buy => (new, offer.since, taker.came_at),
        };
        let warning = self.warnings.get(&bid.party.owner);
        warning.is_some_and(|&(due, until)| {
            due <= date && self.now < until + came_at.saturating_sub(due)
        })
    }

    fn release(&mut self, waiter: Waiter) {
        if waiter.entry.is_end() {
            let is_earlier =
                |it: &&Waiter| it.arrival < waiter.arrival && it.entry.target().is_some();
            let passed = self
                .waiters
                .iter()
                .filter(is_earlier)
                .find(|it| it.entry.target() == waiter.entry.target());
            assert!(passed.is_none(), "{waiter:?} has passed {passed:?}");
            let place = waiter.placed.expect("its wait is over");
            let place = if waiter.is_confirmed { waiter.arrival } else { place };
            let is_late =
                |it: &&Waiter| waiter.entry.due().is_some_and(|due| it.entry.is_sale_from(due));
            let place =
                self.waiters.iter().filter(is_late).map(|it| it.arrival).fold(place, u64::min);
            for offer in self.offers.iter().filter(|offer| Naive::ends(&waiter, offer)) {
                self.assert_spared(offer.order.party.order, 0, 0..place);
            }
        }
        let may_take = !waiter.is_barred
            && !waiter.entry.placing().is_some_and(|it| self.vetoed.contains(&it.party.order))
            && waiter
                .entry
                .placing()
                .is_some_and(|order| !self.walk(order, order.limit.lots, true).is_tied);
        for pick in self.takes(&waiter).iter().filter(|_| may_take) {
            self.assert_may_take(&waiter, pick);
        }
        self.apply(waiter);
    }

    /// For the first offer in its way.
    fn would_be_refused(&self, order: &Placing) -> bool {
        self.walk(order, 1, false).is_stopped
            || order.tif == TimeInForce::PostOnly && self.would_take(order)
    }

    fn note_wait(&mut self, at: usize, has_turn: bool) {
        let waiter = &self.waiters[at];
        let takes = Vec::from_iter(self.takes(waiter).iter().map(|pick| pick.maker));
        let may_yield = self.would_be_refused(waiter.entry.placing().unwrap());
        assert!(has_turn || may_yield || waiter.entry.is_end(), "{waiter:?} is denied its turn");
        if has_turn && waiter.wanted.is_some() {
            // From here on it is ahead of those that came later, even as an end.
            let (old, place) = (waiter.entry.target().unwrap(), waiter.placed.unwrap());
            self.assert_spared(old, 0, waiter.arrival + 1..place);
            return self.waiters[at].is_confirmed = true;
        }
        let waiter = &mut self.waiters[at];
        waiter.turn = has_turn.then_some(waiter.arrival);
        waiter.wanted = waiter.entry.is_end().then_some(takes);
    }

    /// Every leg must be whole and keep to its terms. One leg with no rival gets what a fok would.
    fn judge_sweep(&mut self, at: usize, swept: &Swept) {
        let waiter = self.waiters.remove(at);
        let Entry::Sweep(sweep) = &waiter.entry else { panic!() };
        let first = &sweep.legs[0];
        let fok = Placing {
            named: first.named.first().copied(),
            party: sweep.party,
            ..crate::rig::order(0, 0, (sweep.side, first.price, first.lots))
        };
        let walk = self.walk(&fok, first.lots, true);
        let is_plain = sweep.legs.len() == 1 && self.down.is_none();
        let is_alone = is_plain && self.waiters.is_empty() && !walk.is_tied;
        let Swept::Picked(picks) = swept else {
            return assert!(!is_alone || walk.left > 0, "it could have filled");
        };
        let all = Vec::from_iter(picks.iter().map(|(_, pick)| *pick));
        assert!(!is_alone || all == walk.picks);
        if is_plain && fok.named.is_none() {
            assert!(all == walk.picks, "it has passed an offer");
        }
        for leg in &sweep.legs {
            let own = Vec::from_iter(picks.iter().filter(|it| it.0 == leg.position).map(|it| it.1));
            assert_eq!(own.iter().map(|pick| pick.lots).sum::<Lots>(), leg.lots);
            for pick in own {
                let Placing { limit, party, .. } =
                    self.offers[self.find(pick.maker).unwrap()].order;
                assert_eq!((limit.side, limit.price), (sweep.side.opposite(), pick.price));
                assert!(
                    sweep.side.accepts(leg.price, pick.price) && party.owner != sweep.party.owner
                );
                assert!(
                    self.down.is_none()
                        && (leg.named.is_empty() || leg.named.contains(&pick.maker))
                );
                self.assert_may_take(&waiter, &pick);
                self.pick(pick.maker, pick.lots);
                self.ties.push((waiter.ticket, pick));
            }
        }
    }

    /// Judges all that a book has done in one call.
    pub fn follow(&mut self, events: &[Event]) {
        for event in events {
            match event {
                Event::Picked(_) => self.traded_at = self.now,
                Event::Released(ticket) if self.down.is_none() => {
                    let entry = &self.waiters.iter().find(|it| it.ticket == *ticket).unwrap().entry;
                    if matches!(entry, Entry::Sweep(_))
                        || entry.placing().is_some_and(|it| !rests(it))
                    {
                        self.traded_at = self.now;
                    }
                    self.ran_at = self.now;
                }
                _ => {}
            }
            let of = |ticket: &Ticket| {
                self.waiters.iter().position(|waiter| waiter.ticket == *ticket).unwrap()
            };
            match event {
                _ if self.expected.front() == Some(event) => _ = self.expected.pop_front(),
                Event::Ruled(_, id, Ruling::Ended(Ending::Closed(CloseCause::Expired))) => {
                    let offer = self.offers.remove(self.find(*id).unwrap());
                    assert!(self.has_expired(&offer.order));
                }
                _ if !self.expected.is_empty() => panic!("{event:?}, and not {:?}", self.expected),
                Event::Hinders(_) | Event::Swept(_, Swept::Waits(_)) => {}
                Event::Waits { ticket, has_turn, .. } => self.note_wait(of(ticket), *has_turn),
                Event::Barred(ticket) => {
                    let at = of(ticket);
                    assert!(self.waiters[at].wanted.is_some() && self.waiters[at].turn.is_none());
                    self.waiters[at].is_barred = true;
                }
                Event::Vetoed(ticket, _) => {
                    let order = self.waiters[of(ticket)].entry.placing().unwrap().party.order;
                    assert!(self.vetoed.contains(&order) || self.passed.contains(&order));
                    self.vetoed.push(order);
                }
                Event::Swept(ticket, swept) => self.judge_sweep(of(ticket), swept),
                Event::Released(ticket)
                    if matches!(self.waiters[of(ticket)].entry, Entry::Sweep(_)) => {}
                Event::Released(ticket) => {
                    assert!(self.cross().is_none());
                    let waiter = self.waiters.remove(of(ticket));
                    self.release(waiter);
                }
                Event::Uncrosses => self.uncross(),
                Event::Up => self.down = None,
                _ => panic!("{event:?} has no cause"),
            }
        }
        assert!(self.expected.is_empty(), "{:?} is missing", self.expected);
    }

    /// The book has done all that it can for now. Every wait goes back to a fence, a delay or a sweep's picks.
    pub fn assert_at_rest(&self) {
        assert!(self.cross().is_none() && !self.offers.iter().any(|it| it.is_parked));
        let is_early = |it: &Waiter| it.entry.is_end() && it.placed.is_none();
        let may_yield = |it: &Waiter| {
            let until = if it.entry.is_end() { it.came_at + OTHER_QUOTE_MS } else { it.wait.until };
            (self.now < until || self.fence < it.wait.fence)
                && it.entry.placing().is_some()
                && (it.turn.is_none() || it.entry.is_end())
        };
        let has_cause = self.waiters.iter().any(|it| is_early(it) || may_yield(it))
            || self
                .waiters
                .iter()
                .any(|it| self.offers.iter().any(|offer| self.is_warned(it, offer)))
            || self.ties.iter().any(|(_, pick)| self.live(pick.maker).is_some());
        assert!(self.waiters.is_empty() || has_cause, "{:?} wait for nothing", self.waiters);
    }
}
