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

    /// The time from which `next` may be chosen. A change of address, or of the same seat again,
    /// adds no retired key to any epoch, and need not wait.
    pub fn ends_for(&self, genesis: &Genesis, lineage: &[Handover], next: &Replacement) -> Millis {
        let is_other_seat = last_rekeyed(genesis, lineage).is_some_and(|seat| seat != next.seat);
        if is_other_seat && retires_key(genesis, lineage, next) {
            self.0.map_or(Millis::MAX, |heard| heard.saturating_add(genesis.handover_gap()))
        } else {
            0
        }
    }
}
