//! A stop ends every order that was signed before it, and none that was signed after (O8).

use super::view::{Act, View};
use super::{Tally, reads, require};
use crate::evidence::Certified;
use crate::wire::{Action, FillId, Id, Key, Query, Reading, Reason, Record};
use std::collections::HashMap;

/// Each account's actions of one kind in each group, in the order of their signing.
type ByAccount<'a> = HashMap<(Key, u16), Vec<(Id, &'a Act<'a>)>>;

fn by_account<'a>(view: &'a View, wanted: impl Fn(&Action) -> bool) -> ByAccount<'a> {
    let mut all = ByAccount::new();
    for (id, act) in view.acts.iter().filter(|(_, act)| wanted(act.action)) {
        all.entry((act.request.owner, id.group)).or_default().push((*id, act));
    }
    all.values_mut().for_each(|acts| acts.sort_by_key(|(_, act)| act.signed));
    all
}

/// The groups that pay for an order.
fn payers(view: &View, act: &Act) -> Vec<u16> {
    let legs = act.legs().into_iter();
    let mut groups: Vec<_> = legs.map(|(it, _)| view.genesis.payer(it.market, it.side)).collect();
    groups.sort_unstable();
    groups.dedup();
    groups
}

pub fn stop_means_stop(view: &View, tally: &mut Tally) {
    let stops = by_account(view, |action| matches!(action, Action::CancelAll { market: None }));
    let switches = by_account(view, |action| matches!(action, Action::CancelAllAfter { .. }));
    let first_heard = first_heard(view);
    for (id, act) in view.acts.iter().filter(|(_, act)| act.request.stamp.is_some()) {
        let owner = act.request.owner;
        for group in payers(view, act) {
            let later = stops.get(&(owner, group)).into_iter().flatten();
            let later = later.filter(|(_, stop)| stop.signed > act.signed);
            let mut done = later.filter_map(|(id, stop)| Some((stop, stop.acknowledgement(*id)?)));
            let Some((_, done)) = done.find(|(stop, done)| !may_miss(*id, act, stop, done)) else {
                continue;
            };
            let paid = act.trades.iter().filter(|paid| paid.at.group == group);
            let traded = paid.filter_map(|paid| first_heard.get(&(group, paid.fill)).copied());
            let rested = act.resting().and(act.receipt()).map(|receipt| receipt.at.height);
            let last = traded.chain(rested).max().unwrap_or_default();
            require!(
                tally,
                last <= done.at.height,
                "{id:?} traded or rested at height {last}, after the stop at {:?}",
                done.at
            );
        }
        match switches.get(&(owner, id.group)) {
            Some(armings) => outlives_no_switch(*id, act, armings, tally),
            None => is_not_stopped_wrongly(view, *id, act, &stops, tally),
        }
    }
    lists_nothing_stopped(view, &stops, tally);
}

/// A payer cannot tell a home's fast clock from the time that the Open took to come. So its stop may miss a sweep that
/// another session signed within that time before it, if the home's time was then past the stop's.
fn may_miss(id: Id, sweep: &Act, stop: &Act, done: &Certified) -> bool {
    let took_us = sweep.answers(id).next().map_or(0, |(call, _)| call.back_us - sweep.sent_us());
    done.at.group != id.group
        && session(sweep) != session(stop)
        && sweep.request.stamp.is_some_and(|stamp| stamp.time >= done.time)
        && stop.request.admit_by.saturating_sub(id.admit_by) * 1000 <= took_us
}

fn session(act: &Act) -> Option<u32> {
    act.request.stamp.map(|stamp| stamp.session)
}

/// The height at which each group first had each fill's outcome.
fn first_heard(view: &View) -> HashMap<(u16, FillId), u64> {
    let heard = view.last.values().rev().filter_map(|found| match &found.record {
        Record::Filled { terms, .. } => Some(((found.at.group, terms.fill), found.at.height)),
        _ => None,
    });
    heard.collect()
}

/// An order that was signed before the switch was last armed is not admitted once that is due.
fn outlives_no_switch(id: Id, act: &Act, armings: &[(Id, &Act)], tally: &mut Tally) {
    let Some(receipt) = act.receipt() else { return };
    let armed =
        armings.iter().filter_map(|(id, arming)| Some((arming.acknowledgement(*id)?, arming)));
    let last = armed.filter(|(done, _)| done.at < receipt.at).max_by_key(|(done, _)| done.at);
    if let Some((done, arming)) = last
        && let Action::CancelAllAfter { after_ms: Some(after_ms) } = arming.action
    {
        let late = act.signed < arming.signed && receipt.time > done.time + after_ms;
        require!(tally, !late, "{id:?} was admitted after the switch of {:?} had fired", done.at);
    }
}

/// A refusal as stopped needs a cancel-all that had not returned when the order was signed, and did not come first in its session.
fn is_not_stopped_wrongly(view: &View, id: Id, act: &Act, stops: &ByAccount, tally: &mut Tally) {
    let Some((call, answer)) = act.answers(id).next() else { return };
    if !matches!(answer.record, Record::Refused { reason: Reason::Stopped, .. }) {
        return;
    }
    // A home that dates its answer before the sweep was sent has a clock that is behind. Another payer goes by the stamp.
    let is_behind = answer.time < act.sent_us() / 1000;
    let seems_earlier = |done: &Certified| {
        is_behind
            && done.at.group != id.group
            && act.request.stamp.is_some_and(|it| it.time < done.time)
    };
    let may_stop = |(name, stop): &(Id, &Act)| {
        let comes_first = stop.answered.is_some_and(|answered| answered < act.signed)
            || stop.signed < act.signed && session(stop) == session(act);
        (!comes_first || stop.acknowledgement(*name).is_some_and(seems_earlier))
            && stop.sent_us() < call.back_us
    };
    let groups = payers(view, act).into_iter();
    let mut own = groups.filter_map(|group| stops.get(&(act.request.owner, group))).flatten();
    require!(
        tally,
        own.any(may_stop),
        "{id:?} was signed after every stop, and refused as stopped"
    );
}

/// A list of open orders that is read after a stop has none that was signed before it.
fn lists_nothing_stopped(view: &View, stops: &ByAccount, tally: &mut Tally) {
    for read in reads::readings(view) {
        let (found, Query::OpenOrders { owner, .. }, Reading::OpenOrders(open)) = read else {
            continue;
        };
        let is_done = |done: &Certified| done.at.height < found.at.height;
        let own = stops.get(&(*owner, found.at.group)).into_iter().flatten();
        let last = own.rev().find(|(id, stop)| stop.acknowledgement(*id).is_some_and(is_done));
        let Some((_, stop)) = last else { continue };
        let left = open
            .iter()
            .find(|it| view.acts.get(&it.id).is_some_and(|act| act.signed < stop.signed));
        require!(tally, left.is_none(), "{:?} lists {left:?} after a stop", found.at);
    }
}
