//! Book claims take the best free offers, by price and then by receipt (O3, C2).
//!
//! An offer's claims show what was reserved, but not what came back. So it counts as free only if it would be with
//! nothing given back, nobody had queued on it, and a later claim proves that it was still open. That needs only
//! what brokers serve to traders. `serving` judges every claim, from whole commits.

use super::book::rank;
use super::view::{Act, View};
use super::{Tally, require};
use crate::evidence::Certified;
use crate::wire::{Action, Claim, FillId, Id, Key, Limit, Order, Reason, Record, Ref, Side, Tif};
use std::collections::{BTreeMap, HashMap};

/// An offer whose claims are known.
struct Rung<'a> {
    id: Id,
    act: &'a Act<'a>,
    limit: Limit,
    receipt: Ref,
    claims: &'a [Certified],
    /// Where it stopped taking on arrival. None if it may have claimed again in a match, which no history shows.
    passive_from: Option<Ref>,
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

    /// Where a fill was served, unless it had to queue.
    fn served(&self, fill: FillId) -> Option<Ref> {
        let (at, _, result) = self.results().find(|it| it.1 == fill)?;
        matches!(result, Claim::Reserved(_)).then_some(at)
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

    /// Whether it had given way to an order of its owner's by then, and so was in no match (O6).
    fn gave_way_before(&self, claim: Ref) -> bool {
        let own = Claim::Refused(Reason::SelfTrade);
        self.results().any(|(at, _, result)| at < claim && result == own)
    }

    /// Whether someone else's claim could have had some of it, all the way to the end of the commit at `height`.
    fn is_free_for(&self, owner: Key, height: u64) -> bool {
        let took = self.act.trades.iter().filter(|paid| paid.trade.offer.order != self.id);
        let mut used: u64 = took.map(|paid| paid.did.lots).sum();
        for (at, _, result) in self.results() {
            match result {
                Claim::Reserved(_) if at.height > height => {
                    return used < self.limit.lots && owner != self.act.request.owner;
                }
                Claim::Reserved(lots) => used += lots,
                Claim::Queued if at.height <= height => return false,
                _ => {}
            }
        }
        false
    }
}

/// Whether an order claimed in `fill` after it had its answer, which only a match does.
fn is_match(id: Id, act: &Act, fill: FillId) -> bool {
    let Some(answer) = act.find(|record| record.answers() == Some(id)) else { return false };
    act.resting().is_some() && act.trades.iter().any(|it| it.fill == fill && it.at > answer.at)
}

/// Each half of each book, best first.
fn books<'a>(view: &'a View) -> BTreeMap<(u64, Side), Vec<Rung<'a>>> {
    let mut boldest = HashMap::new();
    for Order { limit, .. } in view.acts.values().filter_map(Act::resting) {
        let best = boldest.entry((limit.market, limit.side)).or_insert(u64::MAX);
        *best = rank(limit.side, limit.price).min(*best);
    }
    let mut books = BTreeMap::<_, Vec<_>>::new();
    for (&id, &claims) in &view.claims {
        let Some(act) = view.acts.get(&id) else { continue };
        let (Some(Order { limit, .. }), Some(receipt)) = (act.resting(), act.receipt()) else {
            continue;
        };
        let other = limit.side.opposite();
        let crossed =
            boldest.get(&(limit.market, other)).is_some_and(|it| *it <= rank(other, limit.price));
        let may_match =
            id.group < view.genesis.payer(limit.market, other) && (crossed || !view.alone);
        let answer = act.find(|record| record.answers() == Some(id));
        let passive_from = answer.filter(|_| !may_match).map(|it| it.at);
        let rung = Rung { id, act, limit, receipt: receipt.at, claims, passive_from };
        books.entry((limit.market, limit.side)).or_default().push(rung);
    }
    books.values_mut().for_each(|book| book.sort_by_key(Rung::priority));
    books
}

/// No book claim passes a better offer that is free, and no ioc comes up short of one within its limit.
pub fn best_first(view: &View, tally: &mut Tally) {
    let books = books(view);
    for book in books.values() {
        for (place, taken) in book.iter().enumerate() {
            for (fill, leg, id, act) in taken.takers(view) {
                let by_book = act.legs().get(leg).is_some_and(|(_, named)| named.is_empty());
                let Some(at) = taken.served(fill).filter(|_| by_book) else { continue };
                let is_free = |rung: &&Rung| {
                    // A match pairs two orders before an offer that came after both (M2).
                    let is_in_no_match = || {
                        rung.gave_way_before(at)
                            || rung.receipt > taken.receipt && rung.act.may_follow(rung.id, act)
                    };
                    rung.passive_from.is_some_and(|from| from.height < at.height)
                        && rung.is_free_for(act.request.owner, at.height)
                        && !(is_match(id, act, fill) && is_in_no_match())
                };
                let passed = book[..place].iter().find(is_free).map(|rung| rung.id);
                // It counts only if the claim had a choice.
                if passed.is_some() || book[place + 1..].iter().any(|rung| is_free(&rung)) {
                    require!(
                        tally,
                        passed.is_none(),
                        "{id:?} took {:?} at {at:?}, and passed {passed:?}",
                        taken.id
                    );
                }
            }
        }
    }
    for (id, act) in &view.acts {
        let Action::Place(Order { limit, tif: Tif::Ioc, .. }) = act.action else { continue };
        let Some((call, answer)) = act.answers(*id).next() else { continue };
        if !matches!(answer.record, Record::Completed { filled, .. } if filled < limit.lots) {
            continue;
        }
        let side = limit.side.opposite();
        let book = books.get(&(limit.market, side)).into_iter().flatten();
        let within = book.take_while(|rung| rung.priority().0 <= rank(side, limit.price));
        let mut earlier = within.filter(|rung| {
            rung.passive_from.is_some()
                && rung.act.answers(rung.id).any(|(receipt, _)| receipt.back_us < act.sent_us())
        });
        // A claim that was sent after the ioc's answer was served after the ioc.
        let left = earlier.find(|rung| {
            let later = rung.takers(view).filter(|taker| taker.3.sent_us() > call.back_us);
            let first = later.filter_map(|taker| rung.served(taker.0)).min();
            first.is_some_and(|at| rung.is_free_for(act.request.owner, at.height - 1))
        });
        if let Some(left) = left {
            require!(tally, false, "{id:?} came up short, and left {:?}", left.id);
        }
    }
}
