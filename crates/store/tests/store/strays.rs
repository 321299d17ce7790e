//! Files of other peers, and of this peer's earlier lives, in a data directory.

use crate::*;

/// Writes `count` segments of one entry each, prunes all but the last two, and saves a checkpoint.
fn fill(directory: &Path, peer: u16, first: u64, count: u64) {
    let mut disk = try_open(directory, peer).unwrap().0;
    for segment in 1..=count {
        disk.store.submit(DiskOp::StartSegment(segment));
        disk.store.submit(DiskOp::Prune(segment - 1));
        disk.write(item(first + segment, 100));
    }
    disk.save(count);
    disk.store.close();
}

#[test]
fn files_of_another_peer_or_an_earlier_log_are_set_aside_and_cost_nothing() {
    for (peer, count, copy, strays) in [
        (4, 30, "cp other/log/*.log own/log", 1),
        (4, 2, "mv other/log/*.log own/log", 1),
        (1, 30, "cp other/log/* own/log", 2),
        (1, 30, "cp other/checkpoints/* own/checkpoints", 1),
        (0, 30, "cp other/log/*.log own/log", 1),
    ] {
        let (own, root) = (tempdir().unwrap(), tempdir().unwrap());
        fill(own.path(), 0, 0, 3);
        fill(&root.path().join("other"), peer, 100, count);
        // Only one of its files holds anything that is not pruned.
        let other = root.path().join("other/log");
        let holds_last = |bytes: &[u8]| bytes.windows(100).any(|it| it == item(100 + count, 100));
        for path in with_extension(&other, "log") {
            if !holds_last(&fs::read(&path).unwrap()) {
                fs::remove_file(path).unwrap();
            }
        }
        std::os::unix::fs::symlink(own.path(), root.path().join("own")).unwrap();
        shell(root.path(), copy);

        let found = open(&own).1;
        assert_eq!(found.log, [2, 3].map(|n| (n, vec![item(n, 100)])), "{copy}");
        assert_eq!((found.checkpoint.unwrap().id, found.damaged), (3, false), "{copy}");
        let aside =
            ["log", "checkpoints"].map(|it| with_extension(&own.path().join(it), "foreign"));
        assert_eq!(aside.concat().len(), strays, "{copy}");
    }
}

#[test]
fn a_log_that_is_replaced_by_another_peers_or_is_gone_is_not_used_and_casts_doubt() {
    for change in ["rm -r own/log; mv other/log own/log", "rm -r own/log"] {
        let root = tempdir().unwrap();
        fill(&root.path().join("own"), 0, 0, 3);
        fill(&root.path().join("other"), 4, 100, 30);
        shell(root.path(), change);
        let recovered = try_open(&root.path().join("own"), 0).unwrap().1;
        assert!(recovered.damaged && recovered.log.is_empty(), "{change}");
    }
}

#[test]
fn two_logs_that_no_mark_tells_apart_are_refused_by_name() {
    let root = tempdir().unwrap();
    fill(&root.path().join("own"), 0, 0, 3);
    fill(&root.path().join("other"), 4, 100, 3);
    shell(root.path(), "cp other/log/*.log own/log; rm own/log/*.mark");
    let refusal = try_open(&root.path().join("own"), 0).err().unwrap().to_string();
    let is_named = |path: &PathBuf| refusal.contains(path.file_name().unwrap().to_str().unwrap());
    assert!(files(&root.path().join("other/log")).iter().any(is_named), "{refusal}");
}

#[test]
fn a_copy_over_the_files_of_a_run_that_was_then_killed_casts_doubt() {
    let root = tempdir().unwrap();
    let log = root.path().join("data/log");
    let mut disk = try_open(&root.path().join("data"), 0).unwrap().0;
    disk.write(item(1, 100));
    let backup = contents(&log);
    disk.write(item(2, 100));
    let has_reached = |mark: &PathBuf| mark.to_str().unwrap().contains("00000000002-");
    while !with_extension(&log, "mark").iter().any(has_reached) {
        std::thread::sleep(Duration::from_millis(20));
    }
    disk.store.close();
    // As `rsync --inplace` would, but even with no mark of its own.
    for (path, bytes) in backup.iter().filter(|(path, _)| path.extension().unwrap() != "mark") {
        fs::write(path, bytes).unwrap();
    }
    assert!(try_open(&root.path().join("data"), 0).unwrap().1.damaged);
}

/// Runs a peer on `data`, and writes the entries with these names. Returns whether it was in doubt.
fn run(data: &Path, names: std::ops::Range<u64>) -> bool {
    let (mut disk, recovered) = try_open(data, 0).unwrap();
    disk.store.submit(DiskOp::Doubt(false));
    names.for_each(|name| disk.write(item(name, 100)));
    disk.store.close();
    recovered.damaged
}

fn entries(data: &Path) -> u32 {
    let (disk, recovered) = try_open(data, 0).unwrap();
    disk.store.close();
    recovered.log.iter().map(|(_, entries)| entries).sum()
}

#[test]
fn a_directory_that_ran_as_a_copy_and_is_copied_back_keeps_all_that_it_wrote() {
    for (moves, copy_back) in [
        (1, "cp -a standby/. data"),
        (3, "cp -a standby/. data"),
        (1, "tar cC standby . | tar xC data"),
    ] {
        let root = tempdir().unwrap();
        let (data, standby) = (root.path().join("data"), root.path().join("standby"));
        run(&data, 0..3);
        shell(root.path(), "cp -a data standby");
        for step in 0..moves {
            shell(root.path(), "cp -a standby next; rm -r standby; mv next standby");
            run(&standby, 3 + step..4 + step);
        }
        shell(root.path(), copy_back);
        assert!(run(&data, 0..0), "a copy may be old");
        assert_eq!(u64::from(entries(&data)), 3 + moves, "{copy_back}");
    }
}

