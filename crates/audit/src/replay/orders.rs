//! Open orders, their escrow and their places in the book (O2-O4).

use super::entries::Signing;
use super::rule::{Has, Rule};
use super::{Replay, claims::Claims, priority::Elder, replacing::Vacated, stops::Origin};
use crate::{
    Map,
    summary::short_id,
    violation::{Check, fault, require},
};
use harbourline_types::{
    Account, Action, ActionId, Atoms, CloseCause, Closed, Completed, Escrowed, Fee, Genesis,
    GoneOffer, GroupId, KeyMark, Limit, Lots, MarketId, MarketState, Millis, Party, Reason,
    Reduced, Replaced, Side, TapeEntry, Ticks, TimeInForce, Totals, limits,
};
use smallvec::{SmallVec, smallvec};
use std::collections::BTreeMap;

/// An order's one limit, or one leg of a sweep.
pub(super) struct Part {
    pub limit: Limit,
    pub named: Box<[ActionId]>,
    pub filled: Lots,
    pub reserved: Lots,
    /// Whether this group holds the funds for it.
    pub paid_here: bool,
}

impl Part {
    pub fn unreserved(&self) -> Lots {
        self.limit.lots - self.filled - self.reserved
    }
}

pub(super) struct Order {
    pub owner: Account,
    pub parts: SmallVec<[Part; 1]>,
    pub tif: TimeInForce,
    pub is_sweep: bool,
    pub fee: Option<Box<Fee>>,
    bond: Atoms,
    pub expires_at: Millis,
    /// Counts the group's orders as they are escrowed.
    pub number: u64,
    /// The same count at its receipt, which for a replacement may come later.
    received: u64,
    pub signer: KeyMark,
    /// Whether it was giving way to its owner's order at an upgrade (O6).
    gave_way: bool,
    /// Whether it has been in a book from before an upgrade.
    had_book: bool,
    /// The number of the entry that gave it to another group's book; 0 until then.
    pub entry: u64,
    /// Whether an entry has asked its book to end it.
    pub is_ending: bool,
    /// Its time in a match. Under rules that did not record that, it is taken to be late (M2).
    pub date: Millis,
    /// How often it has left the book or come back.
    pub moves: u32,
    /// That of its first claim, unless it is a sweep, whose attempts each have their own.
    pub elder: Option<Option<Elder>>,
    pub origin: Origin,
    pub replaced: Option<Box<Replaced>>,
    /// What the order that it replaced has traded in all, once that has closed (D12).
    pub final_count: Option<Box<Replaced>>,
    /// Whether its answer has counted less than its receipt.
    pub is_short: bool,
    /// Whether it replaced an order under rules by which it can then no longer be refused.
    pub must_complete: bool,
    /// Of its trades so far, if it is an ioc.
    pub totals: Option<Box<Totals>>,
    /// Whether its answer must yet say what the order that it replaced had filled.
    pub owes_effects: bool,
    /// How far its fee's rate is below the signed one, until its answer has said so (O2).
    pub untold_ppm: u32,
    /// Its place among the offers at its price; `None` if it never enters the book.
    arrival: Option<u64>,
    /// Whether its unreserved size can still trade.
    pub open: bool,
    /// Whether it waits for its own answer.
    pub claiming: bool,
    /// Whether it waits for its Closed record.
    closing: bool,
    /// Whether its answer has said that it was taken back, and no record yet by what.
    owes_cause: bool,
    /// Whether a granted key signed it, under rules by which it may then end at an own offer (O6).
    stops_at_own: bool,
    /// What others have taken of it.
    pub made: Lots,
    pub claims: Claims,
}

/// An offer is dated at most so far after its receipt (M2).
pub(super) const MOST_SKEW_MS: Millis = 600_000;

/// Sorts a half of the book, best first.
type Rank = (MarketId, Ticks, u64);

