//! Reads commits by height. What it cannot read it leaves out, and reports to the scrubber.

use super::IsOwn;
use super::block::Block;
use super::catalog::{ClosedFile, Run, Shared};
use super::remote::Remote;
use crate::files::ReadAt;
use bytes::Bytes;
use harbourline_types::{
    Height,
    io::{Pack, up_to},
};
use std::fs::File;
use std::ops::Range;

pub struct Lookup {
    catalog: Shared,
    local: Files,
    archive: Option<Remote>,
    /// The block that was read last.
    cached: Run,
    has_failed: bool,
    /// Checks each block that is read, for entries that bear no signatures.
    pub(crate) is_own: Option<IsOwn>,
}

/// A block as it lies on the disk.
pub(super) struct Stored {
    pub heights: Range<Height>,
    pack: Pack,
}

impl Stored {
    fn read(block: Block, file: &mut impl ReadAt) -> Option<Stored> {
        Some(Stored { heights: block.first..block.next_height(), pack: block.pack(file).ok()?? })
    }
}

/// Packs `commits`, which come from the top down, as far as they are sure to fit in `bytes`. It takes at
/// least one, if there is any.
pub(crate) fn pack_down(commits: impl Iterator<Item = Bytes>, bytes: u32) -> Option<Pack> {
    let (room, mut total) = ((bytes - bytes / 64).saturating_sub(128) as usize, 0);
    let fits = |(number, commit): &(usize, Bytes)| {
        total += commit.len() + 4;
        *number == 0 || total <= room
    };
    let mut commits = Vec::from_iter(commits.enumerate().take_while(fits).map(|(_, it)| it));
    commits.reverse();
    (!commits.is_empty()).then(|| harbourline_pack::quickly(&commits))
}

/// Reads closed files, and keeps the last one open.
#[derive(Default)]
pub(super) struct Files(Option<(ClosedFile, File, Vec<Block>)>);

impl Files {
    /// The block of `closed` that has `height`.
    pub fn read(&mut self, closed: ClosedFile, height: Height) -> Option<Stored> {
        let (closed, file, blocks) =
            self.0.take().filter(|last| last.0 == closed).or_else(|| {
                let file = File::open(&closed.path).ok()?;
                let blocks = Block::list(&mut &file).ok()?;
                Some((closed, file, blocks))
            })?;
        let stored = Stored::read(find(&blocks, height)?, &mut &file)?;
        self.0 = Some((closed, file, blocks));
        Some(stored)
    }
}

impl Lookup {
    pub(super) fn new(catalog: Shared) -> Lookup {
        let (local, archive, cached) = Default::default();
        Lookup { catalog, local, archive, cached, has_failed: false, is_own: None }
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

    /// As [`harbourline_types::io::DiskOp::ReadHistoryDown`]. A block that is all wanted is given as it is
    /// stored. It stops at a quarter of `bytes`, since a small answer holds up a link less.
    pub fn read_down(&mut self, mut heights: Range<Height>, bytes: u32) -> Vec<Pack> {
        let (mut packs, mut total, most) = (Vec::new(), 0, u64::from(bytes));
        while 4 * total <= most
            && let Some(pack) = self.top_pack(heights.clone(), bytes)
            && (packs.is_empty() || total + pack.bytes() <= most)
        {
            (heights.end, total) = (heights.end - u64::from(pack.count), total + pack.bytes());
            packs.push(pack);
        }
        packs
    }

    fn top_pack(&mut self, heights: Range<Height>, bytes: u32) -> Option<Pack> {
        let top = heights.clone().next_back()?;
        let first = match self.stored(top) {
            Some(Stored { heights: Range { start, end }, pack })
                if start >= heights.start && end == heights.end && pack.bytes() <= bytes.into() =>
            {
                return Some(pack);
            }
            Some(stored) => stored.heights.start,
            None if self.has_failed => return None,
            None => self.catalog.lock().unwritten.heights().start.min(top),
        };
        pack_down((first.max(heights.start)..=top).rev().map_while(|at| self.get(at)), bytes)
    }

    /// The height after the highest that is held below `height`, or 0.
    pub fn end_below(&self, height: Height) -> Height {
        self.catalog.lock().end_below(height)
    }

    /// The same, counting files that cannot be read now.
    pub(crate) fn possible_end_below(&self, height: Height) -> Height {
        let catalog = self.catalog.lock();
        let unread = catalog.unreadable.iter().filter(|file| file.heights.start < height);
        unread.map(|file| file.heights.end.min(height)).fold(catalog.end_below(height), Height::max)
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
        self.catalog.lock().stretches()
    }

    fn get(&mut self, height: Height) -> Option<Bytes> {
        if let Some(commit) = self.catalog.lock().unwritten.get(height).or(self.cached.get(height))
        {
            return Some(commit.clone());
        }
        let Stored { heights, pack } = self.stored(height)?;
        self.cached = Run::new(heights.start, harbourline_pack::unpack(&pack).unwrap_or_default());
        self.cached.get(height).cloned().or_else(|| self.fail(height))
    }

    /// The block that has `height`, if that has been written.
    fn stored(&mut self, height: Height) -> Option<Stored> {
        let catalog = self.catalog.lock();
        let open = catalog.open.as_ref();
        let open = open.and_then(|open| Some((open.file.clone(), find(&open.blocks, height)?)));
        let closed = catalog.closed_at(height).cloned();
        let is_unreadable = catalog.unwritten.get(height).is_none()
            && catalog.unreadable.iter().any(|file| file.heights.contains(&height));
        drop(catalog);
        let stored = match (open, closed) {
            (Some((file, block)), _) => Stored::read(block, &mut &*file),
            (None, Some(closed)) if closed.is_archived() => {
                self.archive.get_or_insert_with(Remote::start).read(closed, height)
            }
            (None, Some(closed)) => self.local.read(closed, height),
            (None, None) => {
                self.has_failed |= is_unreadable;
                return None;
            }
        };
        stored.filter(|stored| !self.is_stray(stored)).or_else(|| self.fail(height))
    }

    fn is_stray(&self, Stored { heights, pack }: &Stored) -> bool {
        let entries = || harbourline_pack::unpack(pack).unwrap_or_default();
        self.is_own.as_ref().is_some_and(|is_own| !is_own(heights.start, &entries()))
    }

    fn fail<T>(&mut self, height: Height) -> Option<T> {
        self.has_failed = true;
        self.catalog.announce(|catalog| _ = catalog.suspects.insert(height));
        None
    }
}

fn find(blocks: &[Block], height: Height) -> Option<Block> {
    let at = blocks.partition_point(|block| block.next_height() <= height);
    blocks.get(at).filter(|block| block.first <= height).copied()
}
