//! A ledger's timers, by its own time: expiry (D14) and the retries of a sweep (C5).

use super::guards::alone_by;
use super::view::View;
use super::{Tally, require};
use crate::wire::{Action, Reason, Record, Side};

/// Before each retry the home pauses this long for every attempt so far.
const PAUSE_MS: u64 = 10;

/// No ask is still open after a commit that is past its expiry. By then a bid's group has sent its end, and it closes once
/// that is done, or has been waited for in vain (D14, D18).
pub fn offers_expire(view: &View, tally: &mut Tally) {
    // Others' offers could use up the 1,024 that a commit may close.
    for (id, act) in view.acts.iter().filter(|_| view.alone) {
        let Some((order, expiry)) = act.resting().and_then(|it| Some((it, it.expires_at?))) else {
            continue;
        };
        let Some(end) = act.closing().or(act.close()) else { continue };
        let mut by = view.timeline.height_after(id.group, expiry);
        if let Some((sent, number)) =
            view.steps.ends.get(id).filter(|(sent, _)| sent.at.height <= by)
        {
            let keeper = view.genesis.payer(order.limit.market, Side::Sell);
            let done = view.steps.done.get(&(keeper, id.group, *number));
            let heard = done.and_then(|at| view.steps.heard_by(*at, id.group)).unwrap_or(u64::MAX);
            by = heard.min(alone_by(view, id.group, sent.time)).max(by);
        }
        require!(
            tally,
            end.at.height <= by,
            "{id:?} expired at {expiry}, and was open until {}",
            end.time
        );
    }
}

/// A sweep is refused as contended only when no retry could begin in time. One with no receipt was never tried.
pub fn sweeps_retried(view: &View, tally: &mut Tally) {
    let limit = view.genesis.timings.retry_for_ms;
    for (id, act) in view.acts.iter().filter(|(_, act)| matches!(act.action, Action::Sweep { .. }))
    {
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
