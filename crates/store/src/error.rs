//! What can go wrong with a data directory.

use std::io;
use std::path::{Path, PathBuf};

/// Why the store cannot go on. A peer stops on any of these (K4).
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("{0}: {1}")]
    Io(PathBuf, io::Error),
    #[error("another process is using the data directory {0}")]
    Locked(PathBuf),
    #[error("the data directory {path} is for \"{found}\", but this is \"{expected}\"")]
    Foreign { path: PathBuf, found: String, expected: String },
    #[error(
        "the data directory {path} has disk version {found}, and this program reads only \
         {}; run a newer program",
        harbourline_types::version::DISK
    )]
    Newer { path: PathBuf, found: u16 },
    #[error("the data directory {path} has disk version {found}, and its group has yet to upgrade")]
    Older { path: PathBuf, found: u16 },
    #[error(
        "{} and {} belong to different logs; move away the one that this peer did not write, or both",
        .0[0].display(), .0[1].display()
    )]
    TwoLogs([PathBuf; 2]),
    #[error(
        "{} and {} mark two logs of this peer, and neither holds all of the other, as when one data \
         directory is copied over another; copy the one that ran last into an empty directory",
        .0[0].display(), .0[1].display()
    )]
    TwoMarks([PathBuf; 2]),
    #[error(
        "{0} may be a later part of this peer's log, or another's; copy the data directory that ran \
         last, whole, into an empty one, or move the file away if this peer did not write it"
    )]
    Unplaced(PathBuf),
    #[error(
        "history_archive does not seem to be mounted. Mount it, or, if it is and this peer's history \
         is to start afresh there, make the directory {0}"
    )]
    NoArchive(PathBuf),
    #[error(
        "{0} cannot be read, and the peer cannot go on from a copy: {1}. Nothing has been changed. \
         Start it again once the disk works, or on an empty one"
    )]
    Unread(PathBuf, Box<StoreError>),
    #[error("{path} fails its checksum at byte {offset}")]
    Corrupt { path: PathBuf, offset: u64 },
}

pub(crate) type Result<T> = std::result::Result<T, StoreError>;

/// Names the file in an I/O error.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(|error| StoreError::Io(path.into(), error))
    }
}
