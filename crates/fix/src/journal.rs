//! A session's state on disk: a snapshot, and then the changes of each batch.

use crate::state::{Change, State};
use anyhow::{Context, Result, ensure};
use harbourline_types::codec;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

const MAGIC: &[u8] = b"harbourline fix 1\n";
/// A frame starts with its length, and a part of its hash.
const HEADER: usize = 16;
/// The file is rewritten once it is this much longer than twice its snapshot.
const SLACK_BYTES: usize = 16 << 20;

pub struct Journal {
    path: PathBuf,
    file: File,
    room: usize,
}

impl Journal {
    /// The state that the file holds, if there is a file.
    pub fn read(path: &Path) -> Result<Option<State>> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => bytes?,
        };
        let mut rest = bytes.strip_prefix(MAGIC).context("it is no journal of this version")?;
        let mut state: State = codec::decode(take_frame(&mut rest)?.context("it is damaged")?)?;
        while let Some(frame) = take_frame(&mut rest)? {
            codec::decode::<Vec<Change>>(frame)?.into_iter().for_each(|change| state.apply(change));
        }
        Ok(Some(state))
    }

    /// Replaces the file with one that holds `state`.
    pub fn create(path: &Path, state: &State) -> Result<Journal> {
        let (draft, snapshot) = (path.with_extension("new"), frame(&codec::encode(state)));
        let mut file = File::create(&draft)?;
        file.write_all(&[MAGIC, &snapshot].concat())?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        File::open(path.parent().unwrap_or(path))?.sync_all()?;
        Ok(Journal { path: path.into(), file, room: snapshot.len() + SLACK_BYTES })
    }

    /// Makes all of `changes` durable, or none. `state` already has them.
    pub fn append(&mut self, changes: &[Change], state: &State) -> Result<()> {
        let frame = frame(&codec::encode(changes));
        let Some(room) = self.room.checked_sub(frame.len()) else {
            return Journal::create(&self.path, state).map(|new| *self = new);
        };
        self.room = room;
        self.file.write_all(&frame)?;
        Ok(self.file.sync_data()?)
    }
}

fn frame(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u64).to_le_bytes(), &blake3::hash(body).as_bytes()[..8], body].concat()
}

/// `None` at the end, or at a last frame that a crash has torn.
fn take_frame<'a>(rest: &mut &'a [u8]) -> Result<Option<&'a [u8]>> {
    let Some(length) = rest.first_chunk().map(|length| u64::from_le_bytes(*length)) else {
        return Ok(None);
    };
    let Some((whole, later)) = rest.split_at_checked((length as usize).saturating_add(HEADER))
    else {
        return Ok(None);
    };
    if frame(&whole[HEADER..]) != whole {
        ensure!(later.is_empty() || length == 0, "it is damaged before its end");
        return Ok(None);
    }
    *rest = later;
    Ok(Some(&whole[HEADER..]))
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{Digest, PublicKey};

    #[test]
    fn a_torn_batch_is_dropped_whole_and_earlier_damage_is_an_error() {
        let dir = tempfile::tempdir().unwrap();
        let (path, state) =
            (dir.path().join("a.journal"), State::new(Digest::ZERO, PublicKey([1; 32])));
        let mut journal = Journal::create(&path, &state).unwrap();
        journal.append(&[Change::Expecting(2)], &state).unwrap();
        let first = fs::read(&path).unwrap().len();
        journal.append(&[Change::Expecting(3), Change::Expecting(4)], &state).unwrap();
        let mut bytes = fs::read(&path).unwrap();
        for end in first..=bytes.len() {
            fs::write(&path, &bytes[..end]).unwrap();
            let expected = if end == bytes.len() { 4 } else { 2 };
            assert_eq!(Journal::read(&path).unwrap().unwrap().next_in, expected);
        }
        bytes[first - 1] ^= 1;
        fs::write(&path, bytes).unwrap();
        assert!(Journal::read(&path).is_err());
    }
}
