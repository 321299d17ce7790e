//! Sealed requests, and what members say in order to open them (J).

use crate::{
    Action, ActionId, Bytes, Checks, Committee, Digest, Domain, GroupId, NetworkId, PublicKey,
    Request, Rules, SEATS, Seat, Signature, Tag, Verifiable, limits,
};
use harbourline_flow::Derived;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Starts every seal. It is no group's number.
const MARK: GroupId = GroupId(u16::MAX);
/// The work that one slot of a block pays for, and that of an action other than a sweep.
const SLOT_WORK: usize = 256;
const ACTION_WORK: usize = 32;

/// A request that no one member of its group can read (J1).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seal {
    pub form: SealForm,
    pub group: GroupId,
    /// The epoch whose [`Locks`] it was sealed with.
    pub epoch: u32,
    pub sealer: PublicKey,
    pub nonce: Tag,
    /// The ids of the request's actions, by which its answers find their way back.
    pub ids: Vec<ActionId>,
    pub body: Bytes,
    pub known: KnownHashes,
}

/// Once a seal has been named or checked, only a clone may be changed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KnownHashes {
    name: Derived<Digest>,
    envelope: Derived<Tag>,
}

/// Who signs a seal. `slots` is the room that it takes in a block, which lets it run at once (J4).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SealForm {
    /// The sealer signs, and the request inside has a signature of its own.
    Wrapped { slots: u8 },
    /// The trader's one signature is for the seal and for the request with the digest `content`.
    Covered { slots: u8, signer: PublicKey, content: Digest },
}

/// What anyone needs, beside a request, to check the signature that it shared with its seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cover {
    pub envelope: Tag,
    /// Keeps a member from testing guesses at the request against its digest.
    pub salt: Tag,
}

impl Cover {
    /// The digest of a request that has no cover yet.
    pub fn content(salt: Tag, request: &Request) -> Digest {
        Digest::of_value(&(salt, request))
    }

    pub fn message(network: &NetworkId, envelope: Tag, content: Digest) -> Vec<u8> {
        Domain::Seal.message(network, &(envelope, content))
    }
}

/// It is signed, or a spoilt copy would get the real one's key given out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedSeal {
    pub seal: Seal,
    pub signature: Signature,
}

impl Seal {
    /// The slots that a seal needs for `request`. A sweep has at most two groups for each leg.
    pub fn slots_for(request: &Request) -> u8 {
        let work = |(_, action): &(u64, Action)| match action {
            Action::Sweep { legs, .. } => {
                2 * legs.len() * legs.iter().map(|leg| 1 + leg.offers.len() / 2).sum::<usize>()
            }
            _ => ACTION_WORK,
        };
        let work: usize = request.actions.iter().map(work).sum();
        work.div_ceil(SLOT_WORK).clamp(1, u8::MAX.into()) as u8
    }

    pub fn slots(&self) -> u8 {
        let (SealForm::Wrapped { slots } | SealForm::Covered { slots, .. }) = self.form;
        slots.max(1)
    }

    /// The key that signs it.
    pub fn signer(&self) -> PublicKey {
        if let SealForm::Covered { signer, .. } = self.form { signer } else { self.sealer }
    }

    /// Its digest, as a [`Cover`] has it.
    pub fn envelope(&self) -> Tag {
        let envelope = Tag::of(&Digest::of_value(self).0);
        _ = self.known.envelope.set(envelope);
        envelope
    }

    /// The same for a seal that is in a block, which this member may have checked. No verdict rests on it.
    pub fn known_envelope(&self) -> Tag {
        self.known.envelope.get().copied().unwrap_or_else(|| self.envelope())
    }

    pub fn message(&self, network: &NetworkId) -> Vec<u8> {
        match self.form {
            SealForm::Covered { content, .. } => Cover::message(network, self.envelope(), content),
            SealForm::Wrapped { .. } => Domain::Seal.message(network, self),
        }
    }

    /// Names all that its key depends on. Only its signer can make another seal of this name.
    pub fn name(&self) -> Digest {
        let name = || {
            let mut bytes = [0; 80];
            bytes[..32].copy_from_slice(&self.sealer.0);
            bytes[32..48].copy_from_slice(&self.nonce.0);
            bytes[48..].copy_from_slice(&self.signer().0);
            Digest::of(&bytes)
        };
        *self.known.name.get_or_init(name)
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

impl Serialize for Seal {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let common = (self.group, self.epoch, self.sealer, self.nonce, &self.ids, &self.body);
        (MARK, self.form, common).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Seal {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Seal, D::Error> {
        let (MARK, form, (group, epoch, sealer, nonce, ids, body)) =
            Deserialize::deserialize(from)?
        else {
            return Err(serde::de::Error::custom("a seal starts with its mark"));
        };
        Ok(Seal { form, group, epoch, sealer, nonce, ids, body, known: Default::default() })
    }
}

impl Verifiable for SignedSeal {
    fn queue(&self, checks: &mut Checks<'_>) -> bool {
        let message = self.seal.message(checks.network());
        checks.push(self.seal.signer(), message, self.signature);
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
        self.message_under(network, Rules::NEWEST)
    }

    /// The members of each format vouch anew, so this shows a group's rules. Format 5 did not name them.
    fn message_under(&self, network: &NetworkId, rules: Rules) -> Vec<u8> {
        match rules {
            Rules(..=5) => Domain::Locks.message(network, self),
            _ => Domain::Locks.message(network, &(self, rules)),
        }
    }

    pub fn is_by(
        &self,
        (network, rules): (&NetworkId, Rules),
        committee: &Committee,
        (seat, signature): &(Seat, Signature),
    ) -> bool {
        let message = self.message_under(network, rules);
        (self.group, self.epoch) == (committee.group(), committee.epoch())
            && committee.key(*seat).is_some_and(|key| key.verify(&message, signature))
    }
}

impl SignedLocks {
    /// Whether they are this format's.
    pub fn verify(&self, network: &NetworkId, committee: &Committee) -> bool {
        self.verify_under((network, Rules::NEWEST), committee)
    }

    pub fn verify_under(&self, format: (&NetworkId, Rules), committee: &Committee) -> bool {
        self.signatures[0].0 != self.signatures[1].0
            && self.signatures.iter().all(|signed| self.locks.is_by(format, committee, signed))
    }
}

/// A member's own word on sealing. The block that holds it says whose it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unsealing {
    Deal(Box<Deal>),
    /// Its signature on this epoch's [`Locks`].
    Vouch(u32, Signature),
    Parts(std::sync::Arc<Parts>),
    /// No member says this, and a block that holds it is void. The replica puts it between the
    /// rounds of one commit, since a later round may know what an earlier one's seals hold (J4).
    NextRound,
    /// Ends a commit with the keys of its seals, by name. No block may hold it either.
    Keys(std::collections::BTreeMap<Digest, Digest>),
    /// Means nothing since format 7. It stays so that no block of format 6 looks void (K7).
    More,
}

/// One member's parts of the keys of one commit's seals. They are of use only with another
/// member's for the same context (J3).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parts {
    /// Names the commit and its seals.
    pub context: Digest,
    /// For each lock that the member holds, in order.
    pub locks: [MaskedParts; SEATS - 1],
}

/// What one holder gives for one lock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaskedParts {
    /// The mask has a piece for each holder. These are the other two holders', in order.
    pub pieces: [Tag; 2],
    /// Tells the true mask from any other.
    pub check: Tag,
    /// The lock's part of each seal's key, under the mask.
    pub parts: Vec<Tag>,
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
