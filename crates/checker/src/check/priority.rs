//! Orders take the best free offers, by price and then by time (D4).
//!
//! This needs only what brokers serve to traders, so it also holds beside a replay. [`super::book`] judges every pick, from
//! whole commits. An offer's claims show what was reserved, but not what came back, or what a waiting edit held. So it
//! counts as free only if it would be with nothing given back, and an order that was sent later still got some of it.
//! Nor do they show a pick whose fill failed before its grant, or a hold that was let go. Where the keeper's commits are known, those tell.

use super::book::{Happening, follow, lots_of, rank};
use super::view::{Act, Payment, View};
use super::{Tally, require};
use crate::evidence::Certified;
use crate::log::Call;
use crate::request::Extra;
use crate::wire::{Action, Claim, FillId, Id, Limit, Order, Reason, Record, Ref, Side, Tif};
use std::collections::{BTreeMap, BTreeSet};

/// An offer whose claims are known.
struct Rung<'a> {
    id: Id,
    act: &'a Act<'a>,
    limit: Limit,
    receipt: Ref,
    claims: &'a [Certified],
    answer: Ref,
}

impl<'a> Rung<'a> {
    fn priority(&self) -> (u64, Ref) {
        (rank(self.limit.side, self.limit.price), self.receipt)
    }

    fn results(&self) -> impl Iterator<Item = (Ref, FillId, Claim)> + use<'a> {
        self.claims.iter().filter_map(|found| match found.record {
            Record::Claimed { fill, result, .. } => Some((found.at, fill, result)),
            _ => None,
        })
    }

    fn served(&self, fill: FillId) -> Option<Ref> {
        self.results().find(|it| it.1 == fill && matches!(it.2, Claim::Reserved(_))).map(|it| it.0)
    }

    /// Each fill that took from this offer, with the action that claimed.
    fn takers(&self, view: &'a View) -> impl Iterator<Item = (FillId, usize, Id, &'a Act<'a>)> {
        let taken = self.act.trades.iter().filter(|paid| paid.trade.offer.order == self.id);
        taken.filter_map(|paid| {
            let id = paid.trade.claimant.order;
            let act = view.acts.get(&id)?;
            Some((paid.fill, act.leg_of(paid), id, act))
        })
    }

    /// Whether the order `id` could have had some of it, all the way from its sending to its answer.
    fn was_free_for(&self, view: &'a View, id: Id, act: &Act) -> bool {
        let Some(back_us) = act.answers(id).map(|(call, _)| call.back_us).min() else {
            return false;
        };
        let is_in_book = |(call, it): (&Call, &Certified)| {
            let is_quote = self.act.request.extras.contains(&(0, Extra::Quote));
            call.back_us < act.sent_us()
                && !(is_quote && matches!(it.record, Record::Escrowed { .. }))
        };
        let later = self.takers(view).filter(|taker| taker.3.sent_us() > back_us);
        let Some(proof) = later.filter_map(|taker| self.served(taker.0)).min() else {
            return false;
        };
        let took = self.act.trades.iter().filter(|paid| paid.trade.offer.order != self.id);
        let reserved = self.results().map(|it| match it {
            (at, _, Claim::Reserved(lots)) if at < proof => lots,
            _ => 0,
        });
        took.map(|paid| paid.did.lots).chain(reserved).sum::<u64>() < self.limit.lots
            && act.request.owner != self.act.request.owner
            && self.act.answers(self.id).any(is_in_book)
    }

    /// An order ranks from when it came to rest, which is between its receipt and its answer.
    fn is_ahead_of(&self, other: &Self) -> bool {
        let (ours, theirs) = (self.priority().0, other.priority().0);
        ours < theirs || ours == theirs && self.answer <= other.receipt
    }
}

/// Each half of each book, best first.
fn books<'a>(view: &'a View) -> BTreeMap<(u64, Side), Vec<Rung<'a>>> {
    let mut books = BTreeMap::<_, Vec<_>>::new();
    for (&id, &claims) in &view.claims {
        let rung = || {
            let act = view.acts.get(&id)?;
            let answer = act.find(|record| record.answers() == Some(id))?.at;
            Some(Rung {
                id,
                act,
                limit: act.resting()?.limit,
                receipt: act.receipt()?.at,
                claims,
                answer,
            })
        };
        if let Some(rung) = rung() {
            books.entry((rung.limit.market, rung.limit.side)).or_default().push(rung);
        }
    }
    books.values_mut().for_each(|book| book.sort_by_key(Rung::priority));
    books
}

