//! Each order gets the best that its book has for it, and nothing that the book does not have (D4, D7, D12, D15, D16).

use super::state::{Offer, lots_of};
use super::{Book, Happening, Want, follow, longest_tie};
use crate::check::calm::Troubles;
use crate::check::reads::Heights;
use crate::check::view::{Act, View};
use crate::check::{Tally, require};
use crate::entries::{Move, Pick};
use crate::wire::{Id, Limit, Reason, Record, Side};
use std::collections::{BTreeMap, BTreeSet};

/// A pick names free lots of a live offer, at its price. So of any number of racers, only the first gets them.
pub fn are_on_offer(view: &View, tally: &mut Tally) {
    follow(view, |book, happening| {
        let (Happening::Runs(_, picks) | Happening::Uncrosses(_, picks)) = *happening else {
            return;
        };
        for pick in picks {
            let is_there = book.offer(pick.maker).is_some_and(|offer| {
                offer.order.limit.price == pick.price
                    && offer.free() >= lots_of(picks, Some(pick.maker))
            });
            let at = book.now.at;
            require!(tally, is_there, "{at:?} picks {pick:?}, which was not on offer");
            require!(tally, book.down.is_none(), "{at:?} picks {pick:?} while its market is down");
        }
    });
}

/// No taker passes a better or an older offer. Of two resting orders that cross, the newer takes, and in that commit.
pub fn none_passed(view: &View, tally: &mut Tally) {
    follow(view, |book, happening| match *happening {
        _ if book.is_blind || book.down.is_some() => {}
        Happening::Runs(waiter, picks) => {
            if let [want] = book.wants(waiter.entry)[..] {
                judge_picks(book, want, picks, tally);
            }
        }
        Happening::Uncrosses(id, picks) => judge_uncrossing(book, id, picks, tally),
        Happening::Pauses => {
            let (left, at) = (first_cross(book).map(|pair| pair.map(Offer::id)), book.now.at);
            require!(tally, left.is_none(), "{at:?} leaves {left:?} crossed");
        }
        Happening::Moves(_) => {}
    });
}

/// Of the offers that surely cross, the two whose later one has the earliest turn.
fn first_cross<'a, 'b>(book: &'b Book<'a>) -> Option<[&'b Offer<'a>; 2]> {
    let is_free = |offer: &Offer, other: &Offer| {
        book.left_through(offer.turn(), want_of(other), &[]).any(|it| it.0.id() == offer.id())
    };
    let mut crossed = book.crossed();
    crossed.sort_by_key(|[_, newer]| newer.turn());
    crossed.into_iter().find(|[one, other]| is_free(one, other) && is_free(other, one))
}

fn want_of(offer: &Offer) -> Want<'static> {
    let limit = Limit { lots: offer.free(), ..offer.order.limit };
    Want { id: offer.id(), owner: offer.owner(), limit, named: &[], is_all_or_none: false }
}

/// A taker that rests passes the offers that are newer than itself.
fn judge_picks(book: &Book, want: Want, picks: &[Pick], tally: &mut Tally) {
    let Some(last) =
        picks.iter().filter_map(|it| book.offer(it.maker)).max_by_key(|it| it.priority)
    else {
        return;
    };
    let turn = book.offer(want.id).map_or((u64::MAX, u64::MAX), Offer::turn);
    let best = book.left_through(turn, want, picks).map(|it| it.0).next();
    let passed = best.filter(|it| it.priority < last.priority).map(Offer::id);
    let (id, taken, at) = (want.id, last.id(), book.now.at);
    require!(tally, passed.is_none(), "{id:?} took {taken:?} at {at:?}, and passed {passed:?}");
}

/// Of all the offers that cross an earlier one, the earliest takes (D16).
fn judge_uncrossing(book: &Book, id: Id, picks: &[Pick], tally: &mut Tally) {
    let (taker, at) = (book.offer(id), book.now.at);
    let is_newer = |taker: &&Offer| {
        let is_older = |it: &Offer| it.turn() < taker.turn();
        taker.free() >= lots_of(picks, None)
            && picks.iter().filter_map(|it| book.offer(it.maker)).all(is_older)
    };
    let taker = taker.filter(is_newer);
    require!(tally, taker.is_some(), "{id:?} took at {at:?}, and was not the newer of a cross");
    let Some(taker) = taker else { return };
    judge_picks(book, want_of(taker), picks, tally);
    let first = first_cross(book).map(|[_, newer]| newer);
    let ahead = first.filter(|it| it.turn() < taker.turn()).map(Offer::id);
    require!(tally, ahead.is_none(), "{id:?} took at {at:?}, ahead of {ahead:?}");
}

/// An order that runs takes all that is offered within its limit, and none is told of too little while there was enough.
pub fn gets_what_is_offered(view: &View, tally: &mut Tally) {
    follow(view, |book, happening| {
        let Happening::Runs(waiter, picks) = *happening else { return };
        let [want] = book.wants(waiter.entry)[..] else { return };
        let is_barred = match waiter.entry.placing() {
            Some(order) => {
                waiter.is_barred || book.has_expired(order) || !book.is_sure_to_run(waiter.entry)
            }
            // A sweep may die of its rivals, and then tries again (C5).
            None => picks.is_empty() && !(book.waiters.is_empty() && book.ties.is_empty()),
        };
        if book.is_blind || book.down.is_some() || is_barred {
            return;
        }
        let got = lots_of(picks, None);
        let offered = got + book.lots_left(want, picks);
        let is_due = !want.is_all_or_none || offered >= want.limit.lots;
        let due = if is_due { offered.min(want.limit.lots) } else { 0 };
        let (id, at) = (want.id, book.now.at);
        require!(tally, got >= due, "{id:?} came up short at {at:?}, with {got} lots of {due}");
        require!(
            tally,
            got <= want.limit.lots,
            "{id:?} picked {got} lots at {at:?}, past its size"
        );
    });
    is_not_turned_away(view, tally);
}

