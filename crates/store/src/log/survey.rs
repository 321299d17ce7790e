//! Finds the batches in a log's files at the start. One file is in memory at a time.

use super::Full;
use super::batch::{self, Batch, Extent};
use super::pool::EXTENSION;
use crate::error::{At, Result};
use crate::files;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

pub struct Survey {
    pub full: Vec<Full>,
    /// Every whole batch that was looked for, in order.
    pub batches: Vec<(Batch<()>, Extent)>,
    pub skipped_below: u64,
}

impl Survey {
    /// Reads only the first batch of a file that holds nothing of segment `from` or later.
    pub fn of(directory: &Path, from: u64) -> Result<Survey> {
        let tags = files::numbers(directory, EXTENSION)?;
        let mut early = Vec::new();
        for &tag in &tags {
            let path = files::numbered(directory, tag, EXTENSION);
            let first = File::open(&path).and_then(|file| batch::first(tag, &file)).at(&path)?;
            early.extend(first.filter(|batch| batch.segment < from).map(|b| (b.sequence, tag)));
        }
        early.sort_unstable();
        let skipped: BTreeMap<_, _> = early.windows(2).map(|pair| (pair[0].1, pair[1].0)).collect();

        let (mut full, mut batches, mut contents) = (Vec::new(), Vec::new(), Vec::new());
        for tag in tags {
            let path = files::numbered(directory, tag, EXTENSION);
            if let Some(&end) = skipped.get(&tag) {
                full.push(Full { size: fs::metadata(&path).at(&path)?.len(), path, end });
                continue;
            }
            contents.clear();
            File::open(&path).and_then(|mut file| file.read_to_end(&mut contents)).at(&path)?;
            let found = batch::scan(tag, &contents);
            let end = found.last().map_or(0, |(batch, _)| batch.sequence + 1);
            full.push(Full { path, size: contents.len() as u64, end });
            batches.extend(found);
        }
        // The last run may have died between a write and its sync.
        if let Some(Full { path, .. }) = full.iter().max_by_key(|file| file.end) {
            File::open(path).and_then(|file| file.sync_data()).at(path)?;
        }
        batches.sort_by_key(|(batch, _)| batch.sequence);
        Ok(Survey { full, batches, skipped_below: skipped.into_values().max().unwrap_or(0) })
    }
}
