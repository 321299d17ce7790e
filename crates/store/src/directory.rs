//! Takes sole use of a data directory, and checks that it is this peer's.

use crate::error::{At, Result, StoreError};
use crate::files;
use harbourline_types::{NetworkId, PeerId, codec::FORMAT_VERSION};
use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::path::Path;

/// The directory stays locked until the returned file is closed or the process dies.
pub fn claim(directory: &Path, network: &NetworkId, peer: PeerId) -> Result<File> {
    files::make_directory(directory)?;
    let path = directory.join("lock");
    let lock = File::create(&path).at(&path)?;
    lock.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => StoreError::Locked(directory.into()),
        TryLockError::Error(error) => StoreError::Io(path, error),
    })?;

    let expected = format!("format {FORMAT_VERSION}, network {network}, peer {peer}");
    let path = directory.join("identity");
    let text = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        text => text.at(&path)?,
    };
    match checked_line(&text) {
        Some(found) if found == expected => {}
        Some(found) => {
            let (path, found) = (directory.into(), found.into());
            return Err(StoreError::Foreign { path, found, expected });
        }
        // A damaged label must not keep a peer down: all else here is signed for its network.
        None => {
            let text = format!("{expected}\n{:08x}\n", crc32fast::hash(expected.as_bytes()));
            files::replace(&path, [Ok(text)])?;
        }
    }
    Ok(lock)
}

/// The first line, if the second is its checksum.
fn checked_line(text: &[u8]) -> Option<&str> {
    let (line, checksum) = str::from_utf8(text).ok()?.split_once('\n')?;
    let checksum = u32::from_str_radix(checksum.trim(), 16).ok()?;
    (crc32fast::hash(line.as_bytes()) == checksum).then_some(line)
}
