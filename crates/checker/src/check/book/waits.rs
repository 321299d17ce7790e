//! Nothing waits in a book without cause, and no sweeps wait for each other in a ring (D10, D15, C5).

use super::hidden::is_far_past;
use super::state::Offer;
use super::{Book, Happening, Waiter, Want, follow, longest_tie};
use crate::check::view::View;
use crate::check::{Tally, require};
use crate::entries::{Entry, Move, Ticket};
use crate::wire::{Key, Side, Tif};
use std::collections::{BTreeMap, BTreeSet};

fn owner_of(view: &View, entry: &Entry) -> Option<Key> {
    let of = |id| view.acts.get(&id).map(|it| it.request.owner);
    match *entry {
        Entry::Place { ref order, .. } | Entry::Replace { ref order, .. } => {
            Some(order.party.owner)
        }
        Entry::End { order, .. } | Entry::Reduce { order, .. } => of(order),
        Entry::Displace { offer, .. } | Entry::Restore { offer, .. } => of(offer),
        Entry::Stop { owner, .. } | Entry::Revoked { owner, .. } => Some(owner),
        Entry::Sweep(ref sweep) => Some(sweep.party.owner),
    }
}

/// An entry takes effect in the first commit in which its delay and fence are over, and nothing that it may wait for is left.
pub fn have_causes(view: &View, tally: &mut Tally) {
    // The last commit in which each had something else to wait for.
    let mut held_up = BTreeMap::<(u64, Ticket), u64>::new();
    let (mut starved, mut delayed) = (BTreeSet::new(), BTreeSet::new());
    let mut holders = BTreeMap::<_, Vec<Ticket>>::new();
    follow(view, |book, happening| {
        if let Happening::Moves(&Move::Waits { ticket, .. }) = *happening
            && let Some(waiter) = book.waiters.get(&ticket)
        {
            starved.extend(gets_nothing(book, waiter).then_some((book.market, ticket)));
            holders.entry((book.market, ticket)).or_default().extend(better_holders(book, waiter));
        }
        let running = if let Happening::Runs(waiter, _) = *happening { Some(waiter) } else { None };
        for waiter in book.waiters.values().chain(running) {
            let mut others =
                book.waiters.values().chain(running).filter(|it| it.ticket != waiter.ticket);
            if passes_own_offer(book, waiter) {
                delayed.insert((book.market, waiter.ticket));
            }
            let is_starved = starved.contains(&(book.market, waiter.ticket));
            let holders = holders.get(&(book.market, waiter.ticket)).map_or(&[][..], Vec::as_slice);
            if others.any(|other| {
                holders.contains(&other.ticket) || may_wait_for(book, waiter, is_starved, other)
            }) {
                held_up.insert((book.market, waiter.ticket), book.now.at.height);
            }
            if let Some(since) = last_tie(book, waiter) {
                // A sweep's time counts from its own arrival (C5).
                let since =
                    if let Entry::Sweep(_) = waiter.entry { waiter.entered.time } else { since };
                let lapse = view.timeline.height_after(book.keeper, since + longest_tie(view));
                let until = held_up.entry((book.market, waiter.ticket)).or_default();
                *until = book.now.at.height.min(lapse).max(*until);
            }
        }
        let Some(waiter) = running else { return };
        let held_up = held_up.remove(&(book.market, waiter.ticket)).unwrap_or_default();
        let (entry, from, at) = (waiter.entry, waiter.entered.at, book.now.at);
        let delay = delayed
            .remove(&(book.market, waiter.ticket))
            .then(|| view.genesis.cancel_delay(book.market));
        let delayed =
            delay.map_or(0, |ms| view.timeline.height_after(book.keeper, waiter.entered.time + ms));
        let due = own_turn(book, waiter).max(held_up).max(delayed);
        require!(
            tally,
            at.height <= due,
            "{entry:?} came at {from:?}, and waited until {at:?} for nothing"
        );
        if let Entry::Sweep(_) = entry {
            let longest = if is_alone(entry) {
                longest_tie(view)
            } else {
                view.genesis.timings.claim_wait_ms
            };
            let by = view.timeline.height_after(book.keeper, waiter.entered.time + longest);
            require!(
                tally,
                at.height <= by,
                "{entry:?} came at {from:?}, and waited past its time"
            );
        }
    });
}

/// Whether it never rests, and would now come away with nothing.
fn gets_nothing<'a>(book: &Book<'a>, waiter: &Waiter<'a>) -> bool {
    let never_rests =
        waiter.entry.placing().is_some_and(|it| matches!(it.tif, Tif::Ioc | Tif::Fok));
    let lacks = |want: Want| {
        book.lots_left(want, false, &[]) < if want.is_all_or_none { want.limit.lots } else { 1 }
    };
    never_rests && book.wants(waiter.entry).into_iter().any(lacks)
}

