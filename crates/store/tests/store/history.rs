//! History: finding commits, gaps, mending, scrubbing and the archive.

use crate::*;
use harbourline_store::{Archive, History};
use harbourline_types::io::Holdings;
use std::ops::Range;
use std::sync::Arc;

const SIZE: usize = 30_000;

fn commits(heights: impl IntoIterator<Item = u64>) -> Vec<Bytes> {
    heights.into_iter().map(|height| item(height, SIZE)).collect()
}

fn packs(heights: Range<u64>) -> Vec<Pack> {
    vec![quickly(&commits(heights))]
}

/// A closed file for each range, with a block for each commit.
fn write_files(data: &Path, ranges: &[Range<u64>]) {
    let mut history = History::open(data, None).unwrap();
    for heights in ranges {
        for height in heights.clone() {
            history.append(height, item(height, SIZE)).and_then(|()| history.sync()).unwrap();
        }
        history.close().unwrap();
    }
}

fn sorted_files(data: &Path) -> Vec<PathBuf> {
    let mut all = files(&data.join("history"));
    all.retain(|path| path.extension().is_some_and(|ending| ending == "history"));
    all.sort();
    all
}

fn streamed(data: &Path) -> Vec<Option<u64>> {
    let check = |(height, commit): (u64, Bytes)| (commit == item(height, SIZE)).then_some(height);
    HistoryReader::open(data).unwrap().map(|read| read.ok().map(|r| check(r).unwrap())).collect()
}

fn options(data: &Path) -> Options {
    let is_genuine = Arc::new(|height, commit: &[u8]| commit == item(height, SIZE));
    Options { is_genuine, ..Options::new(data.into(), Digest::ZERO, PeerId(0)) }
}

impl Disk {
    /// As [`Disk::ask`], whatever the scrubber says meanwhile.
    fn ask_history(&mut self, op: DiskOp) -> DiskReply {
        self.store.submit(op);
        let mut replies = self.replies.iter().map(Result::unwrap);
        replies
            .find(|it| !matches!(it, DiskReply::HistoryLost | DiskReply::ArchiveAway(_)))
            .unwrap()
    }

    /// Whether it neither gives the commit at `from` nor says that it has none.
    fn is_busy(&mut self, from: u64) -> bool {
        let read = DiskOp::ReadHistory { token: 0, from, commits: 1, bytes: 0 };
        self.ask_history(read) == DiskReply::HistoryBusy { token: 0 }
    }

    fn gaps(&mut self, end: u64) -> Vec<(u64, u64)> {
        let DiskReply::Gaps(found) = self.ask_history(DiskOp::FindGaps { end }) else { panic!() };
        found.gaps.iter().map(|gap| (gap.start, gap.end)).collect()
    }

    fn read(&mut self, from: u64) -> Vec<Bytes> {
        match self.ask_history(DiskOp::ReadHistory { token: 0, from, commits: 99, bytes: !0 }) {
            DiskReply::History { commits, .. } => commits,
            other => panic!("{other:?}"),
        }
    }

    fn await_loss(&self) {
        let reply = self.replies.recv_timeout(Duration::from_secs(60));
        assert_eq!(reply.unwrap().unwrap(), DiskReply::HistoryLost);
    }
}

#[test]
fn history_is_found_by_height_across_gaps_files_and_restarts() {
    let directory = tempdir().unwrap();
    let heights: Vec<u64> = (1..40).chain(50..90).collect();
    let mut history = History::open(directory.path(), Some(4 << 20)).unwrap();
    for &height in &heights {
        history.append(height, item(height, SIZE)).unwrap();
        history.append(height, item(0, 1)).unwrap();
    }
    for _ in 0..2 {
        let mut lookup = history.lookup();
        for (from, most, bytes, found) in
            [(1, 99, !0, 39), (45, 9, 9, 0), (60, 9, 30_000, 2), (87, 2, !0, 2), (90, 1, 9, 0)]
        {
            assert!(lookup.read(from, most, bytes) == commits(from..from + found), "from {from}");
        }
        assert!(downward(&lookup.read_down(1..53, !0)) == commits([52, 51, 50]));
        assert_eq!([1, 45, 60].map(|height| lookup.end_below(height)), [0, 40, 60]);
        assert_eq!(history.holdings(95).unwrap().gaps, [40..50, 90..95]);
        history.sync().unwrap();
        history = History::open(directory.path(), None).unwrap();
    }
    assert!(sorted_files(directory.path()).len() > 2);
    assert!(streamed(directory.path()).into_iter().eq(heights.into_iter().map(Some)));
}

