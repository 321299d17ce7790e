//! Remembers how many bytes of each file no funds have paid for (K9). A retention does not count those
//! while the disk can spare them, or anybody could push others' history out for nothing.
//!
//! An empty file is named by the first height of each, and that number.

use super::History;
use crate::Room;
use crate::error::{At, Result};
use crate::files::{self, Name};
use harbourline_types::Height;
use std::path::Path;

const EXTENSION: &str = "unpaid";

pub fn list(directory: &Path) -> Result<impl Iterator<Item = (Height, u64)>> {
    let names = files::names(directory, EXTENSION)?.into_iter();
    Ok(names.filter_map(|Name(first, bytes)| Some((first, bytes?))))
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

    /// It needs no sync, since without it one file more counts in full.
    pub(super) fn note_unpaid(&self, first: Height, bytes: u64) {
        let path = |bytes| Name(first, Some(bytes)).path(&self.directory, EXTENSION);
        let new = (bytes > 0 && self.retention.is_some()).then_some(bytes);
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

    pub(super) fn forget_unpaid_below(&self, height: Height) {
        let gone = Vec::from_iter(self.catalog.lock().unpaid.range(..height).map(|it| *it.0));
        gone.into_iter().for_each(|first| self.note_unpaid(first, 0));
    }
}
