//! The index of a run of consecutive commits: gathered in memory, and then one sorted file.

use crate::error::Result;
use crate::files::{Draft, Name};
use harbourline_types::{Height, Mention, for_each_mention_in};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

pub const EXTENSION: &str = "index";
/// A run ends once it has this many entries, or covers this many bytes of commits. They bound its
/// memory, and the work that a restart repeats.
const MAX_ENTRIES: usize = 1 << 18;
const MAX_BYTES: usize = 128 << 20;

/// The upper 38 bits of a fingerprint, and then a commit's distance from the run's first. A month at the
/// busiest group's peak then gives one false match in four searches.
pub type Entry = u64;
pub const MAX_HEIGHTS: u64 = 1 << 26;
pub const ENTRY_BYTES: u64 = size_of::<Entry>() as u64;
/// A file is pages of this many entries, each followed by a checksum of an entry's size. The last
/// page has fewer, or none.
const PAGE: u64 = 63;

/// It covers the page's place and the file's name and size, so that nothing can move or be cut off.
fn checksum(heights: &Range<Height>, count: u64, page: u64, entries: &[Entry]) -> u64 {
    let mut hasher = crc32fast::Hasher::new();
    let place = [heights.start, heights.end, count, page, MAX_HEIGHTS];
    place.iter().chain(entries).for_each(|word| hasher.update(&word.to_le_bytes()));
    hasher.finalize().into()
}

/// The first entry that a fingerprint could have. A false match costs the reading of one commit.
fn lowest_entry(fingerprint: u64) -> Entry {
    fingerprint - fingerprint % MAX_HEIGHTS
}

/// The height of `entry`, if it has the fingerprint of `lowest`.
fn height(entry: Entry, lowest: Entry, first: Height) -> Option<Height> {
    (lowest_entry(entry) == lowest).then(|| first + (entry - lowest))
}

pub struct OpenRun {
    pub heights: Range<Height>,
    entries: Vec<Entry>,
    bytes: usize,
}

impl OpenRun {
    pub fn at(height: Height) -> OpenRun {
        OpenRun { heights: height..height, entries: Vec::new(), bytes: 0 }
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() >= MAX_ENTRIES || self.bytes >= MAX_BYTES
    }

    /// Adds the next commit.
    pub fn push(&mut self, commit: &[u8]) {
        let mut fingerprints = Vec::new();
        for_each_mention_in(commit, |mention| fingerprints.push(mention.fingerprint()));
        self.push_fingerprints(fingerprints, commit.len());
    }

    /// Adds the next commit, which has `bytes`, without reading it.
    pub fn push_fingerprints(&mut self, mut fingerprints: Vec<u64>, bytes: usize) {
        let distance = self.heights.end - self.heights.start;
        fingerprints.sort_unstable();
        fingerprints.dedup();
        self.entries.extend(fingerprints.into_iter().map(|it| lowest_entry(it) + distance));
        (self.heights.end, self.bytes) = (self.heights.end + 1, self.bytes + bytes);
    }

    /// Ascending.
    pub fn find(&self, mention: Mention) -> Vec<Height> {
        let lowest = lowest_entry(mention.fingerprint());
        self.entries.iter().filter_map(|entry| height(*entry, lowest, self.heights.start)).collect()
    }

    pub fn close(mut self, directory: &Path) -> Result<ClosedRun> {
        self.entries.sort_unstable();
        let mut writer =
            Writer::new(directory.join("draft"), self.heights, self.entries.len() as u64)?;
        self.entries.into_iter().try_for_each(|entry| writer.push(entry))?;
        writer.finish(directory)
    }
}

/// Writes the file of a run, whose `count` entries come in order.
pub struct Writer {
    draft: Draft,
    heights: Range<Height>,
    count: u64,
    pages: u64,
    page: Vec<Entry>,
    unwritten: Vec<u8>,
}

impl Writer {
    pub fn new(draft: PathBuf, heights: Range<Height>, count: u64) -> Result<Writer> {
        let (draft, page, unwritten) = (Draft::create(draft, 0)?, Vec::new(), Vec::new());
        Ok(Writer { draft, heights, count, pages: 0, page, unwritten })
    }

