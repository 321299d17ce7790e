//! Checkpoints (K3), one file each: a checksum, a length, a [`Table`], and then the chunks.

use crate::Room;
use crate::directory::Owner;
use crate::error::{At, Result, StoreError};
use crate::files::{self, Draft};
use bytes::Bytes;
use harbourline_types::{codec, io::SavedCheckpoint};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

pub const DIRECTORY: &str = "checkpoints";
const EXTENSION: &str = "checkpoint";
/// The table's checksum and length.
const HEAD: usize = 8;
/// The file of chunks that are set aside, and the room before them: the table of about 700.
const STAGED: &str = "staged";
const ROOM: u64 = 32 << 10;
/// Those chunks leave as much free as they take, up to this, for the log that is written meanwhile.
const MOST_LEFT_FREE: u64 = 64 << 20;

#[derive(Clone, Serialize, Deserialize)]
struct Table {
    id: u64,
    manifest: Bytes,
    chunks: Vec<Extent>,
    log_from: u64,
    /// Another member's file has a true state, but `log_from` is of that member's log.
    owner: Option<Owner>,
}

impl Table {
    /// Lists a chunk that follows the last.
    fn push(&mut self, chunk: &[u8]) {
        let offset = self.chunks.last().map_or(0, |last| last.offset + last.length as u64);
        self.chunks.push(Extent { offset, length: chunk.len(), checksum: crc32fast::hash(chunk) });
    }

    /// The start of the file.
    fn head(&self) -> Vec<u8> {
        let encoded = codec::encode(self);
        let sums = [crc32fast::hash(&encoded), encoded.len() as u32].map(u32::to_be_bytes);
        [sums.as_flattened(), &encoded].concat()
    }

    /// The table for a file whose chunks begin at `start`. The offsets depend on the table's
    /// length and the length on the offsets, which may take a few tries to agree, or never does.
    fn fitted_before(&self, start: u64) -> Option<Table> {
        let mut length = self.head().len() as u64;
        for _ in 0..4 {
            let (mut moved, gap) = (self.clone(), start.checked_sub(length)?);
            moved.chunks.iter_mut().for_each(|extent| extent.offset += gap);
            if std::mem::replace(&mut length, moved.head().len() as u64) == length {
                return Some(moved);
            }
        }
        None
    }
}

/// Where a chunk lies, counting from the end of the table.
#[derive(Clone, Serialize, Deserialize)]
struct Extent {
    offset: u64,
    length: usize,
    checksum: u32,
}

/// A checkpoint's file, open for reading.
struct Opened {
    file: File,
    table: Table,
    start: u64,
}

impl Opened {
    /// `None` if the table is damaged.
    fn new(path: &Path, id: u64) -> io::Result<Option<Opened>> {
        let file = File::open(path)?;
        let mut head = Vec::new();
        if (&file).take(HEAD as u64).read_to_end(&mut head)? < HEAD {
            return Ok(None);
        }
        let mut head = head.as_slice();
        let (checksum, length) = (bytes::Buf::get_u32(&mut head), bytes::Buf::get_u32(&mut head));
        let table = files::read_surely_at(&file, HEAD as u64, length as usize)?
            .filter(|table| crc32fast::hash(table) == checksum)
            .and_then(|table| codec::decode::<Table>(&table).ok())
            .filter(|table| table.id == id);
        Ok(table.map(|table| Opened { file, table, start: HEAD as u64 + u64::from(length) }))
    }

    fn chunk(&self, index: usize) -> io::Result<Option<Bytes>> {
        let Some(extent) = self.table.chunks.get(index) else { return Ok(None) };
        let chunk = files::read_surely_at(&self.file, self.start + extent.offset, extent.length)?;
        Ok(chunk.filter(|chunk| crc32fast::hash(chunk) == extent.checksum).map(Bytes::from))
    }

    fn whole(&self) -> io::Result<Option<SavedCheckpoint>> {
        let Table { id, manifest, chunks, log_from, .. } = self.table.clone();
        let chunks: io::Result<Option<_>> = (0..chunks.len()).map(|i| self.chunk(i)).collect();
        Ok(chunks?.map(|chunks| SavedCheckpoint { id, manifest, chunks, log_from }))
    }
}

