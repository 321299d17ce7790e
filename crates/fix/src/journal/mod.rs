//! A session's state on disk: a mark, a snapshot, and then the changes of each batch.
//!
//! The mark says how much of the file has been synced, and so may have been acted on. Only what
//! lies past it can be a write that a crash has torn. Anything wrong before it is damage.

mod format1;

use crate::state::{Change, State};
use anyhow::{Context, Result, ensure};
use harbourline_types::codec;
use serde::de::DeserializeOwned;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const MAGIC: &[u8] = b"harbourline fix 2\n";
/// A frame starts with its length, and a part of its hash.
const HEADER: usize = 16;
const MARK_BYTES: usize = HEADER + size_of::<u64>();
/// The file is rewritten once it is this much longer than twice its snapshot.
const SLACK_BYTES: usize = 16 << 20;
const DAMAGED: &str = "it is damaged, so orders would be forgotten and fills reported twice. \
    Cancel the account's orders, reconcile from a statement, and delete the file";

pub struct Journal {
    path: PathBuf,
    file: File,
    length: usize,
    rewrite_at: usize,
}

impl Journal {
    /// The state that the file holds, if there is a file.
    pub fn read(path: &Path) -> Result<Option<State>> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => bytes?,
        };
        if let Some(frames) = bytes.strip_prefix(format1::MAGIC) {
            return format1::read(frames).map(Some);
        }
        let mut rest = bytes.strip_prefix(MAGIC).context("it is no journal of this version")?;
        let mark = take_frame(&mut rest).and_then(|mark| mark.try_into().ok());
        let synced = u64::from_le_bytes(mark.context(DAMAGED)?);
        let state = replay(&mut rest, State::apply)?;
        ensure!((bytes.len() - rest.len()) as u64 >= synced, DAMAGED);
        Ok(Some(state))
    }

    /// Replaces the file with one that holds `state`.
    pub fn create(path: &Path, state: &State) -> Result<Journal> {
        let (draft, snapshot) = (path.with_extension("new"), frame(&codec::encode(state)));
        let length = MAGIC.len() + MARK_BYTES + snapshot.len();
        let mut file = File::create(&draft)?;
        file.write_all(&[MAGIC, &mark(length), &snapshot].concat())?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        File::open(path.parent().unwrap_or(path))?.sync_all()?;
        Ok(Journal { path: path.into(), file, length, rewrite_at: 2 * length + SLACK_BYTES })
    }

    /// Makes all of `changes` durable, or none. `state` already has them.
    pub fn append(&mut self, changes: &[Change], state: &State) -> Result<()> {
        let frame = frame(&codec::encode(changes));
        self.length += frame.len();
        if self.length > self.rewrite_at {
            return Journal::create(&self.path, state).map(|new| *self = new);
        }
        self.file.write_all(&frame)?;
        self.file.sync_data()?;
        // The next sync takes the mark along. It lies within one sector, so it is never torn.
        Ok(self.file.write_all_at(&mark(self.length), MAGIC.len() as u64)?)
    }
}

/// A snapshot with the batches that follow it, up to the first frame that is not whole.
fn replay<S: DeserializeOwned, C: DeserializeOwned>(
    rest: &mut &[u8],
    apply: impl Fn(&mut S, C),
) -> Result<S> {
    let mut state = codec::decode(take_frame(rest).context(DAMAGED)?)?;
    while let Some(frame) = take_frame(rest) {
        codec::decode::<Vec<C>>(frame)?.into_iter().for_each(|change| apply(&mut state, change));
    }
    Ok(state)
}

fn mark(synced: usize) -> Vec<u8> {
    frame(&(synced as u64).to_le_bytes())
}

fn frame(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u64).to_le_bytes(), &blake3::hash(body).as_bytes()[..8], body].concat()
}

fn take_frame<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::try_from(u64::from_le_bytes(*rest.first_chunk()?)).ok()?;
    let (whole, later) = rest.split_at_checked(length.checked_add(HEADER)?)?;
    let body = Some(&whole[HEADER..]).filter(|body| frame(body) == whole)?;
    *rest = later;
    Some(body)
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{Digest, PublicKey};

    /// A journal's bytes after one batch, and after a second.
    fn written(path: &Path) -> [Vec<u8>; 2] {
        let state = State::new(Digest::ZERO, PublicKey([1; 32]));
        let mut journal = Journal::create(path, &state).unwrap();
        [vec![Change::Expecting(2)], vec![Change::Expecting(3), Change::Expecting(4)]].map(
            |batch| {
                journal.append(&batch, &state).unwrap();
                fs::read(path).unwrap()
            },
        )
    }

    fn next_in(path: &Path, bytes: &[u8]) -> Option<u64> {
        fs::write(path, bytes).unwrap();
        Some(Journal::read(path).ok()??.next_in)
    }

    #[test]
    fn a_torn_batch_is_dropped_whole() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("a.journal");
        let [first, second] = written(&path);
        let batch = &second[first.len()..];
        for cut in 0..batch.len() {
            assert_eq!(next_in(&path, &[&first, &batch[..cut]].concat()), Some(2));
            let zeros = vec![0; batch.len() - cut];
            assert_eq!(next_in(&path, &[&first, &batch[..cut], &zeros].concat()), Some(2));
        }
        assert_eq!(next_in(&path, &[&first, batch].concat()), Some(4));
    }

    #[test]
    fn any_flipped_bit_or_lost_end_of_what_was_synced_is_an_error() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("a.journal");
        let [_, bytes] = written(&path);
        assert_eq!(next_in(&path, &bytes), Some(4));
        for at in 0..bytes.len() {
            assert_eq!(next_in(&path, &bytes[..at]), None, "cut at {at}");
            for bit in 0..8 {
                let mut damaged = bytes.clone();
                damaged[at] ^= 1 << bit;
                assert_eq!(next_in(&path, &damaged), None, "byte {at}, bit {bit}");
            }
        }
    }
}
