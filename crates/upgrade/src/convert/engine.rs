//! The streams, fills and appeals.

use super::in_flight::pairs;
use crate::frozen::commit::{State, fill::Fill, protocol::Protocol};
use harbourline_types::GroupId;
use serde::Serialize;

pub fn state(old: &State, me: GroupId) -> impl Serialize {
    fields![&old.links, protocol(&old.protocol, me), &old.events]
}

fn protocol(old: &Protocol, me: GroupId) -> impl Serialize {
    fields![
        pairs(&old.fills, |entry| fields![fill(&entry.fill), entry.wake_at]),
        &old.timers,
        &old.last_open,
        &old.windows,
        &old.early,
        &old.closings,
        &old.acceptor,
        // Under rules 1 nothing kept track, so any fill so far may have been late.
        old.last_late.unwrap_or(old.last_opened(me)),
    ]
}

fn fill(old: &Fill) -> impl Serialize {
    fields![
        &old.pledges,
        old.opened_at,
        &old.first,
        &old.pairs,
        old.asked_funds,
        old.asked_grant,
        old.past_deadline,
        old.settled,
        old.reason,
        old.guard.is_some(),
    ]
}