/// The earlier waiters that may hold lots which would give it a better price or more lots, and the plain orders that may
/// hold some as good as its worst (D12).
fn better_holders<'a>(book: &Book<'a>, waiter: &Waiter<'a>) -> Vec<Ticket> {
    let Some(want) = waiter.entry.placing().map(Want::of) else { return Vec::new() };
    let free = book.left_for(want, false, &[]);
    let is_missed = |offer: &Offer, is_plain: bool| {
        let rank = offer.priority.1;
        let ahead =
            free.iter().filter(|it| it.0.priority.1 < rank || !is_plain && it.0.priority.1 == rank);
        ahead.map(|it| it.1).sum::<u64>() < want.limit.lots
    };
    let may_hold = |other: &&Waiter<'a>| {
        let Some(theirs) = other.entry.placing().filter(|_| other.holds) else { return false };
        let mut missed = book.within(want).take_while(|it| is_missed(it, !other.entry.is_end()));
        other.entered.step < waiter.entered.step && missed.any(|it| Want::of(theirs).meets(it))
    };
    book.waiters.values().filter(may_hold).map(|it| it.ticket).collect()
}

/// Such a sweep ends that offer if it settles, and so first waits for the market's delay (D8).
fn passes_own_offer<'a>(book: &Book<'a>, waiter: &Waiter<'a>) -> bool {
    let meets_own = |want: Want| book.within(want).any(|it| it.owner() == want.owner);
    matches!(waiter.entry, Entry::Sweep(_))
        && book.has_delay()
        && book.wants(waiter.entry).into_iter().any(meets_own)
}

fn is_alone(entry: &Entry) -> bool {
    matches!(entry, Entry::Sweep(sweep) if sweep.is_alone)
}

/// The commit by which its delay has passed, and its fence if it has one.
fn own_turn(book: &Book, waiter: &Waiter) -> u64 {
    let (view, entered) = (book.view, waiter.entered);
    if !waiter.entry.is_end() {
        return entered.at.height;
    }
    let after = |ms| {
        if ms == 0 {
            entered.at.height
        } else {
            view.timeline.height_after(book.keeper, entered.time + ms)
        }
    };
    let answered = view.steps.fence(entered.at, book.sender).map_or(u64::MAX, |it| it.known_by);
    let fence = answered.min(after(view.genesis.timings.fill_deadline_ms));
    after(view.genesis.cancel_delay(book.market)).max(if waiter.ticket.side == Side::Sell {
        fence
    } else {
        0
    })
}

/// One owner's entries may wait for each other. Any other waits only for an order or sweep that wants an offer of its
/// owner's, or one that it cannot pass: a sweep or an order that would get nothing for any that it wants,
/// and another order for one far from its limit.
fn may_wait_for<'a>(
    book: &Book<'a>,
    waiter: &Waiter<'a>,
    is_starved: bool,
    other: &Waiter<'a>,
) -> bool {
    let owner = owner_of(book.view, waiter.entry);
    let cannot_pass = |offer| match waiter.entry.placing() {
        Some(order) => {
            Want::of(order).meets(offer)
                && (is_starved || order.named.is_some() || is_far_past(offer, order.limit.price))
        }
        None => book.wants(waiter.entry).iter().any(|it| it.meets(offer)),
    };
    // The order that it ends may have expired since.
    let ended =
        waiter.entry.target().and_then(|id| Some((id, book.view.acts.get(&id)?.resting()?.limit)));
    owner == owner_of(book.view, other.entry)
        || book.wants(other.entry).into_iter().any(|want| {
            ended.is_some_and(|(id, limit)| want.would_meet(id, limit))
                || book.within(want).any(|offer| Some(offer.owner()) == owner || cannot_pass(offer))
        })
}

/// When a sweep last picked something that it wants, or the order that it changes.
fn last_tie<'a>(book: &Book<'a>, waiter: &Waiter<'a>) -> Option<u64> {
    let wants = waiter.entry.placing().map_or(book.wants(waiter.entry), |it| vec![Want::of(it)]);
    let changed = waiter.entry.target().filter(|_| !matches!(waiter.entry, Entry::End { .. }));
    let concerns = |id| {
        Some(id) == changed
            || book.offer(id).is_some_and(|it| wants.iter().any(|want| want.meets(it)))
    };
    book.ties
        .values()
        .filter(|tie| tie.picks.iter().any(|it| concerns(it.maker)))
        .map(|it| it.since.time)
        .max()
}

/// A sweep that may have picked elsewhere begins to wait only behind a younger one, so no ring can form.
pub fn no_deadlock(view: &View, tally: &mut Tally) {
    let mut waiting = BTreeSet::new();
    follow(view, |book, happening| {
        let is_last =
            matches!(happening, Happening::Pauses | Happening::Moves(Move::SweepEnded { .. }));
        for waiter in book.waiters.values().filter(|_| is_last) {
            let Entry::Sweep(sweep) = waiter.entry else { continue };
            if !sweep.is_alone
                && !passes_own_offer(book, waiter)
                && waiting.insert((book.market, waiter.ticket))
            {
                let is_younger =
                    book.ties.values().any(|it| it.sweep.escrowed_at >= sweep.escrowed_at);
                let (fill, at) = (sweep.fill, book.now.at);
                require!(
                    tally,
                    is_younger,
                    "fill {fill:?} waits at {at:?}, and for no younger sweep"
                );
            }
        }
        if let Happening::Runs(Waiter { entry: Entry::Sweep(_), .. }, _) = happening {
            tally.checked += 1;
        }
    });
}
