//! The reason for a refusal or a close is true, and so is the amount of an escrow (O2 to O6).

use super::book::{Happening, crosses, follow};
use super::view::{Act, View};
use super::{Tally, require};
use crate::evidence::Certified;
use crate::log::Change;
use crate::wire::{Action, Cause, Id, Limit, Reason, Record, Side, Tif};
use std::collections::HashMap;

/// A round trip counts for no more than a fill's deadline, or this if that is less (D14).
const LEAST_TRIP_CAP_MS: u64 = 1_001;

pub fn are_true(view: &View, tally: &mut Tally) {
    for (id, act) in &view.acts {
        if let Some((_, answer)) = act.answers(*id).next()
            && let Record::Refused { reason, .. } = answer.record
            && let Some(is_true) = explains(view, (*id, act), answer, reason)
        {
            require!(tally, is_true, "{id:?} was refused as {reason:?} without cause");
        }
        if let Some(end @ &Certified { record: Record::Closed { cause, .. }, .. }) = act.close() {
            let is_true = match cause {
                Cause::WouldTake => {
                    act.resting().is_some_and(|it| it.tif == Tif::PostOnly)
                        && has_rival(view, act, end)
                }
                Cause::SelfTrade => {
                    rivals(view, act, end).any(|it| it.request.owner == act.request.owner)
                }
                Cause::Delisted => {
                    !view.alone || view.decisions.iter().any(|it| it.change == Change::Delist)
                }
                _ => continue,
            };
            require!(tally, is_true, "{id:?} was closed by {cause:?} without cause");
        }
    }
}

/// `None` for a reason that this does not judge.
fn explains(
    view: &View,
    (id, act): (Id, &Act),
    answer: &Certified,
    reason: Reason,
) -> Option<bool> {
    let order = if let Action::Place(order) = act.action { Some(order) } else { None };
    let old = || view.acts.get(&order?.replaces?);
    Some(match reason {
        Reason::Expired => {
            // An ask must outlast a round trip from its arrival, and no record says how long that was (D14).
            let is_new_ask = order?.limit.side == Side::Sell && act.receipt().is_none();
            let trip = view.genesis.timings.fill_deadline_ms.max(LEAST_TRIP_CAP_MS);
            view.has_expired(id, order?, answer.time)
                || is_new_ask && order?.expires_at.is_some_and(|it| it <= answer.time + trip)
        }
        Reason::CancelledFirst => view.acts.values().any(|it| takes_back(it, id)),
        Reason::WouldTake => has_rival(view, act, answer),
        Reason::AlreadyFilled => old()?.counted() + old()?.filled() >= order?.limit.lots,
        _ => return None,
    })
}

pub fn takes_back(act: &Act, id: Id) -> bool {
    matches!(*act.action, Action::Cancel { order } | Action::Reduce { order, .. } if order == id)
}

pub fn has_rival(view: &View, act: &Act, end: &Certified) -> bool {
    !view.alone || rivals(view, act, end).next().is_some()
}

/// The orders that cross that of `act`, and may have been live between its sending and `end`.
fn rivals<'a>(view: &'a View, act: &'a Act, end: &Certified) -> impl Iterator<Item = &'a Act<'a>> {
    let latest = |it: &Certified| view.timeline.moment(it.at.group, it.time).latest;
    let (own, until_ms) = (act.legs(), latest(end));
    let was_over = move |id: &Id, it: &Act| {
        // A claim that its home has given up can still be on its way.
        let claims = view.steps.claimed_in.get(id).into_iter().flatten();
        let ends = claims.flat_map(|fill| view.steps.fills[fill].ends.values().copied());
        let trades = it.trades.iter().map(|paid| view.last[&paid.at]);
        let mut all = it.story.iter().chain(&it.releases).copied().chain(trades).chain(ends);
        view.alone && all.all(|found| latest(found) < act.sent_us() / 1000)
    };
    let is_rival = move |(id, it): &(&Id, &Act)| {
        it.legs().iter().any(|theirs| own.iter().any(|ours| crosses(ours.0, theirs.0)))
            && it.sent_us() / 1000 <= until_ms
            && !was_over(id, it)
    };
    view.acts.iter().filter(is_rival).map(|(_, it)| it)
}

/// An order escrows its cost at its limit and its fee. These networks are too small for bonds (O13).
pub fn escrow_is_exact(view: &View, tally: &mut Tally) {
    // What each order asked of its book as it last ran there, unless picks that nothing states may have sized it.
    let mut ran_with = HashMap::new();
    follow(view, |book, happening| {
        if let Happening::Runs(waiter, _) = *happening
            && let [want] = book.wants(waiter.entry)[..]
        {
            ran_with.insert(want.id, (!book.is_blind).then_some(want.limit));
        }
    });
    for (id, act) in &view.acts {
        let Some(&Record::Escrowed { amount, .. }) = act.receipt().map(|it| &it.record) else {
            continue;
        };
        let ppm = view.rate_of(act);
        let own = act
            .legs()
            .into_iter()
            .filter(|(it, _)| view.genesis.payer(it.market, it.side) == id.group);
        let cost = |it: Limit| view.genesis.cost(it) * (1_000_000 + ppm) / 1_000_000;
        let due: i128 = own.map(|(it, _)| cost(it)).sum();
        // No answer says how an ioc was sized by picks that then failed, so its book must (D12).
        let is_edit = matches!(act.action, Action::Place(order) if order.replaces.is_some());
        let is_as_sized = match ran_with.get(id) {
            Some(sized) => sized.is_none_or(|it| cost(it) == amount.into()),
            None => !view.alone,
        };
        let is_less = is_edit
            && act.resting().is_none()
            && act.is_contended()
            && due > amount.into()
            && is_as_sized;
        require!(tally, due == amount.into() || is_less, "{id:?} escrowed {amount}, and not {due}");
    }
}
