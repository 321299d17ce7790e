//! A session's state on disk: a mark, a snapshot, and then the changes of each batch.
//!
//! The mark says how much of the file may have been acted on. It is synced after the batch that it
//! covers, and before anything leaves. So whatever lies past it can be dropped, and anything wrong
//! before it is damage.

mod format1;
mod format2;

use crate::drop_copy::FormerNames;
use crate::state::{Change, State, Task};
use crate::tags::{CL_ORD_ID, EXEC_TYPE};
use anyhow::{Context, Result, bail, ensure};
use harbourline_types::{ActionId, codec};
use serde::de::DeserializeOwned;
use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

const MAGIC: &[u8] = b"harbourline fix 5\n";
/// Its state ended before `arriving`.
const MAGIC_4: &[u8] = b"harbourline fix 4\n";
/// Its state ended before `read_below`.
const MAGIC_3: &[u8] = b"harbourline fix 3\n";
/// A frame starts with its length, and a part of its hash.
const HEADER: usize = 16;
const MARK_BYTES: usize = HEADER + size_of::<u64>();
/// A batch's last byte.
const END: u8 = 0xff;
/// The file is rewritten once it is this much longer than twice its snapshot.
const SLACK_BYTES: usize = 16 << 20;
const DAMAGED: &str = "it is damaged, so orders would be forgotten and fills reported twice. \
    Cancel the account's orders, reconcile from a statement, and delete the file";

/// The fields of the state from `arriving` on.
type Since4 =
    (BTreeSet<u64>, HashMap<u64, Option<String>>, FormerNames, HashMap<ActionId, ActionId>);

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
        let mut state = match bytes.split_at_checked(MAGIC.len()) {
            Some((MAGIC, _)) => return Ok(Some(read_marked(&bytes, &[])?.0)),
            Some((MAGIC_4, _)) => read_marked(&bytes, &codec::encode(&Since4::default()))?.0,
            // These gateways never asked what the client had read, so no report counts as read.
            Some((MAGIC_3, _)) => {
                read_marked(&bytes, &codec::encode(&(0u64, Since4::default())))?.0
            }
            Some((format2::MAGIC, _)) => format2::read(&bytes)?,
            Some((format1::MAGIC, frames)) => format1::read(frames)?,
            _ => bail!("it is no journal of this version"),
        };
        state.arriving = arriving_in(&state);
        Ok(Some(state))
    }

    /// Replaces the file with one that holds `state`.
    pub fn create(path: &Path, state: &State) -> Result<Journal> {
        let (draft, snapshot) = (path.with_extension("new"), frame(&codec::encode(state)));
        let length = MAGIC.len() + MARK_BYTES + snapshot.len();
        // It holds a private account's orders.
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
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
        Ok(add_batch(&mut self.file, &frame, self.length)?)
    }
}

/// For an older journal: the new orders that have a receipt, but no answer and no report of either.
fn arriving_in(state: &State) -> BTreeSet<u64> {
    let reports = state.kept.values().map(|(_, report)| report).chain(&state.held);
    let news = reports.filter(|it| it.get(EXEC_TYPE) == Some("0"));
    let reported = BTreeSet::from_iter(news.filter_map(|it| it.get(CL_ORD_ID)));
    let unanswered = state.steps.values().filter_map(|step| match step.task {
        Task::Place { order, replaces: false, .. } => state.open_order(order),
        _ => None,
    });
    let escrowed = unanswered.filter(|it| it.is_escrowed && it.filled == 0);
    escrowed.filter(|it| !reported.contains(&*it.terms.name)).map(|it| it.number).collect()
}

/// A file, whose writes may each be lost until it is synced.
trait Disk {
    fn put(&mut self, bytes: &[u8], at: usize) -> io::Result<()>;
    fn sync(&mut self) -> io::Result<()>;
}

impl Disk for File {
    fn put(&mut self, bytes: &[u8], at: usize) -> io::Result<()> {
        self.write_all_at(bytes, at as u64)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.sync_data()
    }
}

/// Adds `frame`, with which the file has `length` bytes.
fn add_batch(disk: &mut impl Disk, frame: &[u8], length: usize) -> io::Result<()> {
    disk.put(frame, length - frame.len())?;
    disk.sync()?;
    // The mark lies within one sector, so it is never torn.
    disk.put(&mark(length), MAGIC.len())?;
    disk.sync()
}

