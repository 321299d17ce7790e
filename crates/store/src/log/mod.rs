//! The log: a run of numbered batches, spread over files.
//!
//! Each batch is synced before the next is written, never to a page that holds one which is needed, and
//! a restart goes on in new files. So only the last batch can be torn, and a missing number below the
//! last is real damage.

mod batch;
mod index;
mod mark;
mod origin;
mod pool;
mod reached;
mod shared_log;
mod survey;
mod tail;
mod unmarked;
mod writer;

pub use shared_log::{Reading, SharedLog};

use crate::directory::Claim;
use crate::error::{At, Result};
use crate::files;
use batch::{Batch, Found};
use bytes::Bytes;
use index::{Excerpt, Index};
use mark::{Mark, Marker};
use origin::Origin;
use pool::{Kind, LogFile, Pool};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use survey::Survey;
use tail::Tail;

pub const DIRECTORY: &str = "log";
pub const REACHED: &str = reached::NAME;
/// A file is made for about this long of the log, so that little is written ahead and not used.
const FILE_LASTS: Duration = Duration::from_secs(1);
/// Or for one part in this many of the whole log, if that is more, so that a quiet log has few files.
const FILES: u64 = 32;
const SMALLEST: u64 = 32 << 10;
const LARGEST: u64 = 16 << 20;
/// Entries that wait for a sync are written early past this many bytes.
const MAX_UNSYNCED: usize = 2 << 20;

/// A file that is no longer written.
struct Full {
    path: PathBuf,
    size: u64,
    /// One more than its last batch's number.
    end: u64,
}

/// A log as the last run left it.
pub struct Stored {
    directory: PathBuf,
    origin: Origin,
    full: Vec<Full>,
    batches: Vec<Found>,
    next: Batch,
    /// Whether a batch that was synced is missing.
    pub is_damaged: bool,
}

impl Stored {
    /// It may leave out the segments below `from`, which a checkpoint covers.
    pub fn read(data: &Path, claim: &Claim, from: Option<u64>) -> Result<Stored> {
        let directory = data.join(DIRECTORY);
        files::make_directory(&directory)?;
        let (mut origin, strays) = Origin::of(&directory, claim)?;
        let survey = Survey::of(&directory, &origin.files, from.unwrap_or(0))?;
        let next = survey.next();
        unmarked::check_none_goes_on(&directory, &strays.unclaimed, &next, from.unwrap_or(0))?;
        strays.set_aside(&directory)?;
        // A checkpoint never comes without a log.
        let reached = origin.mark.map_or(from.is_some().into(), |name| name.0);
        let is_damaged = next.sequence < reached.max(origin.label.accepted)
            || survey.gaps().iter().any(|gap| gap.end > origin.label.accepted);
        origin.is_restored |=
            origin.mark.is_some() && reached::is_beyond(&directory, &origin.label, next.sequence);
        let Survey { full, mut batches, .. } = survey;
        batches.retain(|found| found.batch.sequence >= next.floor);
        Ok(Stored { directory, origin, full, batches, next, is_damaged })
    }

    /// Whether the log is a copy, and so may be old.
    pub fn is_restored(&self) -> bool {
        self.origin.is_restored
    }

    /// Also returns each segment, and the number of its entries. What casts doubt now will not again.
    pub fn open(self, claim: &Claim) -> Result<(Log, Vec<(u64, u32)>)> {
        let Stored { directory, mut origin, mut full, batches, next, is_damaged } = self;
        let is_in_doubt = is_damaged || origin.is_restored;
        if is_in_doubt {
            origin.label.accepted = next.sequence;
        }
        let mark = match origin.mark {
            Some(name) if !is_in_doubt && claim.labelled_at == claim.first_labelled_at => name,
            // Its fingerprint may rest on the `identity` that has just been replaced.
            Some(name) if !is_in_doubt => Mark::replace(&directory, claim, &origin.label, name.0)?,
            _ => origin.mark_anew(&directory, claim, next.sequence)?,
        };
        for file in full.extract_if(.., |file| file.end <= next.floor) {
            fs::remove_file(&file.path).at(&file.path)?;
        }
        let mut index = Index::new(directory.clone());
        batches.iter().for_each(|found| index.add(&found.batch, found.extent));
        let (segments, pool) = (index.segments(), Pool::new(directory.clone(), origin.label.log));
        let log = Log {
            current: pool.make(Kind::Log, SMALLEST)?,
            tail: Tail::new(pool.make(Kind::Tail, tail::SIZE)?),
            marker: Marker::start(directory, &origin.label, mark)?,
            started: Instant::now(),
            segment_bytes: 0,
            largest: LARGEST,
            full,
            pool,
            next,
            dirty: false,
            unsynced: 0,
            index,
        };
        Ok((log, segments))
    }
}

