//! Takes sole use of a data directory, and checks that it is this peer's.

use crate::error::{At, Result, StoreError};
use crate::unread::patiently;
use crate::upgrade::Upgrade;
use crate::{checkpoint, files, log};
use harbourline_types::{Digest, Export, NetworkId, PeerId, Rules, codec, version};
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
/// Starts the name of an empty file that gives the version again, from format 6 on.
const FORMAT: &str = "format-";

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
        files::replace(&path.with_file_name(format!("{FORMAT}{}", version::DISK)), [Ok("")])?;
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
    let labelled = checked_line(&text).and_then(version_and_owner);
    match (labelled.map(|(format, _)| format).or_else(|| format_by_contents(directory)), labelled) {
        (Some(found), _) if found > newest => {
            return Err(StoreError::Newer { path: directory.into(), found });
        }
        (_, Some((_, found))) if found != owner => {
            let (path, found) = (directory.into(), found.into());
            return Err(StoreError::Foreign { path, found, expected: owner });
        }
        (Some(found), _) if found < newest => match Upgrade::to_this(directory) {
            upgrade if upgrade.is_signed() => upgrade.take_over(directory)?,
            _ => return Err(StoreError::Older { path: directory.into(), found }),
        },
        _ => {}
    }
    // A damaged label must not keep a peer down: all else here is signed for its network.
    let label = labelled.is_none_or(|(found, _)| found < newest).then(|| {
        let line = format!("format {newest}, {owner}");
        (path, format!("{line}\n{:08x}\n", crc32fast::hash(line.as_bytes())))
    });
    let owner = Digest::of(owner.as_bytes());
    let earlier = fs::read(directory.join(EARLIER)).ok().filter(|_| label.is_none());
    let first_labelled_at = earlier.and_then(|it| codec::decode(&it).ok()).unwrap_or(labelled_at);
    Ok(Claim { lock, owner, labelled_at, first_labelled_at, label })
}

/// The directory's format, unless it holds nothing that depends on one. It changes nothing.
pub fn format_of(directory: &Path) -> Option<Rules> {
    let text = fs::read(directory.join(IDENTITY)).unwrap_or_default();
    let labelled = checked_line(&text).and_then(version_and_owner).map(|(format, _)| format);
    let format = labelled.or_else(|| format_by_contents(directory))?;
    Some(Rules(format.try_into().unwrap_or(u8::MAX)))
}

/// Gives a directory that has had no commit in this format back to the one before. Its log is set aside,
/// since no other format reads that. It may be cut short and run again.
pub fn unlabel(directory: &Path) -> Result<()> {
    let aside = directory.join("unused");
    files::make_directory(&aside)?;
    for name in [log::REACHED, log::DIRECTORY, &format!("{FORMAT}{}", version::DISK), IDENTITY] {
        if directory.join(name).exists() {
            drop(fs::remove_dir_all(aside.join(name)));
            files::rename(&directory.join(name), &aside.join(name))?;
        }
    }
    files::sync_directory(directory)
}

/// For a directory whose label is damaged or gone. Format 5 was the first to keep a chronicle, and
/// format 4's program reads all before it.
fn format_by_contents(directory: &Path) -> Option<u16> {
    let names = |part| {
        let entries = fs::read_dir(directory.join(part)).into_iter().flatten().flatten();
        entries.filter_map(|entry| entry.file_name().into_string().ok())
    };
    let named = names("").filter_map(|name| name.strip_prefix(FORMAT)?.parse().ok()).max();
    let has_state =
        names(log::DIRECTORY).chain(names(checkpoint::DIRECTORY)).any(|name| name.starts_with('0'));
    let is_of_format_5 = |name: String| {
        let id = name.split('.').next().and_then(|id| id.parse().ok());
        id >= Some(Export::checkpoint_for(Rules(5)))
    };
    let is_format_5 = names("").any(|name| name == "chronicle")
        || names(checkpoint::DIRECTORY).any(is_of_format_5);
    named.or(has_state.then_some(if is_format_5 { 5 } else { 4 }))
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
