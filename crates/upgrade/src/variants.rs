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

/// For each of some actions, the records up to or from some place cite one of its other answers.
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
    let ways = |all: &Variant| {
        let parts = (1..all.len()).flat_map(|at| [&all[..at], &all[at..]]);
        Vec::from_iter([&all[..]].into_iter().chain(parts).map(<[_]>::to_vec))
    };
    combined(&Vec::from_iter(choices.values().map(ways)))
}

/// Every way to take one variant each from some of `choices`, those with the fewest first.
fn combined(choices: &[Vec<Variant>]) -> Vec<Variant> {
    // Each with the first choice that it may yet take from.
    let (mut all, mut next) = (vec![(0, Variant::new())], 0);
    while let Some((from, taken)) = all.get(next).cloned().filter(|_| all.len() <= MAX_VARIANTS) {
        for (at, ways) in choices.iter().enumerate().skip(from) {
            let room = (MAX_VARIANTS + 1).saturating_sub(all.len());
            all.extend(ways.iter().take(room).map(|way| (at + 1, [&taken[..], way].concat())));
        }
        next += 1;
    }
    all.into_iter().skip(1).map(|(_, variant)| variant).collect()
}

#[test]
fn two_actions_may_change_their_answers_in_one_commit() {
    let changing = |index| vec![(index, Record::Gone(Vec::new()))];
    let indices = |variant: Variant| Vec::from_iter(variant.into_iter().map(|(index, _)| index));
    let all = combined(&[vec![changing(0), changing(1)], vec![changing(2)]]);
    let expected = [&[0][..], &[1], &[2], &[0, 2], &[1, 2]];
    assert_eq!(Vec::from_iter(all.into_iter().map(indices)), expected);
    assert_eq!(combined(&vec![vec![changing(0)]; 40]).len(), MAX_VARIANTS);
}
