//! Evidence of lying as it is stored: a file that proves itself against the genesis file (K7).

use bytes::Bytes;
use harbourline_types::{Committee, Digest, Genesis, GroupId, Handover, Member, PeerId, Verifier};
use serde::{Deserialize, Serialize};

use crate::block::{Evidence, SignedHead, decode_inputs};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Accusation {
    pub evidence: Evidence,
    /// The group's handovers up to the blocks' epoch, which show who held the seat.
    pub lineage: Vec<Handover>,
    /// The block's encoded inputs, if they are what is wrong.
    #[serde(with = "hex")]
    pub inputs: Vec<u8>,
}

/// Why an [`Accusation`] proves nothing.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unproved {
    #[error("the handovers were not approved by the group")]
    Lineage,
    #[error("a block is not signed by the member that it names")]
    Signature,
    #[error("the blocks are not two different ones of one member for one round")]
    NoConflict,
    #[error("the inputs are not the block's")]
    OtherInputs,
    #[error("the block's inputs are valid")]
    ValidInputs,
}

impl Evidence {
    fn heads(&self) -> &[SignedHead] {
        match self {
            Evidence::Equivocation(heads) => &heads[..],
            Evidence::InvalidInputs(signed) => std::slice::from_ref(signed),
        }
    }

    /// The first block that it holds.
    pub fn block(&self) -> &SignedHead {
        &self.heads()[0]
    }

    /// Whether the key that lied holds the seat in `committee`. One of an epoch that is still to come counts.
    pub fn is_against(&self, genesis: &Genesis, committee: &Committee) -> bool {
        let (seat, lineage) = (self.culprit(), committee.lineage());
        let Some(earlier) = lineage.get(..self.block().head.epoch as usize) else { return true };
        let seated = earlier.iter().map(|it| &it.replacement).rfind(|new| new.seat == seat);
        let founder = genesis.member(PeerId::new(committee.group(), seat));
        seated.map(|new| &new.member).or(founder).map(|liar| liar.key) == committee.key(seat)
    }
}

impl Accusation {
    pub fn file_name(&self) -> String {
        let kind = match self.evidence {
            Evidence::Equivocation(_) => "equivocation",
            Evidence::InvalidInputs(_) => "invalid-inputs",
        };
        let head = &self.evidence.block().head;
        format!("epoch-{}-seat-{}-{kind}.json", head.epoch, head.author)
    }

    pub fn to_json(&self) -> Bytes {
        serde_json::to_vec(self).expect("evidence has a JSON form").into()
    }

    /// The member that it proves to have lied.
    pub fn culprit(&self, verifier: &mut Verifier) -> Result<Member, Unproved> {
        let (head, network) = (&self.evidence.block().head, *verifier.genesis().id());
        let committee = verifier.committee(head.group, &self.lineage).ok_or(Unproved::Lineage)?;
        if !self.evidence.heads().iter().all(|signed| signed.verify(&network, &committee)) {
            return Err(Unproved::Signature);
        }
        let flaw = match &self.evidence {
            Evidence::Equivocation(heads) => {
                let other = &heads[1].head;
                let conflict = (head.author, head.round) == (other.author, other.round)
                    && head.role().excludes(other.role())
                    && head.work.is_current() == other.work.is_current();
                (!conflict || head == other).then_some(Unproved::NoConflict)
            }
            _ if Digest::of(&self.inputs) != head.payload => Some(Unproved::OtherInputs),
            _ => decode_inputs(&self.inputs)
                .is_some_and(|inputs| verifier.all_valid(&inputs))
                .then_some(Unproved::ValidInputs),
        };
        flaw.map_or_else(|| Ok(committee.members()[head.author.index()].clone()), Err)
    }
}

/// The evidence in those of `files` that prove a member of `group` to have lied.
pub fn proved_by(files: &[Bytes], group: GroupId, verifier: &mut Verifier) -> Vec<Evidence> {
    let proofs = files.iter().filter_map(|file| serde_json::from_slice::<Accusation>(file).ok());
    let ours = proofs.filter(|proof| proof.evidence.block().head.group == group);
    ours.filter(|proof| proof.culprit(verifier).is_ok()).map(|proof| proof.evidence).collect()
}
