//! Finds the commits that mention an order or a fill (K8).
//!
//! It indexes whatever history is held and not yet covered, so new, repaired and old history are
//! one case. It is only a cache: what is lost or deleted is made again, and a failure stops nothing.
//! While it keeps up, it is handed each new commit's fingerprints, and reads nothing.

mod run;

use crate::error::{At, Result, StoreError};
use crate::files;
use crate::history::{IsGenuine, Lookup};
use bytes::Bytes;
use harbourline_types::io::{DiskOp, DiskReply, Holdings, up_to};
use harbourline_types::{Height, Mention};
use run::{ClosedRun, EXTENSION, OpenRun};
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
        Index {
            directory,
            held: lookup.held(),
            lookup,
            is_genuine: Arc::new(|_, _| true),
            closed,
            open: [OpenRun::at(0), OpenRun::at(0)],
        }
    }

    /// Serves [`DiskOp::ReadMentions`], and indexes in between, until `ops` is closed. Whoever
    /// sends one must wake the thread.
    pub(crate) fn serve(mut self, ops: Receiver<DiskOp>, reply: impl Fn(DiskReply)) {
        // Files of format 3 have no checksums. They are made again now, before a search needs them.
        self.keep_closed(ClosedRun::is_sound);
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
            is_behind = self.catch_up();
        }
    }

    /// Takes a commit's fingerprints if it is the next. Any other is left to [`Index::catch_up`].
    fn add(&mut self, height: Height, fingerprints: Vec<u32>, bytes: usize) {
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
        // A run that is damaged or cannot be read is forgotten, and so made again.
        self.keep_closed(|run| {
            run.heights.end <= from || run.find(mention).map(|found| heights.extend(found)).is_ok()
        });
        let is_behind = self.uncovered(&self.held).last().is_some_and(|last| from < last.end);
        if is_behind || self.lookup.has_unreadable(from) {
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

    /// Writes an open run out, and starts another at `next`.
    fn close(&mut self, which: usize, next: Height) -> Result<()> {
        let run = std::mem::replace(&mut self.open[which], OpenRun::at(next));
        if !run.heights.is_empty() {
            let at = self.closed.partition_point(|other| other.heights.start < run.heights.start);
            files::make_directory(&self.directory)?;
            self.closed.insert(at, run.close(&self.directory)?);
        }
        Ok(())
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

fn complain(error: StoreError) {
    tracing::warn!(%error, "could not write the index of history");
}

#[cfg(test)]
mod tests;
