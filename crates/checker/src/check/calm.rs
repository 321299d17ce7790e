//! Which times were calm, and that no fill fails for want of a group in them (F3, F4, F6).

use super::view::View;
use super::{Tally, require};
use crate::log::Event;
use crate::wire::{Query, Reason, Record};

/// The time that groups have to recover from a fault.
const RECOVERY_MS: u64 = 10_000;
/// A health reading that takes longer is an excuse only if the machine stalled meanwhile.
const PROMPT_MS: u64 = 1_000;

/// A time that was not calm for some groups, or for all if it names none.
struct Trouble {
    from_ms: u64,
    to_ms: u64,
    groups: Vec<u16>,
    /// The promises tolerate that.
    is_of_one_member: bool,
}

pub struct Troubles(Vec<Trouble>);

impl Troubles {
    pub fn of(view: &View) -> Self {
        let has_stalled = |from, to| {
            let meets = |it: &Event| matches!(*it, Event::Stall { from_ms, to_ms } if from_ms <= to && from <= to_ms);
            view.events.iter().any(meets)
        };
        let trouble = |event: &Event| {
            let (from_ms, to_ms, groups) = match event {
                Event::Fault { peers, from_ms, to_ms, .. } => (
                    *from_ms,
                    to_ms + RECOVERY_MS,
                    peers.iter().map(|it| (it / 4) as u16).collect(),
                ),
                Event::Outage(it) => (it.from_ms, it.to_ms + RECOVERY_MS, it.groups.clone()),
                Event::Read { query: Query::Health, call, .. } => {
                    let (from, to) = (call.sent_us / 1000, call.back_us / 1000);
                    let is_excused = to - from > PROMPT_MS && has_stalled(from, to);
                    is_excused.then_some((
                        from.saturating_sub(PROMPT_MS),
                        to + PROMPT_MS,
                        Vec::new(),
                    ))?
                }
                _ => return None,
            };
            let is_of_one_member = matches!(event, Event::Fault { peers, .. } if peers.len() == 1);
            Some(Trouble { from_ms, to_ms, groups, is_of_one_member })
        };
        Self(view.events.iter().filter_map(trouble).collect())
    }

    /// Those between two times on the clients' clock.
    fn during(&self, from_ms: u64, to_ms: u64) -> impl Iterator<Item = &Trouble> {
        self.0.iter().filter(move |it| it.from_ms <= to_ms && from_ms <= it.to_ms)
    }

    pub fn is_faultless(&self, from_ms: u64, to_ms: u64) -> bool {
        self.during(from_ms, to_ms).next().is_none()
    }

    /// Whether no group had more than one member's fault.
    pub fn is_calm(&self, from_ms: u64, to_ms: u64) -> bool {
        self.during(from_ms, to_ms).all(|it| it.is_of_one_member)
    }

    /// The same, of `groups` alone.
    pub fn spares(&self, groups: &[u16], from_ms: u64, to_ms: u64) -> bool {
        let is_elsewhere =
            |it: &Trouble| !it.groups.is_empty() && !it.groups.iter().any(|it| groups.contains(it));
        self.during(from_ms, to_ms).all(|it| it.is_of_one_member || is_elsewhere(it))
    }
}

/// No claim fails for want of a group, while its groups reach each other. That takes 2 s of silence from one.
pub fn within_reach(view: &View, tally: &mut Tally) {
    let troubles = Troubles::of(view);
    for (id, act) in view.acts.iter().filter(|(_, act)| !act.legs().is_empty()) {
        let Some((call, answer)) = act.answers(*id).next() else { continue };
        let (from, to, groups) = (act.sent_us() / 1000, call.back_us / 1000, view.groups_of(act));
        if troubles.spares(&groups, from, to) {
            let reason = match answer.record {
                Record::Refused { reason, .. } => Some(reason),
                Record::Completed { reason, .. } => reason.flatten(),
                _ => None,
            };
            require!(
                tally,
                !matches!(reason, Some(Reason::GroupUnreachable | Reason::FillAborted)),
                "{id:?} in groups {groups:?} ended as {reason:?}, from {from} to {to}"
            );
        }
    }
}
