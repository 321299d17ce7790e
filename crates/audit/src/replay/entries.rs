//! A paying group gives its books the orders that were signed, in order of escrow, and no end that
//! nobody asked for (D2). A sender also leaves what its keepers' histories must be held against.

use super::orders::MOST_SKEW_MS;
use super::rule::{Has, Rule};
use super::{Replay, actions::Signed, orders::Order};
use crate::Map;
use crate::sides::{Answer, Sent, Trace};
use crate::summary::spot;
use crate::violation::{Check, fault, require};
use harbourline_types::book::{Entries, Entry, Placing, Scope, Stop};
use harbourline_types::{
    Account, Action, ActionId, FillId, GroupId, Height, KeyMark, Limit, Lots, MarketId,
    MarketState, Millis, Party, PublicKey, RecordRef, Serial, Side, TimeInForce,
};
use std::collections::{BTreeMap, VecDeque};

/// The orders that have yet to be entered.
#[derive(Default)]
pub(super) struct Unentered {
    /// Each market's, in order of receipt.
    new: BTreeMap<MarketId, VecDeque<Signing>>,
    /// Replacements, until they are entered, and until their receipts. Either may come first.
    edits: Map<ActionId, Signing>,
    numbers: Map<ActionId, Edit>,
    forget_at: usize,
    /// Which order of this group's was last entered in each market, by their count.
    last: Map<MarketId, u64>,
    /// In this commit.
    picked_in_stops: Vec<(ActionId, RecordRef)>,
}

pub(super) struct Signing {
    order: Placing,
    /// The order that it replaces in its own market, and whether its size counts that one's picks.
    replaces: Option<(ActionId, bool)>,
    /// The time of its receipt, or of a replacement's admission. `None` for one that is entered again.
    since: Option<Millis>,
}

/// What is known of a replacement before its receipt.
#[derive(Clone, Copy, Default)]
pub(super) struct Edit {
    /// Its place in the count of orders, which decides the stops that it came before.
    pub number: u64,
    /// That of its entry, if it is a bid and has had one.
    pub entry: u64,
    /// Whether its key could sign it when it was admitted.
    had_rights: bool,
    /// That key if it is a granted one, and where it had last been revoked.
    delegate: Option<(PublicKey, Height)>,
    old: Option<ActionId>,
}

impl Signing {
    pub fn is_edit(&self) -> bool {
        self.replaces.is_some()
    }

    /// `None` for a sweep.
    pub fn of(party: Party, signed: &Signed) -> Option<Signing> {
        let (limit, tif, expires_at, named, old) = match signed.action {
            Action::Place(ref order) => {
                (order.limit, order.tif, order.expires_at, None, order.replaces)
            }
            Action::Take { limit, offer, .. } => (limit, TimeInForce::Ioc, None, Some(offer), None),
            _ => return None,
        };
        let (signer, serial) =
            (KeyMark::of_signer(&party.owner, signed.delegate), Serial::of(signed.stamp));
        let order =
            Placing { party, signer, serial, limit, tif, expires_at, named, counted: 0, date: 0 };
        let counts = signed.stamp.is_some() && !signed.full_size;
        Some(Signing { order, replaces: old.map(|old| (old, counts)), since: None })
    }
}

impl Replay {
    /// A replacement has been admitted.
    pub(super) fn expect_edit(&mut self, signing: Signing, signed: &Signed) {
        let Party { order: id, owner } = signing.order.party;
        let had_rights = self.check_rights(id, owner, signed).is_ok();
        let delegate = signed.delegate.map(|key| (key, self.actions.keys.revoked_at(owner, key)));
        let Unentered { edits, numbers, forget_at, .. } = &mut self.unentered;
        if edits.len() + numbers.len() >= *forget_at {
            let is_under_way =
                |id: &ActionId| self.actions.is_known(id) || self.orders.get(id).is_some();
            edits.retain(|id, _| is_under_way(id));
            numbers.retain(|id, _| is_under_way(id));
            *forget_at = 2 * (edits.len() + numbers.len()).max(1 << 12);
        }
        self.orders.arrivals += 1;
        let old = signing.replaces.map(|(old, _)| old);
        numbers
            .insert(id, Edit { number: self.orders.arrivals, entry: 0, had_rights, delegate, old });
        edits.insert(id, Signing { since: Some(self.time), ..signing });
    }

