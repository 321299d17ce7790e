//! Checks the commits that another member has sent for a gap (K5).

use super::Shelf;
use harbourline_types::codec::{self, Frame};
use harbourline_types::io::Pack;
use harbourline_types::{
    Bytes, Digest, Genesis, GroupId, Handover, Header, Height, Roster, Seat, SignedHeader,
    StoredCommit, Verifier, Warrant,
};
use serde::{Serialize, de::DeserializeOwned};
use std::ops::Range;
use std::sync::Arc;

/// No honest pack has more than this before its last commit. A larger one would slow every read of it.
const MAX_BEFORE_LAST: usize = 4 << 20;
const MAX_COUNT: u32 = 1 << 16;

/// Packs from the top of `heights` down, as they came. Their sizes have been checked.
pub struct Page {
    pub shelf: Shelf,
    pub from: Seat,
    pub genesis: Arc<Genesis>,
    pub group: GroupId,
    /// The group's handovers so far.
    pub lineage: Vec<Handover>,
    pub heights: Range<Height>,
    pub packs: Vec<Pack>,
}

/// A page that is the group's if its top header is.
pub struct Piece {
    pub from: Seat,
    /// The height and digest of that header, and whether its signers all still hold their seats.
    pub top: (Height, Digest),
    pub is_warranted: bool,
    pub lowest: Header,
    pub packs: Vec<Pack>,
    pub bytes: u64,
}

/// A background job's result: a request's token, and its answer unless that is forged.
pub struct Checked(pub(super) u64, pub(super) Option<Piece>);

impl Page {
    /// The chain shows that the records are the group's. The signatures are checked too, since clients
    /// will be given them.
    pub fn check(self) -> Option<Piece> {
        let (mut headers, mut signed) = (Vec::<Header>::new(), Vec::new());
        let (network, mut heights) = (self.genesis.id(), self.heights.clone());
        for pack in &self.packs {
            for entry in entries(pack)?.iter().rev() {
                let header = match self.shelf {
                    Shelf::Chronicle => decode(entry)?,
                    Shelf::History => signed.push_mut(self.header_of(entry)?).header,
                };
                let is_next = (header.group, Some(header.height))
                    == (self.group, heights.next_back())
                    && headers.last().is_none_or(|above| above.previous == header.digest(network));
                is_next.then(|| headers.push(header))?;
            }
        }
        Verifier::new(self.genesis.clone()).all_valid(&signed).then_some(())?;
        let mut roster = Roster::default();
        roster.set(&self.lineage);
        let warrant = signed.first().map(|top| roster.warrant(&self.genesis, top));
        Some(Piece {
            from: self.from,
            top: headers.first().map(|top| (top.height, top.digest(network)))?,
            is_warranted: warrant == Some(Warrant::Present),
            lowest: *headers.last()?,
            bytes: self.packs.iter().map(Pack::bytes).sum(),
            packs: self.packs,
        })
    }

    /// The header of a commit whose records are those that it names.
    fn header_of(&self, entry: &[u8]) -> Option<Arc<SignedHeader>> {
        let commit: StoredCommit = decode(entry)?;
        (self.lineage.starts_with(&commit.header.lineage) && commit.is_true())
            .then_some(commit.header)
    }
}

/// The pack will be stored as it is, so it must be of a kind that this member could have made.
fn entries(pack: &Pack) -> Option<Vec<Bytes>> {
    let fits = pack.count <= MAX_COUNT && pack.is_lean();
    let entries = harbourline_pack::unpack(Some(pack).filter(|_| fits)?)?;
    (pack.plain_length as usize - entries.last()?.len() <= MAX_BEFORE_LAST).then_some(entries)
}

fn decode<T: Serialize + DeserializeOwned>(entry: &[u8]) -> Option<T> {
    Frame::new(entry).only().ok().filter(|value| codec::size(value) == entry.len())
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_pack::quickly;
    use harbourline_types::{Record, fixture};

    /// What a page for the heights 1 and 2 has at its top, unless it is forged.
    fn top_of(shelf: Shelf, packs: Vec<Pack>) -> Option<(Height, Digest)> {
        let (genesis, group) = (fixture::small_network(2, 1, 1).0, GroupId(1));
        let (from, lineage) = (Seat(0), Vec::new());
        Some(Page { shelf, from, genesis, group, lineage, heights: 1..3, packs }.check()?.top)
    }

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
            let packs = commits.iter().map(|it| quickly(&[codec::encode_exactly(it)])).collect();
            top_of(Shelf::History, packs) == Some((2, digest(&second)))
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
        let pack = |headers: [Header; 2]| quickly(&headers.map(|it| codec::encode_exactly(&it)));
        let passes =
            |pack| top_of(Shelf::Chronicle, vec![pack]) == Some((2, second.digest(&network)));
        assert!(passes(pack([first, second])));
        assert!(!passes(pack([Header { time: 4, ..first }, second])));
        assert!(!passes(pack([first, Header { time: 6, ..second }])));
        assert!(!passes(Pack { count: 1, ..pack([first, second]) }) && !passes(quickly(&[])));

        // Zstd skips a frame of this kind.
        let padding = [&[0x50, 0x2a, 0x4d, 0x18, 0, 1, 0, 0][..], &[0; 256]].concat();
        let body = [&pack([first, second]).body[..], &padding].concat().into();
        let padded = Pack { body, ..pack([first, second]) };
        assert!(harbourline_pack::unpack(&padded).is_some() && !passes(padded));
    }
}
