//! The file that takes new commits. It is always one that this run made.

use super::EXTENSION;
use super::block::Block;
use super::catalog::ClosedFile;
use crate::direct::PAGE;
use crate::error::{At, Result};
use crate::files;
use bytes::Bytes;
use harbourline_types::Height;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// The end of the file stays in the page cache, since most reads are of recent commits.
const CACHED: u64 = 4 << 20;

pub struct OpenFile {
    pub heights: Range<Height>,
    pub path: PathBuf,
    pub file: Arc<File>,
    end: u64,
    synced: u64,
}

impl OpenFile {
    pub fn create(directory: &Path, first: Height) -> Result<OpenFile> {
        let path = files::numbered(directory, first, EXTENSION);
        let file = crate::files::creating().read(true).truncate(true).open(&path);
        let file = Arc::new(file.at(&path)?);
        files::sync_directory(directory)?;
        Ok(OpenFile { heights: first..first, path, file, end: 0, synced: 0 })
    }

    pub fn bytes(&self) -> u64 {
        self.end
    }

    /// The first block after a sync starts a page, so that no write can tear what is synced.
    pub fn append(&mut self, commits: &[Bytes]) -> Result<Block> {
        let (block, body) = Block::of(self.heights.end, harbourline_pack::quickly(commits));
        let offset = self.end.max(self.synced.next_multiple_of(PAGE as u64));
        let block = block.placed(offset, self.synced);
        self.file.write_all_at(&block.with_body(&body), offset).at(&self.path)?;
        (self.end, self.heights.end) = (block.end(), block.next_height());
        if self.end - self.synced >= files::WRITE_BACK as u64 {
            self.sync()?;
        }
        Ok(block)
    }

    pub fn sync(&mut self) -> Result<()> {
        if self.synced < self.end {
            self.file.sync_data().at(&self.path)?;
            self.synced = self.end;
            files::uncache(&self.file, self.synced.saturating_sub(CACHED));
        }
        Ok(())
    }

    /// `None` if somebody has deleted it.
    pub fn close(mut self) -> Result<Option<ClosedFile>> {
        self.sync()?;
        let closed = ClosedFile::beside(&self.path, self.heights, self.end);
        if !fs::exists(&self.path).at(&self.path)? {
            return Ok(None);
        }
        files::rename(&self.path, &closed.path).map(|()| Some(closed))
    }
}
