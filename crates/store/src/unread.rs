//! What a start does about read errors (K4).
//!
//! One that passes looks like a bad sector, and neither proves that anything is damaged. So nothing
//! is judged, or deleted, by what could not be read.

use crate::direct::DirectReader;
use crate::error::{At, Result, StoreError};
use crate::files::{self, ReadAt};
use crate::{checkpoint, doubt, log};
use std::fs;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant, UNIX_EPOCH};

/// How long a start waits for a read error to pass.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(250);
/// The parts of a data directory that must fit each other.
const PARTS: [&str; 2] = [log::DIRECTORY, checkpoint::DIRECTORY];
const DRAFT: &str = "readable";

/// Repeats `read` for a while, until its result no longer `has_failed`.
pub fn patiently<T>(mut read: impl FnMut() -> T, has_failed: impl Fn(&T) -> bool) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let result = read();
        if !has_failed(&result) || Instant::now() >= deadline {
            return result;
        }
        sleep(PAUSE);
    }
}

/// The file that could not be read, if that is why `result` failed.
fn culprit<T>(result: &Result<T>) -> Option<PathBuf> {
    match result {
        Err(StoreError::Io(path, error)) if files::is_unreadable(error) => Some(path.clone()),
        _ => None,
    }
}

/// Has `read` read the log and the checkpoints. If one file stays unreadable, it is given copies of
/// them, and the originals are left for the operator. If more do, the disk is away, and nothing changes.
pub fn read_or_copy<T>(data: &Path, mut read: impl FnMut() -> Result<T>) -> Result<T> {
    let draft = data.join(DRAFT);
    let discard = || fs::remove_dir_all(&draft).or_else(files::unless_gone).at(&draft);
    // An earlier start may have died between moving a part away and putting its copy there.
    for part in PARTS.iter().filter(|part| draft.join(part).is_dir() && !data.join(part).exists()) {
        doubt::set(data, true)?;
        files::rename(&draft.join(part), &data.join(part))?;
    }
    discard()?;
    let result = patiently(&mut read, |result| culprit(result).is_some());
    let Some(bad) = culprit(&result).filter(|path| path.is_file()) else { return result };
    let copied = PARTS.iter().try_for_each(|part| copy(&data.join(part), &draft.join(part), &bad));
    if let Err(error) = copied {
        return discard().and(Err(StoreError::Unread(bad, error.into())));
    }
    let kept = data.join(format!("unread-{}", UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()));
    tracing::warn!(
        file = %bad.display(), kept = %kept.display(),
        "a file cannot all be read, so the peer goes on from a copy of its log and checkpoints"
    );
    doubt::set(data, true)?;
    files::make_directory(&kept)?;
    for part in PARTS {
        files::rename(&data.join(part), &kept.join(part))?;
        files::rename(&draft.join(part), &data.join(part))?;
    }
    discard()?;
    read()
}

/// Durably copies the files in `from`, with zeros for the pages of `bad` that cannot be read.
fn copy(from: &Path, to: &Path, bad: &Path) -> Result<()> {
    [from, to].into_iter().try_for_each(files::make_directory)?;
    for entry in fs::read_dir(from).at(from)? {
        let entry = entry.at(from)?;
        let path = entry.path();
        let bytes = match path == bad {
            true => DirectReader::open(&path, 0).and_then(|mut reader| {
                Ok(reader.bytes_at(0, reader.length()? as usize)?.unwrap_or_default())
            }),
            false if path.is_file() => fs::read(&path),
            false => continue,
        };
        let mut copy = files::Draft::create(to.join(DRAFT), 0)?;
        copy.append(&bytes.at(&path)?)?;
        copy.publish(&to.join(entry.file_name()))?;
    }
    Ok(())
}
