//! Nothing stays locked or in doubt for more than 10 s in a group that is not cut off.

use super::view::View;
use super::{Tally, gone, reads, require};
use crate::evidence::Certified;
use crate::log::{Event, Outage};
use crate::wire::{Id, Query, Reading, Record, Side};
use std::collections::BTreeMap;

const LIMIT_MS: u64 = 10_000;
/// How far the peers' sound clocks may be ahead of the clients'.
const SKEW_MS: u64 = 2_000;

/// The outages of a run, by their start.
struct Outages<'a>(Vec<&'a Outage>);

impl<'a> Outages<'a> {
    fn of(view: &View<'a>) -> Self {
        let outages = view
            .events
            .iter()
            .filter_map(|it| if let Event::Outage(outage) = it { Some(outage) } else { None });
        let mut outages: Vec<_> = outages.collect();
        outages.sort_by_key(|outage| outage.from_ms);
        Self(outages)
    }

    /// The longest stretch between two times in which the group had no outage.
    fn longest_clear(&self, group: u16, mut from: u64, to: u64) -> u64 {
        let mut longest = 0;
        for outage in self.0.iter().filter(|it| it.groups.is_empty() || it.groups.contains(&group))
        {
            longest = longest.max(outage.from_ms.min(to).saturating_sub(from));
            from = from.max(outage.to_ms);
        }
        longest.max(to.saturating_sub(from))
    }
}

/// Two times on the clients' clock that enclose a group's commits dated `from` to `to`: the sending of a read that was
/// answered by an earlier commit, and the return of one that was answered by a later commit.
fn enclose(view: &View, group: u16, from: u64, to: u64) -> Option<(u64, u64)> {
    // A broker may add old records to its answer, so only the reading with the call's nonce counts.
    let reads = view.events.iter().filter_map(|event| {
        let Event::Read { nonce, call, .. } = event else { return None };
        let own = call.records().iter().find(|it| {
            it.at.group == group
                && matches!(it.record, Record::Reading { id, .. } if id.tag == *nonce)
        })?;
        Some((call, own.time))
    });
    let sent = reads.clone().filter(|it| it.1 < from).map(|it| it.0.sent_us).max()?;
    let back = reads.filter(|it| it.1 > to).map(|it| it.0.back_us).min()?;
    (sent <= back).then_some((sent / 1000, back.div_ceil(1000)))
}

/// Times a fill's locks, a claim from its receipt to its answer, and a cancel that waits for reserved size.
/// Group time may leap (G5), so a lock that is too long by it still passes if the clients' clock proves it short enough.
pub fn pending(view: &View, tally: &mut Tally) {
    let outages = Outages::of(view);
    let mut time = |what: &dyn std::fmt::Debug, group: u16, from: u64, to: Option<u64>| {
        let clear = to.map(|to| outages.longest_clear(group, from, to));
        let within = clear.is_some_and(|clear| clear <= LIMIT_MS)
            || to
                .and_then(|to| enclose(view, group, from, to))
                .is_some_and(|(from, to)| outages.longest_clear(group, from, to) <= LIMIT_MS);
        require!(
            tally,
            within,
            "{what:?} was pending in group {group} from {from} to {to:?}, {clear:?} ms with no outage"
        );
    };
    for found in view.last.values() {
        if let Record::Filled { held_ms, terms, .. } = &found.record {
            time(
                &terms.fill,
                found.at.group,
                found.time.saturating_sub(*held_ms),
                Some(found.time),
            );
        }
    }
    for (id, act) in &view.acts {
        if let Some(start) =
            act.find(|record| matches!(record, Record::Escrowed { claiming: true, .. }))
        {
            let end = act
                .find(|record| record.answers() == Some(*id))
                .or(act.answers(*id).next().map(|it| it.1))
                .or_else(|| release_after_early_refusal(view, *id));
            time(id, id.group, start.time, end.map(|it| it.time));
        }
        if let Some(start) = act.find(|record| matches!(record, Record::Closing { .. })) {
            time(
                id,
                id.group,
                start.time,
                act.find(|record| matches!(record, Record::Closed { .. })).map(|it| it.time),
            );
        }
    }
}

/// A copy of a claim that was refused early may still reach the ledger. Nobody waits for its `Refused`, and histories
/// leave that out, so the lock is timed to the release of all that was escrowed.
fn release_after_early_refusal<'a>(view: &View<'a>, id: Id) -> Option<&'a Certified> {
    let act = view.acts.get(&id).filter(|act| gone::refused_early(act))?;
    let history = view.histories.get(&(act.request.owner, id.group))?;
    let escrowed = history.iter().find_map(|it| match it.record {
        Record::Escrowed { id: of, amount, .. } if of == id => Some(amount),
        _ => None,
    })?;
    history.iter().rfind(|it| {
        matches!(it.record, Record::Released { order, amount, .. } if (order, amount) == (id, escrowed))
    })
}

