//! Says when every order that was placed before an end began has had the time to claim (J7).

use harbourline_types::{Input, Millis, SEATS, Seat};
use serde::{Deserialize, Serialize};

/// The longest that a member can make an end wait by saying that it has more to order.
pub const LONGEST_LAG_MS: Millis = 50;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Clock {
    pub commit: u64,
    /// For each seat, the last commit after which it had nothing left to order.
    caught_up: [u64; SEATS],
}

/// The moment that an end waits for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fence {
    /// The commit in which the end began.
    pub commit: u64,
    /// It passes no sooner.
    pub time: Millis,
}

impl Clock {
    pub fn begin_commit(&mut self, inputs: &[(Seat, &Input)]) {
        self.commit += 1;
        let mut caught_up = [self.commit; SEATS];
        for (seat, _) in inputs.iter().filter(|(_, input)| input.is_promise_of_more()) {
            caught_up[seat.index() % SEATS] = self.caught_up[seat.index() % SEATS];
        }
        self.caught_up = caught_up;
    }

    pub fn fence(&self, now: Millis, delay: Millis) -> Fence {
        Fence { commit: self.commit, time: now + delay }
    }

    /// Whether the delay is over, and every member has since had a commit to order its claims in.
    pub fn has_passed(&self, fence: Fence, now: Millis) -> bool {
        let have_all_ordered = self.caught_up.iter().all(|commit| *commit > fence.commit);
        now >= fence.time
            && self.commit > fence.commit
            && (have_all_ordered || now >= fence.time + LONGEST_LAG_MS)
    }
}