#[derive(Default)]
pub(super) struct Orders {
    open: Map<ActionId, Box<Order>>,
    /// The offers that a new book claim could be served from.
    servable: BTreeMap<Rank, ActionId>,
    /// Those that have given way, and so only some claims must be served from (O6).
    giving_way: BTreeMap<Rank, ActionId>,
    /// The orders so far, which numbers each as it arrives.
    pub arrivals: u64,
    /// The other groups' times, as far as they have dated an offer.
    pub heard: Map<GroupId, Millis>,
    /// Orders that this commit has ended. Its later records may still name them.
    over: Vec<ActionId>,
    /// The edit that counts each order which is still closing.
    pub heirs: Map<ActionId, ActionId>,
    /// Those that this commit has answered as ended by a book, whose close must follow.
    unexplained: Vec<ActionId>,
}

impl Order {
    fn new(
        (owner, origin): (Account, Origin),
        action: Action,
        genesis: &Genesis,
        group: GroupId,
    ) -> Option<Order> {
        let part = |limit: Limit, named: Vec<ActionId>| {
            let paid_here = genesis.market(limit.market)?.paying_group(limit.side) == group;
            Some(Part { limit, named: named.into(), filled: 0, reserved: 0, paid_here })
        };
        let is_sweep = matches!(action, Action::Sweep { .. });
        let (parts, tif, fee, expires_at) = match action {
            Action::Place(o) => (smallvec![part(o.limit, vec![])?], o.tif, o.fee, o.expires_at),
            Action::Take { limit, offer, fee } => {
                (smallvec![part(limit, vec![offer])?], TimeInForce::Ioc, fee, None)
            }
            Action::Sweep { legs, fee } => {
                let parts = legs.into_iter().map(|leg| part(leg.limit, leg.offers));
                (parts.collect::<Option<SmallVec<_>>>()?, TimeInForce::Fok, fee, None)
            }
            _ => return None,
        };
        let sound = parts.iter().any(|part: &Part| part.paid_here)
            && fee.is_none_or(|fee| fee.ppm <= limits::MAX_FEE_PPM);
        sound.then(|| Order {
            owner,
            parts,
            tif,
            is_sweep,
            fee: fee.map(Box::new),
            expires_at: expires_at.unwrap_or(Millis::MAX),
            bond: 0,
            number: 0,
            received: 0,
            gave_way: false,
            had_book: false,
            signer: KeyMark::OWNER,
            entry: 0,
            is_ending: false,
            date: 0,
            moves: 0,
            elder: None,
            origin,
            replaced: None,
            final_count: None,
            is_short: false,
            must_complete: false,
            totals: None,
            owes_effects: false,
            untold_ppm: 0,
            arrival: None,
            open: true,
            claiming: false,
            closing: false,
            owes_cause: false,
            stops_at_own: false,
            made: 0,
            claims: Claims::default(),
        })
    }

    pub fn rests(&self) -> bool {
        self.open && self.arrival.is_some() && self.parts[0].filled < self.parts[0].limit.lots
    }

    /// Whether it has given way since before an upgrade, and so may end with no ruling.
    pub fn still_gives_way(&self) -> bool {
        self.gave_way && self.claims.gives_way
    }

    pub fn may_rest(&self) -> bool {
        self.arrival.is_some()
    }

    pub fn fee_on(&self, amount: Atoms) -> Atoms {
        let ppm = self.fee.as_ref().map_or(0, |fee| fee.ppm);
        (u128::from(amount) * u128::from(ppm) / 1_000_000) as Atoms
    }

    /// Gives a sale the highest rate that `escrow` pays for, if the funds that this shows may have been
    /// more than one step less would have taken (O2).
    fn lower_fee(&mut self, escrow: Atoms, genesis: &Genesis) {
        let Limit { market, side, lots, .. } = self.parts[0].limit;
        let pair = genesis.market(market).filter(|_| side == Side::Sell && !self.is_sweep);
        let (Some(pair), Some(fee), 1..) = (pair, self.fee.as_mut(), lots) else { return };
        let needs = |lots: Lots, ppm: u32| {
            let cost = u128::from(lots) * u128::from(pair.lot);
            cost + cost.saturating_mul(ppm.into()) / 1_000_000
        };
        let is_too_high = |ppm: &u32| needs(lots, *ppm) > escrow.into();
        let (mut enough, mut too_high) = (0, fee.ppm);
        if !is_too_high(&too_high) {
            return;
        }
        while too_high - enough > 1 {
            let middle = enough.midpoint(too_high);
            *(if is_too_high(&middle) { &mut too_high } else { &mut enough }) = middle;
        }
        if needs(lots, too_high) > needs(lots - 1, fee.ppm) + 1 {
            (self.untold_ppm, fee.ppm) = (fee.ppm - enough, enough);
        }
    }

