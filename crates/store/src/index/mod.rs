//! Finds the commits that mention an order or a fill (K8).
//!
//! It indexes whatever history is held and not yet covered, so new, repaired and old history are
//! one case. It is only a cache: what is lost or deleted is made again, and a failure stops nothing.
//! While it keeps up, it is handed each new commit's fingerprints, and reads nothing.

mod merge;
mod run;

use crate::error::{At, Result, StoreError};
use crate::files;
use crate::history::{IsGenuine, Lookup};
use bytes::Bytes;
use harbourline_types::io::{DiskOp, DiskReply, Holdings, up_to};
use harbourline_types::{Height, Mention};
use merge::Merge;
use run::{ClosedRun, EXTENSION, OpenRun};
use rustix::io::Errno;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::{Duration, Instant};

const DIRECTORY: &str = "index";
/// How long new commits gather before they are indexed, unless a search needs them.
const NAP: Duration = Duration::from_secs(2);
/// The most indexing at a stretch. With more to do, the thread then rests twice as long.
const STRETCH: Duration = Duration::from_millis(100);
/// Commits are read in pieces of this size.
const PIECE_BYTES: u32 = 1 << 20;
/// A small merge goes ahead of a large one that is under way.
const MAX_MERGES: usize = 6;
/// A merge starts only if twice its size is free, and this much more.
const SPARE_BYTES: u64 = 2 << 30;

pub struct Index {
    directory: PathBuf,
    lookup: Lookup,
    /// Keeps out a foreign file that the scrubber has yet to set aside.
    pub(crate) is_genuine: IsGenuine,
    /// What history held at the last step. It may have grown since a search was sent.
    held: Vec<Range<Height>>,
    /// By first height.
    closed: Vec<ClosedRun>,
    /// The newest commits, and older ones that are being caught up with.
    open: [OpenRun; 2],
    merges: Vec<Merge>,
    spare_bytes: u64,
}

impl Index {
    /// Deletes the index in the data directory `data`, to make room. It is made again.
    pub(crate) fn discard(data: &Path) -> Result<()> {
        let directory = data.join(DIRECTORY);
        std::fs::remove_dir_all(&directory).or_else(files::unless_gone).at(&directory)
    }

    /// Opens the index in the data directory `data`.
    pub fn open(data: &Path, lookup: Lookup) -> Index {
        let directory = data.join(DIRECTORY);
        let names = files::names(&directory, EXTENSION).unwrap_or_default().into_iter();
        let closed = names.filter_map(|name| ClosedRun::named(name, &directory)).collect();
        (0..MAX_MERGES).for_each(|number| _ = std::fs::remove_file(draft(&directory, number)));
        Index {
            directory,
            held: lookup.held(),
            lookup,
            is_genuine: Arc::new(|_, _| true),
            closed,
            open: [OpenRun::at(0), OpenRun::at(0)],
            merges: Vec::new(),
            spare_bytes: SPARE_BYTES,
        }
    }

    /// Serves [`DiskOp::ReadMentions`], and indexes in between, until `ops` is closed. Whoever
    /// sends one must wake the thread.
    pub(crate) fn serve(mut self, ops: Receiver<DiskOp>, reply: impl Fn(DiskReply)) {
        // Files of earlier formats are made again now, before a search needs them.
        self.keep_closed(|run| !run.check().is_err_and(|error| is_damage(&error)));
        self.forget_merged();
        let mut is_behind = false;
        loop {
            std::thread::park_timeout(if is_behind { 2 * STRETCH } else { NAP });
            loop {
                match ops.try_recv() {
                    Ok(DiskOp::IndexHistory { height, fingerprints, bytes }) => {
                        self.add(height, fingerprints, bytes)
                    }
                    Ok(DiskOp::ReadMentions { token, mention, from, bytes }) => {
                        self.catch_up();
                        reply(match self.read(mention, from, bytes) {
                            Some(commits) => DiskReply::History { token, commits },
                            None => DiskReply::HistoryBusy { token },
                        });
                    }
                    Ok(_) => unreachable!("only the index's operations are sent here"),
                    Err(TryRecvError::Empty) => break,
                    Err(TryRecvError::Disconnected) => return,
                }
            }
            is_behind = self.catch_up() | self.merge();
        }
    }

