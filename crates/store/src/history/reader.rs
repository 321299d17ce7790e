//! Streams a data directory's history, for audits.

use super::DIRECTORY;
use super::block::Block;
use crate::direct::PAGE;
use crate::error::{At, Result, StoreError};
use crate::files::{Name, ReadAt};
use bytes::Bytes;
use harbourline_types::Height;
use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

/// Yields each encoded [`harbourline_types::StoredCommit`] by ascending height, holding one block
/// in memory. Heights may leave gaps. After an error it goes on with what follows the damage.
/// It takes no lock, and passes over a last block that is not all written.
pub struct HistoryReader {
    directory: PathBuf,
    /// Highest first.
    files: Files,
    /// Why the archive could not be listed, until that has been yielded.
    unlisted: Option<StoreError>,
    current: Option<Current>,
    /// The height of the next of `commits`.
    height: Height,
    commits: std::vec::IntoIter<Bytes>,
}

struct Current {
    name: Name,
    path: PathBuf,
    file: File,
    /// Where the last block ended, in the file and in height.
    end: (u64, Height),
    is_closed: bool,
}

impl HistoryReader {
    /// Opens the history in the data directory `data`, and its archive. One that is not there counts as damage.
    pub fn open(data: &Path) -> std::result::Result<HistoryReader, StoreError> {
        let (directory, commits) = (data.join(DIRECTORY), Default::default());
        let (files, unlisted) = highest_first(&directory)?;
        Ok(HistoryReader { directory, files, unlisted, current: None, height: 0, commits })
    }

    /// Returns whether there was another file.
    fn open_next(&mut self) -> Result<bool> {
        let Some((name, path)) = self.files.pop() else { return Ok(false) };
        match File::open(&path) {
            // A running peer has closed or moved it.
            Err(error) if error.kind() == ErrorKind::NotFound && !path.is_symlink() => {
                (self.files, self.unlisted) = highest_first(&self.directory)?;
                self.files.retain(|(other, _)| other.0 >= name.0);
            }
            file => {
                let (file, end) = (file.at(&path)?, (0, name.0));
                let is_closed = name.1.is_some() || !self.files.is_empty();
                self.current = Some(Current { name, path, file, end, is_closed });
            }
        }
        Ok(true)
    }

    /// Takes a step toward the next block; `false` at the end.
    fn advance(&mut self) -> Result<bool> {
        self.unlisted.take().map_or(Ok(()), Err)?;
        let Some(mut current) = self.current.take() else { return self.open_next() };
        let (path, (offset, height)) = (current.path.clone(), current.end);
        let corrupt = |offset| StoreError::Corrupt { path: path.clone(), offset };
        let length = (&current.file).length().at(&path)?;
        let next = Block::next(&mut &current.file, offset).at(&path)?;
        let Some(block) = next.filter(|block| block.end() <= length) else {
            let whole = offset == length && current.name.1.is_none_or(|last| height > last);
            return if current.is_closed && !whole { Err(corrupt(offset)) } else { Ok(true) };
        };
        if current.name.1.is_some_and(|last| !(current.name.0..=last).contains(&block.first)) {
            return Err(corrupt(block.offset));
        }
        let follows_a_sync =
            (block.offset, block.first) == (offset.next_multiple_of(PAGE as u64), height);
        if block.offset != offset && !follows_a_sync {
            current.end = (block.offset, block.first);
            self.current = Some(current);
            return Err(corrupt(offset));
        }
        current.end = (block.end(), block.next_height());
        let run = block.run(&mut &self.current.insert(current).file).at(&path)?;
        let mut commits = run.ok_or_else(|| corrupt(block.offset))?.commits;
        // Files may overlap.
        commits.drain(..commits.len().min(self.height.saturating_sub(block.first) as usize));
        (self.height, self.commits) = (self.height.max(block.first), commits.into_iter());
        Ok(true)
    }
}

type Files = Vec<(Name, PathBuf)>;

/// Also gives why the archive's files are not among them, if they are not.
fn highest_first(directory: &Path) -> Result<(Files, Option<StoreError>)> {
    let mut files = super::list_in(directory)?;
    let unlisted = super::list_archive(directory).map(|archived| files.extend(archived)).err();
    files.sort_unstable_by(|a, b| b.cmp(a));
    Ok((files, unlisted))
}

impl Iterator for HistoryReader {
    type Item = std::result::Result<(Height, Bytes), StoreError>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            if let Some(commit) = self.commits.next() {
                let height = self.height;
                self.height = height.saturating_add(1);
                return Some(Ok((height, commit)));
            }
            match self.advance() {
                Ok(true) => {}
                Ok(false) => return None,
                Err(error) => return Some(Err(error)),
            }
        }
    }
}
