//! A certified read is newer than its question, and true.

use super::view::View;
use super::{Tally, require};
use crate::evidence::Certified;
use crate::log::{Event, Reply};
use crate::wire::{Fate, Holding, Id, Key, Query, Reading, Record};
use std::collections::HashMap;

/// Every reading that a read got, in the order of the record.
pub fn readings<'a>(
    view: &View<'a>,
) -> impl Iterator<Item = (&'a Certified, &'a Query, &'a Reading)> + use<'a> {
    let calls = view
        .events
        .iter()
        .filter_map(|event| if let Event::Read { call, .. } = event { Some(call) } else { None });
    calls.flat_map(|call| call.records()).filter_map(|found| match &found.record {
        Record::Reading { query, reading, .. } | Record::Provisional { query, reading, .. } => {
            Some((found, query, reading))
        }
        _ => None,
    })
}

/// Every balance that was read.
pub fn balances<'a>(
    view: &View<'a>,
) -> impl Iterator<Item = (Key, &'a Certified, Holding)> + use<'a> {
    readings(view).filter_map(|read| match read {
        (found, Query::Balances(keys), Reading::Balances(holdings)) => {
            Some((*keys.first()?, found, *holdings.first()?))
        }
        _ => None,
    })
}

/// A reading has the nonce and query, is above every commit that any client had seen, and agrees with the history.
pub fn current(view: &View, tally: &mut Tally) {
    let heights = Heights::of(view);
    for event in view.events {
        let Event::Read { group, nonce, query, call } = event else { continue };
        let Reply::Answer(records) = &call.reply else { continue };
        let known = heights.before(*group, call.sent_us);
        let fresh = records.iter().any(|found| {
            matches!(&found.record, Record::Reading { id, query: asked, .. } | Record::Provisional { id, query: asked, .. }
                if id.tag == *nonce && asked == query)
                && found.at.group == *group
                && found.at.height > known
        });
        require!(
            tally,
            fresh,
            "broker {} answered read {nonce:?} from before height {known} of group {group}",
            call.broker
        );
    }
    for (account, found, holding) in balances(view) {
        if let Some(history) = view.histories.get(&(account, found.at.group)) {
            require!(
                tally,
                is_balance_at(history, found.at.height, holding),
                "{:?} read {holding:?} for {account:?}",
                found.at
            );
        }
    }
    for read in readings(view) {
        if let (found, Query::Fate(id), Reading::Fate(fate)) = read {
            require!(
                tally,
                is_fate_at(view, *id, found, fate),
                "{:?} read {fate:?} for {id:?}",
                found.at
            );
        }
    }
}

/// Each group's heights, by the clients' clock.
pub struct Heights {
    /// The greatest that a client had verified by each time.
    seen: HashMap<u16, Vec<(u64, u64)>>,
    /// The least that answered a read which was sent at each time or later.
    reads: HashMap<u16, Vec<(u64, u64)>>,
}

impl Heights {
    pub fn before(&self, group: u16, time_us: u64) -> u64 {
        let seen = self.seen.get(&group).map_or(&[][..], Vec::as_slice);
        seen[..seen.partition_point(|(time, _)| *time < time_us)].last().map_or(0, |it| it.1)
    }

    /// A height that the group had not passed by then: that of the first read that was sent later.
    pub fn after(&self, group: u16, time_us: u64) -> Option<u64> {
        let reads = self.reads.get(&group)?;
        reads.get(reads.partition_point(|(time, _)| *time <= time_us)).map(|it| it.1)
    }

    pub fn of(view: &View) -> Self {
        let mut reads = HashMap::<_, Vec<_>>::new();
        for event in view.events {
            let Event::Read { group, call, .. } = event else { continue };
            let own = call.records().iter().filter(|it| it.at.group == *group);
            let height = own.map(|it| it.at.height).max();
            reads.entry(*group).or_default().extend(height.map(|it| (call.sent_us, it)));
        }
        for later in reads.values_mut() {
            later.sort_unstable();
            (1..later.len()).rev().for_each(|i| later[i - 1].1 = later[i - 1].1.min(later[i].1));
        }
        let mut heights = HashMap::<_, Vec<_>>::new();
        for call in view.calls() {
            call.records().iter().for_each(|it| {
                heights.entry(it.at.group).or_default().push((call.back_us, it.at.height))
            });
        }
        for seen in heights.values_mut() {
            seen.sort_unstable();
            (1..seen.len()).for_each(|i| seen[i].1 = seen[i].1.max(seen[i - 1].1));
        }
        Self { seen: heights, reads }
    }
}

/// Whether this is exactly the account's statement as of the commit at `height`.
fn is_balance_at(history: &[Certified], height: u64, holding: Holding) -> bool {
    let so_far = &history[..history.partition_point(|found| found.at.height <= height)];
    let last = so_far.iter().rev().find_map(|found| match found.record {
        Record::Account { free, escrowed, sequence, .. } => {
            Some(Holding { free, escrowed, sequence, height: found.at.height })
        }
        _ => None,
    });
    holding == last.unwrap_or(Holding { free: 0, escrowed: 0, sequence: 0, height: 0 })
}

/// The clients ask only about offers whose receipts they hold. One that has yet to end must be known, with its fills.
fn is_fate_at(view: &View, id: Id, reading: &Certified, fate: &Fate) -> bool {
    let Some(act) = view.acts.get(&id) else { return true };
    let filled_below = |height| {
        act.trades.iter().filter(|it| it.at.height < height).map(|it| it.did.lots).sum::<u64>()
    };
    let mut later = act.story.iter().map(|it| it.at).chain(act.trades.iter().map(|it| it.at));
    match fate {
        Fate::Answered { filled, .. } => {
            (filled_below(reading.at.height)..=act.filled()).contains(filled)
        }
        Fate::Forgotten => !later.any(|at| at > reading.at),
        Fate::NotYet | Fate::Never | Fate::Pending { .. } => false,
    }
}