#[test]
fn logs_that_cannot_be_put_in_order_are_refused_by_name_and_left_as_they_are() {
    for (is_wiped, runs_on, copy_back) in [
        (true, false, "cp -a standby/. data"),
        (false, true, "cp -a standby/. data"),
        (false, false, "cp -a standby/log/*.log data/log"),
    ] {
        let root = tempdir().unwrap();
        let (data, standby) = (root.path().join("data"), root.path().join("standby"));
        run(&data, 0..3);
        shell(root.path(), if is_wiped { "true" } else { "cp -a data standby" });
        run(&standby, 3..5);
        if runs_on {
            run(&data, 10..11);
        }
        shell(root.path(), copy_back);
        let before = contents(&data.join("log"));
        let refusal = try_open(&data, 0).err().expect(copy_back).to_string();
        let is_named = |path: &PathBuf| refusal.contains(path.to_str().unwrap());
        assert!(files(&data.join("log")).iter().any(is_named), "{refusal}");
        assert!(contents(&data.join("log")) == before);
    }
}

#[test]
fn another_peers_file_that_happens_to_start_where_the_log_ends_is_set_aside() {
    let root = tempdir().unwrap();
    let [own, other] = ["own", "other"].map(|name| root.path().join(name));
    run(&own, 0..3);
    // Each start begins a file, so one of these starts at any number that the own log may end at.
    (0..8).for_each(|n| {
        let mut disk = try_open(&other, 4).unwrap().0;
        disk.write(item(100 + n, 100));
        disk.store.close();
    });
    shell(root.path(), "cp other/log/*.log own/log");
    assert_eq!(entries(&own), 3);
}

#[test]
fn a_start_that_is_cut_short_between_its_two_marks_after_a_restore_bars_no_later_one() {
    for is_copied in [false, true] {
        let root = tempdir().unwrap();
        let data = root.path().join("data");
        let mut disk = try_open(&data, 0).unwrap().0;
        disk.write(item(0, 100));
        shell(root.path(), "cp -a data backup");
        (1..4).for_each(|name| disk.write(item(name, 100)));
        disk.store.close();
        shell(
            root.path(),
            "cp -a backup/log/*.log backup/log/*.tail data/log; cp -al data/log before",
        );
        assert!(run(&data, 0..0));
        // That start's mark joins the files from before it.
        shell(root.path(), "mv data/log/*.mark before; rm -r data/log; mv before data/log");
        if is_copied {
            shell(root.path(), "cp -a data copy; rm -r data; mv copy data");
        }
        assert_eq!(with_extension(&data.join("log"), "mark").len(), 2);
        assert!(run(&data, 10..11) && !run(&data, 11..12));
        assert_eq!(entries(&data), 3);
    }
}

#[test]
fn a_copy_back_without_its_mark_is_refused_also_once_it_has_pruned_where_the_two_parted() {
    let root = tempdir().unwrap();
    let (data, standby) = (root.path().join("data"), root.path().join("standby"));
    run(&data, 0..3);
    shell(root.path(), "cp -a data standby");
    for segment in 1..=4 {
        let mut disk = try_open(&standby, 0).unwrap().0;
        disk.store.submit(DiskOp::StartSegment(segment));
        disk.write(item(10 + segment, 100));
        let (id, manifest, chunks) = (segment, item(segment, 9), Vec::new());
        disk.ask(DiskOp::SaveCheckpoint(SavedCheckpoint {
            id,
            manifest,
            chunks,
            log_from: segment,
        }));
        disk.store.submit(DiskOp::Prune(segment));
        disk.write(item(20 + segment, 100));
        disk.store.close();
    }
    shell(root.path(), "rm standby/log/*.mark; cp -a standby/. data");
    let before = contents(&data.join("log"));
    assert!(matches!(try_open(&data, 0), Err(StoreError::Unplaced(_))));
    assert!(contents(&data.join("log")) == before);
}

#[test]
fn a_backup_of_hard_links_casts_doubt_only_once_it_is_restored() {
    let root = tempdir().unwrap();
    let data = root.path().join("data");
    let is_doubted = || {
        let (disk, found) = try_open(&data, 0).unwrap();
        disk.store.close();
        found.damaged
    };
    fill(&data, 0, 0, 3);
    // Birth times are as coarse as the kernel's tick.
    std::thread::sleep(Duration::from_millis(20));
    shell(root.path(), "cp -al data backup; chmod -R go= data; touch -d 2001-01-01 data/log");
    shell(root.path(), "mv data moved; mkdir data; mv moved/* data");
    assert!(!is_doubted());
    shell(root.path(), "rm -r data; cp -al backup data");
    assert!(is_doubted());
    fs::remove_file(data.join("doubt")).unwrap();
    assert!(!is_doubted(), "the copy is now its own");
}

#[test]
fn a_backup_that_is_linked_back_into_the_old_directories_casts_doubt() {
    let root = tempdir().unwrap();
    let data = root.path().join("data");
    fill(&data, 0, 0, 3);
    shell(root.path(), "cp -al data backup");
    assert!(!run(&data, 3..6));
    shell(root.path(), "find data -type f -delete; cp -al backup/. data");
    assert!(run(&data, 0..0), "it looks like the disk that ran last");
    fs::remove_file(data.join("doubt")).ok();
    assert!(!run(&data, 0..0), "the same loss is found again");
}
