//! Stops and settings, which were ordered by time. Each is taken to have run at the last old height.

use crate::frozen::market::accounts::settings::Settings;
use crate::frozen::market::state::stops::Stopped;
use harbourline_types::{Height, Millis, PublicKey, Stamp};
use serde::Serialize;

/// A request's place in its session. No session of an escrowed order was kept.
pub fn serial(stamp: Option<Stamp>) -> (u32, u64) {
    stamp.map_or((0, 0), |stamp| (stamp.session, stamp.sequence.saturating_add(1)))
}

pub fn stopped(old: Stopped, height: Height) -> impl Serialize {
    let stops = old.stops.into_iter().flat_map(|(market, stop)| {
        let another = (stop.by.is_some() && stop.before_that > 0).then_some(None);
        another.into_iter().chain([stop.by]).map(move |by| (market, serial(by), height))
    });
    fields![old.owner, stops.collect::<Vec<_>>()]
}

pub fn settings(old: Settings, (now, height): (Millis, Height)) -> impl Serialize {
    let change = |(key, stamp): &(_, Stamp)| {
        (*key, serial(Some(*stamp)), if old.keys.contains(key) { 0 } else { height })
    };
    let unstamped = old.revoked.iter().map(|(_, key)| (*key, serial(None), height));
    let changes: Vec<_> = old.keys_signed.iter().map(change).chain(unstamped).collect();
    let has_dropped = !changes.is_empty() && old.no_grants_before.max(old.no_grants_until) > 0;
    let last = old.switch_signed;
    fields![
        old.keys,
        old.switch,
        (serial(last), height, last.map_or(0, |stamp| stamp.time.min(now))),
        changes,
        if has_dropped { height } else { 0 },
        now,
        Vec::<PublicKey>::new(),
        Millis::MIN
    ]
}