    /// Whether `id` is a replacement that was entered by right. It outlasts its key's expiry, and in format 7
    /// its revocation (D12).
    pub(super) fn is_entered_by_right(&self, id: &ActionId, owner: Account) -> bool {
        let Unentered { edits, numbers, .. } = &self.unentered;
        let is_revoked = |(key, before)| {
            self.rules.has(Rule::OneLine) && self.actions.keys.revoked_at(owner, key) > before
        };
        numbers
            .get(id)
            .is_some_and(|edit| edit.had_rights && !edit.delegate.is_some_and(is_revoked))
            && !edits.contains_key(id)
    }

    /// An order has its receipt.
    pub(super) fn expect_entry(&mut self, signing: Signing) -> Option<Edit> {
        if signing.is_edit() {
            // Its book may have refused it, and then it is entered once more, by itself (D12).
            let id = signing.order.party.order;
            let since = self.unentered.edits.get(&id).and_then(|it| it.since);
            self.unentered.edits.insert(id, Signing { since, ..signing });
            return self.unentered.numbers.remove(&id);
        }
        self.queue_entry(Signing { since: Some(self.time), ..signing });
        None
    }

    fn queue_entry(&mut self, signing: Signing) {
        self.unentered.new.entry(signing.order.limit.market).or_default().push_back(signing);
    }

    /// An offer from before an upgrade is to be entered again, in its turn. In format 7, one that a fill held had none.
    pub(super) fn expect_again(&mut self, id: ActionId) {
        self.orders.note(&id, |order| order.made = 0);
        let Some(signing) = self.signing_again(id) else { return };
        if self.orders.get(&id).is_some_and(Order::is_reserved) && !self.rules.has(Rule::OneLine) {
            self.unentered.edits.insert(id, signing);
        } else {
            self.queue_entry(signing);
        }
    }

    fn signing_again(&self, id: ActionId) -> Option<Signing> {
        let offer = self.orders.get(&id)?;
        let order = Placing {
            party: Party { order: id, owner: offer.owner },
            signer: offer.signer,
            // Rules that kept no height of an order kept no serial either.
            serial: Serial::of(offer.origin.stamp.filter(|_| offer.origin.height > 0)),
            limit: Limit { lots: offer.size(), ..offer.parts[0].limit },
            counted: 0,
            tif: offer.tif,
            expires_at: Some(offer.expires_at).filter(|time| *time != Millis::MAX),
            named: None,
            date: 0,
        };
        Some(Signing { order, replaces: None, since: None })
    }

