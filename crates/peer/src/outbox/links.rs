//! What waits to go to other peers. A packet costs far more than its bytes, so each message says
//! how long it can wait, and all that waits for a link leaves in one frame.

use crate::causes::Cause;
use crate::outbox::bundle::Bundle;
use crate::tuning::LinkTuning;
use crate::wire::PeerMessage;
use harbourline_flow::Due;
use harbourline_types::{Bytes, Micros, PeerId, codec};

/// A frame is closed once it passes this size.
const FRAME_BYTES: usize = 1 << 20;
/// While lazy messages rest no longer than this, packets are cheap and orders do not rest (journal 368).
const CALM_REST: Micros = 20_000;

/// How soon a message should leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Ordering, and the steps and answers of fills: at the end of this turn.
    Now,
    /// An order that may take. On its way to another group it has a short rest, if the network is
    /// congested. A hub gets most of its packets from these.
    Soon,
    /// A receipt or a cancel: once the link has had a rest. A quiet link sends at once, since
    /// waiting there would seldom save a frame.
    Lazy,
    /// With the next frame, or at this time.
    By(Micros),
    /// Housekeeping: with the next frame, or after a long wait.
    Idle,
}

#[derive(Default)]
struct Link {
    frames: Vec<Vec<u8>>,
    bundle: Bundle,
    due: Due,
    /// What it is due for.
    cause: Cause,
    last_sent: Micros,
}

pub struct Links {
    tuning: LinkTuning,
    links: Vec<Link>,
    waiting: Vec<PeerId>,
    asked: Vec<PeerId>,
    rest: Micros,
}

impl Links {
    pub fn new(peers: usize, tuning: LinkTuning) -> Links {
        let links = (0..peers).map(|_| Link::default()).collect();
        Links { tuning, links, waiting: Vec::new(), asked: Vec::new(), rest: 0 }
    }

    pub fn set_rest(&mut self, rest: Micros) {
        self.rest = rest;
    }

    pub fn grow(&mut self, peers: usize) {
        self.links.resize_with(peers, Link::default);
    }

    pub fn send(&mut self, now: Micros, to: PeerId, priority: Priority, message: &PeerMessage) {
        self.schedule(now, to, priority, Cause::of_message(message)).push(message);
    }

    /// Notes that `peer` has been sent something that it should answer.
    pub fn expect_answer(&mut self, peer: PeerId) {
        if !self.asked.contains(&peer) {
            self.asked.push(peer);
        }
    }

    pub fn take_asked(&mut self) -> Vec<PeerId> {
        std::mem::take(&mut self.asked)
    }

    /// The records that will go to `to`.
    pub fn bundle(&mut self, now: Micros, to: PeerId, priority: Priority) -> &mut Bundle {
        let cause = if priority == Priority::Idle { Cause::Upkeep } else { Cause::Answers };
        &mut self.schedule(now, to, priority, cause).bundle
    }

    fn schedule(&mut self, now: Micros, to: PeerId, priority: Priority, cause: Cause) -> &mut Link {
        let LinkTuning { idle_wait_us, tick_us, .. } = self.tuning;
        let link = &mut self.links[to.index()];
        let due = match priority {
            Priority::Now => now,
            Priority::Soon => link.last_sent + self.rest.saturating_sub(CALM_REST) / 3,
            Priority::Lazy => link.last_sent + self.rest,
            Priority::By(at) => at,
            Priority::Idle => now + idle_wait_us,
        };
        let due = if due > now { due - due % tick_us.max(1) } else { now };
        if link.due.at().is_none() {
            self.waiting.push(to);
        }
        if link.due.at().is_none_or(|earlier| due < earlier) {
            link.cause = cause;
        }
        link.due.by(due);
        link
    }

    pub fn next_wake(&self) -> Option<Micros> {
        self.waiting.iter().filter_map(|peer| self.links[peer.index()].due.at()).min()
    }

    /// Gives out the frames that are due.
    pub fn flush(&mut self, now: Micros, mut emit: impl FnMut(PeerId, Bytes, Cause)) {
        self.waiting.retain(|&to| {
            let link = &mut self.links[to.index()];
            if !link.due.take(now) {
                return true;
            }
            if !link.bundle.is_empty() {
                let extracts = link.bundle.take();
                link.push(&PeerMessage::Extracts(extracts));
            }
            link.frames.drain(..).for_each(|frame| emit(to, frame.into(), link.cause));
            link.last_sent = now;
            false
        });
    }
}

impl Link {
    fn push(&mut self, message: &PeerMessage) {
        let open = self.frames.pop_if(|frame| frame.len() < FRAME_BYTES);
        let frame = open.unwrap_or_else(|| Vec::with_capacity(1024));
        self.frames.push(codec::encode_onto(message, frame));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::decode_frame;
    use harbourline_types::GroupId;

    const TO: PeerId = PeerId(1);

    fn links() -> Links {
        let mut links = Links::new(2, LinkTuning { tick_us: 2_000, ..Default::default() });
        links.set_rest(10_000);
        links
    }

    fn send(links: &mut Links, now: Micros, priority: Priority) {
        links.send(now, TO, priority, &PeerMessage::Subscribed(GroupId(0)));
    }

    /// The number of messages in each frame that leaves.
    fn flush(links: &mut Links, now: Micros) -> Vec<usize> {
        let mut frames = Vec::new();
        links.flush(now, |_, frame, _| frames.push(decode_frame(&frame).unwrap().len()));
        frames
    }

    #[test]
    fn a_lazy_message_rides_with_an_urgent_one_and_the_link_then_rests() {
        let mut links = links();
        send(&mut links, 10_000, Priority::Lazy);
        assert_eq!(flush(&mut links, 10_000), [1]);
        send(&mut links, 10_000, Priority::Lazy);
        assert_eq!((flush(&mut links, 10_000), links.next_wake()), (vec![], Some(20_000)));
        send(&mut links, 14_000, Priority::Now);
        assert_eq!(flush(&mut links, 14_000), [2]);
        send(&mut links, 15_000, Priority::Lazy);
        assert_eq!((flush(&mut links, 15_000), links.next_wake()), (vec![], Some(24_000)));
    }

    #[test]
    fn orders_share_a_frame_only_under_congestion() {
        for (rest, next_wake) in [(20_000, 101_000), (80_000, 120_000)] {
            let mut links = links();
            links.set_rest(rest);
            send(&mut links, 100_000, Priority::Soon);
            assert_eq!(flush(&mut links, 100_000), [1]);
            send(&mut links, 101_000, Priority::Soon);
            assert_eq!(links.next_wake(), Some(next_wake));
        }
    }
}
