//! Finds a route whose member drops seals, and answers all else.
//!
//! Such a route never times out, since the client's next copy brings the answer by every route. But no
//! member can say what a seal held until some copy has been ordered, and that takes just one commit.

use harbourline_types::{Micros, Seat};

/// How seals have fared on the way to one group.
#[derive(Clone, Copy, Default)]
pub struct Openings {
    /// What the last request that was not sealed has waited, which shows whether the whole group is slow.
    pub plain_wait: Micros,
    /// The route whose latest seals have all been opened late, and when the first of those was.
    late: Option<(Seat, Micros)>,
}

impl Openings {
    /// A seal that was `sent` by `route` has been opened, where a `fill` usually takes so long. Says
    /// whether to leave that route. One stall makes many seals late, so the next must be late as well.
    pub fn note(&mut self, now: Micros, (route, sent): (Seat, Micros), fill: Micros) -> bool {
        let is_late = 2 * (now - sent) > 3 * fill.max(2 * self.plain_wait);
        self.late.take_if(|(earlier, _)| !is_late || *earlier != route);
        if is_late {
            self.late.get_or_insert((route, now));
        }
        self.late.take_if(|(_, first)| sent > *first).is_some()
    }
}

#[test]
fn a_route_is_left_only_if_its_seals_stay_late_and_its_other_requests_are_not() {
    let leaves = |plain_wait, seals: [(Micros, Micros); 3]| {
        let mut openings = Openings { plain_wait, late: None };
        seals.map(|(sent, opened)| openings.note(opened, (Seat(1), sent), 300)).contains(&true)
    };
    let dropped = [(0, 700), (100, 800), (900, 1_600)];
    assert!(leaves(150, dropped) && !leaves(600, dropped));
    assert!(!leaves(150, [(0, 900), (100, 900), (200, 900)]), "a stall");
    assert!(!leaves(150, [(0, 900), (950, 1_100), (1_200, 2_000)]), "two stalls");
}
