//! When a fok or sweep that has died or timed out tries again (C5).

use crate::context::Context;
use crate::takers::Taker;
use harbourline_types::{Millis, Reason, Rule};

/// The least pause: this, times the attempts so far.
const STEP_MS: Millis = 10;

/// `None` if it has no time left. Its last attempt took `held_ms`, and may have had to queue.
///
/// On slow links a contest outlasts the oldest sweep's deadline, so it can win only in a later
/// attempt that meets no rival. Only the oldest queues, and the others die.
pub fn retry_at(
    cx: &Context,
    taker: &Taker,
    (aborted, held_ms): (Option<Reason>, Millis),
    has_queued: bool,
) -> Option<Millis> {
    let (leg, retry_for) = (&taker.open.legs[0], cx.genesis.timings.retry_for_ms);
    let until = leg.escrowed_at.saturating_add(retry_for);
    let is_rival = cx.has(Rule::RivalsYield) && cx.is_spanning(&taker.open);
    // Its other payers fund none long after its admit-by time.
    let longer = until.saturating_add(retry_for).min(leg.claimant.order.admit_by).max(until);
    let (pause, until) = match aborted {
        // It stays away until what it held has been released, and the oldest has had time for that.
        Some(Reason::Contended) if is_rival && !has_queued => {
            if cx.now < until && until < cx.now + 2 * held_ms {
                // It is owed another attempt, which comes once the oldest's second has its offers.
                let last = leg.escrowed_at.saturating_add(2 * cx.genesis.timings.fill_deadline_ms);
                (last.clamp(until, longer) - cx.now, longer)
            } else {
                (2 * held_ms, until)
            }
        }
        // An attempt takes three hops, and its other payers need two to let the last one go.
        Some(Reason::FillAborted) if is_rival && has_queued => (held_ms * 2 / 3, longer),
        _ => (0, until),
    };
    Some(cx.now + pause.max(STEP_MS * taker.attempts)).filter(|again| *again <= until)
}
