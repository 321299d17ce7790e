//! Closed files of history are packed tightly.

use crate::*;
use harbourline_store::{Archive, History};
use harbourline_types::{Action, GroupId, Reason, Record, Request, Signature, SignedRequest};
use harbourline_types::{codec, fixture, io::Holdings, io::Method};

/// Over 4 MiB of ids, each of which follows from a request.
fn past() -> Vec<Bytes> {
    let (genesis, owner) = (fixture::small_network(2, 1, 1).0, fixture::trader_key(0).public());
    let request = |number: u64| {
        let actions = (0..200).map(|at| (200 * number + at, Action::CancelAll { market: None }));
        let request = Request::new(owner, GroupId(0), number, actions.collect());
        let signed = SignedRequest::new(request, Signature([0; 64]));
        let refusal = |&id| Record::Refused { id, owner, reason: Reason::Expired };
        let refusals = Vec::from_iter(signed.ids().iter().map(refusal));
        [Record::Admitted(signed.into())].into_iter().chain(refusals)
    };
    let commit = |height: u64| {
        let records = Vec::from_iter((4 * height..4 * height + 4).flat_map(request));
        let made = fixture::certify(&genesis, (GroupId(0), height, 0), Digest::ZERO, &records);
        codec::encode_exactly(&made.stored)
    };
    (1..=300).map(commit).collect()
}

fn write(data: &Path, commits: &[Bytes]) -> PathBuf {
    let mut history = History::open(data, None).unwrap();
    (1..).zip(commits).for_each(|(height, it)| history.append(height, it.clone()).unwrap());
    history.close().unwrap();
    files(&data.join("history")).remove(0)
}

fn await_that(mut holds: impl FnMut() -> bool) {
    let deadline = std::time::Instant::now() + Duration::from_secs(300);
    while !holds() {
        assert!(std::time::Instant::now() < deadline);
        std::thread::sleep(Duration::from_millis(2));
    }
}

fn is_tight(file: &Path) -> bool {
    let mut magic = [0; 4];
    std::io::Read::read_exact(&mut fs::File::open(file).unwrap(), &mut magic).unwrap();
    magic == *b"HLh2"
}

#[test]
fn a_file_is_packed_to_under_half_and_a_stop_or_a_cut_on_the_way_loses_nothing() {
    let (directory, past) = (tempdir().unwrap(), past());
    let (file, history) = (write(directory.path(), &past), directory.path().join("history"));
    let (before, draft) = (size(&history), history.join("thinned"));
    let is_whole = || {
        let stored = HistoryReader::open(directory.path()).unwrap();
        stored.map(|commit| commit.unwrap().1).eq(past.iter().cloned())
    };
    let disk = open(&directory).0;
    await_that(|| draft.exists() || is_tight(&file));
    disk.store.close();
    assert!(is_whole() && !draft.exists());

    fs::write(&draft, item(1, 3 << 20)).unwrap();
    let mut disk = open(&directory).0;
    await_that(|| is_tight(&file));
    let read = DiskOp::ReadHistory { token: 0, from: 1, commits: 999, bytes: !0 };
    assert!(disk.ask(read) == DiskReply::History { token: 0, commits: past.clone() });
    disk.store.close();
    assert!(is_whole() && 2 * size(&history) < before);
}

/// A commit of 300 kB at `time`. If it is `passing`, history needs it only until the time 1,000.
fn bulky(height: u64, time: u64, is_passing: bool) -> Bytes {
    let (genesis, owner) = (fixture::small_network(2, 1, 1).0, fixture::trader_key(0).public());
    let id = |number| harbourline_types::ActionId::new(GroupId(0), height, &owner, number);
    let refusal = |number| Record::Refused { id: id(number), owner, reason: Reason::Expired };
    let mut records = Vec::from_iter((0..6_000).map(refusal));
    let mut passing = harbourline_types::Passing { until: 1_000, ..Default::default() };
    passing.requests.add(0, 6_000);
    records.extend(is_passing.then(|| Record::Passing(passing.into())));
    let made = fixture::certify(&genesis, (GroupId(0), height, time), Digest::ZERO, &records);
    codec::encode_exactly(&made.stored)
}

