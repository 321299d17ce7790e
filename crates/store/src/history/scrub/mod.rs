//! Reads all of history again and again, gently, so that damage is found while other members still
//! have their copies (K5). It also thins and packs files, and moves older ones to the archive. No failure
//! here stops the peer.

mod archiving;
mod cutting;

use super::block::Block;
use super::catalog::{ClosedFile, Shared};
use super::rewriting::{self, Aim};
use super::roll_call::{RollCall, is_gone};
use super::salvage::{self, READ_AHEAD};
use super::{ARCHIVE, Archive, History, archive, delete, loose, unpaid, unthinned};
use crate::direct::DirectReader;
use crate::error::{At, Result, StoreError};
use crate::files::{self, ReadAt};
use bytes::Bytes;
use harbourline_types::io::DiskReply;
use harbourline_types::{Height, NetworkId};
use std::cell::{Cell, RefCell};
use std::io::ErrorKind;
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// Scrubbing reads 4 MB a second, and up to 32 where a pass would take over about a week.
const BYTES_PER_MICRO: RangeInclusive<u64> = 4..=32;
const FILES_A_WEEK_PER_BYTE: u64 = 16_000;
/// Files that are written again before the next is scrubbed.
const REWRITES: usize = 16;
/// It rests after this many bytes, and this often looks for files that have gone or are to be archived.
const BURST: u64 = 256 << 10;
const TICK: Duration = Duration::from_secs(1);
/// Between passes it rests ten times as long as the last one took, within these bounds.
const LEAST_REST: Duration = Duration::from_secs(10);
const MOST_REST: Duration = Duration::from_secs(24 * 3600);

/// A chore that has failed waits ten times as long as it took, and at least this.
const LEAST_PAUSE: Duration = Duration::from_secs(5);

/// When a chore may next be tried.
#[derive(Default)]
struct Pause(Cell<Option<Instant>>);

impl Pause {
    /// Runs `chore` if it is due. It returns whether it has left nothing undone.
    fn run(&self, chore: impl FnOnce() -> bool) {
        let started = Instant::now();
        if self.0.get().is_none_or(|until| until <= started) && !chore() {
            self.0.set(Some(Instant::now() + LEAST_PAUSE.max(10 * started.elapsed())));
        }
    }
}

/// Whether an encoded commit is the one that this peer's group certified at that height.
pub type IsGenuine = Arc<dyn Fn(Height, &[u8]) -> bool + Send + Sync>;

/// The same for the entries of a block, from that height up.
pub type IsOwn = Arc<dyn Fn(Height, &[Bytes]) -> bool + Send + Sync>;

pub fn by_first_commit(is_genuine: IsGenuine) -> IsOwn {
    Arc::new(move |first, commits| commits.first().is_some_and(|it| is_genuine(first, it)))
}

/// What reading a file showed.
struct Findings {
    reader: DirectReader,
    whole: Vec<Block>,
    is_foreign: bool,
}

impl Findings {
    fn holds(&self, heights: &Range<Height>) -> bool {
        let held = Block::span(&self.whole).map(|(held, _)| held);
        !self.is_foreign && held.is_some_and(|h| h.start == heights.start && h.end >= heights.end)
    }

    fn holds_only(&self, heights: &Range<Height>) -> bool {
        let expected = self.reader.length().ok().map(|length| (heights.clone(), length));
        !self.is_foreign && Block::span(&self.whole) == expected
    }
}

fn lacks_room(path: &Path, bytes: u64) -> bool {
    crate::Room::at(path).is_ok_and(|[room, _]| !room.may_hold(bytes))
}

