//! Certified history (K3, K5): files of compressed blocks.
//!
//! Each file holds consecutive commits. One is open for new commits, and is named by its first
//! height. The others are named by their first and last, so a listing shows what is missing.

mod archive;
mod block;
mod catalog;
mod foreign;
mod lookup;
mod loose;
mod open_file;
mod pruned;
mod reader;
mod remote;
mod rewriting;
mod roll_call;
mod salvage;
mod scrub;
mod unpaid;
mod unthinned;

pub use archive::Archive;
pub(crate) use foreign::set_foreign_aside;
pub use lookup::Lookup;
pub(crate) use lookup::pack_down;
pub use reader::HistoryReader;
pub use roll_call::Inspector;
pub use scrub::{IsGenuine, IsOwn, Scrubber, by_first_commit};

use crate::error::{At, Result};
use crate::files::{self, Name, unless_gone};
use block::{BLOCK, Block};
use bytes::Bytes;
use catalog::{Catalog, ClosedFile, Shared};
use harbourline_types::{
    Height, Millis, Thinned,
    io::{Holdings, Method, Pack},
};
use open_file::OpenFile;
use rewriting::Aim;
use std::fs;
use std::path::{Path, PathBuf};

const DIRECTORY: &str = "history";
const EXTENSION: &str = "history";
/// Of a file that was left open, and that a start could not read.
const UNREAD: &str = "unread";
/// In the directory, a link to where older files are kept.
const ARCHIVE: &str = "archive";
/// A file is closed at this size, or at an eighth of the retention.
const FILE_BYTES: u64 = 64 << 20;
/// Commits that fill a gap gather in memory up to this size, and then make a file.
const MEND_BYTES: u64 = 32 << 20;

/// Writes a data directory's history.
pub struct History {
    directory: PathBuf,
    /// Where the link to the archive leads.
    archive: Option<PathBuf>,
    retention: Option<u64>,
    /// As in [`History::keep_free`].
    reserve: u64,
    catalog: Shared,
    open: Option<OpenFile>,
    /// Of the open file.
    surplus: rewriting::Surplus,
    mended: Mended,
    /// What lies below this height was deleted on purpose. It is 1 once that is wanted back.
    trimmed_below: Height,
    /// As in [`Holdings`].
    pruned_below: Height,
    written_off_below: Height,
}

/// What has come for a gap and is not yet in a file, from the top down.
#[derive(Default)]
struct Mended {
    blocks: Vec<(Block, Bytes)>,
    bytes: u64,
    /// The size at which it makes a file. That is less where the retention ends.
    limit: u64,
    surplus: rewriting::Surplus,
}

/// The files in `directory`, and then those in its archive.
fn list(directory: &Path) -> Result<Vec<(Name, PathBuf)>> {
    Ok([list_in(directory)?, list_archive(directory)?].concat())
}

fn list_archive(directory: &Path) -> Result<Vec<(Name, PathBuf)>> {
    let archive = directory.join(ARCHIVE);
    if archive.is_symlink() { list_in(&archive) } else { Ok(Vec::new()) }
}

fn list_in(place: &Path) -> Result<Vec<(Name, PathBuf)>> {
    let names = files::names(place, EXTENSION)?.into_iter();
    Ok(names.map(|name| (name, name.path(place, EXTENSION))).collect())
}

impl History {
    /// Opens the history in the data directory `data`. Past `retention` bytes, the oldest goes.
    /// Of the files, it reads only those that were left open, and the newest that have not been measured.
    pub fn open(data: &Path, retention: Option<u64>) -> Result<History> {
        History::open_at(data.join(DIRECTORY), retention)
    }

