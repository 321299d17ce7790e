//! Reads commits by height. What it cannot read it leaves out, and reports to the scrubber.

use super::block::Block;
use super::catalog::{ClosedFile, Run, Shared};
use super::remote::Remote;
use bytes::Bytes;
use harbourline_types::{Height, io::up_to};
use std::fs::File;
use std::ops::Range;

pub struct Lookup {
    catalog: Shared,
    local: Files,
    archive: Option<Remote>,
    /// The block that was read last.
    cached: Run,
    has_failed: bool,
}

/// Reads closed files, and keeps the last one open.
#[derive(Default)]
pub(super) struct Files(Option<(ClosedFile, File, Vec<Block>)>);

impl Files {
    /// The block of `closed` that has `height`.
    pub fn read(&mut self, closed: ClosedFile, height: Height) -> Option<Run> {
        let (closed, file, blocks) =
            self.0.take().filter(|last| last.0 == closed).or_else(|| {
                let file = File::open(&closed.path).ok()?;
                let blocks = Block::list(&mut &file).ok()?;
                Some((closed, file, blocks))
            })?;
        let run = find(&blocks, height)?.run(&mut &file).ok()??;
        self.0 = Some((closed, file, blocks));
        Some(run)
    }
}

impl Lookup {
    pub(super) fn new(catalog: Shared) -> Lookup {
        let (local, archive, cached) = Default::default();
        Lookup { catalog, local, archive, cached, has_failed: false }
    }

    /// Whether, since this was last asked, a commit was left out that is here but could not be read.
    pub fn take_failure(&mut self) -> bool {
        std::mem::take(&mut self.has_failed)
    }

    /// Whether a file that cannot be read may have commits from the height `from` up.
    pub fn has_unreadable(&self, from: Height) -> bool {
        self.catalog.lock().unreadable.iter().any(|file| from < file.heights.end)
    }

    /// Up to `commits` consecutive commits, stopping after the one that passes `bytes`.
    pub fn read(&mut self, from: Height, commits: u32, bytes: u32) -> Vec<Bytes> {
        up_to(bytes, (from..Height::MAX).take(commits as usize).map_while(|at| self.get(at)))
    }

    /// The same from the top of `heights` down.
    pub fn read_down(&mut self, heights: Range<Height>, bytes: u32) -> Vec<Bytes> {
        up_to(bytes, heights.rev().map_while(|at| self.get(at)))
    }

    /// The height after the highest that is held below `height`, or 0.
    pub fn end_below(&self, height: Height) -> Height {
        self.catalog.lock().end_below(height)
    }

    /// The height after the last of the closed file that has `height`, if one does.
    pub(crate) fn file_end(&self, height: Height) -> Height {
        let catalog = self.catalog.lock();
        catalog.closed_at(height).map_or(Height::MAX, |file| file.heights.end)
    }

    /// Has the scrubber look at the file that has `height`, and forgets what was read of it.
    pub(crate) fn suspect(&mut self, height: Height) {
        (self.local, self.cached) = Default::default();
        self.catalog.announce(|catalog| _ = catalog.suspects.insert(height));
    }

    /// The stretches of history that are held, ascending and with a gap between each two.
    pub fn held(&self) -> Vec<Range<Height>> {
        let mut held = Vec::<Range<Height>>::new();
        for (part, _) in self.catalog.lock().parts() {
            match held.last_mut() {
                _ if part.is_empty() => {}
                Some(last) if part.start <= last.end => last.end = last.end.max(part.end),
                _ => held.push(part),
            }
        }
        held
    }

    fn get(&mut self, height: Height) -> Option<Bytes> {
        let catalog = self.catalog.lock();
        if let Some(commit) = catalog.unwritten.get(height).or(self.cached.get(height)) {
            return Some(commit.clone());
        }
        let open = catalog.open.as_ref();
        let open = open.and_then(|open| Some((open.file.clone(), find(&open.blocks, height)?)));
        let closed = catalog.closed_at(height).cloned();
        let is_unreadable = catalog.unreadable.iter().any(|file| file.heights.contains(&height));
        drop(catalog);
        let run = match (open, closed) {
            (Some((file, block)), _) => block.run(&mut &*file).ok().flatten(),
            (None, Some(closed)) if closed.is_archived() => {
                self.archive.get_or_insert_with(Remote::start).read(closed, height)
            }
            (None, Some(closed)) => self.local.read(closed, height),
            (None, None) => {
                self.has_failed |= is_unreadable;
                return None;
            }
        };
        self.cached = run.unwrap_or_default();
        let commit = self.cached.get(height).cloned();
        if commit.is_none() {
            self.has_failed = true;
            self.catalog.announce(|catalog| _ = catalog.suspects.insert(height));
        }
        commit
    }
}

fn find(blocks: &[Block], height: Height) -> Option<Block> {
    let at = blocks.partition_point(|block| block.next_height() <= height);
    blocks.get(at).filter(|block| block.first <= height).copied()
}