    /// Checks one of this group's own entries, at the end of the commit in which it is recorded.
    pub(super) fn check_entry(&mut self, entry: &Entry, number: u64) -> Check {
        match entry {
            Entry::Place { order, .. } => self.check_placing(order, None, number),
            Entry::Replace(edit) => {
                self.check_placing(&edit.order, Some((edit.old, edit.counts_picks)), number)
            }
            Entry::End { order: id, .. } => {
                let may_end = self.orders.get(id).is_none_or(|order| self.may_end(order))
                    || self.note_if_passed_before(*id);
                require!(may_end, StaysFillable, "{id} is taken from its book without cause");
                self.orders.note(id, |order| order.is_ending = true);
                self.note_if_given_up(id);
                Ok(())
            }
            Entry::Reduce { order: id, lots, .. } => {
                let is_asked = |order: &Order| {
                    let party = Party { order: *id, owner: order.owner };
                    order.size() <= *lots || self.actions.has_asked_for(party, *lots)
                };
                let may_reduce =
                    self.orders.get(id).is_none_or(|order| !order.open || is_asked(order));
                require!(may_reduce, StaysFillable, "{id} is reduced in its book without cause");
                Ok(())
            }
            Entry::Stop(stop) => {
                let Stop { market, owner, scope } = **stop;
                let is_asked = match scope {
                    Scope::AllButFrom(first) => {
                        let is_its =
                            !self.rules.has(Rule::OneLine) || self.stops.has(&owner, market, first);
                        self.stops.enter(&owner, market) && is_its
                    }
                    Scope::SessionThrough(last) => self.has_lapsed(owner, last),
                    Scope::Switch { through, due } => {
                        let (has_fired, timing) = match through {
                            Some(last) => {
                                (self.has_lapsed(owner, last), self.first_lapse(owner, last))
                            }
                            None => (self.stops.enter(&owner, market), self.first_firing(&owner)),
                        };
                        let delay = self.genesis.cancel_wait(market).delay;
                        let is_timely = |(set_at, first): (Millis, Millis)| {
                            first.max(set_at.saturating_add(delay)) <= due
                        };
                        has_fired && timing.is_some_and(is_timely)
                    }
                };
                require!(is_asked, StaysFillable, "{owner}'s offers are stopped without cause");
                Ok(())
            }
            Entry::Displace { offer, .. } | Entry::Restore { offer, .. } => {
                self.evidence.passed.insert(*offer);
                Ok(())
            }
            Entry::Revoked { .. }
            | Entry::Sweep(_)
            | Entry::Veto { .. }
            | Entry::Warning { .. } => Ok(()),
        }
    }

    /// An offer may be picked until its owner's stop takes effect in its book (D13).
    pub(super) fn note_picked_in_stop(&mut self, id: ActionId) {
        self.unentered.picked_in_stops.push((id, self.at));
    }

    /// Each stop from before such a pick has been entered. A keeper's may still be in its queue, but not behind a later
    /// order.
    pub(super) fn check_stops_entered(&mut self) -> Check {
        for (id, at) in std::mem::take(&mut self.unentered.picked_in_stops) {
            let Some(order) = self.orders.get(&id).filter(|order| !order.is_ending) else {
                continue;
            };
            let Limit { market, side, .. } = order.parts[0].limit;
            let last = self.unentered.last.get(&market).copied().unwrap_or(0);
            let is_missing = |through| side == Side::Buy || through < last;
            let is_passed = self.stops.unentered(order, market, at).any(is_missing);
            require!(
                !is_passed,
                CancelIsFinal,
                "{id} is picked, and its owner's stop is not entered"
            );
        }
        Ok(())
    }

    fn may_end(&self, order: &Order) -> bool {
        !order.rests()
            || order.still_gives_way()
            || self.may_be_short(order)
            || self.may_be_dead(order)
            || self.actions.is_taking_back(order.origin.id, &order.owner)
            || self.genesis.market_state(order.parts[0].limit.market) == MarketState::Delisted
    }

    /// What was signed for `id`, if it is its turn to be entered.
    fn take_signing(&mut self, id: ActionId, market: MarketId) -> Check<Signing> {
        if let Some(edit) = self.unentered.edits.remove(&id) {
            return Ok(edit);
        }
        // A saved bid is entered again if its book refuses it (D18). A book that still has it takes no notice.
        let is_saved = |bid: &Order| bid.entry > 0 && bid.open && !bid.claiming;
        let mut new = self.unentered.new.get(&market).into_iter().flatten();
        if self.rules.has(Rule::OneLine)
            && self.orders.get(&id).is_some_and(is_saved)
            && !new.any(|it| it.order.party.order == id)
            && let Some(signing) = self.signing_again(id)
        {
            return Ok(signing);
        }
        loop {
            let next = self.unentered.new.entry(market).or_default().pop_front();
            let next = next.ok_or_else(|| fault!(Signed, "{id} is entered, but has no receipt"))?;
            let passed = next.order.party.order;
            if passed == id {
                return Ok(next);
            }
            let is_live = |order: &Order| {
                order.open
                    && order.parts[0].filled < order.parts[0].limit.lots
                    && !self.may_be_dead(order)
            };
            let has_ended = !self.orders.get(&passed).is_some_and(is_live);
            require!(has_ended, Priority, "{id} is entered ahead of {passed}");
        }
    }

