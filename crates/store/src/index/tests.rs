use super::*;
use crate::History;
use harbourline_pack::quickly;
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
    history
        .mend(
            150,
            vec![quickly(&Vec::from_iter((150..250).map(|height| commit(&genesis, height))))],
        )
        .unwrap();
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

#[test]
fn a_damaged_or_older_index_file_denies_nothing_and_is_made_again() {
    let (data, genesis) = (tempfile::tempdir().unwrap(), small_network(2, 1, 1).0);
    let mut history = History::open(data.path(), None).unwrap();
    (99..=101).for_each(|height| history.append(height, commit(&genesis, height)).unwrap());
    let damages: [fn(&mut Vec<u8>); 5] = [
        |bytes| bytes.fill(0),
        |bytes| bytes.clear(),
        |bytes| bytes.truncate(520),
        |bytes| bytes.iter_mut().step_by(8).for_each(|byte| *byte ^= 1),
        // Format 3 wrote the entries alone.
        |bytes| {
            *bytes = bytes.chunks(512).flat_map(|page| &page[..page.len() - 8]).copied().collect()
        },
    ];
    let mut index = Index::open(data.path(), history.lookup());
    for damage in damages {
        assert_eq!(heights(&mut index, 0, 1), [100]);
        index.close(0, 0).unwrap();
        assert_eq!(heights(&mut index, 0, 1), [100]);
        let path = index.closed[0].path.clone();
        let mut bytes = std::fs::read(&path).unwrap();
        damage(&mut bytes);
        std::fs::write(&path, bytes).unwrap();
        assert_eq!(index.read(Mention::Order(order(0)), 1, u32::MAX), None);
    }
    assert_eq!(heights(&mut index, 0, 1), [100]);
}

#[test]
fn a_foreign_file_does_not_stand_in_the_index_for_the_commits_that_replace_it() {
    let (data, genesis) = (tempfile::tempdir().unwrap(), small_network(2, 1, 1).0);
    let foreign = commit(&genesis, 7);
    let mut history = History::open(data.path(), None).unwrap();
    for (height, commit) in
        [(99, commit(&genesis, 99)), (100, foreign.clone()), (101, commit(&genesis, 101))]
    {
        history.append(height, commit).unwrap();
        history.close().unwrap();
    }
    let mut index = Index::open(data.path(), history.lookup());
    index.is_genuine = Arc::new(move |_, commit| commit != foreign);
    while index.catch_up() {}
    assert_eq!(index.read(Mention::Order(order(0)), 1, u32::MAX), None);

    let file = files::Name(100, Some(100)).path(&data.path().join("history"), "history");
    std::fs::remove_file(file).unwrap();
    let mut history = History::open(data.path(), None).unwrap();
    history.mend(100, vec![quickly(&[commit(&genesis, 100)])]).unwrap();
    history.close().unwrap();
    index.lookup = history.lookup();
    assert_eq!(heights(&mut index, 0, 1), [100]);
}

/// A history of one small commit for each of `runs`. The index is told that each mentions order 0, and ten
/// of its own.
fn with_runs(data: &Path, runs: Height, mut each: impl FnMut(&mut Index)) -> (History, Index) {
    let mut history = History::open(data, None).unwrap();
    let mut index = Index { spare_bytes: 0, ..Index::open(data, history.lookup()) };
    for height in 1..=runs {
        history.append(height, codec::encode_exactly(&height)).unwrap();
        index.close(0, height).unwrap();
        let numbers = (10 * height..10 * height + 10).chain([0]);
        index.add(height, numbers.map(|it| Mention::Order(order(it)).fingerprint()).collect(), 1);
        index.catch_up();
        each(&mut index);
    }
    index.close(0, runs + 1).unwrap();
    (history, index)
}

fn found(index: &mut Index, number: u64) -> Option<Vec<Height>> {
    let commits = index.read(Mention::Order(order(number)), 1, u32::MAX)?;
    Some(commits.iter().map(|commit| codec::decode(commit).unwrap()).collect())
}

fn finds_all(index: &mut Index, runs: Height) -> bool {
    found(index, 0) == Some(Vec::from_iter(1..=runs))
        && (1..=runs).all(|height| found(index, 10 * height + height % 10) == Some(vec![height]))
}

#[test]
fn runs_are_merged_as_they_come_and_all_is_still_found() {
    let data = tempfile::tempdir().unwrap();
    let mut index = with_runs(data.path(), 700, |index| while index.merge() {}).1;
    let files = std::fs::read_dir(&index.directory).unwrap().count();
    assert!(files < 50 && files == index.closed.len(), "{files}");
    assert!(finds_all(&mut index, 700));
}

/// Runs the test above on such a one.
#[test]
fn runs_are_merged_on_a_file_system_that_reports_no_size() {
    let folder = tempfile::tempdir().unwrap();
    let script =
        r#"mount -t tmpfs -o size=0 none "$TMPDIR" && exec "$0" runs_are_merged_as_they_come"#;
    let mut command = std::process::Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script]);
    command.arg(std::env::current_exe().unwrap()).env("TMPDIR", folder.path());
    let said = String::from_utf8(command.output().unwrap().stdout).unwrap();
    assert!(said.contains("1 passed"), "{said}");
}

#[test]
fn a_cut_before_or_after_a_merged_run_gets_its_name_leaves_nothing_over() {
    let (data, saved) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (history, mut index) = with_runs(data.path(), 70, |_| ());
    let copy = |from: &Path, to: &Path| {
        let files = std::fs::read_dir(from).unwrap().map(|file| file.unwrap());
        files.for_each(|file| _ = std::fs::copy(file.path(), to.join(file.file_name())).unwrap());
    };
    copy(&index.directory, saved.path());
    assert!(index.merge());
    copy(saved.path(), &index.directory);
    std::fs::write(draft(&index.directory, 0), "torn").unwrap();

    let mut index = Index::open(data.path(), history.lookup());
    assert!(finds_all(&mut index, 70));
    index.forget_merged();
    assert_eq!(std::fs::read_dir(&index.directory).unwrap().count(), 70 - 15);
    assert!(finds_all(&mut index, 70));
}

#[test]
fn a_merge_does_not_pass_on_damage() {
    let data = tempfile::tempdir().unwrap();
    let mut index = with_runs(data.path(), 70, |_| ()).1;
    std::fs::write(&index.closed[3].path, [0; 96]).unwrap();
    assert!(!index.merge() && index.merge());
    assert_eq!(found(&mut index, 40), None);
}
