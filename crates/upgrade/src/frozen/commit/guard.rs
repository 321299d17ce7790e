//! Keeps a home from giving up a fill that its members may have countersigned (N1, N3).

use harbourline_types::{COUNTERSIGNERS, QUORUM, SEATS, Seat};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The countersigners that have renounced one fill.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Guard([bool; COUNTERSIGNERS]);

impl Guard {
    /// What is left of it once `seat` has renounced. Two quorums share an honest member, so with a
    /// quorum of renunciations no quorum has signed. The spare counts, since it never signs.
    pub fn without(mut self, seat: Seat) -> Option<Guard> {
        self.0[seat.index()] = true;
        let renounced = self.0.iter().filter(|has| **has).count() + SEATS - COUNTERSIGNERS;
        (renounced < QUORUM).then_some(self)
    }
}

/// What a countersigner has last reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signer {
    pub memory: u64,
    /// The first fill that opened under this memory. The seat has no say in earlier ones (N4).
    pub since: u64,
    pub willing: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signers {
    pub seats: [Option<Signer>; COUNTERSIGNERS],
    /// The guarded fills that are past their deadline.
    pub overdue: BTreeSet<u64>,
}

impl Signers {
    pub fn are_willing(&self) -> bool {
        self.seats.iter().all(|signer| signer.is_some_and(|signer| signer.willing))
    }

    /// Notes a report, when the next fill will have the number `next`.
    pub fn note(
        &mut self,
        seat: Seat,
        (memory, willing): (u64, bool),
        next: u64,
    ) -> Option<Signer> {
        let signer = self.seats.get_mut(seat.index())?;
        let since = signer.filter(|old| old.memory == memory).map_or(next, |old| old.since);
        Some(*signer.insert(Signer { memory, since, willing }))
    }

    /// A newcomer cannot know what the member before it signed, whatever it says.
    pub fn unseat(&mut self, seat: Seat) {
        self.seats.get_mut(seat.index()).map(Option::take);
    }
}
