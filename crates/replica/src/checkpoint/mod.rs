//! Checkpoints (K3): this member's own, here, and catching up from the others', in `catchup`.

mod catchup;
mod encoder;
mod export;
mod manifest;
mod offers;
mod saved;
mod transfer;

use bytes::Bytes;
use harbourline_types::io::{DiskOp, SavedCheckpoint};
use harbourline_types::{Height, Input, Micros, QUORUM, SEATS, Seat, codec};

use self::encoder::{Draft, Encoder};
use self::offers::Offers;
use self::saved::Saved;
use crate::block::Entry;
use crate::context::Context;
use crate::log::Logged;
use crate::message::Body;
use crate::order::{Commit, Order, Position};

pub use catchup::{Catchup, Jump, Restored};
pub use manifest::{CheckpointVote, Offer};
pub use transfer::CHUNK_WINDOW;

/// Encoding pauses a microsecond for each this many bytes, which keeps it to a fifth of a core.
/// Slower would leave the ledger longer to copy the pages that it shares with the frozen state.
const BYTES_PER_PAUSE: u64 = 50;
/// It pauses up to this much longer while the member works off a burst.
const PAUSE_WHEN_BEHIND: Micros = 100_000;
/// A step of encoding is about this fraction of the least log between checkpoints, or the second
/// while a member waits for it. There are then no pauses.
const STEPS: u64 = 32;
const HURRIED_STEPS: u64 = 4;
/// An action in a batch is short, but takes as long to replay as about so many bytes of other log.
const BYTES_PER_ACTION: u64 = 128;
/// The least time between checkpoints that are hurried for one member, since a liar can feign the need.
const EARLY_GAP: Micros = 60_000_000;
/// How long an older checkpoint is kept from that member: until the group has begun the new one, which
/// it may be unable to do without it, and in all.
const BEGINS_WITHIN: Micros = 1_000_000;
const SAVED_WITHIN: Micros = 4_000_000;

/// How often the wait for a draft's votes is doubled.
const MAX_UNSAVED: u32 = 4;

/// The result of a step of encoding.
pub struct Encoded(Box<Encoder>, Vec<Bytes>);

/// How far this member has come with the latest checkpoint.
#[derive(Default)]
enum Progress {
    #[default]
    Idle,
    Encoding,
    /// The next step of encoding starts at this time.
    Pausing(Box<Encoder>, Micros),
    /// With the other members' signatures on it.
    Voting(Box<Draft>, Vec<(Seat, CheckpointVote)>),
    /// With those for which its offer has no room.
    Saving(Box<Offer>, Vec<(Seat, CheckpointVote)>),
}

#[derive(Default)]
pub struct Checkpoints {
    progress: Progress,
    saved: Option<Saved>,
    own_vote: Option<CheckpointVote>,
    /// The last checkpoint for which it has asked that history be synced, and the last for which that is done.
    sync_asked: u64,
    sync_done: u64,
    /// The others' latest votes, until they are checked.
    votes: [Option<CheckpointVote>; SEATS],
    pub offers: Offers,
    /// Only tests set this, for a checkpoint such as damage to the log leaves: one with two signatures.
    pub waived_votes: usize,
    /// The epoch of the last checkpoint that began.
    epoch: u32,
    /// Bytes of blocks ordered since the last checkpoint began.
    ordered_bytes: u64,
    /// Drafts in a row that have got too few votes, up to [`MAX_UNSAVED`].
    unsaved: u32,
    /// The size of the last checkpoint.
    state_bytes: u64,
    /// For each member, the last checkpoint that was hurried for it, and when.
    hurried: [Option<(u64, Micros)>; SEATS],
}

fn total_size(chunks: &[Bytes]) -> u64 {
    chunks.iter().map(|chunk| chunk.len() as u64).sum()
}

impl Checkpoints {
    /// For a member that starts from the checkpoint of `offer`.
    pub fn starting_from(offer: Offer, chunks: &[Bytes]) -> Checkpoints {
        let (epoch, state_bytes) = (offer.manifest.position.epoch(), total_size(chunks));
        Checkpoints { saved: Some(Saved::new(offer)), epoch, state_bytes, ..Default::default() }
    }