pub struct Scrubber {
    history: Arc<Mutex<History>>,
    catalog: Shared,
    directory: PathBuf,
    is_own: IsOwn,
    local_bytes: Option<u64>,
    /// Whose commits these are. With none, no file is written again.
    pub network: Option<NetworkId>,
    /// Hears when history has been found missing, and when the archive goes or comes.
    tell: Box<dyn Fn(DiskReply) + Send>,
    roll_call: RefCell<RollCall>,
    roll_is_due: Cell<Instant>,
    is_archive_away: Cell<bool>,
    cutting: Pause,
    archiving: Pause,
    rereading: Pause,
    measuring: Pause,
}

impl Scrubber {
    /// Also gives what ends [`Scrubber::run`].
    pub fn new(
        history: Arc<Mutex<History>>,
        is_own: IsOwn,
        archive: Option<&Archive>,
        tell: Box<dyn Fn(DiskReply) + Send>,
    ) -> (Scrubber, impl FnOnce() + Send + use<>) {
        let (catalog, directory) = {
            let history = crate::lock(&history);
            (history.catalog.clone(), history.directory.clone())
        };
        let (local_bytes, shared) = (archive.map(|archive| archive.local_bytes), catalog.clone());
        let (cutting, archiving, rereading, measuring) = Default::default();
        let scrubber = Scrubber {
            history,
            catalog,
            directory,
            is_own,
            local_bytes,
            network: None,
            tell,
            roll_call: RefCell::default(),
            roll_is_due: Cell::new(Instant::now()),
            is_archive_away: Cell::new(false),
            cutting,
            archiving,
            rereading,
            measuring,
        };
        (scrubber, move || shared.announce(|catalog| catalog.stopping = true))
    }

    /// Applies the retention, and moves files to the archive until the disk has room, before a start
    /// writes to it. A failure is left for [`Scrubber::run`] to meet again.
    pub fn make_room(history: History, is_own: IsOwn, archive: Option<&Archive>) -> History {
        let history = Arc::new(Mutex::new(history));
        // The first search for gaps finds what is lost now.
        let scrubber = Scrubber::new(history.clone(), is_own, archive, Box::new(drop)).0;
        let is_short = |_: &&ClosedFile| lacks_room(&scrubber.directory, Archive::ROOM);
        let (cut, due) = (scrubber.cut_to_retention(), scrubber.past_share());
        let moved = due.iter().take_while(is_short).try_for_each(|it| scrubber.move_file(it));
        if let Err(error) = cut.and(moved) {
            tracing::warn!(%error, "could not make room by deleting or archiving history");
        }
        drop(scrubber);
        let history = Arc::into_inner(history).expect("only the scrubber shared it");
        history.into_inner().expect("nothing has panicked")
    }

    /// It fails only if the open file cannot be synced.
    pub fn run(self) -> Result<()> {
        let mut due = Instant::now() + TICK;
        while self.do_chores()? {
            let left = due.saturating_duration_since(Instant::now());
            if left.is_zero() {
                self.scrub_all()?;
                due = Instant::now() + (10 * due.elapsed()).clamp(LEAST_REST, MOST_REST);
            } else {
                self.catalog.rest_while(left.min(TICK), |it| it.due_for_rewriting().is_none());
            }
        }
        Ok(())
    }

    /// Does what cannot wait for a pass to end. Returns whether to go on.
    fn do_chores(&self) -> Result<bool> {
        self.do_urgent_chores()?;
        while self.measure_next() && self.catalog.lock().due_for_rewriting().is_none() {
            self.do_urgent_chores()?;
        }
        for (aim, file) in std::iter::from_fn(|| self.next_to_rewrite()).take(REWRITES) {
            self.rewrite(aim, &file)?;
            self.use_room_from(&file);
        }
        self.count_thinned();
        let tried = self.catalog.lock().no_longer_loose();
        for first in tried {
            self.catalog.lock().fetched_loose.remove(&first);
            if let Err(error) = loose::forget(&self.directory, first) {
                tracing::warn!(%error, "could not delete the note that a file is to be packed");
            }
        }
        Ok(!self.is_stopping())
    }

