//! The store through its public calls, with real files that the tests then damage.

mod chronicle;
mod history;
mod packing;
mod rewriting;
mod strays;
mod unread;
mod upgrades;

use bytes::Bytes;
use harbourline_pack::{quickly, unpack};
use harbourline_store::{HistoryReader, Options, Store, StoreError};
use harbourline_types::io::{DiskOp, DiskReply, Pack, Recovered, SavedCheckpoint};
use harbourline_types::{Digest, PeerId};
use proptest::{prelude::*, test_runner::RngSeed};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;
use tempfile::{TempDir, tempdir};

struct Disk {
    store: Store,
    replies: Receiver<Result<DiskReply, StoreError>>,
}

fn try_open(directory: &Path, peer: u16) -> Result<(Disk, Recovered), StoreError> {
    open_with(&Options::new(directory.into(), Digest::ZERO, PeerId(peer)))
}

fn open_with(options: &Options) -> Result<(Disk, Recovered), StoreError> {
    let (notify, replies) = mpsc::channel();
    let (store, recovered) = Store::open(options, move |reply| drop(notify.send(reply)))?;
    Ok((Disk { store, replies }, recovered))
}

/// What a [`Recovered`] lists, with the log read back.
struct Found {
    checkpoint: Option<SavedCheckpoint>,
    log: Vec<(u64, Vec<Bytes>)>,
    damaged: bool,
}

fn open(directory: &TempDir) -> (Disk, Found) {
    let (mut disk, Recovered { checkpoint, log, damaged, .. }) =
        try_open(directory.path(), 0).unwrap();
    let read = |(segment, count): (u64, u32)| {
        disk.store.submit(DiskOp::ReadLog { token: 0, segment, from: 0, bytes: u32::MAX });
        // The scrubber may speak first.
        match disk.replies.iter().map(Result::unwrap).find(|it| *it != DiskReply::HistoryLost) {
            Some(DiskReply::Log { entries, .. }) if entries.len() == count as usize => {
                (segment, entries)
            }
            other => panic!("segment {segment} does not have {count} entries: {other:?}"),
        }
    };
    let log = log.into_iter().map(read).collect();
    (disk, Found { checkpoint, log, damaged })
}

impl Disk {
    fn ask(&mut self, op: DiskOp) -> DiskReply {
        self.store.submit(op);
        self.replies.recv().unwrap().unwrap()
    }

    fn write(&mut self, entry: Bytes) {
        self.store.submit(DiskOp::Append(entry));
        assert_eq!(self.ask(DiskOp::Sync(7)), DiskReply::Synced(7));
    }

    fn save(&mut self, id: u64) {
        let (manifest, chunks) = (item(id, 9), vec![item(id, 50), item(100 + id, 50)]);
        let reply =
            self.ask(DiskOp::SaveCheckpoint(SavedCheckpoint { id, manifest, chunks, log_from: 0 }));
        assert_eq!(reply, DiskReply::CheckpointSaved(id));
    }
}

/// Bytes that do not compress and are found nowhere else.
fn item(name: u64, size: usize) -> Bytes {
    let block = |n: u64| Digest::of([name, n].map(u64::to_le_bytes).as_flattened()).0;
    (0..).flat_map(block).take(size).collect()
}

/// The commits of packs that go from the top down.
fn downward(packs: &[Pack]) -> Vec<Bytes> {
    packs.iter().flat_map(|pack| unpack(pack).unwrap().into_iter().rev()).collect()
}

fn files(directory: &Path) -> Vec<PathBuf> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn with_extension(directory: &Path, extension: &str) -> Vec<PathBuf> {
    let has_it = |path: &PathBuf| path.extension().is_some_and(|it| it == extension);
    files(directory).into_iter().filter(has_it).collect()
}

/// A running store may rename a file meanwhile, which is then left out.
fn contents(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let read = |path: PathBuf| fs::read(&path).ok().map(|bytes| (path, bytes));
    files(directory).into_iter().filter_map(read).collect()
}

