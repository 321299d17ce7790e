//! Writes a log file past the page cache. A log is seldom read, and filling the cache with it costs
//! a copy, a write-back and fresh memory for every byte.

use crate::direct::{self, PAGE, Pages};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// Appends from the start of a file, over whatever it holds. Each piece starts a new page, so a
/// write that a power cut tears spoils nothing that was synced before it.
pub struct Writer {
    file: File,
    end: u64,
    pages: Pages,
}

impl Writer {
    pub fn open(path: &Path) -> io::Result<Writer> {
        let file = direct::open(&crate::files::creating(), path)?;
        Ok(Writer { file, end: 0, pages: Pages::default() })
    }

    /// Where the next piece goes.
    pub fn end(&self) -> u64 {
        self.end
    }

    /// Goes back to the file's start. Nothing in it may be needed any more.
    pub fn rewind(&mut self) {
        self.end = 0;
    }

    /// Writes `bytes`, and zeros to the end of their last page.
    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let pages = self.pages.first(bytes.len().next_multiple_of(PAGE));
        let (used, padding) = pages.split_at_mut(bytes.len());
        used.copy_from_slice(bytes);
        padding.fill(0);
        self.file.write_all_at(pages, self.end)?;
        self.end += pages.len() as u64;
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}