    /// Lets one more file count against the retention, in half of its time. Returns whether it did.
    fn measure_next(&self) -> bool {
        let (started, mut is_done) = (Instant::now(), false);
        let next = self.catalog.lock().next_to_measure();
        let Some(file) = next.filter(|_| !self.is_stopping()) else { return false };
        self.measuring.run(|| {
            // A file that is lost or unreadable leaves the catalog, unless its archive is away.
            let Ok(surplus) = unpaid::measure(&file) else {
                self.scrub_closed(&file);
                return false;
            };
            let mut history = crate::lock(&self.history);
            history.note_measure(&file, surplus);
            history.trim();
            drop(history);
            self.catalog.rest(started.elapsed());
            is_done = true;
            true
        });
        is_done
    }

    /// What is left of the files that it has tried to thin counts against the retention from now on.
    fn count_thinned(&self) {
        let thinned = self.catalog.lock().take_thinned();
        for file in &thinned {
            if let Err(error) = unthinned::forget(&self.directory, *file) {
                tracing::warn!(%error, "could not delete the note that a file is to be thinned");
            }
        }
        if !thinned.is_empty() {
            crate::lock(&self.history).trim();
        }
    }

    /// The room that one of the member's own files gives is left for the next.
    fn use_room_from(&self, rewritten: &ClosedFile) {
        let was_fetched = self.catalog.lock().fetched_loose.contains(&rewritten.heights.start);
        let mut history = crate::lock(&self.history);
        if (was_fetched || !history.is_nearly_full()) && history.want_back() {
            (self.tell)(DiskReply::HistoryHasRoom);
        }
    }

    fn do_urgent_chores(&self) -> Result<()> {
        self.call_roll();
        // A suspect stays on the list while its file is read, which keeps that from pausing.
        while let Some(height) = self.next_suspect() {
            let closed = self.catalog.lock().closed_at(height).cloned();
            match &closed {
                Some(file) => self.scrub_closed(file),
                None => self.scrub_open()?,
            }
            let checked = closed.map_or(height..height + 1, |file| file.heights);
            self.catalog.lock().suspects.retain(|suspect| !checked.contains(suspect));
        }
        self.cutting.run(|| {
            let Err(error) = self.cut_to_retention() else { return true };
            tracing::warn!(%error, "could not cut a history file to the retention");
            false
        });
        self.archiving.run(|| {
            let Err(error) = self.archive() else { return true };
            tracing::warn!(%error, "could not move history to the archive, or delete it there");
            self.catalog.lock().has_grown = true;
            false
        });
        self.rereading.run(|| self.read_again());
        Ok(())
    }

    /// Takes the files that have gone out of the catalog, but for those of an archive that is away. It
    /// takes a tenth of the time at most.
    fn call_roll(&self) {
        let started = Instant::now();
        if started < self.roll_is_due.get() {
            return;
        }
        let was_away = archive::is_absent(&self.directory);
        let mut missing = self.roll_call.borrow_mut().missing(&self.directory, &self.catalog);
        let lacks_link = self.local_bytes.is_some() && self.restore_directory().is_err();
        let is_away = was_away || lacks_link || archive::is_absent(&self.directory);
        missing.retain(|file| !(is_away && file.is_archived()) && is_gone(&file.path));
        if let Some(first) = missing.first() {
            let others = self.other_files(&first.path);
            let mut catalog = self.catalog.lock();
            // An inspector must not find the catalog whole before the peer has been told.
            self.report(&first.path, "is missing");
            missing.iter().for_each(|file| catalog.remove(file));
            catalog.insert_readable(others);
            drop(catalog);
            missing[1..].iter().for_each(|file| self.report(&file.path, "is missing"));
        }
        let open = self.catalog.lock().open.as_ref().map(|it| (it.path.clone(), it.heights.start));
        if let Some((_, first)) = open.filter(|(path, _)| is_gone(path)) {
            self.catalog.lock().suspects.insert(first);
        }
        if self.is_archive_away.replace(is_away) != is_away {
            (self.tell)(DiskReply::ArchiveAway(is_away));
        }
        self.roll_is_due.set(started + (TICK / 2).max(10 * started.elapsed()));
    }