#[test]
fn requests_that_history_is_about_to_drop_push_nothing_out_of_the_retention() {
    let (directory, retention) = (tempdir().unwrap(), 4 << 20);
    let mut history = History::open(directory.path(), Some(retention)).unwrap();
    (1..=100).for_each(|height| history.append(height, bulky(height, 0, height > 3)).unwrap());
    history.close().unwrap();
    assert!(size(&directory.path().join("history")) > 2 * retention);

    // They are dropped after a restart too, and what lasts then counts.
    let usual = Options::new(directory.path().into(), Digest::ZERO, PeerId(0));
    let mut disk = open_with(&Options { history_retention: Some(retention), ..usual }).unwrap().0;
    disk.store.submit(DiskOp::AppendHistory { height: 101, commit: bulky(101, 1_000, false) });
    await_that(|| size(&directory.path().join("history")) < retention);
    disk.store.close();
    assert_eq!(HistoryReader::open(directory.path()).unwrap().count(), 101);
}

#[test]
fn a_fetched_flood_neither_ends_the_fetching_nor_outlasts_its_time() {
    let (directory, retention) = (tempdir().unwrap(), 4 << 20);
    let mut history = History::open(directory.path(), Some(retention)).unwrap();
    for height in (1..=100).rev() {
        let pack = harbourline_pack::quickly(&[bulky(height, 0, height > 3)]);
        assert!(history.mend(height, vec![pack]).unwrap(), "it wants nothing below {height}");
    }
    history.close().unwrap();
    assert!(size(&directory.path().join("history")) > 2 * retention);

    let usual = Options::new(directory.path().into(), Digest::ZERO, PeerId(0));
    let mut disk = open_with(&Options { history_retention: Some(retention), ..usual }).unwrap().0;
    disk.store.submit(DiskOp::AppendHistory { height: 101, commit: bulky(101, 1_000, false) });
    await_that(|| size(&directory.path().join("history")) < retention);
    disk.store.close();
    assert_eq!(HistoryReader::open(directory.path()).unwrap().count(), 101);
}

/// A commit that only answers a read, where accounts are private.
fn of_a_read(height: u64) -> Bytes {
    let (genesis, owner) = (fixture::small_network(2, 1, 1).0, fixture::trader_key(0).public());
    let id = harbourline_types::ActionId::new(GroupId(0), height, &owner, 0);
    let salt = |index| Record::Salt { secret: harbourline_types::Tag([7; _]), index };
    let mut passing = harbourline_types::Passing::default();
    passing.reads.add(0, 2);
    let answer = Record::Skipped { id, fate: harbourline_types::Fate::Never };
    let records = [salt(0), answer, salt(2), Record::Passing(passing.into())];
    let made = fixture::certify(&genesis, (GroupId(0), height, 0), Digest::ZERO, &records);
    codec::encode_exactly(&made.stored)
}

#[test]
fn commits_of_reads_push_nothing_out_of_a_retention_while_the_disk_can_spare_them() {
    const LAST: u64 = 12_000;
    let (written, fetched, retention) = (tempdir().unwrap(), tempdir().unwrap(), 1 << 20);
    let open = |data: &TempDir| History::open(data.path(), Some(retention)).unwrap();
    let past = Vec::from_iter([bulky(1, 0, false)].into_iter().chain((2..=LAST).map(of_a_read)));
    let mut history = open(&written);
    (1..).zip(&past).for_each(|(height, it)| history.append(height, it.clone()).unwrap());
    history.close().unwrap();
    let mut history = open(&fetched);
    for (at, commits) in past.chunks(100).enumerate().rev() {
        let (first, pack) = (1 + 100 * at as u64, harbourline_pack::quickly(commits));
        assert!(history.mend(first, vec![pack]).unwrap() || first == 1, "it stops at {first}");
    }
    history.close().unwrap();
    for data in [written, fetched] {
        let (mut history, files) = (open(&data), data.path().join("history"));
        assert!(size(&files) > 2 * retention && history.kept_from().is_none());
        let notes = with_extension(&files, "unpaid").len();
        history.keep_free(u64::MAX);
        assert!(size(&files) <= retention && history.kept_from().is_some());
        assert!(2 * with_extension(&files, "unpaid").len() < notes);
    }
}

