//! Who speaks for a group, and how that changes.

mod lease;
mod membership;
mod roster;

pub use lease::USUAL_HANDOVER_GAP;
pub use membership::*;
pub use roster::*;

use crate::{Domain, GroupId, NetworkId, PublicKey, QUORUM, SEATS, Seat, Signature, limits};
use serde::{Deserialize, Serialize};

/// The holder of a seat.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub firm: String,
    pub key: PublicKey,
    /// `host:port`, where peers and binary clients connect.
    pub address: String,
}

/// The proposal to give `seat` to `member`, which starts `epoch`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Replacement {
    pub group: GroupId,
    pub epoch: u32,
    pub seat: Seat,
    pub member: Member,
}

impl Replacement {
    /// What a member of the epoch before signs to approve.
    pub fn message(&self, network: &NetworkId) -> Vec<u8> {
        Domain::Handover.message(network, self)
    }
}

/// Signatures by distinct seats, in ascending order of seat.
pub type Signatures = [(Seat, Signature); QUORUM];

/// A replacement that a quorum of the epoch before has approved.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Handover {
    pub replacement: Replacement,
    pub approvals: Signatures,
}

/// A group's members in one epoch, with the handovers that lead there from genesis.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committee {
    group: GroupId,
    members: [Member; SEATS],
    lineage: Vec<Handover>,
}

impl Committee {
    pub(crate) fn founding(group: GroupId, members: [Member; SEATS]) -> Committee {
        Committee { group, members, lineage: Vec::new() }
    }

    pub fn group(&self) -> GroupId {
        self.group
    }

    pub fn epoch(&self) -> u32 {
        self.lineage.len() as u32
    }

    pub fn members(&self) -> &[Member; SEATS] {
        &self.members
    }

    pub fn lineage(&self) -> &[Handover] {
        &self.lineage
    }

    /// The key in `seat`, if there is such a seat.
    pub fn key(&self, seat: Seat) -> Option<PublicKey> {
        self.members.get(seat.index()).map(|member| member.key)
    }

    /// Pairs each signature with its key; `None` unless the seats are real and ascending.
    pub fn signers(&self, signatures: &Signatures) -> Option<[(PublicKey, Signature); QUORUM]> {
        let valid = signatures.is_sorted_by(|a, b| a.0 < b.0)
            && signatures.iter().all(|(seat, _)| seat.index() < SEATS);
        valid.then(|| signatures.map(|(seat, sig)| (self.members[seat.index()].key, sig)))
    }

    /// Whether `replacement` could start the next epoch.
    pub fn admits(&self, replacement: &Replacement) -> bool {
        let Replacement { group, epoch, seat, member } = replacement;
        let key_is_free = |other: Seat| other == *seat || self.key(other) != Some(member.key);
        (*group, *epoch) == (self.group, self.epoch() + 1)
            && self.lineage.len() < limits::MAX_EPOCHS
            && seat.index() < SEATS
            && member.firm.len() + member.address.len() <= limits::MAX_MEMBER_TEXT
            && Seat::ALL.into_iter().all(key_is_free)
    }

    /// The committee after `handover`, or `None` if this one did not approve it.
    pub fn after(&self, network: &NetworkId, handover: &Handover) -> Option<Committee> {
        let replacement = &handover.replacement;
        let message = replacement.message(network);
        let signers = self.signers(&handover.approvals)?;
        if !self.admits(replacement) || !signers.iter().all(|(key, s)| key.verify(&message, s)) {
            return None;
        }
        Some(self.clone().after_verified(handover))
    }

    pub(crate) fn after_verified(mut self, handover: &Handover) -> Committee {
        self.members[handover.replacement.seat.index()] = handover.replacement.member.clone();
        self.lineage.push(handover.clone());
        self
    }
}
