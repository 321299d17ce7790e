//! A session's switch ends what that session had signed, when it is due, and nothing else (O18).

use super::Records;
use anyhow::{Result, ensure};
use harbourline_types::{
    Account, Action, ActionId, ClaimResult, Claimed, CloseCause, Closed, Genesis, GroupId, Millis,
    Reason, Record,
};
use std::collections::{BTreeMap, BTreeSet};

type Session = (Account, GroupId, u32);

#[derive(Default)]
struct Switch {
    due: Millis,
    /// From then on each book has done its stop, or its group has gone on alone (D13, D18).
    latest: Millis,
    through: Option<u64>,
    /// The last sequence numbers that it may have ended before that setting, and must have.
    ended: [Option<u64>; 2],
}

impl Switch {
    fn ended_by(&self, time: Millis) -> [Option<u64>; 2] {
        let through = |from, before| if from <= time { self.through.max(before) } else { before };
        [through(self.due, self.ended[0]), through(self.latest, self.ended[1])]
    }
}

/// Gives the orders that their sessions' switches have rightly closed or refused.
pub fn check(genesis: &Genesis, records: &Records) -> Result<BTreeSet<ActionId>> {
    let (mut signed, mut switches) = (BTreeMap::new(), BTreeMap::<Session, Switch>::new());
    let (mut ended, mut late) = (BTreeSet::new(), BTreeSet::new());
    let commits = BTreeSet::from_iter(records.iter().map(|(at, time, _)| (at.group, *time)));
    let next_commit = |group, from| {
        commits.range((group, from)..=(group, Millis::MAX)).next().map_or(Millis::MAX, |it| it.1)
    };
    for (at, time, record) in records {
        if let Some(request) = record.request().map(|it| &it.request) {
            request
                .identified()
                .for_each(|(id, action)| _ = signed.entry(id).or_insert((request, action)));
        }
        let id = match *record {
            Record::Closed(Closed { order: id, .. })
            | Record::Claimed(Claimed { offer: id, .. }) => Some(id),
            _ => record.subject(),
        };
        let Some((&id, &(request, action))) = id.and_then(|id| signed.get_key_value(&id)) else {
            continue;
        };
        let stamp = request.stamp.unwrap_or_default();
        let switch = switches.entry((request.owner, at.group, stamp.session)).or_default();
        let [may_end, must_end] = switch.ended_by(*time).map(|it| Some(stamp.sequence) <= it);
        let is_guarded = matches!(request.actions[0].1, Action::CancelSessionAt { .. });
        match (record, action) {
            (Record::Acknowledged { .. }, Action::CancelSessionAt { at: set_for }) => {
                let due = switch.due.max(*set_for);
                let fired = next_commit(at.group, due);
                let latest =
                    next_commit(at.group, fired.saturating_add(genesis.timings.longest_end_ms()))
                        .saturating_add(1);
                let through = switch.through.max(Some(stamp.sequence));
                *switch = Switch { due, latest, through, ended: switch.ended_by(*time) };
            }
            // One that shares the last setting's sequence number may have been signed later.
            (Record::Escrowed(_), _) if switch.ended_by(*time).contains(&Some(stamp.sequence)) => {
                _ = late.insert(id)
            }
            (Record::Escrowed(receipt), _) => {
                // An edit that came before the firing gets its receipt at its ruling (D12).
                let is_edit = matches!(action, Action::Place(new) if new.replaces.is_some());
                ensure!(
                    !(if is_edit { must_end } else { may_end }) || receipt.amount == 0,
                    "{id} runs at {at}, after its session's switch was due"
                );
            }
            (Record::Closed(Closed { cause: CloseCause::DeadMansSwitch, .. }), _) if may_end => {
                _ = ended.insert(id)
            }
            (Record::Refused { reason: Reason::Stopped, .. }, _) if may_end || is_guarded => {
                _ = ended.insert(id)
            }
            (Record::Claimed(Claimed { result: ClaimResult::Reserved(_), .. }), _) => {
                ensure!(
                    !must_end || late.contains(&id),
                    "{id} is claimed at {at}, after its session's switch was due"
                );
            }
            _ => {}
        }
    }
    Ok(ended)
}
