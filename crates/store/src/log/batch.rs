//! The log's unit on disk: the entries of one sync.
//!
//! A batch is its file's tag, a checksum, a length and the encoded [`Batch`]. The tag is random
//! and changes when a file is reused, so old contents never pass for new ones, and an entry
//! cannot be built to look like a batch.

use crate::files::{self, Name};
use bytes::{Buf, Bytes};
use harbourline_types::codec;
use serde::{Deserialize, Serialize};
use std::{fs::File, io};

const HEAD: usize = 16;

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

impl Batch {
    /// The bytes to write, in `buffer`'s memory.
    pub fn encode(&self, tag: u64, mut buffer: Vec<u8>) -> Vec<u8> {
        buffer.clear();
        buffer.resize(HEAD, 0);
        let mut bytes = codec::encode_onto(self, buffer);
        let (head, body) = bytes.split_at_mut(HEAD);
        head[..8].copy_from_slice(&tag.to_be_bytes());
        head[8..12].copy_from_slice(&crc32fast::hash(body).to_be_bytes());
        head[12..].copy_from_slice(&(body.len() as u32).to_be_bytes());
        bytes
    }
}

impl<'a> Batch<&'a [u8]> {
    /// The batch at the start of `bytes` and its length, if it is whole.
    pub fn decode(bytes: &'a [u8]) -> Option<(Self, usize)> {
        let mut rest = bytes.get(8..)?;
        let (checksum, length) = (rest.try_get_u32().ok()?, rest.try_get_u32().ok()?);
        let body = rest.get(..length as usize).filter(|body| crc32fast::hash(body) == checksum)?;
        Some((postcard::from_bytes(body).ok()?, HEAD + body.len()))
    }
}

/// The batch that a file starts with, if it is whole.
pub fn first(name: Name, file: &File) -> io::Result<Option<Batch<()>>> {
    let head = files::read_at(file, 0, HEAD)?.filter(|head| head[..8] == name.0.to_be_bytes());
    let Some(length) = head.map(|head| (&head[12..]).get_u32() as usize) else { return Ok(None) };
    let bytes = files::read_at(file, 0, HEAD + length)?.unwrap_or_default();
    Ok(scan(name, &bytes).into_iter().next().map(|(batch, _)| batch))
}

/// Every whole batch in a file's contents, whatever lies between them. It keeps no entry.
pub fn scan(name: Name, contents: &[u8]) -> Vec<(Batch<()>, Extent)> {
    let (tag_bytes, mut found, mut from) = (name.0.to_be_bytes(), Vec::new(), 0);
    while let Some(skipped) = memchr::memmem::find(&contents[from..], &tag_bytes) {
        let start = from + skipped;
        from = start + 1;
        if let Some((Batch { sequence, floor, segment, entries }, length)) =
            Batch::decode(&contents[start..])
        {
            let batch = Batch { sequence, floor, segment, entries: vec![(); entries.len()] };
            found.push((batch, Extent { file: name, offset: start as u64, length }));
            from = start + length;
        }
    }
    found
}

/// Where a batch lies.
#[derive(Clone, Copy)]
pub struct Extent {
    pub file: Name,
    pub offset: u64,
    pub length: usize,
}
