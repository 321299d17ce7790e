//! Remembers what the retention has deleted. Packing makes room later, so sizes do not show it.
//!
//! An empty file is named by the first height that was kept, and by that retention. Another is named by
//! the height below which no member keeps anything.

use crate::error::{At, Result};
use crate::files::{self, Name};
use harbourline_types::Height;
use std::path::Path;

const EXTENSION: &str = "pruned";
const WRITTEN_OFF: &str = "written-off";

/// The height below which `retention`, or a larger one, has deleted history.
pub fn below(directory: &Path, retention: Option<u64>) -> Result<Height> {
    let names = files::names(directory, EXTENSION)?.into_iter();
    let binding = names.filter(|Name(_, then)| retention.is_some() && retention <= *then);
    Ok(binding.map(|Name(first, _)| first).max().unwrap_or(0))
}

/// The heights below which any retention has deleted history, and below which it is written off.
pub fn marks(directory: &Path) -> Result<[Height; 2]> {
    let last = |extension| Ok(files::names(directory, extension)?.last().map_or(0, |name| name.0));
    Ok([last(EXTENSION)?, last(WRITTEN_OFF)?])
}

pub fn note(directory: &Path, first: Height, retention: u64) -> Result<()> {
    replace(directory, Name(first, Some(retention)), EXTENSION)
}

pub fn write_off(directory: &Path, first: Height) -> Result<()> {
    replace(directory, Name(first, None), WRITTEN_OFF)
}

/// It needs no sync, since without it a member only asks for more.
fn replace(directory: &Path, name: Name, extension: &str) -> Result<()> {
    let (earlier, path) = (files::names(directory, extension)?, name.path(directory, extension));
    files::creating().open(&path).at(&path)?;
    let mut earlier = earlier.into_iter().filter(|other| *other != name);
    earlier.try_for_each(|other| super::delete(&other.path(directory, extension)))
}

pub fn forget(directory: &Path) -> Result<()> {
    for extension in [EXTENSION, WRITTEN_OFF] {
        let mut names = files::names(directory, extension)?.into_iter();
        names.try_for_each(|name| super::delete(&name.path(directory, extension)))?;
    }
    Ok(())
}
