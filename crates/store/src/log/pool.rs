//! Log files that are written in advance or reused. Overwriting changes no file metadata, so a
//! sync costs a third of what it does on a growing file.

use super::origin;
use super::writer::Writer;
use crate::error::{At, Result};
use crate::files::{self, Name};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

/// A file is named by its tag and its fingerprint. Those of disk version 1 have only the tag.
pub const EXTENSION: &str = "log";
/// Pruned files kept for reuse. More are deleted.
const MAX_FREE: usize = 64;
/// A new file is written in pieces of this size, so that a sync never queues behind much.
const PIECE: u64 = 256 << 10;

/// A file with a durable name and room for `size` bytes.
pub struct LogFile {
    pub writer: Writer,
    pub path: PathBuf,
    pub name: Name,
    pub size: u64,
}

impl LogFile {
    /// Reuses `old` under a new tag, or else writes a file of `size` bytes.
    pub fn prepare(directory: &Path, old: Option<PathBuf>, size: u64) -> Result<LogFile> {
        let draft = directory.join("draft");
        if old.is_none() {
            write_zeros(&draft, size).at(&draft)?;
        }
        let source = old.unwrap_or(draft);
        let name = Name(rand::random(), Some(origin::fingerprint(&source)?));
        let path = name.path(directory, EXTENSION);
        files::rename(&source, &path)?;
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
    free: Vec<(PathBuf, u64)>,
    next: Option<JoinHandle<Result<LogFile>>>,
}

impl Pool {
    pub fn new(directory: PathBuf) -> Pool {
        Pool { directory, free: Vec::new(), next: None }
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
        let suits = |old: &(PathBuf, u64)| (size..2 * size).contains(&old.1);
        let mut surplus: Vec<_> = self.free.extract_if(.., |old| !suits(old)).collect();
        let old = self.free.pop().map(|old| old.0);
        surplus.extend(self.free.drain(MAX_FREE.min(self.free.len())..));
        let directory = self.directory.clone();
        let work = move || {
            surplus.iter().try_for_each(|(path, _)| fs::remove_file(path).at(path))?;
            LogFile::prepare(&directory, old, size)
        };
        let thread = thread::Builder::new().name("log-spare".into()).spawn(work);
        self.next = Some(thread.at(&self.directory)?);
        Ok(())
    }

    /// The ordered file, if it is ready.
    pub fn collect(&mut self) -> Result<Option<LogFile>> {
        let thread = self.next.take_if(|thread| thread.is_finished());
        thread.map(|thread| thread.join().expect("preparing a file does not panic")).transpose()
    }
}

impl Drop for Pool {
    /// Nothing may touch the directory once its lock is gone.
    fn drop(&mut self) {
        drop(self.next.take().map(JoinHandle::join));
    }
}
