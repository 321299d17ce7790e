//! Who holds a slot (G2).

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use super::frontier::Frontier;
use super::graph::{Round, Seats};
use harbourline_types::SEATS;

/// A member's complaints lapse when none of its blocks has been ordered for this many rounds.
const COMPLAINT_ROUNDS: Round = 4;

/// The complaints in each member's last ordered block. A member that two others complain of loses
/// its slot until they stop, so a liar alone can demote nobody.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    complaints: [Seats; SEATS],
}

impl Schedule {
    pub fn record(&mut self, author: usize, complaints: Seats) {
        self.complaints[author] = complaints.without(author);
    }

    /// At most one member is demoted: the one with the most complaints, then the one silent longest.
    pub fn demoted(&self, frontier: &Frontier) -> Option<usize> {
        let mut against = [0; SEATS];
        for (complaints, ordered) in self.complaints.iter().zip(frontier.ordered) {
            let is_current = ordered + COMPLAINT_ROUNDS >= frontier.decided;
            for (seat, count) in against.iter_mut().enumerate() {
                *count += u8::from(is_current & complaints.contains(seat));
            }
        }
        (0..SEATS)
            .filter(|&seat| against[seat] >= 2)
            .max_by_key(|&s| (against[s], Reverse(frontier.ordered[s])))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_complaints_demote_and_a_dead_member_takes_the_place_of_a_slow_one() {
        let mut frontier = Frontier { decided: 20, ordered: [20; 4] };
        let mut schedule = Schedule::default();
        schedule.record(0, Seats::ALL);
        assert_eq!(schedule.demoted(&frontier), None);
        schedule.record(1, Seats::NONE.with(2));
        assert_eq!(schedule.demoted(&frontier), Some(2));
        frontier.ordered[3] = 18;
        schedule.record(1, Seats::NONE.with(2).with(3));
        assert_eq!(schedule.demoted(&frontier), Some(3));
    }
}