    pub fn saved(&self) -> Option<&Saved> {
        self.saved.as_ref()
    }

    /// Its latest vote. After a restart that is the one in its saved checkpoint.
    pub fn own_vote(&self, me: Seat) -> Option<CheckpointVote> {
        self.own_vote.or_else(|| {
            let Offer { manifest, signatures } = &self.saved.as_ref()?.offer;
            let &(_, signature) = signatures.iter().find(|(seat, _)| *seat == me)?;
            Some(CheckpointVote { checkpoint: manifest.number(), signature })
        })
    }

    pub fn hear(&mut self, from: usize, vote: CheckpointVote) {
        self.votes[from] = Some(vote);
    }

    /// Logs the votes that the saved checkpoint did not wait for. One of its signers may retire (T7).
    pub fn keep_later_votes(&mut self, cx: &mut Context) {
        let Some(number) = self.saved.as_ref().map(Saved::number) else { return };
        for seat in Seat::ALL {
            if let Some(vote) = self.votes[seat.index()].take_if(|it| it.checkpoint == number) {
                self.keep_vote(cx, seat, vote);
            }
        }
    }

    fn keep_vote(&mut self, cx: &mut Context, seat: Seat, vote: CheckpointVote) {
        if self.saved.as_mut().is_some_and(|saved| saved.keep(cx, seat, vote)) {
            cx.append(Logged::Vote, Entry::Vote(seat, vote).encode(&[]));
        }
    }

    pub fn replay_vote(&mut self, cx: &mut Context, seat: Seat, vote: CheckpointVote) {
        self.saved.iter_mut().for_each(|saved| _ = saved.keep(cx, seat, vote));
    }

    /// The log has grown by a commit's `bytes`.
    pub fn ordered(&mut self, bytes: u64, commit: &Commit) {
        let actions = commit.inputs.iter().map(|(_, input)| match input {
            Input::Request { request, .. } => request.request.actions.len() as u64,
            _ => 0,
        });
        self.ordered_bytes += bytes.max(actions.sum::<u64>() * BYTES_PER_ACTION);
    }

    /// One follows each handover, so that nobody need catch up on the word of retired keys (T7).
    pub fn is_wanted(&self, cx: &Context, position: &Position) -> bool {
        let due = cx.settings.checkpoint_after(self.state_bytes);
        let is_early = self.is_hurried(position.checkpoint + 1);
        let is_due = match self.progress {
            Progress::Idle => is_early || self.ordered_bytes >= due,
            // The third signer may be slower, and would never finish if each next one cut it short.
            Progress::Voting(..) => self.ordered_bytes >> (1 + self.unsaved) >= due,
            _ => return false,
        };
        is_due || self.epoch < position.epoch()
    }

    /// About as much log as is quicker to fetch and execute than a checkpoint is.
    pub fn worth_in_log(&self, cx: &Context) -> u64 {
        cx.settings.checkpoint_bytes.max(self.state_bytes)
    }

    /// The member in `seat` lacks `bytes` of the log. If that is much, the checkpoint that is under way is
    /// hurried, or the next is asked for now if the last would leave it much.
    pub fn hasten(&mut self, cx: &Context, position: &Position, seat: usize, bytes: u64) {
        let (now, much) = (cx.now.monotonic, 2 * self.worth_in_log(cx));
        let needs_next = self.ordered_bytes > much;
        if bytes > much
            && (needs_next || !matches!(self.progress, Progress::Idle))
            && self.hurried[seat].is_none_or(|(_, at)| now >= at + EARLY_GAP)
        {
            self.hurried[seat] = Some((position.checkpoint + u64::from(needs_next), now));
        }
    }

    /// Asks for the next one now, however short the log is.
    pub fn ask_early(&mut self, cx: &Context, position: &Position) {
        self.hurried[cx.me.index()] = Some((position.checkpoint + 1, cx.now.monotonic));
    }

    fn is_hurried(&self, number: u64) -> bool {
        self.hurried.iter().flatten().any(|(hurried, _)| *hurried == number)
    }