    pub(crate) fn open_at(directory: PathBuf, retention: Option<u64>) -> Result<History> {
        files::make_directory(&directory)?;
        let (mut catalog, mut left_open) = (Catalog::default(), Vec::new());
        catalog.to_measure = retention.map(|_| Default::default());
        let archive = fs::read_link(directory.join(ARCHIVE)).ok();
        let counts =
            |file: &ClosedFile| retention.is_some() || archive.is_some() && !file.is_archived();
        for (name, path) in list(&directory)? {
            match ClosedFile::named(name, path.clone()) {
                Some(file) if counts(&file) => catalog.insert(file.measured()),
                Some(file) => catalog.insert(file),
                None => left_open.push((name.0, path)),
            }
        }
        loose::list(&directory)?.for_each(|first| catalog.note_fetched_loose(first));
        unthinned::list(&directory)?.for_each(|file| catalog.note_unthinned(file));
        catalog.unpaid = unpaid::list(&directory)?.collect();
        let (catalog, mended) = (Shared::new(catalog), Mended::default());
        let (open, surplus) = Default::default();
        let trimmed_below = pruned::below(&directory, retention)?;
        let [pruned_below, written_off_below] = pruned::marks(&directory)?;
        let mut history = History {
            directory,
            archive,
            retention,
            reserve: 0,
            catalog,
            open,
            surplus,
            mended,
            trimmed_below,
            pruned_below,
            written_off_below,
        };
        // The disk may be full, so room is made before anything is written.
        history.trim();
        for (first, path) in left_open {
            let closed = salvage::close(&path, first)?;
            closed.into_iter().for_each(|file| history.catalog.lock().insert(file));
        }
        history.list_unread()?;
        history.measure_newest();
        history.trim();
        Ok(history)
    }

    /// Leaves the files that a start could not read to the scrubber, which tries them at once. Where
    /// they end is unknown until this run appends a commit.
    fn list_unread(&self) -> Result<()> {
        for name in files::names(&self.directory, UNREAD)? {
            let (heights, path) = (name.0..Height::MAX, name.path(&self.directory, UNREAD));
            self.catalog.lock().unreadable.push(ClosedFile { heights, path, bytes: 0 });
        }
        Ok(())
    }

    /// The lowest height that is held, if that is because of the retention.
    pub fn kept_from(&self) -> Option<Height> {
        let first = || self.catalog.lock().first().unwrap_or(self.trimmed_below);
        (self.trimmed_below > 0).then(first)
    }

    /// Makes the directory and its link again, if somebody has deleted them.
    fn restore_directory(&self) -> Result<()> {
        files::make_directory(&self.directory)?;
        let link = self.directory.join(ARCHIVE);
        match self.archive.as_ref().filter(|_| !link.is_symlink()) {
            Some(archive) => std::os::unix::fs::symlink(archive, &link).at(&link),
            None => Ok(()),
        }
    }

    /// Looks commits up, on any thread.
    pub fn lookup(&self) -> Lookup {
        Lookup::new(self.catalog.clone())
    }

    pub(crate) fn busy_switch(&self) -> impl Fn(bool) + Send + Sync + use<> {
        self.catalog.busy_switch()
    }

    /// Keeps a commit, unless its height is not above the last.
    pub fn append(&mut self, height: Height, commit: Bytes) -> Result<()> {
        let (end, run_end, waiting) = {
            let catalog = self.catalog.lock();
            (catalog.end(), catalog.unwritten.heights().end, catalog.unwritten.bytes())
        };
        if height < end {
            return Ok(());
        }
        if height != run_end || waiting >= BLOCK {
            self.flush()?;
        }
        let Thinned { commit, time, later, unpaid } = Thinned::new(commit, 0);
        let bytes = self.open.as_ref().map_or(0, OpenFile::bytes);
        if self.surplus.first_due <= time && self.surplus.is_worth_a_rewrite(bytes) {
            self.flush()?;
            self.close_file()?;
            self.trim();
        }
        let mut catalog = self.catalog.lock();
        catalog.unwritten.push(height, commit);
        catalog.end_unread_at(height);
        let was_due = catalog.due_for_rewriting().is_some();
        catalog.time = time;
        self.surplus.add(later);
        self.surplus.unpaid += unpaid as u64;
        if !was_due && catalog.due_for_rewriting().is_some() {
            drop(catalog);
            self.catalog.announce(|_| ());
        }
        Ok(())
    }

