//! Keeps passing records out of history (K9). Answers to reads are dropped before they are written.
//! Requests of keys with no funds are needed for a short while, so their file is written again.

use super::block::Block;
use super::catalog::ClosedFile;
use crate::error::{At, Result, StoreError};
use harbourline_types::{Millis, Thinned};
use std::fs::File;

/// Writing a file again must gain this much, and one part in so many.
const LEAST_BYTES: u64 = 256 << 10;
const LEAST_SHARE: u64 = 16;

/// What can later be dropped from one file.
#[derive(Clone, Copy, Default)]
pub struct Surplus {
    bytes: u64,
    /// The group times from which the first of it can go, and all of it.
    pub first_due: Millis,
    pub all_due: Millis,
}

impl Surplus {
    pub fn add(&mut self, (bytes, due): (usize, Millis)) {
        if bytes > 0 {
            self.first_due = if self.bytes == 0 { due } else { self.first_due.min(due) };
            (self.bytes, self.all_due) = (self.bytes + bytes as u64, self.all_due.max(due));
        }
    }

    pub fn is_worth_a_rewrite(&self, file_bytes: u64) -> bool {
        self.bytes >= LEAST_BYTES.max(file_bytes / LEAST_SHARE)
    }
}

/// Replaces a file whose `blocks` are whole, in one step, with one that lacks what has passed by `now`.
pub fn rewrite(file: &ClosedFile, blocks: &[Block], now: Millis) -> Result<ClosedFile> {
    let path = &file.path;
    let source = File::open(path).at(path)?;
    let thin = |block: &Block| {
        let corrupt = || StoreError::Corrupt { path: path.clone(), offset: block.offset };
        let commits = block.run(&mut &source).at(path)?.ok_or_else(corrupt)?.commits;
        let thinned: Vec<_> = commits.into_iter().map(|it| Thinned::new(it, now).commit).collect();
        Block::compress(block.first, &thinned).at(path)
    };
    ClosedFile::write(
        &path.with_file_name("thinned"),
        file.heights.clone(),
        blocks.iter().map(thin),
    )
}