    /// It waits for the thread that writes history only if something is amiss.
    fn restore_directory(&self) -> Result<()> {
        let lacks_link = self.local_bytes.is_some() && is_gone(&self.directory.join(ARCHIVE));
        match lacks_link || is_gone(&self.directory) {
            true => crate::lock(&self.history).restore_directory(),
            false => Ok(()),
        }
    }

    fn next_suspect(&self) -> Option<Height> {
        let catalog = self.catalog.lock();
        catalog.suspects.first().copied().filter(|_| !catalog.stopping)
    }

    fn is_stopping(&self) -> bool {
        self.catalog.lock().stopping
    }

    /// Newest first, since that is what is read most.
    fn scrub_all(&self) -> Result<()> {
        self.scrub_open()?;
        let below = |height| self.catalog.lock().closed_below(height).cloned();
        let mut next = below(Height::MAX);
        while let Some(file) = next {
            self.scrub_closed(&file);
            next = if self.do_chores()? { below(file.heights.start) } else { None };
        }
        Ok(())
    }

    fn scrub_open(&self) -> Result<()> {
        let open = self.catalog.lock().open.as_ref().map(|o| (o.path.clone(), o.heights.clone()));
        let Some((path, heights)) = open else { return Ok(()) };
        if self.read(&path, true).is_ok_and(|found| found.holds(&heights)) || self.is_stopping() {
            return Ok(());
        }
        let mut history = crate::lock(&self.history);
        if history.open.as_ref().is_some_and(|open| open.path == path) {
            history.close_file()?;
        }
        drop(history);
        let closed = self.catalog.lock().closed_at(heights.start).cloned();
        match closed {
            Some(file) => self.scrub_closed(&file),
            None => self.report(&path, "is missing"),
        }
        Ok(())
    }

    fn scrub_closed(&self, file: &ClosedFile) {
        if let Err(error) = self.restore_directory() {
            tracing::warn!(%error, "could not make the directory of history again");
        }
        let (mut is_unreadable, mut was_foreign) = (false, false);
        let (problem, pieces) = match self.read(&file.path, true) {
            _ if self.is_stopping() => return,
            // It may be back, and would not fit here. The member is not ready meanwhile.
            Err(_) if file.is_archived() && archive::is_absent(&self.directory) => return,
            Ok(found) if found.holds_only(&file.heights) => {
                return self.note_if_loose(file, &found.whole);
            }
            Ok(Findings { mut reader, whole, is_foreign }) if reader.has_failed => {
                is_unreadable = true;
                let whole = if is_foreign { &[][..] } else { &whole };
                ("cannot all be read", salvage::pieces(&file.path, &mut reader, whole))
            }
            // It is left for the operator, since it may be somebody's only copy of something.
            Ok(Findings { is_foreign: true, .. }) => {
                was_foreign = true;
                let aside = file.path.with_extension("foreign");
                ("is not this group's", files::rename(&file.path, &aside).map(|()| Vec::new()))
            }
            Ok(Findings { mut reader, whole, .. }) => {
                ("is damaged", salvage::replace(&file.path, &mut reader, &whole))
            }
            Err(StoreError::Io(_, error)) if error.kind() == ErrorKind::NotFound => {
                if self.catalog.lock().closed_at(file.heights.start) != Some(file) {
                    return;
                }
                ("is missing", Ok(Vec::new()))
            }
            Err(error) => ("cannot be read", Err(error)),
        };
        is_unreadable |= pieces.is_err();
        // The file may have been moved to the archive by hand, or have hidden others.
        let others = self.other_files(&file.path);
        let pieces =
            pieces.inspect_err(|error| tracing::warn!(%error, "could not salvage history"));
        let mut catalog = self.catalog.lock();
        catalog.remove(file);
        catalog.unreadable.extend(Some(file).filter(|_| is_unreadable).cloned());
        pieces.into_iter().flatten().for_each(|piece| catalog.insert(piece));
        catalog.insert_readable(others);
        catalog.straddler.take_if(|_| was_foreign);
        drop(catalog);
        if was_foreign {
            crate::lock(&self.history).forget_trimming();
        }
        self.report(&file.path, problem);
    }

