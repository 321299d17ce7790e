//! Asks other groups' peers for the time, when this member doubts its own clock (G5).

use super::Member;
use crate::context::Context;
use crate::outbox::links::Priority;
use crate::wire::PeerMessage;
use harbourline_types::{GroupId, Micros, Millis, PeerId, Seat};

/// Groups that are asked at a time, if the first one's word was not enough.
const GROUPS: usize = 2;
/// How long witnesses that say nothing keep the next ones from being asked.
const PATIENCE: Micros = 1_000_000;

/// The members of the groups whose `turn` it is. All other founding groups come up in the end.
fn witnesses(me: GroupId, groups: usize, turn: usize) -> impl Iterator<Item = PeerId> {
    let others = groups - usize::from(me.index() < groups);
    let steps = (turn * GROUPS).saturating_sub(GROUPS - 1)..=turn * GROUPS;
    steps.take(others).flat_map(move |step| {
        let group = GroupId(((me.index() + 1 + step % others) % groups) as u16);
        Seat::ALL.map(|seat| PeerId::new(group, seat))
    })
}

/// Each witness costs a connection. So more are asked only as the last ones answer or fail, and a
/// slow start does not make itself slower.
#[derive(Default)]
pub struct Inquiry {
    turns: usize,
    awaited: Vec<PeerId>,
    /// It goes on once no more than so many are awaited, or at this time.
    ends: (usize, Micros),
}

impl Inquiry {
    pub fn ask(&mut self, cx: &mut Context) {
        for witness in self.whom(cx.now.monotonic, cx.group(), cx.genesis.assets.len()) {
            cx.send(*witness, Priority::Now, &PeerMessage::AskTime);
        }
    }

    fn whom(&mut self, now: Micros, me: GroupId, groups: usize) -> &[PeerId] {
        if self.awaited.len() <= self.ends.0 || now >= self.ends.1 {
            self.awaited = witnesses(me, groups, self.turns).collect();
            (self.turns, self.ends) = (self.turns + 1, (self.awaited.len() / 2, now + PATIENCE));
        }
        &self.awaited
    }

    fn answered(&mut self, witness: PeerId) {
        self.awaited.retain(|other| *other != witness);
    }

    /// The first group gets its time all the same, since it may only be starting too.
    pub fn unreachable(&mut self, witness: PeerId) {
        if self.turns > 1 {
            self.answered(witness);
        }
    }
}

pub fn tell_time(cx: &mut Context, to: PeerId) {
    let time = PeerMessage::Time(cx.now.wall);
    cx.send(to, Priority::Now, &time);
}

impl Member {
    pub fn time_told(&mut self, cx: &Context, from: PeerId, wall: Millis) {
        if from.group() != cx.group() {
            self.inquiry.answered(from);
            self.replica.handle_time(from, wall, cx.now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn every_peer_of_every_other_group_is_asked_in_turn() {
        for groups in [2, 3, 4, 60] {
            let asked = (0..30).flat_map(|turn| witnesses(GroupId(1), groups, turn));
            let asked = BTreeSet::from_iter(asked);
            assert_eq!(asked.len(), (groups - 1) * Seat::ALL.len());
            assert!(asked.iter().all(|peer| peer.group() != GroupId(1)));
        }
    }

    #[test]
    fn slow_witnesses_hold_back_the_next_and_those_that_are_down_do_not() {
        let asked_in_two_seconds = |are_down: bool| {
            let (mut inquiry, mut asked) = (Inquiry::default(), BTreeSet::new());
            for now in (0..2_000_000).step_by(100_000) {
                asked.extend(inquiry.whom(now, GroupId(0), 60));
                asked.iter().filter(|_| are_down).for_each(|peer| inquiry.unreachable(*peer));
            }
            asked.len()
        };
        assert_eq!([false, true].map(asked_in_two_seconds), [12, 84]);
    }
}
