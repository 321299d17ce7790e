//! No entry runs before one ahead of it whose offers it takes or ends, and none goes past a sweep's picks (D10, D15).

use super::state::{Offer, lots_of};
use super::waits::{is_earlier_of_its_owner, reads};
use super::{Book, Happening, Waiter, Want, follow, longest_tie};
use crate::check::calm::Troubles;
use crate::check::view::View;
use crate::check::{Tally, require};
use crate::entries::{Entry, Move, Pick, Ticket};
use crate::log::Event;
use crate::wire::{Action, Id, Side};
use std::collections::{BTreeMap, HashSet};

/// A new order that would wait behind so many is refused (D24).
const MOST_WAITING: usize = 4_096;

/// With no fault, an order is `contended` only if a sweep's picks were in its way, or it had lost its turn.
pub fn contended_is_true(view: &View, tally: &mut Tally) {
    let (troubles, mut explained) = (Troubles::of(view), HashSet::new());
    let mut have_lost = HashSet::new();
    follow(view, |book, happening| {
        if let Happening::Moves(&Move::Waits { ticket, holds: false }) = *happening {
            let edit = book.waiters.get(&ticket).filter(|it| may_lose_its_turn(book, it));
            have_lost.extend(edit.and_then(|it| it.entry.placing()).map(|it| it.party.order));
        }
        let Happening::Runs(waiter, _) = *happening else { return };
        let Some(order) = waiter.entry.placing() else { return };
        let (id, finds_no_room) =
            (order.party.order, !waiter.entry.is_end() && book.waiters.len() >= MOST_WAITING);
        let has_cause = !waiter.is_barred || finds_no_room || have_lost.contains(&id);
        require!(tally, has_cause, "{id:?} is kept from taking at {:?}, for nothing", book.now.at);
        if waiter.is_barred || book.within(Want::of(order)).any(|it| book.is_tied(it)) {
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
        require!(tally, !is_calm, "{id:?} was contended, with no fault and nothing in its way");
    }
}

/// An edit gives up its turn only to a later order for its old offer, or to an earlier entry of its owner's (D12).
fn may_lose_its_turn<'a>(book: &Book<'a>, edit: &Waiter<'a>) -> bool {
    let old = edit.entry.target().and_then(|id| book.offer(id));
    let needs_old = |other: &Waiter<'a>| {
        other.entered.step > edit.entered.step
            && old.is_some_and(|old| reads(book, other).iter().any(|want| want.meets(old)))
    };
    edit.has_turn
        && book
            .waiters
            .values()
            .any(|other| needs_old(other) || is_earlier_of_its_owner(book, edit, other))
}

