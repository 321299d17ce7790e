//! The mark on a directory that may lack something which its peer signed (K2).

use crate::error::{At, Result};
use crate::files;
use std::fs::{self, File};
use std::path::Path;

const NAME: &str = "doubt";

pub fn is_set(data: &Path) -> Result<bool> {
    data.join(NAME).try_exists().at(data)
}

/// Durably sets or clears the mark.
pub fn set(data: &Path, doubt: bool) -> Result<()> {
    let path = data.join(NAME);
    if doubt {
        File::create(&path).and_then(|file| file.sync_all()).at(&path)?;
    } else {
        fs::remove_file(&path).or_else(files::unless_gone).at(&path)?;
    }
    files::sync_directory(data)
}
