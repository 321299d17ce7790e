//! Sealed requests, and what members say in order to open them (J).

use crate::{
    ActionId, Bytes, Checks, Committee, Digest, Domain, GroupId, NetworkId, PublicKey, SEATS, Seat,
    Signature, Tag, Verifiable, limits,
};
use serde::{Deserialize, Serialize};

/// A signed request that no one member of its group can read (J1).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub group: GroupId,
    /// The epoch whose [`Locks`] it was sealed with.
    pub epoch: u32,
    pub sealer: PublicKey,
    pub nonce: Tag,
    /// The ids of the request's actions, by which its answers find their way back.
    pub ids: Vec<ActionId>,
    pub body: Bytes,
}

/// The sealer signs, or a spoilt copy would get the real one's key given out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedSeal {
    pub seal: Seal,
    pub signature: Signature,
}

impl Seal {
    pub fn message(&self, network: &NetworkId) -> Vec<u8> {
        Domain::Seal.message(network, self)
    }

    /// Names all that its key depends on.
    pub fn name(&self) -> Digest {
        Digest::of(&[&self.sealer.0[..], &self.nonce.0].concat())
    }

    pub fn is_for(&self, committee: &Committee) -> bool {
        (self.group, self.epoch) == (committee.group(), committee.epoch())
    }

    pub fn within_limits(&self) -> bool {
        (1..=limits::MAX_ACTIONS).contains(&self.ids.len())
            && self.ids.iter().all(|id| id.group == self.group)
            && self.body.len() <= limits::MAX_SEALED_BYTES
    }
}

impl Verifiable for SignedSeal {
    fn queue(&self, checks: &mut Checks<'_>) -> bool {
        let message = self.seal.message(checks.network());
        checks.push(self.seal.sealer, message, self.signature);
        self.seal.within_limits()
    }
}

/// A group's four public keys for one epoch. Every member but `j` holds the secret of key `j` (J2).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Locks {
    pub group: GroupId,
    pub epoch: u32,
    pub keys: [PublicKey; SEATS],
}

/// Locks that two members have signed, so that an honest one vouches for them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedLocks {
    pub locks: Locks,
    pub signatures: [(Seat, Signature); 2],
}

impl Locks {
    pub fn message(&self, network: &NetworkId) -> Vec<u8> {
        Domain::Locks.message(network, self)
    }

    pub fn is_by(
        &self,
        network: &NetworkId,
        committee: &Committee,
        (seat, signature): &(Seat, Signature),
    ) -> bool {
        (self.group, self.epoch) == (committee.group(), committee.epoch())
            && committee.key(*seat).is_some_and(|key| key.verify(&self.message(network), signature))
    }
}

impl SignedLocks {
    pub fn verify(&self, network: &NetworkId, committee: &Committee) -> bool {
        self.signatures[0].0 != self.signatures[1].0
            && self.signatures.iter().all(|signed| self.locks.is_by(network, committee, signed))
    }
}

/// A member's own word on sealing. The block that holds it says whose it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unsealing {
    Deal(Box<Deal>),
    /// Its signature on this epoch's [`Locks`].
    Vouch(u32, Signature),
    /// For each seal, by name, the three parts of its key that this member holds, in order (J3).
    Parts(Vec<(Digest, [Tag; SEATS - 1])>),
    /// No member says this, and a block that holds it is void. The replica puts it between the
    /// rounds of one commit, since a later round may know what an earlier one's seals hold (J4).
    NextRound,
    /// Ends a commit with the keys of its seals, by name. No block may hold it either.
    Keys(std::collections::BTreeMap<Digest, Digest>),
    /// The member has inputs that wait for the next wave, and a claim may be among them (J9).
    More,
}

/// A secret for one lock, encrypted to each seat that may hold it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deal {
    pub epoch: u32,
    pub lock: Seat,
    pub key: PublicKey,
    /// Zero in the place of `lock`.
    pub secrets: [Digest; SEATS],
}
