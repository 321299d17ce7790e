//! What a restarted member could know when it began to sign again (K2).
//!
//! One whose disk looks whole, and agrees with two recovery responses, must go on without a silent third:
//! it may be after a power cut from which that one never returns. So it cannot know of a block that
//! its disk has lost and that only the third has heard.

use crate::{MILLISECOND, SECOND};
use harbourline_replica::SignedHead;
use harbourline_store::MemoryDisk;
use harbourline_types::io::{DiskOp, DiskReply};
use harbourline_types::{Micros, PeerId, SEATS, Seat, Signature};
use std::collections::BTreeMap;

/// The least that it must wait for the third ...
const WAIT: Micros = 500 * MILLISECOND;
/// ... and if that one shows itself meanwhile, or the disk is empty.
const LONG_WAIT: Micros = 3 * SECOND;

/// An epoch, and a round of it.
pub(super) type At = (u32, u64);

/// What a disk holds of its member's past, by the check's own reading.
#[derive(Clone, Copy, Default)]
pub enum Past {
    #[default]
    Empty,
    Damaged,
    /// The member's last block is this one.
    UpTo(At),
    /// A checkpoint has taken the place of all its blocks.
    Pruned,
}

impl Past {
    pub fn on(disk: &mut MemoryDisk, owner: Seat) -> Past {
        let recovered = disk.recover();
        let entries = recovered.log.iter().flat_map(|&(segment, _)| {
            match disk.apply(DiskOp::ReadLog { token: 0, segment, from: 0, bytes: u32::MAX }) {
                Some(DiskReply::Log { entries, .. }) => entries,
                _ => Vec::new(),
            }
        });
        let heads = entries.filter_map(|entry| Some(SignedHead::of_entry(&entry)?.head));
        match heads.filter(|head| head.author == owner).map(|head| head.synced()).max() {
            _ if recovered.damaged => Past::Damaged,
            Some(last) => Past::UpTo(last),
            None if recovered.checkpoint.is_some() => Past::Pruned,
            None if recovered.log.iter().any(|(_, entries)| *entries > 0) => Past::UpTo((0, 0)),
            None => Past::Empty,
        }
    }
}

#[derive(Default)]
struct Run {
    number: u32,
    past: Past,
    /// When each member first connected or sent anything.
    present: [Option<Micros>; SEATS],
    /// In the order in which they came.
    responses: Vec<(Seat, Micros)>,
    /// Set by its first new block: the member that it had rightly stopped waiting for, if any.
    silent: Option<Option<Seat>>,
}

impl Run {
    fn may_go_on_without(&self, own: Seat, now: Micros) -> Option<Seat> {
        let [(one, _), (other, since)] = self.responses[..] else { return None };
        let third = Seat::ALL.into_iter().find(|seat| ![own, one, other].contains(seat))?;
        let is_there = self.present[third.index()].is_some_and(|at| at < since + WAIT);
        let wait = match self.past {
            Past::Damaged => return None,
            Past::UpTo(_) | Past::Pruned if !is_there => WAIT,
            _ => LONG_WAIT,
        };
        (now >= since + wait).then_some(third)
    }
}

struct Origin {
    /// The first and the last run that sent the block.
    runs: (u32, u32),
    /// The member that was silent in the first.
    silent: Option<Seat>,
}

#[derive(Default)]
pub struct Witnesses {
    runs: BTreeMap<PeerId, Run>,
    origins: BTreeMap<[u8; 64], Origin>,
}

impl Witnesses {
    pub fn started(&mut self, peer: PeerId, past: Past) {
        let run = self.runs.entry(peer).or_default();
        *run = Run { number: run.number + 1, past, ..Run::default() };
    }

    pub fn doubts_its_disk(&mut self, peer: PeerId) {
        self.runs.entry(peer).or_default().past = Past::Damaged;
    }

    /// `peer` can tell that it has signed at `at`, whether or not it takes notice.
    pub(super) fn reminded(&mut self, peer: PeerId, at: At) {
        match self.runs.entry(peer).or_default().past {
            Past::UpTo(last) if at <= last => {}
            Past::Pruned => {}
            _ => self.doubts_its_disk(peer),
        }
    }

    pub fn met(&mut self, peer: PeerId, other: Seat, now: Micros) {
        self.runs.entry(peer).or_default().present[other.index()].get_or_insert(now);
    }

