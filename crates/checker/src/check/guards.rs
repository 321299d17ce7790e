//! A revoked key does nothing more (O7), and cancel-all and the dead man's switch close what they should (O4).

use super::stops::follows;
use super::view::{Act, View};
use super::{Tally, require};
use crate::evidence::Certified;
use crate::wire::{Action, Cause, Id, Record};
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

/// The longest that a sender waits for its keeper's word (D18). No end waits longer in a keeper.
const ALONE_MS: u64 = 4_500;
/// A group that makes no commit for longer has stalled, and its wait leaves that time out (F6).
const STALL_MS: u64 = 500;

/// The commit by which `group` has waited that long, from `since` on.
pub fn alone_by(view: &View, group: u16, since: u64) -> u64 {
    let links = view.chains.get(&group).copied().unwrap_or_default();
    let mut until = since + ALONE_MS;
    for pair in links[links.partition_point(|it| it.time < since)..].windows(2) {
        let gap = pair[1].time.saturating_sub(pair[0].time);
        if pair[0].time > until {
            break;
        } else if gap > STALL_MS {
            until += gap;
        }
    }
    view.timeline.height_after(group, until)
}

/// Whether a switch that was due at `due` ended `offer` in time: its group stopped that market by the first commit after
/// then, however short the switch, and the offer closed no later than any end would (D13).
pub fn has_fired(view: &View, (id, offer): (Id, &Act), due: u64) -> bool {
    let (Some(order), Some(end)) = (offer.resting(), offer.closing().or(offer.close())) else {
        return true;
    };
    let by = view.timeline.height_after(id.group, due);
    let stops = view.steps.stops.get(&(offer.request.owner, order.limit.market));
    let is_due = |stop: &&Certified| {
        let is_after = offer.receipt().is_some_and(|it| it.at.height <= stop.at.height);
        stop.at.group == id.group && stop.at.height <= by && is_after
    };
    // Beside a replay the record has no entries.
    let unseen = (!view.alone).then_some(due);
    let stopped =
        stops.into_iter().flatten().map(|it| it.0).rfind(is_due).map(|it| it.time).or(unseen);
    end.at.height <= stopped.map_or(by, |time| alone_by(view, id.group, time))
}

/// The switch closes no offer before its time, and stops each that it covers on time.
pub fn switch_fires(view: &View, tally: &mut Tally) {
    // For each account and group, where its switch was armed and when it was then due.
    let mut switches = HashMap::<_, Vec<_>>::new();
    for (id, act) in &view.acts {
        if let Action::CancelAllAfter { after_ms: Some(after_ms) } = act.action
            && let Some(armed) = act.acknowledgement(*id)
        {
            let switch = switches.entry((act.request.owner, id.group)).or_default();
            switch.push((armed.at, armed.time + after_ms));
        }
    }
    switches.values_mut().for_each(|armings| armings.sort_unstable());
    for (id, offer) in &view.acts {
        let (Some(receipt), Some(end)) = (offer.receipt(), offer.close()) else { continue };
        let Record::Closed { cause, .. } = end.record else { continue };
        let Some(armings) = switches.get(&(offer.request.owner, id.group)) else { continue };
        let since = &armings[armings.partition_point(|(at, ..)| *at < receipt.at)..];
        for &(_, due) in since.iter().take_while(|(at, ..)| *at < end.at) {
            let early = cause == Cause::DeadMansSwitch && end.time < due;
            require!(
                tally,
                !early && has_fired(view, (*id, offer), due),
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
