//! Where each height is. The threads that write, read and scrub history share it, and do no I/O while
//! they hold it.

use super::EXTENSION;
use super::block::Block;
use super::open_file::OpenFile;
use super::rewriting::Aim;
use crate::error::Result;
use crate::files::{Draft, Name};
use bytes::Bytes;
use harbourline_types::{Height, Millis};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

/// Consecutive commits in memory.
#[derive(Clone, Default)]
pub struct Run {
    first: Height,
    pub commits: Vec<Bytes>,
    bytes: usize,
}

impl Run {
    pub fn new(first: Height, commits: Vec<Bytes>) -> Run {
        Run { first, bytes: commits.iter().map(Bytes::len).sum(), commits }
    }

    pub fn heights(&self) -> Range<Height> {
        self.first..self.first.saturating_add(self.commits.len() as u64)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn get(&self, height: Height) -> Option<&Bytes> {
        self.commits.get(usize::try_from(height.checked_sub(self.first)?).ok()?)
    }

    /// `height` must follow the last, if there is one.
    pub fn push(&mut self, height: Height, commit: Bytes) {
        self.first = height - self.commits.len() as u64;
        self.bytes += commit.len();
        self.commits.push(commit);
    }
}

/// A file that is no longer written.
#[derive(Clone, PartialEq, Eq)]
pub struct ClosedFile {
    pub heights: Range<Height>,
    pub path: PathBuf,
    /// A start leaves it 0 unless a retention or an archive needs it, since there may be a million.
    pub bytes: u64,
}

impl ClosedFile {
    pub fn is_archived(&self) -> bool {
        self.path.parent().is_some_and(|directory| directory.ends_with(super::ARCHIVE))
    }

    /// Whether it was left open, and a start could not read it.
    pub fn is_unread(&self) -> bool {
        self.path.extension().is_some_and(|ending| ending == super::UNREAD)
    }

    /// Takes the file at its name's word. `None` if that is not a closed file's.
    pub fn named(Name(first, last): Name, path: PathBuf) -> Option<ClosedFile> {
        let heights = first..last.filter(|last| *last >= first)?.checked_add(1)?;
        Some(ClosedFile { heights, path, bytes: 0 })
    }

    pub fn measured(self) -> ClosedFile {
        ClosedFile { bytes: fs::metadata(&self.path).map_or(0, |file| file.len()), ..self }
    }

    /// The file for `heights` in the directory of `neighbour`.
    pub fn beside(neighbour: &Path, heights: Range<Height>, bytes: u64) -> ClosedFile {
        let directory = neighbour.parent().unwrap_or(neighbour);
        let path = Name(heights.start, Some(heights.end - 1)).path(directory, EXTENSION);
        ClosedFile { heights, path, bytes }
    }

