//! What a group signs as it passes from one format to the next (V).
//!
//! Two releases read these bytes, so their encoding never changes.

use crate::{
    Digest, Domain, FillId, GroupId, Handover, Height, Millis, NetworkId, RecordRef, Rules,
    Signatures, Verifier, codec,
};
use serde::{Deserialize, Serialize};

/// A member that stages this time agrees to any other.
pub const AT_ONCE: Millis = 0;

/// Names the state in which one format left a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Export {
    pub group: GroupId,
    /// The rules that go on from it.
    pub rules: Rules,
    pub lineage: Vec<Handover>,
    /// The height and digest of the last header.
    pub height: Height,
    pub previous: Digest,
    pub time: Millis,
    /// See [`Export::digest_of`].
    pub rows: Digest,
    /// An export counts only with [`Export::WHOLE`].
    pub mark: Vec<u8>,
}

impl Export {
    /// Release 0.6.0 signs an export that lacks the panel, for the same rules and height. It has no mark.
    pub const WHOLE: [u8; 1] = [1];

    pub fn message(&self, network: &NetworkId) -> Vec<u8> {
        Domain::Export.message(network, self)
    }

    /// Names the rows by the digests of their chunks.
    pub fn digest_of(chunks: &[Digest]) -> Digest {
        Digest::of(&codec::encode(chunks))
    }

    /// The number of the checkpoint that `rules` start from. It is above all that earlier rules reach.
    pub fn checkpoint_for(rules: Rules) -> u64 {
        u64::from(rules.0) << 32
    }
}

/// An export that three members have signed. Each honest one had its rows on disk by then.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedExport {
    pub export: Export,
    pub signatures: Signatures,
}

impl SignedExport {
    pub fn is_valid(&self, verifier: &mut Verifier) -> bool {
        let message = self.export.message(verifier.genesis().id());
        let committee = verifier.committee(self.export.group, &self.export.lineage);
        let signers = committee.and_then(|committee| committee.signers(&self.signatures));
        signers
            .is_some_and(|all| all.iter().all(|(key, signature)| key.verify(&message, signature)))
    }
}

/// A group's notice that all which follows in its stream is for a new format. A long one comes in several parts.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Upgraded {
    pub rules: Rules,
    /// The undecided fills of three or more groups for which it is Ready, and where it said so.
    pub readies: Vec<(FillId, Digest, RecordRef)>,
    /// Those in which it has yet to take its stance toward the receiver.
    pub stances_to_come: Vec<FillId>,
    pub is_last: bool,
}

impl Upgraded {
    /// Says that its sender has upgraded, in a way that the format before passes over.
    pub fn hail() -> Upgraded {
        Upgraded { rules: Rules::PREVIOUS, is_last: false, ..Upgraded::empty() }
    }

    /// The only part, if no fill is undecided.
    pub fn empty() -> Upgraded {
        let (readies, stances_to_come) = Default::default();
        Upgraded { rules: Rules::NEWEST, readies, stances_to_come, is_last: true }
    }
}