    fn check_placing(
        &mut self,
        entered: &Placing,
        replaces: Option<(ActionId, bool)>,
        number: u64,
    ) -> Check {
        let (id, Limit { market, side, lots, .. }) = (entered.party.order, entered.limit);
        let signed = self.take_signing(id, market)?;
        let escrowed = self.orders.get(&id);
        // Its size may be less what it counts of another (O3), or a reduction that overtook it (O17).
        let (size, counted) = (lots.saturating_add(entered.counted), entered.counted);
        let is_reduced = self.actions.has_asked_for(entered.party, size)
            || escrowed.is_some_and(|order| order.size() == size);
        // What had filled before an upgrade counts too (D25).
        let has_counted = |order: &Order| {
            (order.counted()..=order.counted() + order.parts[0].filled).contains(&counted)
        };
        let is_sized = (size == signed.order.limit.lots
            || size < signed.order.limit.lots && is_reduced)
            && (counted == 0 || escrowed.map_or(signed.is_edit(), has_counted));
        let limit = Limit { lots, ..signed.order.limit };
        // Format 7 kept the expiry of an order that never rests from its book.
        let is_heeded = self.rules.has(Rule::OneLine)
            || matches!(entered.tif, TimeInForce::Gtc | TimeInForce::PostOnly);
        let expiry = |time: Option<Millis>| time.unwrap_or(Millis::MAX);
        let (date, expires_at) = (entered.date, entered.expires_at);
        let is_signed = is_sized
            && expiry(expires_at) == expiry(signed.order.expires_at.filter(|_| is_heeded))
            && *entered == Placing { limit, counted, date, expires_at, ..signed.order }
            && replaces.is_none_or(|_| replaces == signed.replaces);
        require!(is_signed, Signed, "{id} is entered otherwise than as signed");
        if let Some(since) = signed.since.filter(|_| self.rules.has(Rule::OneLine)) {
            // A bid is dated after all that its keeper has told, which no record shows (D16).
            let latest = if signed.is_edit() { self.time } else { since };
            let latest = latest.saturating_add(if side == Side::Buy { MOST_SKEW_MS } else { 0 });
            require!((since..=latest).contains(&date), Priority, "{id} is misdated in its book");
        }
        self.unentered
            .last
            .extend(escrowed.filter(|_| !signed.is_edit()).map(|it| (market, it.number)));
        if side == Side::Buy {
            if !escrowed.is_some_and(|order| order.open) {
                self.note_unescrowed(id, market, number);
            }
            self.orders.note(&id, |order| order.entry = number);
        }
        Ok(())
    }

    /// A bid is entered with no escrow: it has ended, or it is a replacement and has yet to be ruled on.
    fn note_unescrowed(&mut self, id: ActionId, market: MarketId, number: u64) {
        if let Some(edit) = self.unentered.numbers.get_mut(&id) {
            edit.entry = number;
        } else {
            let withdrawn = (number, self.time, None);
            self.sent_to(self.genesis.pair(market).base).withdrawn.push(withdrawn);
        }
    }

    /// A replacement that has been entered ends with no receipt.
    pub(super) fn note_refused(&mut self, id: ActionId) {
        let market = self.actions.market_of(&id);
        if let Some((edit, market)) = self.unentered.numbers.remove(&id).zip(market) {
            let withdrawn = (edit.entry, self.time, None);
            self.sent_to(self.genesis.pair(market).base).withdrawn.push(withdrawn);
        }
    }