/// One leg of an order that was told of too little, and the keeper's commits between its sending and its answer.
struct Lack<'a> {
    want: Want<'a>,
    from: u64,
    to: u64,
}

/// That also holds for an order that never reached a book, and for a sweep of several.
fn is_not_turned_away(view: &View, tally: &mut Tally) {
    let heights = Heights::of(view);
    let mut lacks = BTreeMap::<u64, Vec<Lack>>::new();
    let mut unexplained = BTreeSet::new();
    for (id, act) in view.acts.iter().filter(|(_, act)| act.resting().is_none()) {
        let Some(legs) = lacks_of(view, &heights, *id, act) else { continue };
        legs.into_iter().for_each(|it| lacks.entry(it.want.limit.market).or_default().push(it));
        unexplained.insert(*id);
    }
    tally.checked += unexplained.len() as u64;
    lacks.values_mut().for_each(|all| all.sort_by_key(|it| std::cmp::Reverse(it.from)));
    let mut open = Vec::<Lack>::new();
    follow(view, |book, _| {
        let (height, coming) = (book.now.at.height, lacks.entry(book.market).or_default());
        open.extend(std::iter::from_fn(|| coming.pop_if(|it| it.from < height)));
        open.retain(|Lack { want, to, .. }| {
            let offered = book.lots_left(*want, &[]);
            let enough = if want.is_all_or_none { want.limit.lots } else { 1 };
            if want.limit.market != book.market || book.is_blind || offered < enough {
                unexplained.remove(&want.id);
            }
            height <= *to && unexplained.contains(&want.id)
        });
    });
    // The record does not show these books to the end of the order's time.
    open.iter().chain(lacks.values().flatten()).for_each(|it| _ = unexplained.remove(&it.want.id));
    let breach = |id| format!("{id:?} came up short, though enough was free");
    tally.breaches.extend(unexplained.into_iter().map(breach));
}

fn lacks_of<'a>(view: &View, heights: &Heights, id: Id, act: &Act<'a>) -> Option<Vec<Lack<'a>>> {
    let ((call, answer), legs) = (act.answers(id).next()?, act.legs());
    let is_short = match answer.record {
        Record::Completed { reason: Some(Some(reason)), .. } | Record::Refused { reason, .. } => {
            matches!(reason, Reason::OfferGone | Reason::NotEnoughOffered)
        }
        Record::Completed { filled, .. } => !act.is_all_or_none() && Some(filled) < act.size(),
        _ => false,
    };
    let halves = BTreeSet::from_iter(legs.iter().map(|(it, _)| (it.market, it.side)));
    let lack = |(limit, named): (Limit, &'a [Id])| {
        let keeper = view.genesis.payer(limit.market, Side::Sell);
        let (owner, is_all_or_none) = (act.request.owner, act.is_all_or_none());
        Some(Lack {
            want: Want { id, owner, limit, named, is_all_or_none },
            from: heights.before(keeper, act.sent_us()),
            to: heights.after(keeper, call.back_us)?,
        })
    };
    (is_short && halves.len() == legs.len().max(1)).then(|| legs.into_iter().map(lack).collect())?
}

/// With no fault, each pick is granted and settles (D7), and no market goes down (D17).
pub fn all_settle(view: &View, tally: &mut Tally) {
    let troubles = Troubles::of(view);
    follow(view, |book, happening| {
        let moment = view.timeline.moment(book.keeper, book.now.time);
        let is_calm = || {
            troubles.spares(
                &[book.keeper, book.sender],
                moment.earliest,
                moment.latest.saturating_add(longest_tie(view)),
            )
        };
        let is_founding = book.market < view.genesis.markets.len() as u64;
        let at = book.now.at;
        match *happening {
            Happening::Moves(Move::Down(reason)) if is_founding && is_calm() => {
                require!(
                    tally,
                    false,
                    "market {} went down at {at:?} as {reason:?}, with no fault",
                    book.market
                );
            }
            Happening::Moves(Move::FillEnded(fill)) if is_founding && is_calm() => {
                let picks = view.steps.fills.get(fill).and_then(|it| it.picks.as_ref());
                let picked = picks.map_or(0, |it| lots_of(&it.1, None));
                let trades = view.settled.get(&(book.keeper, *fill)).into_iter().flatten();
                let settled: u64 = trades.map(|it| it.lots).sum();
                require!(
                    tally,
                    settled == picked,
                    "fill {fill:?} settled {settled} of {picked} lots, with no fault"
                );
            }
            _ => {}
        }
    });
    for (id, fill) in &view.steps.fills {
        let Some((taker, picks)) = &fill.picks else { continue };
        for trade in fill.ends.keys().filter_map(|it| view.settled.get(&(*it, *id))).flatten() {
            let is_it = |pick: &Pick| {
                let pair = [trade.claimant.order, trade.offer.order];
                let is_pair = pair == [*taker, pick.maker] || pair == [pick.maker, *taker];
                is_pair && trade.price == pick.price && trade.lots <= pick.lots
            };
            require!(
                tally,
                picks.iter().any(is_it),
                "fill {id:?} settled what nobody picked: {trade:?}"
            );
        }
    }
}
