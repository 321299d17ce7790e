//! Packs batches without writing any page twice (K4).
//!
//! A sync writes whole pages, so most batches would leave much of one empty. Such a batch goes to a
//! small file, the tail, and waits in memory. Once those that wait nearly fill their last page, a sync
//! writes them all to the log's file, and the tail is used again from its start. Either way a sync is
//! one write, over nothing that is needed.

use super::batch::{self, Batch, Extent};
use super::pool::LogFile;
use crate::direct::PAGE;
use crate::error::{At, Result};
use std::ops::Range;

/// The size of the tail's file, which bounds what one sync writes besides its own batch.
pub const SIZE: u64 = 64 << 10;
/// Batches go to the log's file once its padding would be at most one part in this many.
const PADDING: usize = 16;

pub struct Tail {
    pub file: LogFile,
    /// The batches that wait, and where each lies in `bytes`.
    waiting: Vec<(Batch<()>, Range<usize>)>,
    bytes: Vec<u8>,
}

impl Tail {
    pub fn new(file: LogFile) -> Tail {
        Tail { file, waiting: Vec::new(), bytes: Vec::new() }
    }

    /// The number of the first batch that waits.
    pub fn first(&self) -> Option<u64> {
        self.waiting.first().map(|(batch, _)| batch.sequence)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.len() as u64
    }

    /// Adds a batch, and returns whether it is now durable. If not, it is time for [`Tail::move_to`].
    pub fn push(&mut self, batch: &Batch) -> Result<bool> {
        let start = self.bytes.len();
        batch.encode_onto(&mut self.bytes);
        let end = self.bytes.len();
        self.waiting.push((batch.outline(), start..end));
        let LogFile { writer, path, name, .. } = &mut self.file;
        let is_dense = (end.next_multiple_of(PAGE) - end) * PADDING <= end;
        if is_dense || writer.end() + (end - start) as u64 > SIZE {
            return Ok(false);
        }
        batch::set_tag(&mut self.bytes[start..], *name);
        writer.append(&self.bytes[start..]).and_then(|()| writer.sync()).at(path).map(|()| true)
    }

    /// Durably writes the batches that wait to `file`, and tells `placed` where each is.
    pub fn move_to(
        &mut self,
        LogFile { writer, path, name, .. }: &mut LogFile,
        mut placed: impl FnMut(&Batch<()>, Extent),
    ) -> Result<()> {
        let start = writer.end();
        self.waiting.iter().for_each(|(_, at)| batch::set_tag(&mut self.bytes[at.start..], *name));
        writer.append(&self.bytes).and_then(|()| writer.sync()).at(path)?;
        for (batch, at) in self.waiting.drain(..) {
            placed(
                &batch,
                Extent { file: *name, offset: start + at.start as u64, length: at.len() },
            );
        }
        self.bytes.clear();
        self.file.writer.rewind();
        Ok(())
    }
}