    fn filled(&self) -> u128 {
        self.parts.iter().map(|part| u128::from(part.filled)).sum()
    }

    /// What the tape must say of it now, beside a trade of this leg or at its end.
    pub fn on_tape(&self, leg: usize) -> Option<TapeEntry> {
        let lots = self.parts.iter().map(|part| part.limit.lots).fold(0, u64::saturating_add);
        let (limit, filled) = (Limit { lots, ..self.parts.get(leg)?.limit }, self.filled() as u64);
        let (order, rests) = (self.origin.id, self.arrival.is_some());
        Some(TapeEntry { order, limit, rests, filled, trade: None, time: None, claims: None })
    }

    pub fn counted(&self) -> Lots {
        self.replaced.as_ref().map_or(0, |old| old.counted)
    }

    /// As a reduction counts it (O17).
    pub fn size(&self) -> Lots {
        self.counted().saturating_add(self.parts[0].limit.lots)
    }

    fn can_shrink_to(&self, size: Lots, is_held: bool) -> bool {
        let (part, lots) = (&self.parts[0], size.saturating_sub(self.counted()));
        lots >= part.limit.lots || !is_held && lots >= part.filled + part.reserved.max(1)
    }

    pub fn is_reserved(&self) -> bool {
        self.parts.iter().any(|part| part.reserved > 0)
    }

    /// What must be in escrow: the cost of all that may yet fill, at the limit, and its fee.
    /// A bond stays until the order is over.
    fn escrow(&self, genesis: &Genesis) -> Check<Atoms> {
        let bond = if self.is_over() { 0 } else { self.bond };
        let sum = self.parts.iter().filter(|part| part.paid_here).try_fold(bond, |sum, part| {
            let Limit { market, side, price, lots } = part.limit;
            let lots = if self.open { lots - part.filled } else { part.reserved };
            let cost = genesis.market(market)?.cost(side, price, lots)?;
            sum.checked_add(cost)?.checked_add(self.fee_on(cost))
        });
        sum.ok_or_else(|| fault!(Escrow, "an order's cost overflows"))
    }

    fn rank(&self) -> Option<Rank> {
        let Limit { market, side, price, .. } = self.parts[0].limit;
        Some((market, if side == Side::Buy { !price } else { price }, self.arrival?))
    }

    /// Its rank and whether it has given way, if it is free.
    fn standing(&self) -> Option<(Rank, bool)> {
        let free = self.parts[0].unreserved() > 0 && !self.claims.has_queue();
        Some((self.rank().filter(|_| self.open && !self.claiming && free)?, self.claims.gives_way))
    }

    pub fn is_over(&self) -> bool {
        let mut ours = self.parts.iter().filter(|part| part.paid_here);
        let spent = !self.open || ours.all(|part| part.filled == part.limit.lots);
        spent && !self.claiming && !self.closing && !self.is_reserved()
    }
}

impl Orders {
    pub fn get(&self, id: &ActionId) -> Option<&Order> {
        self.open.get(id).map(Box::as_ref)
    }

    /// Only for what no escrow depends on.
    pub fn note(&mut self, id: &ActionId, change: impl FnOnce(&mut Order)) {
        self.open.get_mut(id).map(Box::as_mut).map(change);
    }

    pub fn note_elder(&mut self, id: &ActionId, elder: Option<Elder>) {
        if let Some(order) = self.open.get_mut(id).filter(|it| !it.is_sweep) {
            order.elder = Some(elder);
        }
    }

    /// Takes every order out of its book, and gives those that rest, in order of receipt (D25).
    pub fn carry(&mut self, had_books: bool) -> Vec<ActionId> {
        for order in self.open.values_mut() {
            order.had_book = had_books;
            (order.entry, order.is_ending, order.gave_way) = (0, false, order.claims.gives_way);
        }
        let resting = self.open.iter().filter(|(_, order)| order.rests());
        let mut resting = Vec::from_iter(resting.map(|(id, order)| (order.received, *id)));
        resting.sort_unstable();
        resting.into_iter().map(|(_, id)| id).collect()
    }