fn size(directory: &Path) -> u64 {
    files(directory).iter().map(|path| fs::metadata(path).map_or(0, |file| file.len())).sum()
}

/// Changes the file in `directory` that holds `bytes`.
fn damage(directory: &Path, bytes: &[u8], change: impl Fn(&mut Vec<u8>, usize)) {
    for path in files(directory) {
        let mut contents = fs::read(&path).unwrap();
        if let Some(at) = contents.windows(bytes.len()).position(|window| window == bytes) {
            change(&mut contents, at);
            return fs::write(path, contents).unwrap();
        }
    }
    panic!("no file holds those bytes");
}

fn flip(directory: &Path, bytes: &[u8]) {
    damage(directory, bytes, |contents, at| contents[at] ^= 1);
}

/// Three entries, each synced, in a log that a power cut then ends.
fn cut_after_three_syncs() -> TempDir {
    let directory = tempdir().unwrap();
    let mut disk = open(&directory).0;
    (0..3).for_each(|name| disk.write(item(name, 100)));
    let log = directory.path().join("log");
    let before_the_stop = contents(&log);
    disk.store.close();
    let mark = with_extension(&log, "mark").remove(0);
    for (path, bytes) in before_the_stop {
        if path.extension() != mark.extension() {
            fs::write(path, bytes).unwrap();
        }
    }
    // The last sync is to be torn, so neither the mark nor `reached` can have heard of it.
    fs::remove_file(log.with_file_name("reached")).unwrap();
    let fingerprint = mark.to_str().unwrap().rsplit_once('-').unwrap().1;
    fs::rename(&mark, log.join(format!("{:020}-{fingerprint}", 2))).unwrap();
    directory
}

fn shell(directory: &Path, script: &str) {
    let status = Command::new("sh").args(["-ec", script]).current_dir(directory).status();
    assert!(status.unwrap().success(), "{script}");
}

#[derive(Clone, Debug)]
enum Step {
    Append(usize),
    Sync,
    Start,
    Prune(u64),
    Read(u64, u32, u32),
    Restart,
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        6 => prop_oneof![0..100usize, 0..100_000usize].prop_map(Step::Append),
        4 => Just(Step::Sync),
        2 => Just(Step::Start),
        1 => (0..3u64).prop_map(Step::Prune),
        2 => (0..3u64, 0..5u32, 0..100_000u32).prop_map(|(s, from, bytes)| Step::Read(s, from, bytes)),
        1 => Just(Step::Restart),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 12, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn the_log_acts_like_a_map_of_lists(steps in prop::collection::vec(step(), 0..120)) {
        let directory = tempdir().unwrap();
        let (mut disk, mut segment) = (open(&directory).0, 1);
        disk.store.submit(DiskOp::StartSegment(segment));
        let mut model = BTreeMap::from([(segment, Vec::new())]);
        for (name, step) in (0..).zip(steps.into_iter().chain([Step::Restart])) {
            match step {
                Step::Append(size) => {
                    model.entry(segment).or_default().push(item(name, size));
                    disk.store.submit(DiskOp::Append(item(name, size)));
                }
                Step::Sync => prop_assert_eq!(disk.ask(DiskOp::Sync(name)), DiskReply::Synced(name)),
                Step::Start => {
                    segment += 1;
                    model.insert(segment, Vec::new());
                    disk.store.submit(DiskOp::StartSegment(segment));
                }
                Step::Prune(back) => {
                    model = model.split_off(&segment.saturating_sub(back));
                    disk.store.submit(DiskOp::Prune(segment.saturating_sub(back)));
                }
                Step::Read(back, from, bytes) => {
                    let (segment, mut total) = (segment.saturating_sub(back), 0);
                    let rest = model.get(&segment).into_iter().flatten().skip(from as usize);
                    let fits = |entry: &&Bytes| (total <= bytes, total += entry.len() as u32).0;
                    let entries = rest.take_while(fits).cloned().collect();
                    let reply = disk.ask(DiskOp::ReadLog { token: 1, segment, from, bytes });
                    prop_assert!(reply == DiskReply::Log { token: 1, entries }, "wrong entries");
                }
                Step::Restart => {
                    disk.store.close();
                    let recovered;
                    (disk, recovered) = open(&directory);
                    prop_assert!(!recovered.damaged && recovered.log == Vec::from_iter(model.clone()));
                }
            }
        }
        disk.store.close();
    }

