//! File handling that the log, checkpoints and history share.

use crate::error::{At, Result};
use rustix::io::Errno;
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io;
use std::num::NonZeroU64;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// Bulk writes are synced in pieces of this size, so that a log sync never queues behind much.
pub const WRITE_BACK: usize = 1 << 20;
/// Added to the name of a file that is set aside.
pub const ASIDE: &str = "foreign";

/// Makes the names in `directory` durable.
pub fn sync_directory(directory: &Path) -> Result<()> {
    File::open(directory).and_then(|file| file.sync_all()).at(directory)
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Durably makes a private directory and any missing above it.
pub fn make_directory(directory: &Path) -> Result<()> {
    if directory.is_dir() {
        return Ok(());
    }
    if parent(directory) != directory {
        make_directory(parent(directory))?;
    }
    DirBuilder::new().recursive(true).mode(0o700).create(directory).at(directory)?;
    sync_directory(parent(directory))
}

/// Opens a file for writing, and makes it private if it is new. Its directory may be the operator's.
pub fn creating() -> OpenOptions {
    let mut options = File::options();
    options.write(true).create(true).mode(0o600);
    options
}

/// A file's name: one number, or two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name(pub u64, pub Option<u64>);

impl Name {
    pub fn path(self, directory: &Path, extension: &str) -> PathBuf {
        directory.join(match self {
            Name(first, None) => format!("{first:020}.{extension}"),
            Name(first, Some(second)) => format!("{first:020}-{second:020}.{extension}"),
        })
    }

    fn parse(stem: &str) -> Option<Name> {
        let number =
            |text: &str| text.parse().ok().filter(|_| text.len() == 20 && !text.starts_with('+'));
        Some(match stem.split_once('-') {
            None => Name(number(stem)?, None),
            Some((first, second)) => Name(number(first)?, Some(number(second)?)),
        })
    }
}

/// The files in `directory` that have a [`Name`], ascending.
pub fn names(directory: &Path, extension: &str) -> Result<Vec<Name>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(directory).at(directory)? {
        let name = entry.at(directory)?.file_name();
        let parts = name.to_str().and_then(|name| name.split_once('.'));
        names.extend(parts.filter(|it| it.1 == extension).and_then(|it| Name::parse(it.0)));
    }
    names.sort_unstable();
    Ok(names)
}

/// The path of the file with this one number.
pub fn numbered(directory: &Path, number: u64, extension: &str) -> PathBuf {
    Name(number, None).path(directory, extension)
}

/// The numbers of the files that [`numbered`] named, ascending.
pub fn numbers(directory: &Path, extension: &str) -> Result<Vec<u64>> {
    let names = names(directory, extension)?.into_iter();
    Ok(names.filter(|name| name.1.is_none()).map(|name| name.0).collect())
}

/// Drops a file's synced bytes below `end` from the page cache. It is only advice.
pub fn uncache(file: &File, end: u64) {
    if let Some(length) = NonZeroU64::new(end) {
        rustix::fs::fadvise(file, 0, Some(length), rustix::fs::Advice::DontNeed).ok();
    }
}

/// A file on its way to its real name. It syncs a little at a time, and leaves the page cache as it
/// goes: later writes then reuse the same few pages, which is cheaper than touching fresh ones.
pub struct Draft {
    path: PathBuf,
    file: File,
    /// Where the next piece goes.
    pub end: u64,
    synced: u64,
}

impl Draft {
    /// Leaves a hole before `start`.
    pub fn create(path: PathBuf, start: u64) -> Result<Draft> {
        let file = creating().read(true).truncate(true).open(&path);
        Ok(Draft { file: file.at(&path)?, path, end: start, synced: start })
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        for piece in bytes.chunks(WRITE_BACK) {
            self.write_at(piece, self.end)?;
            self.end += piece.len() as u64;
            if self.end - self.synced >= WRITE_BACK as u64 {
                self.file.sync_data().at(&self.path)?;
                self.synced = self.end;
                uncache(&self.file, self.synced);
            }
        }
        Ok(())
    }

    pub fn write_at(&self, bytes: &[u8], offset: u64) -> Result<()> {
        self.file.write_all_at(bytes, offset).at(&self.path)
    }

    pub fn read_at(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, offset).at(&self.path).map(|()| bytes)
    }

    /// Durably puts the file at `path`, in the same directory.
    pub fn publish(self, path: &Path) -> Result<()> {
        self.file.sync_data().at(&self.path)?;
        rename(&self.path, path)
    }
}

/// Durably puts a whole file at `path`, or leaves what was there.
pub fn replace<P: AsRef<[u8]>>(
    path: &Path,
    pieces: impl IntoIterator<Item = Result<P>>,
) -> Result<()> {
    let mut draft = Draft::create(parent(path).join("draft"), 0)?;
    let written = pieces.into_iter().try_for_each(|piece| draft.append(piece?.as_ref()));
    written.inspect_err(|_| drop(fs::remove_file(&draft.path)))?;
    draft.publish(path)
}

/// Durably renames a file within its directory.
pub fn rename(from: &Path, to: &Path) -> Result<()> {
    fs::rename(from, to).at(to)?;
    sync_directory(parent(to))
}

/// Renames a file that is not this peer's. It is left for the operator, since it may be somebody's
/// only copy of something.
pub fn set_aside(path: &Path) -> Result<()> {
    let file = path.display();
    tracing::warn!(%file, "a file is not this peer's, and has been renamed to .foreign");
    rename(path, &aside(path))
}

pub fn aside(path: &Path) -> PathBuf {
    path.with_added_extension(ASIDE)
}

/// Whether the disk or its file system has lost the bytes that were asked for.
pub fn is_unreadable(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
}

pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// The `length` bytes at `offset`, or `None` if the file ends first.
pub fn read_surely_at(file: &File, offset: u64, length: usize) -> io::Result<Option<Vec<u8>>> {
    if offset + length as u64 > file.metadata()?.len() {
        return Ok(None);
    }
    let mut bytes = vec![0; length];
    file.read_exact_at(&mut bytes, offset).map(|()| Some(bytes))
}

/// The same, and `None` if they are unreadable. Nothing may be deleted on the strength of that.
pub fn read_at(file: &File, offset: u64, length: usize) -> io::Result<Option<Vec<u8>>> {
    unless_unreadable(read_surely_at(file, offset, length))
}

/// Takes what is unreadable for absent.
pub fn unless_unreadable<T>(read: io::Result<Option<T>>) -> io::Result<Option<T>> {
    read.or_else(|error| if is_unreadable(&error) { Ok(None) } else { Err(error) })
}

/// A file to read from, through the page cache or past it.
pub trait ReadAt {
    fn length(&self) -> io::Result<u64>;
    /// As [`read_at`].
    fn bytes_at(&mut self, offset: u64, length: usize) -> io::Result<Option<Vec<u8>>>;
}

impl ReadAt for &File {
    fn length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn bytes_at(&mut self, offset: u64, length: usize) -> io::Result<Option<Vec<u8>>> {
        read_at(self, offset, length)
    }
}

/// Forgives a missing file.
pub fn unless_gone(error: io::Error) -> io::Result<()> {
    if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) }
}
