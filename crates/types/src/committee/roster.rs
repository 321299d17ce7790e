//! What someone knows of every group's handovers, and what a signed header is worth in that light.

use crate::{
    Digest, Genesis, GroupId, Handover, Member, PeerId, QUORUM, Replacement, SignedHeader,
    Verifier, codec,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The lineage of each group that has left its first epoch. It is only ever extended (T1).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster(BTreeMap<GroupId, Vec<Handover>>);

/// How a lineage stands to the one that is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kinship {
    /// It is the same, or a beginning of it.
    Known,
    Later,
    /// It starts some epoch with another replacement. Only retired or faulty keys sign both.
    Rival,
}

/// What a header with valid signatures is worth (T2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Warrant {
    /// All of its signers still hold their seats.
    Present,
    /// One has been replaced. It is true unless that key and a liar have led a member astray that had
    /// not heard of the handover, or have completed a wrong guess of formats 2 to 5.
    Outgoing,
    /// Two or three have been replaced. It may be true history, or made up since.
    Retired,
    /// Its signers were never the group's members.
    Rival,
}

/// The group that `lineage` belongs to, unless it is empty.
pub fn group_of(lineage: &[Handover]) -> Option<GroupId> {
    lineage.first().map(|first| first.replacement.group)
}

/// Names a lineage, whichever three members approved each step.
pub fn lineage_digest(lineage: &[Handover]) -> Digest {
    Digest::of(&codec::encode(&replacements(lineage).collect::<Vec<_>>()))
}

fn replacements(lineage: &[Handover]) -> impl DoubleEndedIterator<Item = &Replacement> {
    lineage.iter().map(|handover| &handover.replacement)
}

/// How `lineage` stands to `known`, which is the same group's.
pub fn kinship(known: &[Handover], lineage: &[Handover]) -> Kinship {
    if replacements(known).zip(replacements(lineage)).any(|(ours, theirs)| ours != theirs) {
        Kinship::Rival
    } else if lineage.len() > known.len() {
        Kinship::Later
    } else {
        Kinship::Known
    }
}

fn holder<'a>(genesis: &'a Genesis, lineage: &'a [Handover], peer: PeerId) -> Option<&'a Member> {
    let last = replacements(lineage).rfind(|replacement| replacement.seat == peer.seat());
    last.map(|replacement| &replacement.member).or_else(|| genesis.member(peer))
}

impl Roster {
    pub fn lineage(&self, group: GroupId) -> &[Handover] {
        self.0.get(&group).map_or(&[], Vec::as_slice)
    }

    /// Each lineage that is not empty, by group.
    pub fn lineages(&self) -> impl Iterator<Item = &[Handover]> {
        self.0.values().map(Vec::as_slice)
    }

    pub fn epoch(&self, group: GroupId) -> u32 {
        self.lineage(group).len() as u32
    }

    /// The present holder of `peer`'s seat.
    pub fn member<'a>(&'a self, genesis: &'a Genesis, peer: PeerId) -> Option<&'a Member> {
        holder(genesis, self.lineage(peer.group()), peer)
    }

    pub fn kinship(&self, lineage: &[Handover]) -> Kinship {
        group_of(lineage).map_or(Kinship::Known, |group| kinship(self.lineage(group), lineage))
    }

    /// Adopts `lineage` if it extends the known one. `None` if it is news and does not verify.
    pub fn learn(&mut self, verifier: &mut Verifier, lineage: &[Handover]) -> Option<Kinship> {
        let kinship = self.kinship(lineage);
        if kinship != Kinship::Known {
            verifier.committee(group_of(lineage)?, lineage)?;
        }
        if kinship == Kinship::Later {
            self.set(lineage);
        }
        Some(kinship)
    }

    /// Adopts a lineage that has been verified, in place of whatever is known of its group.
    pub fn set(&mut self, lineage: &[Handover]) {
        self.0.extend(group_of(lineage).map(|group| (group, lineage.to_vec())));
    }

    /// Judges a header whose signatures are valid.
    pub fn warrant(&self, genesis: &Genesis, signed: &SignedHeader) -> Warrant {
        let (group, known) = (signed.header.group, self.lineage(signed.header.group));
        match kinship(known, &signed.lineage) {
            Kinship::Rival => Warrant::Rival,
            _ if signed.lineage.len() >= known.len() => Warrant::Present,
            _ => {
                let key =
                    |lineage, seat| Some(holder(genesis, lineage, PeerId::new(group, seat))?.key);
                let seats = signed.signatures.iter().map(|(seat, _)| *seat);
                let present = seats.filter(|seat| key(known, *seat) == key(&signed.lineage, *seat));
                match QUORUM - present.count() {
                    0 => Warrant::Present,
                    1 => Warrant::Outgoing,
                    _ => Warrant::Retired,
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{self, Succession};
    use crate::{Record, Seat};

    const GROUP: GroupId = GroupId(0);

    #[test]
    fn a_header_loses_its_warrant_once_one_of_its_signers_is_replaced() {
        let genesis = fixture::small_network(2, 1, 1).0;
        let (mut verifier, mut roster) = (Verifier::new(genesis.clone()), Roster::default());
        let mut group = Succession::new(&genesis, GROUP);
        let by_first_three = group.certify((1, 1), Digest::ZERO, &[Record::Gone(Vec::new())]);
        let warrants = [3, 0, 1].map(|seat| {
            group.replace(Seat(seat), 1);
            assert_eq!(roster.learn(&mut verifier, group.lineage()), Some(Kinship::Later));
            roster.warrant(&genesis, &by_first_three.stored.header)
        });
        assert_eq!(warrants, [Warrant::Present, Warrant::Outgoing, Warrant::Retired]);
    }

    #[test]
    fn a_known_lineage_yields_to_no_rival_and_no_forgery() {
        let genesis = fixture::small_network(2, 1, 1).0;
        let (mut verifier, mut roster) = (Verifier::new(genesis.clone()), Roster::default());
        let [mut real, mut rival] = [(); 2].map(|()| Succession::new(&genesis, GROUP));
        real.replace(Seat(0), 1);
        Seat::ALL.into_iter().for_each(|seat| rival.replace(seat, 2));
        roster.learn(&mut verifier, real.lineage());
        let before = roster.clone();

        assert_eq!(roster.learn(&mut verifier, rival.lineage()), Some(Kinship::Rival));
        let commit = rival.certify((1, 1), Digest::ZERO, &[Record::Gone(Vec::new())]);
        assert_eq!(roster.warrant(&genesis, &commit.stored.header), Warrant::Rival);
        real.replace(Seat(1), 1);
        let mut forged = real.lineage().to_vec();
        forged[1].replacement.member.address.push('0');
        assert_eq!(roster.learn(&mut verifier, &forged), None);
        assert_eq!(roster, before);
    }
}
