//! Knows how many bytes of each file no funds have paid for (K9). A retention does not count those
//! while the disk can spare them, or anybody could push others' history out for nothing.
//!
//! An empty file is named by the first height of each, and that number. It only saves reading the file
//! again: one with no such note is taken to be all unpaid until it has been measured.

use super::block::Block;
use super::catalog::ClosedFile;
use super::rewriting::Surplus;
use super::salvage::READ_AHEAD;
use super::{FILE_BYTES, History};
use crate::Room;
use crate::direct::DirectReader;
use crate::error::{At, Result};
use crate::files::{self, Name};
use harbourline_types::Height;
use std::io;
use std::path::Path;

const EXTENSION: &str = "unpaid";

pub fn list(directory: &Path) -> Result<impl Iterator<Item = (Height, u64)>> {
    let names = files::names(directory, EXTENSION)?.into_iter();
    Ok(names.filter_map(|Name(first, bytes)| Some((first, bytes?))))
}

/// A file with a page that cannot be read is all unpaid.
pub fn measure(file: &ClosedFile) -> io::Result<Surplus> {
    let (mut reader, mut surplus) =
        (DirectReader::open(&file.path, READ_AHEAD)?, Surplus::default());
    for block in Block::list(&mut reader)? {
        block.pack(&mut reader)?.iter().for_each(|pack| surplus.add_pack(pack));
    }
    surplus.unpaid += if reader.has_failed { file.bytes } else { 0 };
    Ok(surplus)
}

impl History {
    /// Keeps no unpaid bytes on top of the retention in the last `bytes` of the disk.
    pub fn keep_free(&mut self, bytes: u64) {
        self.reserve = bytes;
        self.trim();
    }

    /// What the disk has free beyond its reserve.
    pub(super) fn spare(&self) -> u64 {
        let free = Room::at(&self.directory).ok().and_then(|[bytes, _]| bytes.left());
        free.unwrap_or(0).saturating_sub(self.reserve)
    }

    /// A start measures about one file's worth, since what a crash left open may be a flood that has
    /// filled the disk. The rest is left to the scrubber.
    pub(super) fn measure_newest(&self) {
        let mut bytes = 0;
        while bytes < FILE_BYTES / 2 {
            let Some(file) = self.catalog.lock().next_to_measure() else { return };
            let Ok(surplus) = measure(&file) else { return };
            self.note_measure(&file, surplus);
            bytes += file.bytes;
        }
    }

    /// The retention may have taken `file` while it was read.
    pub(super) fn note_measure(&self, file: &ClosedFile, surplus: Surplus) {
        let first = file.heights.start;
        if self.catalog.lock().closed_at(first) != Some(file) {
            return;
        }
        if surplus.is_worth_a_rewrite(file.bytes) {
            self.note_unthinned((first, surplus.all_due));
            self.catalog.lock().note_unthinned((first, surplus.all_due));
        }
        self.note_unpaid(first, surplus.unpaid);
    }

    pub(super) fn note_unpaid(&self, first: Height, bytes: u64) {
        self.replace_note(first, self.retention.map(|_| bytes));
    }

    pub(super) fn forget_unpaid_below(&self, height: Height) {
        let gone = Vec::from_iter(self.catalog.lock().unpaid.range(..height).map(|it| *it.0));
        gone.into_iter().for_each(|first| self.replace_note(first, None));
    }

    /// It needs no sync, since without it the file is measured again.
    fn replace_note(&self, first: Height, new: Option<u64>) {
        let path = |bytes| Name(first, Some(bytes)).path(&self.directory, EXTENSION);
        let old = match new {
            Some(bytes) => self.catalog.lock().unpaid.insert(first, bytes),
            None => self.catalog.lock().unpaid.remove(&first),
        };
        let create = |path: &Path| files::creating().open(path).at(path).map(drop);
        let noted = new.map_or(Ok(()), |bytes| create(&path(bytes)));
        let stale = old.filter(|_| old != new);
        if let Err(error) = noted.and(stale.map_or(Ok(()), |bytes| super::delete(&path(bytes)))) {
            tracing::warn!(%error, "could not note how much of a history file is unpaid");
        }
    }
}
