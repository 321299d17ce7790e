//! Where each segment's entries are.

use super::batch::{Batch, Extent};
use crate::error::{At, Result};
use crate::files;
use bytes::Bytes;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::ErrorKind;
use std::path::PathBuf;

struct Segment {
    first_batch: u64,
    entries: usize,
    /// Each batch, after the number of entries before it.
    batches: Vec<(usize, Extent)>,
}

pub struct Index {
    directory: PathBuf,
    segments: BTreeMap<u64, Segment>,
}

impl Index {
    pub fn new(directory: PathBuf) -> Index {
        Index { directory, segments: BTreeMap::new() }
    }

    pub fn add<E>(&mut self, batch: &Batch<E>, extent: Extent) {
        let new = Segment { first_batch: batch.sequence, entries: 0, batches: Vec::new() };
        let segment = self.segments.entry(batch.segment).or_insert(new);
        segment.batches.push((segment.entries, extent));
        segment.entries += batch.entries.len();
    }

    /// Each segment, and the number of its entries.
    pub fn segments(&self) -> Vec<(u64, u32)> {
        self.segments.iter().map(|(number, segment)| (*number, segment.entries as u32)).collect()
    }

    /// Forgets the segments below `below`, and returns the first batch that is left.
    pub fn prune(&mut self, below: u64) -> Option<u64> {
        self.segments = self.segments.split_off(&below);
        self.segments.values().map(|segment| segment.first_batch).min()
    }

    /// Finds a segment's entries from number `from`.
    pub fn find(&self, segment: u64, from: usize) -> Excerpt {
        let batches = self.segments.get(&segment).map_or(&[][..], |segment| &segment.batches);
        let start = batches.partition_point(|(before, _)| *before <= from).saturating_sub(1);
        let (directory, batches) = (self.directory.clone(), batches[start..].to_vec());
        Excerpt { directory, segment, from, batches }
    }
}

/// Entries on disk, which any thread can read while the log goes on.
pub struct Excerpt {
    directory: PathBuf,
    segment: u64,
    from: usize,
    batches: Vec<(usize, Extent)>,
}

impl Excerpt {
    /// The entries up to the one that passes `bytes`, or the first that is damaged or has been pruned.
    pub fn read(&self, bytes: usize) -> Result<Vec<Bytes>> {
        let (mut entries, mut total) = (Vec::new(), 0);
        for in_one_file in self.batches.chunk_by(|a, b| a.1.file == b.1.file) {
            let path = in_one_file[0].1.file.path(&self.directory);
            let file = match File::open(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => break,
                file => file.at(&path)?,
            };
            for (before, Extent { offset, length, .. }) in in_one_file {
                let read = files::read_at(&file, *offset, *length).at(&path)?.unwrap_or_default();
                // A pruned file may already hold later segments.
                let batch = Batch::decode(&read);
                let Some((batch, ..)) = batch.filter(|(b, ..)| b.segment == self.segment) else {
                    return Ok(entries);
                };
                for entry in batch.entries.into_iter().skip(self.from.saturating_sub(*before)) {
                    total += entry.len();
                    entries.push(Bytes::copy_from_slice(entry));
                    if total > bytes {
                        return Ok(entries);
                    }
                }
            }
        }
        Ok(entries)
    }
}
