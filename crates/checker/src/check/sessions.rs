//! A session's switch ends that session's orders when it is due, and no others (O18).

use super::guards::has_fired;
use super::view::{Act, View};
use super::{Tally, require};
use crate::wire::{Action, Cause, Id, Key, Record};
use std::collections::HashMap;

/// An account, a group, and the number in a stamp.
pub type Session = (Key, u16, Option<u32>);

pub fn session_of(id: Id, act: &Act) -> Session {
    (act.request.owner, id.group, act.request.stamp.map(|it| it.session))
}

/// The clients set a session's switch once, and never that account's own.
pub fn switch_fires(view: &View, tally: &mut Tally) {
    let settings: HashMap<_, _> = (view.acts.iter())
        .filter_map(|(id, act)| match act.action {
            Action::CancelSessionAt { at } => Some((session_of(*id, act), (*id, act, *at))),
            _ => None,
        })
        .collect();
    for (id, offer) in &view.acts {
        let Some(&(name, setting, due)) = settings.get(&session_of(*id, offer)) else { continue };
        let (Some(receipt), Some(end)) = (offer.receipt(), offer.close()) else { continue };
        let is_guarded = offer.signed < setting.signed;
        if matches!(end.record, Record::Closed { cause: Cause::DeadMansSwitch, .. }) {
            require!(
                tally,
                is_guarded && end.time >= due,
                "{id:?} was not due to end at {}",
                end.time
            );
        }
        if let Some(set) =
            setting.acknowledgement(name).filter(|it| is_guarded && receipt.at < it.at)
        {
            let in_time = has_fired(view, (*id, offer), due.max(set.time));
            require!(
                tally,
                in_time,
                "{id:?} ended at {}, and its switch was due at {due}",
                end.time
            );
        }
    }
}
