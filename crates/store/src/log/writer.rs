//! Writes a log file past the page cache. A log is seldom read, and filling the cache with it costs
//! a copy, a write-back and fresh memory for every byte.

use rustix::fs::OFlags;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

/// Direct writes start and end on multiples of this, in memory and in the file.
const PAGE: usize = 4096;

/// Appends from the start of a file, over whatever it holds.
pub struct Writer {
    file: File,
    /// The bytes appended so far.
    end: u64,
    /// Those of them in the last, unfinished page, which the next write repeats.
    tail: Vec<u8>,
    room: Vec<u8>,
}

impl Writer {
    /// A file system without direct writes gets ordinary ones.
    pub fn open(path: &Path) -> io::Result<Writer> {
        let open = |flags: OFlags| {
            File::options().write(true).create(true).custom_flags(flags.bits() as i32).open(path)
        };
        let file = match open(OFlags::DIRECT) {
            Err(error) if error.kind() == ErrorKind::InvalidInput => open(OFlags::empty()),
            direct => direct,
        };
        Ok(Writer { file: file?, end: 0, tail: Vec::new(), room: Vec::new() })
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    /// Writes `bytes`, and zeros to the end of their last page.
    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let length = self.tail.len() + bytes.len();
        let padded = length.next_multiple_of(PAGE);
        self.room.resize(self.room.len().max(padded + PAGE), 0);
        let aligned = self.room.as_ptr().addr().wrapping_neg() % PAGE;
        let pages = &mut self.room[aligned..aligned + padded];
        pages[..self.tail.len()].copy_from_slice(&self.tail);
        pages[self.tail.len()..length].copy_from_slice(bytes);
        pages[length..].fill(0);
        self.file.write_all_at(pages, self.end - self.tail.len() as u64)?;
        self.end += bytes.len() as u64;
        pages[length - length % PAGE..length].clone_into(&mut self.tail);
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_of_any_size_come_out_whole_over_old_contents() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("log");
        std::fs::write(&path, [0xff; 2 * PAGE]).unwrap();
        let (mut writer, mut expected) = (Writer::open(&path).unwrap(), Vec::new());
        for (byte, length) in (1..).zip([1, PAGE - 1, 0, PAGE + 1, 7, 3 * PAGE, 100]) {
            writer.append(&vec![byte; length]).unwrap();
            expected.resize(expected.len() + length, byte);
            assert_eq!(writer.end(), expected.len() as u64);
        }
        expected.resize(expected.len().next_multiple_of(PAGE), 0);
        assert_eq!(std::fs::read(&path).unwrap(), expected);
    }
}