    #[test]
    fn damage_anywhere_never_gives_wrong_bytes(hits: [(prop::sample::Index, bool); 3]) {
        let directory = tempdir().unwrap();
        let mut disk = open(&directory).0;
        for name in 1..5 {
            disk.write(item(name, 40));
            disk.store.submit(DiskOp::AppendHistory { height: name, commit: item(name, 40) });
            disk.save(name);
        }
        disk.store.close();
        for (part, (place, cut)) in ["log", "checkpoints", "history"].into_iter().zip(hits) {
            for path in files(&directory.path().join(part)) {
                let mut contents = fs::read(&path).unwrap();
                let at = place.index(contents.len().min(300));
                contents[at] ^= 0x80;
                fs::write(path, if cut { &contents[..at] } else { &contents }).unwrap();
            }
        }
        let (disk, recovered) = open(&directory);
        prop_assert!(recovered.damaged && recovered.checkpoint.is_none());
        let mut written = (1..5).map(|name| item(name, 40));
        let mut entries = recovered.log.into_iter().flat_map(|segment| segment.1);
        prop_assert!(entries.all(|entry| written.any(|original| original == entry)));
        let mut commits = HistoryReader::open(directory.path()).unwrap().flatten();
        prop_assert!(commits.all(|(height, commit)| commit == item(height, 40)));
        disk.store.close();
    }
}

#[test]
fn a_torn_tail_is_not_damage_but_a_hole_is() {
    let directory = tempdir().unwrap();
    let mut disk = open(&directory).0;
    (0..3).for_each(|name| disk.write(item(name, 100)));
    disk.store.close();
    let (torn, holed) = (cut_after_three_syncs(), cut_after_three_syncs());
    let recover = |directory: &TempDir| {
        let (disk, recovered) = open(directory);
        (disk, recovered.log[0].1.clone(), recovered.damaged)
    };
    let items = |names: &[u64]| names.iter().map(|&name| item(name, 100)).collect::<Vec<_>>();

    flip(&torn.path().join("log"), &item(2, 100));
    let (mut disk, entries, damaged) = recover(&torn);
    assert_eq!((entries, damaged), (items(&[0, 1]), false));
    disk.write(item(3, 100));
    disk.store.close();
    let (_, entries, damaged) = recover(&torn);
    assert_eq!((entries, damaged), (items(&[0, 1, 3]), false));

    flip(&holed.path().join("log"), &item(1, 100));
    let (_, entries, damaged) = recover(&holed);
    assert_eq!((entries, damaged), (items(&[0, 2]), true));

    // After a clean stop, even the last entry is known to have been whole.
    flip(&directory.path().join("log"), &item(2, 100));
    assert!(recover(&directory).2);
}

#[test]
fn a_write_that_tears_its_whole_page_spoils_no_earlier_sync() {
    let directory = cut_after_three_syncs();
    let tear = |contents: &mut Vec<u8>, at: usize| contents[at / 4096 * 4096..][..4096].fill(0xa5);
    damage(&directory.path().join("log"), &item(2, 100), tear);
    let found = open(&directory).1;
    assert_eq!((found.log, found.damaged), (vec![(0, vec![item(0, 100), item(1, 100)])], false));
}

