//! Decides at the start which files in `log/` are this peer's log, and whether they may be old (K2).

use super::mark::{self, Label, Mark};
use super::pool::FileName;
use super::unmarked;
use crate::directory::Claim;
use crate::error::{Result, StoreError};
use crate::files::{self, Name};
use std::path::{Path, PathBuf};

pub struct Origin {
    pub label: Label,
    /// The mark's name, if the log has one.
    pub mark: Option<Name>,
    pub files: Vec<FileName>,
    /// Whether someone has put files in place of those that the peer wrote.
    pub is_restored: bool,
}

/// What else is in `log/`.
pub struct Strays {
    /// The files that no mark covers.
    pub unclaimed: Vec<FileName>,
    /// Other peers' marks and their files, and what is left of the logs that this one went on from.
    claimed: Vec<PathBuf>,
}

impl Origin {
    /// It changes nothing.
    pub fn of(directory: &Path, claim: &Claim) -> Result<(Origin, Strays)> {
        let (mut own, foreign): (Vec<_>, Vec<_>) =
            Mark::all(directory, claim)?.into_iter().partition(|m| m.label.owner == claim.owner);
        let all = FileName::all(directory)?;
        let is_covered = |marks: &[Mark], file| marks.iter().any(|mark| mark.label.covers(file));
        let was_cut_short = drop_unused_successor(&mut own, &all);
        let newest = take_newest(directory, &mut own)?;
        let mut origin = match newest {
            Some(mark) => Origin {
                files: all.iter().copied().filter(|file| mark.label.covers(*file)).collect(),
                is_restored: mark.is_copy || own.iter().any(|other| !other.is_twin_of(&mark)),
                mark: Some(mark.name),
                label: mark.label,
            },
            None => {
                let free = all.iter().copied().filter(|file| !is_covered(&foreign, *file));
                unmarked::adopt(directory, claim, free.collect())?
            }
        };
        origin.is_restored |= was_cut_short || origin.mark.is_none() && !foreign.is_empty();
        let (claimed, unclaimed): (Vec<_>, Vec<_>) = (all.into_iter())
            .filter(|file| !origin.files.contains(file))
            .partition(|file| is_covered(&foreign, *file) || is_covered(&own, *file));
        let marks = foreign.iter().map(|mark| mark.name.path(directory, mark::EXTENSION));
        let claimed = claimed.iter().map(|file| file.path(directory)).chain(marks).collect();
        Ok((origin, Strays { unclaimed, claimed }))
    }

    /// Gives the log a new mark, as that of a log which has `reached` this many batches. It gets a new
    /// number too, since another copy may go on from here with other batches.
    pub fn mark_anew(&mut self, directory: &Path, claim: &Claim, reached: u64) -> Result<Name> {
        let before = std::mem::replace(&mut self.label.log, rand::random());
        self.label.earlier.extend(self.mark.map(|_| (before, reached)));
        self.label.inherited = self.files.iter().map(|file| file.name.0).collect();
        Mark::replace(directory, claim, &self.label, reached)
    }
}

impl Strays {
    pub fn set_aside(self, directory: &Path) -> Result<()> {
        let unclaimed = self.unclaimed.iter().map(|file| file.path(directory));
        unclaimed.chain(self.claimed).try_for_each(|path| files::set_aside(&path))
    }
}

/// A start that finds the log shorter than its mark writes a new mark that claims less. If it died
/// before it had deleted the old, the new log has no file yet, so the old mark is judged again.
fn drop_unused_successor(own: &mut Vec<Mark>, all: &[FileName]) -> bool {
    let is_unused = |mark: &Mark| all.iter().all(|file| file.name.1 != Some(mark.label.log));
    let falls_short = |mark: &Mark| {
        let parted_at = |old: &Mark| mark.label.earlier.get(&old.label.log);
        own.iter().any(|old| parted_at(old).is_some_and(|batches| *batches < old.name.0))
    };
    let unused: Vec<_> =
        own.iter().filter(|it| is_unused(it) && falls_short(it)).map(|it| it.name).collect();
    own.retain(|mark| !unused.contains(&mark.name));
    !unused.is_empty()
}

/// Of a peer's own marks, takes the one whose log holds all that the others' did. Which of them is
/// a copy says nothing, since the newer directory may have been copied over the older.
fn take_newest(directory: &Path, own: &mut Vec<Mark>) -> Result<Option<Mark>> {
    own.sort_by_key(|mark| (mark.name.0, mark.label.earlier.len(), mark.label.accepted));
    let Some(newest) = own.pop() else { return Ok(None) };
    match own.iter().find(|other| !newest.label.goes_on_from(other)) {
        None => Ok(Some(newest)),
        Some(other) => Err(StoreError::TwoMarks(
            [other, &newest].map(|mark| mark.name.path(directory, mark::EXTENSION)),
        )),
    }
}
