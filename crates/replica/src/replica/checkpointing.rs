//! Making checkpoints, and catching up from another member's (K3).

use std::sync::Arc;

use bytes::Bytes;
use harbourline_types::codec::DecodeError;
use harbourline_types::io::{DiskOp, JobResult, Now, SavedCheckpoint};
use harbourline_types::{Committee, Machine, Micros, Seat, codec};

use super::Replica;
use crate::Event;
use crate::block::Block;
use crate::checkpoint::{CheckpointVote, Encoder, Offer, Progress, total_size};
use crate::execution::Execution;
use crate::fetcher::RETRY;
use crate::message::Body;
use crate::order::Dag;
use crate::position::Position;
use crate::transfer::Transfer;

/// How long one member's offer waits, in case another member's log still reaches back far enough.
const OFFER_WAIT: Micros = 300_000;
/// Encoding pauses a microsecond for each this many bytes, which keeps it to a fifth of a core.
/// Slower would leave the ledger longer to copy the pages that it shares with the frozen state.
const BYTES_PER_PAUSE: u64 = 50;
/// It pauses up to this much longer while the member works off a burst.
const PAUSE_WHEN_BEHIND: Micros = 100_000;
/// A step of encoding is about this fraction of the least log between checkpoints.
const STEPS: u64 = 32;
/// The least time between checkpoints that are asked for early, since a liar can feign the need.
const EARLY_GAP: Micros = 300_000_000;

/// The result of a background job.
enum Finished<M> {
    Encoded(Box<Encoder>, Vec<Bytes>),
    Restored(Box<Fetched>, Result<M, DecodeError>),
}

/// A whole checkpoint from the others.
pub(super) struct Fetched {
    offer: Offer,
    committee: Arc<Committee>,
    chunks: Vec<Bytes>,
}

/// How far this member has come with a checkpoint from the others.
#[derive(Default)]
pub(super) enum Catchup<M> {
    #[default]
    Idle,
    /// One member has offered it, at this time.
    Offered(usize, Micros),
    Fetching(Box<Transfer>),
    Restoring,
    Saving(Box<Fetched>, M),
}

impl<M> Catchup<M> {
    pub fn is_under_way(&self) -> bool {
        !matches!(self, Catchup::Idle | Catchup::Offered(..))
    }

    /// Whether it is under way and needs no further offers.
    pub fn is_busy(&self) -> bool {
        match self {
            Catchup::Fetching(transfer) => transfer.has_sources(),
            _ => self.is_under_way(),
        }
    }

    /// Requests on the old link may have been lost, so they are made again.
    pub fn link_up(&mut self, seat: usize) {
        if let Catchup::Fetching(transfer) = self {
            transfer.drop_source(seat);
            transfer.add_source(seat);
        }
    }
}

impl<M: Machine> Replica<M> {
    pub fn handle_job(&mut self, result: JobResult, now: Now) {
        self.touch(now);
        match result.downcast::<Finished<M>>().map(|finished| *finished) {
            Ok(Finished::Encoded(encoder, chunks)) => self.on_encoded(encoder, chunks),
            Ok(Finished::Restored(mut fetched, Ok(machine))) => {
                self.find_own_block_in(&fetched);
                self.checkpoints.state_bytes = total_size(&fetched.chunks);
                self.disk(DiskOp::SaveCheckpoint(SavedCheckpoint {
                    id: fetched.offer.manifest.number(),
                    manifest: codec::encode(&fetched.offer).into(),
                    chunks: std::mem::take(&mut fetched.chunks),
                    log_from: self.log.after(&fetched.offer.manifest.position).0,
                }));
                self.catchup = Catchup::Saving(fetched, machine);
            }
            Ok(Finished::Restored(_, Err(error))) => {
                self.halt(format!("a certified checkpoint is unreadable: {error}"))
            }
            Err(other) => match other.downcast() {
                Ok(done) => self.on_applied(*done),
                Err(other) => {
                    other.downcast().into_iter().for_each(|copy| self.on_copy_returned(*copy))
                }
            },
        }
    }

