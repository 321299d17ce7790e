//! History's unit on disk: consecutive commits, compressed together under a fixed-size head.

use super::catalog::Run;
use crate::direct::PAGE;
use crate::files::ReadAt;
use bytes::{Buf, BufMut, Bytes};
use harbourline_types::{Height, codec};
use std::io;
use std::ops::Range;
use zstd::zstd_safe::CParameter;

/// Bytes of commits that are compressed together.
pub const BLOCK: usize = 256 << 10;
const MAGIC: &[u8; 4] = b"HLh1";
const HEAD: usize = 48;
/// History repeats whole keys and ids, and the rest is nearly random. So a search that takes long
/// strides with a large table does as well as level 1, in two thirds of the instructions.
const LEVEL: i32 = -3;
const SEARCH: [CParameter; 2] = [CParameter::MinMatch(5), CParameter::HashLog(15)];

/// Describes one block of a file.
#[derive(Clone, Copy)]
pub struct Block {
    /// Where the head starts.
    pub offset: u64,
    /// How much of the file was durable when this block was written.
    pub synced: u64,
    pub first: Height,
    count: u32,
    plain_length: u32,
    length: u32,
    checksum: u32,
}

impl Block {
    /// The block that holds `commits`, which has no place yet, and its body.
    pub fn compress(first: Height, commits: &[Bytes]) -> io::Result<(Block, Vec<u8>)> {
        let room = commits.iter().map(|commit| commit.len() + 8).sum();
        let plain = codec::encode_onto(commits, Vec::with_capacity(room));
        let mut compressor = zstd::bulk::Compressor::new(LEVEL)?;
        SEARCH.into_iter().try_for_each(|setting| compressor.set_parameter(setting))?;
        let body = compressor.compress(&plain)?;
        let (count, checksum) = (commits.len() as u32, crc32fast::hash(&body));
        let (plain_length, length) = (plain.len() as u32, body.len() as u32);
        Ok((Block { offset: 0, synced: 0, first, count, plain_length, length, checksum }, body))
    }

    pub fn placed(self, offset: u64, synced: u64) -> Block {
        Block { offset, synced, ..self }
    }

    /// The bytes to write at its place.
    pub fn with_body(&self, body: &[u8]) -> Vec<u8> {
        let Block { offset, synced, first, count, plain_length, length, checksum } = *self;
        let mut bytes = Vec::with_capacity(HEAD + body.len());
        bytes.put_slice(MAGIC);
        [offset, synced, first].into_iter().for_each(|field| bytes.put_u64(field));
        [count, plain_length, length, checksum].into_iter().for_each(|field| bytes.put_u32(field));
        bytes.put_u32(crc32fast::hash(&bytes));
        bytes.put_slice(body);
        bytes
    }

    fn parse(bytes: &[u8], at: u64) -> Option<Block> {
        let (head, checksum) = bytes.get(..HEAD)?.split_last_chunk()?;
        let mut rest = head.strip_prefix(MAGIC)?;
        let [offset, synced, first] = [(); 3].map(|()| rest.get_u64());
        let valid = crc32fast::hash(head).to_be_bytes() == *checksum && offset == at;
        let [count, plain_length, length, checksum] = [(); 4].map(|()| rest.get_u32());
        let valid = valid && count > 0 && first.checked_add(count.into()).is_some();
        valid.then_some(Block { offset, synced, first, count, plain_length, length, checksum })
    }

    /// The blocks of a file whose heads are whole. It reads only the heads, unless one is damaged.
    pub fn list(file: &mut impl ReadAt) -> io::Result<Vec<Block>> {
        let mut blocks = Vec::new();
        while let Some(block) = Block::next(file, blocks.last().map_or(0, Block::end))? {
            blocks.push(block);
        }
        Ok(blocks)
    }

    /// The first whole head from `from` on.
    pub fn next(file: &mut impl ReadAt, from: u64) -> io::Result<Option<Block>> {
        if let Some(block) = file.bytes_at(from, HEAD)?.and_then(|head| Block::parse(&head, from)) {
            return Ok(Some(block));
        }
        let length = file.length()?;
        for start in (from..length).step_by(PAGE) {
            let size = (length - start).min((PAGE + HEAD) as u64) as usize;
            let bytes = file.bytes_at(start, size)?.unwrap_or_default();
            let mut marks = memchr::memmem::find_iter(&bytes, MAGIC);
            if let Some(block) = marks.find_map(|at| Block::parse(&bytes[at..], start + at as u64))
            {
                return Ok(Some(block));
            }
        }
        Ok(None)
    }

    /// The heights and the bytes of a file that starts with `blocks`, if they are consecutive.
    pub fn span(blocks: &[Block]) -> Option<(Range<Height>, u64)> {
        let (first, last) = blocks.first().zip(blocks.last())?;
        let is_whole = first.offset == 0 && blocks.is_sorted_by(|a, b| a.next_height() == b.first);
        is_whole.then(|| (first.first..last.next_height(), last.end()))
    }

    /// Where the next block starts, unless the file was synced between them.
    pub fn end(&self) -> u64 {
        self.offset + HEAD as u64 + u64::from(self.length)
    }

    /// The height after this block's last.
    pub fn next_height(&self) -> Height {
        self.first.saturating_add(self.count.into())
    }

    pub fn unchecked_body(&self, file: &mut impl ReadAt) -> io::Result<Option<Vec<u8>>> {
        file.bytes_at(self.offset + HEAD as u64, self.length as usize)
    }

    /// The compressed commits, unless they are damaged.
    pub fn body(&self, file: &mut impl ReadAt) -> io::Result<Option<Vec<u8>>> {
        Ok(self.unchecked_body(file)?.filter(|body| crc32fast::hash(body) == self.checksum))
    }

    /// The commits, unless they are damaged.
    pub fn run(&self, file: &mut impl ReadAt) -> io::Result<Option<Run>> {
        let decode = |body: Vec<u8>| {
            codec::decode(&zstd::bulk::decompress(&body, self.plain_length as usize).ok()?).ok()
        };
        Ok(self.body(file)?.and_then(decode).map(|commits| Run::new(self.first, commits)))
    }
}