/// The checkpoints of one data directory.
pub struct Checkpoints {
    directory: PathBuf,
    pub owner: Owner,
    /// Oldest first.
    kept: Vec<Opened>,
    staged: Option<(Table, Draft)>,
    /// The last that did not fit.
    left_out: Option<u64>,
}

fn remove_staged(directory: &Path) -> Result<()> {
    let path = directory.join(STAGED);
    fs::remove_file(&path).or_else(files::unless_gone).at(&path)
}

fn room_at(directory: &Path) -> Room {
    Room::at(directory).map_or(Room::default(), |[bytes, _]| bytes)
}

/// Whether a file may get `more` bytes than those `written`.
fn check_fit(room: Room, more: u64, written: u64) -> io::Result<()> {
    let fits = room.may_hold(more + (written + more).min(MOST_LEFT_FREE));
    if fits { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
}

impl Checkpoints {
    /// Also returns the newest whole checkpoint, and whether a newer one was damaged.
    pub fn open(data: &Path, owner: Owner) -> Result<(Checkpoints, Option<SavedCheckpoint>, bool)> {
        let directory = data.join(DIRECTORY);
        files::make_directory(&directory)?;
        remove_staged(&directory)?;
        // The last run may have died between a rename and its sync.
        files::sync_directory(&directory)?;
        let (mut kept, mut newest, mut damaged) = (Vec::new(), None, false);
        for id in files::numbers(&directory, EXTENSION)?.into_iter().rev() {
            let path = files::numbered(&directory, id, EXTENSION);
            let opened = Opened::new(&path, id).at(&path)?;
            if opened.as_ref().is_some_and(|it| it.table.owner.is_some_and(|it| it != owner)) {
                files::set_aside(&path)?;
                continue;
            }
            if newest.is_none() {
                newest = opened.as_ref().map_or(Ok(None), Opened::whole).at(&path)?;
                damaged |= newest.is_none();
            }
            kept.extend(opened.filter(|_| newest.is_some()));
        }
        kept.reverse();
        Ok((Checkpoints { directory, owner, kept, staged: None, left_out: None }, newest, damaged))
    }

    /// Durably saves a checkpoint, and deletes all others but the one before.
    pub fn save(&mut self, checkpoint: &SavedCheckpoint) -> Result<()> {
        let SavedCheckpoint { id, manifest, chunks, log_from } = checkpoint.clone();
        let mut table =
            Table { id, manifest, chunks: Vec::new(), log_from, owner: Some(self.owner) };
        chunks.iter().for_each(|chunk| table.push(chunk));
        self.write_whole(&table, chunks.iter().cloned().map(Ok))?;
        self.keep(table)
    }

    /// Sets aside the next chunk of checkpoint `id`, where it will lie once that is saved.
    pub fn stage(&mut self, id: u64, chunk: &[u8]) -> Result<()> {
        self.unless_full(id, |this| this.stage_within(id, chunk, room_at)).map(drop)
    }

    fn stage_within(&mut self, id: u64, chunk: &[u8], room: impl Fn(&Path) -> Room) -> Result<()> {
        let (mut table, mut draft) = self.take_staged(id)?;
        check_fit(room(&self.directory), chunk.len() as u64, draft.end).at(&self.directory)?;
        table.push(chunk);
        draft.append(chunk)?;
        self.staged = Some((table, draft));
        Ok(())
    }

    /// The log has all that a member's own checkpoint has, so one that does not fit is left out (K3). Says whether `step` was done.
    fn unless_full(&mut self, id: u64, step: impl FnOnce(&mut Self) -> Result<()>) -> Result<bool> {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        if self.left_out == Some(id) {
            return Ok(false);
        }
        match step(self) {
            Err(StoreError::Io(_, error))
                if matches!(error.kind(), StorageFull | QuotaExceeded) =>
            {
                tracing::warn!(
                    checkpoint = id,
                    "the disk has no room for a checkpoint, so the log goes on growing"
                );
                self.left_out = Some(id);
                remove_staged(&self.directory).map(|()| false)
            }
            done => done.map(|()| true),
        }
    }

    /// As [`Self::save`], with the chunks set aside. Says whether they fitted.
    pub fn save_staged(&mut self, id: u64, manifest: Bytes, log_from: u64) -> Result<bool> {
        self.unless_full(id, |this| this.publish_staged(id, manifest, log_from))
    }

    /// They are copied only if the table does not fit before them.
    fn publish_staged(&mut self, id: u64, manifest: Bytes, log_from: u64) -> Result<()> {
        let (mut table, draft) = self.take_staged(id)?;
        (table.manifest, table.log_from) = (manifest, log_from);
        if let Some(fitted) = table.fitted_before(ROOM) {
            draft.write_at(&fitted.head(), 0)?;
            draft.publish(&files::numbered(&self.directory, id, EXTENSION))?;
            return self.keep(fitted);
        }
        check_fit(room_at(&self.directory), draft.end, 0).at(&self.directory)?;
        let read = |at: &Extent| draft.read_at(ROOM + at.offset, at.length).map(Bytes::from);
        self.write_whole(&table, table.chunks.iter().map(read))?;
        remove_staged(&self.directory)?;
        self.keep(table)
    }

    fn take_staged(&mut self, id: u64) -> Result<(Table, Draft)> {
        if let Some(staged) = self.staged.take().filter(|(table, _)| table.id == id) {
            return Ok(staged);
        }
        let draft = Draft::create(self.directory.join(STAGED), ROOM)?;
        Ok((
            Table {
                id,
                manifest: Bytes::new(),
                chunks: Vec::new(),
                log_from: 0,
                owner: Some(self.owner),
            },
            draft,
        ))
    }

    fn write_whole(
        &self,
        table: &Table,
        chunks: impl Iterator<Item = Result<Bytes>>,
    ) -> Result<()> {
        let path = files::numbered(&self.directory, table.id, EXTENSION);
        files::replace(&path, [Ok(table.head().into())].into_iter().chain(chunks))
    }

    /// Opens the checkpoint just written, and deletes all others but the one before.
    fn keep(&mut self, table: Table) -> Result<()> {
        let (id, start) = (table.id, table.head().len() as u64);
        let path = files::numbered(&self.directory, id, EXTENSION);
        let file = File::open(&path).at(&path)?;
        let before = self.kept.drain(..).rfind(|opened| opened.table.id != id);
        self.kept.extend(before.into_iter().chain([Opened { file, table, start }]));
        self.remove_others()
    }

    /// Deletes the files that are too old or damaged.
    pub fn remove_others(&self) -> Result<()> {
        for id in files::numbers(&self.directory, EXTENSION)? {
            if self.find(id).is_none() {
                let path = files::numbered(&self.directory, id, EXTENSION);
                fs::remove_file(&path).at(&path)?;
            }
        }
        Ok(())
    }

    /// One chunk, unless it is gone or damaged.
    pub fn chunk(&self, id: u64, index: u32) -> Result<Option<Bytes>> {
        let read = self.find(id).map_or(Ok(None), |opened| opened.chunk(index as usize));
        files::unless_unreadable(read).at(&self.directory)
    }

    fn find(&self, id: u64) -> Option<&Opened> {
        self.kept.iter().find(|opened| opened.table.id == id)
    }
}

#[test]
fn a_checkpoint_that_would_fill_the_disk_is_left_out_and_the_next_is_saved() {
    let data = tempfile::tempdir().unwrap();
    let mut checkpoints = Checkpoints::open(data.path(), Owner::ZERO).unwrap().0;
    let chunk = [7; 100 << 10];
    let mut is_saved = |id, free: u64| {
        let room = |directory: &Path| {
            let staged = fs::metadata(directory.join(STAGED)).unwrap().len();
            Room { total: 1 << 30, free: free.checked_sub(staged).expect("it has filled the disk") }
        };
        for _ in 0..10 {
            checkpoints.unless_full(id, |it| it.stage_within(id, &chunk, room)).unwrap();
        }
        let is_saved = checkpoints.save_staged(id, Bytes::new(), 0).unwrap();
        assert!(!checkpoints.directory.join(STAGED).exists());
        (is_saved, files::numbers(&checkpoints.directory, EXTENSION).unwrap())
    };
    assert_eq!(is_saved(1, 3 << 20), (true, vec![1]));
    assert_eq!([is_saved(2, 500 << 10), is_saved(3, 1 << 20)], [(); 2].map(|()| (false, vec![1])));
    assert_eq!(is_saved(4, 3 << 20), (true, vec![1, 4]));
}