    /// Takes a commit's fingerprints if it is the next. Any other is left to [`Index::catch_up`].
    fn add(&mut self, height: Height, fingerprints: Vec<u64>, bytes: usize) {
        if self.open[0].heights.end == height {
            if self.open[0].is_full() {
                self.close(0, height).unwrap_or_else(complain);
            }
            self.open[0].push_fingerprints(fingerprints, bytes);
        }
    }

    /// Indexes for a stretch. Returns whether there is more to do.
    pub fn catch_up(&mut self) -> bool {
        let started = Instant::now();
        while started.elapsed() < STRETCH {
            match self.step() {
                Ok(true) => {}
                Ok(false) => return false,
                Err(error) => {
                    complain(error);
                    return false;
                }
            }
        }
        true
    }

    /// The commits from the height `from` up that may have `mention`, to the one that passes `bytes`.
    /// `None` if some that are held may be left out, since they are not indexed or cannot be read.
    pub fn read(&mut self, mention: Mention, from: Height, bytes: u32) -> Option<Vec<Bytes>> {
        let mut heights: Vec<_> = self.open.iter().flat_map(|run| run.find(mention)).collect();
        // A run that is damaged is forgotten, and so made again.
        let mut has_failed = false;
        self.keep_closed(|run| {
            let found = if from < run.heights.end { run.find(mention) } else { Ok(Vec::new()) };
            has_failed |= found.is_err();
            !found.map(|found| heights.extend(found)).is_err_and(|error| is_damage(&error))
        });
        let is_behind = self.uncovered(&self.held).last().is_some_and(|last| from < last.end);
        if has_failed || is_behind || self.lookup.has_unreadable(from) {
            return None;
        }
        heights.retain(|height| *height >= from);
        heights.sort_unstable();
        heights.dedup();
        self.lookup.take_failure();
        let found = up_to(bytes, heights.into_iter().flat_map(|at| self.lookup.read(at, 1, 0)));
        (!self.lookup.take_failure()).then_some(found)
    }

    /// The stretches of `held` that no run covers, ascending.
    fn uncovered(&self, held: &[Range<Height>]) -> Vec<Range<Height>> {
        let closed = self.closed.iter().map(|run| run.heights.clone());
        let mut covered: Vec<_> =
            closed.chain(self.open.iter().map(|run| run.heights.clone())).collect();
        covered.retain(|heights| !heights.is_empty());
        covered.sort_by_key(|heights| heights.start);
        held.iter()
            .flat_map(|part| Holdings::new(covered.iter().cloned(), part.clone()).gaps)
            .collect()
    }

    /// Indexes a piece of the newest stretch that can be read. Returns whether there was one.
    fn step(&mut self) -> Result<bool> {
        let held = self.lookup.held();
        self.held.clone_from(&held);
        self.forget_below(held.first().map_or(0, |first| first.start));
        let top = held.last().map_or(0, |last| last.end);
        for gap in self.uncovered(&held).into_iter().rev() {
            // A piece is from one file, so its first commit shows whose it is.
            let end = gap.end.min(self.lookup.file_end(gap.start));
            let most = (end - gap.start).try_into().unwrap_or(u32::MAX);
            let commits = self.lookup.read(gap.start, most, PIECE_BYTES);
            let Some(first) = commits.first() else { continue };
            if !(self.is_genuine)(gap.start, first) {
                self.lookup.suspect(gap.start);
                continue;
            }
            let which = usize::from(gap.end < top);
            if self.open[which].heights.end != gap.start || self.open[which].is_full() {
                self.close(which, gap.start)?;
            }
            commits.iter().for_each(|commit| self.open[which].push(commit));
            return Ok(true);
        }
        Ok(false)
    }