    /// Takes back each unreadable file that can be read again, and deletes each whose commits have
    /// all been fetched. Returns whether none is left.
    fn read_again(&self) -> bool {
        let files = self.catalog.lock().unreadable.clone();
        for file in files.iter().take_while(|_| !self.is_stopping()) {
            let catalog = self.catalog.lock();
            let (is_spare, is_replaced) =
                (catalog.can_spare(file), catalog.closed_files().any(|it| it.path == file.path));
            drop(catalog);
            if is_spare {
                delete(&file.path)
                    .unwrap_or_else(|error| tracing::warn!(%error, "could not delete history"));
            } else if file.is_unread() {
                match salvage::close_if_readable(&file.path) {
                    Ok(closed) => closed.into_iter().for_each(|it| self.catalog.lock().insert(it)),
                    Err(StoreError::Io(_, error)) if error.kind() == ErrorKind::NotFound => {}
                    Err(_) => continue,
                }
            } else if !is_replaced && !self.was_deleted(file) {
                if !self.read(&file.path, true).is_ok_and(|found| !found.reader.has_failed) {
                    continue;
                }
                // The next pass judges what it holds.
                self.catalog.lock().insert(file.clone());
            }
            self.catalog.lock().unreadable.retain(|other| other.path != file.path);
        }
        self.catalog.lock().unreadable.is_empty()
    }

    fn was_deleted(&self, file: &ClosedFile) -> bool {
        is_gone(&file.path) && !(file.is_archived() && archive::is_absent(&self.directory))
    }

    fn other_files(&self, except: &Path) -> Vec<ClosedFile> {
        let listed = super::list(&self.directory).unwrap_or_default().into_iter();
        let others = listed.filter(|(_, path)| path != except);
        others
            .filter_map(|(name, path)| ClosedFile::named(name, path))
            .map(ClosedFile::measured)
            .collect()
    }

    fn report(&self, path: &Path, problem: &str) {
        let file = path.display();
        tracing::warn!(%file, "a history file {problem}; what is lost will be fetched from the group");
        (self.tell)(DiskReply::HistoryLost);
    }

    /// Reads a file that is to be copied. If anything is amiss, it scrubs it instead.
    fn read_whole(&self, file: &ClosedFile) -> Option<Findings> {
        let found = self.read(&file.path, false).ok().filter(|it| it.holds_only(&file.heights));
        if found.is_none() {
            self.scrub_closed(file);
        }
        found
    }

    /// Checks every block's checksums, and that the first and last blocks are this group's.
    fn read(&self, path: &Path, gently: bool) -> Result<Findings> {
        let mut reader = DirectReader::open(path, READ_AHEAD).at(path)?;
        let (mut whole, mut offset, mut rested_at) = (Vec::new(), 0, 0);
        while let Some(block) = Block::next(&mut reader, offset).at(path)?
            && !self.is_stopping()
        {
            whole.extend(block.body(&mut reader).at(path)?.map(|_| block));
            offset = block.end();
            if gently && offset >= rested_at + BURST {
                let pace = self.catalog.lock().closed_files().len() as u64 / FILES_A_WEEK_PER_BYTE;
                let pace = pace.clamp(*BYTES_PER_MICRO.start(), *BYTES_PER_MICRO.end());
                self.catalog.rest(Duration::from_micros((offset - rested_at) / pace));
                self.call_roll();
                rested_at = offset;
            }
        }
        let mut is_foreign = false;
        for block in whole.first().into_iter().chain(whole.last()) {
            let run = block.run(&mut reader).at(path)?.unwrap_or_default();
            is_foreign |= !(self.is_own)(block.first, &run.commits);
        }
        Ok(Findings { reader, whole, is_foreign })
    }