    /// A sender that has closed a bid for a replacement, and ends that unplaced, has given it up (D18). Its answer
    /// may still wait for the old bid's fills.
    fn note_if_given_up(&mut self, id: &ActionId) {
        let has_vacated =
            |edit: &&Edit| edit.old.is_some_and(|old| self.vacated.contains_key(&old));
        let edit = self.unentered.numbers.get(id).filter(|edit| edit.entry > 0).filter(has_vacated);
        if let Some((number, market)) = edit.map(|edit| edit.entry).zip(self.actions.market_of(id))
        {
            let withdrawn = (number, self.time, None);
            self.sent_to(self.genesis.pair(market).base).withdrawn.push(withdrawn);
        }
    }

    fn sent_to(&mut self, keeper: GroupId) -> &mut Sent {
        self.evidence.sent.entry(keeper).or_default()
    }

    pub(super) fn sent_entries(&mut self, keeper: GroupId, message: &Entries) -> Check {
        let follows = message.entries.is_empty() || message.first == self.sent_to(keeper).count + 1;
        require!(follows, StreamOrder, "its entries for group {keeper} skip a number");
        for entry in &message.entries {
            let pair = self.genesis.market(entry.market()).map(|pair| (pair.base, pair.quote));
            require!(pair == Some((keeper, self.group)), Signed, "{entry:?} is for no book there");
            let sent = self.sent_to(keeper);
            sent.count += 1;
            let trace = Trace::new(sent.count, entry, sent.heard);
            sent.entries.push(trace);
            self.check_entry(entry, trace.number)?;
        }
        let sent = self.sent_to(keeper);
        sent.heard = sent.heard.max(message.heard.unwrap_or(0));
        Ok(())
    }

    /// This group has granted a fill of a keeper's, or has said that its bids were gone.
    pub(super) fn note_answered(&mut self, fill: FillId, is_grant: bool) {
        let answer = Answer { fill: fill.sequence, at: spot(&self.at), time: self.time, is_grant };
        if let Some(sent) = self.evidence.sent.get_mut(&fill.home) {
            sent.answers.push(answer);
        }
    }

    /// Notes a time in which a bid may have lacked lots that its book offered.
    pub(super) fn note_withdrawn(&mut self, id: &ActionId, from: Millis, until: Option<Millis>) {
        let Some(order) = self.orders.get(id).filter(|order| order.entry > 0) else { return };
        let (keeper, number) = (self.genesis.pair(order.parts[0].limit.market).base, order.entry);
        self.sent_to(keeper).withdrawn.push((number, from, until));
    }

    /// A sender that is alone reduces a bid before its book does (D18), which then still picks by the old size.
    pub(super) fn note_reduced(&mut self, id: &ActionId, lots: Lots) {
        let Some(order) = self.orders.get(id).filter(|order| order.entry > 0) else { return };
        let keeper = self.genesis.pair(order.parts[0].limit.market).base;
        let reduced = (order.entry, self.time, lots);
        self.sent_to(keeper).reduced.push(reduced);
    }

    /// Notes the asks that the answer of the bid `id` lists as ending.
    pub(super) fn note_listed(&mut self, id: &ActionId, asks: &[ActionId]) {
        let Some(bid) = self.orders.get(id).filter(|bid| bid.entry > 0 && !asks.is_empty()) else {
            return;
        };
        let (keeper, number) = (self.genesis.pair(bid.parts[0].limit.market).base, bid.entry);
        let more = (asks.len() >= harbourline_types::limits::MAX_OWN_OFFERS).then_some(None);
        for ask in asks.iter().copied().map(Some).chain(more) {
            self.sent_to(keeper).listed.push((number, ask));
        }
    }

    /// Notes that only a ruling could justify the close of `id`.
    pub(super) fn note_closed_on_word(&mut self, id: ActionId) {
        let Some(order) = self.orders.get(&id) else { return };
        let (Limit { market, side, .. }, closed) =
            (order.parts[0].limit, (spot(&self.at), id, order.entry));
        if side == Side::Buy {
            self.sent_to(self.genesis.pair(market).base).closed_on_word.push(closed);
        }
    }
}
