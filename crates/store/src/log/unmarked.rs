//! Judges log files that no mark covers by the batches in them (K2).
//!
//! A log with no mark is new, or of an earlier disk version, or has lost it. Version 2 put a
//! fingerprint in each file's name, and version 1 nothing. A fingerprint that still holds proves a
//! file to be this peer's. One that does not proves nothing, since a backup or `chmod` changes it.

use super::batch::{Batch, Found};
use super::mark::{self, Label};
use super::origin::Origin;
use super::pool::FileName;
use super::survey::batches_in;
use crate::directory::Claim;
use crate::error::{At, Result, StoreError};
use crate::files;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// Disk version 2 kept [`Label::accepted`] in this file.
const ACCEPTED: &str = "accepted";

struct Judged {
    file: FileName,
    /// Each batch's checksum, by its number.
    batches: BTreeMap<u64, u32>,
    last_segment: u64,
    /// Whether its fingerprint holds, if it has one.
    is_original: Option<bool>,
}

fn numbered(found: Vec<Found>) -> BTreeMap<u64, u32> {
    found.into_iter().map(|found| (found.batch.sequence, found.checksum)).collect()
}

/// Takes all of `files` for the log, but those that contradict a file which is surely this peer's.
/// The checkpoint needs the segments `from` this one.
pub fn adopt(directory: &Path, claim: &Claim, files: Vec<FileName>, from: u64) -> Result<Origin> {
    let path = directory.join(ACCEPTED);
    let text = fs::read(&path).or_else(|error| files::unless_gone(error).map(|()| Vec::new()));
    let accepted = String::from_utf8_lossy(&text.at(&path)?).trim().parse().unwrap_or(0);
    let mut judged = Vec::new();
    for file in files {
        let path = file.path(directory);
        let fingerprint = mark::fingerprint(&path, claim.first_labelled_at)?;
        let is_original = file.name.1.map(|expected| expected == fingerprint);
        let found = batches_in(&path, file)?;
        let last_segment = found.last().map_or(0, |last| last.batch.segment);
        judged.push(Judged { file, batches: numbered(found), last_segment, is_original });
    }
    let originals = judged.iter().filter(|it| it.is_original == Some(true));
    let proved: BTreeMap<_, _> = originals.flat_map(|it| it.batches.clone()).collect();
    let differs = |(number, sum): (&u64, &u32)| proved.get(number).is_some_and(|own| own != sum);
    let mut strays = judged.extract_if(.., |it| it.batches.iter().any(differs)).count();

    judged.sort_by_key(|it| it.batches.keys().next().copied());
    if let Some((at, segment)) = proved.keys().next_back().and_then(|last| past_gap(&judged, *last))
    {
        // A copy of this log that ran on, and pruned what lay between, would have left a checkpoint.
        if from > segment {
            return Err(StoreError::Unplaced(judged[at].file.path(directory)));
        }
        strays += judged.drain(at..).count();
    }
    let ends = judged.iter().filter_map(|it| Some((*it.batches.keys().next_back()?, it)));
    let is_copy = (ends.max_by_key(|(end, _)| *end))
        .is_some_and(|(end, it)| end >= accepted && it.is_original == Some(false));
    Ok(Origin {
        label: Label { accepted, ..Label::new(claim.owner) },
        mark: None,
        files: judged.iter().map(|it| it.file).collect(),
        is_restored: is_copy || strays > 0,
    })
}

/// The first of the `sorted` files that does not go on from batch `last`, and the segment before it.
fn past_gap(sorted: &[Judged], mut last: u64) -> Option<(usize, u64)> {
    let mut segment = 0;
    for (at, Judged { batches, last_segment, .. }) in sorted.iter().enumerate() {
        if batches.keys().next().is_some_and(|first| *first > last + 1) {
            return Some((at, segment));
        }
        last = batches.keys().next_back().map_or(last, |end| last.max(*end));
        segment = segment.max(*last_segment);
    }
    None
}

/// Removes what a mark has taken over from disk version 2.
pub fn tidy(directory: &Path) -> Result<()> {
    let path = directory.join(ACCEPTED);
    fs::remove_file(&path).or_else(files::unless_gone).at(&path)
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

/// Disk version 3 set aside files that its log needed. If some of those, or of `unclaimed`, hold
/// exactly the `missing` batches from `floor` on, this gives them their names back and returns them.
pub fn take_back(
    directory: &Path,
    unclaimed: &[FileName],
    floor: u64,
    missing: &[std::ops::Range<u64>],
) -> Result<Vec<FileName>> {
    if missing.is_empty() {
        return Ok(Vec::new());
    }
    let aside = FileName::all_set_aside(directory)?.into_iter();
    let aside = aside.map(|file| (file, files::aside(&file.path(directory))));
    let (mut fitting, mut found, mut count) = (Vec::new(), BTreeSet::new(), 0);
    for (file, path) in aside.chain(unclaimed.iter().map(|file| (*file, file.path(directory)))) {
        let batches = numbered(batches_in(&path, file)?).split_off(&floor);
        let is_missing = |number| missing.iter().any(|gap| gap.contains(number));
        if !batches.is_empty() && batches.keys().all(is_missing) {
            count += batches.len() as u64;
            found.extend(batches.into_keys());
            fitting.push((file, path));
        }
    }
    let wanted: u64 = missing.iter().map(|gap| gap.end - gap.start).sum();
    if (count, found.len() as u64) != (wanted, wanted) {
        return Ok(Vec::new());
    }
    for (file, path) in &fitting {
        tracing::warn!(file = %path.display(), "a file that was set aside is part of the log");
        files::rename(path, &file.path(directory))?;
    }
    Ok(fitting.into_iter().map(|(file, _)| file).collect())
}
