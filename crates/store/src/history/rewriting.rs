//! Writes a closed file again: without the requests of keys with no funds, which are needed only for
//! a short while (K9), and packed tightly (K12).

use super::block::Block;
use super::catalog::{ClosedFile, Shared};
use crate::direct::DirectReader;
use crate::error::{At, Result};
use crate::files::ReadAt;
use crate::priority::Background;
use bytes::Bytes;
use harbourline_types::io::{Method, Pack};
use harbourline_types::{Height, Millis, NetworkId, Thinned};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::slice::Iter;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

const DRAFT: &str = "thinned";
/// Thinning a file must gain this much, and one part in so many.
const LEAST_BYTES: u64 = 256 << 10;
const LEAST_SHARE: u64 = 16;
/// A file is worth packing from this size, if a quarter of it is in quick blocks.
const LEAST_LOOSE: u64 = 4 << 20;
/// Most reads are of commits that are younger than this, and a quick block is quicker to read too.
const OFTEN_READ_MS: Millis = 15_000;
/// Bytes of commits that are packed together. Reading one commit unpacks them all.
const TIGHT_BLOCK: usize = 1 << 20;
/// After each block, packing rests so many times as long as it took: usually, and while the peer is busy.
const REST: u32 = 3;
const BUSY_REST: u32 = 20;
/// A busy peer's packer mostly waits for a core, so its rest needs a bound.
const LONGEST_BUSY_REST: Duration = Duration::from_secs(1);
const LOOK_FOR_A_STOP: Duration = Duration::from_millis(50);

/// Why a file is written again. Either way it gets both.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Aim {
    /// It cannot wait, or a flood would fill the disk.
    Thin,
    /// It waits while the peer is busy (journal 425).
    Pack,
}

/// What can later be dropped from one file.
#[derive(Clone, Copy, Default)]
pub struct Surplus {
    bytes: u64,
    /// The group times from which the first of it can go, and all of it.
    pub first_due: Millis,
    pub all_due: Millis,
    /// What no funds have paid for, whether or not it can be dropped.
    pub unpaid: u64,
}

impl Surplus {
    pub fn add(&mut self, (bytes, due): (usize, Millis)) {
        if bytes > 0 {
            self.first_due = if self.bytes == 0 { due } else { self.first_due.min(due) };
            (self.bytes, self.all_due) = (self.bytes + bytes as u64, self.all_due.max(due));
        }
    }

    /// Adds what another member has yet to drop from these commits.
    pub fn add_pack(&mut self, pack: &Pack) {
        for commit in harbourline_pack::unpack(pack).unwrap_or_default() {
            let Thinned { commit: thinner, later, unpaid, .. } = Thinned::new(commit.clone(), 0);
            self.unpaid += (commit.len() - thinner.len() + unpaid) as u64;
            self.add((commit.len() - thinner.len(), 0));
            self.add(later);
        }
    }

    pub fn is_worth_a_rewrite(&self, file_bytes: u64) -> bool {
        self.bytes >= LEAST_BYTES.max(file_bytes / LEAST_SHARE)
    }

    /// Why and from what group time its `file`, which is closed `now`, should be written again.
    pub fn due(&self, file: &ClosedFile, now: Millis) -> Option<(Aim, Millis, Height)> {
        let first = file.heights.start;
        if self.is_worth_a_rewrite(file.bytes) {
            return Some((Aim::Thin, self.all_due, first));
        }
        (file.bytes >= LEAST_LOOSE).then_some((Aim::Pack, now.saturating_add(OFTEN_READ_MS), first))
    }
}

/// Whether a file of these blocks is worth packing.
pub fn is_loose(blocks: &[Block]) -> bool {
    let quick = blocks.iter().filter(|block| block.method == Method::Quick);
    let size = |block: &Block| block.end() - block.offset;
    let total: u64 = blocks.iter().map(size).sum();
    total >= LEAST_LOOSE && quick.map(size).sum::<u64>() >= total / 4
}

