use super::*;
use crate::History;
use harbourline_types::{fixture::*, *};

/// Enough for two closed runs.
const COMMITS: Height = 600;

fn order(number: u64) -> ActionId {
    ActionId::new(GroupId(0), 1, &PublicKey([1; 32]), number)
}

/// It mentions a thousand orders of its own, and order 0 if its height is a multiple of 100.
fn commit(genesis: &Genesis, height: Height) -> Bytes {
    let own = (0..1000).map(|n| 1000 * height + n).chain(height.is_multiple_of(100).then_some(0));
    let (owner, reason) = (PublicKey([1; 32]), Reason::Expired);
    let records: Vec<_> = own.map(|n| Record::Refused { id: order(n), owner, reason }).collect();
    codec::encode(&certify(genesis, (GroupId(0), height, 0), Digest::ZERO, &records).stored).into()
}

fn heights(index: &mut Index, number: u64, from: Height) -> Vec<Height> {
    while index.catch_up() {}
    let commits = index.read(Mention::Order(order(number)), from, u32::MAX).into_iter().flatten();
    commits
        .map(|bytes| codec::decode::<StoredCommit>(&bytes).unwrap().header.header.height)
        .collect()
}

#[test]
fn new_repaired_and_reopened_history_is_found_and_a_lost_index_is_made_again() {
    let (data, genesis) = (tempfile::tempdir().unwrap(), small_network(2, 1, 1).0);
    let mut history = History::open(data.path(), None).unwrap();
    let mut index = Index::open(data.path(), history.lookup());
    for height in (1..150).chain(250..=COMMITS) {
        history.append(height, commit(&genesis, height)).unwrap();
    }
    assert_eq!(heights(&mut index, 0, 1), [100, 300, 400, 500, 600]);
    history.mend(150, (150..250).map(|height| commit(&genesis, height)).collect()).unwrap();
    history.close().unwrap();
    let all = [100, 200, 300, 400, 500, 600];
    assert_eq!(heights(&mut index, 0, 1), all);

    let mut index = Index::open(data.path(), history.lookup());
    assert!(!index.closed.is_empty());
    assert_eq!(heights(&mut index, 0, 301), all[3..]);
    for height in (1..=COMMITS).step_by(7) {
        assert!(heights(&mut index, 1001 * height, 1).contains(&height), "{height}");
    }
    std::fs::remove_dir_all(data.path().join(DIRECTORY)).unwrap();
    heights(&mut index, 0, 1);
    assert_eq!(heights(&mut index, 0, 1), all);
}

#[test]
fn fingerprints_in_hand_stand_for_the_next_commit_and_what_they_skip_is_read() {
    let (data, genesis) = (tempfile::tempdir().unwrap(), small_network(2, 1, 1).0);
    let mut history = History::open(data.path(), None).unwrap();
    let mut index = Index::open(data.path(), history.lookup());
    history.append(1, commit(&genesis, 1)).unwrap();
    assert!(!index.catch_up());
    // No commit holds order 7, so it is found only where the index took the caller's word.
    for height in 2..=5 {
        history.append(height, commit(&genesis, height)).unwrap();
        if height != 4 {
            index.add(height, vec![Mention::Order(order(7)).fingerprint(); 2], 1);
        }
    }
    assert_eq!(heights(&mut index, 7, 1), [2, 3]);
    assert_eq!([4000, 5000].map(|number| heights(&mut index, number, 1)), [[4], [5]]);
}

#[test]
fn history_that_is_not_yet_indexed_is_not_denied() {
    let (data, genesis) = (tempfile::tempdir().unwrap(), small_network(2, 1, 1).0);
    let mut history = History::open(data.path(), None).unwrap();
    (98..=101).for_each(|height| history.append(height, commit(&genesis, height)).unwrap());
    let mut index = Index::open(data.path(), history.lookup());
    assert_eq!(index.read(Mention::Order(order(0)), 1, u32::MAX), None);
    assert_eq!(heights(&mut index, 0, 1), [100]);
}
