//! A session's state on disk: a mark, a snapshot, and then the changes of each batch.
//!
//! The mark says how much of the file has been synced, and so may have been acted on. Only what
//! lies past it can be a write that a crash has torn. Anything wrong before it is damage. A power cut
//! can leave the mark one batch behind, so what is past it must also look torn to be dropped.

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
/// The least that a disk writes at once.
const SECTOR: usize = 512;
/// A batch's last byte, which no flipped bit turns into the zero of a byte that was never written.
const END: u8 = 0xff;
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
        let state = replay(&mut rest, |(changes, _): (_, u8)| changes, State::apply)?;
        let whole = bytes.len() - rest.len();
        ensure!(whole as u64 >= synced && is_torn(rest, whole), DAMAGED);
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
        let frame = frame(&codec::encode(&(changes, END)));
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
fn replay<S: DeserializeOwned, B: DeserializeOwned, C>(
    rest: &mut &[u8],
    changes_of: impl Fn(B) -> Vec<C>,
    apply: impl Fn(&mut S, C),
) -> Result<S> {
    let mut state = codec::decode(take_frame(rest).context(DAMAGED)?)?;
    while let Some(frame) = take_frame(rest) {
        changes_of(codec::decode(frame)?).into_iter().for_each(|change| apply(&mut state, change));
    }
    Ok(state)
}

/// Whether `tail`, which starts at `offset` with no sound frame, is what a crash leaves of a write:
/// it is cut short, or has zeros at its end or in place of a sector.
fn is_torn(tail: &[u8], offset: usize) -> bool {
    let is_blank = |bytes: &[u8]| bytes.iter().all(|byte| *byte == 0);
    let in_first_sector = SECTOR - offset % SECTOR;
    let Some((length, later)) = tail.split_first_chunk() else { return true };
    let Some((hash, body)) = later.split_first_chunk::<8>() else { return true };
    if is_blank(&tail[..in_first_sector.min(tail.len())]) {
        return true;
    }
    // If the batch is all there, its length is what is wrong.
    let mut hasher = blake3::Hasher::new();
    let mut runs = body.split_inclusive(|byte| *byte == END);
    if runs.any(|run| hasher.update(run).finalize().as_bytes().starts_with(hash)) {
        return false;
    }
    let end = usize::try_from(u64::from_le_bytes(*length)).unwrap_or(usize::MAX);
    tail.get(..end.saturating_add(HEADER)).is_none_or(|batch| {
        let later_sectors = batch.get(in_first_sector..).unwrap_or_default();
        batch.ends_with(&[0]) || later_sectors.chunks(SECTOR).any(is_blank)
    })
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
    fn a_flipped_bit_past_a_mark_that_a_power_cut_left_behind_is_no_tear() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("a.journal");
        let [first, second] = written(&path);
        let batch = &second[first.len()..];
        for torn_next in [&[], &batch[..HEADER], &[0; SECTOR][..]] {
            let bytes = [&first, batch, torn_next].concat();
            assert_eq!(next_in(&path, &bytes), Some(4));
            for (at, bit) in (0..8 * batch.len()).map(|n| (first.len() + n / 8, n % 8)) {
                let mut damaged = bytes.clone();
                damaged[at] ^= 1 << bit;
                assert_eq!(next_in(&path, &damaged), None, "byte {at}, bit {bit}");
            }
        }
    }

    #[test]
    fn a_batch_that_lacks_any_one_sector_is_torn() {
        let dir = tempfile::tempdir().unwrap();
        let (path, state) = (dir.path().join("a"), State::new(Digest::ZERO, PublicKey([1; 32])));
        let mut journal = Journal::create(&path, &state).unwrap();
        let first = fs::read(&path).unwrap();
        journal.append(&vec![Change::Expecting(2); 2 * SECTOR], &state).unwrap();
        let bytes = [&first, &fs::read(&path).unwrap()[first.len()..]].concat();
        for start in (0..bytes.len()).step_by(SECTOR) {
            let mut torn = bytes.clone();
            torn[start.max(first.len())..bytes.len().min(start + SECTOR)].fill(0);
            assert_eq!(next_in(&path, &torn), Some(1), "sector at {start}");
        }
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