    /// A checkpoint takes the place of the blocks that would show this member's disk to be old (K2).
    fn find_own_block_in(&mut self, Fetched { offer, committee, .. }: &Fetched) {
        let position = &offer.manifest.position;
        let round = position.frontier.ordered[self.me.index()];
        if round > 0 && committee.key(self.me) == Some(self.key.public()) {
            self.found_own_block((position.epoch(), round));
        }
    }

    fn run_job(&mut self, job: impl FnOnce() -> Finished<M> + Send + 'static) {
        self.events.push_back(Event::Job(Box::new(move || Box::new(job()))));
    }

    pub(super) fn wants_checkpoint(&self) -> bool {
        let (checkpoints, settings) = (&self.checkpoints, &self.settings);
        let due = settings.checkpoint_after(checkpoints.state_bytes);
        let is_early = checkpoints.early.is_some_and(|(last, _)| last == self.position.checkpoint);
        checkpoints.can_begin() && (is_early || checkpoints.ordered_bytes >= due)
    }

    /// About as much log as is quicker to fetch and execute than a checkpoint is.
    pub(super) fn log_worth_a_checkpoint(&self) -> u64 {
        self.settings.checkpoint_bytes.max(self.checkpoints.state_bytes)
    }

    /// Another member lacks `bytes` of the log. If the last checkpoint would leave it much of that,
    /// the next is asked for now.
    pub(super) fn hasten_checkpoint(&mut self, bytes: u64) {
        let now = self.now.monotonic;
        if bytes.min(self.checkpoints.ordered_bytes) / 2 > self.log_worth_a_checkpoint()
            && self.checkpoints.early.is_none_or(|(_, at)| now >= at + EARLY_GAP)
        {
            self.checkpoints.early = Some((self.position.checkpoint, now));
        }
    }

    /// Freezes the state and encodes it in the background. A member whose job or disk is still busy
    /// with the checkpoint before leaves this one out. One that has paused, as it does while it
    /// replays its log, drops the older.
    pub(super) fn begin_checkpoint(&mut self) {
        self.checkpoints.ordered_bytes = 0;
        if matches!(self.checkpoints.progress, Progress::Encoding | Progress::Saving(_)) {
            return;
        }
        let snapshot = self.machine().snapshot();
        self.encode(Encoder::new(snapshot, self.position.clone(), self.committee.clone()).into());
    }

    fn encode(&mut self, mut encoder: Box<Encoder>) {
        self.checkpoints.progress = Progress::Encoding;
        let bytes = self.settings.checkpoint_bytes / STEPS;
        self.run_job(move || {
            let chunks = encoder.step(bytes);
            Finished::Encoded(encoder, chunks)
        });
    }

    fn on_encoded(&mut self, encoder: Box<Encoder>, chunks: Vec<Bytes>) {
        let (id, pause) = (encoder.draft.manifest.number(), total_size(&chunks) / BYTES_PER_PAUSE);
        chunks.into_iter().for_each(|chunk| self.disk(DiskOp::StageChunk { id, chunk }));
        self.checkpoints.progress = if encoder.is_done() {
            self.checkpoints.state_bytes = encoder.size;
            Progress::Voting(encoder.draft.into())
        } else {
            Progress::Pausing(encoder, self.now.monotonic + pause)
        };
    }

    fn resume_encoding(&mut self) {
        let is_behind = self.queue.overflows() || self.execution.is_full();
        let extra = if is_behind { PAUSE_WHEN_BEHIND } else { 0 };
        match std::mem::take(&mut self.checkpoints.progress) {
            Progress::Pausing(encoder, until) if self.is_due(until + extra) => self.encode(encoder),
            other => self.checkpoints.progress = other,
        }
    }

