//! A revoked key does nothing more (O7), and the dead man's switch fires on time (O4).

use super::view::{Act, View};
use super::{Tally, reads, require};
use crate::evidence::Certified;
use crate::wire::{Action, Cause, Id, Record};
use std::collections::HashMap;

fn acknowledgement<'a>(id: Id, act: &Act<'a>) -> Option<&'a Certified> {
    let (_, answer) = act.answers(id).next()?;
    matches!(answer.record, Record::Acknowledged { .. }).then_some(answer)
}

/// The clients never grant a key again, so nothing that it signs may be escrowed after its revocation.
pub fn revoked_for_good(view: &View, tally: &mut Tally) {
    let revoked: HashMap<_, _> = (view.acts.iter())
        .filter_map(|(id, act)| match act.action {
            Action::RevokeKey { key } => Some((*key, acknowledgement(*id, act)?.at)),
            _ => None,
        })
        .collect();
    for (id, act) in &view.acts {
        let Some(at) = act.request.signer.and_then(|key| revoked.get(&key)) else { continue };
        let in_time = act.receipt().is_none_or(|receipt| receipt.at < *at);
        require!(tally, in_time, "{id:?} ran, though its key was revoked at {at:?}");
    }
}

/// The switch closes no offer before its time, and no offer that it covers outlasts a commit after that time.
pub fn switch_fires(view: &View, tally: &mut Tally) {
    for (id, arm) in &view.acts {
        let Action::CancelAllAfter { after_ms: Some(after_ms) } = arm.action else { continue };
        let Some(armed) = acknowledgement(*id, arm) else { continue };
        let due = armed.time + after_ms;
        let reads = reads::readings(view).map(|read| read.0);
        let overdue = reads.filter(|it| it.at.group == id.group && it.time > due);
        let overdue = overdue.map(|it| it.at.height).min().unwrap_or(u64::MAX);
        let history = view.histories.get(&(arm.request.owner, id.group)).copied();
        for end in history.into_iter().flatten().filter(|it| it.at > armed.at) {
            let Record::Closed { order, cause, .. } = end.record else { continue };
            let Some(offer) = view.acts.get(&order) else { continue };
            let closing = offer.find(|record| matches!(record, Record::Closing { .. }));
            if closing.is_some() || offer.receipt().is_none_or(|receipt| receipt.at > armed.at) {
                continue;
            }
            let early = cause == Cause::DeadMansSwitch && end.time < due;
            require!(
                tally,
                !early && end.at.height <= overdue,
                "{order:?} was closed at {} by {cause:?}, and the switch was due at {due}",
                end.time
            );
        }
    }
}
