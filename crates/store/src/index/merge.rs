//! Merges neighbouring runs, a little at a time, so that a search opens few however long history is.

use super::run::{self, ClosedRun, Entry, Pages, Writer};
use crate::error::{At, Result};
use harbourline_types::Height;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::path::{Path, PathBuf};

/// So many runs are merged, once they have this many times the entries of the largest.
const WIDTH: usize = 16;
const GROWTH: u64 = 8;
/// A run counts as no smaller than this.
const LEAST_ENTRIES: u64 = 1 << 18;
const ENTRIES_A_STEP: usize = 1 << 18;

fn span(runs: &[ClosedRun]) -> Range<Height> {
    runs[0].heights.start..runs[runs.len() - 1].heights.end
}

fn bytes(runs: &[ClosedRun]) -> u64 {
    runs.iter().map(|run| run.count.max(LEAST_ENTRIES) * run::ENTRY_BYTES).sum()
}

/// The smallest set of `runs` that is worth merging and `is_allowed`, by its heights and its bytes.
pub fn choose(
    runs: &[ClosedRun],
    is_allowed: impl Fn(Range<Height>, u64) -> bool,
) -> Option<&[ClosedRun]> {
    let suits = |set: &&[ClosedRun]| {
        let (heights, total) = (span(set), bytes(set));
        set.is_sorted_by(|a, b| a.heights.end == b.heights.start)
            && set.chunks(1).all(|run| GROWTH * bytes(run) <= total)
            && heights.end - heights.start <= run::MAX_HEIGHTS
            && is_allowed(heights, total)
    };
    runs.windows(WIDTH).filter(suits).min_by_key(|set| bytes(set))
}

pub struct Merge {
    pub heights: Range<Height>,
    pub bytes: u64,
    /// Each with how many of its entries have been read.
    sources: Vec<(Pages, u64)>,
    /// The next entry of each source, with that source's number.
    next: BinaryHeap<Reverse<(Entry, usize)>>,
    writer: Writer,
}

impl Merge {
    pub fn start(runs: &[ClosedRun], draft: PathBuf) -> Result<Merge> {
        let open = |run: &ClosedRun| Ok((Pages::open(run).at(&run.path)?, 0));
        let (heights, sources) = (span(runs), runs.iter().map(open).collect::<Result<_>>()?);
        let writer = Writer::new(draft, heights.clone(), runs.iter().map(|run| run.count).sum())?;
        let mut merge =
            Merge { heights, bytes: bytes(runs), sources, next: BinaryHeap::new(), writer };
        (0..runs.len()).try_for_each(|source| merge.read_from(source)).map(|()| merge)
    }

    fn read_from(&mut self, source: usize) -> Result<()> {
        let (pages, read) = &mut self.sources[source];
        if *read < pages.run.count {
            let entry = pages.entry(*read).at(&pages.run.path)?;
            self.next
                .push(Reverse((entry + (pages.run.heights.start - self.heights.start), source)));
            *read += 1;
        }
        Ok(())
    }

    /// Returns whether it has written every entry.
    pub fn step(&mut self) -> Result<bool> {
        for _ in 0..ENTRIES_A_STEP {
            let Some(Reverse((entry, source))) = self.next.pop() else { break };
            self.writer.push(entry)?;
            self.read_from(source)?;
        }
        Ok(self.next.is_empty())
    }

    pub fn finish(self, directory: &Path) -> Result<ClosedRun> {
        self.writer.finish(directory)
    }
}
