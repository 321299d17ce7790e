//! Read errors at the start.

use crate::*;

/// A link to this fails every read with EIO, since no process has memory at address 0.
const UNREADABLE: &str = "/proc/self/mem";

fn with_log_and_checkpoint() -> TempDir {
    let directory = tempdir().unwrap();
    let mut disk = open(&directory).0;
    disk.save(1);
    (0..3).for_each(|name| disk.write(item(name, 100)));
    disk.store.close();
    directory
}

/// Makes a file unreadable, and returns what mends it. It keeps its inode.
fn spoil(data: &Path, (part, extension): (&str, &str)) -> impl FnOnce() + Send + use<> {
    let (path, away) =
        (with_extension(&data.join(part), extension).remove(0), data.join(extension));
    let away = away.with_extension("away");
    fs::rename(&path, &away).unwrap();
    std::os::unix::fs::symlink(UNREADABLE, &path).unwrap();
    move || fs::rename(away, path).unwrap()
}

fn assert_whole(Found { checkpoint, log, .. }: &Found) {
    assert_eq!(checkpoint.as_ref().map(|saved| saved.id), Some(1));
    assert_eq!(*log, [(0, (0..3).map(|name| item(name, 100)).collect())]);
}

const FILES: [(&str, &str); 3] = [("log", "log"), ("log", "mark"), ("checkpoints", "checkpoint")];

#[test]
fn a_read_error_that_passes_costs_nothing() {
    for file in FILES {
        let directory = with_log_and_checkpoint();
        let mend = spoil(directory.path(), file);
        let mending = std::thread::spawn(|| {
            std::thread::sleep(Duration::from_millis(300));
            mend()
        });
        let found = open(&directory).1;
        mending.join().unwrap();
        assert_whole(&found);
        assert!(!found.damaged, "{file:?}");
    }
}

#[test]
fn a_start_that_cannot_read_several_files_changes_nothing() {
    let directory = with_log_and_checkpoint();
    let menders = FILES.map(|file| spoil(directory.path(), file));
    assert!(matches!(try_open(directory.path(), 0), Err(StoreError::Unread(..))));
    menders.into_iter().for_each(|mend| mend());
    let found = open(&directory).1;
    assert_whole(&found);
    assert!(!found.damaged);
}

#[test]
fn a_peer_goes_on_in_doubt_without_one_unreadable_file_and_the_originals_can_be_put_back() {
    let directory = with_log_and_checkpoint();
    let (data, mend) = (directory.path(), spoil(directory.path(), FILES[0]));
    let (disk, found) = open(&directory);
    assert!(found.damaged && found.log.is_empty() && found.checkpoint.is_some());
    disk.store.close();
    let is_kept = |path: &PathBuf| path.to_string_lossy().contains("/unread-");
    let kept = files(data).into_iter().find(is_kept).unwrap();
    for part in ["log", "checkpoints"] {
        fs::remove_dir_all(data.join(part)).unwrap();
        fs::rename(kept.join(part), data.join(part)).unwrap();
    }
    mend();
    assert_whole(&open(&directory).1);
}

#[test]
fn an_unreadable_note_of_the_last_upgrade_stops_no_start() {
    let directory = with_log_and_checkpoint();
    std::os::unix::fs::symlink(UNREADABLE, directory.path().join("began-with")).unwrap();
    let (disk, found) = try_open(directory.path(), 0).unwrap();
    disk.store.close();
    assert_eq!((found.export, found.damaged), (Some(Bytes::new()), false));
    assert_whole(&open(&directory).1);
}

#[test]
fn a_start_finishes_the_swap_of_copies_that_a_crash_cut_short() {
    for part in ["log", "checkpoints"] {
        let directory = with_log_and_checkpoint();
        let (data, draft) = (directory.path(), directory.path().join("readable"));
        fs::create_dir(&draft).unwrap();
        fs::rename(data.join(part), draft.join(part)).unwrap();
        let found = open(&directory).1;
        assert_whole(&found);
        assert!(found.damaged && !draft.exists());
    }
}
