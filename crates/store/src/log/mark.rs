//! The log's mark: a small file that says which files are this log's, and whose name says how far
//! the log has reached (K2).
//!
//! A copy of the directory has another inode for it, or, if it is made of hard links, a younger
//! directory. A copy over the old files cannot take back its newer name. Reading a file, linking to
//! it, or changing its owner, mode or times, does none of these.

use super::pool::FileName;
use super::reached::Reached;
use crate::directory::{Claim, Owner};
use crate::error::{At, Result};
use crate::files::{self, Draft, Name};
use harbourline_types::{Digest, codec};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

pub const EXTENSION: &str = "mark";
/// The most by which the name is behind the log.
const RENAME_EVERY: Duration = Duration::from_secs(1);

/// What a mark holds.
#[derive(Serialize, Deserialize)]
pub struct Label {
    pub owner: Owner,
    /// Random, and in the name of each file that is made for this log.
    pub log: u64,
    /// The tags of the files that the log had before it had this label.
    pub inherited: BTreeSet<u64>,
    /// Batches that are missing below this number are known of.
    pub accepted: u64,
    /// The numbers that the log had before, each with the batches that it had when it lost that one.
    pub earlier: BTreeMap<u64, u64>,
}

impl Label {
    pub fn new(owner: Owner) -> Label {
        let (inherited, earlier) = Default::default();
        Label { owner, log: 0, inherited, accepted: 0, earlier }
    }

    /// Whether this log took over all that `other`'s had.
    pub fn goes_on_from(&self, other: &Mark) -> bool {
        let parted_at = self.earlier.get(&other.label.log);
        self.log == other.label.log || parted_at.is_some_and(|batches| other.name.0 <= *batches)
    }

    pub fn covers(&self, file: FileName) -> bool {
        file.name.1 == Some(self.log) || self.inherited.contains(&file.name.0)
    }
}

pub struct Mark {
    pub label: Label,
    /// The number of batches that had been synced, and the file's fingerprint.
    pub name: Name,
    pub is_copy: bool,
}

impl Mark {
    /// The marks in `directory` that are whole.
    pub fn all(directory: &Path, claim: &Claim) -> Result<Vec<Mark>> {
        let mut marks = Vec::new();
        for name in files::names(directory, EXTENSION)? {
            let path = name.path(directory, EXTENSION);
            let bytes = fs::read(&path).at(&path)?;
            if let Some(label) = checked(&bytes) {
                // A start that was cut short may have made it, under a new `identity`.
                let made = |at| own_fingerprint(&path, birth(directory)?, at).map(Some);
                let own = [made(claim.first_labelled_at)?, made(claim.labelled_at)?];
                marks.push(Mark { label, name, is_copy: !own.contains(&name.1) });
            }
        }
        Ok(marks)
    }

    /// Whether [`Mark::replace`] made one of the two from the other, and was cut short.
    pub fn is_twin_of(&self, other: &Mark) -> bool {
        let says = |mark: &Mark| (mark.name.0, mark.label.log, mark.is_copy);
        says(self) == says(other)
    }

    /// Durably makes this the only mark in `directory`, and returns its name.
    pub fn replace(directory: &Path, claim: &Claim, label: &Label, reached: u64) -> Result<Name> {
        let (others, path) = (files::names(directory, EXTENSION)?, directory.join("draft-mark"));
        fs::remove_file(&path).or_else(files::unless_gone).at(&path)?;
        let (mut draft, body) = (Draft::create(path.clone(), 0)?, codec::encode(label));
        draft.append(&[&Digest::of(&body).0, &body[..]].concat())?;
        let name =
            Name(reached, Some(own_fingerprint(&path, birth(directory)?, claim.labelled_at)?));
        draft.publish(&name.path(directory, EXTENSION))?;
        for other in others.into_iter().filter(|other| *other != name) {
            let path = other.path(directory, EXTENSION);
            fs::remove_file(&path).at(&path)?;
        }
        files::sync_directory(directory).map(|()| name)
    }
}

/// What follows its own hash in `bytes`.
pub fn checked<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (_, body) = bytes.split_first_chunk().filter(|(sum, body)| Digest::of(body).0 == **sum)?;
    codec::decode(body).ok()
}

/// An inode's number may be used again. So where a file system keeps no birth times, the status
/// time of `identity` stands in, though `chown` and the like change it too.
/// `home` is the birth of the file's directory, whose inode number an overlay does not keep.
fn own_fingerprint(path: &Path, home: Option<Duration>, labelled_at: (i64, i64)) -> Result<u64> {
    let has_birth = fs::metadata(path).at(path)?.created().is_ok();
    let home = home.map_or((0, 0), |born| (born.as_secs() as i64, born.subsec_nanos().into()));
    fingerprint(path, if has_birth { home } else { labelled_at })
}

fn birth(path: &Path) -> Result<Option<Duration>> {
    let born = fs::metadata(path).at(path)?.created().ok();
    Ok(born.and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok()))
}

/// A hash of what no copying tool can carry over, and of a time. Renaming keeps it.
fn fingerprint(path: &Path, (seconds, nanos): (i64, i64)) -> Result<u64> {
    let (file, born) = (fs::metadata(path).at(path)?, birth(path)?);
    let digest = Digest::of(&codec::encode(&(file.ino(), born, seconds, nanos)));
    Ok(u64::from_be_bytes(*digest.0.first_chunk().expect("a hash has 8 bytes")))
}

/// Renames the mark as the log grows, on a thread of its own, so that no sync waits for that.
pub struct Marker {
    reached: Arc<AtomicU64>,
    thread: Option<(Sender<()>, JoinHandle<()>)>,
}

impl Marker {
    pub fn start(directory: PathBuf, label: &Label, mut name: Name) -> Result<Marker> {
        let in_place = Reached::open(&directory, label, name.0);
        let (reached, (stop, stopped)) = (Arc::new(AtomicU64::new(name.0)), mpsc::channel());
        let (read, place) = (reached.clone(), directory.clone());
        let work = move || {
            let (mut is_running, mut has_failed) = (true, false);
            while is_running {
                is_running = stopped.recv_timeout(RENAME_EVERY) == Err(RecvTimeoutError::Timeout);
                let new = Name(read.load(Relaxed), name.1);
                if new != name {
                    in_place.write(new.0);
                }
                let [from, to] = [name, new].map(|name| name.path(&directory, EXTENSION));
                // It needs no sync, since an earlier name claims less.
                match if new == name { Ok(()) } else { fs::rename(&from, to).at(&from) } {
                    Ok(()) => (name, has_failed) = (new, false),
                    Err(_) if std::mem::replace(&mut has_failed, true) => {}
                    Err(error) => {
                        tracing::warn!(%error, "could not mark how far the log has reached")
                    }
                }
            }
        };
        let thread = thread::Builder::new().name("log-mark".into()).spawn(work).at(&place)?;
        Ok(Marker { reached, thread: Some((stop, thread)) })
    }

    /// This many batches have been synced.
    pub fn reach(&self, batches: u64) {
        self.reached.store(batches, Relaxed);
    }
}

impl Drop for Marker {
    /// Nothing may touch the directory once its lock is gone.
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.thread.take() {
            drop(stop);
            drop(thread.join());
        }
    }
}
