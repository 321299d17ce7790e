//! The index of a run of consecutive commits: gathered in memory, and then one sorted file.

use crate::error::Result;
use crate::files::{self, Name};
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
/// Fingerprints are spread evenly, so an entry is nearly always this close to where it is expected.
const SPREAD: u64 = 1024;

/// A fingerprint in the upper half, and in the lower a commit's distance from the run's first.
type Entry = u64;
const ENTRY_BYTES: u64 = size_of::<Entry>() as u64;
/// A file is pages of this many entries, each followed by a checksum of an entry's size. The last
/// page has fewer, or none.
const PAGE: u64 = 63;

/// It covers the page's place and the file's name and size, so that nothing can move or be cut off.
fn checksum(heights: &Range<Height>, count: u64, page: u64, entries: &[Entry]) -> u64 {
    let mut hasher = crc32fast::Hasher::new();
    let place = [heights.start, heights.end, count, page];
    place.iter().chain(entries).for_each(|word| hasher.update(&word.to_le_bytes()));
    hasher.finalize().into()
}

/// The first entry that `mention` could have. A false match costs the reading of one commit.
fn lowest_entry(mention: Mention) -> Entry {
    Entry::from(mention.fingerprint()) << 32
}

/// The height of `entry`, if it has the fingerprint of `lowest`.
fn height(entry: Entry, lowest: Entry, first: Height) -> Option<Height> {
    (entry >> 32 == lowest >> 32).then(|| first + (entry - lowest))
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
    pub fn push_fingerprints(&mut self, mut fingerprints: Vec<u32>, bytes: usize) {
        let distance = self.heights.end - self.heights.start;
        fingerprints.sort_unstable();
        fingerprints.dedup();
        self.entries.extend(fingerprints.into_iter().map(|it| (Entry::from(it) << 32) + distance));
        (self.heights.end, self.bytes) = (self.heights.end + 1, self.bytes + bytes);
    }

    /// Ascending.
    pub fn find(&self, mention: Mention) -> Vec<Height> {
        let lowest = lowest_entry(mention);
        self.entries.iter().filter_map(|entry| height(*entry, lowest, self.heights.start)).collect()
    }

    pub fn close(mut self, directory: &Path) -> Result<ClosedRun> {
        self.entries.sort_unstable();
        let name = Name(self.heights.start, Some(self.heights.end - 1));
        let (count, mut pages) = (self.entries.len() as u64, self.entries.chunks(PAGE as usize));
        let mut bytes = Vec::new();
        for page in 0..=count / PAGE {
            let entries = pages.next().unwrap_or_default();
            bytes.extend(entries.iter().flat_map(|entry| entry.to_le_bytes()));
            bytes.extend(checksum(&self.heights, count, page, entries).to_le_bytes());
        }
        let path = name.path(directory, EXTENSION);
        files::replace(&path, [Ok(bytes)])?;
        Ok(ClosedRun { heights: self.heights, path })
    }
}

pub struct ClosedRun {
    pub heights: Range<Height>,
    pub path: PathBuf,
}

impl ClosedRun {
    pub fn named(name: Name, directory: &Path) -> Option<ClosedRun> {
        let heights = name.0..name.1?.checked_add(1)?;
        Some(ClosedRun { heights, path: name.path(directory, EXTENSION) })
    }

    /// Whether it has the right size, and its first page can be read.
    pub fn is_sound(&self) -> bool {
        Pages::open(self).is_ok()
    }

    /// Ascending. It fails if a page that the answer rests on is damaged.
    pub fn find(&self, mention: Mention) -> io::Result<Vec<Height>> {
        let (mut pages, lowest) = (Pages::open(self)?, lowest_entry(mention));
        let count = pages.count;
        let mut entry = |at| pages.entry(at);
        let expected = ((u128::from(lowest) * u128::from(count)) >> 64) as u64;
        let mut guesses = [expected.saturating_sub(SPREAD), expected + SPREAD].into_iter();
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
struct Pages<'a> {
    heights: &'a Range<Height>,
    file: File,
    count: u64,
    /// The page that was read last, and its entries.
    last: (u64, Vec<Entry>),
}

impl Pages<'_> {
    fn open(run: &ClosedRun) -> io::Result<Pages<'_>> {
        let file = File::open(&run.path)?;
        let words = file.metadata()?.len() / ENTRY_BYTES;
        let count = (words - words / (PAGE + 1)).saturating_sub(1);
        let mut pages = Pages { heights: &run.heights, file, count, last: Default::default() };
        pages.load(0)?;
        Ok(pages)
    }

    fn load(&mut self, page: u64) -> io::Result<()> {
        let words = PAGE.min(self.count - page * PAGE) + 1;
        let mut bytes = vec![0; (words * ENTRY_BYTES) as usize];
        self.file.read_exact_at(&mut bytes, page * (PAGE + 1) * ENTRY_BYTES)?;
        let mut entries =
            Vec::from_iter(bytes.as_chunks().0.iter().copied().map(Entry::from_le_bytes));
        if entries.pop() != Some(checksum(self.heights, self.count, page, &entries)) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        self.last = (page, entries);
        Ok(())
    }

    fn entry(&mut self, at: u64) -> io::Result<Entry> {
        if self.last.0 != at / PAGE {
            self.load(at / PAGE)?;
        }
        Ok(self.last.1[(at % PAGE) as usize])
    }
}