    /// Forgets the orders that this commit has ended, and gives their ids.
    pub fn end_commit(&mut self) -> Vec<ActionId> {
        let mut over = std::mem::take(&mut self.over);
        over.retain(|id| {
            self.open.get(id).is_some_and(|order| order.is_over()) && self.open.remove(id).is_some()
        });
        over
    }
}

impl Replay {
    /// An offer that a book claim should be served from before the order `id`. Dead ones that it
    /// passes are dropped from the book, so that no claim passes them again.
    pub(super) fn ahead_of(&mut self, id: &ActionId) -> Option<ActionId> {
        self.first_before(self.orders.get(id)?.rank()?)
    }

    pub(super) fn best_in(&mut self, market: MarketId) -> Option<ActionId> {
        self.first_before((market, Ticks::MAX, u64::MAX))
    }

    fn first_before(&mut self, rank: Rank) -> Option<ActionId> {
        loop {
            let (&first, &other) = self.orders.servable.range((rank.0, 0, 0)..rank).next()?;
            let order = &self.orders.open[&other];
            if !self.may_be_dead(order) {
                return Some(other);
            }
            self.orders.servable.remove(&first);
        }
    }

    /// The free offers ahead of `id` that give way, or that do not. A dead one is `None`.
    pub(super) fn live_ahead_of(
        &self,
        id: &ActionId,
        give_way: bool,
    ) -> impl Iterator<Item = Option<&Order>> {
        let book = if give_way { &self.orders.giving_way } else { &self.orders.servable };
        let rank = self.orders.get(id).and_then(Order::rank);
        let ahead = rank.into_iter().flat_map(|rank| book.range((rank.0, 0, 0)..rank));
        ahead.map(|(_, other)| self.orders.get(other).filter(|it| !self.may_be_dead(it)))
    }

    /// The free offers of `market`, best first. A dead one is `None`.
    pub(super) fn free_in(&self, market: MarketId) -> impl Iterator<Item = Option<&Order>> {
        let all = self.orders.servable.range((market, 0, 0)..=(market, Ticks::MAX, u64::MAX));
        all.map(|(_, id)| self.orders.get(id).filter(|it| !self.may_be_dead(it)))
    }

    /// M2: an offer comes after all that its market's other group had told by then.
    fn date_of(&self, Limit { market, side, .. }: Limit) -> Millis {
        let heard = self.orders.heard.get(&self.genesis.pair(market).paying_group(side.opposite()));
        let told = heard.map_or(0, |time| time.saturating_add(1));
        let date = told.clamp(self.time, self.time.saturating_add(MOST_SKEW_MS));
        if self.rules.has(Rule::PairingByEscrow) { date } else { Millis::MAX }
    }

    /// Whether the order has expired or been stopped. It may be some commits until it is closed.
    fn is_dead(&self, order: &Order) -> bool {
        order.expires_at <= self.time || self.stops.cover(order)
    }

    /// The same, or a switch may have ended it with no record so far.
    pub(super) fn may_be_dead(&self, order: &Order) -> bool {
        self.is_dead(order)
            || self.switch_may_be_overdue(&order.owner)
            || self.session_has_lapsed(order)
    }

    /// Checks that the order may take on another fill.
    pub(super) fn check_live(&mut self, id: &ActionId) -> Check {
        let Some(order) = self.orders.get(id) else { return Ok(()) };
        let (is_stopped, is_due) = (self.stops.cover(order), self.switch_is_overdue(&order.owner));
        if is_stopped && self.has_one_book() {
            self.note_picked_in_stop(*id);
            return Ok(());
        }
        require!(!is_stopped, CancelIsFinal, "{id} takes on a fill after its owner's stop");
        require!(!is_due, CancelIsFinal, "{id} takes on a fill after its owner's switch was due");
        Ok(())
    }

