//! Checks the commits that another member has sent for a gap (K5).

use harbourline_types::codec::{self, Frame};
use harbourline_types::{
    Bytes, Digest, Genesis, GroupId, Handover, Header, Height, PeerId, QUORUM, Roster,
    SignedHeader, StoredCommit, Verifier,
};
use std::ops::Range;
use std::sync::Arc;

/// Commits from the top of `heights` down, as they came.
pub struct Page {
    pub genesis: Arc<Genesis>,
    pub group: GroupId,
    /// The group's handovers so far.
    pub lineage: Vec<Handover>,
    pub heights: Range<Height>,
    /// The digest of the top header. It is unknown only below history that no member has.
    pub top: Option<Digest>,
    pub commits: Vec<Bytes>,
}

/// A background job's result.
pub enum Checked {
    /// The lowest header, and the commits from there up.
    Genuine(Header, Vec<Bytes>),
    /// Retired keys are among the top header's signers, so a second member must send the same.
    Unanchored {
        /// Its height and digest.
        top: (Height, Digest),
        /// The digest of the header below, if two present members signed. One is honest, and though it
        /// may have signed a wrong guess in formats 2 to 4, a guess follows a decided header.
        below: Option<Digest>,
    },
    Forged,
}

impl Page {
    pub fn check(self) -> Checked {
        let Some((signed, commits)) = self.genuine() else { return Checked::Forged };
        let (Some(top), Some(lowest)) = (signed.first(), signed.last()) else {
            return Checked::Forged;
        };
        let (present, header) = (self.present_signers(top), top.header);
        if self.top.is_some() || present == QUORUM {
            return Checked::Genuine(lowest.header, commits);
        }
        Checked::Unanchored {
            top: (header.height, header.digest(self.genesis.id())),
            below: (present == QUORUM - 1).then_some(header.previous),
        }
    }

    /// How many of a valid header's signers still hold their seats.
    fn present_signers(&self, signed: &SignedHeader) -> usize {
        let [then, now] = [&signed.lineage[..], &self.lineage].map(|lineage| {
            let mut roster = Roster::default();
            roster.set(lineage);
            let key = |seat| Some(roster.member(&self.genesis, PeerId::new(self.group, seat))?.key);
            signed.signatures.map(|(seat, _)| key(seat))
        });
        then.iter().zip(&now).filter(|(then, now)| then == now).count()
    }

    /// The chain shows that the records are the group's. The signatures are checked too, since clients
    /// will be given them.
    fn genuine(&self) -> Option<(Vec<Arc<SignedHeader>>, Vec<Bytes>)> {
        let (mut signed, mut encoded) = (Vec::new(), Vec::new());
        let (mut heights, mut expected) = (self.heights.clone(), self.top);
        for bytes in &self.commits {
            let commit: StoredCommit = Frame::new(bytes).only().ok()?;
            let header = commit.header.header;
            let follows = (header.group, header.height) == (self.group, heights.next_back()?)
                && expected.is_none_or(|digest| digest == header.digest(self.genesis.id()))
                && self.lineage.starts_with(&commit.header.lineage);
            expected = Some(follows.then_some(header.previous)?);
            encoded.push(codec::encode(&commit).into());
            commit.is_true().then_some(())?;
            signed.push(commit.header);
        }
        encoded.reverse();
        Verifier::new(self.genesis.clone()).all_valid(&signed).then_some((signed, encoded))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{Record, fixture};

    #[test]
    fn only_the_commits_that_the_anchor_leads_to_pass_with_their_records_and_signatures() {
        let (genesis, group) = (fixture::small_network(2, 1, 1).0, GroupId(1));
        let digest = |commit: &StoredCommit| commit.header.header.digest(genesis.id());
        let certify = |height, time, previous| {
            let records = vec![Record::Gone(Vec::new()); 2];
            fixture::certify(&genesis, (group, height, time), previous, &records).stored
        };
        let first = certify(1, 5, Digest::ZERO);
        let second = certify(2, 6, digest(&first));
        let passes = |commits: &[&StoredCommit]| {
            let commits = commits.iter().map(|commit| codec::encode(commit).into()).collect();
            let (genesis, lineage, top) = (genesis.clone(), Vec::new(), Some(digest(&second)));
            let page = Page { genesis, group, lineage, heights: 1..3, top, commits };
            matches!(page.check(), Checked::Genuine(..))
        };
        assert!(passes(&[&second, &first]) && passes(&[&second]));
        assert!(!passes(&[]) && !passes(&[&first]) && !passes(&[&second, &first, &first]));

        let rival = certify(1, 4, Digest::ZERO);
        assert!(!passes(&[&second, &rival]) && !passes(&[&certify(2, 6, digest(&rival)), &rival]));
        let (mut short, mut unsigned) = (second.clone(), second.clone());
        short.records.pop();
        Arc::make_mut(&mut unsigned.header).signatures = first.header.signatures;
        assert!(!passes(&[&short]) && !passes(&[&unsigned]));
    }

    #[test]
    #[should_panic(expected = "its one keeper cannot pass it on")]
    fn known_issue_history_below_a_hole_is_not_taken_from_one_keeper_once_its_signers_are_replaced()
    {
        let (genesis, group) = (fixture::small_network(2, 1, 1).0, GroupId(1));
        let mut members = fixture::Succession::new(&genesis, group);
        let first = members.certify((1, 5), Digest::ZERO, &[Record::Gone(Vec::new())]).stored;
        [0, 1].into_iter().for_each(|seat| members.replace(harbourline_types::Seat(seat), 1));
        let (lineage, commits) = (members.lineage().to_vec(), vec![codec::encode(&first).into()]);
        let checked = Page { genesis, group, lineage, heights: 1..2, top: None, commits }.check();
        assert!(!matches!(checked, Checked::Forged));
        assert!(matches!(checked, Checked::Genuine(..)), "its one keeper cannot pass it on");
    }
}