/// No fill is listed as in doubt by readings more than 10 s apart, counted from the healing if there was an outage.
pub fn doubt(view: &View, tally: &mut Tally) {
    let (outages, mut spans) = (Outages::of(view), BTreeMap::new());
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
        let clear = outages.longest_clear(group, from, to);
        require!(
            tally,
            clear <= LIMIT_MS,
            "fill {fill:?} was in doubt in group {group} from {from} to {to}, {clear} ms with no outage"
        );
    }
}

/// No bid and ask rest across each other for 10 s in which no group is cut off or parted from another (M2).
pub fn crosses_clear(view: &View, tally: &mut Tally) {
    let outage = |event: &Event| match event {
        Event::Outage(it) => Some((it.from_ms, it.to_ms)),
        Event::Fault { peers, from_ms, to_ms, .. } if peers.len() > 1 => Some((*from_ms, *to_ms)),
        _ => None,
    };
    let outages = view.events.iter().filter_map(outage);
    let mut outages: Vec<_> =
        outages.map(|(from_ms, to_ms)| Outage { from_ms, to_ms, groups: Vec::new() }).collect();
    outages.sort_by_key(|outage| outage.from_ms);
    let outages = Outages(outages.iter().collect());
    let mut lasting = BTreeMap::<u16, [Vec<_>; 2]>::new();
    for (id, act) in &view.acts {
        let (Some(order), Some(receipt)) = (act.resting(), act.receipt()) else { continue };
        let closed = act.find(|it| matches!(it, Record::Closing { .. } | Record::Closed { .. }));
        let Some(end) = closed.or(act.trades.last().map(|paid| view.last[&paid.at])) else {
            continue;
        };
        tally.checked += 1;
        if end.time > receipt.time + LIMIT_MS {
            let book = lasting.entry(order.limit.market).or_default();
            book[usize::from(order.limit.side == Side::Sell)].push((
                id,
                order.limit.price,
                receipt.time,
                end.time,
            ));
        }
    }
    for [bids, asks] in lasting.values() {
        for (bid, price, from, to) in bids {
            for (ask, _, since, until) in asks.iter().filter(|ask| ask.1 <= *price) {
                let clear = outages.longest_clear(bid.group, *from.max(since), *to.min(until));
                require!(
                    tally,
                    clear <= LIMIT_MS,
                    "{bid:?} and {ask:?} crossed for {clear} ms with no outage"
                );
            }
        }
    }
}

/// No record is dated after the client had it (G5). A group that runs ahead calls every new request forgotten.
pub fn not_ahead(view: &View, tally: &mut Tally) {
    let step = view.events.iter().find_map(|event| match event {
        Event::Stepped { at_ms, by_ms } => Some((*at_ms, *by_ms)),
        _ => None,
    });
    for call in view.calls() {
        let Some(latest) = call.records().iter().max_by_key(|it| it.time) else { continue };
        let (back, at) = (call.back_us / 1000, latest.at);
        let stepped = step.filter(|(at_ms, _)| *at_ms <= back).map_or(0, |(_, by_ms)| by_ms);
        let ahead = latest.time.saturating_sub(back + stepped);
        require!(tally, ahead <= SKEW_MS, "at {back}, {at:?} was dated {ahead} ms ahead");
    }
}

/// Each group is asked for its health twice a second. With one faulty member it must go on answering.
pub fn groups_work(view: &View, tally: &mut Tally) {
    let (outages, mut answered) = (Outages::of(view), BTreeMap::<u16, Vec<(u64, bool)>>::new());
    for event in view.events {
        if let Event::Read { group, query: Query::Health, call, .. } = event {
            answered
                .entry(*group)
                .or_default()
                .push((call.back_us / 1000, !call.records().is_empty()));
        }
    }
    for (group, mut calls) in answered {
        calls.sort_unstable();
        let ends = [calls[0].0, calls[calls.len() - 1].0];
        let answers = calls.iter().filter(|call| call.1).map(|call| call.0);
        let times: Vec<_> = [ends[0]].into_iter().chain(answers).chain([ends[1]]).collect();
        for gap in times.windows(2) {
            let clear = outages.longest_clear(group, gap[0], gap[1]);
            require!(
                tally,
                clear <= LIMIT_MS,
                "group {group} was silent during {gap:?}, {clear} ms with no outage"
            );
        }
    }
}

/// Every peer comes back from its fault, none stops by itself, all escrow is released, and all history is served.
pub fn recovers(view: &View, tally: &mut Tally) {
    for event in view.events {
        match event {
            Event::Fault { kind, peers, problem, .. } => {
                require!(tally, problem.is_none(), "{kind} of {peers:?}: {problem:?}")
            }
            Event::Problem(problem) => require!(tally, false, "{problem}"),
            Event::History { .. } => tally.checked += 1,
            _ => {}
        }
    }
    require!(
        tally,
        view.events.iter().any(|event| matches!(event, Event::End)),
        "the record is cut short"
    );
}