    /// Keeps consecutive commits from `first` that lie in a gap, which is filled from the top down.
    /// Returns whether the retention leaves room for older ones.
    pub fn mend(&mut self, first: Height, packs: Vec<Pack>) -> Result<bool> {
        let mut end = first + packs.iter().map(|pack| u64::from(pack.count)).sum::<u64>();
        if self.mended.blocks.last().is_some_and(|(lowest, _)| lowest.first != end) {
            self.write_mended()?;
        }
        for pack in packs.into_iter().rev() {
            if self.mended.blocks.is_empty() {
                self.mended.limit = MEND_BYTES.min(self.file_limit()).min(self.room());
            }
            (end, self.mended.bytes) =
                (end - u64::from(pack.count), self.mended.bytes + pack.bytes());
            // Only a liar packs a flood tightly, and only a retention makes that worth the unpacking.
            if pack.method == Method::Quick || self.retention.is_some() {
                self.mended.surplus.add_pack(&pack);
            }
            self.mended.blocks.push(Block::of(end, pack));
            if self.mended.bytes >= self.mended.limit {
                self.write_mended()?;
                if end <= self.wanted_from() {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// What is held and what is missing below `end`. All that has been mended is durable by then.
    pub fn holdings(&mut self, end: Height) -> Result<Holdings> {
        self.write_mended()?;
        // This comes before the sizes, since a file may be packed at any moment.
        let has_loose = !self.catalog.lock().fetched_loose.is_empty();
        let wanted = self.wanted_from()..end;
        let is_packing = has_loose && wanted.start > 1;
        let is_nearly_full = self.is_nearly_full() || self.trimmed_below == 1;
        let mut catalog = self.catalog.lock();
        let held = catalog.stretches();
        let unread_from = catalog.unreadable.iter().map(|file| file.heights.start).min();
        Ok(Holdings {
            unread_from,
            is_nearly_full,
            is_packing,
            pruned_below: self.pruned_below.max(self.trimmed_below),
            written_off_below: self.written_off_below,
            ..Holdings::new(held, wanted)
        })
    }

    /// Remembers that no member keeps anything below `first`.
    pub fn write_off(&mut self, first: Height) {
        self.written_off_below = first;
        if let Err(error) = pruned::write_off(&self.directory, first) {
            tracing::warn!(%error, "could not note how much history the group has deleted");
        }
    }

    /// Makes all commits so far durable.
    pub fn sync(&mut self) -> Result<()> {
        self.flush()?;
        self.open.as_mut().map_or(Ok(()), OpenFile::sync)
    }

    /// Makes all commits so far durable, in files that the next start need not read.
    pub fn close(&mut self) -> Result<()> {
        self.write_mended()?;
        self.flush()?;
        self.close_file()
    }

    pub(crate) fn has_unwritten(&self) -> bool {
        !self.catalog.lock().unwritten.commits.is_empty()
    }

    /// Hands all commits so far to the operating system.
    pub(crate) fn flush(&mut self) -> Result<()> {
        let run = self.catalog.lock().unwritten.clone();
        if run.commits.is_empty() {
            return Ok(());
        }
        let is_over = |open: &OpenFile| {
            open.bytes() >= self.file_limit() || open.heights.end != run.heights().start
        };
        if self.open.as_ref().is_some_and(is_over) {
            self.close_file()?;
            self.trim();
        }
        if self.open.is_none() {
            self.restore_directory()?;
        }
        let open = match &mut self.open {
            Some(open) => open,
            none => none.insert(OpenFile::create(&self.directory, run.heights().start)?),
        };
        let block = open.append(&run.commits)?;
        self.catalog.lock().written(open, block);
        Ok(())
    }

    fn close_file(&mut self) -> Result<()> {
        let Some(open) = self.open.take() else { return Ok(()) };
        let closed = open.close()?;
        let surplus = std::mem::take(&mut self.surplus);
        closed.iter().for_each(|file| self.note_unpaid(file.heights.start, surplus.unpaid));
        let time = self.catalog.lock().time;
        let due = closed.as_ref().and_then(|file| surplus.due(file, time));
        let to_thin = due.filter(|(aim, ..)| *aim == Aim::Thin).map(|(_, due, first)| (first, due));
        to_thin.into_iter().for_each(|file| self.note_unthinned(file));
        self.catalog.announce(|catalog| {
            to_thin.into_iter().for_each(|file| catalog.note_unthinned(file));
            catalog.to_rewrite.extend(due);
            catalog.closed(closed);
        });
        Ok(())
    }

    fn note_unthinned(&self, file: (Height, Millis)) {
        if let Err(error) = unthinned::note(&self.directory, file) {
            tracing::warn!(%error, "could not note that a file is to be thinned");
        }
    }

    fn write_mended(&mut self) -> Result<()> {
        let Mended { blocks, bytes, surplus, .. } = std::mem::take(&mut self.mended);
        let Some((top, lowest)) = blocks.first().zip(blocks.last()) else { return Ok(()) };
        let (heights, draft) = (lowest.0.first..top.0.next_height(), self.directory.join("mended"));
        self.restore_directory()?;
        let to_thin = surplus.is_worth_a_rewrite(bytes).then_some((heights.start, surplus.all_due));
        to_thin.into_iter().for_each(|file| self.note_unthinned(file));
        self.note_unpaid(heights.start, surplus.unpaid);
        // Thinning packs it too.
        let is_loose = self.retention.is_some()
            && to_thin.is_none()
            && rewriting::is_loose(&Vec::from_iter(blocks.iter().map(|it| it.0)));
        if is_loose {
            loose::note(&self.directory, heights.start)?;
        }
        let file = ClosedFile::write(&draft, heights, blocks.into_iter().rev().map(Ok))?;
        self.catalog.announce(|catalog| {
            if is_loose {
                catalog.note_fetched_loose(file.heights.start);
            }
            to_thin.into_iter().for_each(|file| catalog.note_unthinned(file));
            catalog.insert(file);
        });
        Ok(())
    }

    fn file_limit(&self) -> u64 {
        self.retention.map_or(FILE_BYTES, |bytes| FILE_BYTES.min(bytes / 8))
    }

    /// The bytes that may be added before [`Self::trim`] would delete any.
    fn room(&self) -> u64 {
        let used = || self.catalog.lock().parts().iter().map(|(_, bytes)| bytes).sum();
        self.retention.map_or(u64::MAX, |bytes| (bytes - self.file_limit()).saturating_sub(used()))
    }

    fn is_nearly_full(&self) -> bool {
        self.room() <= 2 * self.file_limit()
    }

    /// Wants back what the retention has deleted, since that went by sizes which packing has shrunk.
    /// Returns whether that is news.
    fn want_back(&mut self) -> bool {
        let is_news = self.trimmed_below > 1;
        if is_news {
            self.trimmed_below = 1;
            self.note_trimming();
        }
        is_news
    }

    /// The lowest height worth fetching: [`Self::trim`] would delete what lies below.
    fn wanted_from(&self) -> Height {
        let Some(enough) = self.retention.map(|bytes| bytes - self.file_limit()) else {
            return 1;
        };
        let mut total = 0;
        let last = self.catalog.lock().parts().into_iter().rfind(|(_, bytes)| {
            total += bytes;
            total >= enough
        });
        last.map_or(1, |(heights, _)| heights.start).max(self.trimmed_below)
    }

    /// Deletes the oldest files, leaving room within the retention for one more. Those in the archive
    /// are left to the scrubber, which nothing waits for.
    fn trim(&mut self) {
        self.trim_below(0);
    }

    /// Wants back what the retention has deleted, since that has counted a file which was not ours.
    fn forget_trimming(&mut self) {
        (self.trimmed_below, self.pruned_below) = (0, 0);
        if let Err(error) = pruned::forget(&self.directory) {
            tracing::warn!(%error, "could not delete the note of how much history has been deleted");
        }
    }

    /// As [`Self::trim`], once all below `first` has been deleted on purpose.
    fn trim_below(&mut self, first: Height) {
        let Some(retention) = self.retention else { return };
        let spare = self.spare();
        self.catalog.lock().spare = spare;
        let expired = self.catalog.lock().expire(retention - self.file_limit(), self.file_limit());
        let before = self.trimmed_below;
        self.trimmed_below = before.max(first);
        for file in expired {
            self.trimmed_below = self.trimmed_below.max(file.heights.end);
            if file.is_archived() {
                self.catalog.lock().to_delete.push(file.path);
            } else if let Err(error) = delete(&file.path) {
                tracing::warn!(%error, "could not delete old history");
            }
        }
        if self.trimmed_below > before {
            self.forget_unpaid_below(self.trimmed_below);
            self.note_trimming();
        }
    }

    fn note_trimming(&self) {
        if let Some(retention) = self.retention
            && let Err(error) = pruned::note(&self.directory, self.trimmed_below, retention)
        {
            tracing::warn!(%error, "could not note how much history has been deleted");
        }
    }
}

fn delete(path: &Path) -> Result<()> {
    fs::remove_file(path).or_else(unless_gone).at(path)
}