pub struct Log {
    current: LogFile,
    started: Instant,
    segment_bytes: u64,
    /// Only whole files are pruned, so none should be much larger than the last segment.
    largest: u64,
    /// It holds batches of the segment being written only, and `index` has all the others.
    tail: Tail,
    full: Vec<Full>,
    pool: Pool,
    marker: Marker,
    /// The batch that the next sync writes, and whether it says anything new.
    next: Batch,
    dirty: bool,
    unsynced: usize,
    index: Index,
}

impl Log {
    pub fn append(&mut self, entry: Bytes) -> Result<()> {
        self.dirty = true;
        self.unsynced += entry.len();
        self.segment_bytes += entry.len() as u64;
        self.next.entries.push(entry);
        if self.unsynced > MAX_UNSYNCED { self.sync() } else { Ok(()) }
    }

    pub fn start_segment(&mut self, segment: u64) -> Result<()> {
        self.settle()?;
        if let Some(bits) = std::mem::take(&mut self.segment_bytes).checked_ilog2() {
            self.largest = (2 << bits).clamp(SMALLEST, LARGEST);
        }
        (self.next.segment, self.dirty) = (segment, true);
        Ok(())
    }

    /// Takes effect with the next sync. The segment being written always stays.
    pub fn prune(&mut self, below: u64) {
        let first = self.index.prune(below.min(self.next.segment)).or(self.tail.first());
        self.next.floor = first.unwrap_or(self.next.sequence);
        self.dirty = true;
    }

    /// A segment's entries from number `from`.
    fn find(&mut self, segment: u64, from: u32) -> Result<Excerpt> {
        self.settle()?;
        Ok(self.index.find(segment, from as usize))
    }

    /// Makes everything so far durable.
    pub fn sync(&mut self) -> Result<()> {
        if !std::mem::take(&mut self.dirty) {
            return Ok(());
        }
        if !self.tail.push(&self.next)? {
            self.empty_tail()?;
        }
        self.next.sequence += 1;
        self.marker.reach(self.next.sequence);
        self.next.entries.clear();
        self.unsynced = 0;
        for file in self.full.extract_if(.., |file| file.end <= self.next.floor) {
            self.pool.release(file.path, file.size);
        }
        Ok(())
    }

    pub fn close(mut self) -> Result<()> {
        self.settle()?;
        fs::remove_file(&self.tail.file.path).at(&self.tail.file.path)
    }

    /// Makes everything so far durable, and puts it in the index.
    fn settle(&mut self) -> Result<()> {
        self.sync().and_then(|()| self.empty_tail())
    }

    fn empty_tail(&mut self) -> Result<()> {
        let Some(first) = self.tail.first() else { return Ok(()) };
        self.make_room(first)?;
        self.tail.move_to(&mut self.current, |batch, extent| self.index.add(batch, extent))
    }

    /// Moves to the next file if the batches from `first` do not fit. If that is not ready, this one grows.
    fn make_room(&mut self, first: u64) -> Result<()> {
        let (size, used) = (self.current.size, self.current.writer.end());
        let needed = used + self.tail.bytes();
        if needed > size / 2 {
            let least = self.full.iter().map(|file| file.size).sum::<u64>() / FILES;
            self.pool
                .order(next_size(size, needed, self.started.elapsed(), least).min(self.largest))?;
        }
        if needed > size
            && let Some(next) = self.pool.collect()
        {
            let LogFile { path, .. } = std::mem::replace(&mut self.current, next);
            self.full.push(Full { path, size: size.max(used), end: first });
            self.started = Instant::now();
        }
        Ok(())
    }
}

/// The size for the file after one of `size` that has taken `used` bytes in the time `taken`. A burst
/// or a lull changes it only so much.
fn next_size(size: u64, used: u64, taken: Duration, least: u64) -> u64 {
    let wanted = (used as f64 * FILE_LASTS.div_duration_f64(taken)) as u64;
    let size = if wanted < size / 4 { size / 2 } else { wanted.clamp(size, 4 * size) };
    size.max(least).next_power_of_two().clamp(SMALLEST, LARGEST)
}
