//! Lots that a sweep has picked or a waiting order holds are out of others' reach, but hide no book (D12, D15).

use super::state::{Offer, lots_of};
use super::{Book, Happening, Waiter, follow, longest_tie};
use crate::check::calm::Troubles;
use crate::check::view::View;
use crate::check::{Tally, require};
use crate::entries::{Entry, Move, Pick, Placing, Ticket};
use crate::log::Event;
use crate::wire::{Action, Id, Tif};
use std::collections::{BTreeMap, BTreeSet, HashSet};

/// Whether `price` is over 5% worse for a taker than that of `hidden`.
pub fn is_far_past(hidden: &Offer, price: u64) -> bool {
    let limit = hidden.order.limit;
    super::rank(limit.side, price) > super::rank(limit.side, limit.price)
        && limit.price.abs_diff(price) > limit.price / 20
}

/// The offers within its limit of which a sweep has picked lots, or another order may hold some.
pub fn in_the_way<'a, 'b>(book: &'b Book<'a>, order: &'a Placing) -> Vec<&'b Offer<'a>> {
    let want = super::Want::of(order);
    let rivals = book.rivals(want, false);
    let is_hidden =
        |offer: &&Offer| is_tied(book, offer) || rivals.iter().any(|it| it.meets(offer));
    book.within(want).filter(is_hidden).collect()
}

fn is_tied(book: &Book, offer: &Offer) -> bool {
    book.ties.values().any(|it| lots_of(&it.picks, Some(offer.id())) > 0)
}

/// Whether an order that runs trades or rests too far past `hidden`.
fn goes_far_past(book: &Book, waiter: &Waiter, picks: &[Pick], hidden: &Offer) -> bool {
    let Some(order) = waiter.entry.placing() else { return false };
    let is_left = |act: &crate::check::view::Act| {
        !act.is_contended() && act.receipt().is_some() && act.size() > Some(lots_of(picks, None))
    };
    let rests = order.tif == Tif::Gtc && book.view.acts.get(&order.party.order).is_none_or(is_left);
    let mut prices = picks.iter().map(|it| it.price).chain(rests.then_some(order.limit.price));
    super::Want::of(order).meets(hidden)
        && hidden.owner() != order.party.owner
        && prices.any(|it| is_far_past(hidden, it))
}

/// With no fault, an order is `contended` only if it would have had to go far past hidden lots.
pub fn contended_is_true(view: &View, tally: &mut Tally) {
    let (troubles, mut explained) = (Troubles::of(view), HashSet::new());
    follow(view, |book, happening| {
        let Happening::Runs(waiter, _) = *happening else { return };
        let Some(order) = waiter.entry.placing() else { return };
        tally.checked += 1;
        if in_the_way(book, order)
            .iter()
            .any(|it| order.named.is_some() || is_far_past(it, order.limit.price))
        {
            explained.insert(order.party.order);
        }
    });
    let orders = view.acts.iter().filter(|(_, act)| !matches!(act.action, Action::Sweep { .. }));
    for (id, act) in
        orders.filter(|(id, act)| view.alone && act.is_contended() && !explained.contains(id))
    {
        let end = act.close().map(|it| view.timeline.moment(id.group, it.time).latest);
        let until = end.max(act.calls.iter().map(|it| it.back_us / 1000).max()).unwrap_or(u64::MAX);
        let is_calm = troubles.spares(&view.groups_of(act), act.sent_us() / 1000, until);
        require!(
            tally,
            !is_calm,
            "{id:?} was contended, with no fault and nothing hidden in its way"
        );
    }
}

