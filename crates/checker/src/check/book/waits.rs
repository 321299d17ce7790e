//! Nothing waits in a book without cause, and no sweeps wait for each other in a ring (D10, D15, C5).

use super::{Book, Happening, Waiter, Want, follow, longest_tie};
use crate::check::view::View;
use crate::check::{Tally, require};
use crate::entries::{Entry, Ticket};
use crate::wire::{Key, Side};
use std::collections::{BTreeMap, BTreeSet};

/// How long an edit that meets its owner's offer waits for an end of that offer to arrive (D8).
const OTHER_QUOTE_MS: u64 = 250;

fn owner_of(view: &View, entry: &Entry) -> Option<Key> {
    let of = |id| view.acts.get(&id).map(|it| it.request.owner);
    match *entry {
        Entry::Place { ref order, .. } | Entry::Replace { ref order, .. } => {
            Some(order.party.owner)
        }
        Entry::End { order, .. } | Entry::Reduce { order, .. } => of(order),
        Entry::Stop { owner, .. } => Some(owner),
        Entry::Revoked { .. } | Entry::Displace { .. } | Entry::Restore { .. } => None,
        Entry::Sweep(ref sweep) => Some(sweep.party.owner),
    }
}

/// An entry takes effect in the first commit in which its delay and fence are over, and nothing that it may wait for is left.
pub fn have_causes(view: &View, tally: &mut Tally) {
    // The last commit in which each had something else to wait for.
    let mut held_up = BTreeMap::<(u64, Ticket), u64>::new();
    follow(view, |book, happening| {
        let running = if let Happening::Runs(waiter, _) = *happening { Some(waiter) } else { None };
        for waiter in book.waiters.values().chain(running) {
            let others =
                book.waiters.values().chain(running).filter(|it| it.ticket != waiter.ticket);
            // A scan that a commit has had no room for is made in the next.
            let until = |other| match may_wait_for(book, waiter, other) {
                true => book.now.at.height + 1,
                false => own_turn(book, waiter).saturating_add(1),
            };
            let known = held_up.entry((book.market, waiter.ticket)).or_default();
            *known = others.map(until).fold(*known, u64::max);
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
        let due = own_turn(book, waiter).max(held_up);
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

fn is_alone(entry: &Entry) -> bool {
    matches!(entry, Entry::Sweep(sweep) if sweep.is_alone)
}

/// The commit by which its delay has passed, and its fence if it has one.
fn own_turn(book: &Book, waiter: &Waiter) -> u64 {
    let (view, entered) = (book.view, waiter.entered);
    if !waiter.entry.is_end() && !waiter.has_yielded {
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
    let other_quote = if waiter.has_yielded { OTHER_QUOTE_MS } else { 0 };
    let delay = view.genesis.cancel_delay(book.market).max(other_quote);
    after(if waiter.entry.is_end() { delay } else { 0 }).max(if waiter.ticket.side == Side::Sell {
        fence
    } else {
        0
    })
}

/// What an entry may read of the other side, even if it is post-only or has lost its old offer.
fn reads<'a>(book: &Book<'a>, waiter: &Waiter<'a>) -> Vec<Want<'a>> {
    waiter.entry.placing().map_or_else(|| book.wants(waiter.entry), |it| vec![Want::of(it)])
}

/// One owner's entries may wait for each other. Any other two do so only if both may touch the offers of one side.
fn may_wait_for<'a>(book: &Book<'a>, waiter: &Waiter<'a>, other: &Waiter<'a>) -> bool {
    let owner = owner_of(book.view, waiter.entry);
    let (ours, theirs) = (reads(book, waiter), reads(book, other));
    let crosses = |want: &&Want| book.within(**want).next().is_some();
    let meets_other = |want: &Want| {
        theirs.iter().any(|it| it.limit.side == want.limit.side)
            || other.entry.is_end() && other.ticket.side != want.limit.side
    };
    // The order that it ends may have expired since.
    let ended =
        waiter.entry.target().and_then(|id| Some((id, book.view.acts.get(&id)?.resting()?.limit)));
    // An order that meets an offer which a stop may end counts as touching all of that side.
    let is_stop = |it: &Waiter| {
        matches!(it.entry, Entry::Stop { .. }) && it.ticket.side == waiter.ticket.side
    };
    let is_ended_under = |want: &Want| {
        ended.is_some_and(|(id, limit)| want.would_meet(id, limit))
            || book.within(*want).any(|offer| Some(offer.owner()) == owner)
            || want.limit.side != waiter.ticket.side && book.waiters.values().any(is_stop)
    };
    // A book stays down until an edit from its outage rests, and looks at nothing new meanwhile (D16).
    let keeps_book_down = book.down.is_some()
        && other.entry.is_end()
        && other.is_from_outage
        && other.entered.step < waiter.entered.step
        && theirs.iter().any(|it| crosses(&it));
    keeps_book_down
        || owner == owner_of(book.view, other.entry)
        || ours.iter().filter(|it| waiter.has_yielded || crosses(it)).any(meets_other)
        || waiter.entry.is_end() && theirs.iter().any(is_ended_under)
}

/// When a sweep last picked something that it wants, or the order that it changes.
fn last_tie<'a>(book: &Book<'a>, waiter: &Waiter<'a>) -> Option<u64> {
    let wants = reads(book, waiter);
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

/// A sweep that may have picked elsewhere begins to wait only behind a younger one or an entry in the line, so no ring can form.
pub fn no_deadlock(view: &View, tally: &mut Tally) {
    let mut waiting = BTreeSet::new();
    follow(view, |book, happening| {
        let is_last = matches!(happening, Happening::Pauses);
        for waiter in book.waiters.values().filter(|_| is_last) {
            let Entry::Sweep(sweep) = waiter.entry else { continue };
            if !sweep.is_alone && waiting.insert((book.market, waiter.ticket)) {
                let is_younger = book.waiters.len() > 1
                    || book.ties.values().any(|it| it.sweep.escrowed_at >= sweep.escrowed_at);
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