    /// Changes an order, and brings its escrow and its place in the book into line.
    pub(super) fn change<T>(
        &mut self,
        id: ActionId,
        change: impl FnOnce(&mut Order) -> Check<T>,
    ) -> Check<T> {
        let Orders { open, servable, giving_way, over, .. } = &mut self.orders;
        let order = open.get_mut(&id).ok_or_else(|| fault!(CancelIsFinal, "{id} is not open"))?;
        let (held, before) = (order.escrow(&self.genesis)?, order.standing());
        let was_open = order.open;
        let result = change(order)?;
        self.accounts.hold(&order.owner, held, order.escrow(&self.genesis)?)?;
        let (books, after) = ([servable, giving_way], order.standing());
        if before != after {
            order.moves = order.moves.wrapping_add(1);
            before.map(|(rank, gives_way)| books[usize::from(gives_way)].remove(&rank));
            after.map(|(rank, gives_way)| books[usize::from(gives_way)].insert(rank, id));
        }
        if order.is_over() {
            over.push(id);
        }
        if was_open && !order.open && self.has_one_book() {
            self.note_left_book(id);
        }
        Ok(result)
    }

    /// An order's escrow no longer stands behind what its book may offer of it.
    fn note_left_book(&mut self, id: ActionId) {
        let order = &self.orders.open[&id];
        let Limit { market, side, .. } = order.parts[0].limit;
        if side == Side::Buy {
            let lapsed = self.session_has_lapsed(order).then_some(0);
            let since = lapsed.or(self.stops.covered_since(order)).unwrap_or(self.time);
            self.note_withdrawn(&id, since, None);
        } else if self.genesis.market_state(market) != MarketState::Delisted {
            self.note_closed_ask(market, id);
        }
    }

    pub(super) fn check_causes(&mut self) -> Check {
        let answered = std::mem::take(&mut self.orders.unexplained);
        let is_unexplained = |id: &&ActionId| self.orders.get(id).is_some_and(|it| it.owes_cause);
        match answered.iter().find(is_unexplained) {
            Some(id) => Err(fault!(StaysFillable, "{id} is answered as ended, but is not closed")),
            None => Ok(()),
        }
    }

    pub(super) fn escrowed(&mut self, receipt: &Escrowed) -> Check {
        let Escrowed { id, owner, amount, .. } = *receipt;
        let mut signed = self.actions.run(id, &owner, self.time)?;
        // Only a replacement that is not placed escrows nothing.
        if amount > 0 && !self.is_entered_by_right(&id, owner) {
            self.check_rights(id, owner, &signed)?;
        }
        if self.actions.is_barred(id, owner) {
            let fault = fault!(CancelIsFinal, "{id} runs after its cancel was acknowledged");
            // Earlier rules forgot the cancel while the order waited for its turn.
            if signed.rules.has(Rule::EarlyBars) || self.time <= id.admit_by {
                return Err(fault);
            }
            self.outdated(fault);
        }
        let signing = Signing::of(Party { order: id, owner }, &signed);
        let edit = signing.filter(|_| self.has_one_book()).and_then(|it| self.expect_entry(it));
        let (replaced, final_count) = self.replace(receipt, &mut signed)?.unzip();
        let final_count = final_count.flatten();
        let height = if self.rules.has(Rule::CitedHeights) { self.at.height } else { 0 };
        let (origin, cited) =
            (Origin { id, stamp: signed.stamp, height }, (signed.form, signed.seen));
        let order = Order::new((owner, origin), signed.action, &self.genesis, self.group);
        let mut order = order.ok_or_else(|| fault!(Signed, "{id} is no order for this group"))?;
        order.stops_at_own = signed.delegate.is_some() && self.rules.has(Rule::SignedClaims);
        self.orders.arrivals += 1;
        order.number = edit.map_or(self.orders.arrivals, |edit| edit.number);
        order.received = self.orders.arrivals;
        if order.stops_at_own {
            order.signer = KeyMark::of_signer(&owner, signed.delegate);
        }
        order.entry = edit.map_or(0, |edit| edit.entry);
        let is_placed = replaced.is_none() || order.parts[0].limit.lots > 0;
        let is_barred =
            is_placed && (self.is_barred(&order, cited) || self.switch_is_overdue(&owner));
        require!(!is_barred, CancelIsFinal, "{id} runs, though it was signed before a stop");
        order.fee.iter().try_for_each(|fee| self.check_payee(id, &fee.to))?;
        order.owes_effects =
            signed.stamp.is_some() && replaced.is_some_and(|old| !old.was_untouched());
        require!(receipt.claiming || !order.owes_effects, TrueRecords, "{id} hides earlier fills");
        order.replaced = replaced.map(Box::new);
        order.final_count = final_count.map(Box::new);
        order.must_complete = replaced.is_some() && self.rules.has(Rule::WholeAnswers);
        self.actions.client_ids.opened(&id, self.time);
        let rests = is_placed && matches!(order.tif, TimeInForce::Gtc | TimeInForce::PostOnly);
        let offer = rests.then_some(order.parts[0].limit);
        require!(receipt.offer == offer, Signed, "{id} enters the book otherwise than as signed");
        if self.rules.has(Rule::LastSales) {
            order.lower_fee(amount, &self.genesis);
        }
        let needed = order.escrow(&self.genesis)?;
        order.bond = amount.saturating_sub(needed).min(if rests { self.largest_bond() } else { 0 });
        require!(
            amount - order.bond == needed,
            Escrow,
            "{id} escrows {amount}, but needs {needed}"
        );
        self.accounts.hold(&owner, 0, amount)?;
        order.date = self.date_of(order.parts[0].limit);
        order.arrival = rests.then_some(order.number);
        if id.group == self.group {
            order.claiming = receipt.claiming;
        } else {
            self.fills.expect_funded(id);
        }
        self.orders.servable.extend(order.standing().map(|(rank, _)| (rank, id)));
        let earlier = self.orders.open.insert(id, Box::new(order));
        require!(earlier.is_none_or(|order| order.is_over()), AtMostOnce, "{id} is already open");
        Ok(())
    }