    /// Signs this member's draft, and saves it once another member has signed the same.
    pub(super) fn advance_checkpoint(&mut self) {
        self.resume_encoding();
        let Progress::Voting(draft) = &self.checkpoints.progress else { return };
        let number = draft.manifest.number();
        if self.catchup.is_under_way()
            || self.checkpoints.saved.as_ref().is_some_and(|s| s.manifest.number() >= number)
        {
            self.checkpoints.progress = Progress::Idle;
        } else if self.checkpoints.own_vote.is_some_and(|vote| vote.checkpoint == number) {
            self.count_checkpoint_votes();
        } else if self.has_heard_the_group()
            && self.certifier.certified() >= draft.manifest.position.height
            && draft.committee.key(self.me) == Some(self.key.public())
        {
            let signature = self.key.sign(&draft.manifest.message(&self.network));
            let vote =
                *self.checkpoints.own_vote.insert(CheckpointVote { checkpoint: number, signature });
            self.others().iter().for_each(|seat| self.send(seat, Body::CheckpointVote(vote)));
            self.count_checkpoint_votes();
        }
    }

    fn count_checkpoint_votes(&mut self) {
        let checkpoints = &mut self.checkpoints;
        let (Progress::Voting(draft), Some(own)) = (&checkpoints.progress, checkpoints.own_vote)
        else {
            return;
        };
        let agrees = |(seat, vote): (Seat, &mut Option<CheckpointVote>)| {
            let signature = vote.take_if(|vote| vote.checkpoint == own.checkpoint)?.signature;
            let same = draft
                .committee
                .key(seat)?
                .verify(&draft.manifest.message(&self.network), &signature);
            if !same {
                tracing::warn!(%seat, checkpoint = own.checkpoint, "a member signed a different checkpoint");
            }
            same.then_some((seat, signature))
        };
        if let Some(second) = Seat::ALL.into_iter().zip(&mut checkpoints.votes).find_map(agrees) {
            let offer = Offer {
                manifest: draft.manifest.clone(),
                signatures: [(self.me, own.signature), second],
            };
            self.disk(DiskOp::SaveStaged {
                id: own.checkpoint,
                manifest: codec::encode(&offer).into(),
                log_from: self.log.after(&offer.manifest.position).0,
            });
            self.checkpoints.progress = Progress::Saving(Box::new(offer));
        }
    }

    pub(super) fn on_checkpoint_saved(&mut self, number: u64) {
        match (std::mem::take(&mut self.checkpoints.progress), std::mem::take(&mut self.catchup)) {
            (Progress::Saving(offer), catchup) if offer.manifest.number() == number => {
                self.catchup = catchup;
                self.counters.checkpoints_saved += 1;
                // The log goes back to the checkpoint before: for members that were away a short
                // while, and in case this one is damaged.
                if let Some(previous) = self.checkpoints.saved.replace(*offer) {
                    self.prune_log(previous.manifest.position);
                }
            }
            (progress, Catchup::Saving(fetched, machine))
                if fetched.offer.manifest.number() == number =>
            {
                self.checkpoints.progress = progress;
                self.install(*fetched, machine);
            }
            others => (self.checkpoints.progress, self.catchup) = others,
        }
    }

    fn prune_log(&mut self, base: Position) {
        let prune = self.log.prune(base);
        self.disk(prune);
    }

    pub(super) fn on_offer(&mut self, from: usize, offer: Offer) {
        let now = self.now.monotonic;
        self.fetcher.answered(from);
        self.fetcher.want(from, now + RETRY);
        let position = &offer.manifest.position;
        let ahead = position.is_beyond(&self.position);
        let uncertified = self.certifier.certified() + 1..=self.position.height;
        if !ahead && !uncertified.contains(&position.height) {
            return;
        }
        let Some(committee) = offer.verify(self.committee.group(), &mut self.verifier) else {
            return self.refuse(from);
        };
        let sources = self.others();
        self.catchup = match std::mem::take(&mut self.catchup) {
            Catchup::Offered(first, at) if first == from && now < at + OFFER_WAIT => {
                Catchup::Offered(first, at)
            }
            // This member has the state, but nobody has the certificates that it lacks.
            Catchup::Offered(_, at) if now < at + 2 * (OFFER_WAIT + RETRY) && !ahead => {
                self.skip_certificates(position.height);
                Catchup::Idle
            }
            Catchup::Offered(_, at) if now < at + 2 * (OFFER_WAIT + RETRY) => {
                Catchup::Fetching(Box::new(Transfer::new(offer, committee, sources, None)))
            }
            Catchup::Idle | Catchup::Offered(..) => {
                sources.without(from).iter().for_each(|seat| self.fetcher.want(seat, now));
                Catchup::Offered(from, now)
            }
            Catchup::Fetching(earlier)
                if offer.manifest.number() > earlier.number() && !earlier.has_sources() =>
            {
                Catchup::Fetching(Box::new(Transfer::new(
                    offer,
                    committee,
                    sources,
                    Some(*earlier),
                )))
            }
            Catchup::Fetching(mut transfer) => {
                if offer.manifest.number() == transfer.number() {
                    transfer.add_source(from);
                }
                Catchup::Fetching(transfer)
            }
            later => later,
        };
    }

