//! Finds the batches in a log's files at the start. One file is in memory at a time.

use super::Full;
use super::batch::{self, Batch, Found};
use super::pool::{FileName, Kind};
use crate::error::{At, Result, StoreError};
use crate::files;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::Range;
use std::path::Path;

pub struct Survey {
    pub full: Vec<Full>,
    /// Every whole batch that was looked for, once and in order.
    pub batches: Vec<Found>,
    skipped_below: u64,
}

impl Survey {
    /// Reads only the first batch of a file that holds nothing of segment `from` or later.
    pub fn of(directory: &Path, names: &[FileName], from: u64) -> Result<Survey> {
        let mut early = Vec::new();
        for &name in names.iter().filter(|name| name.kind == Kind::Log) {
            let path = name.path(directory);
            let first = File::open(&path).and_then(|file| batch::first(name, &file)).at(&path)?;
            early.extend(first.filter(|batch| batch.segment < from).map(|b| (b.sequence, name)));
        }
        early.sort_unstable();
        let skipped: BTreeMap<_, _> = early.windows(2).map(|pair| (pair[0].1, pair[1].0)).collect();

        let (mut full, mut batches, mut contents) = (Vec::new(), Vec::new(), Vec::new());
        for &name in names {
            let path = name.path(directory);
            if let Some(&end) = skipped.get(&name) {
                full.push(Full { size: fs::metadata(&path).at(&path)?.len(), path, end });
                continue;
            }
            read_whole(&path, &mut contents).at(&path)?;
            let found = batch::scan(name, &contents);
            let end = found.iter().map(|found| found.batch.sequence + 1).max().unwrap_or(0);
            full.push(Full { path, size: contents.len() as u64, end });
            batches.extend(found);
        }
        // The last run may have died between a write and its sync.
        if let Some(Full { path, .. }) = full.iter().max_by_key(|file| file.end) {
            File::open(path).and_then(|file| file.sync_data()).at(path)?;
        }
        let skipped_below = skipped.into_values().max().unwrap_or(0);
        batches.retain(|found| found.batch.sequence >= skipped_below);
        batches.sort_by_key(|found| (found.batch.sequence, found.extent.file.kind));
        let clash =
            |[a, b]: &&[Found; 2]| a.batch.sequence == b.batch.sequence && a.checksum != b.checksum;
        if let Some(pair) = batches.array_windows().find(clash) {
            return Err(StoreError::TwoLogs(
                pair.each_ref().map(|it| it.extent.file.path(directory)),
            ));
        }
        batches.dedup_by_key(|found| found.batch.sequence);
        Ok(Survey { full, batches, skipped_below })
    }

    /// The batch that follows the last.
    pub fn next(&self) -> Batch {
        self.batches.last().map_or_else(Batch::default, |Found { batch: last, .. }| Batch {
            sequence: last.sequence + 1,
            floor: last.floor,
            segment: last.segment,
            entries: Vec::new(),
        })
    }

    /// The first batch that is neither pruned nor skipped.
    pub fn floor(&self) -> u64 {
        self.next().floor.max(self.skipped_below)
    }

    /// The batches between the floor and the last that were not found.
    pub fn gaps(&self) -> Vec<Range<u64>> {
        let (mut gaps, mut expected) = (Vec::new(), self.floor());
        for found in self.batches.iter().map(|found| found.batch.sequence) {
            gaps.extend((expected < found).then_some(expected..found));
            expected = expected.max(found + 1);
        }
        gaps
    }
}

/// The whole batches in the file at `path`, which was written as `name`.
pub fn batches_in(path: &Path, name: FileName) -> Result<Vec<Found>> {
    let mut contents = Vec::new();
    read_whole(path, &mut contents).at(path).map(|()| batch::scan(name, &contents))
}

/// What the disk holds. It stays in the cache for the replay.
fn read_whole(path: &Path, contents: &mut Vec<u8>) -> io::Result<()> {
    let mut file = File::open(path)?;
    let length = file.metadata()?.len();
    files::uncache(&file, length);
    contents.clear();
    file.read_to_end(contents).map(drop)
}