#[test]
fn reads_push_nothing_out_once_the_notes_are_lost_or_a_crash_has_left_their_files_open() {
    let past = Vec::from_iter([bulky(1, 0, false)].into_iter().chain((2..=12_000).map(of_a_read)));
    for crashes in [false, true] {
        let (data, retention) = (tempdir().unwrap(), 1 << 20);
        let open = || History::open(data.path(), Some(retention)).unwrap();
        for (first, commits) in (1..).step_by(300).zip(past.chunks(300)) {
            let mut history = open();
            (first..).zip(commits).for_each(|(at, it)| history.append(at, it.clone()).unwrap());
            if crashes { history.sync() } else { history.close() }.unwrap();
        }
        let files = data.path().join("history");
        if !crashes {
            with_extension(&files, "unpaid").iter().for_each(|it| fs::remove_file(it).unwrap());
        }
        assert_eq!(open().kept_from(), None, "crashes: {crashes}");
        assert!(size(&files) > 2 * retention);
    }
}

/// More than a start measures, as on a new disk beside an archive, or under a new retention.
#[test]
fn files_that_have_no_notes_are_pruned_only_by_what_they_are_found_to_hold() {
    let (data, retention) = (tempdir().unwrap(), 48 << 20);
    let mut history = History::open(data.path(), None).unwrap();
    for height in 1..=100 {
        let is_passing = (31..=60).contains(&height);
        let commit = if is_passing { bulky(height, 0, true) } else { item(height, 1 << 20) };
        history.append(height, commit).and_then(|()| history.close()).unwrap();
    }
    let files = data.path().join("history");
    with_extension(&files, "unthinned").iter().for_each(|it| fs::remove_file(it).unwrap());
    let usual = Options::new(data.path().into(), Digest::ZERO, PeerId(0));
    let disk = open_with(&Options { history_retention: Some(retention), ..usual }).unwrap().0;
    await_that(|| !with_extension(&files, "pruned").is_empty());
    disk.store.close();
    // The retention holds 41 of those of 1 MiB, and the flood lies on top.
    assert_eq!(History::open(data.path(), Some(retention)).unwrap().kept_from(), Some(30));
}

/// See journal/bugs/passing-requests-flush-a-retention.md.
#[test]
#[should_panic(expected = "older history is gone")]
fn known_issue_a_flood_from_a_key_with_funds_pushes_older_history_out_of_the_retention() {
    let directory = tempdir().unwrap();
    let mut history = History::open(directory.path(), Some(4 << 20)).unwrap();
    (1..=100).for_each(|height| history.append(height, bulky(height, 0, false)).unwrap());
    assert_eq!(history.kept_from(), None, "older history is gone");
}

#[test]
fn a_busy_peer_packs_a_file_only_once_it_is_calm() {
    let (directories, past) = ([(); 2].map(|()| tempdir().unwrap()), past());
    let [file, control] = directories.each_ref().map(|it| write(it.path(), &past));
    let options = Options::new(directories[0].path().into(), Digest::ZERO, PeerId(0));
    let busy = open_with(&Options { is_busy: true, ..options }).unwrap().0;
    let calm = open(&directories[1]).0;
    await_that(|| is_tight(&control));
    assert!(!file.with_file_name("thinned").exists() && !is_tight(&file));
    busy.store.set_busy(false);
    await_that(|| is_tight(&file));
    [busy, calm].into_iter().for_each(|disk| disk.store.close());
}

#[test]
fn a_file_that_an_earlier_run_archived_unpacked_is_packed_there() {
    let (directory, elsewhere) = (tempdir().unwrap(), tempdir().unwrap());
    let file = write(directory.path(), &past());
    let history_archive = Some(Archive { directory: elsewhere.path().into(), local_bytes: 0 });
    let usual = Options::new(directory.path().into(), Digest::ZERO, PeerId(0));
    let options = Options { history_archive, ..usual };
    let Err(StoreError::NoArchive(own)) = open_with(&options) else { panic!("it has no part yet") };
    let archived = own.join(file.file_name().unwrap());
    fs::create_dir(&own).and_then(|()| fs::rename(&file, &archived)).unwrap();
    let disk = open_with(&options).unwrap().0;
    await_that(|| is_tight(&archived));
    disk.store.close();
}