    pub(super) fn completed(&mut self, completed: &Completed) -> Check {
        let Completed { id, owner, filled, resting, .. } = *completed;
        // On one book an order can be taken before it is answered. Its answer is of when it came to rest (D9).
        let has_rested = self.has_one_book() && completed.reason.is_none();
        let made = self.orders.get(&id).filter(|_| has_rested).map_or(0, |order| order.made);
        require!(made <= resting, TrueRecords, "{id} has rested with {made}, not {resting}");
        let (filled, resting) = (filled.saturating_add(made), resting - made);
        if resting == 0 {
            self.actions.client_ids.ended(&id, self.time);
        }
        let is_dead = self.orders.get(&id).is_some_and(|order| self.is_dead(order));
        let is_taken_back = self.rules.has(Rule::ReducedClaims)
            && completed.reason == Some(CloseCause::Cancel(id).reason())
            && self.actions.is_taking_back(id, &owner);
        let is_ruled_out = self.has_one_book() && completed.reason.is_some();
        self.orders.unexplained.extend(is_ruled_out.then_some(id));
        self.change(id, |order| {
            require!(order.claiming && order.owner == owner, AtMostOnce, "{id} was answered");
            require!(!order.owes_effects, TrueRecords, "{id} hides earlier fills");
            let tells_fee = order.untold_ppm == 0 || completed.fills.is_empty();
            require!(tells_fee, TrueRecords, "{id} hides its lower fee");
            let counted = order.is_sweep || order.filled() == filled.into();
            require!(counted, TrueRecords, "{id} filled {}, not {filled}", order.filled());
            let left = order.arrival.map_or(0, |_| order.parts[0].limit.lots - filled);
            // A dead offer whose fill ends before it is closed has no Closing. Its Closed must follow.
            let would_take =
                order.tif == TimeInForce::PostOnly && completed.reason == Some(Reason::WouldTake);
            let is_held_off = order.stops_at_own && completed.reason == Some(Reason::SelfTrade);
            if (is_dead || would_take || is_held_off || is_taken_back || is_ruled_out)
                && order.open
                && resting == 0
                && left > 0
            {
                (order.open, order.closing) = (false, true);
                order.owes_cause = is_taken_back || is_ruled_out;
            }
            let stays = resting == left || (resting == 0 && !order.open);
            require!(stays, StaysFillable, "{id} has {left} left, not {resting}");
            order.claiming = false;
            // A sweep is answered by its certificate, and keeps each leg's funds until it settles.
            order.open &= resting > 0 || order.is_sweep;
            Ok(())
        })
    }