#[test]
fn history_keeps_within_its_retention_and_does_not_want_back_what_it_deleted() {
    let directory = tempdir().unwrap();
    let mut history = History::open(directory.path(), Some(4 << 20)).unwrap();
    (1..=300).for_each(|height| history.append(height, item(height, SIZE)).unwrap());
    history.sync().unwrap();
    assert!((3 << 20..=(4 << 20) + 300_000).contains(&size(&directory.path().join("history"))));
    assert_eq!(history.lookup().read(1, 1, 0).len(), 0);
    assert_eq!(history.lookup().read(220, 999, !0).len(), 81);
    let mut history = History::open(directory.path(), Some(4 << 20)).unwrap();
    assert_eq!(history.holdings(301).unwrap().gaps, []);
}

#[test]
fn mending_goes_down_until_the_retention_is_nearly_used() {
    for (retention, lowest) in [(None, 1..=1), (Some(4 << 20), 170..=220)] {
        let directory = tempdir().unwrap();
        let mut history = History::open(directory.path(), retention).unwrap();
        history.append(301, item(301, SIZE)).unwrap();
        let mut pages = (0..60).rev().map(|page| 1 + 5 * page);
        let last = pages.find(|&first| !history.mend(first, packs(first..first + 5)).unwrap());
        let first = last.unwrap_or(1);
        assert!(lowest.contains(&first), "{first}");
        assert_eq!(
            history.holdings(302).unwrap(),
            Holdings {
                first: Some(first),
                is_nearly_full: retention.is_some(),
                ..Holdings::default()
            }
        );
        history.sync().unwrap();
        assert!(streamed(directory.path()).into_iter().eq((first..=301).map(Some)));
    }
}

#[test]
fn torn_history_can_be_written_again_and_corrupt_history_is_named() {
    let directory = tempdir().unwrap();
    let files = directory.path().join("history");
    let mut history = History::open(directory.path(), None).unwrap();
    for height in 1..=5 {
        history.append(height, item(height, SIZE)).and_then(|()| history.sync()).unwrap();
    }
    flip(&files, &item(2, 500));
    damage(&files, &item(3, 500), |contents, at| contents[at - 30..at].fill(0));
    damage(&files, &item(5, 500), |contents, at| contents.truncate(at));
    assert_eq!(streamed(directory.path()), [Some(1), None, None, Some(4)]);

    let mut history = History::open(directory.path(), None).unwrap();
    history.append(5, item(5, SIZE)).and_then(|()| history.sync()).unwrap();
    assert!(history.lookup().read(1, 9, !0) == commits([1]));
    assert!(history.lookup().read(4, 9, !0) == commits([4, 5]));
    assert_eq!(streamed(directory.path()), [Some(1), None, Some(4), Some(5)]);
}

#[test]
fn a_hole_in_what_was_never_synced_is_cut_off_with_all_after_it() {
    let directory = tempdir().unwrap();
    let mut history = History::open(directory.path(), None).unwrap();
    let append =
        |history: &mut History, height| history.append(height, item(height, SIZE)).unwrap();
    // A block is nine commits, and the first sync comes with the fourth.
    (1..=28).for_each(|height| append(&mut history, height));
    flip(&directory.path().join("history"), &item(12, 500));
    let mut history = History::open(directory.path(), None).unwrap();
    (1..=28).for_each(|height| append(&mut history, height));
    assert!(history.lookup().read(1, 99, !0) == commits(1..=28));
}

#[test]
fn no_page_of_history_is_written_again_after_its_sync() {
    let directory = tempdir().unwrap();
    let mut history = History::open(directory.path(), None).unwrap();
    for height in 1..=2 {
        history.append(height, item(height, SIZE)).and_then(|()| history.sync()).unwrap();
    }
    let tear = |contents: &mut Vec<u8>, at: usize| contents[at / 4096 * 4096..].fill(0xa5);
    damage(&directory.path().join("history"), &item(2, 500), tear);
    assert!(History::open(directory.path(), None).unwrap().lookup().read(1, 9, !0) == commits([1]));
}