#[test]
fn a_directory_that_is_restored_from_a_copy_is_in_doubt_and_a_renamed_one_is_not() {
    for (save, restore, in_doubt) in [
        ("cp -r data old", "rm -r data; mv old data", true),
        ("cp -a data old", "rm -r data; cp -a old data", true),
        ("cp -a data old", "cp -a old/. data", true),
        ("tar cf old.tar data", "tar xf old.tar", true),
        ("cp -a data/log old", "rm -r data/log; mv old data/log", true),
        ("cp -a data/log old", "cp -a old/*.log data/log; rm data/log/*.mark", true),
        ("ls data/log/*.log > old", "ls data/log/*.log | grep -vFf old | xargs rm", true),
        ("true", "mv data elsewhere; mv elsewhere data", false),
        ("true", "tar cf new.tar --atime-preserve data", false),
        ("true", "chmod -R g+r data; chown -R $(id -u) data; find data -exec touch {} +", false),
        ("true", "cp -al data linked", false),
    ] {
        let root = tempdir().unwrap();
        let run = |entry: Option<u64>| {
            let (mut disk, recovered) = try_open(&root.path().join("data"), 0).unwrap();
            disk.store.submit(DiskOp::Doubt(false));
            entry.into_iter().for_each(|name| disk.write(item(name, 100)));
            disk.store.close();
            recovered.damaged
        };
        run(Some(1));
        shell(root.path(), save);
        assert!(!run(Some(2)), "making a copy casts no doubt: {save}");
        // File times move in steps of a few milliseconds.
        std::thread::sleep(Duration::from_millis(20));
        shell(root.path(), restore);
        assert_eq!(run(None), in_doubt, "{restore}");
        assert!(!run(Some(3)) && !run(None), "the doubt is not cast again: {restore}");
    }
}

#[test]
fn damage_leaves_a_mark_that_lasts_until_the_peer_clears_it() {
    let directory = tempdir().unwrap();
    let restart = |op: Option<DiskOp>| {
        let (mut disk, recovered) = open(&directory);
        op.into_iter().for_each(|op| disk.store.submit(op));
        disk.store.close();
        recovered.damaged
    };
    let mut disk = open(&directory).0;
    (0..3).for_each(|name| disk.write(item(name, 100)));
    disk.save(9);
    disk.store.close();
    flip(&directory.path().join("log"), &item(1, 100));
    flip(&directory.path().join("checkpoints"), &item(9, 50));
    assert!(restart(None) && restart(Some(DiskOp::Doubt(false))));
    assert!(!restart(Some(DiskOp::Doubt(true))));
    assert!(restart(Some(DiskOp::Doubt(false))) && !restart(Some(DiskOp::Append(item(4, 100)))));
    flip(&directory.path().join("log"), &item(4, 100));
    assert!(restart(None));
}

#[test]
fn a_pruned_log_stops_growing_and_reused_files_hide_their_past() {
    let directory = tempdir().unwrap();
    let mut disk = open(&directory).0;
    assert!(size(&directory.path().join("log")) <= 128 << 10);
    let entry = item(0, 1 << 20);
    for segment in 1..=200 {
        disk.store.submit(DiskOp::StartSegment(segment));
        disk.store.submit(DiskOp::Prune(segment - 1));
        disk.write(entry.clone());
    }
    disk.store.close();
    assert!(size(&directory.path().join("log")) < 100 << 20);
    let recovered = open(&directory).1;
    assert!(!recovered.damaged && recovered.log == [199, 200].map(|n| (n, vec![entry.clone()])));
}

#[test]
fn log_files_that_the_checkpoint_covers_are_not_read_but_are_still_pruned() {
    let directory = tempdir().unwrap();
    let log = directory.path().join("log");
    // Each run writes a file of its own.
    for segment in 0..6 {
        let mut disk = open(&directory).0;
        disk.store.submit(DiskOp::StartSegment(segment));
        (0..2).for_each(|n| disk.write(item(10 * segment + n, 100)));
        if segment == 5 {
            disk.ask(DiskOp::SaveStaged { id: 1, manifest: item(99, 9), log_from: 4 });
        }
        disk.store.close();
    }
    flip(&log, &item(11, 100));
    let (mut disk, found) = open(&directory);
    let segments: Vec<_> = found.log.iter().map(|(number, all)| (*number, all.len())).collect();
    assert_eq!((segments, found.damaged), (vec![(3, 2), (4, 2), (5, 2)], false));
    disk.store.submit(DiskOp::Prune(4));
    disk.store.close();
    open(&directory).0.store.close();
    assert_eq!((with_extension(&log, "log").len(), files(&log).len()), (4, 5));
    flip(&log, &item(41, 100));
    assert!(open(&directory).1.damaged);
}

