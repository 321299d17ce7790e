//! Keeps orders unsigned while their group is crowded, until a broker has room for them.
//!
//! A signed order that is turned away may still run, so it costs copies, a cancel and a read of its
//! fate. One that was never signed is refused for certain, and for nothing.

use super::Core;
use super::broker::Broker;
use super::pace::{Effort, MS};
use super::submit::Batch;
use crate::{Event, Options, Outcome, SubmitError, Ticket};
use harbourline_types::{
    Account, ActionId, ClientMessage, GroupId, Micros, PeerId, Reason, Seat, io::Now, limits,
};
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};

/// The longest wait for room, which is a little more than a broker's.
const ROOM_WITHIN: Micros = 1_900 * MS;
/// A broker that is not crowded has room at once, so it gets no longer than this to say so.
const LONGEST_PATIENCE: Micros = 500 * MS;
/// A crowded broker that has brought no answer for this long may only be cut off.
const STANDSTILL: Micros = 1_000 * MS;
/// How often a wish looks whether the broker that it waits for has connected.
const DIAL_CHECK: Micros = 10 * MS;
/// The brokers on whose word an order is refused, and the most that are asked.
const AGREE: usize = 2;
const MOST_ASKED: usize = 4;

struct Wish {
    group: GroupId,
    actions: u16,
    /// Without one, the caller signs, and waits for [`Event::Room`].
    batch: Option<Batch>,
    /// The broker that said that the group is crowded.
    first: PeerId,
    /// The brokers that were asked, each with its refusal. Only the last is waited for.
    asked: SmallVec<[(PeerId, Option<Reason>); MOST_ASKED]>,
    due: Micros,
    ends: Micros,
}

impl Wish {
    fn refusers(&self) -> impl Iterator<Item = PeerId> {
        self.asked.iter().filter(|(_, refusal)| refusal.is_some()).map(|(peer, _)| *peer)
    }

    fn awaits(&self, peer: PeerId) -> bool {
        self.asked.last() == Some(&(peer, None))
    }

    /// Each group may have a liar, so only two brokers of one group include an honest one.
    fn would_confirm(&self, peer: PeerId) -> bool {
        self.refusers().any(|other| other != peer && other.group() == peer.group())
    }
}

/// The wishes for room, by token.
#[derive(Default)]
pub struct Wishes {
    table: BTreeMap<u64, Wish>,
    timers: BTreeSet<(Micros, u64)>,
    /// When each broker last gave room for each group.
    given_at: BTreeMap<(PeerId, GroupId), Micros>,
    /// When each last brought an answer from each.
    reached_at: BTreeMap<(PeerId, GroupId), Micros>,
}

impl Wishes {
    pub fn len(&self) -> usize {
        self.table.len()
    }

    pub fn next_wake(&self) -> Option<Micros> {
        self.timers.first().map(|(due, _)| *due)
    }

    fn take(&mut self, token: u64) -> Option<Wish> {
        self.table.remove(&token).inspect(|wish| _ = self.timers.remove(&(wish.due, token)))
    }

    fn put(&mut self, token: u64, wish: Wish) {
        self.timers.insert((wish.due, token));
        self.table.insert(token, wish);
    }
}

impl Core {
    /// Whether a broker says that orders for `group` wait for room.
    pub fn is_crowded(&self, group: GroupId) -> bool {
        self.pool.iter().any(|(_, broker)| broker.is_crowded(group))
    }

    /// The groups of which that is so.
    pub fn crowded(&self) -> Vec<GroupId> {
        let said = self.pool.iter().flat_map(|(_, broker)| broker.crowded.iter().copied());
        BTreeSet::from_iter(said).into_iter().collect()
    }

    /// Asks for room for so many `actions`, which the caller will sign. [`Event::Room`] follows within
    /// 2 s. Without a ticket there is no need to wait.
    pub fn seek_room(
        &mut self,
        now: Now,
        (group, actions): (GroupId, usize),
        options: Options,
    ) -> Result<Option<Ticket>, SubmitError> {
        self.admit(now, group)?;
        if !(1..=limits::MAX_ACTIONS).contains(&actions) {
            return Err(SubmitError::Malformed);
        }
        let first = self.crowded_broker(group, options.broker);
        Ok(first.map(|first| Ticket(self.wish((first, group), actions, None))))
    }