#[test]
fn the_scrubber_finds_each_kind_of_damage_unasked_and_keeps_what_is_whole() {
    let (directory, stranger) = (tempdir().unwrap(), tempdir().unwrap());
    let data = directory.path();
    write_files(data, &[1..4, 4..7, 7..10, 10..13, 13..16, 16..19, 19..22, 22..25]);
    let mut other = History::open(stranger.path(), None).unwrap();
    (13..16).for_each(|height| other.append(height, item(100 + height, SIZE)).unwrap());
    other.close().unwrap();

    let all = sorted_files(data);
    let mut disk = open_with(&options(data)).unwrap().0;
    flip(&data.join("history"), &item(2, 500));
    fs::write(&all[2], vec![0; 3 * SIZE]).unwrap();
    fs::copy(&sorted_files(stranger.path())[0], &all[4]).unwrap();
    fs::copy(&all[1], &all[6]).unwrap();
    fs::remove_file(&all[7]).unwrap();
    let expected = [(2, 3), (7, 10), (13, 16), (19, 25)];
    // Asking for gaps reads no file.
    while disk.gaps(25) != expected {
        let _ = disk.replies.recv_timeout(Duration::from_millis(50));
    }
    assert!(all[4].with_extension("foreign").exists());
    for (first, end) in expected {
        let reply = disk.ask_history(DiskOp::MendHistory { first, packs: packs(first..end) });
        assert_eq!(reply, DiskReply::Mended { has_room: true });
    }
    assert!(disk.gaps(25).is_empty() && disk.read(1) == commits(1..25));
    disk.store.close();
    assert!(streamed(data).into_iter().eq((1..25).map(Some)));
}

#[test]
fn a_read_that_meets_damage_in_the_open_file_ends_short_and_has_it_scrubbed() {
    let directory = tempdir().unwrap();
    let mut disk = open_with(&options(directory.path())).unwrap().0;
    for height in 1..=3 {
        disk.store.submit(DiskOp::AppendHistory { height, commit: item(height, SIZE) });
        disk.save(height);
    }
    flip(&directory.path().join("history"), &item(2, 500));
    disk.store.submit(DiskOp::ReadHistory { token: 0, from: 1, commits: 9, bytes: !0 });
    let mut replies = [(); 2].map(|()| disk.replies.recv().unwrap().unwrap());
    replies.sort_by_key(|reply| *reply == DiskReply::HistoryLost);
    let short = DiskReply::History { token: 0, commits: commits([1]) };
    assert!(replies == [short, DiskReply::HistoryLost]);
    disk.store.submit(DiskOp::AppendHistory { height: 4, commit: item(4, SIZE) });
    assert!(disk.gaps(5) == [(2, 3)] && disk.read(3) == commits([3, 4]));
    disk.store.close();
}

#[test]
fn a_file_that_cannot_be_read_at_all_is_a_gap_and_no_failure() {
    let directory = tempdir().unwrap();
    write_files(directory.path(), &[1..4, 4..7]);
    let unreadable = sorted_files(directory.path()).remove(0);
    fs::remove_file(&unreadable).and_then(|()| fs::create_dir(&unreadable)).unwrap();
    let mut disk = open_with(&options(directory.path())).unwrap().0;
    disk.await_loss();
    assert!(disk.is_busy(1) && disk.gaps(7) == [(1, 4)]);
    disk.store.close();
}

