//! The log: a run of numbered batches, spread over files.
//!
//! Each batch starts a page and is synced before the next is written, and a restart goes on in a new
//! file. So only the last batch can be torn, and a missing number below the last is real damage.

mod batch;
mod index;
mod origin;
mod pool;
mod shared_log;
mod survey;
mod writer;

pub use shared_log::{Reading, SharedLog};

use crate::error::{At, Result};
use crate::files::{self, Name};
use batch::{Batch, Extent};
use bytes::Bytes;
use index::{Excerpt, Index};
use pool::{LogFile, Pool};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use survey::Survey;

/// Files start small, so a quiet peer stays small, and double while they fill quickly.
const SMALLEST: u64 = 128 << 10;
const LARGEST: u64 = 16 << 20;
const QUICKLY: Duration = Duration::from_secs(2);
/// Entries that wait for a sync are written early past this many bytes.
const MAX_UNSYNCED: usize = 2 << 20;

/// The file with the number below which missing batches are known of.
const ACCEPTED: &str = "accepted";

/// A file that is no longer written.
struct Full {
    path: PathBuf,
    size: u64,
    /// One more than its last batch's number.
    end: u64,
}

/// What [`Log::open`] found.
pub struct Contents {
    pub segments: Vec<(u64, u32)>,
    pub damaged: bool,
    /// Whether the last batch is in a copy of the file that it was written to.
    pub copied: bool,
}

pub struct Log {
    directory: PathBuf,
    current: LogFile,
    started: Instant,
    full: Vec<Full>,
    pool: Pool,
    /// The batch that the next sync writes, and whether it says anything new.
    next: Batch,
    dirty: bool,
    unsynced: usize,
    index: Index,
    buffer: Vec<u8>,
}

impl Log {
    /// It may leave out the segments below `from`.
    pub fn open(data: &Path, from: u64) -> Result<(Log, Contents)> {
        let directory = data.join("log");
        files::make_directory(&directory)?;
        let Survey { mut full, mut batches, skipped_below } = Survey::of(&directory, from)?;
        let next = batches.last().map_or_else(Batch::default, |(last, _)| Batch {
            sequence: last.sequence + 1,
            floor: last.floor,
            segment: last.segment,
            entries: Vec::new(),
        });
        let accepted = read_accepted(&directory)?;
        let last = batches.last().filter(|(last, _)| last.sequence >= accepted);
        let copied = last.map_or(Ok(false), |(_, extent)| is_copy(&directory, extent.file))?;
        for file in full.extract_if(.., |file| file.end <= next.floor) {
            fs::remove_file(&file.path).at(&file.path)?;
        }
        batches.retain(|(batch, _)| batch.sequence >= next.floor);
        let checked_from = next.floor.max(skipped_below).max(accepted);
        let checked = batches.iter().filter(|(batch, _)| batch.sequence >= checked_from).count();
        let damaged = next.sequence.checked_sub(checked_from) != Some(checked as u64);

        let mut index = Index::new(directory.clone());
        batches.iter().for_each(|(batch, extent)| index.add(batch, *extent));
        let segments = index.segments();
        let log = Log {
            current: LogFile::prepare(&directory, None, SMALLEST)?,
            started: Instant::now(),
            full,
            pool: Pool::new(directory.clone()),
            directory,
            next,
            dirty: false,
            unsynced: 0,
            index,
            buffer: Vec::new(),
        };
        Ok((log, Contents { segments, damaged, copied }))
    }

    /// The batches that are missing or copied now will not cast doubt again.
    pub fn accept_gaps(&self) -> Result<()> {
        let text = format!("{}\n", self.next.sequence);
        files::replace(&self.directory.join(ACCEPTED), [Ok(text)])
    }

    pub fn append(&mut self, entry: Bytes) -> Result<()> {
        self.dirty = true;
        self.unsynced += entry.len();
        self.next.entries.push(entry);
        if self.unsynced > MAX_UNSYNCED { self.sync() } else { Ok(()) }
    }

    pub fn start_segment(&mut self, segment: u64) -> Result<()> {
        self.sync()?;
        (self.next.segment, self.dirty) = (segment, true);
        Ok(())
    }

    /// Takes effect with the next sync. The segment being written always stays.
    pub fn prune(&mut self, below: u64) {
        self.next.floor =
            self.index.prune(below.min(self.next.segment)).unwrap_or(self.next.sequence);
        self.dirty = true;
    }

    /// A segment's entries from number `from`.
    fn find(&mut self, segment: u64, from: u32) -> Result<Excerpt> {
        self.sync()?;
        Ok(self.index.find(segment, from as usize))
    }

    /// Makes everything so far durable.
    pub fn sync(&mut self) -> Result<()> {
        if !std::mem::take(&mut self.dirty) {
            return Ok(());
        }
        self.make_room()?;
        self.buffer = self.next.encode(self.current.name.0, std::mem::take(&mut self.buffer));
        let LogFile { writer, path, name, .. } = &mut self.current;
        let extent = Extent { file: *name, offset: writer.end(), length: self.buffer.len() };
        writer.append(&self.buffer).and_then(|()| writer.sync()).at(path)?;
        self.index.add(&self.next, extent);
        self.next.sequence += 1;
        self.next.entries.clear();
        self.unsynced = 0;
        for file in self.full.extract_if(.., |file| file.end <= self.next.floor) {
            self.pool.release(file.path, file.size);
        }
        Ok(())
    }

    /// Ends with an empty batch, so that damage to the last real one cannot pass for a torn tail.
    pub fn close(&mut self) -> Result<()> {
        self.sync()?;
        self.dirty = self.current.writer.end() > 0;
        self.sync()
    }

    /// Moves to the next file if this one is full. If that is not ready, this one grows.
    fn make_room(&mut self) -> Result<()> {
        let (size, used) = (self.current.size, self.current.writer.end());
        if used > size / 4 {
            let busy = self.started.elapsed() < QUICKLY;
            self.pool.order(if busy { 2 * size } else { size }.clamp(SMALLEST, LARGEST))?;
        }
        if used + self.unsynced as u64 >= size
            && let Some(next) = self.pool.collect()?
        {
            let LogFile { path, .. } = std::mem::replace(&mut self.current, next);
            self.full.push(Full { path, size: size.max(used), end: self.next.sequence });
            self.started = Instant::now();
        }
        Ok(())
    }
}

fn is_copy(directory: &Path, name: Name) -> Result<bool> {
    let Name(_, Some(expected)) = name else { return Ok(false) };
    Ok(origin::fingerprint(&name.path(directory, pool::EXTENSION))? != expected)
}

fn read_accepted(directory: &Path) -> Result<u64> {
    let path = directory.join(ACCEPTED);
    let text = fs::read(&path).or_else(|error| files::unless_gone(error).map(|()| Vec::new()));
    Ok(String::from_utf8_lossy(&text.at(&path)?).trim().parse().unwrap_or(0))
}