/// No order passes, or comes up short of, lots that a sweep had picked when it came, until that sweep's deadline.
/// None ever goes far past them. So failing sweeps keep no offer from a taker (D15).
pub fn sweeps_hide_nothing(view: &View, tally: &mut Tally) {
    follow(view, |book, happening| {
        let Happening::Runs(waiter, picks) = *happening else { return };
        let (Some(order), &[want]) = (waiter.entry.placing(), &book.wants(waiter.entry)[..]) else {
            return;
        };
        if book.down.is_some()
            || book.is_blind
            || book.stops_at_own(order)
            || !book.is_sure_to_run(waiter.entry)
        {
            return;
        }
        let mut tied = book.within(want).filter(|it| it.is_sure && is_tied(book, it));
        let far = tied.find(|it| goes_far_past(book, waiter, picks, it)).map(Offer::id);
        require!(
            tally,
            far.is_none(),
            "{:?} went far past the tied {far:?} at {:?}",
            want.id,
            book.now.at
        );
        let is_awaited = |since: super::When| {
            since.step < waiter.entered.step && book.now.time < since.time + longest_tie(view)
        };
        let tied = book.ties.values().filter(|it| is_awaited(it.since)).flat_map(|it| &it.picks);
        let tied = Vec::from_iter(tied.filter(|pick| {
            book.offer(pick.maker)
                .is_some_and(|it| it.is_sure && want.meets(it) && it.owner() != want.owner)
        }));
        let (got, more) = (lots_of(picks, None), tied.iter().map(|it| it.lots).sum::<u64>());
        let rank = |pick: &Pick| super::rank(want.limit.side.opposite(), pick.price);
        let is_better = tied.iter().any(|it| picks.iter().any(|got| rank(it) < rank(got)));
        let offered = book.lots_left(want, false, &[]);
        let would_help = !want.is_all_or_none || offered + more >= want.limit.lots;
        let is_short = got < want.limit.lots && more > 0 && would_help;
        let (id, at) = (want.id, book.now.at);
        require!(
            tally,
            !is_better && !is_short,
            "{id:?} ran at {at:?}, and did not wait for {tied:?}"
        );
    });
    let troubles = Troubles::of(view);
    for event in view.events {
        let Event::Siege { offer, ioc } = event else { continue };
        let Some(act) = view.acts.get(ioc) else { continue };
        let Some((call, _)) = act.answers(*ioc).next() else { continue };
        if troubles.is_calm(act.sent_us() / 1000, call.back_us / 1000) {
            require!(tally, act.filled() > 0, "failing sweeps kept {offer:?} from {ioc:?}");
        }
    }
}

/// Whether an order that runs takes a worse offer than `held`, or never rests and comes up short.
fn does_without(book: &Book, waiter: &Waiter, picks: &[Pick], held: &Offer) -> bool {
    let Some(order) = waiter.entry.placing() else { return false };
    let rank = |price| super::rank(held.order.limit.side, price);
    let is_short = matches!(waiter.entry, Entry::Place { .. })
        && matches!(order.tif, Tif::Ioc | Tif::Fok)
        && lots_of(picks, None) < order.limit.lots;
    super::Want::of(order).meets(held)
        && held.owner() != order.party.owner
        && book.can_await_holder(order)
        && (is_short || picks.iter().any(|it| rank(it.price) > rank(held.order.limit.price)))
}

/// Whether an earlier end of an offer that it meets still waits, and so may come to wait for it (D10).
fn may_be_awaited(book: &Book, waiter: &Waiter) -> bool {
    let Some(want) = waiter.entry.placing().map(super::Want::of) else { return false };
    let earlier = book.waiters.values().filter(|it| it.entered.step < waiter.entered.step);
    let mut ends = earlier.filter(|it| it.ticket.side != want.limit.side);
    ends.any(|end| {
        matches!(end.entry, Entry::Stop { .. }) || book.covered(end).iter().any(|it| want.meets(it))
    })
}

