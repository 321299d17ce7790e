//! Rules 2 could admit a cancel twice, and then remembered two answers to it. Which of them a record
//! cited rested on each member's seeds, and could change when a table grew. Nothing else did (V2).

use crate::frozen::market::Exchange;
use crate::frozen::market::tables::Key;
use harbourline_types::{ActionId, Fate, Height, Query, Reading, Record, RecordRef, Variant};
use std::collections::BTreeMap;

/// Each costs the commit's hashing and a signature check, if the plain replay is not the certified one.
const MAX_VARIANTS: usize = 4096;

/// The action of which `record` says that it is over, and the answer that it cites.
fn cited(record: &mut Record) -> Option<(ActionId, &mut RecordRef)> {
    let (id, fate) = match record {
        Record::Skipped { id, fate } | Record::NothingToCancel { order: id, fate, .. } => {
            (id, fate)
        }
        Record::Reading { query, reading: Reading::Fate(fate), .. } => {
            let Query::Fate(id) = &mut **query else { return None };
            (id, fate)
        }
        _ => return None,
    };
    let Fate::Answered { answer, open: None, .. } = fate else { return None };
    Some((*id, answer))
}

/// For one action at a time, the records up to or from some place cite one of its other answers.
pub fn of(old: &Exchange, height: Height, records: &[Record]) -> Vec<Variant> {
    let may_cite = |(_, record): &(usize, &Record)| {
        matches!(
            record,
            Record::Skipped { .. }
                | Record::NothingToCancel { .. }
                | Record::Reading { reading: Reading::Fate(_), .. }
        )
    };
    let mut choices = BTreeMap::<_, Variant>::new();
    for (index, record) in records.iter().enumerate().filter(may_cite) {
        let Some((id, &mut given)) = cited(&mut record.clone()) else { continue };
        let key = Key::from(&id);
        for ended in old.memory.prompt.repeats(&key).chain(old.memory.late.repeats(&key)) {
            let (other, mut varied) = (ended.answer.record(old.group), record.clone());
            if other != given && (other.height, other.index as usize) < (height, index) {
                cited(&mut varied).into_iter().for_each(|(_, answer)| *answer = other);
                choices.entry((key, ended.answer)).or_default().push((index, varied));
            }
        }
    }
    let parts =
        choices.values().flat_map(|all| (1..all.len()).flat_map(|at| [&all[..at], &all[at..]]));
    choices.values().map(Vec::as_slice).chain(parts).take(MAX_VARIANTS).map(<[_]>::to_vec).collect()
}
