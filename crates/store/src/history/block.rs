//! History's unit on disk: consecutive commits, compressed together under a fixed-size head.

use super::catalog::Run;
use crate::direct::PAGE;
use crate::files::ReadAt;
use bytes::{Buf, BufMut, Bytes};
use harbourline_types::Height;
use harbourline_types::io::{Method, Pack};
use std::io;
use std::ops::Range;

/// Bytes of new commits that are compressed together.
pub const BLOCK: usize = 256 << 10;
/// A head starts with this and its method's digit.
const MAGIC: &[u8; 3] = b"HLh";
const METHODS: [Method; 2] = [Method::Quick, Method::Tight];
const HEAD: usize = 48;

/// Describes one block of a file.
#[derive(Clone, Copy)]
pub struct Block {
    /// Where the head starts.
    pub offset: u64,
    /// How much of the file was durable when this block was written.
    pub synced: u64,
    pub first: Height,
    pub method: Method,
    count: u32,
    plain_length: u32,
    length: u32,
    checksum: u32,
}

impl Block {
    /// The head of `pack`, which has no place yet, and its body.
    pub fn of(first: Height, Pack { method, count, plain_length, body }: Pack) -> (Block, Bytes) {
        let (length, checksum) = (body.len() as u32, crc32fast::hash(&body));
        (Block { offset: 0, synced: 0, first, method, count, plain_length, length, checksum }, body)
    }

    pub fn placed(self, offset: u64, synced: u64) -> Block {
        Block { offset, synced, ..self }
    }

    /// The bytes to write at its place.
    pub fn with_body(&self, body: &[u8]) -> Vec<u8> {
        let Block { offset, synced, first, method, count, plain_length, length, checksum } = *self;
        let mut bytes = Vec::with_capacity(HEAD + body.len());
        bytes.put_slice(MAGIC);
        bytes.put_u8(b'1' + method as u8);
        [offset, synced, first].into_iter().for_each(|field| bytes.put_u64(field));
        [count, plain_length, length, checksum].into_iter().for_each(|field| bytes.put_u32(field));
        bytes.put_u32(crc32fast::hash(&bytes));
        bytes.put_slice(body);
        bytes
    }

    fn parse(bytes: &[u8], at: u64) -> Option<Block> {
        let (head, checksum) = bytes.get(..HEAD)?.split_last_chunk()?;
        let mut rest = head.strip_prefix(MAGIC)?;
        let method = *METHODS.get(usize::from(rest.get_u8().checked_sub(b'1')?))?;
        let [offset, synced, first] = [(); 3].map(|()| rest.get_u64());
        let valid = crc32fast::hash(head).to_be_bytes() == *checksum && offset == at;
        let [count, plain_length, length, checksum] = [(); 4].map(|()| rest.get_u32());
        let valid = valid && count > 0 && first.checked_add(count.into()).is_some();
        valid.then_some(Block {
            offset,
            synced,
            first,
            method,
            count,
            plain_length,
            length,
            checksum,
        })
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

    pub fn pack(&self, file: &mut impl ReadAt) -> io::Result<Option<Pack>> {
        let Block { method, count, plain_length, .. } = *self;
        Ok(self.body(file)?.map(|body| Pack { method, count, plain_length, body: body.into() }))
    }

    /// The commits, unless they are damaged.
    pub fn run(&self, file: &mut impl ReadAt) -> io::Result<Option<Run>> {
        let commits = self.pack(file)?.as_ref().and_then(harbourline_pack::unpack);
        Ok(commits.map(|commits| Run::new(self.first, commits)))
    }
}
