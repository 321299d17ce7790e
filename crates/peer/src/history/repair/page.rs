//! Checks the commits that another member has sent for a gap (K5).

use super::Shelf;
use harbourline_types::codec::{self, Frame};
use harbourline_types::{
    Bytes, Digest, Genesis, GroupId, Handover, Header, Height, Roster, StoredCommit, Verifier,
    Warrant,
};
use std::ops::Range;
use std::sync::Arc;

/// Commits from the top of `heights` down, as they came.
pub struct Page {
    pub shelf: Shelf,
    pub genesis: Arc<Genesis>,
    pub group: GroupId,
    /// The group's handovers so far.
    pub lineage: Vec<Handover>,
    pub heights: Range<Height>,
    /// The digest of the top header. It is unknown only below headers that no member has.
    pub top: Option<Digest>,
    /// Whether they are from this member's own disk.
    pub is_own: bool,
    pub commits: Vec<Bytes>,
}

/// A background job's result.
pub enum Checked {
    /// The lowest header, and the commits from there up.
    Genuine(Header, Vec<Bytes>),
    /// Nothing proves the top header, so a second member must send the same height and digest.
    Unanchored((Height, Digest)),
    Forged,
}

/// What a page holds, from the top down.
struct Decoded {
    headers: Vec<Header>,
    entries: Vec<Bytes>,
    /// Whether the top header's signers all still hold their seats.
    is_warranted: bool,
}

impl Page {
    pub fn check(self) -> Checked {
        let decoded = if self.shelf == Shelf::History { self.commits() } else { self.headers() };
        let Some(Decoded { headers, mut entries, is_warranted }) = decoded else {
            return Checked::Forged;
        };
        let (true, Some(top), Some(lowest)) =
            (self.chain(&headers), headers.first(), headers.last())
        else {
            return Checked::Forged;
        };
        if !(self.top.is_some() || self.is_own || is_warranted) {
            return Checked::Unanchored((top.height, top.digest(self.genesis.id())));
        }
        entries.reverse();
        Checked::Genuine(*lowest, entries)
    }

    /// Whether each header is the one that the one above points back to.
    fn chain(&self, headers: &[Header]) -> bool {
        let (mut heights, mut expected) = (self.heights.clone(), self.top);
        headers.iter().all(|header| {
            let named = expected.replace(header.previous);
            (header.group, Some(header.height)) == (self.group, heights.next_back())
                && named.is_none_or(|digest| digest == header.digest(self.genesis.id()))
        })
    }

    fn headers(&self) -> Option<Decoded> {
        let headers = self.commits.iter().map(|bytes| Frame::new(bytes).only().ok());
        let headers: Vec<Header> = headers.collect::<Option<_>>()?;
        let entries = headers.iter().map(|header| codec::encode(header).into()).collect();
        Some(Decoded { headers, entries, is_warranted: false })
    }

    /// The chain shows that the records are the group's. The signatures are checked too, since clients
    /// will be given them.
    fn commits(&self) -> Option<Decoded> {
        let (mut signed, mut entries) = (Vec::new(), Vec::new());
        for bytes in &self.commits {
            let commit: StoredCommit = Frame::new(bytes).only().ok()?;
            (self.lineage.starts_with(&commit.header.lineage) && commit.is_true()).then_some(())?;
            entries.push(codec::encode(&commit).into());
            signed.push(commit.header);
        }
        Verifier::new(self.genesis.clone()).all_valid(&signed).then_some(())?;
        let mut roster = Roster::default();
        roster.set(&self.lineage);
        let is_warranted = roster.warrant(&self.genesis, signed.first()?) == Warrant::Present;
        Some(Decoded {
            headers: signed.iter().map(|it| it.header).collect(),
            entries,
            is_warranted,
        })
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
            let (shelf, is_own) = (Shelf::History, false);
            let page = Page { shelf, is_own, genesis, group, lineage, heights: 1..3, top, commits };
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
    fn bare_headers_pass_only_by_the_chain_from_an_anchor() {
        let (genesis, group) = (fixture::small_network(2, 1, 1).0, GroupId(1));
        let (root, network) = (Digest::ZERO, *genesis.id());
        let first =
            Header { group, epoch: 0, height: 1, time: 5, records: 1, root, previous: root };
        let second = Header { height: 2, previous: first.digest(&network), ..first };
        let check = |top, headers: [Header; 2]| {
            let commits = headers.iter().map(|header| codec::encode(header).into()).collect();
            let (shelf, genesis, lineage) = (Shelf::Chronicle, genesis.clone(), Vec::new());
            Page { shelf, genesis, group, lineage, heights: 1..3, top, is_own: false, commits }
                .check()
        };
        let top = Some(second.digest(&network));
        assert!(
            matches!(check(top, [second, first]), Checked::Genuine(lowest, _) if lowest == first)
        );
        assert!(matches!(check(top, [second, Header { time: 4, ..first }]), Checked::Forged));
        assert!(matches!(check(top, [Header { time: 6, ..second }, first]), Checked::Forged));
        assert!(matches!(check(None, [second, first]), Checked::Unanchored((2, _))));
    }
}
