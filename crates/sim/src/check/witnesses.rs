//! Whom a restarted member had heard from when it began to sign again (K2).
//!
//! One whose disk looks whole, and agrees with two testimonies, must go on without a silent third:
//! it may be after a power cut from which that one never returns. So it cannot know of a block that
//! its disk has lost and that only the third has heard.

use crate::MILLISECOND;
use harbourline_types::{Micros, PeerId, Seat, Signature};
use std::collections::BTreeMap;

/// The least that it must wait for the third.
const WAIT: Micros = 500 * MILLISECOND;

#[derive(Default)]
struct Run {
    number: u32,
    in_doubt: bool,
    /// In the order in which they came.
    testimonies: Vec<(Seat, Micros)>,
    /// Set by its first new block: the member that it had rightly stopped waiting for, if any.
    silent: Option<Option<Seat>>,
}

#[derive(Default)]
pub struct Witnesses {
    runs: BTreeMap<PeerId, Run>,
    /// The run that first sent each block, and the member that was silent in it.
    origins: BTreeMap<[u8; 64], (u32, Option<Seat>)>,
}

impl Witnesses {
    pub fn started(&mut self, peer: PeerId, in_doubt: bool) {
        let run = self.runs.entry(peer).or_default();
        *run = Run { number: run.number + 1, in_doubt, ..Run::default() };
    }

    pub fn doubts_its_disk(&mut self, peer: PeerId) {
        self.runs.entry(peer).or_default().in_doubt = true;
    }

    pub(super) fn testified(&mut self, by: Seat, to: PeerId, now: Micros) {
        let testimonies = &mut self.runs.entry(to).or_default().testimonies;
        if testimonies.iter().all(|(seat, _)| *seat != by) {
            testimonies.push((by, now));
        }
    }

    pub(super) fn sent(&mut self, peer: PeerId, block: Signature, now: Micros) {
        let run = self.runs.entry(peer).or_default();
        self.origins.entry(block.0).or_insert_with(|| {
            let silent = match run.testimonies[..] {
                [(one, _), (other, at)] if !run.in_doubt && now >= at + WAIT => {
                    Seat::ALL.into_iter().find(|seat| ![peer.seat(), one, other].contains(seat))
                }
                _ => None,
            };
            (run.number, *run.silent.get_or_insert(silent))
        });
    }

    /// The member that was silent in the run that sent `later`, if an earlier run sent `earlier`.
    pub(super) fn silent_between(&self, earlier: &Signature, later: &Signature) -> Option<Seat> {
        let ((first, _), (second, silent)) =
            (self.origins.get(&earlier.0)?, self.origins.get(&later.0)?);
        silent.filter(|_| first < second)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: PeerId = PeerId(0);
    const BLOCKS: [Signature; 2] = [Signature([1; 64]), Signature([2; 64])];

    /// The peer sends a block, restarts, hears `testimonies` at once, and sends another `after` that.
    fn silent(in_doubt: bool, testimonies: &[u8], after: Micros) -> Option<Seat> {
        let mut witnesses = Witnesses::default();
        witnesses.started(PEER, false);
        witnesses.sent(PEER, BLOCKS[0], 0);
        witnesses.started(PEER, in_doubt);
        testimonies.iter().for_each(|seat| witnesses.testified(Seat(*seat), PEER, 0));
        witnesses.sent(PEER, BLOCKS[1], after);
        assert_eq!(witnesses.silent_between(&BLOCKS[1], &BLOCKS[0]), None);
        witnesses.silent_between(&BLOCKS[0], &BLOCKS[1])
    }

    #[test]
    fn only_a_whole_disk_with_two_testimonies_and_a_full_wait_excuses_the_third() {
        assert_eq!(silent(false, &[1, 3, 1], WAIT), Some(Seat(2)));
        assert_eq!(silent(true, &[1, 3], WAIT), None);
        assert_eq!(silent(false, &[1, 3], WAIT - 1), None);
        assert_eq!(silent(false, &[1, 1], WAIT), None);
        assert_eq!(silent(false, &[1, 2, 3], WAIT), None);
    }
}
