//! What a group orders about members: its own, and those of other groups.

use crate::{
    Committee, Digest, Domain, GroupId, Handover, Height, Member, NetworkId, SEATS, Seat,
    SecretKey, Signature,
};
use serde::{Deserialize, Serialize};

/// An input about members. All but a consent and a motion are the word of the member that orders them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Membership {
    Consent(Box<SignedConsent>),
    /// Answers the roll call that comes before a handover (T5).
    Present,
    /// Another group's handovers, to be pinned (T1).
    Lineage(Vec<Handover>),
    /// The header that this member's history has at a height, if any (T4).
    Vouch {
        height: Height,
        header: Option<Digest>,
    },
    /// To whom this member would show all of the group's accounts. It replaces its last word (A4).
    Disclosure(crate::Disclosure),
    /// When this member would switch to the next format, if ever. It replaces its last word (V1).
    Upgrade(Option<crate::Millis>),
    Motion(Box<crate::SignedMotion>),
    /// As `Present`, from a member that holds evidence against this seat.
    PresentBesideLiar(Seat),
    /// How far this member finds that its group must save disk space. It replaces its last word (K6).
    MustSaveSpace(Shortage),
    /// The bids that this member's history says were to end, as format 7's ledger came to its end (D25).
    Passed(Vec<crate::ActionId>),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Shortage {
    #[default]
    None,
    /// The group starts no new business.
    Short,
    /// Half of a member's reserve is gone too. The rest is for the cancels of owners with funds.
    Grave,
    /// Three quarters are gone. The rest is for what finds something to take back.
    Dire,
}

/// An operator's word on who should hold a seat. It takes the place of its last on that seat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Consent {
    pub group: GroupId,
    pub by: Seat,
    /// One more than that of the last consent by this seat, so that none can be played again.
    pub sequence: u64,
    pub seat: Seat,
    /// `None` withdraws.
    pub candidate: Option<Member>,
    /// Whether the operator has just found the candidate's peer running.
    pub is_running: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedConsent {
    pub consent: Consent,
    pub signature: Signature,
}

impl Consent {
    pub fn sign(self, network: &NetworkId, key: &SecretKey) -> SignedConsent {
        SignedConsent {
            signature: key.sign(&Domain::Consent.message(network, &self)),
            consent: self,
        }
    }
}

impl SignedConsent {
    /// Whether the holder of its seat in `committee` signed it.
    pub fn is_by(&self, network: &NetworkId, committee: &Committee) -> bool {
        let message = Domain::Consent.message(network, &self.consent);
        let key =
            committee.key(self.consent.by).filter(|_| self.consent.group == committee.group());
        key.is_some_and(|key| key.verify(&message, &self.signature))
    }
}

/// The consents that stand in a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidates {
    /// The sequence number of each seat's last consent.
    pub sequences: [u64; SEATS],
    pub all: Vec<Candidate>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    pub seat: Seat,
    pub member: Member,
    pub approved_by: Vec<Seat>,
    /// Whether the group has settled on it, so that withdrawing comes too late.
    pub is_chosen: bool,
}
