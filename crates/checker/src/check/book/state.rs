//! One book, as far as its keeper's moves show it.

use super::{When, crosses, rank};
use crate::check::view::View;
use crate::entries::{Entry, Move, Pick, Placing, Sweeping, Ticket};
use crate::evidence::Certified;
use crate::wire::{FillId, Id, Key, Limit, Party, Reason, Side, Tif};
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// A bid that has been sent is not answered as saved until it is so old (D18).
const SAVED_AFTER_MS: u64 = 2_000;

/// Side, then price, then the step at which it came to rest (D4).
pub type Priority = (Side, u64, u64);

pub struct Offer<'a> {
    pub order: &'a Placing,
    pub priority: Priority,
    /// When it came to rest, or its entry's date if the book was down.
    date: u64,
    /// The step at which its entry came.
    entered: u64,
    /// These three count what the orders that it replaced had picked.
    size: u64,
    pub picked: u64,
    spent: u64,
    /// Unless the book may have ended it by itself, as the newer side of a cross (D16).
    pub is_sure: bool,
}

/// An entry that has yet to take effect.
pub struct Waiter<'a> {
    pub ticket: Ticket,
    pub entry: &'a Entry,
    pub entered: When,
    /// The last question that had been answered by then.
    pub heard: u64,
    /// Whether it is an order that is ahead of all that came later.
    pub has_turn: bool,
    /// Whether it has given that up to wait for an offer of its owner's to end (D8).
    pub has_yielded: bool,
    /// Whether the keeper says that it may not take (D12, D24).
    pub is_barred: bool,
    /// Whether the book was down when it came.
    pub is_from_outage: bool,
    /// For a switch's stop, the step at which the first bid came that was escrowed when that was due (D13).
    pub ahead_of: Option<u64>,
    /// Whether it is the sender's, and its book has since been down or heard that the sender is alone (D18).
    pub skips_delay: bool,
}

impl Waiter<'_> {
    /// When its delay is over (D10, D13).
    pub fn delayed_until(&self, delay: u64) -> u64 {
        (self.entered.time + delay).min(self.entry.due().unwrap_or(u64::MAX))
    }
}

/// What a sweep that has not ended has picked.
pub struct Tie<'a> {
    pub sweep: &'a Sweeping,
    pub picks: Vec<Pick>,
    pub since: When,
}

/// What an order, or one leg of a sweep, asks of the book.
#[derive(Clone, Copy)]
pub struct Want<'a> {
    pub id: Id,
    pub owner: Key,
    pub limit: Limit,
    pub named: &'a [Id],
    pub is_all_or_none: bool,
}

pub struct Book<'a> {
    pub view: &'a View<'a>,
    pub market: u64,
    pub keeper: u16,
    pub sender: u16,
    pub now: When,
    offers: BTreeMap<Priority, Offer<'a>>,
    places: HashMap<Id, Priority>,
    expiries: BTreeSet<(u64, Id)>,
    /// The later of the two groups' times.
    latest: u64,
    pub waiters: BTreeMap<Ticket, Waiter<'a>>,
    pub ties: BTreeMap<Ticket, Tie<'a>>,
    fills: HashMap<FillId, (Id, &'a [Pick])>,
    pub down: Option<Reason>,
    /// When the last bid came that has run while it was up. None that follows counts as earlier (D16).
    last_bid_at: u64,
    /// When it last ran an entry while it was up, and when it last picked or ran one that can only take.
    ran_at: u64,
    traded_at: u64,
    is_sender_alone: bool,
    /// The last question whose answer the keeper has told it of.
    pub heard: u64,
    /// While picks that made no fill have yet to come back.
    pub is_blind: bool,
    /// The last order of which the keeper has said that it places nothing (D12).
    vetoed: Option<Id>,
    /// When the switches of these owners' bids are due, as their sender has warned (D13).
    pub warnings: HashMap<Key, u64>,
}

