//! Judges log files that no mark covers by the batches in them (K2).

use super::batch::{Batch, Found};
use super::mark::Label;
use super::origin::Origin;
use super::pool::FileName;
use super::survey::batches_in;
use crate::directory::Claim;
use crate::error::{Result, StoreError};
use std::path::Path;

/// Takes all of `files` for the log. A log with no mark is new, or has lost it and may be a copy.
pub fn adopt(directory: &Path, claim: &Claim, files: Vec<FileName>) -> Result<Origin> {
    let mut is_restored = false;
    for file in &files {
        is_restored |= !batches_in(&file.path(directory), *file)?.is_empty();
    }
    Ok(Origin { label: Label::new(claim.owner), mark: None, files, is_restored })
}

/// Refuses if a log among `unclaimed` goes on from this one, as after a copy that left out its mark.
/// Then it starts just where this one ends, as any later file of a log may by chance. Or it has pruned
/// that start, and has the segment `from` which the checkpoint needs, and which this one lacks.
pub fn check_none_goes_on(
    directory: &Path,
    unclaimed: &[FileName],
    &Batch { sequence: next, segment, .. }: &Batch,
    from: u64,
) -> Result<()> {
    let mut starts = Vec::new();
    for file in unclaimed.iter().filter(|_| next > 0) {
        let found = batches_in(&file.path(directory), *file)?;
        let is_needed = |it: &Found| it.batch.sequence >= next && it.batch.segment >= from;
        if segment < from && found.iter().any(is_needed) {
            return Err(StoreError::Unplaced(file.path(directory)));
        }
        starts.extend(found.first().map(|first| (*file, first.batch.sequence)));
    }
    let has_earlier = |log: Option<u64>| {
        log.is_some() && starts.iter().any(|(file, first)| file.name.1 == log && *first < next)
    };
    match starts.iter().find(|(file, first)| *first == next && !has_earlier(file.name.1)) {
        Some((file, _)) => Err(StoreError::Unplaced(file.path(directory))),
        None => Ok(()),
    }
}
