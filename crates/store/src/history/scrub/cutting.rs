//! Cuts up a file that the retention ends in, if much would go with it that there is room for. Such a
//! file was made under a larger retention, or none.

use super::Scrubber;
use crate::error::{Result, StoreError};
use crate::files;
use crate::history::block::Block;
use crate::history::catalog::Straddler;
use crate::history::{delete, salvage};

impl Scrubber {
    pub(super) fn cut_to_retention(&self) -> Result<()> {
        let straddler = self.catalog.lock().straddler.clone();
        let Some(Straddler { height, room, piece }) = straddler else { return Ok(()) };
        let Some(file) = self.catalog.lock().closed_at(height).cloned() else { return Ok(()) };
        let Some(mut found) = self.read_whole(&file) else { return Ok(()) };
        if file.is_archived() {
            self.delete_expired()?;
        }
        let spare = self.directory.join("cut");
        let (draft, mut pieces) = (file.path.with_file_name("cut"), Vec::new());
        let mut kept = newest(&found.whole, room);
        let first = kept.first().map_or(file.heights.end, |block| block.first);
        while !kept.is_empty() {
            let (rest, run) = kept.split_at(kept.len() - newest(kept, piece).len().max(1));
            let mut copy = |draft| match salvage::copy(&file.path, &mut found.reader, run, draft) {
                Err(StoreError::Io(_, error)) if files::is_full(&error) => None,
                copied => Some(copied),
            };
            // What a full archive cannot take waits in the data directory. If that is full too, room
            // comes first. The rest is then a gap, which the other members may fill.
            let Some(copied) = copy(&draft).or_else(|| copy(&spare)) else { break };
            pieces.push(copied?);
            kept = rest;
        }
        let is_kept = pieces.iter().any(|piece| piece.path == file.path);
        let mut catalog = self.catalog.lock();
        catalog.remove(&file);
        pieces.into_iter().for_each(|piece| catalog.insert(piece));
        drop(catalog);
        let deleted = if is_kept { Ok(()) } else { delete(&file.path).and(delete(&draft)) };
        crate::lock(&self.history).trim_below(first);
        if !kept.is_empty() {
            self.report(&file.path, "had no room to be cut to the retention");
        }
        deleted.and(delete(&spare))
    }
}

/// As many of the last blocks as fit in `bytes`.
fn newest(blocks: &[Block], bytes: u64) -> &[Block] {
    let end = blocks.last().map_or(0, Block::end);
    &blocks[blocks.partition_point(|block| end - block.offset > bytes)..]
}