/// A waiting replacement has what it would have taken on arrival. No later order picks that or goes far past it, and no
/// later end takes it back. Nor does a later order do without it, unless an end may be waiting for that order (D12).
pub fn holds_are_kept(view: &View, tally: &mut Tally) {
    let mut holds = BTreeMap::<(u64, Ticket), Vec<(Id, u64)>>::new();
    let mut awaited = BTreeSet::new();
    follow(view, |book, happening| {
        let waiter_of = |&(market, ticket): &(u64, Ticket)| {
            book.waiters.get(&ticket).filter(|_| market == book.market && book.down.is_none())
        };
        holds.retain(|key, _| waiter_of(key).is_some_and(|it| is_undisturbed(book, it)));
        match *happening {
            Happening::Moves(&Move::Waits { ticket, .. }) => {
                holds.remove(&(book.market, ticket));
                if book.waiters.get(&ticket).is_some_and(|it| may_be_awaited(book, it)) {
                    awaited.insert((book.market, ticket));
                }
                let is_new = |it: &&Waiter| {
                    it.entered.step + 1 == book.now.step && it.entry.target().is_some()
                };
                let waiter = book.waiters.get(&ticket).filter(is_new);
                holds.extend(
                    waiter.and_then(|it| Some(((book.market, it.ticket), hold(book, it)?))),
                );
            }
            Happening::Runs(_, picks) | Happening::Uncrosses(_, picks) => {
                for (key, held) in &holds {
                    let holder = &book.waiters[&key.1];
                    let ended = match *happening {
                        Happening::Runs(end, _) if end.entered.step > holder.entered.step => {
                            book.covered(end)
                        }
                        _ => Vec::new(),
                    };
                    let is_lost = |(id, lots): &&(Id, u64)| {
                        let taken = lots_of(picks, Some(*id));
                        let is_taken =
                            book.offer(*id).is_some_and(|it| taken > 0 && it.free() < lots + taken);
                        let is_passed = |it| matches!(*happening, Happening::Runs(order, _) if goes_far_past(book, order, picks, it));
                        is_taken
                            || book.offer(*id).is_some_and(is_passed)
                            || ended.iter().any(|it| it.id() == *id)
                    };
                    let (lost, at, entry) = (held.iter().find(is_lost), book.now.at, holder.entry);
                    require!(tally, lost.is_none(), "{at:?} took {lost:?} from under {entry:?}");
                    let Happening::Runs(order, _) = *happening else { continue };
                    if order.entered.step > holder.entered.step
                        && !awaited.contains(&(book.market, order.ticket))
                    {
                        let is_missed = |(id, lots): &&(Id, u64)| {
                            let offer =
                                book.offer(*id).filter(|it| it.is_sure && it.free() >= *lots);
                            offer.is_some_and(|it| does_without(book, order, picks, it))
                        };
                        let (missed, order) = (held.iter().find(is_missed), order.entry);
                        require!(tally, missed.is_none(), "{order:?} did not wait for {missed:?}");
                    }
                }
            }
            _ => {}
        }
    });
}

/// Whether nothing has touched the order that it replaces, if any, and it cannot expire or be stopped first.
fn is_undisturbed(book: &Book, waiter: &Waiter) -> bool {
    let Some(order) = waiter.entry.placing().filter(|it| it.expires_at.is_none()) else {
        return false;
    };
    let old = waiter.entry.target();
    let disturbs = |other: &Waiter| match *other.entry {
        Entry::Stop { owner, .. } => owner == order.party.owner,
        ref entry => old.is_some() && entry.target() == old && other.ticket != waiter.ticket,
    };
    old.is_none_or(|id| {
        book.offer(id)
            .is_some_and(|it| it.is_sure && it.picked == 0 && it.order.expires_at.is_none())
    }) && !book.waiters.values().any(disturbs)
}

/// What it holds, if that is certain: no other waiter wants the same, and no offer in its way is its owner's or in doubt.
fn hold(book: &Book, waiter: &Waiter) -> Option<Vec<(Id, u64)>> {
    let &[want] = &book.wants(waiter.entry)[..] else { return None };
    let (mut left, mut held) = (want.limit.lots, Vec::new());
    let rivals = book.rivals(want, false);
    for offer in book.within(want).filter(|it| it.free() > 0) {
        if left == 0 {
            break;
        }
        if !offer.is_sure || offer.owner() == want.owner || rivals.iter().any(|it| it.meets(offer))
        {
            return None;
        }
        held.push((offer.id(), offer.free().min(left)));
        left -= offer.free().min(left);
    }
    (!held.is_empty() && !book.is_blind && is_undisturbed(book, waiter)).then_some(held)
}