/// Replaces a file in one step, once its successor has been read back from the disk. Before each block
/// it asks whether it `may_go_on`. Also gives the successor's unpaid bytes.
pub fn rewrite(
    file: &ClosedFile,
    network: &NetworkId,
    catalog: &Shared,
    mut may_go_on: impl FnMut() -> bool,
) -> Result<(ClosedFile, u64)> {
    let (path, draft) = (&file.path, file.path.with_file_name(DRAFT));
    let ((mut reader, blocks), now) = (open(path, file)?, catalog.lock().time);
    let is_large = blocks.last().is_some_and(|last| last.end() >= LEAST_LOOSE);
    let (mut blocks, mut unpaid) = (blocks.iter(), 0);
    let packed = std::iter::from_fn(|| {
        let first = blocks.as_slice().first()?.first;
        let commits = match may_go_on() {
            true => gather(&mut reader, &mut blocks, now, &mut unpaid).at(path),
            false => Err(ErrorKind::Interrupted.into()).at(path),
        };
        let started = Instant::now();
        let pack = commits.and_then(|commits| match is_large {
            true => pack_when_idle(commits, *network, catalog).at(path),
            false => Ok(harbourline_pack::quickly(&commits)),
        });
        let rest = match catalog.lock().is_peer_busy() {
            true => (BUSY_REST * started.elapsed()).min(LONGEST_BUSY_REST),
            false => REST * started.elapsed(),
        };
        catalog.rest_while(rest, |it| it.due_for_rewriting().is_none());
        Some(pack.map(|pack| Block::of(first, pack)))
    });
    let fault = std::iter::once_with(|| read_back(&draft, file).err().map(Err)).flatten();
    let written = ClosedFile::write(&draft, file.heights.clone(), packed.chain(fault));
    Ok((written.inspect_err(|_| drop(super::delete(&draft)))?, unpaid))
}

/// The thread that waits for an idle core holds no lock of the store's, and no file. So a stop leaves it behind.
fn pack_when_idle(commits: Vec<Bytes>, network: NetworkId, catalog: &Shared) -> io::Result<Pack> {
    let (done, packed) = mpsc::channel();
    thread::Builder::new().name("packer".into()).spawn(move || {
        Background::Idle.enter();
        drop(done.send(harbourline_pack::tightly(&commits, &network)));
    })?;
    loop {
        match packed.recv_timeout(LOOK_FOR_A_STOP) {
            Err(RecvTimeoutError::Timeout) if !catalog.lock().stopping => {}
            Err(RecvTimeoutError::Timeout) => return Err(ErrorKind::Interrupted.into()),
            packed => return Ok(packed.expect("packing does not panic")),
        }
    }
}

/// The blocks at `path`, if they have just the heights of `file`.
fn open(path: &Path, file: &ClosedFile) -> Result<(DirectReader, Vec<Block>)> {
    let mut reader = DirectReader::open(path, 0).at(path)?;
    let blocks = Block::list(&mut reader).at(path)?;
    match Block::span(&blocks) == Some((file.heights.clone(), reader.length().at(path)?)) {
        true => Ok((reader, blocks)),
        false => Err(ErrorKind::InvalidData.into()).at(path),
    }
}

fn read_back(draft: &Path, file: &ClosedFile) -> Result<()> {
    let (mut reader, blocks) = open(draft, file)?;
    let read = |block: &Block| block.body(&mut reader)?.ok_or(ErrorKind::InvalidData.into());
    blocks.iter().map(read).try_for_each(|body| body.map(drop)).at(draft)
}

/// The commits for the next tight block, less what has passed by `now`.
fn gather(
    reader: &mut DirectReader,
    blocks: &mut Iter<Block>,
    now: Millis,
    unpaid: &mut u64,
) -> io::Result<Vec<Bytes>> {
    let (mut commits, mut bytes) = (Vec::new(), 0);
    while bytes < TIGHT_BLOCK
        && let Some(block) = blocks.next()
    {
        let run = block.run(reader)?.ok_or(ErrorKind::InvalidData)?;
        bytes += run.bytes();
        for thinned in run.commits.into_iter().map(|commit| Thinned::new(commit, now)) {
            *unpaid += thinned.unpaid as u64;
            commits.push(thinned.commit);
        }
    }
    Ok(commits)
}

#[test]
fn a_small_file_that_was_fetched_half_packed_is_worth_packing() {
    let body = Bytes::from(vec![0; LEAST_LOOSE as usize / 2]);
    let block =
        |method| Block::of(1, Pack { method, count: 1, plain_length: 0, body: body.clone() }).0;
    assert!(is_loose(&[Method::Quick, Method::Tight].map(block)));
    assert!(!is_loose(&[Method::Tight; 2].map(block)) && !is_loose(&[block(Method::Quick)]));
}
