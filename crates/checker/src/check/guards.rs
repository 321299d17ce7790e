//! A revoked key does nothing more (O7), and cancel-all and the dead man's switch close what they should (O4).

use super::calm::Troubles;
use super::stops::follows;
use super::view::View;
use super::{Tally, require};
use crate::evidence::Certified;
use crate::wire::{Action, Cause, Record};
use std::collections::HashMap;

/// The clients never grant a key again, so nothing that it signs may be escrowed after its revocation.
pub fn revoked_for_good(view: &View, tally: &mut Tally) {
    let revoked: HashMap<_, _> = (view.acts.iter())
        .filter_map(|(id, act)| match act.action {
            Action::RevokeKey { key } => Some((*key, act.acknowledgement(*id)?.at)),
            _ => None,
        })
        .collect();
    for (id, act) in &view.acts {
        let Some(at) = act.request.signer.and_then(|key| revoked.get(&key)) else { continue };
        let in_time = act.receipt().is_none_or(|receipt| receipt.at < *at);
        require!(tally, in_time, "{id:?} ran, though its key was revoked at {at:?}");
    }
}

/// The most of a fence that adds to the hold of earlier claims (J7). As a stated delay it means a fence alone.
const FENCED: u64 = 1_001;
/// The longest wait for a member that has more to order (J7).
const LAG_MS: u64 = 50;

/// The least that a cancel-all waits in `group`, and the most before claims' hold begins to count.
fn cancel_waits(view: &View, group: u16) -> (u64, u64) {
    let own = view.genesis.markets.iter().filter(|it| [it.base, it.quote].contains(&group));
    let stated = own.filter_map(|it| view.genesis.cancel_delays.get(&it.name));
    stated.map(|delay| (delay % FENCED, FENCED)).max().unwrap_or((0, 0))
}

/// For how long earlier claims can hold up an end (J7).
fn longest_hold(view: &View) -> u64 {
    view.genesis.timings.fill_deadline_ms + view.genesis.timings.claim_wait_ms / 2 * 3
}

/// The longest from an end's beginning in `group` to its turn.
pub fn longest_wait(view: &View, group: u16) -> u64 {
    cancel_waits(view, group).1 + longest_hold(view)
}

/// The latest turn of a setting that was sent at `sent_ms`. In a calm time it waits only for its group's delay, and for
/// the fences that history shows, which sound groups answer within a second. Otherwise earlier claims may hold it up too (J7).
pub fn latest_turn(view: &View, troubles: &Troubles, set: &Certified, sent_ms: u64) -> u64 {
    let (delay, most) = cancel_waits(view, set.at.group);
    let answered = view.steps.fences_end(set.at).map_or(0, |time| time.saturating_add(LAG_MS));
    let turn = answered.min(set.time + most).max(set.time + delay);
    let is_calm = troubles.is_calm(sent_ms, turn.max(sent_ms.max(set.time) + most));
    if is_calm { turn } else { set.time + longest_wait(view, set.at.group) }
}

/// The switch closes no offer before its time or its group's delay, and no offer that it covers outlasts a commit after
/// that time and its setting's turn.
pub fn switch_fires(view: &View, tally: &mut Tally) {
    let troubles = Troubles::of(view);
    // For each account and group, where its switch was armed and when it was then due.
    let mut switches = HashMap::<_, Vec<_>>::new();
    for (id, act) in &view.acts {
        if let Action::CancelAllAfter { after_ms: Some(after_ms) } = act.action
            && let Some(armed) = act.acknowledgement(*id)
        {
            let switch = switches.entry((act.request.owner, id.group)).or_default();
            let due = armed.time + cancel_waits(view, id.group).0.max(*after_ms);
            let turn = latest_turn(view, &troubles, armed, act.sent_us() / 1000);
            switch.push((armed.at, due, due.max(turn)));
        }
    }
    switches.values_mut().for_each(|armings| armings.sort_unstable());
    for (id, offer) in view.acts.iter().filter(|(_, act)| act.closing().is_none()) {
        let (Some(receipt), Some(end)) = (offer.receipt(), offer.close()) else { continue };
        let Record::Closed { cause, .. } = end.record else { continue };
        let Some(armings) = switches.get(&(offer.request.owner, id.group)) else { continue };
        let since = &armings[armings.partition_point(|(at, ..)| *at < receipt.at)..];
        for &(_, due, latest) in since.iter().take_while(|(at, ..)| *at < end.at) {
            let early = cause == Cause::DeadMansSwitch && end.time < due;
            require!(
                tally,
                !early && end.at.height <= view.timeline.height_after(id.group, latest),
                "{id:?} was closed at {} by {cause:?}, and the switch was due at {due}",
                end.time
            );
        }
    }
}

/// Each offer that had its receipt before a cancel-all was sent has ended by the commit that acknowledges it, unless
/// that session signed it later (O4, O8).
pub fn cancel_all_waits(view: &View, tally: &mut Tally) {
    let mut cancels = HashMap::<_, Vec<_>>::new();
    for (id, act) in &view.acts {
        if let Action::CancelAll { market: None } = act.action
            && let Some(done) = act.acknowledgement(*id)
        {
            let own = cancels.entry((act.request.owner, id.group)).or_default();
            own.push((act, done.at));
        }
    }
    for (id, offer) in &view.acts {
        let (Some(order), Some(_)) = (offer.resting(), offer.receipt()) else { continue };
        let Some((placed, _)) = offer.answers(*id).next() else { continue };
        let filled = offer.trades.last().filter(|_| offer.filled() >= order.limit.lots);
        let end = offer.close().map(|it| it.at).or(filled.map(|paid| paid.at));
        let own = cancels.get(&(offer.request.owner, id.group)).into_iter().flatten();
        for (_, done) in
            own.filter(|(stop, _)| stop.sent_us() > placed.back_us && !follows(offer, stop))
        {
            let ended = end.is_some_and(|end| end.height <= done.height);
            require!(tally, ended, "{id:?} ended at {end:?}, after the cancel-all at {done:?}");
        }
    }
}
