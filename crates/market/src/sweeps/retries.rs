//! When a sweep that has died or timed out tries again (C5).

use crate::context::Context;
use crate::sweeps::Sweep;
use crate::sweeps::precedence::ceding_ages;
use harbourline_types::{Millis, Reason, Timings};

/// The least pause: this, times the attempts so far.
const STEP_MS: Millis = 10;

/// `None` if it has no time left. Its last attempt took `held_ms`, and `has_outranked` a rival if a
/// group said so.
///
/// On slow links a contest outlasts the oldest sweep's deadline, so it can win only in a later
/// attempt that meets no rival. Commits are late for timers, so no pause counts on a narrow gap.
pub fn retry_at(
    cx: &Context,
    sweep: &Sweep,
    (aborted, held_ms): (Option<Reason>, Millis),
    has_outranked: bool,
) -> Option<Millis> {
    let Timings { retry_for_ms, fill_deadline_ms, claim_wait_ms, .. } = cx.genesis.timings;
    let (leg, now) = (&sweep.open.legs[0], cx.now);
    let until = leg.escrowed_at.saturating_add(retry_for_ms);
    let ceding = ceding_ages(&cx.genesis.timings);
    // On quick links a contest fits one attempt. So none need cede, and the last has time for an appeal.
    let quick = fill_deadline_ms / 5;
    let is_near = cx.engine.round_trip(&sweep.open) < quick;
    let latest = if is_near { ceding.start - quick } else { ceding.end };
    // Its other payers fund none long after its admit-by time.
    let admit_by = leg.claimant.order.admit_by;
    let after = |ms| leg.escrowed_at.saturating_add(latest.min(ms)).min(admit_by).max(until);
    let soonest = now + STEP_MS * sweep.attempts;
    // A longer pause than that is cut short if it would end too late.
    let owed = (soonest <= until).then_some(until);
    let is_slow = held_ms >= fill_deadline_ms * 2 / 5;
    let (again, until) = if has_outranked {
        // Its other payers need over a hop to let the last attempt go. Besides its wait, that took
        // two hops or more, or all of a deadline that has room for three.
        let travelled = held_ms.min(fill_deadline_ms).saturating_sub(claim_wait_ms);
        let again = now + travelled * 3 / 4;
        // It outlasts those that it has beaten, since the last to try meets no rival.
        let is_slow = travelled >= fill_deadline_ms / 5 || is_slow && sweep.attempts > 1;
        (again, if is_slow { after(ceding.end) } else { until })
    } else if aborted == Some(Reason::Contended) && cx.is_spanning(&sweep.open) {
        // It stays away until what it held has been released, and the oldest has had time for that.
        if now < until && (is_slow || until < now + 2 * held_ms) {
            // It is owed another attempt, which comes once the oldest's second has its offers.
            let last = after(fill_deadline_ms * 9 / 4);
            (last, last)
        } else if ceding.contains(&now.saturating_sub(leg.escrowed_at)) {
            // It may have ceded to one that never comes back.
            (after(ceding.end), after(ceding.end))
        } else {
            (now + 2 * held_ms, until)
        }
    } else {
        (now, until)
    };
    Some(again.max(soonest)).filter(|again| *again <= until).or(owed)
}
