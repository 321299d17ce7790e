//! The log's unit on disk: the entries of one sync.
//!
//! A batch is its file's tag, a checksum, a length and the encoded [`Batch`]. The tag is random
//! and changes when a file is reused, so old contents never pass for new ones, and an entry
//! cannot be built to look like a batch.

use super::pool::FileName;
use crate::files;
use bytes::{Buf, Bytes};
use harbourline_types::codec;
use serde::{Deserialize, Serialize};
use std::{fs::File, io};

const TAG: usize = 8;
const HEAD: usize = TAG + 8;

/// `E` is an entry, or a view of one.
#[derive(Default, Serialize, Deserialize)]
pub struct Batch<E = Bytes> {
    /// Counts batches over all files, with no gaps.
    pub sequence: u64,
    /// The first batch that is not pruned.
    pub floor: u64,
    pub segment: u64,
    pub entries: Vec<E>,
}

impl<E> Batch<E> {
    /// The same batch, with only the number of its entries.
    pub fn outline(&self) -> Batch<()> {
        let Batch { sequence, floor, segment, .. } = *self;
        Batch { sequence, floor, segment, entries: vec![(); self.entries.len()] }
    }
}

impl Batch {
    /// Adds the batch to `buffer`. It needs a tag before it is written.
    pub fn encode_onto(&self, buffer: &mut Vec<u8>) {
        let start = buffer.len();
        buffer.resize(start + HEAD, 0);
        *buffer = codec::encode_onto(self, std::mem::take(buffer));
        let (head, body) = buffer[start + TAG..].split_at_mut(HEAD - TAG);
        head[..4].copy_from_slice(&crc32fast::hash(body).to_be_bytes());
        head[4..].copy_from_slice(&(body.len() as u32).to_be_bytes());
    }
}

/// Makes the encoded batch at the start of `bytes` one of `file`.
pub fn set_tag(bytes: &mut [u8], file: FileName) {
    bytes[..TAG].copy_from_slice(&file.tag());
}

impl<'a> Batch<&'a [u8]> {
    /// The batch at the start of `bytes`, its length and its checksum, if it is whole.
    pub fn decode(bytes: &'a [u8]) -> Option<(Self, usize, u32)> {
        let mut rest = bytes.get(TAG..)?;
        let (checksum, length) = (rest.try_get_u32().ok()?, rest.try_get_u32().ok()?);
        let body = rest.get(..length as usize).filter(|body| crc32fast::hash(body) == checksum)?;
        Some((postcard::from_bytes(body).ok()?, HEAD + body.len(), checksum))
    }
}

/// A whole batch that was found on disk.
pub struct Found {
    pub batch: Batch<()>,
    pub extent: Extent,
    pub checksum: u32,
}

/// The batch that a file starts with, if it is whole.
pub fn first(name: FileName, file: &File) -> io::Result<Option<Batch<()>>> {
    let head = files::read_surely_at(file, 0, HEAD)?.filter(|head| head[..TAG] == name.tag());
    let Some(length) = head.map(|head| (&head[12..]).get_u32() as usize) else { return Ok(None) };
    let bytes = files::read_surely_at(file, 0, HEAD + length)?.unwrap_or_default();
    Ok(scan(name, &bytes).into_iter().next().map(|found| found.batch))
}

/// Every whole batch in a file's contents, whatever lies between them. It keeps no entry.
pub fn scan(file: FileName, contents: &[u8]) -> Vec<Found> {
    let (mut found, mut from) = (Vec::new(), 0);
    while let Some(skipped) = memchr::memmem::find(&contents[from..], &file.tag()) {
        let start = from + skipped;
        from = start + 1;
        if let Some((batch, length, checksum)) = Batch::decode(&contents[start..]) {
            let extent = Extent { file, offset: start as u64, length };
            found.push(Found { batch: batch.outline(), extent, checksum });
            from = start + length;
        }
    }
    found
}

/// Where a batch lies.
#[derive(Clone, Copy)]
pub struct Extent {
    pub file: FileName,
    pub offset: u64,
    pub length: usize,
}