#[test]
fn older_files_move_to_the_archive_and_are_read_and_scrubbed_there() {
    let (directory, elsewhere) = (tempdir().unwrap(), tempdir().unwrap());
    let data = directory.path();
    write_files(data, &[1..4, 4..7, 7..10]);
    let archive = Archive { directory: elsewhere.path().into(), local_bytes: 4 * SIZE as u64 };
    let options = Options { history_archive: Some(archive), ..options(data) };
    let Err(StoreError::NoArchive(own)) = open_with(&options) else {
        panic!("it may be a bare mount point")
    };
    assert!(files(elsewhere.path()).is_empty());
    fs::create_dir(&own).unwrap();
    let mut disk = open_with(&options).unwrap().0;
    while sorted_files(data).len() > 1 {
        assert!(disk.read(1) == commits(1..10), "nothing is out of reach while it moves");
    }
    disk.store.close();
    assert!(streamed(data).into_iter().eq((1..10).map(Some)));

    // What is only out of reach is not taken to be lost, and fetched into the data directory.
    let (mut disk, unmounted) = (open_with(&options).unwrap().0, data.join("unmounted"));
    fs::rename(&own, &unmounted).unwrap();
    for _ in 0..20 {
        assert!(disk.is_busy(1) && disk.gaps(10).is_empty());
        let reply = disk.ask_history(DiskOp::ReadHistoryDown { token: 0, heights: 1..3, bytes: 0 });
        assert!(matches!(reply, DiskReply::HistoryDown { is_unread: true, .. }));
        std::thread::sleep(Duration::from_millis(5));
    }
    disk.store.close();
    assert!(matches!(open_with(&options), Err(StoreError::NoArchive(_))) && !own.exists());
    fs::rename(&unmounted, &own).unwrap();

    flip(&own, &item(5, 500));
    let mut disk = open_with(&options).unwrap().0;
    disk.await_loss();
    assert!(disk.gaps(10) == [(5, 6)] && disk.read(1) == commits(1..5));
    disk.store.close();

    drop(elsewhere);
    assert!(open_with(&options).is_err(), "a missing archive is not taken for lost history");
}

#[test]
fn a_copy_of_the_archive_in_the_place_of_its_link_is_taken_in() {
    let (directory, elsewhere) = (tempdir().unwrap(), tempdir().unwrap());
    let (data, copy) = (directory.path(), directory.path().join("history/archive"));
    write_files(data, &[1..4, 4..7]);
    let oldest = sorted_files(data).remove(0);
    fs::create_dir(&copy).unwrap();
    fs::write(copy.join("held-by-00"), []).unwrap();
    fs::rename(&oldest, copy.join(oldest.file_name().unwrap())).unwrap();
    fs::create_dir(elsewhere.path().join(format!("{}-{}", Digest::ZERO, PeerId(0)))).unwrap();
    let archive = Archive { directory: elsewhere.path().into(), local_bytes: u64::MAX };
    let mut disk =
        open_with(&Options { history_archive: Some(archive), ..options(data) }).unwrap().0;
    assert!(disk.read(1) == commits(1..7) && copy.is_symlink());
    assert!(with_extension(&data.join("history"), "foreign").is_empty());
}

#[test]
fn a_torn_end_is_cut_off_with_no_room_for_a_copy() {
    let directory = tempdir().unwrap();
    let data = directory.path();
    let mut history = History::open(data, None).unwrap();
    (1..4).for_each(|height| history.append(height, item(height, SIZE)).unwrap());
    history.sync().unwrap();
    let open = sorted_files(data).remove(0);
    fs::write(&open, [fs::read(&open).unwrap(), b"torn".into()].concat()).unwrap();
    std::os::unix::fs::symlink("/dev/full", data.join("history/salvaged")).unwrap();
    assert!(open_with(&options(data)).unwrap().0.read(1) == commits(1..4));
}