    fn skip_certificates(&mut self, height: u64) {
        self.certifier.skip_to(height);
        self.announce_seats(0);
    }

    pub(super) fn on_chunk(
        &mut self,
        from: usize,
        checkpoint: u64,
        index: u32,
        chunk: Option<Bytes>,
    ) {
        if let Catchup::Fetching(transfer) = &mut self.catchup
            && transfer.number() == checkpoint
        {
            transfer.receive(from, index, chunk);
        }
    }

    pub(super) fn advance_catchup(&mut self) {
        let now = self.now.monotonic;
        let Catchup::Fetching(transfer) = &mut self.catchup else { return };
        if !transfer.offer.manifest.position.is_beyond(&self.position) {
            self.catchup = Catchup::Idle;
        } else if let Some(chunks) = transfer.chunks() {
            let fetched = Box::new(Fetched {
                offer: transfer.offer.clone(),
                committee: transfer.committee.clone(),
                chunks,
            });
            let origin = self.origin.clone();
            self.catchup = Catchup::Restoring;
            self.run_job(move || {
                let machine = M::restore(&origin, &fetched.chunks);
                Finished::Restored(fetched, machine)
            });
        } else {
            let (checkpoint, requests, timeout) =
                (transfer.number(), transfer.requests(now), transfer.next_timeout());
            requests
                .into_iter()
                .for_each(|(seat, index)| self.send(seat, Body::GetChunk { checkpoint, index }));
            match timeout {
                Some(at) => self.wake_at(at),
                None => self.fetch_from_all(now + RETRY),
            }
        }
    }

    /// Jumps to a fetched checkpoint. It is on disk first, since later votes depend on it (G3).
    fn install(&mut self, Fetched { offer, committee, .. }: Fetched, machine: M) {
        let position = offer.manifest.position.clone();
        self.checkpoints.saved = Some(offer);
        if position.is_beyond(&self.position) {
            let known_epochs = self.position.lineage.len();
            self.execution = Execution::new(committee.group(), machine, position.height);
            (self.committee, self.position) = (committee, position.clone());
            self.speculation.drop_copy();
            self.unsealer.forget();
            self.certifier.skip_to(position.height);
            let before = self.clear_dag();
            if self.position.lineage.len() == known_epochs {
                self.keep_later_blocks(before.dag);
            }
            self.announce_seats(known_epochs.saturating_sub(1));
            self.clock.saw_group_time(position.time.now(), self.now.monotonic);
            self.checkpoints.ordered_bytes = 0;
            self.counters.checkpoints_fetched += 1;
            self.prune_log(position);
        }
        self.others().iter().for_each(|seat| self.fetcher.start_over(seat));
    }

    /// Own blocks past a checkpoint may be on no other disk, and cannot be signed again.
    fn keep_later_blocks(&mut self, mut before: Dag<Block>) {
        while let Some(mut block) = before.oldest().and_then(|id| before.remove(&id)) {
            if !self.position.frontier.is_obsolete(&block.id()) {
                // Its inputs may have been taken back into the queue.
                block.unpack();
                self.insert(block);
            }
        }
    }

    /// Reports the handovers from `epoch` on, whose own commits this member will not report.
    pub(super) fn announce_seats(&mut self, epoch: usize) {
        let replacements =
            self.position.lineage[epoch..].iter().map(|handover| &handover.replacement);
        self.events.extend(
            replacements.map(|new| Event::Reseat { seat: new.seat, member: new.member.clone() }),
        );
    }
}
