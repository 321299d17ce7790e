//! Checkpoints and their certificates (K3).

use std::sync::Arc;

use harbourline_types::{
    Committee, Digest, Domain, GroupId, NetworkId, SEATS, Seat, Signature, Verifier,
};
use serde::{Deserialize, Serialize};

use crate::mates::Mates;
use crate::order::{Position, Seats};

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
        match self.as_export() {
            Some(export) => export.message(network),
            None => Domain::Checkpoint.message(network, self),
        }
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
    /// Those of its signers who still hold their seats.
    pub fn present_signers(&self, mates: &Mates) -> Seats {
        let changed = mates.changed_since(self.manifest.position.epoch());
        let signers = self.signatures.iter().map(|(seat, _)| seat.index());
        signers.filter(|seat| *seat < SEATS && !changed.contains(*seat)).collect()
    }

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
