//! The ledger's state apart from its large tables.

use super::stops::serial;
use crate::frozen::market::members::Members;
use crate::frozen::market::state::{Core, Exchange, Hold, Purge, Shelter, Taker, WaitingRequest};
use crate::frozen::market::tables::Key;
use harbourline_types::{ActionId, Millis, Seat};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

/// A map is stored as the list of its pairs.
pub fn pairs<K, V, T>(
    map: impl IntoIterator<Item = (K, V)>,
    value: impl Fn(V) -> T,
) -> Vec<(K, T)> {
    map.into_iter().map(|(key, old)| (key, value(old))).collect()
}

/// `old` is the untangled state of `exchange`, whose engine is given in its live layout.
pub fn head(exchange: &Exchange, old: &Core, engine: impl Serialize) -> impl Serialize {
    let shelters = exchange.revised.iter().flat_map(|revised| &revised.shelters);
    fields![
        old.now,
        old.rules,
        engine,
        waits(exchange, old),
        old.tidied,
        // The actions, offers, takers, purges, claims, tops and feeds.
        (stages(exchange, old), &old.horizon),
        (exchange.offers.freeze().1, old.withdrawn_through),
        (
            pairs(&old.takers, |old| taker(old)),
            pairs(&old.effects, |old| fields![
                old.replaced,
                &old.own_offers,
                old.fills,
                old.totals
            ]),
        ),
        (pairs(&old.purges, |all| all.iter().map(purge).collect::<Vec<_>>()), old.haste_debt),
        (pairs(&old.holds, hold), pairs(shelters, shelter), &old.rivals),
        (&old.crosses, &old.waits.tops),
        (&old.feeds, named_grants(exchange)),
        members(&old.members),
        &old.sealing,
    ]
}

#[derive(Serialize)]
enum Stage {
    Waiting,
    Claiming,
    Cancelling(ActionId),
    Stopping,
}

fn stages(exchange: &Exchange, old: &Core) -> BTreeMap<Key, Stage> {
    let stops: BTreeSet<_> = old.purges.values().flatten().filter_map(|purge| purge.id).collect();
    let waiting = old.waiting.iter().map(|(id, order)| match order {
        Some(order) => (id, Stage::Cancelling(*order)),
        None if stops.contains(id) => (id, Stage::Stopping),
        None => (id, Stage::Waiting),
    });
    let takers = old.takers.iter().filter(|(id, it)| id.group == exchange.group && !it.answered);
    waiting
        .chain(takers.map(|(id, _)| (id, Stage::Claiming)))
        .map(|(id, stage)| (id.into(), stage))
        .collect()
}

fn shelter(old: &Shelter) -> impl Serialize {
    fields![old.debt_until, old.charged_at, old.turns, &old.ties, &old.kept]
}

/// Rules 1 began by noting no grants, so any claim may have had an offer from that time (M5).
fn named_grants(old: &Exchange) -> impl Serialize {
    let revised = old.revised.as_ref();
    let mut named = revised.map(|revised| revised.named.clone()).unwrap_or_default();
    for (_, offer) in old.offers.freeze().0.table.iter() {
        if offer.activity().places > 0 && revised.is_none_or(|it| offer.receipt < it.since) {
            named.latest.insert(offer.key, Millis::MAX);
        }
    }
    named
}

pub fn members(old: &Members) -> impl Serialize {
    fields![old, harbourline_market::Disclosures::default()]
}

fn hold(old: &Hold) -> impl Serialize {
    old
}

fn taker(old: &Taker) -> impl Serialize {
    fields![
        old.owner,
        &old.open,
        &old.staked,
        old.fee,
        old.receipt,
        old.fill,
        old.attempts,
        &old.fills,
        old.filled,
        old.answered,
        serial(None)
    ]
}

fn purge(old: &Purge) -> impl Serialize {
    fields![old, (serial(None), 0_u64), [(); 0].as_slice(), [(); 0].as_slice()]
}

/// Each waiter with its cause.
fn lined<C: Copy, L: IntoIterator>(lines: impl IntoIterator<Item = (C, L)>) -> Vec<(C, L::Item)> {
    lines
        .into_iter()
        .flat_map(|(cause, line)| line.into_iter().map(move |it| (cause, it)))
        .collect()
}

fn waits(exchange: &Exchange, old: &Core) -> impl Serialize {
    let shelters = exchange.revised.iter().flat_map(|revised| &revised.shelters);
    fields![
        lined(Seat::ALL.into_iter().zip(old.backlogs.iter().map(|backlog| &backlog.inputs))),
        // No cancel is held for claims.
        [(); 0].as_slice(),
        lined(pairs(&old.waits.requests, |all| all.iter().map(waiting_request))),
        lined(&old.watchers),
        lined(&old.continuing),
        &old.waits.sweeps,
        lined(&old.deferred),
        lined(pairs(shelters, |shelter| &shelter.waiters)),
        &old.waits.reads,
        &old.timers,
        old.waits.wake_at,
    ]
}

fn waiting_request(old: &WaitingRequest) -> impl Serialize {
    fields![&old.signed, old.arrival, &old.actions]
}