    /// A file may have been fetched, or be from an earlier run. One that is shared with the seat's other
    /// keys is left, since its packed copy would only add to it.
    fn note_if_loose(&self, file: &ClosedFile, blocks: &[Block]) {
        if !rewriting::is_loose(blocks) || !file.path.metadata().is_ok_and(|it| it.nlink() <= 1) {
            return;
        }
        let mut catalog = self.catalog.lock();
        let is_listed = catalog.to_rewrite.iter().any(|(.., first)| *first == file.heights.start);
        if !is_listed {
            catalog.to_rewrite.insert((Aim::Pack, 0, file.heights.start));
        }
    }

    fn next_to_rewrite(&self) -> Option<(Aim, ClosedFile)> {
        let mut catalog = self.catalog.lock();
        loop {
            let due = catalog.due_for_rewriting().filter(|_| !catalog.stopping)?;
            catalog.to_rewrite.remove(&due);
            if let Some(file) = catalog.closed_at(due.2) {
                return Some((due.0, file.clone()));
            }
        }
    }

    /// That can take minutes on a busy machine, so it does urgent chores between two blocks.
    fn rewrite(&self, aim: Aim, file: &ClosedFile) -> Result<()> {
        let has_room = |_: &&NetworkId| !lacks_room(&file.path, 2 * file.clone().measured().bytes);
        let Some(network) = self.network.as_ref().filter(has_room) else { return Ok(()) };
        let (first, mut chores) = (file.heights.start, Ok(()));
        let packed = rewriting::rewrite(file, network, &self.catalog, || {
            chores = self.do_urgent_chores();
            chores.is_ok()
                && !self.is_stopping()
                && self.catalog.lock().closed_at(first) == Some(file)
        });
        let mut catalog = self.catalog.lock();
        match (packed, catalog.closed_at(first).map(|it| it == file)) {
            // The retention has taken it meanwhile.
            (Ok((packed, _)), None) => {
                drop(catalog);
                drop(delete(&packed.path));
            }
            (Ok((packed, unpaid)), Some(_)) => {
                catalog.remove(file);
                catalog.insert(packed);
                drop(catalog);
                crate::lock(&self.history).note_unpaid(first, unpaid);
            }
            // It has gone to the archive, or has been split.
            (Err(_), Some(false)) => _ = catalog.to_rewrite.insert((aim, 0, first)),
            (Err(error), Some(true)) if !catalog.stopping => {
                drop(catalog);
                tracing::warn!(%error, "could not pack a history file, which stays as it was");
            }
            (Err(_), _) => {}
        }
        chores
    }
}

#[test]
fn a_deleted_file_is_missed_before_the_scrubber_comes_to_it() {
    let data = tempfile::tempdir().unwrap();
    let mut history = History::open(data.path(), None).unwrap();
    history.append(1, "closed".into()).and_then(|()| history.close()).unwrap();
    history.append(2, "open".into()).and_then(|()| history.sync()).unwrap();
    super::list(&history.directory).unwrap().iter().for_each(|(_, path)| delete(path).unwrap());
    let (history, (tell, told)) = (Arc::new(Mutex::new(history)), std::sync::mpsc::channel());
    let tell = Box::new(move |reply| tell.send(reply).unwrap());
    Scrubber::new(history.clone(), Arc::new(|_, _| true), None, tell).0.do_urgent_chores().unwrap();
    assert!(told.try_iter().eq([DiskReply::HistoryLost, DiskReply::HistoryLost]));
    assert!(crate::lock(&history).lookup().held().is_empty());
}