    /// The broker that an order would go to, if that says that `group` is crowded.
    fn crowded_broker(&mut self, group: GroupId, preferred: Option<PeerId>) -> Option<PeerId> {
        let peer =
            self.is_crowded(group).then(|| self.pool.next_choice((preferred, None), &[]))??;
        self.has_line(peer, group).then_some(peer)
    }

    /// Signs `batch`, unless it must wait for room. A cancel never does.
    pub(super) fn sign_given_room(&mut self, batch: Batch) {
        let group = batch.request.group;
        let protects = || batch.request.actions.iter().any(|(_, action)| action.is_protective());
        match self.crowded_broker(group, batch.options.broker) {
            Some(first) if !batch.is_fixed && !batch.is_awaited && !protects() => {
                self.wish((first, group), batch.ids.len(), Some(batch));
            }
            _ => self.sign_batch(batch),
        }
    }

    fn wish(&mut self, at: (PeerId, GroupId), actions: usize, batch: Option<Batch>) -> u64 {
        let ((first, group), now, token) = (at, self.now.monotonic, self.jobs.take_number());
        let may_take = batch.as_ref().is_some_and(|batch| batch.may_take);
        let token = if may_take { token | ClientMessage::TO_TAKE } else { token };
        let mut wait = ROOM_WITHIN;
        if let Some(Batch { request, ids, .. }) = &batch {
            let left = request.admit_by.saturating_sub(self.group_time(self.now, group));
            wait = wait.min(left.saturating_mul(MS) / 2);
            for id in ids {
                self.actions.entry(*id).and_modify(|pending| pending.wish = Some(token));
            }
        }
        let (actions, asked, ends) = (actions as u16, SmallVec::new(), now + wait);
        self.ask_for_room(token, Wish { group, actions, batch, first, asked, due: ends, ends });
        token
    }

    /// Asks one more broker, or ends the wish if enough have refused or none is left.
    fn ask_for_room(&mut self, token: u64, mut wish: Wish) {
        let (now, Wish { group, actions, .. }) = (self.now.monotonic, &wish);
        let (group, actions) = (*group, *actions);
        let mate = self.visit_mate_of(wish.first);
        let Some(peer) = self.next_to_ask(&wish).filter(|_| now < wish.ends) else {
            let is_coming = mate.is_some_and(|mate| self.pool.is_coming(mate, now));
            return match is_coming && now < wish.ends && !self.is_surely_crowded(group) {
                true => self.wishes.put(token, Wish { due: now + DIAL_CHECK, ..wish }),
                false => self.give_up_wish(token, wish),
            };
        };
        self.pool.send(peer, ClientMessage::WantRoom { token, group, actions });
        let patience = self.jobs.patience.of(Effort::Plain).min(LONGEST_PATIENCE);
        wish.due = wish.ends.min(match self.has_line(peer, group) {
            true => self.moves_until(peer, group).unwrap_or(wish.ends),
            false => now + patience,
        });
        wish.asked.push((peer, None));
        self.wishes.put(token, wish);
    }

    fn has_line(&self, peer: PeerId, group: GroupId) -> bool {
        self.pool.get(peer).is_some_and(|broker| broker.is_crowded(group))
    }

    /// Whether two brokers of one group, and so an honest one, say that `group` is crowded. Those two
    /// may be cut off together, so a broker of another group must agree, if there is one.
    pub(super) fn is_surely_crowded(&self, group: GroupId) -> bool {
        let said = || self.pool.iter().filter(|(_, it)| it.is_crowded(group)).map(|(peer, _)| peer);
        let has_mate =
            |one: PeerId| said().any(|other| one < other && one.group() == other.group());
        said().find(|one| has_mate(*one)).is_some_and(|one| {
            let is_outside = |other: PeerId| other.group() != one.group();
            said().any(is_outside) || !self.sound_brokers().any(is_outside)
        })
    }

    /// Notes that `peer` has brought an answer from `group`.
    pub(super) fn note_reach(&mut self, peer: PeerId, group: GroupId) {
        self.wishes.reached_at.insert((peer, group), self.now.monotonic);
    }

