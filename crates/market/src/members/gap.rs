//! Keeps new keys in two seats a gap apart, so that no client's lease spans both (T3, T5).

use harbourline_types::{Genesis, Handover, Millis, PeerId, Replacement, Roster, Seat};
use serde::{Deserialize, Serialize};

/// When enough other groups were known to have pinned the group's newest key.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Gap(Option<Millis>);

/// Whether `next`, which follows `lineage`, takes a key from its seat.
fn retires_key(genesis: &Genesis, lineage: &[Handover], next: &Replacement) -> bool {
    let mut roster = Roster::default();
    roster.set(lineage);
    let holder = roster.member(genesis, PeerId::new(next.group, next.seat));
    holder.is_none_or(|holder| holder.key != next.member.key)
}

/// The seat that last got a new key.
fn last_rekeyed(genesis: &Genesis, lineage: &[Handover]) -> Option<Seat> {
    let steps = lineage.iter().map(|handover| &handover.replacement).enumerate();
    let mut rekeyed = steps.filter(|(epoch, step)| retires_key(genesis, &lineage[..*epoch], step));
    rekeyed.next_back().map(|(_, step)| step.seat)
}

/// Whether `next` gives a new key to another seat than the last that got one.
fn is_second(genesis: &Genesis, lineage: &[Handover], next: &Replacement) -> bool {
    last_rekeyed(genesis, lineage).is_some_and(|seat| seat != next.seat)
        && retires_key(genesis, lineage, next)
}

impl Gap {
    /// The other groups have pinned every handover so far.
    pub fn heard(&mut self, now: Millis) {
        self.0.get_or_insert(now);
    }

    /// `lineage` has just grown by one.
    pub fn handed_over(&mut self, genesis: &Genesis, lineage: &[Handover]) {
        if let Some((last, earlier)) = lineage.split_last()
            && retires_key(genesis, earlier, &last.replacement)
        {
            self.0 = None;
        }
    }

    /// Whether `next` would retire a second key of those that were in use at `time`.
    pub fn outdates(
        &self,
        (genesis, lineage): (&Genesis, &[Handover]),
        next: &Replacement,
        time: Millis,
    ) -> bool {
        is_second(genesis, lineage, next) && self.0.is_none_or(|heard| time <= heard)
    }

    /// The time from which `next` may be chosen. A change of address, or of the same seat again,
    /// adds no retired key to any epoch, and need not wait.
    pub fn ends_for(&self, genesis: &Genesis, lineage: &[Handover], next: &Replacement) -> Millis {
        if is_second(genesis, lineage, next) {
            self.0.map_or(Millis::MAX, |heard| heard.saturating_add(genesis.handover_gap()))
        } else {
            0
        }
    }
}