/// The state in a file with a mark, and how many of its bytes are whole. Its snapshot lacks `ending`.
fn read_marked(bytes: &[u8], ending: &[u8]) -> Result<(State, usize)> {
    let mut rest = &bytes[MAGIC.len()..];
    let mark = take_frame(&mut rest).and_then(|mark| mark.try_into().ok());
    let synced = u64::from_le_bytes(mark.context(DAMAGED)?);
    let state = replay(&mut rest, ending, |(changes, _): (_, u8)| changes, State::apply)?;
    let whole = bytes.len() - rest.len();
    ensure!(whole as u64 >= synced, DAMAGED);
    Ok((state, whole))
}

/// A snapshot with the batches that follow it, up to the first frame that is not whole.
fn replay<S: DeserializeOwned, B: DeserializeOwned, C>(
    rest: &mut &[u8],
    ending: &[u8],
    changes_of: impl Fn(B) -> Vec<C>,
    apply: impl Fn(&mut S, C),
) -> Result<S> {
    let mut state = codec::decode(&[take_frame(rest).context(DAMAGED)?, ending].concat())?;
    while let Some(frame) = take_frame(rest) {
        changes_of(codec::decode(frame)?).into_iter().for_each(|change| apply(&mut state, change));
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

    const SECTOR: usize = 512;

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

    /// The released program wrote it: a resting order with one fill, and no Logout.
    #[test]
    fn a_stored_journal_of_format_3_opens_with_no_report_taken_as_read() {
        let state = Journal::read(Path::new("src/journal/format3.journal")).unwrap().unwrap();
        assert_eq!((state.kept.len(), state.unread().count()), (2, 2));
        assert_eq!(state.named("a").unwrap().filled, 400);
    }

    /// The released program wrote it: one order that rests, and one between its receipt and its fill.
    #[test]
    fn a_stored_journal_of_format_4_opens_with_the_order_that_is_not_yet_new() {
        let state = Journal::read(Path::new("src/journal/format4.journal")).unwrap().unwrap();
        assert_eq!(state.named("low").unwrap().status(), '0');
        assert_eq!(state.arriving, [state.named("bid").unwrap().number].into());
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

    /// What is synced, and each file that a power cut could have left on the way.
    struct Cached {
        synced: Vec<u8>,
        unsynced: Vec<(Vec<u8>, usize)>,
        cuts: Vec<Vec<u8>>,
    }

    fn with(mut file: Vec<u8>, (bytes, at): &(Vec<u8>, usize)) -> Vec<u8> {
        file.resize(file.len().max(at + bytes.len()), 0);
        file[*at..][..bytes.len()].copy_from_slice(bytes);
        file
    }

    impl Disk for Cached {
        fn put(&mut self, bytes: &[u8], at: usize) -> io::Result<()> {
            let write = (bytes.to_vec(), at);
            self.cuts.push(with(self.synced.clone(), &write));
            self.unsynced.push(write);
            Ok(())
        }

        fn sync(&mut self) -> io::Result<()> {
            let writes = std::mem::take(&mut self.unsynced);
            self.synced = writes.iter().fold(self.synced.clone(), with);
            Ok(())
        }
    }

    #[test]
    fn no_power_cut_looks_like_damage_and_no_loss_of_a_batch_that_was_acted_on_like_a_cut() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("a.journal");
        let [first, second] = written(&path);
        let mut disk = Cached { synced: first.clone(), unsynced: Vec::new(), cuts: Vec::new() };
        add_batch(&mut disk, &second[first.len()..], second.len()).unwrap();
        assert!(disk.cuts.iter().all(|cut| next_in(&path, cut).is_some()));
        assert_eq!(next_in(&path, &disk.synced), Some(4));
        assert_eq!(next_in(&path, &disk.synced[..second.len() - 1]), None);
    }

    #[test]
    fn stale_bytes_past_the_mark_are_dropped() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("a.journal");
        let [first, second] = written(&path);
        let mut stale = second[first.len()..].to_vec();
        stale[HEADER..].fill(0xa5);
        assert_eq!(next_in(&path, &[first, stale].concat()), Some(2));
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
