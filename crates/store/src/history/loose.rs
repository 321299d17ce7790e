//! Remembers which fetched files have yet to be packed (K12). Until they are, a full retention does not
//! show that the member has all that would fit.
//!
//! An empty file is named by the first height of each.

use crate::error::{At, Result};
use crate::files::{self, Name};
use harbourline_types::Height;
use std::path::Path;

const EXTENSION: &str = "loose";

pub fn list(directory: &Path) -> Result<impl Iterator<Item = Height>> {
    Ok(files::names(directory, EXTENSION)?.into_iter().map(|Name(first, _)| first))
}

/// It comes before the file, whose writing syncs the directory.
pub fn note(directory: &Path, first: Height) -> Result<()> {
    let path = Name(first, None).path(directory, EXTENSION);
    files::creating().open(&path).at(&path).map(drop)
}

pub fn forget(directory: &Path, first: Height) -> Result<()> {
    super::delete(&Name(first, None).path(directory, EXTENSION))
}
