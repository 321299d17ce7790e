//! Moves older files to the archive.

use super::Scrubber;
use crate::error::{Result, StoreError};
use crate::history::catalog::ClosedFile;
use crate::history::{ARCHIVE, archive, delete, salvage};

impl Scrubber {
    /// Deletes what has expired there, and moves the files that are past the data directory's share,
    /// oldest first.
    pub(super) fn archive(&self) -> Result<()> {
        if self.local_bytes.is_none() || archive::is_absent(&self.directory) {
            return Ok(());
        }
        self.delete_expired()?;
        if !std::mem::take(&mut self.catalog.lock().has_grown) {
            return Ok(());
        }
        let due = self.past_share();
        due.iter().take_while(|_| !self.is_stopping()).try_for_each(|file| self.move_file(file))
    }

    /// The archive must be there.
    pub(super) fn delete_expired(&self) -> Result<()> {
        let expired = self.catalog.lock().to_delete.clone();
        expired.iter().try_for_each(|path| delete(path))?;
        self.catalog.lock().to_delete.drain(..expired.len());
        Ok(())
    }

    /// The files that belong in the archive and are not there, oldest first.
    pub(super) fn past_share(&self) -> Vec<ClosedFile> {
        let (mut total, catalog) = (0, self.catalog.lock());
        let local = catalog.closed_files().filter(|file| !file.is_archived());
        let is_past = |file: &&ClosedFile| {
            total += file.bytes;
            self.local_bytes.is_some_and(|share| total > share)
        };
        let mut due: Vec<_> = local.rev().filter(is_past).cloned().collect();
        due.reverse();
        due
    }

    /// The original goes only once the copy has been read back whole.
    pub(super) fn move_file(&self, file: &ClosedFile) -> Result<()> {
        let Some(mut found) = self.read_whole(file) else { return Ok(()) };
        let draft = self.directory.join(ARCHIVE).join("moved");
        let copy = salvage::copy(&file.path, &mut found.reader, &found.whole, &draft)?;
        if !self.read(&copy.path, false)?.holds_only(&copy.heights) {
            let is_cut_short = self.is_stopping();
            let corrupt = StoreError::Corrupt { path: copy.path, offset: 0 };
            return if is_cut_short { Ok(()) } else { Err(corrupt) };
        }
        let mut catalog = self.catalog.lock();
        catalog.remove(file);
        catalog.insert(copy);
        drop(catalog);
        delete(&file.path)
    }
}
