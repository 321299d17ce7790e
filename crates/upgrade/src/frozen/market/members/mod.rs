//! Who speaks for this group and for the others.

pub mod election;
pub mod inquiries;
pub mod succession;

use crate::frozen::version::added_in_2;
use election::Election;
use harbourline_types::{
    Approval, Digest, Genesis, GroupId, Handover, Kinship, Membership, Millis, Output, Reading,
    Replacement, Roster, Rule, SEATS, Seat, SignedHeader, Warrant, codec, group_of, lineage_digest,
};
use inquiries::Inquiries;
use serde::{Deserialize, Serialize};
use succession::Succession;

/// Signatures that one member's inputs can make a commit check. Any more have no effect.
const CHECKS_PER_COMMIT: u8 = 8;
/// A reading of handovers ends with the lineage that passes this size.
const READING_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Members {
    pub succession: Succession,
    #[serde(deserialize_with = "added_in_2")]
    pub election: Election,
    /// The other groups' handovers.
    #[serde(deserialize_with = "added_in_2")]
    pub pinned: Roster,
    #[serde(deserialize_with = "added_in_2")]
    pub inquiries: Inquiries,
    #[serde(deserialize_with = "added_in_2")]
    pub revision: u64,
    #[serde(skip)]
    pub checks: [u8; SEATS],
}

impl Members {
    /// The one replacement that members may sign in this epoch, if `seat` has yet to.
    pub fn to_approve(&self, seat: Seat) -> Option<&Replacement> {
        self.election.chosen().filter(|chosen| !self.succession.has(seat, chosen))
    }

    /// Whether another group's present members stand behind a header (T2).
    pub fn believes(&self, genesis: &Genesis, header: &SignedHeader) -> bool {
        self.pinned.warrant(genesis, header) == Warrant::Present
    }

    /// The pinned lineages that are not among those `known`.
    pub fn read_handovers(&self, known: &[Digest]) -> Reading {
        let mut bytes = 0;
        let fits = |lineage: &&[Handover]| {
            let before = bytes;
            bytes += codec::encode(lineage).len();
            before < READING_BYTES
        };
        let news = self.pinned.lineages().filter(|each| !known.contains(&lineage_digest(each)));
        Reading::Handovers(news.take_while(fits).map(<[_]>::to_vec).collect())
    }

    fn may_check(&mut self, author: Seat) -> bool {
        let checks = &mut self.checks[author.index()];
        *checks = checks.saturating_add(1);
        *checks <= CHECKS_PER_COMMIT
    }

    pub fn take(
        &mut self,
        (genesis, group): (&Genesis, GroupId),
        (author, input): (Seat, &Membership),
        out: &mut Output,
    ) {
        match input {
            Membership::Consent(signed) => {
                if self.election.is_next(&signed.consent) && self.may_check(author) {
                    let committee = self.succession.committee(genesis, group);
                    if signed.is_by(genesis.id(), committee) {
                        self.election.consent(committee, &signed.consent, out.time());
                        self.revision += 1;
                    }
                }
            }
            Membership::Present => {
                let committee = self.succession.committee(genesis, group);
                self.revision += u64::from(self.election.attend(committee, author, out.time()));
            }
            Membership::Lineage(lineage) => {
                if group_of(lineage) != Some(group)
                    && self.pinned.kinship(lineage) == Kinship::Later
                {
                    self.pinned.set(lineage);
                    self.revision += 1;
                }
            }
            Membership::Disclosure(_) => {}
            Membership::Vouch { height, header } => {
                self.inquiries.vouch(*height, (author, *header), out)
            }
        }
    }

    pub fn approve(
        &mut self,
        (genesis, group): (&Genesis, GroupId),
        (author, approval): (Seat, &Approval),
        out: &Output,
    ) {
        let is_due = self.to_approve(approval.by) == Some(&approval.replacement);
        if !out.rules().has(Rule::SafeHandovers) || is_due && self.may_check(author) {
            self.succession.approve(genesis, group, approval);
        }
    }

    /// Ends the commit, with the handover that it decided if there is one.
    pub fn conclude(&mut self, out: &mut Output) {
        self.checks = Default::default();
        self.inquiries.expire(out);
        if let Some(replacement) = self.succession.conclude(out) {
            self.election.begin_epoch(replacement);
            self.revision += 1;
        }
    }

    pub fn next_timer(&self) -> Option<Millis> {
        self.inquiries.next_timer()
    }
}
