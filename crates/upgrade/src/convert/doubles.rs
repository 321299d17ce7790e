//! Rules 2 lost track of a delayed cancel that went on to wait, and could then admit it again (V2).
//! The live ledger holds each action once, so this finds every action under way, and one copy of each.

use crate::frozen::market::state::{Core, Ended, Exchange};
use crate::frozen::market::tables::Paged;
use harbourline_types::{ActionId, CloseCause, Millis};
use std::collections::BTreeMap;

/// The old state, with `waiting` whole and no action in two places.
pub fn untangled(old: &Exchange) -> Core {
    let (mut core, mut kept) = (old.core.clone(), BTreeMap::new());
    let mut is_first =
        |id: ActionId, order| !kept.contains_key(&id) && kept.insert(id, order).is_none();
    for (_, offer) in old.offers.freeze().0.table.iter() {
        if let Some(CloseCause::Cancel(id)) = offer.activity().closing {
            is_first(id, Some(offer.key.id(old.group)));
        }
    }
    // The latest copy of a cancel-all covers all that the others do.
    for purges in core.purges.values_mut() {
        purges.reverse();
        purges.retain(|purge| purge.id.is_none_or(|id| is_first(id, None)));
        purges.reverse();
    }
    core.watchers.retain(|order, cancels| {
        cancels.retain(|(id, _)| is_first(*id, Some(*order)));
        !cancels.is_empty()
    });
    core.waits.requests.retain(|_, requests| {
        requests.iter_mut().for_each(|it| it.actions.retain(|(id, _)| is_first(*id, None)));
        requests.retain(|request| !request.actions.is_empty());
        !requests.is_empty()
    });
    Core { waiting: kept, ..core }
}

/// Keeps only the answer that the old ledger recalls, and none if a copy is still under way in `core`.
pub fn first_answers(
    old: &Exchange,
    core: &Core,
    all: Vec<(Millis, Paged<Ended>)>,
) -> Vec<(Millis, Paged<Ended>)> {
    let is_kept = |ended: &Ended| {
        !core.waiting.contains_key(&ended.key.id(old.group))
            && old.memory.recall(Millis::MAX, &ended.key).is_none_or(|it| it.answer == ended.answer)
    };
    let keep = |(time, answers): (Millis, Paged<Ended>)| {
        let mut kept = Paged::default();
        answers.into_cells().flatten().filter(is_kept).for_each(|it| _ = kept.push(Some(it)));
        (time, kept)
    };
    all.into_iter().map(keep).collect()
}