/// No order or sweep goes past lots that a sweep has picked. Nor does an order come up
/// short of those that were picked when it came, until that sweep's deadline. So failing sweeps hide no offer (D15).
pub fn sweeps_hide_nothing(view: &View, tally: &mut Tally) {
    follow(view, |book, happening| {
        let Happening::Runs(waiter, picks) = *happening else { return };
        let [want] = book.wants(waiter.entry)[..] else { return };
        if book.down.is_some() || book.is_blind || !book.is_sure_to_run(waiter.entry) {
            return;
        }
        let (id, at, order) = (want.id, book.now.at, waiter.entry.placing());
        let is_past = |tied: &&Offer| {
            picks
                .iter()
                .filter_map(|it| book.offer(it.maker))
                .any(|got| tied.priority < got.priority)
        };
        let passed = book.within(want).filter(|it| it.is_sure && book.is_tied(it)).find(is_past);
        let passed = passed.map(Offer::id);
        require!(tally, passed.is_none(), "{id:?} went past the tied {passed:?} at {at:?}");
        let is_awaited = |offer: &&Offer| {
            offer.is_sure
                && book.ties.values().any(|tie| {
                    lots_of(&tie.picks, Some(offer.id())) > 0
                        && tie.since.step < waiter.entered.step
                        && book.now.time < tie.since.time + longest_tie(view)
                })
        };
        let offers = book.within(want).take_while(|it| it.owner() != want.owner);
        let awaited = offers.into_iter().find(is_awaited).map(Offer::id);
        let is_short = order.is_some_and(|order| !book.has_expired(order))
            && lots_of(picks, None) < want.limit.lots;
        require!(
            tally,
            !is_short || awaited.is_none(),
            "{id:?} ran at {at:?}, and did not wait for {awaited:?}"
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

/// Nothing takes or ends what an earlier order that waits would take, and nothing takes an offer whose end had
/// joined the line when it came (D10).
pub fn turns_are_kept(view: &View, tally: &mut Tally) {
    // An edit is ahead of others only for what it would have taken on arrival.
    let mut wanted = BTreeMap::<(u64, Ticket), Vec<Id>>::new();
    follow(view, |book, happening| match *happening {
        Happening::Moves(&Move::Waits { ticket, .. }) => {
            let edit = book.waiters.get(&ticket).filter(|it| it.entry.is_end() && !it.has_turn);
            let takes = edit.map(|it| would_take(book, it).into_iter().map(|it| it.0).collect());
            wanted.extend(takes.map(|takes| ((book.market, ticket), takes)));
        }
        Happening::Runs(runner, picks) if !book.is_blind && book.down.is_none() => {
            let (at, ended) = (book.now.at, book.covered(runner));
            for earlier in book.waiters.values().filter(|it| it.entered.step < runner.entered.step)
            {
                let wanted = wanted.get(&(book.market, earlier.ticket));
                let is_lost = |(id, lots): &(Id, u64)| {
                    let left = book.offer(*id).map_or(0, Offer::free);
                    wanted.is_none_or(|wanted| wanted.contains(id))
                        && (left < lots + lots_of(picks, Some(*id))
                            || ended.iter().any(|it| it.id() == *id))
                };
                let is_late = runner.entry.due().is_some_and(|due| earlier.entry.is_sale_from(due));
                let takes = if earlier.has_turn && !is_late {
                    would_take(book, earlier)
                } else {
                    Vec::new()
                };
                let lost = takes.into_iter().find(is_lost).map(|it| it.0);
                let (lost, entry) =
                    (lost.or(takes_from_end(book, runner, picks, earlier)), earlier.entry);
                require!(tally, lost.is_none(), "{at:?} took {lost:?} from under {entry:?}");
            }
        }
        _ => {}
    });
}

/// What a waiting order would surely take if it ran now.
fn would_take<'a>(book: &Book<'a>, waiter: &Waiter<'a>) -> Vec<(Id, u64)> {
    let is_live = waiter.entry.placing().is_some_and(|order| !book.has_expired(order));
    let [want] = book.wants(waiter.entry)[..] else { return Vec::new() };
    let mut left = if is_live && book.is_sure_to_run(waiter.entry) { want.limit.lots } else { 0 };
    let offers = book.within(want).filter(|it| it.free() > 0);
    let take = |offer: &Offer| {
        let lots = offer.free().min(left);
        left -= lots;
        (lots > 0 && offer.is_sure && offer.owner() != want.owner).then(|| (offer.id(), lots))
    };
    offers.map_while(take).collect()
}

/// An offer in `picks` that `end` takes back, if that had had its fence and delay when `taker` came.
fn takes_from_end(book: &Book, taker: &Waiter, picks: &[Pick], end: &Waiter) -> Option<Id> {
    let view = book.view;
    let fence = view.steps.fence(end.entered.at, book.sender);
    let has_joined = end.delayed_until(view.genesis.cancel_delay(book.market))
        <= taker.entered.time
        && (end.ticket.side == Side::Buy || fence.is_some_and(|it| it.question <= taker.heard))
        || end.ahead_of.is_some_and(|first| first <= taker.entered.step);
    let is_ended = |offer: &&Offer| match end.entry {
        Entry::Stop { .. } => book.covered(end).iter().any(|it| it.id() == offer.id()),
        entry => entry.target() == Some(offer.id()),
    };
    let mut taken = picks.iter().filter(|_| has_joined).filter_map(|it| book.offer(it.maker));
    taken.find(is_ended).map(Offer::id)
}
