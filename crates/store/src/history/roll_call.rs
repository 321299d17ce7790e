//! Finds within a second that files have gone (K5). The scrubber's next pass may be days away, and a
//! member must not be ready meanwhile.

use super::Lookup;
use super::catalog::{ClosedFile, Shared};
use super::{ARCHIVE, History, archive, list_archive, list_in};
use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// A directory's device, inode and time of last change, if it is there.
type Stamp = Option<(u64, u64, SystemTime)>;

fn stamp(directory: &Path) -> Stamp {
    let found = directory.metadata().ok()?;
    Some((found.dev(), found.ino(), found.modified().ok()?))
}

pub fn is_gone(path: &Path) -> bool {
    path.symlink_metadata().is_err_and(|error| error.kind() == std::io::ErrorKind::NotFound)
}

/// The stamps of the directory and its archive at the last two calls. One would not do, since two
/// changes may get the same time.
#[derive(Clone, Default)]
pub struct RollCall([Option<[Stamp; 2]>; 2]);

impl RollCall {
    /// The closed files that have gone. There may be a million, so it lists them only after a change.
    pub fn missing(&mut self, directory: &Path, catalog: &Shared) -> Vec<ClosedFile> {
        let stamps = Some([stamp(directory), stamp(&directory.join(ARCHIVE))]);
        if self.0 == [stamps; 2] {
            return Vec::new();
        }
        self.0 = [stamps, self.0[0]];
        let listed = [list_in(directory), list_archive(directory)].into_iter().flatten().flatten();
        let listed = BTreeSet::from_iter(listed.map(|(_, path)| path.into_os_string()));
        // Each step takes the lock anew, since commits wait for it.
        let below = |height| catalog.lock().closed_below(height).cloned();
        std::iter::successors(below(u64::MAX), |file| below(file.heights.start))
            .filter(|file| !listed.contains(file.path.as_os_str()) && is_gone(&file.path))
            // The retention takes a file out of the catalog before it deletes it.
            .filter(|file| catalog.lock().closed_at(file.heights.start) == Some(file))
            .collect()
    }
}

/// Looks for the files of history and of the chronicle on demand, since the scrubber may be a second away.
#[derive(Clone)]
pub struct Inspector([(PathBuf, Shared, RollCall); 2]);

impl Inspector {
    pub(crate) fn new(kept: [&History; 2]) -> Inspector {
        Inspector(kept.map(|it| (it.directory.clone(), it.catalog.clone(), RollCall::default())))
    }

    /// For reading history on the caller's thread.
    pub fn lookup(&self) -> Lookup {
        Lookup::new(self.0[0].1.clone())
    }

    /// Whether every file is there whose loss has not been told. It blocks while an archive hangs.
    pub fn finds_all(&mut self) -> bool {
        self.0.iter_mut().all(|(directory, catalog, roll_call)| {
            let open = catalog.lock().open.as_ref().map(|it| (it.path.clone(), it.heights.start));
            // Closing renames it.
            let is_listed =
                |first| list_in(directory).is_ok_and(|all| all.iter().any(|it| it.0.0 == first));
            let is_whole = open.is_none_or(|(path, first)| !is_gone(&path) || is_listed(first))
                && !archive::is_absent(directory)
                && roll_call.missing(directory, catalog).is_empty();
            if !is_whole {
                *roll_call = RollCall::default();
            }
            is_whole
        })
    }
}