    /// Durably writes blocks and their bodies, under the name `draft` until they are all there.
    pub fn write(
        draft: &Path,
        heights: Range<Height>,
        blocks: impl Iterator<Item = Result<(Block, Bytes)>>,
    ) -> Result<ClosedFile> {
        let mut writing = Draft::create(draft.into(), 0)?;
        for block in blocks {
            let (block, body) = block?;
            writing.append(&block.placed(writing.end, 0).with_body(&body))?;
        }
        let file = ClosedFile::beside(draft, heights, writing.end);
        writing.publish(&file.path).map(|()| file)
    }
}

/// What has been written of the open file.
pub struct Written {
    pub heights: Range<Height>,
    pub path: PathBuf,
    pub file: Arc<File>,
    pub blocks: Vec<Block>,
}

/// A file that the retention ends in, by one of its heights.
#[derive(Clone)]
pub struct Straddler {
    pub height: Height,
    /// The bytes of it that may stay, and the size of the files that they should make.
    pub room: u64,
    pub piece: u64,
}

#[derive(Default)]
pub struct Catalog {
    /// By first height. Files may overlap, but none lies within another.
    closed: BTreeMap<Height, ClosedFile>,
    /// Their heights with neighbours joined, if that is known.
    joined: Option<Vec<Range<Height>>>,
    pub open: Option<Written>,
    pub unwritten: Run,
    /// Heights that could not be read, whose files the scrubber checks next.
    pub suspects: BTreeSet<Height>,
    /// Files that a read failed on. They count as gaps, but stay until those are filled.
    pub unreadable: Vec<ClosedFile>,
    /// Files of the archive that are past the retention.
    pub to_delete: Vec<PathBuf>,
    /// It stays until the scrubber has cut it up.
    pub straddler: Option<Straddler>,
    /// Whether a file has been closed since the scrubber last cleared this.
    pub has_grown: bool,
    /// The files that are to be written again: why, from what group time, and the first height.
    pub to_rewrite: BTreeSet<(Aim, Millis, Height)>,
    /// The first heights of those that were fetched unpacked, until packing them has been tried.
    pub fetched_loose: BTreeSet<Height>,
    /// The first heights of those that are to be thinned, each with its time, until that has been tried.
    unthinned: BTreeMap<Height, Millis>,
    /// By first height, the bytes of each file that no funds have paid for.
    pub unpaid: BTreeMap<Height, u64>,
    /// With a retention, the first heights of the files that may lack such a figure.
    pub to_measure: Option<BTreeSet<Height>>,
    /// What the disk had free beyond its reserve at the last look.
    pub spare: u64,
    is_peer_busy: Arc<AtomicBool>,
    /// The group time of the last commit.
    pub time: Millis,
    pub stopping: bool,
}

impl Catalog {
    pub fn due_for_rewriting(&self) -> Option<(Aim, Millis, Height)> {
        let first = |aim| {
            let mut listed = self.to_rewrite.range((aim, 0, 0)..=(aim, self.time, Height::MAX));
            listed.next().copied()
        };
        first(Aim::Thin).or_else(|| first(Aim::Pack).filter(|_| !self.is_peer_busy()))
    }

    pub fn note_fetched_loose(&mut self, first: Height) {
        self.to_rewrite.insert((Aim::Pack, 0, first));
        self.fetched_loose.insert(first);
    }

    /// The fetched files that no longer wait to be packed. No file may be being written again.
    pub fn no_longer_loose(&self) -> Vec<Height> {
        let waits = |first: Height| {
            self.to_rewrite.contains(&(Aim::Pack, 0, first)) && self.closed_at(first).is_some()
        };
        let fetched = self.fetched_loose.iter().copied();
        fetched.filter(|first| !self.stopping && !waits(*first)).collect()
    }

    pub fn note_unthinned(&mut self, (first, due): (Height, Millis)) {
        self.to_rewrite.insert((Aim::Thin, due, first));
        self.unthinned.insert(first, due);
    }

    /// Takes out the files that no longer wait to be thinned. No file may be being written again.
    pub fn take_thinned(&mut self) -> Vec<(Height, Millis)> {
        let Catalog { unthinned, to_rewrite, stopping, .. } = self;
        let is_tried = |first: &Height, due: &mut Millis| {
            !*stopping
                && [*due, 0].iter().all(|due| !to_rewrite.contains(&(Aim::Thin, *due, *first)))
        };
        unthinned.extract_if(.., is_tried).collect()
    }

    /// The newest file whose unpaid bytes are unknown.
    pub fn next_to_measure(&mut self) -> Option<ClosedFile> {
        let heights = self.to_measure.as_mut()?;
        loop {
            let first = heights.last()?;
            match self.closed.get(first).filter(|_| !self.unpaid.contains_key(first)) {
                Some(file) => return Some(file.clone()),
                None => _ = heights.pop_last(),
            }
        }
    }

    /// The closed files from the newest down, each with the bytes that count against a retention.
    /// Unpaid bytes do not, up to as many as the disk will have to spare once it has been thinned. A file
    /// that has not been measured counts the least that it could, so that nothing is deleted on a guess.
    fn counted(&self) -> impl Iterator<Item = (&ClosedFile, u64)> {
        let unthinned = self.unthinned.keys().filter_map(|first| self.closed.get(first));
        let mut spare = unthinned.fold(self.spare, |sum, file| sum.saturating_add(file.bytes));
        self.closed.values().rev().map(move |file| {
            let first = &file.heights.start;
            if self.unthinned.contains_key(first) {
                return (file, 0);
            }
            let spared = file.bytes.min(spare).min(*self.unpaid.get(first).unwrap_or(&u64::MAX));
            spare -= spared;
            (file, file.bytes - spared)
        })
    }

