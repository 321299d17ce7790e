//! Asks other groups' peers for the time, when this member doubts its own clock (G5).

use super::Member;
use crate::context::Context;
use crate::outbox::links::Priority;
use crate::wire::PeerMessage;
use harbourline_types::{GroupId, Millis, PeerId, Seat};

/// Groups that are asked at a time.
const GROUPS: usize = 2;

/// The members of the groups whose `turn` it is. All other founding groups come up in the end.
fn witnesses(me: GroupId, groups: usize, turn: usize) -> impl Iterator<Item = PeerId> {
    let others = groups - usize::from(me.index() < groups);
    (0..GROUPS.min(others)).flat_map(move |step| {
        let ahead = 1 + (turn * GROUPS + step) % others;
        let group = GroupId(((me.index() + ahead) % groups) as u16);
        Seat::ALL.map(|seat| PeerId::new(group, seat))
    })
}

pub fn ask_time(cx: &mut Context, turn: usize) {
    for witness in witnesses(cx.group(), cx.genesis.assets.len(), turn) {
        cx.send(witness, Priority::Now, &PeerMessage::AskTime);
    }
}

pub fn tell_time(cx: &mut Context, to: PeerId) {
    let time = PeerMessage::Time(cx.now.wall);
    cx.send(to, Priority::Now, &time);
}

impl Member {
    pub fn time_told(&mut self, cx: &Context, from: PeerId, wall: Millis) {
        if from.group() != cx.group() {
            self.replica.handle_time(from, wall, cx.now);
        }
    }
}

#[test]
fn every_peer_of_every_other_group_is_asked_in_turn() {
    for groups in [2, 3, 4, 60] {
        let asked = (0..30).flat_map(|turn| witnesses(GroupId(1), groups, turn));
        let asked = std::collections::BTreeSet::from_iter(asked);
        assert_eq!(asked.len(), (groups - 1) * Seat::ALL.len());
        assert!(asked.iter().all(|peer| peer.group() != GroupId(1)));
    }
}
