//! Asks other groups' peers for the time, when this member doubts its own clock (G5).

use super::Member;
use crate::context::Context;
use crate::outbox::links::Priority;
use crate::wire::PeerMessage;
use harbourline_types::{GroupId, Millis, PeerId, QUORUM, Seat};

/// Three members of each of the next two groups, so that one fault in each delays nothing.
fn witnesses(me: PeerId, groups: usize) -> impl Iterator<Item = PeerId> {
    (1..groups.min(3)).flat_map(move |ahead| {
        let group = GroupId(((me.group().index() + ahead) % groups) as u16);
        (0..QUORUM).map(move |step| PeerId::new(group, Seat::wrapping(me.index() + step)))
    })
}

pub fn ask_time(cx: &mut Context) {
    for witness in witnesses(cx.id, cx.genesis.assets.len()) {
        cx.send(witness, Priority::Now, &PeerMessage::AskTime);
    }
}

pub fn tell_time(cx: &mut Context, to: PeerId) {
    let time = PeerMessage::Time(cx.now.wall);
    cx.send(to, Priority::Now, &time);
}

impl Member {
    pub fn time_told(&mut self, cx: &Context, from: PeerId, wall: Millis) {
        if witnesses(cx.id, cx.genesis.assets.len()).any(|witness| witness == from) {
            self.replica.handle_time(from, wall, cx.now);
        }
    }
}
