//! Remembers which files have yet to lose the requests of keys with no funds (K9). Until they have, they
//! do not count against the retention, or anybody could push out what lasts with what does not.
//!
//! An empty file is named by the first height of each, and the group time from which it can be thinned.

use crate::error::{At, Result};
use crate::files::{self, Name};
use harbourline_types::{Height, Millis};
use std::path::Path;

const EXTENSION: &str = "unthinned";

pub fn list(directory: &Path) -> Result<impl Iterator<Item = (Height, Millis)>> {
    let names = files::names(directory, EXTENSION)?.into_iter();
    Ok(names.filter_map(|Name(first, due)| Some((first, due?))))
}

/// It needs no sync, since without it the file is only thinned later, or not at all.
pub fn note(directory: &Path, (first, due): (Height, Millis)) -> Result<()> {
    let path = Name(first, Some(due)).path(directory, EXTENSION);
    files::creating().open(&path).at(&path).map(drop)
}

pub fn forget(directory: &Path, (first, due): (Height, Millis)) -> Result<()> {
    super::delete(&Name(first, Some(due)).path(directory, EXTENSION))
}
