//! A countersigned answer says what the commit after it says (N2).

use super::view::View;
use super::{Tally, answers, require};
use crate::evidence::Certified;
use crate::log::Reply;
use crate::wire::{Id, Reason, Record, Terms};

/// What an answer says, apart from the places of its records.
#[derive(Debug, PartialEq)]
enum Facts<'a> {
    Refused(Reason),
    Completed { filled: u64, resting: u64, fills: Vec<&'a Terms>, effects: Vec<&'a Record> },
}

fn facts(id: Id, records: &[Certified]) -> Option<Facts<'_>> {
    match &records.iter().find(|it| it.record.answers() == Some(id))?.record {
        Record::Refused { reason, .. } => Some(Facts::Refused(*reason)),
        Record::Completed { fills: places, filled, resting, .. } => {
            let (mut fills, mut effects) = (Vec::new(), Vec::new());
            for found in places.iter().filter_map(|at| records.iter().find(|it| it.at == *at)) {
                match &found.record {
                    Record::Filled { terms, .. } => fills.push(terms),
                    other => effects.push(other),
                }
            }
            Some(Facts::Completed { filled: *filled, resting: *resting, fills, effects })
        }
        _ => None,
    }
}

/// Its fill has a certificate and is settled in both groups, and a later post gets the same facts from a commit.
pub fn hold(view: &View, tally: &mut Tally) {
    for (id, act) in &view.acts {
        for call in &act.calls {
            let Reply::Countersigned(records) = &call.reply else { continue };
            let said = facts(*id, records);
            let is_true = match &said {
                Some(Facts::Completed { filled, fills, .. }) => {
                    let is_settled = |terms: &&Terms| {
                        terms.trades.iter().all(|it| view.settlements(terms.fill, it) == [1, 1])
                    };
                    fills.iter().all(is_settled) && act.filled() >= *filled
                }
                Some(Facts::Refused(_)) => act.filled() == 0,
                None => false,
            };
            let is_proven = answers::uncertified(view, *id, records).is_empty();
            require!(
                tally,
                is_true && is_proven,
                "{id:?} was countersigned as {said:?}; proven: {is_proven}"
            );
            if let Some((later, _)) = act.answers(*id).next() {
                let committed = facts(*id, later.records());
                require!(
                    tally,
                    said == committed,
                    "{id:?} was countersigned as {said:?}, and committed as {committed:?}"
                );
            }
        }
    }
}
