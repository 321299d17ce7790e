//! Finds within a second that files have gone (K5). The scrubber's next pass may be days away, and a
//! member must not be ready meanwhile.

use super::catalog::{ClosedFile, Shared};
use super::{ARCHIVE, list_archive, list_in};
use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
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
#[derive(Default)]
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
            .collect()
    }
}