    /// Until when `seat` had better wait for a fresh checkpoint than fetch the saved one, and then that too.
    pub fn fresh_by(&self, seat: usize) -> Option<Micros> {
        let saved = self.saved.as_ref().map_or(0, Saved::number);
        let (_, since) = self.hurried[seat].filter(|(number, _)| *number > saved)?;
        let has_begun = !matches!(self.progress, Progress::Idle);
        Some(since + if has_begun { SAVED_WITHIN } else { BEGINS_WITHIN })
    }

    /// Freezes the state and encodes it in the background. A member whose job or disk is still busy
    /// with the checkpoint before leaves this one out. One that has paused, as it does while it
    /// replays its log, drops the older.
    pub fn begin(
        &mut self,
        cx: &mut Context,
        order: &Order,
        freeze: impl FnOnce() -> Box<dyn Iterator<Item = Bytes> + Send>,
    ) {
        (self.ordered_bytes, self.epoch) = (0, order.position().epoch());
        let lacks_votes = matches!(self.progress, Progress::Voting(..));
        self.unsaved = if lacks_votes { MAX_UNSAVED.min(self.unsaved + 1) } else { 0 };
        if !matches!(self.progress, Progress::Encoding | Progress::Saving(..)) {
            let (position, committee) = (order.position().clone(), order.committee().clone());
            self.encode(cx, Encoder::new(freeze(), position, committee).into());
        }
    }

    fn encode(&mut self, cx: &mut Context, mut encoder: Box<Encoder>) {
        self.progress = Progress::Encoding;
        let is_hurried = self.is_hurried(encoder.draft.manifest.number());
        let bytes = cx.settings.checkpoint_bytes / if is_hurried { HURRIED_STEPS } else { STEPS };
        cx.run_job(move || {
            let chunks = encoder.step(bytes);
            Encoded(encoder, chunks)
        });
    }

    pub fn on_encoded(&mut self, cx: &mut Context, Encoded(encoder, chunks): Encoded) {
        let (id, pause) = (encoder.draft.manifest.number(), total_size(&chunks) / BYTES_PER_PAUSE);
        chunks.into_iter().for_each(|chunk| cx.disk(DiskOp::StageChunk { id, chunk }));
        self.progress = if encoder.is_done() {
            self.state_bytes = encoder.size;
            Progress::Voting(encoder.draft.into(), Vec::new())
        } else {
            Progress::Pausing(encoder, cx.now.monotonic + pause)
        };
    }

    /// Goes on after a pause, which is longer if the member `is_behind`.
    pub fn resume_encoding(&mut self, cx: &mut Context, is_behind: bool) {
        let extra = if is_behind { PAUSE_WHEN_BEHIND } else { 0 };
        match std::mem::take(&mut self.progress) {
            Progress::Pausing(encoder, until)
                if self.is_hurried(encoder.draft.manifest.number()) || cx.is_due(until + extra) =>
            {
                self.encode(cx, encoder)
            }
            other => self.progress = other,
        }
    }

    /// Signs this member's draft once history is `certified` and durable that far, and saves it once two
    /// others have signed the same. It has no use for one that the checkpoint being `fetched` covers.
    pub fn vote(&mut self, cx: &mut Context, order: &Order, certified: Height, fetched: u64) {
        let Progress::Voting(draft, _) = &self.progress else { return };
        let number = draft.manifest.number();
        if fetched >= number || self.saved.as_ref().is_some_and(|s| s.number() >= number) {
            self.progress = Progress::Idle;
        } else if self.own_vote.is_some_and(|vote| vote.checkpoint == number) {
            self.count_votes(cx);
        } else if order.has_heard_the_group()
            && certified >= draft.manifest.position.height
            && draft.committee.key(cx.me) == Some(cx.key.public())
        {
            // After a crash it may jump to this checkpoint, and then runs none of those commits again.
            if self.sync_done != number {
                if std::mem::replace(&mut self.sync_asked, number) != number {
                    cx.disk(DiskOp::SyncHistory(number));
                }
                return;
            }
            let signature = cx.key.sign(&draft.manifest.message(&cx.network));
            let vote = *self.own_vote.insert(CheckpointVote { checkpoint: number, signature });
            cx.others().iter().for_each(|seat| cx.send(seat, Body::CheckpointVote(vote)));
            self.count_votes(cx);
        }
    }