#[test]
fn another_member_is_given_whole_blocks_as_they_are_stored() {
    let (directory, past) = (tempdir().unwrap(), past());
    let (file, disk) = (write(directory.path(), &past), open(&directory).0);
    await_that(|| is_tight(&file));
    disk.store.close();
    let mut lookup = History::open(directory.path(), None).unwrap().lookup();
    for page in [100, 60_000, 1 << 20] {
        let (copy, mut heights, mut tight) = (tempdir().unwrap(), 3..298, 0);
        let mut history = History::open(copy.path(), None).unwrap();
        while !heights.is_empty() {
            let mut packs = lookup.read_down(heights.clone(), page);
            let count = downward(&packs).len() as u64;
            assert!(count == 1 || packs.iter().map(Pack::bytes).sum::<u64>() <= page.into());
            tight += packs
                .iter()
                .filter(|it| it.method == Method::Tight)
                .map(|it| it.count)
                .sum::<u32>();
            heights.end -= count;
            packs.reverse();
            history.mend(heights.end, packs).unwrap();
        }
        history.close().unwrap();
        assert!(history.lookup().read(3, 999, !0) == past[2..297]);
        assert_eq!(tight > 250, page > 100, "{tight}");
    }
}

/// A busy member that has filled its retention with unpacked blocks, down to the height that it gives.
fn filled_by_fetching(data: &Path) -> (Disk, Options, u64) {
    let usual = Options::new(data.into(), Digest::ZERO, PeerId(0));
    let options = Options { is_busy: true, history_retention: Some(33 << 20), ..usual };
    let (mut disk, mut first) = (open_with(&options).unwrap().0, 1000);
    let mut mend = |disk: &mut Disk, commits: &[Bytes]| {
        first -= commits.len() as u64;
        let reply = disk
            .ask(DiskOp::MendHistory { first, packs: commits.chunks(5).map(quickly).collect() });
        // Each makes a file of its own, so that only the first is large enough to be packed.
        disk.ask(DiskOp::FindGaps { end: 1000 });
        reply == DiskReply::Mended { has_room: true }
    };
    mend(&mut disk, &past());
    while mend(&mut disk, &[item(0, 1 << 20)]) {}
    (disk, options, first)
}

fn survey(disk: &mut Disk) -> Holdings {
    disk.store.submit(DiskOp::FindGaps { end: 1000 });
    let gaps = |reply| if let Ok(DiskReply::Gaps(found)) = reply { Some(found) } else { None };
    disk.replies.iter().find_map(gaps).unwrap()
}

/// Whether it wants all below `first`, once it no longer says that it is packing.
fn wants_the_rest(disk: &mut Disk, first: u64) -> bool {
    disk.store.set_busy(false);
    await_that(|| !survey(disk).is_packing);
    survey(disk).gaps.iter().eq([&(1..first)])
}

#[test]
fn what_packing_fetched_files_makes_room_for_is_wanted() {
    let directory = tempdir().unwrap();
    let (mut disk, _, first) = filled_by_fetching(directory.path());
    assert!(wants_the_rest(&mut disk, first));
    disk.store.close();
}

#[test]
fn a_member_that_prunes_before_it_has_packed_still_waits_for_that_and_then_wants_the_rest() {
    let directory = tempdir().unwrap();
    let (disk, options, first) = filled_by_fetching(directory.path());
    disk.store.close();
    let mut disk = open_with(&options).unwrap().0;
    let pruned = survey(&mut disk);
    assert!(pruned.first > Some(first) && pruned.gaps.is_empty() && pruned.is_packing);
    assert!(wants_the_rest(&mut disk, pruned.first.unwrap()));
    disk.store.close();
}

#[test]
fn a_member_that_has_pruned_while_busy_wants_back_what_fits_once_it_has_packed() {
    let (directory, past) = (tempdir().unwrap(), past());
    let mut history = History::open(directory.path(), None).unwrap();
    for (height, commit) in (1..=1500).zip(past.iter().cycle()) {
        history.append(height, commit.clone()).unwrap();
        if height % 300 == 0 {
            history.close().unwrap();
        }
    }
    let usual = Options::new(directory.path().into(), Digest::ZERO, PeerId(0));
    // It has room for one of the five files.
    let history_retention = Some(size(&directory.path().join("history")) / 4);
    let options = Options { is_busy: true, history_retention, ..usual };
    let mut disk = open_with(&options).unwrap().0;
    let pruned = survey(&mut disk);
    assert!(pruned.first > Some(1000) && pruned.gaps.is_empty());
    disk.store.set_busy(false);
    await_that(|| disk.replies.try_iter().any(|it| matches!(it, Ok(DiskReply::HistoryHasRoom))));
    assert!(wants_the_rest(&mut disk, 1000) && survey(&mut disk).is_nearly_full);
    disk.store.close();
}