    /// A failed claim gives back its escrow. A sweep of another home may then be funded again (F1).
    pub(super) fn released(&mut self, id: ActionId) -> Check {
        let is_unanswered = |order: &Order| order.rests() && order.claiming;
        let is_ruled_out = self.has_one_book() && self.orders.get(&id).is_some_and(is_unanswered);
        if is_ruled_out {
            self.note_closed_on_word(id);
        }
        let untouched = self.change(id, |order| {
            require!(
                !order.rests() || is_ruled_out,
                StaysFillable,
                "{id} loses its escrow while it rests"
            );
            order.open = false;
            Ok(order.filled() == 0)
        })?;
        if untouched && id.group != self.group {
            self.actions.allow_retry(id);
        }
        Ok(())
    }

    pub(super) fn refuse_order(&mut self, id: ActionId, reason: Reason) -> Check {
        self.change(id, |order| {
            let untouched = order.filled() == 0 && !order.is_reserved();
            require!(untouched, TrueRecords, "{id} is refused, though it has or may yet fill");
            let may_go = !order.rests()
                || (order.tif == TimeInForce::PostOnly && reason == Reason::WouldTake);
            require!(may_go, StaysFillable, "{id} is refused after its receipt");
            (order.claiming, order.open) = (false, false);
            Ok(())
        })
    }

    /// M5: brokers refuse claims on the strength of this record.
    pub(super) fn gone(&mut self, &GoneOffer { offer, named_until }: &GoneOffer) -> Check {
        let order = self.orders.get(&offer).filter(|o| o.arrival.is_some() && o.is_over());
        let order = order.ok_or_else(|| fault!(StaysFillable, "{offer} has not just ended"))?;
        if order.filled() > 0 {
            self.evidence.gone.push((short_id(&offer), named_until));
        }
        Ok(())
    }

    /// The order takes no more claims, and keeps only its reserved size (O4).
    pub(super) fn closing(&mut self, id: ActionId, owner: &Account, cause: CloseCause) -> Check {
        let order = self.orders.get(&id).filter(|order| order.owner == *owner);
        let order = order.ok_or_else(|| fault!(TrueRecords, "{id} is not open"))?;
        let has_cause = order.closing && !order.owes_cause;
        let is_on_word = self.has_one_book()
            && !has_cause
            && match cause {
                CloseCause::Expired => (self.time + 1..Millis::MAX).contains(&order.expires_at),
                CloseCause::WouldTake => order.tif == TimeInForce::PostOnly,
                CloseCause::Contended => !self.may_be_short(order),
                _ => cause == CloseCause::SelfTrade && !order.still_gives_way(),
            };
        let justified = match cause {
            _ if has_cause || is_on_word => true,
            CloseCause::Expired => order.expires_at <= self.time,
            CloseCause::DeadMansSwitch if self.session_has_lapsed(order) => true,
            CloseCause::DeadMansSwitch => {
                order.arrival.is_some_and(|at| self.switch_covers(owner, at))
            }
            CloseCause::CancelAll if self.stops.spare(order) => false,
            CloseCause::Delisted => {
                self.genesis.market_state(order.parts[0].limit.market) == MarketState::Delisted
            }
            CloseCause::WouldTake => order.tif == TimeInForce::PostOnly,
            CloseCause::Contended => self.has_one_book(),
            // The owner's other order is in another group's history.
            CloseCause::SelfTrade => true,
            // A book goes by what it has picked, and a sender that is alone ends the offer (D11, D18).
            CloseCause::Cancel(by)
                if !self.has_one_book()
                    && self
                        .actions
                        .reduces_to(&by, owner)
                        .is_some_and(|it| order.can_shrink_to(it, order.claiming)) =>
            {
                false
            }
            _ => self.actions.asked_to_close(id, owner, cause),
        };
        require!(justified, StaysFillable, "{id} is closed without cause: {cause:?}");
        if cause == CloseCause::Replaced && (!has_cause || self.vacated.contains_key(&id)) {
            self.vacated.insert(id, Vacated::of(order));
        }
        if is_on_word && !(cause == CloseCause::SelfTrade && self.note_if_passed_before(id)) {
            self.note_closed_on_word(id);
        }
        self.change(id, |order| {
            (order.open, order.closing, order.owes_cause) = (false, true, false);
            Ok(())
        })
    }

