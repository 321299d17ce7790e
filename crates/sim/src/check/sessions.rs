//! A session's switch ends what that session had signed, when it is due, and nothing else (O18).

use super::Records;
use anyhow::{Result, ensure};
use harbourline_types::{
    Account, Action, ActionId, ClaimResult, Claimed, CloseCause, Closed, Genesis, GroupId,
    MAX_CANCEL_DELAY_MS, Millis, Reason, Record,
};
use std::collections::{BTreeMap, BTreeSet};

type Session = (Account, GroupId, u32);

#[derive(Default)]
struct Switch {
    due: Millis,
    /// The latest that it can fire, since its last setting must have its turn (J7).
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
            (Record::Acknowledged { .. }, Action::CancelSessionAt { at }) => {
                let due = switch.due.max(*at);
                let latest =
                    due.max(time + MAX_CANCEL_DELAY_MS + genesis.timings.longest_hold_ms());
                let through = switch.through.max(Some(stamp.sequence));
                *switch = Switch { due, latest, through, ended: switch.ended_by(*time) };
            }
            // One that shares the last setting's sequence number may have been signed later.
            (Record::Escrowed(_), _) if switch.ended_by(*time).contains(&Some(stamp.sequence)) => {
                _ = late.insert(id)
            }
            (Record::Escrowed(receipt), _) => {
                ensure!(
                    !must_end || receipt.amount == 0,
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