    pub(super) fn responded(&mut self, by: Seat, to: PeerId, now: Micros) {
        let responses = &mut self.runs.entry(to).or_default().responses;
        if responses.iter().all(|(seat, _)| *seat != by) {
            responses.push((by, now));
        }
    }

    pub(super) fn sent(&mut self, peer: PeerId, block: Signature, now: Micros) {
        let run = self.runs.entry(peer).or_default();
        let origin = self.origins.entry(block.0).or_insert_with(|| {
            let silent = run.may_go_on_without(peer.seat(), now);
            Origin { runs: (run.number, run.number), silent: *run.silent.get_or_insert(silent) }
        });
        origin.runs.1 = run.number;
    }

    /// The member that was silent in the run that sent `later`, if only runs before it sent `earlier`.
    pub(super) fn silent_between(&self, earlier: &Signature, later: &Signature) -> Option<Seat> {
        let (earlier, later) = (self.origins.get(&earlier.0)?, self.origins.get(&later.0)?);
        later.silent.filter(|_| earlier.runs.1 < later.runs.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: PeerId = PeerId(0);
    const BLOCKS: [Signature; 2] = [Signature([1; 64]), Signature([2; 64])];
    const WHOLE: Past = Past::UpTo((0, 5));

    /// The peer has sent a block, restarted, and heard `responses` at once.
    fn restarted(past: Past, responses: &[u8]) -> Witnesses {
        let mut witnesses = Witnesses::default();
        witnesses.started(PEER, Past::Empty);
        witnesses.sent(PEER, BLOCKS[0], 0);
        witnesses.started(PEER, past);
        responses.iter().for_each(|seat| witnesses.responded(Seat(*seat), PEER, 0));
        witnesses
    }

    /// It sends another block `after` that.
    fn silent(witnesses: &mut Witnesses, after: Micros) -> Option<Seat> {
        witnesses.sent(PEER, BLOCKS[1], after);
        assert_eq!(witnesses.silent_between(&BLOCKS[1], &BLOCKS[0]), None);
        witnesses.silent_between(&BLOCKS[0], &BLOCKS[1])
    }

    #[test]
    fn only_a_whole_disk_with_two_responses_and_a_full_wait_excuses_the_third() {
        assert_eq!(silent(&mut restarted(WHOLE, &[1, 3, 1]), WAIT), Some(Seat(2)));
        assert_eq!(silent(&mut restarted(Past::Damaged, &[1, 3]), LONG_WAIT), None);
        assert_eq!(silent(&mut restarted(WHOLE, &[1, 3]), WAIT - 1), None);
        assert_eq!(silent(&mut restarted(WHOLE, &[1, 1]), WAIT), None);
        assert_eq!(silent(&mut restarted(WHOLE, &[1, 2, 3]), WAIT), None);
    }

    #[test]
    fn an_empty_disk_or_a_third_that_is_there_needs_the_long_wait() {
        for (after, expected) in [(LONG_WAIT - 1, None), (LONG_WAIT, Some(Seat(2)))] {
            assert_eq!(silent(&mut restarted(Past::Empty, &[1, 3]), after), expected);
            let mut witnesses = restarted(WHOLE, &[1, 3]);
            witnesses.met(PEER, Seat(2), WAIT - 1);
            assert_eq!(silent(&mut witnesses, after), expected);
        }
    }

    #[test]
    fn a_disk_that_lacks_a_block_which_the_two_know_of_is_not_whole() {
        for (round, expected) in [(5, Some(Seat(2))), (6, None)] {
            let mut witnesses = restarted(WHOLE, &[1, 3]);
            witnesses.reminded(PEER, (0, round));
            assert_eq!(silent(&mut witnesses, LONG_WAIT), expected);
        }
    }

    #[test]
    fn a_later_run_has_no_excuse_for_sending_the_first_block_again() {
        let mut witnesses = restarted(WHOLE, &[1, 3]);
        witnesses.sent(PEER, BLOCKS[1], WAIT);
        witnesses.started(PEER, WHOLE);
        witnesses.sent(PEER, BLOCKS[0], LONG_WAIT);
        assert_eq!(witnesses.silent_between(&BLOCKS[0], &BLOCKS[1]), None);
    }
}