    pub fn push(&mut self, entry: Entry) -> Result<()> {
        self.page.push(entry);
        if self.page.len() as u64 == PAGE { self.end_page(256 << 10) } else { Ok(()) }
    }

    /// Writes once it holds over `most` bytes.
    fn end_page(&mut self, most: usize) -> Result<()> {
        self.page.push(checksum(&self.heights, self.count, self.pages, &self.page));
        self.unwritten.extend(self.page.drain(..).flat_map(Entry::to_le_bytes));
        self.pages += 1;
        if self.unwritten.len() > most {
            self.draft.append(&self.unwritten)?;
            self.unwritten.clear();
        }
        Ok(())
    }

    pub fn finish(mut self, directory: &Path) -> Result<ClosedRun> {
        self.end_page(0)?;
        let Writer { draft, heights, count, .. } = self;
        let path = Name(heights.start, Some(heights.end - 1)).path(directory, EXTENSION);
        draft.publish(&path).map(|()| ClosedRun { heights, count, path })
    }
}

#[derive(Clone)]
pub struct ClosedRun {
    pub heights: Range<Height>,
    pub count: u64,
    pub path: PathBuf,
}

impl ClosedRun {
    pub fn named(name: Name, directory: &Path) -> Option<ClosedRun> {
        let (heights, path) = (name.0..name.1?.checked_add(1)?, name.path(directory, EXTENSION));
        let words = std::fs::metadata(&path).ok()?.len() / ENTRY_BYTES;
        Some(ClosedRun { heights, count: (words - words / (PAGE + 1)).saturating_sub(1), path })
    }

    /// It fails unless the file has the right size, and its first page can be read.
    pub fn check(&self) -> io::Result<()> {
        Pages::open(self).map(drop)
    }

    /// Ascending. It fails if a page that the answer rests on is damaged.
    pub fn find(&self, mention: Mention) -> io::Result<Vec<Height>> {
        let (mut pages, lowest) = (Pages::open(self)?, lowest_entry(mention.fingerprint()));
        let count = self.count;
        let mut entry = |at| pages.entry(at);
        let expected = ((u128::from(lowest) * u128::from(count)) >> 64) as u64;
        // Fingerprints are spread evenly, so an entry is nearly always this close to that.
        let spread = 2 * count.isqrt();
        let mut guesses = [expected.saturating_sub(spread), expected + spread].into_iter();
        let (mut low, mut high) = (0, count);
        while low < high {
            let probe =
                guesses.find(|guess| (low..high).contains(guess)).unwrap_or(low.midpoint(high));
            (low, high) = if entry(probe)? < lowest { (probe + 1, high) } else { (low, probe) };
        }
        let mut heights = Vec::new();
        for at in low..count {
            let Some(found) = height(entry(at)?, lowest, self.heights.start) else { break };
            heights.push(found);
        }
        Ok(heights)
    }
}

/// Reads a closed run's entries, and checks each page.
pub struct Pages {
    pub run: ClosedRun,
    file: File,
    /// The page that was read last, and its entries.
    last: (u64, Vec<Entry>),
}

impl Pages {
    pub fn open(run: &ClosedRun) -> io::Result<Pages> {
        let mut pages =
            Pages { run: run.clone(), file: File::open(&run.path)?, last: Default::default() };
        pages.load(0).map(|()| pages)
    }

    fn load(&mut self, page: u64) -> io::Result<()> {
        let words = PAGE.min(self.run.count - page * PAGE) + 1;
        let mut bytes = vec![0; (words * ENTRY_BYTES) as usize];
        self.file.read_exact_at(&mut bytes, page * (PAGE + 1) * ENTRY_BYTES)?;
        let mut entries =
            Vec::from_iter(bytes.as_chunks().0.iter().copied().map(Entry::from_le_bytes));
        if entries.pop() != Some(checksum(&self.run.heights, self.run.count, page, &entries)) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        self.last = (page, entries);
        Ok(())
    }

    pub fn entry(&mut self, at: u64) -> io::Result<Entry> {
        if self.last.0 != at / PAGE {
            self.load(at / PAGE)?;
        }
        Ok(self.last.1[(at % PAGE) as usize])
    }
}
