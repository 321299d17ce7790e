//! The log takes little more space than its entries, and a power cut tears no confirmed one.

use crate::*;

const PAGE: usize = 4096;

/// Sizes like those of a member's syncs: mostly under a page, and some of many.
fn entry(name: u64) -> Bytes {
    let most = [600, 600, 3_000, 9_000][name as usize % 4] * if name % 61 == 60 { 10 } else { 1 };
    let drawn = u32::from_le_bytes(*item(!name, 4).first_chunk().unwrap()) as usize;
    item(name, 200 + drawn % most)
}

#[test]
fn a_sync_takes_little_more_of_the_log_than_its_entries() {
    for entry in [entry, |name| item(name, 300)] {
        let directory = tempdir().unwrap();
        let mut disk = open(&directory).0;
        let entries: Vec<_> = (0..1000).map(entry).collect();
        entries.iter().for_each(|entry| disk.write(entry.clone()));
        disk.store.close();
        let files = contents(&directory.path().join("log"));
        let pages = files.values().flat_map(|bytes| bytes.chunks(PAGE));
        let used = PAGE * pages.filter(|page| page.iter().any(|byte| *byte != 0)).count();
        // A batch has about 22 bytes of its own.
        let needed: usize = entries.iter().map(|entry| entry.len() + 22).sum();
        assert!(used <= needed + needed / 16 + 2 * PAGE, "{used} bytes for {needed}");
        assert_eq!(open(&directory).1.log, [(0, entries)]);
    }
}

#[test]
fn a_power_cut_in_any_sync_spares_all_earlier_ones() {
    let directory = tempdir().unwrap();
    let (mut disk, log) = (open(&directory).0, directory.path().join("log"));
    let mut before = contents(&log);
    for name in 0..130 {
        disk.write(entry(name));
        let (after, cut) = (contents(&log), tempdir().unwrap());
        let (mut written, copy) = (0, cut.path().join("log"));
        fs::create_dir(&copy).unwrap();
        fs::copy(directory.path().join("identity"), cut.path().join("identity")).unwrap();
        for (path, mut bytes) in after.clone() {
            if !path.extension().is_some_and(|it| it == "log" || it == "tail") {
                continue;
            }
            let mut old = before.remove(&path).unwrap_or_default();
            old.resize(bytes.len(), 0);
            written += usize::from(old != bytes);
            let pages = bytes.chunks_mut(PAGE).zip(old.chunks(PAGE));
            pages.filter(|(new, old)| new != old).for_each(|(new, _)| new.fill(0xa5));
            fs::write(copy.join(path.file_name().unwrap()), bytes).unwrap();
        }
        assert_eq!(written, 1, "a sync writes to one file");
        let (reopened, found) = open(&cut);
        reopened.store.close();
        let kept = found.log.into_iter().flat_map(|segment| segment.1);
        assert!(kept.eq((0..name).map(entry)), "a cut in sync {name}");
        before = after;
    }
}