impl Offer<'_> {
    pub fn id(&self) -> Id {
        self.order.party.order
    }

    pub fn owner(&self) -> Key {
        self.order.party.owner
    }

    /// Of two that cross, the one with the later turn takes (D16).
    pub fn turn(&self) -> (u64, u64) {
        (self.date, self.priority.2)
    }

    /// Whether a reduction to this size leaves nothing of it, and so is a cancel (D11). Open picks do not count.
    pub fn is_ended_by(&self, lots: u64) -> bool {
        lots <= self.spent && lots < self.size
    }

    pub fn free(&self) -> u64 {
        self.size.saturating_sub(self.picked)
    }
}

impl<'a> Want<'a> {
    pub fn of(order: &'a Placing) -> Self {
        let (Party { order: id, owner }, limit) = (order.party, order.limit);
        Self {
            id,
            owner,
            limit,
            named: order.named.as_slice(),
            is_all_or_none: order.tif == Tif::Fok,
        }
    }

    pub fn meets(&self, offer: &Offer) -> bool {
        self.would_meet(offer.id(), offer.order.limit)
    }

    pub fn would_meet(&self, offer: Id, limit: Limit) -> bool {
        crosses(limit, self.limit) && (self.named.is_empty() || self.named.contains(&offer))
    }
}

impl<'a> Book<'a> {
    pub fn new(view: &'a View, market: u64) -> Self {
        let terms = view.genesis.market(market);
        let at = crate::wire::Ref { group: terms.base, height: 0, index: 0 };
        let (offers, places, expiries, waiters, ties, fills) = Default::default();
        Self {
            view,
            market,
            keeper: terms.base,
            sender: terms.quote,
            now: When { at, time: 0, step: 0 },
            offers,
            places,
            expiries,
            latest: 0,
            waiters,
            ties,
            fills,
            down: None,
            last_bid_at: 0,
            ran_at: 0,
            traded_at: 0,
            is_sender_alone: false,
            heard: 0,
            is_blind: false,
            vetoed: None,
            warnings: HashMap::new(),
        }
    }

