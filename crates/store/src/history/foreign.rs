//! Finds other groups' files before a start counts them against the retention.

use super::block::Block;
use super::{DIRECTORY, IsOwn, list_in, pruned};
use crate::error::Result;
use crate::files;
use std::fs::File;
use std::path::Path;

/// It stops after this many files that are not foreign, and leaves the rest to the scrubber.
const ENOUGH: usize = 8;

/// Looks from the top down, since a file pushes out only those below it. The archive may hang, so it
/// is left to the scrubber too.
pub(crate) fn set_foreign_aside(data: &Path, is_own: &IsOwn) -> Result<()> {
    let (directory, mut passed) = (data.join(DIRECTORY), 0);
    let mut listed = list_in(&directory)?;
    listed.sort_by_key(|(name, _)| name.0);
    while passed < ENOUGH
        && let Some((_, path)) = listed.pop()
    {
        if starts_as_own(&path, is_own) == Some(false) {
            pruned::forget(&directory)?;
            files::rename(&path, &path.with_extension("foreign"))?;
            tracing::warn!(file = %path.display(), "a history file is not this group's");
        } else {
            passed += 1;
        }
    }
    Ok(())
}

/// `None` if its first block cannot be read.
fn starts_as_own(path: &Path, is_own: &IsOwn) -> Option<bool> {
    let file = File::open(path).ok()?;
    let block = Block::next(&mut &file, 0).ok()??;
    Some(is_own(block.first, &block.run(&mut &file).ok()??.commits))
}
