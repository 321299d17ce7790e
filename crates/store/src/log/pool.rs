//! Log files that are written in advance or reused. Overwriting changes no file metadata, so a
//! sync costs a third of what it does on a growing file.

use super::writer::Writer;
use crate::error::{At, Result};
use crate::files::{self, Name};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

/// Pruned files kept for reuse. More are deleted.
const MAX_FREE: usize = 64;
/// A new file is written in pieces of this size, so that a sync never queues behind much.
const PIECE: u64 = 256 << 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Log,
    Tail,
}

impl Kind {
    fn extension(self) -> &'static str {
        match self {
            Kind::Log => "log",
            Kind::Tail => "tail",
        }
    }
}

/// A file is named by its tag and its log's number. Earlier disk versions had no such number.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileName {
    pub name: Name,
    pub kind: Kind,
}

impl FileName {
    pub fn all(directory: &Path) -> Result<Vec<FileName>> {
        let mut all = Vec::new();
        for kind in [Kind::Log, Kind::Tail] {
            let names = files::names(directory, kind.extension())?;
            all.extend(names.into_iter().map(|name| FileName { name, kind }));
        }
        Ok(all)
    }

    pub fn tag(self) -> [u8; 8] {
        self.name.0.to_be_bytes()
    }

    pub fn path(self, directory: &Path) -> PathBuf {
        self.name.path(directory, self.kind.extension())
    }
}

/// A file with a durable name and room for `size` bytes.
pub struct LogFile {
    pub writer: Writer,
    pub path: PathBuf,
    pub name: FileName,
    pub size: u64,
}

impl LogFile {
    /// Reuses `old` as `name`, or else writes a file of `size` bytes.
    fn prepare(
        directory: &Path,
        name: FileName,
        old: Option<PathBuf>,
        size: u64,
    ) -> Result<LogFile> {
        let (draft, path) = (directory.join("draft"), name.path(directory));
        if old.is_none() {
            write_zeros(&draft, size).at(&draft)?;
        }
        files::rename(&old.unwrap_or(draft), &path)?;
        let (writer, size) = (Writer::open(&path).at(&path)?, fs::metadata(&path).at(&path)?.len());
        Ok(LogFile { writer, path, name, size })
    }
}

fn write_zeros(path: &Path, size: u64) -> io::Result<()> {
    fs::remove_file(path).or_else(files::unless_gone)?;
    let (mut writer, zeros) = (Writer::open(path)?, vec![0; size.min(PIECE) as usize]);
    while writer.end() < size {
        writer.append(&zeros)?;
        writer.sync()?;
    }
    Ok(())
}

/// Gets the next file ready on another thread, so that no sync waits for it.
pub struct Pool {
    directory: PathBuf,
    log: u64,
    free: Vec<(PathBuf, u64)>,
    next: Option<JoinHandle<Result<LogFile>>>,
    /// Whether the last order failed.
    has_failed: bool,
}

impl Pool {
    pub fn new(directory: PathBuf, log: u64) -> Pool {
        Pool { directory, log, free: Vec::new(), next: None, has_failed: false }
    }

    fn new_name(&self, kind: Kind) -> FileName {
        FileName { name: Name(rand::random(), Some(self.log)), kind }
    }

    /// Writes a file on this thread. None may be on its way.
    pub fn make(&self, kind: Kind, size: u64) -> Result<LogFile> {
        LogFile::prepare(&self.directory, self.new_name(kind), None, size)
    }

    /// Takes a file of `size` bytes that holds only pruned batches.
    pub fn release(&mut self, path: PathBuf, size: u64) {
        self.free.push((path, size));
    }

    /// Starts on a file of about `size` bytes, unless one is on its way.
    pub fn order(&mut self, size: u64) -> Result<()> {
        if self.next.is_some() {
            return Ok(());
        }
        let suits = |old: &(PathBuf, u64)| (size / 2..=2 * size).contains(&old.1);
        let mut surplus: Vec<_> = self.free.extract_if(.., |old| !suits(old)).collect();
        let old = self.free.pop().map(|old| old.0);
        surplus.extend(self.free.drain(MAX_FREE.min(self.free.len())..));
        let (directory, name) = (self.directory.clone(), self.new_name(Kind::Log));
        let work = move || {
            surplus.iter().try_for_each(|(path, _)| fs::remove_file(path).at(path))?;
            LogFile::prepare(&directory, name, old, size)
        };
        let thread = thread::Builder::new().name("log-spare".into()).spawn(work);
        self.next = Some(thread.at(&self.directory)?);
        Ok(())
    }

    /// The ordered file, if it is ready. One that could not be made must be ordered again. It held
    /// nothing, and the cause may have passed long ago.
    pub fn collect(&mut self) -> Option<LogFile> {
        let thread = self.next.take_if(|thread| thread.is_finished())?;
        let made = thread.join().expect("preparing a file does not panic");
        if !std::mem::replace(&mut self.has_failed, made.is_err())
            && let Err(error) = &made
        {
            tracing::warn!(%error, "could not make the log's next file, so this one grows");
        }
        made.ok()
    }
}

impl Drop for Pool {
    /// Nothing may touch the directory once its lock is gone.
    fn drop(&mut self) {
        drop(self.next.take().map(JoinHandle::join));
    }
}