    /// Whether an order of an earlier book may have passed `id`. That is then left for both histories to show.
    pub(super) fn note_if_passed_before(&mut self, id: ActionId) -> bool {
        let Some(order) = self.orders.get(&id).filter(|order| order.had_book) else { return false };
        let Limit { market, side, .. } = order.parts[0].limit;
        let other = self.genesis.pair(market).paying_group(side.opposite());
        self.evidence.ended_as_passed.push((self.at, id, other));
        true
    }

    /// The market and the size that its fills leave an order, if a reduction below that waits (D18).
    fn interim_reduction(
        &self,
        &Reduced { order, owner, .. }: &Reduced,
    ) -> Option<(MarketId, Lots)> {
        let offer = self.orders.get(&order).filter(|_| self.rules.has(Rule::OneLine))?;
        let held = offer.size() - offer.parts[0].unreserved();
        let is_asked = |id| self.actions.reduces_to(id, &owner).is_some_and(|size| size <= held);
        self.actions.takers_back(order).any(is_asked).then_some((offer.parts[0].limit.market, held))
    }

    /// O17.
    pub(super) fn reduced(&mut self, said: &Reduced) -> Check {
        let Reduced { id, owner, .. } = *said;
        let has_one_book = self.has_one_book();
        let offer = said.order;
        let reduction = if said.is_interim() {
            self.interim_reduction(said)
        } else {
            let signed = self.actions.run(id, &owner, self.time)?;
            signed.action.reduction().filter(|_| self.actions.takes_back(&signed, offer))
        };
        let (market, asked) =
            reduction.ok_or_else(|| fault!(Signed, "{id} is no reduction of {offer}"))?;
        let may_claim = self.rules.has(Rule::ReducedClaims);
        if said.released > 0 {
            self.note_reduced(&offer, said.size.saturating_sub(said.counted));
        }
        self.change(offer, |order| {
            require!(
                order.owner == owner && (order.rests() || has_one_book && order.open),
                TrueRecords,
                "{offer} is reduced, but is not open"
            );
            let fits = order.can_shrink_to(asked, order.claiming && !may_claim);
            require!(fits, NoOverfill, "{offer} is smaller than its fills");
            let (counted, Part { limit, filled, .. }) = (order.counted(), &mut order.parts[0]);
            require!(limit.market == market, Signed, "{id} names another market than {offer}'s");
            let lots = limit.lots.min(asked - counted);
            let (size, released) =
                (counted + lots, std::mem::replace(&mut limit.lots, lots) - lots);
            let ours =
                Reduced { id, owner, order: offer, size, counted, filled: *filled, released };
            require!(*said == ours, TrueRecords, "{id} leaves {offer} a size of {size}");
            Ok(())
        })
    }

    pub(super) fn closed(&mut self, closed: &Closed) -> Check {
        let Closed { order: id, owner, cause, filled, released, claims } = *closed;
        self.closing(id, &owner, cause)?;
        self.pass_count(id);
        if let CloseCause::Cancel(cancel) = cause {
            let signed = self.actions.run(cancel, &owner, self.time)?;
            require!(self.actions.takes_back(&signed, id), Signed, "{cancel} is not this cancel");
        }
        self.change(id, |order| {
            require!(!order.is_reserved(), CancelIsFinal, "{id} is closed with size reserved");
            let part = &order.parts[0];
            let ours = (part.filled, part.unreserved());
            let true_count = ours == (filled, released);
            require!(true_count, TrueRecords, "{id} filled {} and releases {}", ours.0, ours.1);
            let is_counted = claims.is_none_or(|count| order.claims.end_with(count));
            require!(is_counted, ClaimOrder, "{id} ends with a wrong count of its claims");
            order.closing = false;
            Ok(())
        })
    }
}