#[test]
fn two_checkpoints_are_kept_and_a_damaged_one_gives_way() {
    let directory = tempdir().unwrap();
    let mut disk = open(&directory).0;
    (1..=3).for_each(|id| disk.save(id));
    for (checkpoint, index, chunk) in [(1, 0, None), (2, 1, Some(item(102, 50))), (3, 2, None)] {
        let reply = disk.ask(DiskOp::ReadChunk { token: 4, checkpoint, index });
        assert_eq!(reply, DiskReply::Chunk { token: 4, chunk });
    }
    disk.store.close();
    flip(&directory.path().join("checkpoints"), &item(103, 50));
    let recovered = open(&directory).1;
    let saved = recovered.checkpoint.unwrap();
    assert_eq!((saved.id, saved.manifest, recovered.damaged), (2, item(2, 9), true));
    assert_eq!(saved.chunks, [item(2, 50), item(102, 50)]);
}

#[test]
fn a_directory_serves_one_process_and_one_peer() {
    let directory = tempdir().unwrap();
    let disk = open(&directory).0;
    assert!(matches!(try_open(directory.path(), 0), Err(StoreError::Locked(_))));
    disk.store.close();
    assert!(matches!(try_open(directory.path(), 1), Err(StoreError::Foreign { .. })));
}

#[test]
fn a_start_waits_for_a_process_that_is_still_dying() {
    let directory = tempdir().unwrap();
    let dying = std::fs::File::create(directory.path().join("lock")).unwrap();
    dying.lock().unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_millis(100));
        dying.unlock()
    });
    assert!(try_open(directory.path(), 0).is_ok());
}

#[test]
fn evidence_is_found_again_after_a_restart() {
    let directory = tempdir().unwrap();
    let mut disk = open(&directory).0;
    disk.store.submit(DiskOp::KeepEvidence { name: "lie.json".into(), contents: item(1, 9) });
    disk.store.close();
    assert_eq!(try_open(directory.path(), 0).unwrap().1.evidence, [item(1, 9)]);
}

#[test]
fn a_full_disk_is_reported_and_nothing_is_confirmed() {
    let directory = tempdir().unwrap();
    let mut disk = open(&directory).0;
    std::os::unix::fs::symlink("/dev/full", directory.path().join("checkpoints/draft")).unwrap();
    disk.store.submit(DiskOp::SaveCheckpoint(SavedCheckpoint {
        id: 1,
        manifest: item(1, 9),
        chunks: Vec::new(),
        log_from: 0,
    }));
    disk.store.close();
    let replies: Vec<_> = disk.replies.iter().collect();
    assert!(
        matches!(&replies[..], [Err(StoreError::Io(_, e))] if e.kind() == std::io::ErrorKind::StorageFull)
    );
}

#[test]
fn staged_chunks_are_saved_whether_or_not_their_table_fits_before_them() {
    // Near 16,000 the offsets' encoding changes its length, and past 32,768 there is no room.
    for manifest_size in [9, 40_000].into_iter().chain(16_335..16_365) {
        let directory = TempDir::new().unwrap();
        let (mut disk, _) = open(&directory);
        let (manifest, chunks) = (item(7, manifest_size), [1, 2, 3].map(|name| item(name, 900)));
        disk.store.submit(DiskOp::StageChunk { id: 1, chunk: item(9, 5000) });
        for chunk in chunks.clone() {
            disk.store.submit(DiskOp::StageChunk { id: 2, chunk });
        }
        let reply = disk.ask(DiskOp::SaveStaged { id: 2, manifest: manifest.clone(), log_from: 0 });
        assert_eq!(reply, DiskReply::CheckpointSaved(2));
        let reply = disk.ask(DiskOp::ReadChunk { token: 0, checkpoint: 2, index: 2 });
        assert_eq!(reply, DiskReply::Chunk { token: 0, chunk: Some(chunks[2].clone()) });
        disk.store.submit(DiskOp::StageChunk { id: 3, chunk: item(9, 5000) });
        disk.store.close();

        let (_, Found { checkpoint, damaged, .. }) = open(&directory);
        let saved = checkpoint.unwrap();
        assert_eq!((saved.id, saved.manifest, saved.chunks), (2, manifest, chunks.to_vec()));
        assert!(!damaged);
        assert_eq!(files(&directory.path().join("checkpoints")).len(), 1);
    }
}

