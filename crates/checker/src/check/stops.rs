//! A stop ends every order that was signed before it, and none that was signed after (O8).

use super::view::{Act, View};
use super::{Tally, reads, require};
use crate::evidence::Certified;
use crate::wire::{Action, Cause, FillId, Id, Key, Query, Reading, Reason, Record};
use std::collections::{HashMap, HashSet};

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
    for (id, act) in &view.acts {
        if act.request.is_old {
            let is_refusal = |record: &Record| {
                matches!(record, Record::Refused { reason: Reason::Unstamped, .. })
            };
            let refused = act.answers(*id).all(|(_, answer)| is_refusal(&answer.record));
            require!(
                tally,
                refused && act.receipt().is_none(),
                "{id:?} has an old form, and was taken"
            );
            continue;
        }
        let owner = act.request.owner;
        for group in payers(view, act) {
            let later = stops.get(&(owner, group)).into_iter().flatten();
            let later = later.filter(|(_, stop)| stop.signed > act.signed);
            let Some(done) = later.filter_map(|(id, stop)| stop.acknowledgement(*id)).next() else {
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
    lists_what_finished(view, &stops, tally);
}

fn session(act: &Act) -> Option<u32> {
    act.request.stamp.map(|stamp| stamp.session)
}

/// Whether the session of a stop signed this order later.
pub fn follows(order: &Act, stop: &Act) -> bool {
    stop.signed < order.signed && session(stop) == session(order)
}

/// Whether a cancel-all had returned when this order was signed, or the order cites it or follows it in its session.
pub fn spares((name, stop): (Id, &Act), order: &Act) -> bool {
    let done = stop.acknowledgement(name).map(|done| done.at);
    stop.answered.is_some_and(|answered| answered < order.signed)
        || done.is_some_and(|done| done.height <= order.request.seen_of(done.group))
        || follows(order, stop)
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

/// An order that a stop refuses or closes needs a cancel-all that does not spare it.
fn is_not_stopped_wrongly(view: &View, id: Id, act: &Act, stops: &ByAccount, tally: &mut Tally) {
    let Some((call, answer)) = act.answers(id).next() else { return };
    let is_refused = matches!(answer.record, Record::Refused { reason: Reason::Stopped, .. });
    let closed = act.find(|it| matches!(it, Record::Closed { cause: Cause::CancelAll, .. }));
    if !is_refused && closed.is_none() {
        return;
    }
    let may_stop = |&(name, stop): &(Id, &Act)| {
        let is_in_time = match closed {
            Some(closed) => stop.request.seen_of(id.group) < closed.at.height,
            None => stop.sent_us() < call.back_us,
        };
        !spares((name, stop), act) && is_in_time
    };
    let groups = payers(view, act).into_iter();
    let mut own = groups.filter_map(|group| stops.get(&(act.request.owner, group))).flatten();
    require!(tally, own.any(may_stop), "{id:?} was signed after every stop, and was stopped");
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

/// A cancel-all's answer lists only trades that were made, and every one of an offer that it had begun to close.
fn lists_what_finished(view: &View, stops: &ByAccount, tally: &mut Tally) {
    let answered = stops.values().flatten().filter_map(|(id, stop)| stop.acknowledgement(*id));
    let mut listed = HashSet::new();
    for done in answered {
        let Record::StopDone { finished, .. } = &done.record else { continue };
        for (fill, order, lots) in finished {
            let Some(act) = view.acts.get(order) else { continue };
            let traded: u64 =
                act.trades.iter().filter(|it| it.fill == *fill).map(|it| it.did.lots).sum();
            require!(
                tally,
                traded >= *lots && *lots > 0,
                "{:?} lists {lots} lots of {order:?}",
                done.at
            );
            listed.insert((*fill, *order));
        }
    }
    for (id, act) in &view.acts {
        let began = act.find(|it| matches!(it, Record::Closing { cause: Cause::CancelAll, .. }));
        let mut own = stops.get(&(act.request.owner, id.group)).into_iter().flatten();
        if began.is_none() || !own.all(|(id, stop)| stop.acknowledgement(*id).is_some()) {
            continue;
        }
        for paid in act.trades.iter().filter(|paid| began.is_some_and(|it| paid.at > it.at)) {
            let is_listed = listed.contains(&(paid.fill, *id));
            require!(tally, is_listed, "no cancel-all lists {:?} of {id:?}", paid.fill);
        }
    }
}