    pub fn on_history_synced(&mut self, number: u64) {
        self.sync_done = number;
    }

    /// Any one signer may retire, and two present members must then still stand behind it (T7).
    fn count_votes(&mut self, cx: &mut Context) {
        let (Progress::Voting(draft, agreed), Some(own)) = (&mut self.progress, self.own_vote)
        else {
            return;
        };
        let agrees = |(seat, vote): (Seat, &mut Option<CheckpointVote>)| {
            let vote = vote.take_if(|vote| vote.checkpoint == own.checkpoint)?;
            if agreed.iter().any(|(by, _)| *by == seat) {
                return None;
            }
            let same = draft
                .committee
                .key(seat)?
                .verify(&draft.manifest.message(&cx.network), &vote.signature);
            if !same {
                tracing::warn!(%seat, checkpoint = own.checkpoint, "a member signed a different checkpoint");
            }
            same.then_some((seat, vote))
        };
        let more = Vec::from_iter(Seat::ALL.into_iter().zip(&mut self.votes).filter_map(agrees));
        agreed.extend(more);
        if 1 + agreed.len() + self.waived_votes >= QUORUM {
            let (by, second) = agreed.remove(0);
            let second = (by, second.signature);
            let (manifest, signatures) = (draft.manifest.clone(), [(cx.me, own.signature), second]);
            let offer = Offer { manifest, signatures };
            cx.disk(DiskOp::SaveStaged {
                id: own.checkpoint,
                manifest: codec::encode(&offer).into(),
                log_from: cx.log.after(&offer.manifest.position).0,
            });
            self.progress = Progress::Saving(Box::new(offer), std::mem::take(agreed));
        }
    }

    /// The checkpoint `number` is on disk. Returns whether that is this member's own.
    pub fn on_saved(&mut self, cx: &mut Context, number: u64) -> bool {
        match std::mem::take(&mut self.progress) {
            Progress::Saving(offer, further) if offer.manifest.number() == number => {
                cx.counters.checkpoints_saved += 1;
                // The log goes back to the checkpoint before: for members that were away a short
                // while, and in case this one is damaged.
                if let Some(previous) = self.saved.replace(Saved::new(*offer)) {
                    prune_log(cx, previous.offer.manifest.position);
                }
                further.into_iter().for_each(|(by, vote)| self.keep_vote(cx, by, vote));
                true
            }
            other => {
                self.progress = other;
                false
            }
        }
    }

    /// The disk had no room for it, so the one before stands, with its log.
    pub fn on_left_out(&mut self, number: u64) {
        if matches!(&self.progress, Progress::Saving(offer, _) if offer.manifest.number() == number)
        {
            self.progress = Progress::Idle;
        }
    }

    /// Writes a checkpoint from the others to disk.
    fn save_fetched(&mut self, cx: &mut Context, offer: &Offer, chunks: Vec<Bytes>) {
        self.state_bytes = total_size(&chunks);
        cx.disk(DiskOp::SaveCheckpoint(SavedCheckpoint {
            id: offer.manifest.number(),
            manifest: codec::encode(offer).into(),
            chunks,
            log_from: cx.log.after(&offer.manifest.position).0,
        }));
    }

    /// This member has jumped to the others' checkpoint at `position`.
    pub fn jumped(&mut self, position: &Position) {
        (self.ordered_bytes, self.epoch) = (0, position.epoch());
    }

    /// A checkpoint from the others is on disk, and this member `has_jumped` to it or was past it.
    fn fetched(&mut self, cx: &mut Context, offer: Offer, has_jumped: bool) {
        if has_jumped {
            cx.counters.checkpoints_fetched += 1;
            prune_log(cx, offer.manifest.position.clone());
        }
        self.saved = Some(Saved::new(offer));
    }
}

fn prune_log(cx: &mut Context, base: Position) {
    let prune = cx.log.prune(base);
    cx.disk(prune);
}