/// What the keepers' commits show of the moment at which each order ran.
#[derive(Default)]
struct Picked {
    /// Each order, with the offers that had no lot left for it, once it had run (D4).
    offers: BTreeSet<(Id, Id)>,
    /// The lots that each order picked, whether or not they settled.
    lots: BTreeMap<Id, u64>,
    /// The step of its book at which each order first ran.
    steps: BTreeMap<Id, u64>,
}

impl Picked {
    fn of(view: &View) -> Self {
        let mut picked = Self::default();
        follow(view, |book, happening| {
            let Happening::Runs(waiter, picks) = *happening else { return };
            if let Some(order) = waiter.entry.placing() {
                picked.steps.entry(order.party.order).or_insert(book.now.step);
            }
            let [want] = book.wants(waiter.entry)[..] else { return };
            let is_barred =
                waiter.is_barred || waiter.entry.placing().is_some_and(|it| book.has_expired(it));
            let last = book.last_for(want);
            let spent = book.within(want).filter(|offer| {
                is_barred
                    || last.is_some_and(|last| last < offer.priority)
                    || offer.free() <= lots_of(picks, Some(offer.id()))
            });
            picked.offers.extend(spent.map(|it| (want.id, it.id())));
            *picked.lots.entry(want.id).or_default() += lots_of(picks, None);
        });
        picked
    }

    /// Whether the order ran and picked nothing, before the offer had come to the book.
    fn ran_dry_before(&self, order: Id, offer: Id) -> bool {
        let steps = self.steps.get(&order).zip(self.steps.get(&offer));
        self.lots.get(&order) == Some(&0) && steps.is_some_and(|(ran, came)| ran < came)
    }
}

/// No order passes a better offer that is free, and no ioc comes up short of one within its limit.
pub fn best_first(view: &View, tally: &mut Tally) {
    let (books, picked) = (books(view), Picked::of(view));
    let was_free = |rung: &Rung, id, act| {
        rung.was_free_for(view, id, act) && !picked.offers.contains(&(id, rung.id))
    };
    for book in books.values() {
        for (place, taken) in book.iter().enumerate() {
            for (fill, leg, id, act) in taken.takers(view) {
                let by_book = act.legs().get(leg).is_some_and(|(_, named)| named.is_empty());
                let is_taker = |it: &Payment| it.fill == fill && !it.trade.offer_is_taker.is_set();
                let answer = act.find(|record| record.answers() == Some(id));
                let is_on_arrival = |it: &Payment| answer.is_some_and(|answer| it.at < answer.at);
                if !by_book || !act.trades.iter().any(|it| is_taker(it) && is_on_arrival(it)) {
                    continue;
                }
                let is_free = |rung: &&Rung| was_free(rung, id, act);
                let mut ahead = book[..place].iter().filter(|it| it.is_ahead_of(taken));
                let passed = ahead.find(is_free).map(|rung| rung.id);
                // It counts only if the order had a choice.
                if passed.is_some() || book[place + 1..].iter().any(|rung| is_free(&rung)) {
                    require!(
                        tally,
                        passed.is_none(),
                        "{id:?} took {:?} in fill {fill:?}, and passed {passed:?}",
                        taken.id
                    );
                }
            }
        }
    }
    for (id, act) in &view.acts {
        let Action::Place(Order { limit, tif: Tif::Ioc, .. }) = act.action else { continue };
        let Some((_, answer)) = act.answers(*id).next() else { continue };
        let is_short = |filled| Some(filled).max(picked.lots.get(id).copied()) < act.size();
        if !matches!(answer.record, Record::Completed { filled, .. } if is_short(filled)) {
            continue;
        }
        let side = limit.side.opposite();
        let book = books.get(&(limit.market, side)).into_iter().flatten();
        let mut within = book.take_while(|rung| rung.priority().0 <= rank(side, limit.price));
        // A sale that finds nothing asks the sender, which refuses while saved bids are unsent (D5, D19).
        // `calm` sees to it that there was a fault.
        let is_turned_away = limit.side == Side::Sell
            && matches!(
                answer.record,
                Record::Completed { filled: 0, reason: Some(Some(Reason::GroupUnreachable)), .. }
            );
        let was_on_its_way = |rung: &Rung| is_turned_away && picked.ran_dry_before(*id, rung.id);
        if let Some(left) = within.find(|rung| was_free(rung, *id, act) && !was_on_its_way(rung)) {
            require!(tally, false, "{id:?} came up short, and left {:?}", left.id);
        }
    }
}
