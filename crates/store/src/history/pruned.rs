//! Remembers what the retention has deleted. Packing makes room later, so sizes do not show it.
//!
//! An empty file is named by the first height that was kept, and by that retention.

use crate::error::{At, Result};
use crate::files::{self, Name};
use harbourline_types::Height;
use std::path::Path;

const EXTENSION: &str = "pruned";

/// The height below which `retention`, or a larger one, has deleted history.
pub fn below(directory: &Path, retention: Option<u64>) -> Result<Height> {
    let names = files::names(directory, EXTENSION)?.into_iter();
    let binding = names.filter(|Name(_, then)| retention.is_some() && retention <= *then);
    Ok(binding.map(|Name(first, _)| first).max().unwrap_or(0))
}

/// It needs no sync, since without it a member only asks for more.
pub fn note(directory: &Path, first: Height, retention: u64) -> Result<()> {
    let (earlier, name) = (files::names(directory, EXTENSION)?, Name(first, Some(retention)));
    let path = name.path(directory, EXTENSION);
    files::creating().open(&path).at(&path)?;
    let mut earlier = earlier.into_iter().filter(|other| *other != name);
    earlier.try_for_each(|other| super::delete(&other.path(directory, EXTENSION)))
}

pub fn forget(directory: &Path) -> Result<()> {
    let mut names = files::names(directory, EXTENSION)?.into_iter();
    names.try_for_each(|name| super::delete(&name.path(directory, EXTENSION)))
}
