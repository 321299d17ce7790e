//! K11: headers outlast the history that they came with.

use crate::*;
use harbourline_store::History;
use harbourline_types::{GroupId, Header, codec};

fn header(height: u64) -> Bytes {
    let (root, previous) = (Digest::of(&height.to_le_bytes()), Digest::ZERO);
    let header =
        Header { group: GroupId(0), epoch: 0, height, time: 1, records: 1, root, previous };
    codec::encode(&header).into()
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
