//! A group that restarts from a checkpoint still knows what it has answered (O1, K3).

use super::view::View;
use super::{Tally, require};
use crate::log::{Event, Reply};
use std::collections::BTreeSet;

/// Each repeat that is answered after such a restart gets the record that a client had before it.
pub fn answers_kept(view: &View, tally: &mut Tally) {
    let restored = |event: &Event| match *event {
        Event::Restored { group, at_ms } => Some((at_ms, group)),
        _ => None,
    };
    let restarts: BTreeSet<_> = view.events.iter().filter_map(restored).collect();
    for (id, act) in view.acts.iter().filter(|(_, act)| act.calls.len() > 1) {
        let last_ms = act.calls.iter().map(|call| call.sent_us / 1000).max().unwrap_or_default();
        let since = restarts.range((act.sent_us() / 1000, 0)..).take_while(|it| it.0 < last_ms);
        for (at_ms, group) in since.filter(|it| it.1 == id.group) {
            let Some((_, first)) = act.answers(*id).find(|(call, _)| call.back_us / 1000 < *at_ms)
            else {
                continue;
            };
            let repeats = act.calls.iter().filter(|call| call.sent_us / 1000 > *at_ms);
            // An early refusal comes from the offer's group.
            let own = repeats.filter(|call| {
                matches!(&call.reply, Reply::Answer(it) if it.iter().any(|it| it.at.group == *group))
            });
            for call in own {
                require!(
                    tally,
                    call.records().contains(first),
                    "{id:?} had the answer {:?}, and broker {} gave another after the restart at {at_ms}",
                    first.at,
                    call.broker
                );
            }
        }
    }
}
