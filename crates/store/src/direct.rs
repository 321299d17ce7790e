//! Reading and writing past the page cache.
//!
//! After a failed sync Linux keeps the pages that it could not write, and calls them clean. So only
//! a direct read shows what a disk holds.

use crate::files::{self, ReadAt};
use rustix::fs::OFlags;
use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

/// What a disk writes at once, and so what a power cut can tear. Direct reads and writes start and
/// end on multiples of this, in memory and in the file.
pub const PAGE: usize = 4096;

/// A file system without direct access gives an ordinary file.
pub fn open(options: &OpenOptions, path: &Path) -> io::Result<File> {
    match options.clone().custom_flags(OFlags::DIRECT.bits() as i32).open(path) {
        Err(error) if error.kind() == ErrorKind::InvalidInput => options.open(path),
        direct => direct,
    }
}

/// Memory that starts on a page.
#[derive(Default)]
pub struct Pages(Vec<u8>);

impl Pages {
    /// The first `length` bytes. They keep their contents unless that is more than ever before.
    pub fn first(&mut self, length: usize) -> &mut [u8] {
        self.0.resize(self.0.len().max(length + PAGE), 0);
        let start = self.0.as_ptr().addr().wrapping_neg() % PAGE;
        &mut self.0[start..start + length]
    }
}

/// Reads a file as it is on the disk. An unreadable page reads as zeros, which fail any checksum.
pub struct DirectReader {
    file: File,
    length: u64,
    read_ahead: usize,
    /// The part of the file that is in `pages`.
    held: Range<u64>,
    pages: Pages,
    /// Whether any page could not be read. It may yet be, so its zeros prove no damage.
    pub has_failed: bool,
}

impl DirectReader {
    pub fn open(path: &Path, read_ahead: usize) -> io::Result<DirectReader> {
        let file = open(File::options().read(true), path)?;
        let length = file.metadata()?.len();
        // For a file system without direct reads.
        files::uncache(&file, length.next_multiple_of(PAGE as u64));
        Ok(DirectReader {
            file,
            length,
            read_ahead,
            held: 0..0,
            pages: Pages::default(),
            has_failed: false,
        })
    }

    fn load(&mut self, wanted: Range<u64>) -> io::Result<()> {
        let start = wanted.start - wanted.start % PAGE as u64;
        let end = wanted.end.max(start + self.read_ahead as u64).min(self.length);
        let pages = self.pages.first(((end - start) as usize).next_multiple_of(PAGE));
        self.held = 0..0;
        if !read_pages(&self.file, pages, start)? {
            for (page, offset) in pages.chunks_mut(PAGE).zip((start..).step_by(PAGE)) {
                if !read_pages(&self.file, page, offset)? {
                    page.fill(0);
                    self.has_failed = true;
                }
            }
        }
        self.held = start..end;
        Ok(())
    }
}

#[cfg(test)]
thread_local! {
    /// Which of this thread's next reads fail, counting from 0.
    pub static FAILING: std::cell::Cell<Range<usize>> = const { std::cell::Cell::new(0..0) };
}

/// Whether the disk could read them. What lies past the file's end is zeros.
fn read_pages(file: &File, pages: &mut [u8], offset: u64) -> io::Result<bool> {
    #[cfg(test)]
    {
        let failing = FAILING.take();
        FAILING.set(failing.start.saturating_sub(1)..failing.end.saturating_sub(1));
        if failing.contains(&0) {
            return Ok(false);
        }
    }
    let mut done = 0;
    while done < pages.len() && done.is_multiple_of(PAGE) {
        match file.read_at(&mut pages[done..], offset + done as u64) {
            Ok(0) => break,
            Ok(count) => done += count,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) if files::is_unreadable(&error) => return Ok(false),
            Err(error) => return Err(error),
        }
    }
    pages[done..].fill(0);
    Ok(true)
}

impl ReadAt for DirectReader {
    fn length(&self) -> io::Result<u64> {
        Ok(self.length)
    }

    fn bytes_at(&mut self, offset: u64, length: usize) -> io::Result<Option<Vec<u8>>> {
        let end = offset + length as u64;
        if end > self.length {
            return Ok(None);
        }
        if offset < self.held.start || end > self.held.end {
            self.load(offset..end)?;
        }
        let skipped = (offset - self.held.start) as usize;
        Ok(Some(self.pages.first(skipped + length)[skipped..].to_vec()))
    }
}
