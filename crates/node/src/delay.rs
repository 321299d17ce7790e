//! Holds frames back, so that peers on one machine are as far apart as at distant sites.

use crate::admin::Delay;
use harbourline_types::{Bytes, PeerId};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// By default it holds nothing.
#[derive(Default)]
pub struct DelayLine {
    delays: BTreeMap<PeerId, u16>,
    /// By the time at which each may leave, and then in the order sent.
    held: BTreeMap<Turn, (PeerId, Bytes)>,
    /// The last of each peer that has any.
    last: BTreeMap<PeerId, Turn>,
    sent: u64,
}

type Turn = (Instant, u64);

impl DelayLine {
    pub fn set(&mut self, Delay { to, ms, others }: Delay) {
        self.delays = to.into_iter().map(|peer| (peer, ms)).chain(others).collect();
    }

    /// Takes a frame, and gives it back if it may leave at once. None passes an earlier one.
    pub fn pass(&mut self, now: Instant, to: PeerId, frame: Bytes) -> Option<Bytes> {
        let due = self.delays.get(&to).map(|ms| now + Duration::from_millis((*ms).into()));
        let Some(due) = due.max(self.last.get(&to).map(|(due, _)| *due)) else {
            return Some(frame);
        };
        self.sent += 1;
        self.last.insert(to, (due, self.sent));
        self.held.insert((due, self.sent), (to, frame));
        None
    }

    /// The next frame whose time has come.
    pub fn release(&mut self, now: Instant) -> Option<(PeerId, Bytes)> {
        let (turn, (to, frame)) =
            self.held.first_entry().filter(|it| it.key().0 <= now)?.remove_entry();
        if self.last[&to] == turn {
            self.last.remove(&to);
        }
        Some((to, frame))
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.held.keys().next().map(|(due, _)| *due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_frames_for_distant_peers_wait_and_they_keep_their_order() {
        let (near, far, now) = (PeerId(0), PeerId(1), Instant::now());
        let (mut line, later) = (DelayLine::default(), now + Duration::from_millis(40));
        line.set(Delay { to: vec![far], ms: 40, others: Vec::new() });
        assert_eq!(line.pass(now, far, "first".into()), None);
        assert_eq!(line.pass(now, near, "near".into()), Some("near".into()));
        line.set(Delay::default());
        assert_eq!(line.pass(now, far, "second".into()), None);
        assert_eq!((line.release(now), line.next_wake()), (None, Some(later)));
        let released: Vec<_> = std::iter::from_fn(|| line.release(later)).collect();
        assert_eq!(released, [(far, "first".into()), (far, "second".into())]);
    }

    #[test]
    fn a_frame_for_a_nearer_peer_passes_one_for_a_farther() {
        let (near, far, now, mut line) =
            (PeerId(0), PeerId(1), Instant::now(), DelayLine::default());
        line.set(Delay { to: vec![far], ms: 40, others: vec![(near, 10)] });
        assert_eq!([far, near].map(|to| line.pass(now, to, Bytes::new())), [None, None]);
        let after = |ms| line.release(now + Duration::from_millis(ms)).map(|(to, _)| to);
        assert_eq!([9, 10, 39, 40].map(after), [None, Some(near), None, Some(far)]);
    }
}
