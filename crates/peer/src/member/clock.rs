//! Asks other groups' peers for the time, when this member doubts its own clock (G5).

use crate::outbox::links::Priority;
use crate::peer::Peer;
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

impl Peer {
    pub(crate) fn ask_time(&mut self) {
        for witness in witnesses(self.id, self.genesis.assets.len()) {
            self.outbox.links.send(
                self.now.monotonic,
                witness,
                Priority::Now,
                &PeerMessage::AskTime,
            );
        }
    }

    pub(crate) fn tell_time(&mut self, to: PeerId) {
        let time = PeerMessage::Time(self.now.wall);
        self.outbox.links.send(self.now.monotonic, to, Priority::Now, &time);
    }

    pub(crate) fn time_told(&mut self, from: PeerId, wall: Millis) {
        if witnesses(self.id, self.genesis.assets.len()).any(|witness| witness == from) {
            self.replica.handle_time(from, wall, self.now);
        }
    }
}