    pub fn offer(&self, id: Id) -> Option<&Offer<'a>> {
        self.offers.get(self.places.get(&id)?)
    }

    fn offer_mut(&mut self, id: Id) -> Option<&mut Offer<'a>> {
        self.offers.get_mut(self.places.get(&id)?)
    }

    /// One side, best first.
    pub fn side(&self, side: Side) -> impl Iterator<Item = &Offer<'a>> {
        self.offers.range((side, 0, 0)..=(side, u64::MAX, u64::MAX)).map(|(_, offer)| offer)
    }

    /// The offers that `want` could meet, best first.
    pub fn within(&self, want: Want) -> impl Iterator<Item = &Offer<'a>> {
        let crossing = move |it: &&Offer| crosses(it.order.limit, want.limit);
        self.side(want.limit.side.opposite()).take_while(crossing).filter(move |it| want.meets(it))
    }

    /// The live offers that an entry would take back.
    pub fn covered(&self, end: &Waiter) -> Vec<&Offer<'a>> {
        match *end.entry {
            Entry::Stop { owner, scope, .. } => {
                Vec::from_iter(self.side(end.ticket.side).filter(|it| {
                    it.owner() == owner
                        && it.entered < end.entered.step
                        && scope.covers(it.order.serial)
                }))
            }
            _ if self.refuses_edit(end.entry).is_some() => Vec::new(),
            ref entry => Vec::from_iter(entry.target().and_then(|id| self.offer(id))),
        }
    }

    /// The most that an entry could take now.
    pub fn wants(&self, entry: &'a Entry) -> Vec<Want<'a>> {
        if let Entry::Sweep(sweep) = entry {
            let (id, owner, market, side) =
                (sweep.party.order, sweep.party.owner, self.market, sweep.side);
            let want = |leg: &'a crate::entries::SweepingLeg| {
                let limit = Limit { market, side, price: leg.price, lots: leg.lots };
                Want { id, owner, limit, named: &leg.named, is_all_or_none: true }
            };
            return sweep.legs.iter().map(want).collect();
        }
        let order = entry.placing().filter(|it| it.tif != Tif::PostOnly);
        let want = |order: &'a Placing| Want {
            limit: Limit { lots: self.size_of(entry, order).0, ..order.limit },
            ..Want::of(order)
        };
        Vec::from_iter(order.map(want))
    }

    /// The lots that a new order would have, and those that it would count as picked (D12).
    fn size_of(&self, entry: &Entry, order: &Placing) -> (u64, u64) {
        if self.vetoed == Some(order.party.order) {
            return (0, 0);
        }
        let Entry::Replace { old, counts_picks, most_picked, .. } = *entry else {
            return (order.limit.lots, order.counted);
        };
        // Its group enters it again if the book cannot yet tell its size.
        let old =
            self.offer(old).filter(|_| !self.view.steps.entered_again.contains(&order.party.order));
        let is_in_doubt = |old: &Offer| {
            self.down.is_some() && old.picked > old.spent
                || self.ties.values().any(|tie| lots_of(&tie.picks, Some(old.id())) > 0)
        };
        match old.filter(|old| old.free() > 0 && old.picked <= most_picked) {
            Some(old) if counts_picks && is_in_doubt(old) => (0, 0),
            Some(old) if counts_picks => (order.limit.lots.saturating_sub(old.picked), old.picked),
            Some(_) => (order.limit.lots, 0),
            None => (0, 0),
        }
    }

    /// Takes a commit's time, at which offers expire (D14).
    pub(super) fn begin(&mut self, commit: &Certified) {
        (self.now.at, self.now.time) = (commit.at, commit.time);
        self.expire_by(commit.time);
    }

    fn expire_by(&mut self, time: u64) {
        self.latest = time.max(self.latest);
        while let Some((_, id)) = self.expiries.first().copied().filter(|it| it.0 <= time) {
            self.expiries.pop_first();
            self.remove(id);
        }
    }

    fn remove(&mut self, id: Id) {
        self.places.remove(&id).into_iter().for_each(|place| _ = self.offers.remove(&place));
    }

    /// An entry takes effect. Its order's picks are yet to be bound.
    pub(super) fn run(&mut self, waiter: &Waiter<'a>, picks: &[Pick]) {
        let entry = waiter.entry;
        let placed = entry.placing().map(|order| (order, self.size_of(entry, order)));
        let was_sure = self.is_sure_to_run(entry);
        let rests = placed.is_some_and(|(order, _)| matches!(order.tif, Tif::Gtc | Tif::PostOnly));
        if waiter.ticket.side == Side::Buy && rests && self.down.is_none() {
            self.last_bid_at = waiter.entered.time.max(self.last_bid_at);
        }
        let refusal = self.refuses_edit(entry);
        let obstacle = placed.and_then(|(order, (lots, _))| {
            self.ends_at(order, picks, waiter.is_barred).filter(|_| lots_of(picks, None) < lots)
        });
        match *entry {
            Entry::Reduce { order, lots, .. }
                if self.offer(order).is_some_and(|it| !it.is_ended_by(lots)) =>
            {
                self.offer_mut(order).into_iter().for_each(|it| it.size = it.size.min(lots));
            }
            Entry::Warning { owner, due, .. } => {
                self.warnings.remove(&owner);
                self.warnings.extend(due.map(|due| (owner, due)));
            }
            Entry::Replace { old, .. } if refusal == Some(false) => self.doubt(&[old]),
            _ => {
                let ended = Vec::from_iter(self.covered(waiter).into_iter().map(Offer::id));
                ended.into_iter().for_each(|id| self.remove(id));
            }
        }
        if let Some((order, (lots @ 1.., counted))) = placed
            && self.may_rest(order)
            && obstacle != Some(true)
        {
            let (id, side) = (order.party.order, order.limit.side);
            // An edit has the turn of its arrival only if it has waited in an outage (D16).
            let is_dated = self.down.is_some() && (!entry.is_end() || waiter.is_from_outage);
            let step = if is_dated && entry.is_end() { waiter.entered.step } else { self.now.step };
            let priority = (side, rank(side, order.limit.price), step);
            let (size, picked, spent) = (lots + counted, counted, counted);
            let is_sure = was_sure
                && obstacle.is_none()
                && !self.view.acts.get(&id).is_some_and(|it| it.is_contended());
            let date = if is_dated { order.date } else { self.now.time };
            let date = self.turn_from(side, date);
            let entered = waiter.entered.step;
            let offer = Offer { order, priority, date, entered, size, picked, spent, is_sure };
            // A bid that comes again may have been left here in doubt (D18).
            self.remove(id);
            self.offers.insert(priority, offer);
            self.places.insert(id, priority);
            self.expiries.extend(order.expires_at.map(|time| (time, id)));
        }
    }

    /// An entry's picks are taken along with it, so the `next` move counts too.
    pub(super) fn note_run(&mut self, made: &Move, next: Option<&Move>) {
        let only_takes = |entry: &Entry| match entry.placing() {
            Some(order) => !matches!(order.tif, Tif::Gtc | Tif::PostOnly),
            None => matches!(entry, Entry::Sweep(_)),
        };
        let is_pick = |it: &Move| matches!(it, Move::Bound { .. });
        let ran =
            if let Move::Released(ticket) = made { Some(self.waiters.get(ticket)) } else { None };
        if self.down.is_some() {
            return;
        } else if is_pick(made)
            || next.is_some_and(is_pick)
            || ran.flatten().is_some_and(|it| only_takes(it.entry))
        {
            self.traded_at = self.now.time;
        }
        self.ran_at = ran.map_or(self.ran_at, |_| self.now.time);
    }

    /// No ask goes ahead of what has run, and no bid of a trade, unless it may have been saved by then (D16).
    fn turn_from(&mut self, side: Side, date: u64) -> u64 {
        if side == Side::Buy && self.down.is_some() && !self.is_sender_alone {
            self.last_bid_at = self.last_bid_at.max(self.traded_at.min(date + SAVED_AFTER_MS));
        }
        let earliest = if side == Side::Buy { self.last_bid_at } else { self.ran_at };
        date.max(earliest).min(self.now.time)
    }

    /// A replacement places nothing if the book has ended its old offer. If that is in doubt, only its receipt tells.
    pub fn is_sure_to_run(&self, entry: &Entry) -> bool {
        let Entry::Replace { old, order, .. } = entry else { return true };
        let act = self.view.acts.get(&order.party.order);
        self.offer(*old).is_some_and(|it| it.is_sure)
            || act.is_some_and(|it| it.receipt().is_some() && !it.is_unplaced())
    }

    fn may_rest(&self, order: &Placing) -> bool {
        matches!(order.tif, Tif::Gtc | Tif::PostOnly)
            && order.named.is_none()
            && !self.has_expired(order)
    }

    pub fn has_expired(&self, order: &Placing) -> bool {
        order.expires_at.is_some_and(|time| time <= self.latest)
    }

    pub fn is_tied(&self, offer: &Offer) -> bool {
        self.ties.values().any(|tie| lots_of(&tie.picks, Some(offer.id())) > 0)
    }

    /// If an order that has lots left after `picks` may end and not rest, says whether that is sure. It ends at an
    /// offer of its owner's, at a sweep's picks, or at any offer if it may not take (D8, D12, D15).
    fn ends_at(&self, order: &Placing, picks: &[Pick], is_barred: bool) -> Option<bool> {
        let may_take = order.tif != Tif::PostOnly && !is_barred;
        let is_obstacle = |offer: &&Offer| {
            let is_free = offer.free() > lots_of(picks, Some(offer.id()));
            self.is_tied(offer) || is_free && (!may_take || offer.owner() == order.party.owner)
        };
        let obstacles = self.within(Want::of(order)).filter(is_obstacle);
        obstacles.filter(|_| self.down.is_none()).map(|it| it.is_sure && !self.is_blind).max()
    }

    /// The same for a post-only edit that would take, which leaves its old offer as it is (D12).
    fn refuses_edit(&self, entry: &Entry) -> Option<bool> {
        let Entry::Replace { old, ref order, counts_picks, most_picked } = *entry else {
            return None;
        };
        let old = self.offer(old).filter(|old| old.free() > 0 && old.picked <= most_picked)?;
        let may_be_placed = order.tif == Tif::PostOnly
            && self.vetoed != Some(order.party.order)
            && self.down.is_none()
            && !self.has_expired(order)
            && !(counts_picks && order.limit.lots <= old.picked);
        let free = self.within(Want::of(order)).filter(|it| may_be_placed && it.free() > 0);
        free.map(|it| it.is_sure && !self.is_blind).max()
    }

    fn doubt(&mut self, offers: &[Id]) {
        for id in offers {
            self.offer_mut(*id).into_iter().for_each(|it| it.is_sure = false);
        }
    }

    /// Each bid and ask that cross and have free lots, the older first.
    pub fn crossed(&self) -> Vec<[&Offer<'a>; 2]> {
        let free = |side| self.side(side).filter(|it| it.free() > 0);
        let Some(best) = free(Side::Sell).next() else { return Vec::new() };
        let bids = free(Side::Buy).take_while(|bid| crosses(bid.order.limit, best.order.limit));
        let pairs = bids.flat_map(|bid| {
            let asks = free(Side::Sell).take_while(|ask| crosses(bid.order.limit, ask.order.limit));
            asks.map(move |ask| if ask.turn() < bid.turn() { [ask, bid] } else { [bid, ask] })
        });
        pairs.collect()
    }

    /// A cross may end its newer order with no pick, if that is post-only or both are one owner's (D16).
    pub(super) fn doubt_crosses(&mut self) {
        let ends = |[older, newer]: &[&Offer; 2]| {
            newer.order.tif == Tif::PostOnly || older.owner() == newer.owner()
        };
        let ended = Vec::from_iter(self.crossed().into_iter().filter(ends).map(|it| it[1].id()));
        self.doubt(&ended);
    }

    fn pick(&mut self, id: Id, lots: u64) {
        self.offer_mut(id).into_iter().for_each(|it| it.picked += lots);
    }

    /// `settled` of the lots that were picked are gone, and the rest come back (D16).
    fn unpick(&mut self, id: Id, lots: u64, settled: u64) {
        let Some(offer) = self.offer_mut(id) else { return };
        offer.picked = offer.picked.saturating_sub(lots.saturating_sub(settled));
        offer.spent += settled;
        if offer.spent >= offer.size && offer.spent >= offer.picked {
            self.remove(id);
        }
    }

    pub(super) fn bind(&mut self, fill: FillId, taker: Id, picks: &'a [Pick]) {
        for pick in picks {
            self.pick(pick.maker, pick.lots);
            self.pick(taker, pick.lots);
        }
        self.fills.insert(fill, (taker, picks));
    }

    pub(super) fn tie(&mut self, ticket: Ticket, sweep: &'a Sweeping, picks: Vec<Pick>) {
        picks.iter().for_each(|pick| self.pick(pick.maker, pick.lots));
        self.ties.insert(ticket, Tie { sweep, picks, since: self.now });
    }

    fn end_fill(&mut self, fill: FillId) {
        let Some((taker, picks)) = self.fills.remove(&fill) else { return };
        let trades = self.view.settled.get(&(self.keeper, fill)).map_or(&[][..], Vec::as_slice);
        for pick in picks {
            let has_maker = |it: &&&crate::wire::Trade| {
                [it.claimant.order, it.offer.order].contains(&pick.maker)
            };
            let settled = trades.iter().filter(has_maker).map(|it| it.lots).sum();
            self.unpick(pick.maker, pick.lots, settled);
            self.unpick(taker, pick.lots, settled);
        }
    }

    fn end_sweep(&mut self, ticket: Ticket, has_settled: bool) {
        self.waiters.remove(&ticket);
        let Some(Tie { picks, .. }) = self.ties.remove(&ticket) else { return };
        for pick in picks {
            self.unpick(pick.maker, pick.lots, if has_settled { pick.lots } else { 0 });
        }
    }

    /// A move that runs no entry and states no pick.
    pub(super) fn apply(&mut self, made: &'a Move) {
        match *made {
            Move::Entered(ticket, ref entry) => {
                let (entered, heard) = (self.now, self.heard);
                let (has_turn, has_yielded, is_barred) =
                    (matches!(entry, Entry::Place { .. }), false, false);
                let is_from_outage = self.down.is_some();
                let waiter = Waiter {
                    ticket,
                    entry,
                    entered,
                    heard,
                    has_turn,
                    has_yielded,
                    is_barred,
                    is_from_outage,
                    ahead_of: None,
                    skips_delay: is_from_outage && ticket.side == Side::Buy,
                };
                let date = entry.buyers_date().map(|date| date.min(entered.time));
                for stop in self.waiters.values_mut().filter(|it| it.ticket.side == Side::Sell) {
                    let is_due = stop.entry.due().is_some_and(|due| Some(due) <= date);
                    stop.ahead_of = stop.ahead_of.or(is_due.then_some(entered.step));
                }
                self.waiters.insert(ticket, waiter);
            }
            Move::Bound { .. } => self.is_blind = true,
            Move::Unbound => self.is_blind = false,
            Move::FillEnded(fill) => self.end_fill(fill),
            Move::SweepEnded { ticket, has_settled } => self.end_sweep(ticket, has_settled),
            Move::Down(reason) => {
                self.down = Some(reason);
                self.skip_delays();
            }
            Move::Up => self.down = None,
            Move::Waits { ticket, holds } => self.note_wait(ticket, holds),
            Move::Barred(ticket) => {
                self.waiters.get_mut(&ticket).into_iter().for_each(|it| it.is_barred = true)
            }
            Move::Vetoed(ticket, _) => {
                let edit = self.waiters.get(&ticket).and_then(|it| it.entry.placing());
                self.vetoed = edit.map(|it| it.party.order);
            }
            Move::Time(time) => self.expire_by(time),
            Move::Heard(question) => {
                (self.heard, self.is_sender_alone) = (question.max(self.heard), question == 0);
                if self.is_sender_alone {
                    self.skip_delays();
                }
            }
            Move::Released(_) | Move::Swept { .. } | Move::Uncrosses => {}
        }
    }

    /// The sender may have ended its own offers alone, so the book only catches up (D18).
    fn skip_delays(&mut self) {
        self.waiters.values_mut().for_each(|it| it.skips_delay = it.ticket.side == Side::Buy);
    }

    /// An order gives up its turn only for an offer of its owner's, or as a new post-only ask for any bid (D8).
    fn note_wait(&mut self, ticket: Ticket, has_turn: bool) {
        let Some(entry) = self.waiters.get(&ticket).map(|it| it.entry) else { return };
        let Some(order) = entry.placing() else { return };
        let is_fenced = (order.tif, ticket.side) == (Tif::PostOnly, Side::Sell) && !entry.is_end();
        let is_refused_for = |it: &Offer| it.owner() == order.party.owner || is_fenced;
        let may_yield = self.within(Want::of(order)).any(is_refused_for);
        let waiter = self.waiters.get_mut(&ticket).expect("it was just there");
        waiter.has_turn = has_turn || !may_yield && !waiter.entry.is_end();
        waiter.has_yielded |= !has_turn && may_yield;
    }

    /// The offers up to one turn that surely have lots left for `want` beside its `picks`, best first.
    pub fn left_through(
        &self,
        turn: (u64, u64),
        want: Want,
        picks: &[Pick],
    ) -> impl Iterator<Item = (&Offer<'a>, u64)> {
        let sure = self.within(want).filter(move |it| it.is_sure && it.turn() <= turn);
        let left = sure.map(|it| (it, it.free().saturating_sub(lots_of(picks, Some(it.id())))));
        left.filter(|it| it.1 > 0)
    }

    /// The offer that `want` may not go past: its owner's, or one that a sweep has picked lots of (D8, D15).
    pub fn last_for(&self, want: Want) -> Option<Priority> {
        let stops = |it: &&Offer| it.owner() == want.owner && it.free() > 0 || self.is_tied(it);
        self.within(want).find(stops).map(|it| it.priority)
    }

    /// The lots that it could surely have had beside its `picks`.
    pub fn lots_left(&self, want: Want, picks: &[Pick]) -> u64 {
        let last = self.last_for(want);
        let left = self.left_through((u64::MAX, u64::MAX), want, picks);
        let reached = left.take_while(|(it, _)| {
            it.owner() != want.owner && last.is_none_or(|last| it.priority <= last)
        });
        reached.map(|it| it.1).sum()
    }
}

/// Of one maker, or of all.
pub fn lots_of(picks: &[Pick], maker: Option<Id>) -> u64 {
    picks.iter().filter(|it| maker.is_none_or(|id| it.maker == id)).map(|it| it.lots).sum()
}
