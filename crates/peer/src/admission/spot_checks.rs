//! Spot checks on what a peer only passes on.
//!
//! The member that orders an input and the client that reads an answer check every signature.
//! Brokers and gateways between them check only to find a sender that forges, and route round it.

use crate::Map;
use crate::outbox::Asker;
use harbourline_types::{Digest, Extract, Micros, PeerId, Verifier};
use std::ops::Range;

/// Items of a new sender that are all checked.
const PROBATION: u32 = 16;
/// After that, one in this many is.
const SAMPLE: u64 = 16;
/// How long everything from a sender is checked after a forgery.
const SUSPICION: Micros = 60_000_000;

#[derive(Default)]
struct Standing {
    sound: u32,
    suspect_until: Micros,
}

pub struct SpotChecks {
    senders: Map<Asker, Standing>,
    dice: u64,
}

impl SpotChecks {
    /// `secret` keeps senders from knowing which items will be checked.
    pub fn new(secret: Digest) -> SpotChecks {
        let dice = u64::from_le_bytes(*secret.0.first_chunk().expect("a hash has 8 bytes"));
        SpotChecks { senders: Map::default(), dice }
    }

    pub fn must_check(&mut self, now: Micros, sender: Asker) -> bool {
        self.dice = self.dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        let trusted = |s: &Standing| s.sound >= PROBATION && now >= s.suspect_until;
        !self.senders.get(&sender).is_some_and(trusted) || (self.dice >> 40).is_multiple_of(SAMPLE)
    }

    /// Which of the `count` extracts in a frame to check: none, one, or all of a forger's.
    pub fn pick(&mut self, now: Micros, sender: Asker, count: usize) -> Range<usize> {
        if count == 0 || !self.must_check(now, sender) {
            return 0..0;
        }
        let is_suspect = self.senders.get(&sender).is_some_and(|it| now < it.suspect_until);
        let one = (self.dice >> 48) as usize % count;
        if is_suspect { 0..count } else { one..one + 1 }
    }

    pub fn checked(&mut self, now: Micros, sender: Asker, valid: bool) {
        let standing = self.senders.entry(sender).or_default();
        if valid {
            standing.sound = standing.sound.saturating_add(1);
        } else {
            *standing = Standing { sound: 0, suspect_until: now + SUSPICION };
        }
    }

    /// Whether `extract` from the peer `from` escapes a check or passes it.
    pub fn passes(
        &mut self,
        now: Micros,
        verifier: &mut Verifier,
        from: PeerId,
        extract: &Extract,
    ) -> bool {
        let sender = Asker::Peer(from);
        !self.must_check(now, sender) || {
            let valid = verifier.all_valid([extract]);
            self.checked(now, sender, valid);
            valid
        }
    }

    pub fn forget(&mut self, sender: Asker) {
        self.senders.remove(&sender);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sender_earns_spot_checks_and_loses_them_by_one_forgery() {
        let (mut spot_checks, sender) = (SpotChecks::new(Digest::of(b"secret")), Asker::Client(1));
        let checks = |spot_checks: &mut SpotChecks| {
            (0..1600).filter(|_| spot_checks.must_check(0, sender)).count()
        };
        assert_eq!(checks(&mut spot_checks), 1600);
        (0..PROBATION).for_each(|_| spot_checks.checked(0, sender, true));
        assert!((60..140).contains(&checks(&mut spot_checks)));
        spot_checks.checked(0, sender, false);
        (0..PROBATION).for_each(|_| spot_checks.checked(0, sender, true));
        assert_eq!(checks(&mut spot_checks), 1600);
    }

    #[test]
    fn any_extract_of_a_frame_may_be_the_one_that_is_checked() {
        let (mut spot_checks, sender) = (SpotChecks::new(Digest::of(b"secret")), Asker::Client(1));
        (0..PROBATION).for_each(|_| spot_checks.checked(0, sender, true));
        let mut times = [0; 4];
        (0..6400).flat_map(|_| spot_checks.pick(0, sender, 4)).for_each(|at| times[at] += 1);
        assert!(times.iter().all(|count| (60..140).contains(count)), "{times:?}");
        spot_checks.checked(0, sender, false);
        assert_eq!(spot_checks.pick(0, sender, 4), 0..4);
    }
}