    /// Writes the newest run out, though it is not full.
    pub fn end_run(&mut self) -> std::result::Result<(), StoreError> {
        self.close(0, self.open[0].heights.end)
    }

    /// Writes an open run out, and starts another at `next`.
    fn close(&mut self, which: usize, next: Height) -> Result<()> {
        let run = std::mem::replace(&mut self.open[which], OpenRun::at(next));
        if !run.heights.is_empty() {
            files::make_directory(&self.directory)?;
            self.insert(run.close(&self.directory)?);
        }
        Ok(())
    }

    fn insert(&mut self, run: ClosedRun) {
        self.closed.retain(|other| other.path != run.path);
        let at = self.closed.partition_point(|other| other.heights.start < run.heights.start);
        self.closed.insert(at, run);
    }

    /// Takes a step in merging runs. Returns whether there was one.
    pub fn merge(&mut self) -> bool {
        self.try_merge().unwrap_or_else(|error| {
            if let StoreError::Io(path, cause) = &error {
                self.keep_closed(|run| run.path != *path || !is_damage(cause));
            }
            _ = std::fs::remove_file(draft(&self.directory, self.merges.len()));
            complain(error);
            false
        })
    }

    fn try_merge(&mut self) -> Result<bool> {
        if let Some(runs) = self.next_merge() {
            self.merges.push(Merge::start(runs, draft(&self.directory, self.merges.len()))?);
        }
        let Some(mut merge) = self.merges.pop() else { return Ok(false) };
        if merge.step()? {
            self.insert(merge.finish(&self.directory)?);
            self.forget_merged();
        } else {
            self.merges.push(merge);
        }
        Ok(true)
    }

    /// A run covers at most a quarter of history, since a retention deletes only whole ones.
    fn next_merge(&self) -> Option<&[ClosedRun]> {
        let most = self.held.iter().map(|part| part.end - part.start).sum::<u64>() / 4;
        let room = std::cell::LazyCell::new(|| crate::Room::at(&self.directory).ok());
        merge::choose(&self.closed, |Range { start, end }, bytes| {
            let is_apart = |it: &Merge| end <= it.heights.start || it.heights.end <= start;
            self.merges.len() < MAX_MERGES
                && end - start <= most
                && self.merges.iter().all(|it| is_apart(it) && 2 * bytes < it.bytes)
                && room.is_some_and(|[room, _]| room.may_hold(2 * bytes + self.spare_bytes))
        })
    }

    /// Deletes the runs that lie within another.
    fn forget_merged(&mut self) {
        self.closed.sort_by_key(|run| (run.heights.start, std::cmp::Reverse(run.heights.end)));
        let mut reached = 0;
        self.keep_closed(|run| {
            let goes_further = reached < run.heights.end;
            reached = reached.max(run.heights.end);
            goes_further
        });
    }

    /// Deletes the runs whose history has been deleted.
    fn forget_below(&mut self, first: Height) {
        self.keep_closed(|run| run.heights.end > first);
    }

    /// Deletes the other closed runs.
    fn keep_closed(&mut self, mut keep: impl FnMut(&ClosedRun) -> bool) {
        for run in self.closed.extract_if(.., |run| !keep(run)) {
            std::fs::remove_file(run.path).ok();
        }
    }
}

fn draft(directory: &Path, merge: usize) -> PathBuf {
    directory.join(format!("merging-{merge}"))
}

/// A run can take days to make again, so it stays when the process is only short of something.
fn is_damage(error: &io::Error) -> bool {
    !matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

fn complain(error: StoreError) {
    tracing::warn!(%error, "could not write the index of history");
}

#[cfg(test)]
mod tests;
