//! Which times were calm, and that no fill fails for want of a group in them (F3, F4, F6).

use super::view::View;
use super::{Tally, require};
use crate::log::Event;
use crate::wire::{Query, Reason, Record};

/// The time that groups have to recover from a fault.
const RECOVERY_MS: u64 = 10_000;
/// A health reading that takes longer shows a fault or a load that the record does not state.
const PROMPT_MS: u64 = 1_000;

/// The times that were not calm, by their start. Each end is the latest so far.
pub struct Troubles(Vec<(u64, u64)>);

impl Troubles {
    pub fn of(view: &View) -> Self {
        let trouble = |event: &Event| match event {
            Event::Fault { from_ms, to_ms, .. } => Some((*from_ms, to_ms + RECOVERY_MS)),
            Event::Outage(outage) => Some((outage.from_ms, outage.to_ms + RECOVERY_MS)),
            Event::Read { query: Query::Health, call, .. } => {
                let (from, to) = (call.sent_us / 1000, call.back_us / 1000);
                (call.records().is_empty() || to - from > PROMPT_MS)
                    .then_some((from.saturating_sub(PROMPT_MS), to + PROMPT_MS))
            }
            _ => None,
        };
        let mut times: Vec<_> = view.events.iter().filter_map(trouble).collect();
        times.sort_unstable();
        (1..times.len()).for_each(|i| times[i].1 = times[i].1.max(times[i - 1].1));
        Self(times)
    }

    /// Whether all the time between these two, on the clients' clock, was calm.
    pub fn is_calm(&self, from_ms: u64, to_ms: u64) -> bool {
        let begun = &self.0[..self.0.partition_point(|(start, _)| *start <= to_ms)];
        begun.last().is_none_or(|(_, end)| *end < from_ms)
    }
}

/// No claim that is sent and answered in a calm time is refused as out of reach. That takes 2 s of silence from a group.
pub fn within_reach(view: &View, tally: &mut Tally) {
    let troubles = Troubles::of(view);
    for (id, act) in view.acts.iter().filter(|(_, act)| !act.legs().is_empty()) {
        let Some((call, answer)) = act.answers(*id).next() else { continue };
        let (from, to) = (act.sent_us() / 1000, call.back_us / 1000);
        if troubles.is_calm(from, to) {
            let unreachable =
                matches!(answer.record, Record::Refused { reason: Reason::GroupUnreachable, .. });
            require!(
                tally,
                !unreachable,
                "{id:?} was refused as out of reach, from {from} to {to}"
            );
        }
    }
}
