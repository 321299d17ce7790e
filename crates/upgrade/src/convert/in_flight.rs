//! The ledger's state apart from its large tables.

use super::stops::serial;
use crate::frozen::market::members::Members;
use crate::frozen::market::state::{Core, Exchange, Hold, Purge, Taker, WaitingRequest, Waits};
use harbourline_types::Millis;
use serde::Serialize;

/// A map is stored as the list of its pairs.
pub fn pairs<K, V, T>(
    map: impl IntoIterator<Item = (K, V)>,
    value: impl Fn(V) -> T,
) -> Vec<(K, T)> {
    map.into_iter().map(|(key, old)| (key, value(old))).collect()
}

pub fn core(exchange: &Exchange, old: &Core) -> impl Serialize {
    fields![
        old.now,
        pairs(&old.holds, hold),
        pairs(&old.takers, |old| taker(old)),
        &old.waiting,
        &old.watchers,
        pairs(&old.purges, |all| all.iter().map(purge).collect::<Vec<_>>()),
        &old.deferred,
        &old.crosses,
        &old.feeds,
        &old.timers,
        members(&old.members),
        &old.sealing,
        old.rules,
        waits(&old.waits),
        pairs(&old.effects, |old| fields![old.replaced, &old.own_offers, old.fills, old.totals]),
        old.withdrawn_through,
        old.haste_debt,
        &old.backlogs,
        &old.continuing,
        old.tidied,
        &old.horizon,
        &old.rivals,
        named_grants(exchange),
        exchange.revised.as_ref().map(|revised| revised.shelters.clone()).unwrap_or_default(),
    ]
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

fn waits(old: &Waits) -> impl Serialize {
    fields![
        pairs(&old.requests, |all| all.iter().map(waiting_request).collect::<Vec<_>>()),
        &old.reads,
        &old.sweeps,
        old.held,
        &old.tops,
        old.wake_at,
    ]
}

fn waiting_request(old: &WaitingRequest) -> impl Serialize {
    fields![&old.signed, old.arrival, &old.actions]
}
