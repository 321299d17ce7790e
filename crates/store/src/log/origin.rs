//! Decides at the start which files in `log/` are this peer's log, and whether they may be old (K2).

use super::batch;
use super::mark::{self, Label, Mark};
use super::pool::FileName;
use crate::directory::Claim;
use crate::error::{At, Result};
use crate::files::{self, Name};
use std::fs::{self, File};
use std::path::Path;

/// Disk version 2 kept [`Label::accepted`] in this file.
const ACCEPTED: &str = "accepted";

pub struct Origin {
    pub label: Label,
    /// The mark's name, if the log has one.
    pub mark: Option<Name>,
    pub files: Vec<FileName>,
    /// Whether someone has put files in place of those that the peer wrote.
    pub is_restored: bool,
}

impl Origin {
    /// It sets aside the files of other logs.
    pub fn of(directory: &Path, claim: &Claim) -> Result<Origin> {
        let (mut own, foreign): (Vec<_>, Vec<_>) =
            Mark::all(directory, claim)?.into_iter().partition(|m| m.label.owner == claim.owner);
        own.sort_by_key(|mark| (!mark.is_copy, mark.name));
        let all = FileName::all(directory)?;
        let mut origin = match own.pop() {
            Some(Mark { label, name, is_copy }) => Origin {
                files: all.iter().copied().filter(|file| label.covers(*file)).collect(),
                is_restored: is_copy || !own.is_empty(),
                mark: Some(name),
                label,
            },
            None => {
                let is_free = |file: &FileName| !foreign.iter().any(|m| m.label.covers(*file));
                adopt(directory, claim, all.iter().copied().filter(is_free).collect())?
            }
        };
        origin.is_restored |= origin.mark.is_none() && !foreign.is_empty();
        let strays = all.iter().filter(|file| !origin.files.contains(file));
        let marks = foreign.iter().map(|mark| mark.name.path(directory, mark::EXTENSION));
        for path in strays.map(|file| file.path(directory)).chain(marks) {
            files::set_aside(&path)?;
        }
        Ok(origin)
    }

    /// Gives the log a new mark, as that of a log which has `reached` this many batches. It gets a new
    /// number too, since another copy may go on from here with other batches.
    pub fn mark_anew(&mut self, directory: &Path, claim: &Claim, reached: u64) -> Result<Name> {
        self.label.log = rand::random();
        self.label.inherited = self.files.iter().map(|file| file.name.0).collect();
        let name = Mark::replace(directory, claim, &self.label, reached)?;
        let path = directory.join(ACCEPTED);
        fs::remove_file(&path).or_else(files::unless_gone).at(&path).map(|()| name)
    }
}

/// A log with no mark is new, or of an earlier disk version, or has lost it. Version 2 put a
/// fingerprint in each file's name, and version 1 nothing. A later file's name passes for no fingerprint.
fn adopt(directory: &Path, claim: &Claim, mut files: Vec<FileName>) -> Result<Origin> {
    let path = directory.join(ACCEPTED);
    let text = fs::read(&path).or_else(|error| files::unless_gone(error).map(|()| Vec::new()));
    let accepted = String::from_utf8_lossy(&text.at(&path)?).trim().parse().unwrap_or(0);
    let (mut copies, mut has_original) = (Vec::new(), false);
    for &file in &files {
        let (Some(expected), path) = (file.name.1, file.path(directory)) else { continue };
        let first = File::open(&path).and_then(|open| batch::first(file, &open)).at(&path)?;
        if first.is_none_or(|batch| batch.sequence < accepted) {
            continue;
        }
        if mark::fingerprint(&path, claim.first_labelled_at)? == expected {
            has_original = true;
        } else {
            copies.push(file);
        }
    }
    files.retain(|file| !has_original || !copies.contains(file));
    let label = Label { owner: claim.owner, log: 0, inherited: Default::default(), accepted };
    Ok(Origin { label, mark: None, files, is_restored: !copies.is_empty() })
}
