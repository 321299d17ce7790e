//! Starting from a disk that may be empty, old or damaged (K1, K4).

use std::collections::VecDeque;

use bytes::Bytes;
use harbourline_types::io::{DiskOp, Now, Recovered};
use harbourline_types::{Digest, Machine, Verifier, codec};

use super::joining::Joining;
use super::{EpochState, Replica};
use crate::block::{Block, Entry};
use crate::certifier::Certifier;
use crate::checkpoint::{Checkpoints, Offer, total_size};
use crate::clock::Clock;
use crate::execution::Execution;
use crate::log::{Log, Logged, Place};
use crate::pacing::Pacer;
use crate::position::Position;
use crate::{OpenError, Setup};

/// Log replayed in one tick, so that the peer stays responsive and its events stay few.
const REPLAY_BYTES: usize = 1 << 20;

/// The part of the log that is still to be replayed.
pub(super) struct Replay {
    entries: VecDeque<(Place, Bytes)>,
}

impl<M: Machine> Replica<M> {
    /// Starts from what the disk holds. The log is replayed over the first ticks.
    pub fn open(
        setup: Setup<M::Origin>,
        recovered: Recovered,
        now: Now,
    ) -> Result<Self, OpenError> {
        let Setup { genesis, peer, key, origin, settings } = setup;
        let (network, me) = (*genesis.id(), peer.seat());
        let mut verifier = Verifier::new(genesis);
        let mut committee =
            verifier.committee(peer.group(), &[]).ok_or(OpenError::UnknownPeer(peer))?;
        let mut checkpoints = Checkpoints::default();
        let (machine, position) = match &recovered.checkpoint {
            None => (M::new(&origin), Position::genesis()),
            Some(saved) => {
                let offer: Offer = codec::decode(&saved.manifest)?;
                committee =
                    offer.verify(peer.group(), &mut verifier).ok_or(OpenError::ForeignDisk)?;
                let digests = saved.chunks.iter().map(|chunk| Digest::of(chunk));
                if !digests.eq(offer.manifest.chunks.iter().copied()) {
                    return Err(OpenError::AlteredCheckpoint);
                }
                checkpoints.state_bytes = total_size(&saved.chunks);
                (
                    M::restore(&origin, &saved.chunks)?,
                    checkpoints.saved.insert(offer).manifest.position.clone(),
                )
            }
        };
        let segment = recovered.log.last().map_or(0, |(segment, _)| segment + 1);
        let numbered =
            |(segment, entries): (u64, Vec<Bytes>)| (0..).map(move |i| (segment, i)).zip(entries);
        let entries: VecDeque<_> = recovered.log.into_iter().flat_map(numbered).collect();
        let mut replica = Replica {
            signed: position.at(),
            in_doubt: recovered.damaged,
            joining: Some(Joining::new(entries.is_empty())),
            log: Log::new(segment, settings.checkpoint_bytes / 2, position.clone()),
            pacer: Pacer::new(settings.pacing),
            clock: Clock::new(now),
            replay: Some(Replay { entries }),
            run: now.wall.rotate_left(24) ^ now.monotonic,
            wake: Some(now.monotonic),
            returning: true,
            me,
            key,
            network,
            settings,
            verifier,
            origin,
            execution: Execution::new(peer.group(), machine, position.height),
            longest_execution: 0,
            committee,
            checkpoints,
            now,
            epoch: EpochState::at(&position),
            last_epoch: None,
            position,
            certifier: Certifier::new(settings.block_bytes),
            certificates: Vec::new(),
            commit_size: 0,
            queue: Default::default(),
            unsynced: None,
            endorsements: Default::default(),
            catchup: Default::default(),
            fetcher: Default::default(),
            stalled_since: None,
            stalled_at: (0, 0),
            turn_bytes: 0,
            certificate_fetched_at: 0,
            members: Default::default(),
            round_trips: Default::default(),
            rest: Default::default(),
            events: VecDeque::new(),
            halted: false,
            liar: None,
            evidence: Vec::new(),
            counters: Default::default(),
            stages: Default::default(),
        };
        replica.check_log_is_ours()?;
        replica.certifier.skip_to(replica.position.height);
        replica.announce_seats(0);
        replica.disk(DiskOp::StartSegment(segment));
        Ok(replica)
    }

    /// The replay checks no signatures, so one is checked here to catch a misplaced directory.
    fn check_log_is_ours(&self) -> Result<(), OpenError> {
        let entries = self.replay.iter().flat_map(|replay| &replay.entries);
        let first =
            entries.filter_map(|(_, bytes)| Entry::parse(bytes)).find_map(
                |(entry, _)| match entry {
                    Entry::Block(signed) if signed.head.epoch == self.position.epoch() => {
                        Some(signed)
                    }
                    _ => None,
                },
            );
        match first {
            Some(signed) if !signed.verify(&self.network, &self.committee) => {
                Err(OpenError::ForeignDisk)
            }
            _ => Ok(()),
        }
    }

    pub(super) fn continue_replay(&mut self) {
        self.wake_at(self.now.monotonic);
        let mut budget = REPLAY_BYTES;
        while budget > 0 {
            let Some((place, bytes)) =
                self.replay.as_mut().and_then(|replay| replay.entries.pop_front())
            else {
                self.replay = None;
                return self.others().iter().for_each(|seat| self.fetcher.link_up(seat));
            };
            budget = budget.saturating_sub(bytes.len());
            match Entry::parse(&bytes) {
                Some((Entry::Block(signed), payload)) => {
                    self.replay_block(
                        Block::new(&self.network, *signed, bytes, payload, self.now.monotonic),
                        place,
                    );
                }
                Some((Entry::Certificate(height, signatures), _))
                    if self.certifier.adopt(height, &signatures, true) =>
                {
                    self.log.note(Logged::Certificate(height), place);
                    while let Some((certified, _)) = self.certifier.pop() {
                        self.report_certified(certified);
                    }
                }
                _ => {}
            }
        }
    }

    /// K4: a block whose ancestor was lost to damage is left out, and fetched again.
    fn replay_block(&mut self, mut block: Block, place: Place) {
        let (id, epoch) = (block.id(), block.head().epoch);
        if id.author == self.me.index() {
            self.signed = self.signed.max(block.head().at());
        }
        let new = epoch == self.position.epoch()
            && !self.position.frontier.is_obsolete(&id)
            && self.epoch.dag.get(&id).is_none();
        if new && self.has_ancestors(&block) {
            block.unpack();
            self.log.note(Logged::Block(epoch, id), place);
            self.insert(block);
            self.commit_decided_rounds();
        }
    }
}
