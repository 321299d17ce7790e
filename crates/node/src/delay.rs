//! Holds frames back, so that peers on one machine are as far apart as at distant sites.

use crate::admin::Delay;
use harbourline_types::{Bytes, PeerId};
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// By default it holds nothing.
#[derive(Default)]
pub struct DelayLine {
    delay: Delay,
    /// In the order sent, each with the time at which it may leave.
    held: VecDeque<(Instant, PeerId, Bytes)>,
}

impl DelayLine {
    pub fn set(&mut self, delay: Delay) {
        self.delay = delay;
    }

    /// Takes a frame, and gives it back if it may leave at once. None passes an earlier one.
    pub fn pass(&mut self, now: Instant, to: PeerId, frame: Bytes) -> Option<Bytes> {
        if !self.delay.to.contains(&to) && self.held.iter().all(|(_, held, _)| *held != to) {
            return Some(frame);
        }
        self.held.push_back((now + Duration::from_millis(self.delay.ms.into()), to, frame));
        None
    }

    /// The next frame whose time has come.
    pub fn release(&mut self, now: Instant) -> Option<(PeerId, Bytes)> {
        self.held.pop_front_if(|(due, ..)| *due <= now).map(|(_, to, frame)| (to, frame))
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.held.front().map(|(due, ..)| *due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_frames_for_distant_peers_wait_and_they_keep_their_order() {
        let (near, far, now) = (PeerId(0), PeerId(1), Instant::now());
        let (mut line, later) = (DelayLine::default(), now + Duration::from_millis(40));
        line.set(Delay { to: vec![far], ms: 40 });
        assert_eq!(line.pass(now, far, "first".into()), None);
        assert_eq!(line.pass(now, near, "near".into()), Some("near".into()));
        line.set(Delay::default());
        assert_eq!(line.pass(now, far, "second".into()), None);
        assert_eq!((line.release(now), line.next_wake()), (None, Some(later)));
        let released: Vec<_> = std::iter::from_fn(|| line.release(later)).collect();
        assert_eq!(released, [(far, "first".into()), (far, "second".into())]);
    }
}
