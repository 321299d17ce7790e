//! Nothing stays locked, in doubt or crossed for more than 10 s in a group that is not cut off, and time is not ahead.

use super::outages::{LIMIT_MS, Outages};
use super::timeline::Moment;
use super::view::View;
use super::{Tally, gone, reads, require};
use crate::evidence::Certified;
use crate::log::{Call, Event};
use crate::wire::{Id, Reading, Record, Side};
use std::collections::{BTreeMap, BTreeSet};

/// How far the peers' sound clocks may be ahead of the clients'.
const SKEW_MS: u64 = 2_000;
/// How long members ignore a forward step of their clocks (G5).
const STEP_IGNORED_MS: u64 = 30_000;

/// Times a fill's locks, a claim from its receipt to its answer, a cancel that waits for reserved size, and the
/// funds that a sweep locks outside its home.
pub fn pending(view: &View, tally: &mut Tally) {
    let outages = Outages::of(view.events);
    let mut time = |what: &dyn std::fmt::Debug, group: u16, from: u64, to: Option<u64>| {
        let moment = |dated| view.timeline.moment(group, dated);
        let over = to.and_then(|to| outages.real_overrun(group, moment(from), moment(to)));
        require!(
            tally,
            to.is_some() && over.is_none(),
            "{what:?} was pending in group {group} from {from} to {to:?}, {over:?} ms with no outage"
        );
    };
    for found in view.last.values() {
        if let Record::Filled { held_ms, terms, .. } = &found.record {
            let locked = found.time.saturating_sub(*held_ms);
            time(&terms.fill, found.at.group, locked, Some(found.time));
        }
    }
    for (id, act) in &view.acts {
        if let Some(start) =
            act.find(|record| matches!(record, Record::Escrowed { claiming: true, .. }))
        {
            let end = act
                .find(|record| record.answers() == Some(*id))
                .or(act.answers(*id).next().map(|it| it.1))
                .or_else(|| release_after_early_refusal(view, *id, start));
            time(id, id.group, start.time, end.map(|it| it.time));
        }
        if let Some(start) = act.closing() {
            time(id, id.group, start.time, act.close().map(|it| it.time));
        }
    }
    for (&(_, group), history) in &view.histories {
        for (id, from, to) in locks_for_other_homes(history) {
            time(&id, group, from, to);
        }
    }
}

/// When a group that is not a sweep's home funded each of its attempts, and when it then released or paid that money.
fn locks_for_other_homes(history: &[Certified]) -> Vec<(Id, u64, Option<u64>)> {
    let (mut open, mut locks) = (BTreeMap::new(), Vec::new());
    for found in history {
        let mut end = |id| locks.extend(open.remove(&id).map(|from| (id, from, Some(found.time))));
        match &found.record {
            Record::Escrowed { id, .. } if id.group != found.at.group => {
                open.entry(*id).or_insert(found.time);
            }
            Record::Released { order, .. } => end(*order),
            record => record.settled_trades().iter().for_each(|trade| end(trade.claimant.order)),
        }
    }
    locks.extend(open.into_iter().map(|(id, from)| (id, from, None)));
    locks
}

/// A copy of a claim that was refused early may still reach the ledger. Nobody waits for its `Refused`, and histories
/// leave that out, so the lock is timed to the release of all that was escrowed.
fn release_after_early_refusal<'a>(
    view: &View<'a>,
    id: Id,
    receipt: &Certified,
) -> Option<&'a Certified> {
    let act = view.acts.get(&id).filter(|act| gone::refused_early(act))?;
    let Record::Escrowed { amount: escrowed, .. } = receipt.record else { return None };
    act.releases
        .iter()
        .copied()
        .rfind(|it| matches!(it.record, Record::Released { amount, .. } if amount == escrowed))
}

/// No fill is listed as in doubt by readings more than 10 s apart, counted from the healing if there was an outage.
pub fn doubt(view: &View, tally: &mut Tally) {
    let (outages, mut spans) = (Outages::of(view.events), BTreeMap::new());
    for (found, _, reading) in reads::readings(view) {
        let Reading::Health { in_doubt, .. } = reading else { continue };
        tally.checked += 1;
        for fill in in_doubt {
            let (from, to) =
                spans.entry((found.at.group, *fill)).or_insert((found.time, found.time));
            (*from, *to) = (found.time.min(*from), found.time.max(*to));
        }
    }
    for ((group, fill), (from, to)) in spans {
        let moment = |dated| view.timeline.moment(group, dated);
        let over = outages.overrun(group, from, to);
        let over = over.or_else(|| outages.proven_overrun(group, moment(from), moment(to)));
        require!(
            tally,
            over.is_none(),
            "fill {fill:?} was in doubt in group {group} from {from} to {to}, {over:?} ms with no outage"
        );
    }
}

/// An offer, and how long it is known to have rested.
struct Stay {
    id: Id,
    price: u64,
    from: Moment,
    to: Moment,
}

