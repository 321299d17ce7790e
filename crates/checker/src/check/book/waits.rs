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
        Entry::End { order, .. } | Entry::Reduce { order, .. } | Entry::Veto { order, .. } => {
            of(order)
        }
        Entry::Stop { owner, .. } | Entry::Warning { owner, .. } => Some(owner),
        Entry::Revoked { .. } | Entry::Displace { .. } | Entry::Restore { .. } => None,
        Entry::Sweep(ref sweep) => Some(sweep.party.owner),
    }
}

/// An entry takes effect in the first commit in which its delay and fence are over, and nothing that it may wait for is left.
pub fn have_causes(view: &View, tally: &mut Tally) {
    // The last commit in which each had something else to wait for.
    let mut held_up = BTreeMap::<(u64, Ticket), u64>::new();
    // For an edit that has met its owner's offer, the commit until which it may wait for the other quote.
    let mut awaits_quote = BTreeMap::new();
    follow(view, |book, happening| {
        let running = if let Happening::Runs(waiter, _) = *happening { Some(waiter) } else { None };
        for waiter in book.waiters.values().chain(running) {
            let others =
                book.waiters.values().chain(running).filter(|it| it.ticket != waiter.ticket);
            let (height, is_last) = (book.now.at.height, matches!(happening, Happening::Pauses));
            // A scan that a commit has had no room for is made in the next, and nothing joins the line meanwhile.
            let is_stuck = is_last && height == last_turn(book, waiter);
            let holds_up = |other| {
                is_in_line(book, other) && (is_stuck || may_wait_for(book, waiter, other))
                    || is_earlier_of_its_owner(book, waiter, other)
                    || may_yield_to(book, waiter, other)
                    || keeps_book_down(book, waiter, other)
            };
            if others.into_iter().any(holds_up) || is_warned(book, waiter) {
                held_up.insert((book.market, waiter.ticket), height + 1);
            }
            let mut crossed = reads(book, waiter).into_iter().flat_map(|want| book.within(want));
            if waiter.has_yielded && crossed.next().is_some() {
                // If it still crosses anything after this end, the next happening says so.
                let may_be_last = running
                    .is_some_and(|it| it.entry.is_end() && it.ticket.side != waiter.ticket.side);
                let until =
                    last_turn(book, waiter).min(if may_be_last { height + 1 } else { u64::MAX });
                awaits_quote.insert((book.market, waiter.ticket), until);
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
        let awaits_quote = awaits_quote.remove(&(book.market, waiter.ticket)).unwrap_or_default();
        let due = own_turn(book, waiter).max(held_up).max(awaits_quote);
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
    let delay = waiter.delayed_until(view.genesis.cancel_delay(book.market));
    let delay = delay.saturating_sub(entered.time);
    after(if waiter.entry.is_end() { delay } else { 0 }).max(if waiter.ticket.side == Side::Sell {
        fence
    } else {
        0
    })
}

/// The same, with all the time that an edit may wait for its owner's other quote (D8).
fn last_turn(book: &Book, waiter: &Waiter) -> u64 {
    let lapse = book.view.timeline.height_after(book.keeper, waiter.entered.time + OTHER_QUOTE_MS);
    own_turn(book, waiter).max(if waiter.has_yielded && waiter.entry.is_end() { lapse } else { 0 })
}

/// What an entry may read of the other side, even if it is post-only or has lost its old offer.
pub(super) fn reads<'a>(book: &Book<'a>, waiter: &Waiter<'a>) -> Vec<Want<'a>> {
    waiter.entry.placing().map_or_else(|| book.wants(waiter.entry), |it| vec![Want::of(it)])
}

/// An order joins as it arrives, and an end when its fence and delay have passed.
fn is_in_line(book: &Book, waiter: &Waiter) -> bool {
    let (view, entered) = (book.view, waiter.entered);
    let fence = view.steps.fence(entered.at, book.sender);
    let is_fenced = waiter.ticket.side == Side::Sell
        && fence.is_none_or(|it| book.heard < it.question)
        && book.now.time < entered.time + view.genesis.timings.fill_deadline_ms;
    let is_delayed = book.now.time < waiter.delayed_until(view.genesis.cancel_delay(book.market))
        && !waiter.skips_delay;
    !waiter.entry.is_end()
        || waiter.has_turn
        || waiter.ahead_of.is_some()
        || !is_fenced && !is_delayed
}

pub(super) fn is_earlier_of_its_owner(book: &Book, waiter: &Waiter, other: &Waiter) -> bool {
    other.entered.step < waiter.entered.step
        && other.ticket.side == waiter.ticket.side
        && waiter.entry.is_end()
        && owner_of(book.view, waiter.entry) == owner_of(book.view, other.entry)
}

/// An order that has met its owner's offer waits for the ends on that side that had come when it joined the line (D8).
fn may_yield_to(book: &Book, waiter: &Waiter, other: &Waiter) -> bool {
    waiter.has_yielded
        && other.entry.is_end()
        && other.ticket.side != waiter.ticket.side
        && other.entered.at.height <= last_turn(book, waiter).saturating_add(1)
}

/// A book stays down until an edit from its outage rests, and looks at nothing new meanwhile (D16).
fn keeps_book_down<'a>(book: &Book<'a>, waiter: &Waiter<'a>, other: &Waiter<'a>) -> bool {
    book.down.is_some()
        && other.entry.is_end()
        && other.is_from_outage
        && other.entered.step < waiter.entered.step
        && reads(book, other).into_iter().any(|want| book.within(want).next().is_some())
}

/// An order waits for a fence's time to hear whether the switch of a bid that would trade has fired (D13).
fn is_warned<'a>(book: &Book<'a>, waiter: &Waiter<'a>) -> bool {
    let Some(order) = waiter.entry.placing() else { return false };
    book.within(Want::of(order)).any(|offer| {
        let (owner, date, came) = match order.limit.side {
            Side::Sell => (offer.owner(), order.date, 0),
            Side::Buy => (order.party.owner, offer.turn().0, waiter.entered.time),
        };
        book.warnings.get(&owner).is_some_and(|&due| {
            due <= date
                && book.now.time < due.max(came) + book.view.genesis.timings.fill_deadline_ms
        })
    })
}

/// An entry waits for another in the line only if that may be ahead of it, and both may touch the same offers.
fn may_wait_for<'a>(book: &Book<'a>, waiter: &Waiter<'a>, other: &Waiter<'a>) -> bool {
    let is_ahead = other.entered.step < waiter.entered.step
        || waiter.entry.is_end()
            && other.entered.at.height <= last_turn(book, waiter).saturating_add(1)
        || other.entry.due().is_some();
    let crosses = |want: &Want| book.within(*want).next().is_some();
    let [ours, theirs] =
        [waiter, other].map(|it| Vec::from_iter(reads(book, it).into_iter().filter(crosses)));
    let ends_under = |end: &Waiter, want: &Want| match *end.entry {
        Entry::Stop { owner, .. } => book.within(*want).any(|offer| offer.owner() == owner),
        ref entry => entry.target().and_then(|id| book.offer(id)).is_some_and(|it| want.meets(it)),
    };
    // An order that meets an offer which a stop may end counts as touching all of that side.
    let is_blurred = |want: &Want| {
        let mut stops = book.waiters.values().filter(|it| matches!(it.entry, Entry::Stop { .. }));
        want.limit.side != waiter.ticket.side
            && stops.any(|stop| is_in_line(book, stop) && ends_under(stop, want))
    };
    let meets_other = |want: &Want| {
        theirs.iter().any(|it| it.limit.side == want.limit.side) || ends_under(other, want)
    };
    is_ahead
        && (ours.iter().any(meets_other)
            || waiter.entry.is_end()
                && theirs.iter().any(|want| ends_under(waiter, want) || is_blurred(want)))
}

/// When a sweep last picked something that it wants, or the order that it changes.
fn last_tie<'a>(book: &Book<'a>, waiter: &Waiter<'a>) -> Option<u64> {
    let wants = reads(book, waiter);
    let changed = waiter.entry.target().filter(|_| matches!(waiter.entry, Entry::Replace { .. }));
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
