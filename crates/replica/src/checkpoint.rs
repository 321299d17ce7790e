//! Checkpoints and their certificates (K3).

use std::sync::Arc;

use bytes::Bytes;
use harbourline_types::{
    Committee, Digest, Domain, GroupId, Micros, NetworkId, SEATS, Seat, Signature, Verifier,
};
use serde::{Deserialize, Serialize};

use crate::position::Position;

/// Names a whole state: the ordering's position and the hash of each chunk of the machine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub group: GroupId,
    pub position: Position,
    pub chunks: Vec<Digest>,
}

impl Manifest {
    pub fn number(&self) -> u64 {
        self.position.checkpoint
    }

    pub fn message(&self, network: &NetworkId) -> Vec<u8> {
        Domain::Checkpoint.message(network, self)
    }
}

/// The sender's signature on its manifest of a checkpoint. It signs only once it holds the
/// certificate of every header before, so nobody who starts from there is needed to sign them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CheckpointVote {
    pub checkpoint: u64,
    pub signature: Signature,
}

/// A manifest that two members signed, so that one honest member vouches for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub manifest: Manifest,
    pub signatures: [(Seat, Signature); 2],
}

impl Offer {
    /// The committee at the checkpoint, if this is a certified checkpoint of `group`.
    pub fn verify(&self, group: GroupId, verifier: &mut Verifier) -> Option<Arc<Committee>> {
        let committee = verifier.committee(group, &self.manifest.position.lineage)?;
        let message = self.manifest.message(verifier.genesis().id());
        let signed = |(seat, signature): &(Seat, Signature)| {
            committee.key(*seat).is_some_and(|key| key.verify(&message, signature))
        };
        let distinct = self.signatures[0].0 != self.signatures[1].0;
        (self.manifest.group == group && distinct && self.signatures.iter().all(signed))
            .then_some(committee)
    }
}

/// This member's own checkpoint, before it is certified. Its chunks are set aside on disk.
pub struct Draft {
    pub manifest: Manifest,
    pub committee: Arc<Committee>,
}

/// A frozen state that is encoded a step at a time, so that it never takes much of a core or of
/// memory, and other jobs can run between the steps.
pub struct Encoder {
    pub draft: Draft,
    /// Bytes encoded so far.
    pub size: u64,
    /// `None` once all is encoded.
    rest: Option<Box<dyn Iterator<Item = Bytes> + Send>>,
}

impl Encoder {
    pub fn new(
        snapshot: Box<dyn Iterator<Item = Bytes> + Send>,
        position: Position,
        committee: Arc<Committee>,
    ) -> Encoder {
        let manifest = Manifest { group: committee.group(), position, chunks: Vec::new() };
        Encoder { draft: Draft { manifest, committee }, size: 0, rest: Some(snapshot) }
    }

    /// The next chunks, up to the one that passes `bytes`.
    pub fn step(&mut self, bytes: u64) -> Vec<Bytes> {
        let (mut chunks, until) = (Vec::new(), self.size + bytes);
        while self.size <= until {
            let Some(chunk) = self.rest.as_mut().and_then(Iterator::next) else {
                self.rest = None;
                break;
            };
            self.draft.manifest.chunks.push(Digest::of(&chunk));
            self.size += chunk.len() as u64;
            chunks.push(chunk);
        }
        chunks
    }

    pub fn is_done(&self) -> bool {
        self.rest.is_none()
    }
}

/// How far this member has come with the latest checkpoint.
#[derive(Default)]
pub enum Progress {
    #[default]
    Idle,
    Encoding,
    /// The next step of encoding starts at this time.
    Pausing(Box<Encoder>, Micros),
    Voting(Box<Draft>),
    Saving(Box<Offer>),
}

#[derive(Default)]
pub struct Checkpoints {
    pub progress: Progress,
    /// The newest checkpoint on disk.
    pub saved: Option<Offer>,
    pub own_vote: Option<CheckpointVote>,
    /// The others' latest votes, until they are checked.
    pub votes: [Option<CheckpointVote>; SEATS],
    /// Bytes of blocks ordered since the last checkpoint began.
    pub ordered_bytes: u64,
    /// The size of the last checkpoint.
    pub state_bytes: u64,
    /// After which checkpoint this member last asked for the next one early, and when.
    pub early: Option<(u64, Micros)>,
}

impl Checkpoints {
    pub fn can_begin(&self) -> bool {
        matches!(self.progress, Progress::Idle | Progress::Voting(_))
    }
}

pub fn total_size(chunks: &[Bytes]) -> u64 {
    chunks.iter().map(|chunk| chunk.len() as u64).sum()
}