#[test]
fn syncs_on_either_thread_keep_the_log_in_order() {
    let directory = TempDir::new().unwrap();
    let (mut disk, _) = open(&directory);
    let here = disk.store.sync_here(0, Duration::MAX).unwrap();
    assert_eq!(here, Some(DiskReply::Synced(0)));
    for n in 0..200 {
        if n % 7 == 0 {
            disk.store.submit(DiskOp::StartSegment(n + 1));
        }
        disk.store.submit(DiskOp::Append(item(n, 100)));
        let limit = if n % 3 == 0 { Duration::ZERO } else { Duration::MAX };
        let here = disk.store.sync_here(n, limit).unwrap();
        assert!(here.is_none() || !limit.is_zero(), "a slow disk is left to the log's thread");
        let reply = here.unwrap_or_else(|| disk.replies.recv().unwrap().unwrap());
        assert_eq!(reply, DiskReply::Synced(n));
    }
    disk.store.close();

    let (_, recovered) = open(&directory);
    let segment = |first: u64| (first + 1, (first..200).take(7).map(|n| item(n, 100)).collect());
    assert_eq!(recovered.log, (0..200).step_by(7).map(segment).collect::<Vec<_>>());
}

#[test]
fn no_other_user_can_read_a_file_even_if_the_operator_made_its_directory() {
    use std::os::unix::fs::PermissionsExt;
    let directory = tempdir().unwrap();
    let (mut disk, _) = open(&directory);
    disk.write(item(1, 50));
    disk.save(1);
    drop(disk);
    let (mut folders, mut files) = (vec![directory.path().to_owned()], 0);
    while let Some(folder) = folders.pop() {
        for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
            let found = fs::metadata(&path).unwrap();
            assert!(found.len() == 0 || found.permissions().mode() & 0o077 == 0, "{path:?}");
            files += u32::from(found.is_file());
            folders.extend(found.is_dir().then_some(path));
        }
    }
    assert!(files >= 3, "there is a label, a log and a checkpoint");
}

#[test]
fn a_spare_log_file_that_could_not_be_made_stops_nothing_and_is_made_again() {
    let directory = tempdir().unwrap();
    let (mut disk, log) = (open(&directory).0, directory.path().join("log"));
    let mut segments = 0..;
    let mut write = || {
        disk.store.submit(DiskOp::StartSegment(segments.next().unwrap()));
        disk.write(item(1, 10_000));
    };
    fs::create_dir(log.join("draft")).unwrap();
    (0..30).for_each(|_| write());
    fs::remove_dir(log.join("draft")).unwrap();
    history::eventually("the log has a second file", || {
        write();
        with_extension(&log, "log").len() > 1
    });
    disk.store.close();
    let found = open(&directory).1;
    assert!(!found.damaged && found.log.len() as u64 == segments.start);
}

#[test]
fn the_mark_follows_the_log_again_after_a_rename_has_failed() {
    let directory = tempdir().unwrap();
    let (mut disk, away) = (open(&directory).0, directory.path().join("away"));
    let mark = with_extension(&directory.path().join("log"), "mark").remove(0);
    fs::rename(&mark, &away).unwrap();
    disk.store.submit(DiskOp::StartSegment(0));
    disk.write(item(1, 9));
    std::thread::sleep(Duration::from_secs(2));
    fs::rename(&away, &mark).unwrap();
    history::eventually("it is renamed", || !mark.exists());
    disk.store.close();
}