#[test]
fn the_retention_makes_room_before_a_start_writes_to_the_log() {
    let directory = tempdir().unwrap();
    let data = directory.path();
    write_files(data, &[1..4, 4..7, 7..10]);
    // The start fails where it would make a log file.
    fs::create_dir_all(data.join("log/draft")).unwrap();
    assert!(
        open_with(&Options { history_retention: Some(4 * SIZE as u64), ..options(data) }).is_err()
    );
    assert_eq!(sorted_files(data).len(), 1);
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let started = std::time::Instant::now();
    while !holds() {
        assert!(started.elapsed() < Duration::from_secs(60), "{what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Options with an archive that takes every closed file, and this peer's part of it.
fn archived(data: &Path, elsewhere: &Path) -> (Options, PathBuf) {
    let archive = Archive { directory: elsewhere.into(), local_bytes: 0 };
    let options = Options { history_archive: Some(archive), ..options(data) };
    let Err(StoreError::NoArchive(own)) = open_with(&options) else {
        panic!("no bare mount point")
    };
    fs::create_dir(&own).unwrap();
    (options, own)
}

#[test]
fn a_file_that_could_not_be_read_for_a_while_is_kept_and_comes_back() {
    let directory = tempdir().unwrap();
    write_files(directory.path(), &[1..4, 4..7]);
    let (file, away) = (sorted_files(directory.path()).remove(0), directory.path().join("away"));
    fs::rename(&file, &away).and_then(|()| fs::create_dir(&file)).unwrap();
    let mut disk = open_with(&options(directory.path())).unwrap().0;
    disk.await_loss();
    // In one step, since a file that is absent for a moment counts as deleted.
    let (here, exchange) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
    rustix::fs::renameat_with(here, &away, here, &file, exchange).unwrap();
    eventually("it is read again", || disk.gaps(7).is_empty());
    assert!(disk.read(1) == commits(1..7));
    disk.store.close();
}

#[test]
fn a_new_retention_frees_space_at_the_start_and_says_where_history_begins() {
    let directory = tempdir().unwrap();
    write_files(directory.path(), &[1..11, 11..21, 21..31]);
    let options =
        Options { history_retention: Some(25 * SIZE as u64), ..options(directory.path()) };
    let disk = open_with(&options).unwrap().0;
    assert_eq!(sorted_files(directory.path()).len(), 2);
    assert_eq!(disk.replies.recv().unwrap().unwrap(), DiskReply::HistoryTrimmed { first: 11 });
    disk.store.close();
}

#[test]
fn a_move_to_the_archive_that_failed_is_tried_again() {
    let (directory, elsewhere) = (tempdir().unwrap(), tempdir().unwrap());
    write_files(directory.path(), &[1..4, 4..7]);
    let (options, own) = archived(directory.path(), elsewhere.path());
    fs::create_dir(own.join("moved")).unwrap();
    let disk = open_with(&options).unwrap().0;
    std::thread::sleep(Duration::from_millis(500));
    fs::remove_dir(own.join("moved")).unwrap();
    eventually("both files move", || sorted_files(directory.path()).is_empty());
    disk.store.close();
}

#[test]
fn a_directory_that_is_deleted_is_made_again_with_its_link_to_the_archive() {
    let (directory, elsewhere) = (tempdir().unwrap(), tempdir().unwrap());
    write_files(directory.path(), &[1..4, 4..7]);
    let mut disk = open_with(&archived(directory.path(), elsewhere.path()).0).unwrap().0;
    eventually("both files move", || sorted_files(directory.path()).is_empty());
    // The scrubber may make it again before it has all gone.
    drop(fs::remove_dir_all(directory.path().join("history")));
    let mend = DiskOp::MendHistory { first: 7, packs: packs(7..9) };
    assert_eq!(disk.ask_history(mend), DiskReply::Mended { has_room: true });
    eventually("all is served", || disk.gaps(9).is_empty() && !disk.is_busy(1));
    disk.store.close();
}

#[test]
fn an_archive_that_hangs_holds_up_neither_other_reads_nor_a_stop() {
    let (directory, elsewhere) = (tempdir().unwrap(), tempdir().unwrap());
    let (options, own) = archived(directory.path(), elsewhere.path());
    // Opening a pipe that has no writer never returns.
    shell(&own, &format!("mkfifo {:020}-{:020}.history", 1, 3));
    let mut disk = open_with(&options).unwrap().0;
    disk.store.submit(DiskOp::AppendHistory { height: 4, commit: item(4, SIZE) });
    assert!((0..50).all(|_| disk.is_busy(1)) && disk.read(4) == commits([4]));
    disk.store.close();
}

/// Commits 1 and 2 in a closed file, and 3 and 4 in one that a start has set aside.
fn with_an_unread_file(data: &Path) -> PathBuf {
    open_with(&options(data)).unwrap().0.store.close();
    write_files(data, &[1..3, 3..5]);
    let aside = data.join("history").join(format!("{:020}.unread", 3));
    fs::rename(sorted_files(data).pop().unwrap(), &aside).unwrap();
    aside
}

#[test]
fn a_file_that_was_left_open_and_cannot_be_opened_stops_no_start() {
    let directory = tempdir().unwrap();
    let data = directory.path();
    let (aside, away, gate) = (with_an_unread_file(data), data.join("away"), data.join("gate"));
    fs::rename(&aside, &away).unwrap();
    // A link to itself cannot be opened.
    for link in [&gate, &aside.with_extension("history")] {
        std::os::unix::fs::symlink(&gate, link).unwrap();
    }
    let (mut disk, _) = open_with(&options(data)).unwrap();
    assert!(disk.is_busy(3));
    fs::rename(&away, &gate).unwrap();
    eventually("it is read again", || !disk.is_busy(3));
    assert!(disk.read(1) == commits(1..5));
    disk.store.close();
}

#[test]
fn a_reader_reports_an_archive_that_is_not_there_and_gives_the_local_files() {
    let directory = tempdir().unwrap();
    let data = directory.path();
    write_files(data, &[1..3, 3..5]);
    std::os::unix::fs::symlink(data.join("unmounted"), data.join("history/archive")).unwrap();
    assert_eq!(streamed(data), [None, Some(1), Some(2), Some(3), Some(4)]);
}

#[test]
fn a_file_that_a_start_could_not_read_is_not_denied_and_is_taken_back_once_it_can_be() {
    let directory = tempdir().unwrap();
    let (aside, away) = (with_an_unread_file(directory.path()), directory.path().join("away"));
    // A link to itself cannot be opened.
    fs::rename(&aside, &away).unwrap();
    std::os::unix::fs::symlink(&aside, &aside).unwrap();
    let (mut disk, _) = open_with(&options(directory.path())).unwrap();
    disk.store.submit(DiskOp::AppendHistory { height: 5, commit: item(5, SIZE) });
    assert!(disk.is_busy(3) && disk.is_busy(4) && disk.read(6).is_empty());
    let DiskReply::Gaps(held) = disk.ask_history(DiskOp::FindGaps { end: 6 }) else { panic!() };
    assert_eq!(held.unread_from, Some(3));

    fs::rename(&away, &aside).unwrap();
    let started = std::time::Instant::now();
    while disk.is_busy(3) {
        assert!(started.elapsed() < Duration::from_secs(60), "it is never read again");
        std::thread::sleep(Duration::from_millis(50));
    }
    assert!(disk.read(1) == commits(1..6) && disk.gaps(6).is_empty() && !aside.exists());
    disk.store.close();
}

#[test]
fn a_hole_below_what_the_retention_wants_is_listed_apart() {
    let held = Holdings::new([1..11, 20..30, 306..400], 306..402);
    assert_eq!((held.first, held.unwanted), (Some(1), vec![11..20, 30..306]));
    assert!(matches!(held.gaps[..], [Range { start: 400, end: 402 }]));
}

#[test]
fn a_seats_new_key_keeps_what_the_old_key_archived() {
    let [old, new, elsewhere] = [(); 3].map(|()| tempdir().unwrap());
    let key = |number| Some(harbourline_types::fixture::trader_key(number).public());
    write_files(old.path(), &[1..4, 4..7, 7..10]);
    let (first, part) = archived(old.path(), elsewhere.path());
    let first = Options { key: key(0), ..first };
    let disk = open_with(&first).unwrap().0;
    eventually("its files move", || with_extension(&part, "history").len() == 3);
    disk.store.close();

    let history_archive = first.history_archive.clone();
    let second = Options { key: key(1), history_archive, ..options(new.path()) };
    open_with(&second).unwrap().0.store.close();
    fs::remove_dir_all(&part).unwrap();
    assert!(streamed(new.path()).into_iter().eq((1..10).map(Some)));
}

#[test]
fn an_inherited_file_that_was_deleted_stays_deleted() {
    let [old, new, elsewhere] = [(); 3].map(|()| tempdir().unwrap());
    let key = |number| Some(harbourline_types::fixture::trader_key(number).public());
    let (first, part) = archived(old.path(), elsewhere.path());
    let first = Options { key: key(0), ..first };
    let archive = |ranges: &[Range<u64>], count| {
        write_files(old.path(), ranges);
        let disk = open_with(&first).unwrap().0;
        eventually("its files move", || with_extension(&part, "history").len() == count);
        disk.store.close();
    };
    let history_archive = first.history_archive.clone();
    let second = Options { key: key(1), history_archive, ..options(new.path()) };
    archive(&[1..4, 4..7], 2);
    open_with(&second).unwrap().0.store.close();
    shell(new.path(), "rm history/archive/*1-*.history");

    archive(&[7..10, 10..13], 4);
    for _ in 0..2 {
        open_with(&second).unwrap().0.store.close();
        assert_eq!(streamed(new.path()), Vec::from_iter((4..13).map(Some)));
    }
}

#[test]
fn a_seats_new_key_leaves_the_old_keys_archive_alone() {
    let [old, new, elsewhere] = [(); 3].map(|()| tempdir().unwrap());
    let key = |number| Some(harbourline_types::fixture::trader_key(number).public());
    write_files(old.path(), &[1..4, 4..7, 7..10]);
    let (first, part) = archived(old.path(), elsewhere.path());
    let first = Options { key: key(0), ..first };
    let disk = open_with(&first).unwrap().0;
    eventually("its files move", || with_extension(&part, "history").len() == 3);
    disk.store.close();

    let second = Options {
        key: key(1),
        history_retention: Some(4 * SIZE as u64),
        history_archive: first.history_archive.clone(),
        ..options(new.path())
    };
    let part_of = |options: &Options| {
        open_with(options).unwrap().0.store.close();
        fs::read_link(options.directory.join("history/archive")).unwrap()
    };
    let other = part_of(&second);
    assert_ne!(other, part, "its retention would delete the other's files");
    assert!(streamed(old.path()).into_iter().eq((1..10).map(Some)));

    // Each finds its own from an empty disk too, and a part that is gone is not made again.
    for (options, own) in [(&first, &part), (&second, &other)] {
        fs::remove_dir_all(&options.directory).unwrap();
        assert_eq!(part_of(options), *own);
    }
    fs::remove_dir_all(&part).unwrap();
    assert_eq!(part_of(&second), other);
    fs::remove_dir_all(&other).unwrap();
    assert!(matches!(open_with(&second), Err(StoreError::NoArchive(own)) if own == other));
}

#[test]
fn an_archive_that_comes_back_empty_has_its_losses_told_before_its_return() {
    let (directory, elsewhere) = (tempdir().unwrap(), tempdir().unwrap());
    write_files(directory.path(), &[1..4, 4..7]);
    let (options, own) = archived(directory.path(), elsewhere.path());
    let mut disk = open_with(&options).unwrap().0;
    eventually("both files move", || sorted_files(directory.path()).is_empty());
    let next = || disk.replies.recv_timeout(Duration::from_secs(60)).unwrap().unwrap();
    fs::rename(&own, elsewhere.path().join("lost")).unwrap();
    assert_eq!(next(), DiskReply::ArchiveAway(true));
    fs::create_dir(&own).unwrap();
    let told = [DiskReply::HistoryLost, DiskReply::HistoryLost, DiskReply::ArchiveAway(false)];
    assert_eq!([next(), next(), next()], told);
    assert_eq!(disk.gaps(7), [(1, 7)]);
    disk.store.close();
}

#[test]
fn a_file_that_cannot_be_read_is_not_denied_until_it_is_deleted() {
    let directory = tempdir().unwrap();
    write_files(directory.path(), &[1..4, 7..9]);
    let file = sorted_files(directory.path()).remove(0);
    fs::remove_file(&file).and_then(|()| fs::create_dir(&file)).unwrap();
    let mut disk = open_with(&options(directory.path())).unwrap().0;
    disk.await_loss();
    let mut lacks_down_to = |end| {
        let reply = disk.ask_history(DiskOp::ReadHistoryDown { token: 0, heights: 1..7, bytes: 0 });
        matches!(reply, DiskReply::HistoryDown { next_end, .. } if next_end == end)
    };
    assert!(lacks_down_to(4));
    fs::remove_dir(&file).unwrap();
    eventually("it is forgotten", || lacks_down_to(0));
    disk.store.close();
}

#[test]
fn what_was_pruned_is_not_wanted_after_a_restart_unless_the_retention_has_grown() {
    let (directory, size) = (tempdir().unwrap(), SIZE as u64);
    write_files(directory.path(), &[1..11, 11..31, 31..32]);
    History::open(directory.path(), Some(25 * size)).unwrap();
    // It shrinks, as if it had been packed.
    fs::write(sorted_files(directory.path()).remove(0), []).unwrap();
    let lacks = [Some(25), Some(20), Some(50), None].map(|commits| {
        let mut history = History::open(directory.path(), commits.map(|it| it * size)).unwrap();
        !history.holdings(32).unwrap().gaps.is_empty()
    });
    assert_eq!(lacks, [false, false, true, true]);
}

#[test]
fn what_was_pruned_and_written_off_is_known_under_any_later_retention() {
    let directory = tempdir().unwrap();
    write_files(directory.path(), &[1..11, 11..31, 31..32]);
    History::open(directory.path(), Some(25 * SIZE as u64)).unwrap();
    let notes = |history: &mut History| {
        history.holdings(32).map(|it| (it.pruned_below, it.written_off_below)).unwrap()
    };
    let mut raised = History::open(directory.path(), None).unwrap();
    assert_eq!(notes(&mut raised), (11, 0));
    raised.write_off(11);
    assert_eq!(notes(&mut History::open(directory.path(), None).unwrap()), (11, 11));
}

#[test]
fn a_new_retention_keeps_the_newer_part_of_a_file_that_is_too_large_for_it() {
    let directory = tempdir().unwrap();
    let data = directory.path();
    write_files(data, &[1..3, 3..41]);
    let options = Options { history_retention: Some(32 * SIZE as u64), ..options(data) };
    open_with(&options).unwrap().0.store.close();
    let kept = streamed(data);
    assert!((24..=28).contains(&kept.len()), "{kept:?}");
    assert!(kept.iter().rev().zip((1..41).rev()).all(|(kept, height)| *kept == Some(height)));
    assert!(sorted_files(data).len() >= 7, "the next to go are small");
}

#[test]
fn all_is_fetched_that_the_retention_would_keep() {
    let directory = tempdir().unwrap();
    let mut history = History::open(directory.path(), Some(80 * SIZE as u64)).unwrap();
    assert!((2..70).rev().all(|first| history.mend(first, packs(first..first + 1)).unwrap()));
    let found = history.holdings(70).unwrap();
    assert!(found.is_nearly_full && found.gaps.iter().eq([&(1..2)]));
}

/// Commits 1 to 6, and in `place` higher ones of another group, which alone pass the retention.
fn with_foreign_files(options: Options, place: &Path) -> Options {
    let stranger = tempdir().unwrap();
    write_files(&options.directory, &[1..4, 4..7]);
    let mut other = History::open(stranger.path(), None).unwrap();
    for height in 500..520 {
        other.append(height, item(!height, SIZE)).and_then(|()| other.close()).unwrap();
    }
    for file in sorted_files(stranger.path()) {
        fs::copy(&file, place.join(file.file_name().unwrap())).unwrap();
    }
    Options { history_retention: Some(16 * SIZE as u64), ..options }
}

#[test]
fn foreign_files_do_not_count_against_the_retention() {
    let directory = tempdir().unwrap();
    let options = with_foreign_files(options(directory.path()), &directory.path().join("history"));
    let mut disk = open_with(&options).unwrap().0;
    assert!(disk.read(1) == commits(1..7));
    disk.store.close();
}

#[test]
fn what_foreign_files_in_the_archive_have_pushed_out_is_wanted_again() {
    let (directory, elsewhere) = (tempdir().unwrap(), tempdir().unwrap());
    let (options, own) = archived(directory.path(), elsewhere.path());
    let options = with_foreign_files(options, &own);
    for _ in 0..2 {
        let mut disk = open_with(&options).unwrap().0;
        eventually("it is missed", || {
            let reply = disk.ask_history(DiskOp::FindGaps { end: 7 });
            matches!(reply, DiskReply::Gaps(found) if found.gaps.iter().eq([&(1..7)]))
        });
        disk.store.close();
    }
}

#[test]
fn a_new_retention_keeps_what_fits_though_the_archive_is_full() {
    let (directory, elsewhere) = (tempdir().unwrap(), tempdir().unwrap());
    let data = directory.path();
    write_files(data, &[1..3, 3..41]);
    let (options, own) = archived(data, elsewhere.path());
    shell(data, &format!("mv history/*.history {}", own.display()));
    std::os::unix::fs::symlink("/dev/full", own.join("cut")).unwrap();
    let options = Options { history_retention: Some(32 * SIZE as u64), ..options };
    open_with(&options).unwrap().0.store.close();
    assert!(streamed(data).ends_with(&Vec::from_iter((17..41).map(Some))));
}