    /// When the line of `peer` will count as standing still, unless it does already.
    fn moves_until(&self, peer: PeerId, group: GroupId) -> Option<Micros> {
        let reached_at = self.wishes.reached_at.get(&(peer, group))?;
        Some(reached_at + STANDSTILL).filter(|until| self.now.monotonic < *until)
    }

    /// A broker gains nothing by only saying that it is crowded, since one that is not is then asked
    /// first. So it is if the line only stands because the broker cannot reach the group. In a real crowd
    /// its refusal is enough, for as long as it gives some room too.
    fn next_to_ask(&self, wish: &Wish) -> Option<PeerId> {
        let gives = |peer| {
            let given_at = self.wishes.given_at.get(&(peer, wish.group));
            given_at.is_some_and(|at| self.now.monotonic < at + ROOM_WITHIN)
        };
        let moves = self.moves_until(wish.first, wish.group).is_some();
        let is_sure = moves && self.is_surely_crowded(wish.group);
        let is_final = |peer| wish.would_confirm(peer) || is_sure && gives(peer);
        // No two listed brokers are known to include an honest broker.
        let asks_all = self.keeps_to_list();
        if wish.asked.len() == MOST_ASKED && !asks_all || wish.refusers().any(is_final) {
            return None;
        }
        let is_agreed = wish.refusers().count() >= AGREE && !asks_all;
        let rank = |(peer, broker): (PeerId, &Broker)| {
            let is_new = wish.asked.iter().all(|(other, _)| *other != peer);
            let is_worth_a_try = !is_sure && broker.is_sound() || !moves || !wish.asked.is_empty();
            let has_room = is_worth_a_try && !broker.is_crowded(wish.group);
            let confirms = wish.would_confirm(peer);
            let is_of_use = broker.is_ready() && !broker.is_mute() && (confirms || !is_agreed);
            let rank = (!has_room, has_room && !broker.is_sound(), peer != wish.first, !confirms);
            (is_new && is_of_use).then_some((rank, peer))
        };
        self.pool.iter().filter_map(rank).min_by_key(|(rank, _)| *rank).map(|(_, peer)| peer)
    }

    /// Sees to it that another broker of `peer`'s group can be asked.
    fn visit_mate_of(&mut self, peer: PeerId) -> Option<PeerId> {
        let now = self.now.monotonic;
        let seats = (1..Seat::ALL.len()).map(|step| Seat::wrapping(peer.seat().index() + step));
        let mates = seats.map(|seat| PeerId::new(peer.group(), seat));
        let in_reach = mates.filter(|mate| self.pool.may_reach(*mate, now));
        in_reach
            .min_by_key(|mate| self.pool.get(*mate).is_none())
            .inspect(|mate| self.pool.visit(*mate, now))
    }

    /// Refuses it if two brokers bear that out. On the word of one it is signed all the same.
    fn give_up_wish(&mut self, token: u64, wish: Wish) {
        let bears_out = |(peer, broker): &(PeerId, &Broker)| {
            broker.is_crowded(wish.group) || wish.refusers().any(|it| it == *peer)
        };
        let witnesses = self.pool.iter().filter(bears_out).count();
        let said = wish.asked.iter().rev().find_map(|(_, refusal)| *refusal);
        let is_agreed = witnesses >= AGREE.min(self.pool.most_brokers());
        let cause = said.unwrap_or(self.cause_of_crowd(wish.group));
        self.end_wish(token, wish, is_agreed.then_some(cause));
    }

    /// Why orders for `group` wait, where no broker has said. An overloaded group still answers.
    pub fn cause_of_crowd(&self, group: GroupId) -> Reason {
        let heard_at = self.clocks.get(group.index()).map_or(0, |clock| clock.advanced_at());
        match self.now.monotonic < heard_at + ROOM_WITHIN {
            true => Reason::Overloaded,
            false => Reason::GroupUnreachable,
        }
    }

    fn end_wish(&mut self, token: u64, wish: Wish, refusal: Option<Reason>) {
        match (wish.batch, refusal) {
            (None, _) => self.events.push(Event::Room { ticket: Ticket(token), refusal }),
            (Some(batch), None) => self.sign_batch(batch),
            (Some(batch), Some(reason)) => {
                batch.ids.into_iter().for_each(|id| self.finish(id, Outcome::NotSent(reason)));
            }
        }
    }

