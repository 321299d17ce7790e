//! A ledger's timers, by its own time: expiry (O4), the wait in a queue (C3) and the retries of a sweep (C5).

use super::view::View;
use super::{Tally, claims, require};
use crate::wire::{Reason, Record};

/// The home gives up if a sweep's next attempt would begin too late. It pauses 10 ms for each so far, and 25 fit in 3 s.
const LAST_PAUSE_MS: u64 = 250;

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

/// A fok or sweep is refused as contended only once it has been retried for the whole time, but for a last pause.
pub fn sweeps_retried(view: &View, tally: &mut Tally) {
    for (id, act) in view.acts.iter().filter(|(_, act)| act.is_all_or_none()) {
        let (Some(receipt), Some((_, answer))) = (act.receipt(), act.answers(*id).next()) else {
            continue;
        };
        if let Record::Refused { reason: Reason::Contended, .. } = answer.record {
            let tried = answer.time.saturating_sub(receipt.time);
            require!(
                tally,
                tried + LAST_PAUSE_MS >= view.genesis.timings.retry_for_ms,
                "{id:?} was given up after {tried} ms"
            );
        }
    }
}
