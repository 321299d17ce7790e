//! K11: headers outlast the history that they came with.

use crate::*;
use harbourline_store::History;
use harbourline_types::{GroupId, Header, codec};

/// A group's headers, from the first.
fn chain(network: Digest, group: GroupId) -> impl Iterator<Item = Bytes> {
    (1u64..).scan(Digest::ZERO, move |last, height| {
        let (root, previous) = (Digest::of(&height.to_le_bytes()), *last);
        let header = Header { group, epoch: 0, height, time: 1, records: 1, root, previous };
        *last = header.digest(&network);
        Some(codec::encode(&header).into())
    })
}

fn header(height: u64) -> Bytes {
    chain(Digest::ZERO, GroupId(0)).nth(height as usize - 1).unwrap()
}

fn commit(height: u64) -> Bytes {
    [header(height), item(height, 30_000)].concat().into()
}

impl Disk {
    fn ask_chronicle(&mut self, op: DiskOp) -> DiskReply {
        self.store.submit(DiskOp::Chronicle(op.into()));
        let answer = |reply| match reply {
            Ok(DiskReply::Chronicle(reply)) if *reply != DiskReply::HistoryLost => Some(*reply),
            _ => None,
        };
        self.replies.iter().find_map(answer).unwrap()
    }

    fn headers(&mut self, heights: std::ops::Range<u64>) -> Vec<Bytes> {
        match self.ask_chronicle(DiskOp::ReadHistoryDown { token: 0, heights, bytes: !0 }) {
            DiskReply::HistoryDown { packs, .. } => downward(&packs),
            other => panic!("{other:?}"),
        }
    }

    fn lacks_headers(&mut self, end: u64) -> bool {
        let found = self.ask_chronicle(DiskOp::FindGaps { end });
        matches!(found, DiskReply::Gaps(holdings) if !holdings.gaps.is_empty())
    }
}

#[test]
fn no_retention_deletes_a_header() {
    let data = tempdir().unwrap();
    let usual = Options::new(data.path().into(), Digest::ZERO, PeerId(0));
    let options = Options { history_retention: Some(1 << 20), ..usual };
    let mut disk = open_with(&options).unwrap().0;
    for height in 1..=200 {
        disk.store.submit(DiskOp::AppendHistory { height, commit: commit(height) });
    }
    disk.store.close();
    assert!(HistoryReader::open(data.path()).unwrap().next().unwrap().unwrap().0 > 100);
    let mut disk = open_with(&options).unwrap().0;
    assert_eq!(disk.headers(1..201), Vec::from_iter((1..=200).rev().map(header)));
}

#[test]
fn history_from_before_the_chronicle_gives_its_headers_to_mend_that() {
    let data = tempdir().unwrap();
    open(&data).0.store.close();
    let mut history = History::open(data.path(), None).unwrap();
    (1..=3).for_each(|height| history.append(height, commit(height)).unwrap());
    history.close().unwrap();

    let mut disk = open(&data).0;
    assert!(disk.lacks_headers(4));
    let mut commits = disk.headers(1..4);
    assert_eq!(commits, [3, 2, 1].map(header));
    commits.reverse();
    disk.ask_chronicle(DiskOp::MendHistory { first: 1, packs: vec![quickly(&commits)] });
    assert!(!disk.lacks_headers(4));
}

#[test]
fn headers_of_another_group_or_network_are_never_given_and_are_set_aside() {
    for (network, group) in [(Digest::ZERO, GroupId(1)), (Digest::of(b"other"), GroupId(0))] {
        let (data, other) = (tempdir().unwrap(), tempdir().unwrap());
        open(&data).0.store.close();
        let mut strays = History::open(other.path(), None).unwrap();
        (1..=3).zip(chain(network, group)).for_each(|(at, it)| strays.append(at, it).unwrap());
        strays.close().unwrap();
        shell(data.path(), &format!("cp {}/history/* chronicle", other.path().display()));

        let mut disk = try_open(data.path(), 0).unwrap().0;
        assert!(disk.headers(1..4).is_empty() && disk.headers(2..3).is_empty());
        history::eventually("they are missed", || disk.lacks_headers(4));
        assert_eq!(with_extension(&data.path().join("chronicle"), "foreign").len(), 1);
        disk.store.close();
    }
}
