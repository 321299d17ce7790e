//! Of the actions under one client id, one runs (O9).

use super::view::{Act, View};
use super::{Tally, require};
use crate::wire::{Action, Id, Record};
use std::collections::BTreeMap;

/// No two of them run, since an order's id holds for a day and a transfer's for good. A retry is told the first one's answer, and another action that the id is used.
pub fn run_once(view: &View, tally: &mut Tally) {
    let mut named = BTreeMap::<_, Vec<(Id, &Act)>>::new();
    for (id, act) in &view.acts {
        if let Some(name) = act.request.client_id() {
            // A transfer's client id is the account's.
            let signer =
                act.request.signer.filter(|_| !matches!(act.action, Action::Transfer { .. }));
            let is_order =
                matches!(act.action, Action::Place(_) | Action::Take { .. } | Action::Sweep { .. });
            let key = (act.request.owner, signer, id.group, is_order, name);
            named.entry(key).or_default().push((*id, act));
        }
    }
    for copies in named.values() {
        let answers =
            copies.iter().filter_map(|(id, act)| act.find(|it| it.answers() == Some(*id)));
        let ran = answers
            .filter(|it| !matches!(it.record, Record::Refused { .. } | Record::Duplicate { .. }));
        let runs: Vec<_> = ran.map(|it| (it.time, it.at)).collect();
        require!(tally, runs.len() <= 1, "one client id ran at {runs:?}");
        for (id, act) in copies {
            for (call, answer) in act.answers(*id) {
                let Record::Duplicate { first, same, .. } = answer.record else { continue };
                let original = copies.iter().find(|copy| copy.0 == first && first != *id);
                let is_true = original.is_some_and(|(_, it)| same == (it.action == act.action));
                let is_told =
                    !same || call.records().iter().any(|it| it.record.answers() == Some(first));
                require!(
                    tally,
                    is_true && is_told,
                    "{id:?} got {:?}; with the first answer: {is_told}",
                    answer.record
                );
            }
        }
    }
}
