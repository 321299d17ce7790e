//! Tells the log files that a peer wrote from copies of them, which may be old (K2).
//!
//! A file's name holds a fingerprint of what no copying tool can carry over. Its inode and birth
//! time differ in a new file. A copy over the old files keeps those, but changes the status time of
//! `identity`, which the peer itself leaves alone.

use crate::directory::IDENTITY;
use crate::error::{At, Result};
use harbourline_types::{Digest, codec};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// The fingerprint of the file at `path`, in a data directory's `log/`. Renaming keeps it.
pub fn fingerprint(path: &Path) -> Result<u64> {
    let identity = path.ancestors().nth(2).unwrap_or(path).join(IDENTITY);
    let (file, label) = (fs::metadata(path).at(path)?, fs::metadata(&identity).at(&identity)?);
    let born = file.created().ok().and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
    let digest = Digest::of(&codec::encode(&(file.ino(), born, label.ctime(), label.ctime_nsec())));
    Ok(u64::from_be_bytes(*digest.0.first_chunk().expect("a hash has 8 bytes")))
}
