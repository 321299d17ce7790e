//! Keeps what is whole of a file, in files that hold just what their names say.

use super::UNREAD;
use super::block::Block;
use super::catalog::ClosedFile;
use crate::direct::{DirectReader, PAGE};
use crate::error::{At, Result, StoreError};
use crate::files::{self, Name, ReadAt};
use crate::unread::patiently;
use harbourline_types::Height;
use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};

/// Enough for several small blocks, and little beside a large one.
pub const READ_AHEAD: usize = 16 << 10;
const DRAFT: &str = "salvaged";

/// Closes a file that an earlier run left open. Its last writes may be torn, or be only in the page
/// cache. A file of disk version 1 may also have gaps.
pub fn close(path: &Path, first: Height) -> Result<Vec<ClosedFile>> {
    if let Err(error) = patiently(|| File::open(path), |opened| opened.is_err()) {
        tracing::warn!(file = %path.display(), %error, "a history file cannot be opened, and has been renamed to .unread");
        return files::rename(path, &unread_name(path, first)).map(|()| Vec::new());
    }
    let is_unread = |result: &Result<_>| matches!(result, Err(StoreError::Corrupt { .. }));
    let closed = patiently(|| close_if_readable(path), is_unread);
    if !is_unread(&closed) {
        return closed;
    }
    let (mut reader, blocks) = whole_blocks(path)?;
    let pieces = pieces(path, &mut reader, &blocks);
    let pieces = if is_unread(&pieces) { Vec::new() } else { pieces? };
    tracing::warn!(file = %path.display(), "a history file cannot all be read, and has been renamed to .unread");
    files::rename(path, &unread_name(path, first)).map(|()| pieces)
}

/// An earlier start may have set aside a longer file with the same first height.
fn unread_name(path: &Path, first: Height) -> PathBuf {
    let directory = path.parent().unwrap_or(path);
    let names = [None].into_iter().chain((1..).map(Some)).map(|copy| Name(first, copy));
    names.map(|name| name.path(directory, UNREAD)).find(|it| !it.exists()).expect("some are free")
}

/// Gives [`StoreError::Corrupt`], and leaves the file, if a page that matters cannot be read.
pub fn close_if_readable(path: &Path) -> Result<Vec<ClosedFile>> {
    File::open(path).and_then(|file| file.sync_data()).at(path)?;
    let (mut reader, blocks) = whole_blocks(path)?;
    match Block::span(&blocks).filter(|(_, bytes)| reader.length().is_ok_and(|all| all == *bytes)) {
        Some((heights, bytes)) => {
            let closed = ClosedFile::beside(path, heights, bytes);
            files::rename(path, &closed.path).map(|()| vec![closed])
        }
        None if reader.has_failed => {
            let offset = blocks.last().map_or(0, Block::end);
            Err(StoreError::Corrupt { path: path.into(), offset })
        }
        None => match (replace(path, &mut reader, &blocks), Block::span(&blocks)) {
            (Err(StoreError::Io(_, error)), Some(span)) if files::is_full(&error) => {
                cut(path, span)
            }
            (replaced, _) => replaced,
        },
    }
}

/// Cuts off a torn end where there is no room for a copy. That writes its last page again (K4).
fn cut(path: &Path, (heights, bytes): (Range<Height>, u64)) -> Result<Vec<ClosedFile>> {
    let draft = path.with_file_name(DRAFT);
    fs::remove_file(&draft).or_else(files::unless_gone).at(&draft)?;
    let file = File::options().write(true).open(path).at(path)?;
    file.set_len(bytes).and_then(|()| file.sync_all()).at(path)?;
    let closed = ClosedFile::beside(path, heights, bytes);
    files::rename(path, &closed.path).map(|()| vec![closed])
}

fn whole_blocks(path: &Path) -> Result<(DirectReader, Vec<Block>)> {
    let mut reader = DirectReader::open(path, READ_AHEAD).at(path)?;
    let listed = Block::list(&mut reader).at(path)?;
    let (synced, mut blocks) = (listed.last().map_or(0, |block| block.synced), Vec::new());
    // What follows a torn write goes too, so that the replay of the log can write it all again.
    for block in listed {
        let end = blocks.last().map_or(0, Block::end).max(synced);
        let is_next = [end, end.next_multiple_of(PAGE as u64)].contains(&block.offset);
        if block.offset >= synced && !(is_next && block.body(&mut reader).at(path)?.is_some()) {
            break;
        }
        blocks.push(block);
    }
    Ok((reader, blocks))
}

/// Puts a file for each run of `blocks` in the place of the file that has them.
pub fn replace(
    path: &Path,
    reader: &mut DirectReader,
    blocks: &[Block],
) -> Result<Vec<ClosedFile>> {
    let pieces = pieces(path, reader, blocks)?;
    if pieces.iter().all(|piece| piece.path != path) {
        fs::remove_file(path).at(path)?;
    }
    Ok(pieces)
}

/// Writes a file for each run of `blocks`, beside the file that has them.
pub fn pieces(path: &Path, reader: &mut DirectReader, blocks: &[Block]) -> Result<Vec<ClosedFile>> {
    let draft = path.with_file_name(DRAFT);
    let runs = blocks.chunk_by(|block, next| block.next_height() == next.first);
    runs.map(|run| copy(path, reader, run, &draft)).collect()
}

/// Writes one or more blocks of consecutive commits to a new file, beside `draft`.
pub fn copy(
    from: &Path,
    reader: &mut DirectReader,
    run: &[Block],
    draft: &Path,
) -> Result<ClosedFile> {
    let read = |block: &Block| {
        let corrupt = || StoreError::Corrupt { path: from.into(), offset: block.offset };
        let had_failed = std::mem::take(&mut reader.has_failed);
        let body = block.unchecked_body(reader).at(from)?;
        // A page that could be read a moment ago may fail now, and its zeros must not be copied.
        let is_whole = !reader.has_failed || block.body(reader).at(from)?.is_some();
        reader.has_failed |= had_failed;
        Ok((*block, body.filter(|_| is_whole).ok_or_else(corrupt)?.into()))
    };
    ClosedFile::write(draft, run[0].first..run[run.len() - 1].next_height(), run.iter().map(read))
}

#[cfg(test)]
mod tests {
    use crate::History;
    use crate::direct::FAILING;
    use std::io::Write;

    #[test]
    fn a_page_that_fails_between_two_reads_stops_no_start_and_loses_nothing() {
        let commit = |seed: u8| {
            let block = |n: u8| harbourline_types::Digest::of(&[seed, n]).0;
            (0..=255).flat_map(block).cycle().take(20_000).collect::<bytes::Bytes>()
        };
        for good in 0.. {
            let data = tempfile::tempdir().unwrap();
            let mut history = History::open(data.path(), None).unwrap();
            for height in 1..=3 {
                history
                    .append(height.into(), commit(height))
                    .and_then(|()| history.sync())
                    .unwrap();
            }
            let path = history.open.as_ref().unwrap().path.clone();
            std::fs::File::options().append(true).open(path).unwrap().write_all(b"torn").unwrap();
            FAILING.set(good..good + 2);
            let held = History::open(data.path(), None).unwrap().lookup().read(1, 9, u32::MAX);
            assert!(held == [1, 2, 3].map(commit), "{good}");
            if FAILING.take().start > 0 {
                return assert!(good > 2);
            }
        }
    }
}
