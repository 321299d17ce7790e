//! Takes sole use of a data directory, and checks that it is this peer's.

use crate::error::{At, Result, StoreError};
use crate::files;
use crate::unread::patiently;
use crate::upgrade::Upgrade;
use harbourline_types::{Digest, NetworkId, PeerId, codec, version};
use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

/// A process that has been killed holds its lock for a moment after its ports have closed.
const LOCK_WAIT: Duration = Duration::from_secs(2);
/// The file that names the disk's version and its owner.
const IDENTITY: &str = "identity";

/// Holds the status time of the last `identity` while a log's fingerprints may still rest on that.
const EARLIER: &str = "earlier-identity";

/// A hash of a network and a peer in it.
pub type Owner = Digest;

/// The directory stays locked until this is dropped or the process dies.
pub struct Claim {
    lock: File,
    pub owner: Owner,
    /// The status time of `identity`, and what that was before a labelling that is not yet done.
    pub labelled_at: (i64, i64),
    pub first_labelled_at: (i64, i64),
    /// The path and the text of `identity`, if that has yet to be written.
    label: Option<(PathBuf, String)>,
}

impl Claim {
    /// Keeps older programs from what this one will store. A start that is refused before this leaves
    /// the directory as it was, so the next is judged alike.
    pub fn label(&mut self) -> Result<()> {
        let Some((path, text)) = self.label.take() else { return Ok(()) };
        let earlier = codec::encode(&self.first_labelled_at);
        files::replace(&path.with_file_name(EARLIER), [Ok(earlier)])?;
        files::replace(&path, [Ok(text)])?;
        self.labelled_at = status_time(&path);
        Ok(())
    }

    /// Nothing rests on the earlier `identity` any more.
    pub fn settle(&self, directory: &Path) -> Result<()> {
        let path = directory.join(EARLIER);
        match fs::remove_file(&path) {
            Ok(()) => files::sync_directory(directory),
            Err(error) => files::unless_gone(error).at(&path),
        }
    }
}

fn status_time(path: &Path) -> (i64, i64) {
    fs::metadata(path).map_or((0, 0), |it| (it.ctime(), it.ctime_nsec()))
}

impl Drop for Claim {
    /// Closing is not enough while a child that is being started shares the file.
    fn drop(&mut self) {
        drop(self.lock.unlock());
    }
}

pub fn claim(directory: &Path, network: &NetworkId, peer: PeerId) -> Result<Claim> {
    files::make_directory(directory)?;
    let path = directory.join("lock");
    let lock = File::create(&path).at(&path)?;
    let deadline = Instant::now() + LOCK_WAIT;
    while let Err(error) = lock.try_lock() {
        match error {
            TryLockError::WouldBlock if Instant::now() < deadline => sleep(LOCK_WAIT / 100),
            TryLockError::WouldBlock => return Err(StoreError::Locked(directory.into())),
            TryLockError::Error(error) => return Err(StoreError::Io(path, error)),
        }
    }

    let (newest, owner) = (version::DISK, format!("network {network}, peer {peer}"));
    let path = directory.join(IDENTITY);
    let labelled_at = status_time(&path);
    let text =
        match patiently(|| fs::read(&path), |it| it.as_ref().is_err_and(files::is_unreadable)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            Err(error) if files::is_unreadable(&error) => Vec::new(),
            text => text.at(&path)?,
        };
    let label = match checked_line(&text).and_then(version_and_owner) {
        Some((found, _)) if found > newest => {
            return Err(StoreError::Newer { path: directory.into(), found });
        }
        Some((_, found)) if found != owner => {
            let (path, found) = (directory.into(), found.into());
            return Err(StoreError::Foreign { path, found, expected: owner });
        }
        Some((found, _)) if found == newest => None,
        Some((found, _)) if !Upgrade::to_this(directory).is_signed() => {
            return Err(StoreError::Older { path: directory.into(), found });
        }
        // A damaged label must not keep a peer down: all else here is signed for its network.
        _ => {
            let line = format!("format {newest}, {owner}");
            Some((path, format!("{line}\n{:08x}\n", crc32fast::hash(line.as_bytes()))))
        }
    };
    if format_of(directory).is_some_and(|found| u16::from(found.0) < newest) {
        Upgrade::to_this(directory).take_over(directory)?;
    }
    let owner = Digest::of(owner.as_bytes());
    let earlier = fs::read(directory.join(EARLIER)).ok().filter(|_| label.is_none());
    let first_labelled_at = earlier.and_then(|it| codec::decode(&it).ok()).unwrap_or(labelled_at);
    Ok(Claim { lock, owner, labelled_at, first_labelled_at, label })
}

/// The format that the directory is labelled with. It changes nothing.
pub fn format_of(directory: &Path) -> Option<harbourline_types::Rules> {
    let text = fs::read(directory.join(IDENTITY)).ok()?;
    let (format, _) = version_and_owner(checked_line(&text)?)?;
    Some(harbourline_types::Rules(format.try_into().unwrap_or(u8::MAX)))
}

fn version_and_owner(line: &str) -> Option<(u16, &str)> {
    let (version, owner) = line.strip_prefix("format ")?.split_once(", ")?;
    Some((version.parse().ok()?, owner))
}

/// The first line, if the second is its checksum.
fn checked_line(text: &[u8]) -> Option<&str> {
    let (line, checksum) = str::from_utf8(text).ok()?.split_once('\n')?;
    let checksum = u32::from_str_radix(checksum.trim(), 16).ok()?;
    (crc32fast::hash(line.as_bytes()) == checksum).then_some(line)
}