    pub fn is_peer_busy(&self) -> bool {
        self.is_peer_busy.load(Ordering::Relaxed)
    }

    pub fn insert(&mut self, file: ClosedFile) {
        let Range { start, end } = file.heights;
        if self.closed_at(start).is_none_or(|held| held.heights.end < end) {
            self.closed.extract_if(start..end, |_, held| held.heights.end <= end).for_each(drop);
            self.closed.insert(start, file);
            self.to_measure.iter_mut().for_each(|heights| _ = heights.insert(start));
            (self.has_grown, self.joined) = (true, None);
        }
    }

    /// Leaves out those that a read has failed on.
    pub fn insert_readable(&mut self, mut files: Vec<ClosedFile>) {
        files.retain(|file| self.unreadable.iter().all(|it| it.path != file.path));
        files.into_iter().for_each(|file| self.insert(file));
    }

    pub fn remove(&mut self, file: &ClosedFile) {
        if self.closed.get(&file.heights.start) == Some(file) {
            self.closed.remove(&file.heights.start);
            self.joined = None;
        }
    }

    /// What a file of unknown length has from `height` up is being written again.
    pub fn end_unread_at(&mut self, height: Height) {
        for file in self.unreadable.iter_mut().filter(|file| file.heights.end == Height::MAX) {
            file.heights.end = height.max(file.heights.start.saturating_add(1));
        }
    }

    /// The unwritten commits are now `block` of the open file.
    pub fn written(&mut self, open: &OpenFile, block: Block) {
        let written = self.open.get_or_insert_with(|| Written {
            heights: open.heights.clone(),
            path: open.path.clone(),
            file: open.file.clone(),
            blocks: Vec::new(),
        });
        written.heights.end = block.next_height();
        written.blocks.push(block);
        self.unwritten = Run::default();
    }

    /// The open file is now `file`, or is gone.
    pub fn closed(&mut self, file: Option<ClosedFile>) {
        self.open = None;
        file.into_iter().for_each(|file| self.insert(file));
    }

    /// Takes out the oldest closed files, until the rest have at most `bytes`. One whose going would leave
    /// room for more than two files of `piece` bytes becomes the straddler instead.
    pub fn expire(&mut self, bytes: u64, piece: u64) -> Vec<ClosedFile> {
        let mut total = 0;
        let newest = self.counted().find_map(|(file, counted)| {
            total += counted;
            (total > bytes).then(|| (file.heights.start, file.bytes - (total - bytes)))
        });
        self.straddler = None;
        let Some((newest, room)) = newest else { return Vec::new() };
        let is_cut = room > 2 * piece;
        (self.straddler, self.joined) =
            (is_cut.then_some(Straddler { height: newest, room, piece }), None);
        let closed = self
            .closed
            .extract_if(..=newest, |first, _| *first < newest || !is_cut)
            .map(|(_, file)| file);
        closed.chain(self.unreadable.extract_if(.., |file| file.heights.end <= newest)).collect()
    }

    pub fn closed_at(&self, height: Height) -> Option<&ClosedFile> {
        self.closed_below(height.saturating_add(1)).filter(|file| height < file.heights.end)
    }

    /// Whether closed files other than `file` have all its heights.
    pub fn can_spare(&self, file: &ClosedFile) -> bool {
        let mut next = file.heights.start;
        while next < file.heights.end {
            let Some(other) = self.closed_at(next).filter(|it| it.path != file.path) else {
                return false;
            };
            next = other.heights.end;
        }
        true
    }

    /// The last closed file that starts below `height`.
    pub fn closed_below(&self, height: Height) -> Option<&ClosedFile> {
        self.closed.range(..height).next_back().map(|(_, file)| file)
    }

    pub fn closed_files(&self) -> impl DoubleEndedIterator<Item = &ClosedFile> + ExactSizeIterator {
        self.closed.values()
    }

    /// The open file and the unwritten commits, with their sizes on disk.
    fn newest_parts(&self) -> impl Iterator<Item = (Range<Height>, u64)> {
        let size = |open: &Written| open.blocks.last().map_or(0, Block::end);
        let open = self.open.iter().map(move |open| (open.heights.clone(), size(open)));
        open.chain([(self.unwritten.heights(), 0)]).filter(|(heights, _)| !heights.is_empty())
    }

