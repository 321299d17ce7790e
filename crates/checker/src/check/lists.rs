//! A list of an owner's orders has all that are open.

use super::reads::readings;
use super::view::{Act, View};
use super::{Tally, require};
use crate::wire::{Cause, Id, Query, Reading, Record, Ref};

/// A whole list has each order that had its answer, and that has lots left which later trade or are released.
pub fn are_whole(view: &View, tally: &mut Tally) {
    for read in readings(view) {
        let (found, Query::OpenOrders { owner, after: None, limit }, Reading::OpenOrders(listed)) =
            read
        else {
            continue;
        };
        let is_own = |act: &Act| (act.request.owner, act.request.group) == (*owner, found.at.group);
        let mut due = view
            .acts
            .iter()
            .filter(|(id, act)| is_own(act) && is_open(**id, act, found.at, found.time));
        let left_out = due.find(|(id, _)| listed.iter().all(|open| open.id != **id)).map(|it| it.0);
        let is_whole = left_out.is_none() || listed.len() >= *limit as usize;
        require!(tally, is_whole, "{:?} leaves out {left_out:?}", found.at);
    }
}

fn is_open(id: Id, act: &Act, at: Ref, time: u64) -> bool {
    let Some(order) = act.resting() else { return false };
    let is_later = |other: Ref| other.height > at.height;
    let outlasts = match act.closing().or(act.close()) {
        // An expired bid is in no list while it waits for its keeper's word (O11).
        Some(end) if matches!(end.record, Record::Closed { cause: Cause::Expired, .. }) => {
            is_later(end.at) && order.expires_at > Some(time)
        }
        Some(end) => is_later(end.at),
        None => act.trades.iter().any(|it| is_later(it.at)),
    };
    outlasts && act.find(|it| it.answers() == Some(id)).is_some_and(|it| it.at < at)
}
