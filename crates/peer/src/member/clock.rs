//! Asks other groups' peers for the time, when this member doubts its own clock (G5).

use super::Member;
use crate::context::Context;
use crate::outbox::links::Priority;
use crate::wire::PeerMessage;
use harbourline_replica::WITNESSES;
use harbourline_types::{GroupId, Millis, PeerId, SEATS, Seat};

/// The holders of `me`'s seat in the next groups, and in a small network those of further seats.
fn witnesses(me: PeerId, groups: usize) -> impl Iterator<Item = PeerId> {
    let seat = move |step| {
        let group = move |ahead| GroupId(((me.group().index() + ahead) % groups) as u16);
        (1..groups).map(move |ahead| PeerId::new(group(ahead), Seat::wrapping(me.index() + step)))
    };
    (0..SEATS).flat_map(seat).take(WITNESSES)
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