    /// Takes the answer of `peer` to a wish.
    pub(super) fn room_answered(&mut self, peer: PeerId, token: u64, refusal: Option<Reason>) {
        let is_awaited = self.wishes.table.get(&token).is_some_and(|wish| wish.awaits(peer));
        let Some(mut wish) = is_awaited.then(|| self.wishes.take(token)).flatten() else { return };
        let Some(reason) = refusal else {
            let job = self.jobs.next_number();
            self.wishes.given_at.insert((peer, wish.group), self.now.monotonic);
            self.end_wish(token, wish, None);
            self.jobs.table.entry(job).and_modify(|job| job.insists_on = Some(peer));
            return;
        };
        let is_cut = reason == Reason::GroupUnreachable;
        wish.asked.pop();
        wish.asked.push((peer, Some(if is_cut { reason } else { Reason::Overloaded })));
        self.ask_for_room(token, wish);
    }

    /// Moves the wishes whose brokers have failed or are overdue.
    pub(super) fn tend_wishes(&mut self) {
        let (now, deserted) = (self.now.monotonic, &self.pool.deserted);
        let left = deserted.iter().flat_map(|peer| {
            self.wishes.table.iter().filter(|(_, it)| it.awaits(*peer)).map(|(token, _)| *token)
        });
        for token in BTreeSet::from_iter(left) {
            self.wishes.take(token).into_iter().for_each(|wish| self.ask_for_room(token, wish));
        }
        while let Some(&(_, token)) = self.wishes.timers.first().filter(|(due, _)| *due <= now) {
            let Some(wish) = self.wishes.take(token) else { break };
            let last = wish.asked.last().map_or(wish.first, |(peer, _)| *peer);
            if now >= wish.ends {
                self.give_up_wish(token, wish);
            } else if !wish.awaits(last) {
                self.ask_for_room(token, wish);
            } else if self.has_line(last, wish.group) {
                let has_room = |next| !self.has_line(next, wish.group);
                match self.moves_until(last, wish.group) {
                    None if self.next_to_ask(&wish).is_some_and(has_room) => {
                        self.ask_for_room(token, wish);
                    }
                    until => {
                        let due = until.unwrap_or(wish.ends).min(wish.ends);
                        self.wishes.put(token, Wish { due, ..wish });
                    }
                }
            } else {
                self.pool.blame(last, now.saturating_sub(LONGEST_PATIENCE), now);
                self.ask_for_room(token, wish);
            }
        }
    }

    /// Takes back an action that waits for room, so that it is never signed and no event follows.
    /// Gives its tag, or `None` if it is not waiting.
    pub fn withdraw(&mut self, id: ActionId) -> Option<u64> {
        let token = self.actions.get(&id)?.wish?;
        let mut wish = self.wishes.take(token)?;
        if wish.batch.as_mut().is_some_and(|batch| batch.remove(id)) {
            self.wishes.put(token, wish);
        }
        self.actions.remove(&id).map(|pending| pending.tag)
    }

    /// Refuses `order` if it is `owner`'s and waits for room, since it is being cancelled.
    pub(super) fn drop_wish_for(&mut self, owner: &Account, order: ActionId) {
        let wish = self.actions.get(&order).and_then(|it| self.wishes.table.get(&it.wish?));
        if wish.and_then(|it| it.batch.as_ref()).is_some_and(|it| it.request.owner == *owner)
            && let Some(tag) = self.withdraw(order)
        {
            let outcome = Outcome::NotSent(self.cause_of_crowd(order.group));
            self.events.push(Event::Outcome { id: order, tag, outcome });
        }
    }

    /// Keeps `order` from waiting for room, so that its replacement or reduction does not go without it.
    pub(super) fn sign_at_once(&mut self, order: ActionId) {
        let Some(pending) = self.actions.get(&order) else { return };
        if let Some(token) = pending.wish
            && let Some(wish) = self.wishes.take(token)
        {
            self.end_wish(token, wish, None);
        } else if let Some(batch) = self.unsigned.holding(order) {
            batch.is_awaited = true;
        }
    }
}