/// Whether either clock says that the time between the two is over the limit.
fn is_long(from: Moment, to: Moment) -> bool {
    to.dated.saturating_sub(from.dated).max(to.earliest.saturating_sub(from.latest)) > LIMIT_MS
}

/// No bid and ask rest across each other for 10 s in which neither of their groups is cut off or parted from another (M2).
pub fn crosses_clear(view: &View, tally: &mut Tally) {
    let mut books = BTreeMap::<u64, [Vec<Stay>; 2]>::new();
    for (&id, act) in &view.acts {
        let (Some(order), Some(receipt)) = (act.resting(), act.receipt()) else { continue };
        let Some(end) =
            act.closing().or(act.close()).or(act.trades.last().map(|paid| view.last[&paid.at]))
        else {
            continue;
        };
        tally.checked += 1;
        let [from, to] = [receipt, end].map(|it| view.timeline.moment(id.group, it.time));
        if is_long(from, to) {
            let (limit, book) = (order.limit, books.entry(order.limit.market).or_default());
            book[usize::from(limit.side == Side::Sell)].push(Stay {
                id,
                price: limit.price,
                from,
                to,
            });
        }
    }
    for (market, [bids, asks]) in &mut books {
        let groups = [Side::Buy, Side::Sell].map(|side| view.genesis.payer(*market, side));
        let outages = Outages::of_any(view.events, |it| groups.contains(it));
        asks.sort_by_key(|ask| ask.price);
        for bid in bids {
            for ask in asks.iter().take_while(|ask| ask.price <= bid.price) {
                let over =
                    outages.real_overrun(bid.id.group, bid.from.max(ask.from), bid.to.min(ask.to));
                require!(
                    tally,
                    over.is_none(),
                    "{:?} and {:?} crossed for {over:?} ms with no outage",
                    bid.id,
                    ask.id
                );
            }
        }
    }
}

/// No record is dated after the client had it (G5). A group that runs ahead calls every new request forgotten.
pub fn not_ahead(view: &View, tally: &mut Tally) {
    never_falls(view, tally);
    let step = view.events.iter().find_map(|event| match event {
        Event::Stepped { at_ms, by_ms } => Some((*at_ms, *by_ms)),
        _ => None,
    });
    for call in view.calls() {
        let Some(latest) = call.records().iter().max_by_key(|it| it.time) else { continue };
        let (back, at) = (call.back_us / 1000, latest.at);
        let followed = step.filter(|(at_ms, _)| back.saturating_sub(*at_ms) >= STEP_IGNORED_MS);
        let stepped = followed.map_or(0, |(_, by_ms)| by_ms);
        let ahead = latest.time.saturating_sub(back + stepped);
        require!(tally, ahead <= SKEW_MS, "at {back}, {at:?} was dated {ahead} ms ahead");
    }
}

/// No commit is dated after a later one (G5). The timeline relies on this when it excuses a lock or a cross.
fn never_falls(view: &View, tally: &mut Tally) {
    let lists = view.histories.values().chain(view.claims.values()).copied();
    let records = view.calls().map(Call::records).chain(lists).flatten();
    let commits: BTreeSet<_> = records.map(|it| (it.at.group, it.at.height, it.time)).collect();
    for (&(group, height, time), next) in commits.iter().zip(commits.iter().skip(1)) {
        require!(
            tally,
            group != next.0 || time <= next.2,
            "the time of group {group} fell from {time} to {} after commit {height}",
            next.2
        );
    }
}

/// Each group that pledges ends the fill, also by an abort, which no account's history times.
pub fn fills_end(view: &View, tally: &mut Tally) {
    let outages = Outages::of(view.events);
    for (id, fill) in &view.steps.fills {
        for (&group, pledge) in &fill.pledges {
            let (end, moment) = (fill.ends.get(&group), |time| view.timeline.moment(group, time));
            let over =
                end.map(|it| outages.real_overrun(group, moment(pledge.time), moment(it.time)));
            require!(
                tally,
                over == Some(None),
                "group {group} did not end fill {id:?} in time: {over:?}"
            );
            let is_aborted = end.is_some_and(|it| matches!(it.record, Record::Aborted { .. }));
            let has_settled = fill.ends.keys().any(|it| view.settled.contains_key(&(*it, *id)));
            require!(
                tally,
                !(is_aborted && has_settled),
                "group {group} aborted the settled fill {id:?}"
            );
        }
    }
}

/// Every admitted action is answered, and within 10 s while no whole group has a fault.
pub fn actions_end(view: &View, tally: &mut Tally) {
    let outages = Outages::of_any(view.events, |_| true);
    for (id, act) in &view.acts {
        let Some(admitted) = act.admission else { continue };
        let moment = |time| view.timeline.moment(id.group, time);
        let answer = view.steps.answers.get(id);
        let over =
            answer.map(|it| outages.real_overrun(id.group, moment(admitted.time), moment(it.time)));
        require!(
            tally,
            over == Some(None),
            "{id:?} was admitted, and not answered in time: {over:?}"
        );
    }
}
