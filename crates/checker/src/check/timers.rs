//! A ledger's timers, by its own time: expiry (O4), the wait in a queue (C3) and the retries of a sweep (C5).

use super::view::View;
use super::{Tally, claims, require};
use crate::wire::{Reason, Record};

/// Before each retry the home pauses this long for every attempt so far.
const PAUSE_MS: u64 = 10;

/// No offer is still open after a commit that is past its expiry.
pub fn offers_expire(view: &View, tally: &mut Tally) {
    // Others' offers could use up the 1,024 that a commit may close.
    for (id, act) in view.acts.iter().filter(|_| view.alone) {
        let Some(expiry) = act.resting().and_then(|order| order.expires_at) else { continue };
        let Some(end) = act.closing().or(act.close()) else { continue };
        require!(
            tally,
            end.at.height <= view.timeline.height_after(id.group, expiry),
            "{id:?} expired at {expiry}, and was open until {}",
            end.time
        );
    }
}

/// No claim is still queued after a commit that is past the end of its wait.
pub fn queues_end(view: &View, tally: &mut Tally) {
    for (offer, chain) in &view.claims {
        for wait in claims::waits(chain) {
            let due = wait.queued.time + view.genesis.timings.claim_wait_ms;
            require!(
                tally,
                wait.ended.at.height <= view.timeline.height_after(offer.group, due),
                "fill {:?} queued on {offer:?} from {} to {}",
                wait.fill,
                wait.queued.time,
                wait.ended.time
            );
        }
    }
}

/// A fok or sweep is refused as contended only when no retry could begin in time. One with no receipt was never tried.
pub fn sweeps_retried(view: &View, tally: &mut Tally) {
    let limit = view.genesis.timings.retry_for_ms;
    for (id, act) in view.acts.iter().filter(|(_, act)| act.is_all_or_none()) {
        let Some((_, answer)) = act.answers(*id).next() else { continue };
        if let Record::Refused { reason: Reason::Contended, .. } = answer.record {
            let tried = act.receipt().map_or(0, |it| answer.time.saturating_sub(it.time));
            require!(
                tally,
                tried >= limit || tried + longest_next_pause(tried) >= limit,
                "{id:?} was given up after {tried} ms"
            );
        }
    }
}

/// The record does not show every attempt, so this assumes as many as their pauses leave room for in `tried_ms`.
fn longest_next_pause(tried_ms: u64) -> u64 {
    let (mut paused, mut next) = (0, PAUSE_MS);
    while paused + next <= tried_ms {
        (paused, next) = (paused + next, next + PAUSE_MS);
    }
    next
}