    /// All that is held, by first height, with its size on disk.
    pub fn parts(&self) -> Vec<(Range<Height>, u64)> {
        let closed = self.counted().map(|(file, bytes)| (file.heights.clone(), bytes));
        let mut parts: Vec<_> = closed.chain(self.newest_parts()).collect();
        parts.sort_by_key(|(heights, _)| heights.start);
        parts
    }

    /// The stretches that are held, ascending and with a gap between each two.
    pub fn stretches(&mut self) -> Vec<Range<Height>> {
        let closed = self.closed.values().map(|file| file.heights.clone());
        let mut all = self.joined.get_or_insert_with(|| join(closed)).clone();
        all.extend(self.newest_parts().map(|(heights, _)| heights));
        all.sort_by_key(|heights| heights.start);
        join(all)
    }

    /// The height after the highest that is held below `height`, or 0.
    pub fn end_below(&self, height: Height) -> Height {
        let closed = self.closed_below(height).map(|file| file.heights.clone());
        let parts = closed.into_iter().chain(self.newest_parts().map(|part| part.0));
        parts.filter(|part| part.start < height).map(|part| part.end.min(height)).max().unwrap_or(0)
    }

    pub fn first(&self) -> Option<Height> {
        let closed = self.closed.keys().next().copied();
        closed.or_else(|| self.newest_parts().next().map(|part| part.0.start))
    }

    pub fn end(&self) -> Height {
        self.end_below(Height::MAX)
    }
}

fn join(ascending: impl IntoIterator<Item = Range<Height>>) -> Vec<Range<Height>> {
    let mut joined = Vec::<Range<Height>>::new();
    for part in ascending {
        match joined.last_mut().filter(|last| part.start <= last.end) {
            Some(last) => last.end = last.end.max(part.end),
            None => joined.push(part),
        }
    }
    joined
}

/// The catalog, and a way to wait for it to change.
#[derive(Clone)]
pub struct Shared(Arc<(Mutex<Catalog>, Condvar)>);

impl Shared {
    pub fn new(catalog: Catalog) -> Shared {
        Shared(Arc::new((Mutex::new(catalog), Condvar::new())))
    }

    pub fn lock(&self) -> MutexGuard<'_, Catalog> {
        self.0.0.lock().expect("the store's threads do not panic")
    }

    /// Gives what says whether the peer is busy. It takes no lock, since the event loop calls it.
    pub fn busy_switch(&self) -> impl Fn(bool) + Send + Sync + use<> {
        let (shared, flag) = (self.clone(), self.lock().is_peer_busy.clone());
        move |is_busy| {
            if flag.swap(is_busy, Ordering::Relaxed) && !is_busy {
                shared.0.1.notify_all();
            }
        }
    }

    /// Makes a change that the scrubber must hear of at once.
    pub fn announce(&self, change: impl FnOnce(&mut Catalog)) {
        change(&mut self.lock());
        self.0.1.notify_all();
    }

    /// Waits for `time`, unless the scrubber has a suspect or must stop.
    pub fn rest(&self, time: Duration) {
        self.rest_while(time, |_| true);
    }

    /// The same, and only while the catalog `is_idle`.
    pub fn rest_while(&self, time: Duration, is_idle: impl Fn(&Catalog) -> bool) {
        let is_calm = |it: &mut Catalog| it.suspects.is_empty() && !it.stopping && is_idle(it);
        drop(self.0.1.wait_timeout_while(self.lock(), time, is_calm));
    }
}

#[test]
fn no_size_of_flood_that_waits_to_be_thinned_counts_against_a_retention() {
    let mut catalog = Catalog::default();
    catalog.insert(ClosedFile::beside("history/any".as_ref(), 1..2, 1 << 20));
    for first in 2..100 {
        catalog.insert(ClosedFile::beside("history/any".as_ref(), first..first + 1, 64 << 20));
        catalog.note_unthinned((first, 1_000));
    }
    assert!(catalog.expire(4 << 20, 1 << 19).is_empty() && catalog.straddler.is_none());
}
